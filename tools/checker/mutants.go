//go:build linux

package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"tidewater/tools/checker/judge"
)

// A mutant is the product with one deliberate bug, which the checker must find.
type mutant struct {
	name  string
	edits []edit
	// faults are those that bring the bug out, or a drill, or liarProfile and some kinds of lie, or else largeProfile.
	faults string
	// breaks lists the promises that count as finding it. Calls that merely fail don't,
	// nor does the product's own verify, unless the bug can do no other harm.
	breaks []judge.Promise
}

const (
	largeProfile = ""
	liarProfile  = "lies: "
)

func mutants() []mutant {
	lost := []judge.Promise{judge.Saved, judge.HeadGrows, judge.Fresh, judge.HandedOver}
	// Without this, the product would refuse a wrong index before the checker could see it.
	noSums := edit{"tidewater/internal/merge/settle/sums.go", "case total.Indexed != total.Implied:", "case false:"}
	return []mutant{
		{"skip-journal-fsync", []edit{{"tidewater/internal/store/chunk/journal.go",
			"err = j.file.SyncData()", "err = nil",
		}}, "power-loss", lost},
		{"skip-pack-fsync", []edit{{"tidewater/internal/store/chunk/appender.go",
			"err := syncFile(a.file)", "var err error",
		}}, "power-loss,blackout", lost},
		// The value that is shown stays right: only the loser of a conflict vanishes.
		{"drop-concurrent-value", []edit{{"tidewater/internal/model/record/merge.go",
			"losses[old[0].source] == losesNothing || old[0].name.Compare(written.name) != 0", "old[0].name.Compare(written.name) != 0",
		}}, "pause", []judge.Promise{judge.Conflicts}},
		// An index entry whose key stays the same keeps its old value.
		{"skip-index-update", []edit{{"tidewater/internal/model/index/derive.go",
			"if err := f(d.oldKey, d.newKey); err != nil {", "if bytes.Equal(d.oldKey, d.newKey) { continue }; if err := f(d.oldKey, d.newKey); err != nil {",
		}, noSums}, "pause", []judge.Promise{judge.Snapshot, judge.IndexIsScan}},
		// Indexes lose a few rows, and only in large commits.
		{"incomplete-rows", []edit{{"tidewater/internal/merge/settle/build.go",
			"return e.out.Add(key, value)", "if e.changes == 30_000 && !prolly.IsAnchor(key, e.bits) { return nil }; return e.out.Add(key, value)",
		}, noSums}, largeProfile, []judge.Promise{judge.Snapshot, judge.IndexIsScan, judge.Conflicts}},
		// The markers are spared, so the checker has to miss the records themselves.
		{"cut-answer-short", []edit{{"tidewater/internal/db/view/query.go",
			"return fetch.Entries(n, f)", "if reading.Leaves > 8 && selection.Range != index.Documents { return Stop }; return fetch.Entries(n, f)",
		}}, "pause", []judge.Promise{judge.Snapshot}},
		{"stale-as-fresh", []edit{{"tidewater/internal/station/sequencer/vote.go",
			"Fresh: e.Fresh,", "Fresh: true,",
		}}, "partition,split", []judge.Promise{judge.Fresh}},
		// A boat that waits is none the worse for it, unless the call then fails.
		{"early-hand-over", []edit{{"tidewater/internal/station/portcall.go",
			"	err = upload.Take(", "	c.stream.Send(exchange.Notice{HandedOver: true}); err = upload.Take(",
		}}, "sail", []judge.Promise{judge.HandedOver}},
		// Segments are named by their hashes, so a bug in copies or replay gives no wrong answer. It leaves a returned root unreadable.
		{"replay-nothing", []edit{{"tidewater/internal/station/sequencer/replay.go",
			"case len(e.Lost) == 0 && !e.TopLost:", "case true:",
		}}, "window-lost,window-paused", []judge.Promise{judge.Available}},
		// Stations say that all has its copies, but each segment stays with its builder.
		{"skip-copies", []edit{{"tidewater/internal/station/custody/fetch.go",
			"copy(ctx context.Context) {", "copy(ctx context.Context) { if true { return };",
		}, {"tidewater/internal/station/custody/listing.go",
			"if j.keepsSegment(sub.Anchor) && !j.foundWhole(sub.Hash) {", "if false {",
		}}, "window-full", []judge.Promise{judge.Available}},
		{"skip-signature", []edit{{"tidewater/internal/model/history/run.go",
			"if err == nil && !member.ID(r.Author).Verify(", "if false && !member.ID(r.Author).Verify(",
		}}, "hostile", []judge.Promise{judge.Refuses}},
		{"skip-seal", []edit{{"tidewater/internal/model/seal/keeper.go",
			"return k.Holds(root) || k.lists(root)", "return true",
		}}, liarProfile + "votes,calls,pings", []judge.Promise{judge.Sealed}},
		{"one-signature", []edit{{"tidewater/internal/model/seal/keeper.go",
			"k.Rosters.IsOnly(ids[0])", "k.isActive(ids[0])",
		}}, liarProfile + "calls", []judge.Promise{judge.Sealed}},
		{"unproved-fresh", []edit{{"tidewater/internal/model/seal/fresh.go",
			"return ayes > len(witnesses)/2", "return ayes >= 0",
		}}, liarProfile + "fresh", []judge.Promise{judge.Fresh}},
		{"no-news", []edit{{"tidewater/internal/station/news.go",
			"if releaseSeen(); differs {", "if releaseSeen(); differs && false {",
		}}, "idle-boat", []judge.Promise{143}},
		{"no-spares", []edit{{"tidewater/internal/db/head/spare.go",
			"putSpare(ctx context.Context, run history.Info) error {", "putSpare(ctx context.Context, run history.Info) error { if true { return nil };",
		}}, "random-damage", []judge.Promise{38, 132}},
	}
}

