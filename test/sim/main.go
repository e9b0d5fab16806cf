// Command sim runs a fleet of the shore's state machines on simulated time, under faults, and checks their promises.
//
// The machines are the product's own: shore.Machine, quorum.Witness and quorum.Tally. The
// simulator plays all that is around them: disks, cores, streams, boats, and a small model in place of
// the trees. One seed gives one history, so a failure replays. README.md says what is checked, and what is not.
package main

import (
	"bufio"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
)

func main() {
	seed := flag.Uint64("seed", 1, "the first seed")
	seeds := flag.Int("seeds", 1, "how many seeds to run")
	// Off, as it is long. Turn it on to follow a seed that fails. The gain was not measured. See journal/simulator.md.
	trace := flag.Bool("trace", false, "print every fault, event and action of one seed")
	// Lets a bug that the sums would stop show as a wrong root. Off, as real stations always check them. Turn it on only to test the
	// simulator's own checks. The gain was not measured. See journal/simulator.md.
	noSums := flag.Bool("no-sums", false, "don't check the sums before a root is made")
	only := flag.String("only", "", "provoke one `loss`, or a storm of only some faults, with commas between, by the names in the totals")
	flag.Parse()
	out := bufio.NewWriter(os.Stdout)
	c := config{seed: *seed, noSums: *noSums, only: *only, digest: true}
	if *trace {
		c.trace, *seeds = out, 1
	}
	passed := report(out, runSeeds(c, *seeds))
	if out.Flush(); !passed {
		os.Exit(1)
	}
}

// An outcome is how one seed went.
type outcome struct {
	seed   uint64
	err    error
	counts map[string]int
	digest uint64
}

// runSeeds runs n seeds from that of c on, each on one core.
func runSeeds(c config, n int) []outcome {
	outcomes := make([]outcome, n)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range outcomes {
		c := c
		c.seed += uint64(i)
		group.Go(func() error {
			s := newStorm(c)
			err := s.attempt(s.blow)
			outcomes[i] = outcome{c.seed, err, s.counts, s.history.digest}
			return nil
		})
	}
	group.Wait()
	return outcomes
}

// report prints the violations, the totals, and last a digest of all that happened. It reports whether there was no violation.
func report(out io.Writer, outcomes []outcome) bool {
	totals, digest, failed := map[string]int{}, uint64(0), 0
	for _, o := range outcomes {
		if digest = hashOf("", digest, o.digest); o.err != nil {
			failed++
			fmt.Fprintf(out, "seed %d: %v\n", o.seed, o.err)
		}
		for name, n := range o.counts {
			totals[name] += n
		}
	}
	list := func(names ...string) (sum int) {
		for _, name := range names {
			fmt.Fprintf(out, "%10d  %s\n", totals[name], name)
			sum += totals[name]
			delete(totals, name)
		}
		return sum
	}
	major := 0
	for _, f := range faults {
		major += list(f.name)
	}
	minor := list(minorFaults...)
	fmt.Fprintln(out)
	list(slices.Sorted(maps.Keys(totals))...)
	fmt.Fprintf(out, "\n%d seeds, %d faults of stations and links, %d of single messages and actions, %d violations\n", len(outcomes), major, minor, failed)
	fmt.Fprintf(out, "digest %016x\n", digest)
	return failed == 0
}
