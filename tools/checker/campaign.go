//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/tools/checker/judge"
	"tidewater/tools/internal/fleet"
)

func campaignCommand(ctx context.Context, args []string) error {
	flags := flag.NewFlagSet("campaign [FLAGS] [-- FLAGS OF RUN]", flag.ExitOnError)
	binary := flags.String("binary", "", "the tidewater binary (default: build it)")
	clockBinary := flags.String("clock-binary", "", "the tidewater-clocks of checker build, for every fifth seed (default: build it)")
	liarBinary := flags.String("liar-binary", "", "the tidewater-liar of checker build, for that profile (default: build it)")
	older := flags.String("older", "", "an older tidewater binary, from which about a third of the seeds upgrade")
	profile := flags.String("profile", "small", "small, large, drills or liar; a large run wants 8 cores, so give --parallel 1")
	dir := flags.String("dir", "", "a new folder for the runs that fail (default: a temporary one)")
	first := flags.Int("first", 1, "the first seed")
	seeds := flags.Int("seeds", 50, "the number of seeds")
	parallel := flags.Int("parallel", 3, "runs at once; each keeps two or three cores busy")
	flags.Parse(args)
	folder, err := newFolder(*dir)
	if err != nil {
		return err
	}
	if *binary, err = fleet.Locate(ctx, *binary, folder); err != nil {
		return err
	}
	small := *profile == "small"
	if small {
		if *clockBinary, err = locateWithClock(ctx, *clockBinary, folder); err != nil {
			return err
		}
	} else if *profile == "liar" {
		if *liarBinary, err = locateLiar(ctx, *liarBinary, folder); err != nil {
			return err
		}
	}
	c := newCampaign()
	var group errgroup.Group
	group.SetLimit(*parallel)
	for seed := *first; seed < *first+*seeds && ctx.Err() == nil; seed++ {
		name := fmt.Sprint(seed)
		args := []string{"run", "--seed", name, "--profile", *profile, "--binary", *binary, "--liar-binary", *liarBinary, "--dir", filepath.Join(folder, name)}
		if small && seed%5 == 0 {
			args = append(args, "--clocks", "--binary", *clockBinary)
		} else if small && *older != "" && seed%13%3 == 0 {
			args = append(args, "--older", *older)
		}
		args = append(args, flags.Args()...)
		group.Go(func() error { c.run(ctx, seed, args); return nil })
	}
	group.Wait()
	c.print()
	if slices.Sort(c.failed); len(c.failed) > 0 {
		return fmt.Errorf("seeds %v failed; see %s", c.failed, folder)
	}
	if n := c.totals.Faults["hostile-station"]; n >= 4 && c.totals.Counts[askedForCopies] == 0 {
		return fmt.Errorf("none of %d hostile stations was asked for a copy, so their false copies tested nothing; see %s", n, folder)
	}
	return os.RemoveAll(folder)
}

type campaign struct {
	mu     sync.Mutex
	totals judge.Totals
	runs   int
	failed []int
}

func (c *campaign) run(ctx context.Context, seed int, args []string) {
	var stderr bytes.Buffer
	cmd := self(ctx, args)
	cmd.Stderr = &stderr
	start := time.Now()
	stdout, err := cmd.Output()
	var t judge.Totals
	if unreadable := json.Unmarshal(stdout, &t); err == nil {
		err = unreadable
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.add(t)
	result := "passed"
	if err != nil {
		c.failed, result = append(c.failed, seed), "FAILED"
	}
	fmt.Printf("seed %d %s: %d faults, %d commits merged, %.0f s\n%s", seed, result, sum(t.Faults), t.Merged, time.Since(start).Seconds(), stderr.Bytes())
}

func newCampaign() *campaign {
	return &campaign{totals: judge.Totals{Faults: map[string]int{}, Calls: map[string]int{}, Counts: map[string]int{}}}
}

func (c *campaign) add(t judge.Totals) {
	c.runs++
	for kind, n := range t.Faults {
		c.totals.Faults[kind] += n
	}
	for command, n := range t.Calls {
		c.totals.Calls[command] += n
	}
	for what, n := range t.Counts {
		c.totals.Counts[what] += n
	}
	c.totals.Merged += t.Merged
	c.totals.InDoubt += t.InDoubt
	c.totals.Records += t.Records
	c.totals.ConflictLines += t.ConflictLines
	c.totals.Unread += t.Unread
	c.totals.Unsure += t.Unsure
	c.totals.Collected += t.Collected
	c.totals.Forged += t.Forged
	c.totals.PeakMiB = max(c.totals.PeakMiB, t.PeakMiB)
}

func (c *campaign) print() {
	t := c.totals
	fmt.Printf("\n%d seeds, of which %d failed\n", c.runs, len(c.failed))
	fmt.Printf("%d faults injected: %v\n", sum(t.Faults), t.Faults)
	for _, what := range slices.Sorted(maps.Keys(t.Counts)) {
		fmt.Printf("%d %s\n", t.Counts[what], what)
	}
	fmt.Printf("%d commits merged, %d of them with an unknown outcome\n", t.Merged, t.InDoubt)
	fmt.Printf("%d forged commits sent; the most memory that a peer used among honest members was %d MiB\n", t.Forged, t.PeakMiB)
	fmt.Printf("%d calls answered: %v\n", sum(t.Calls), t.Calls)
	fmt.Printf("%d calls were told that their root had been collected\n", t.Collected)
	fmt.Printf("%d records and %d conflicts checked; %d answers and %d records could not be\n", t.Records, t.ConflictLines, t.Unread, t.Unsure)
}

func sum(counts map[string]int) (total int) {
	for _, n := range counts {
		total += n
	}
	return total
}