func mutantsCommand(ctx context.Context, args []string) error {
	flags := flag.NewFlagSet("mutants [FLAGS] [NAME...]", flag.ExitOnError)
	parallel := flags.Int("parallel", 3, "runs at once; each keeps two or three cores busy")
	flags.Parse(args)
	if err := canIsolate(); err != nil {
		return fmt.Errorf("some mutants show only under partitions and power loss: %w", err)
	}
	folder, err := newFolder("")
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(*parallel)
	for _, m := range mutants() {
		if flags.NArg() == 0 || slices.Contains(flags.Args(), m.name) {
			group.Go(func() error { return m.hunt(ctx, filepath.Join(folder, m.name)) })
		}
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("%w; see %s", err, folder)
	}
	return os.RemoveAll(folder)
}

// hunt runs a few seeds, as a bug may need a race to show, and prints how each went.
func (m mutant) hunt(ctx context.Context, dir string) error {
	if err := os.Mkdir(dir, 0o755); err != nil {
		return err
	}
	binary, err := buildEdited(ctx, filepath.Join(dir, "tidewater"), m.edits...)
	if err != nil {
		fmt.Printf("%s: NOT BUILT: %v\n", m.name, err)
		return err
	}
	for _, seed := range []string{"1", "2", "3"} {
		run := filepath.Join(dir, seed)
		args, record := []string{"--rounds=6", "--only", m.faults}, run
		if m.faults == largeProfile {
			args = []string{"--profile=large", "--rounds=2"}
		} else if lies, ok := strings.CutPrefix(m.faults, liarProfile); ok {
			args = []string{"--profile=liar", "--rounds=2", "--only=pause", "--lies", lies}
		} else if slices.ContainsFunc(drills(), func(d drill) bool { return d.name == m.faults }) {
			args, record = append(args, "--profile=drills"), filepath.Join(run, m.faults)
		}
		out, _ := self(ctx, append([]string{"run", "--binary", binary, "--seed", seed, "--dir", run, "--keep"}, args...)).CombinedOutput()
		verdict, err := checkRun(record)
		if err != nil {
			return fmt.Errorf("%s: %w: %s", m.name, err, out)
		}
		found := slices.DeleteFunc(verdict.Violations, func(v judge.Violation) bool { return !slices.Contains(m.breaks, v.Promise) })
		if len(found) > 0 {
			first, _, _ := strings.Cut(found[0].Text, "\n")
			fmt.Printf("%s: caught by seed %s, %d times; first promise %d: %.120s\n", m.name, seed, len(found), found[0].Promise, first)
			return nil
		}
		fmt.Printf("%s: missed by seed %s\n", m.name, seed)
	}
	return fmt.Errorf("the checker missed %s", m.name)
}
