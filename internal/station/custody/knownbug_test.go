package custody

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
	"tidewater/test/knownbug"
)

// A collection's listing is one of several that follow the number of segments. journal/many-segments.md has the others.
func TestKnownBugAStationsMemoryGrowsWithItsSegments(t *testing.T) {
	knownbug.Expect(t, `a collection holds \d+ bytes for each further segment`, func(t *testing.T) {
		const step = 5000
		store, err := chunk.Open(t.TempDir(), chunk.Options{Small: true})
		if err != nil {
			t.Fatal(err)
		}
		defer store.Close()
		cu := &Custodian{host: checkpointCounter{}, store: store, reader: fetch.Reader{Store: store}}
		var held [2]int64
		for round := range held {
			segments := make([]prolly.Subtree, step)
			for i := range segments {
				segments[i].Hash = chunk.Sum(fmt.Append(nil, round, i))
			}
			if err := cu.MarkWhole(segments); err != nil {
				t.Fatal(err)
			}
			l, err := cu.list(t.Context(), nil, skipNothing, func() {})
			if err != nil {
				t.Fatal(err)
			}
			held[round] = int64(len(l.marked)+len(l.listed)) * int64(len(chunk.Hash{}))
		}
		if each := (held[1] - held[0]) / step; each > 0 {
			t.Errorf("a collection holds %d bytes for each further segment, or more", each)
		}
	})
}

// These are the waits of a repair that finds nothing: for segments, for runs, and for a rebuild's commits.
// See journal/bugs/shore-tests-on-a-busy-machine.md.
func TestKnownBugAStarvedRepairExitsLate(t *testing.T) {
	knownbug.Expect(t, "it took", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			const timeout, work = 3 * time.Second, 400 * time.Millisecond
			ctx, began := op.Begin(op.WithTimeout(t.Context(), timeout)), time.Now()
			p := &pass{Custodian: &Custodian{x: exchangeWithNoStations(t)}, urgent: true, attempts: &attempts{timeout: timeout}}
			whole := func(ctx context.Context) context.Context { return ctx }
			for _, limit := range []func(context.Context) context.Context{p.leavingTimeToRebuild, p.leavingTimeToRebuild, whole} {
				waiting, wait := op.Wait(limit(ctx))
				<-waiting.Done()
				wait.End()
				time.Sleep(work)
			}
			if took := time.Since(began); took > timeout+1500*time.Millisecond {
				t.Errorf("it took %v, with a timeout of %v", took, timeout)
			}
		})
	})
}
