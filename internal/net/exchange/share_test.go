package exchange

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// runFor is op.Sleep, but leaves out any time for which this process stands still. It reports whether all of d has passed.
func runFor(ctx context.Context, d time.Duration) bool {
	const tick = 10 * time.Millisecond
	for last := time.Now(); d > 0 && op.Sleep(ctx, tick) == nil; last = time.Now() {
		d -= min(time.Since(last), 10*tick)
	}
	return d <= 0
}

// failLate has a station fail some requests after d, and notes if their caller has waited for that.
func failLate(x *Exchange, m link.Method, d time.Duration, waited *atomic.Bool) {
	x.Node.Handle(m, func(ctx context.Context, _ *link.Stream) error {
		if runFor(ctx, d) {
			waited.Store(true)
		}
		return op.ErrUnreachable
	})
}

func TestAPlanWaitsOnlyAShareOfTheTimeoutForCounts(t *testing.T) {
	sh := newShore(t, 4, 1, 1000, 100)
	station := sh.strangers()[0]
	var waited atomic.Bool
	for _, x := range sh.stations {
		failLate(x, countMethod, 1800*time.Millisecond, &waited)
	}
	timeout := 2 * time.Second
	for name, asker := range map[string]*Exchange{"a station": station, "a boat": sh.boatAt(station)} {
		waited.Store(false)
		timeout += 50 * time.Millisecond
		unasked := index.Selection{Range: index.Documents, Filter: index.Filter{IDTo: timeout.String()}}
		_, err := asker.Estimate(op.WithTimeout(t.Context(), timeout), sh.top, []index.Selection{documents, unasked})
		if err != nil || waited.Load() {
			t.Error(name + " spent its timeout on a plan")
		}
	}
}

// oneRun is a library that knows a pending root, and has its commit.
type oneRun struct {
	roots
	run history.Info
}

func (l oneRun) HeldRuns([]history.Stretch) ([]history.Info, error) {
	return []history.Info{l.run}, nil
}

func TestASilentStationLeavesTimeToAskABoatForItsRoot(t *testing.T) {
	sh := newShore(t, 3, 1, 1, 1)
	root, run := chunk.Hash{1}, history.Info{First: 1, Parent: history.Settled(chunk.Hash{2})}
	run.Append(history.Commit{}, chunk.Hash{3})
	pending := history.Version{Bases: []chunk.Hash{{2}}, Tips: []history.Tip{{Writer: run.Writer, Seq: 1, Hash: run.Tip}}}
	var waited atomic.Bool
	for _, x := range sh.stations {
		x.library = roots{}
	}
	failLate(sh.stations[2], locateMethod, 3500*time.Millisecond, &waited)
	failLate(sh.stations[2], runsMethod, 3500*time.Millisecond, &waited)
	failLate(sh.stations[2], walkMethod, 3500*time.Millisecond, &waited)
	boat, host := sh.join(member.Boat), sh.stations[1]
	boat.library = oneRun{roots{{Hash: root, Version: pending}}, run}
	go boat.Node.Attend(t.Context(), host.Self.ID())
	eventually(t, "the boat attended", func() bool { return len(host.Node.Attending()) == 1 })

	ctx := op.WithTimeout(t.Context(), 4*time.Second)
	for name, asker := range map[string]*Exchange{"its station": host, "another station": sh.stations[0], "a reader": sh.boatAt(sh.stations[0])} {
		waited.Store(false)
		found, _ := asker.Locate(ctx, root.String())
		if len(found) != 1 || waited.Load() {
			t.Error(name + " waited for the silent one's word on the root")
		}
		waited.Store(false)
		runs, err := asker.Runs(fetch.OnABoatsWord(ctx), []history.Stretch{{Writer: run.Writer, From: 1, To: 1}})
		if err != nil || !runs[0].Hearsay || waited.Load() {
			t.Error(name + " waited for the silent one's word on the commit")
		}
		change := prolly.Change{Key: []byte("d1"), Value: []byte(time.Now().String())}
		only := must(prolly.BuildSegment(patient, boat.Store, boat.Store, prolly.Span{Lo: []byte("d"), Hi: []byte("e")}, nil, prolly.Changes([]prolly.Change{change})))
		waited.Store(false)
		if asker.Fetch(fetch.OnABoatsWord(ctx), fetch.Want{From: []prolly.Subtree{only}, Select: documents}, nil) != nil || waited.Load() {
			t.Error(name + " did not get the commit's chunk")
		}
	}
}

// prefixShore returns a station that would wait an hour for the others, and whose boat knows the root. last is one of those others.
func prefixShore(t *testing.T, root chunk.Hash) (sh *shore, host, last *Exchange) {
	sh = newShore(t, 3, 1, 1, 1)
	for _, x := range sh.stations {
		x.library, x.locateLimit = roots{}, time.Hour
	}
	boat, host := sh.join(member.Boat), sh.stations[1]
	boat.library = roots{{Hash: root, Version: history.Version{Bases: []chunk.Hash{{2}}, Tips: []history.Tip{{Seq: 1}}}}}
	go boat.Node.Attend(t.Context(), host.Self.ID())
	eventually(t, "the boat attended", func() bool { return len(host.Node.Attending()) == 1 })
	return sh, host, sh.stations[2]
}

func TestASearchByPrefixPassesOverASilentStation(t *testing.T) {
	const timeout = 16 * time.Second
	root := chunk.Hash{1}
	sh, host, last := prefixShore(t, root)
	failLate(last, locateMethod, time.Hour, new(atomic.Bool))
	var wg sync.WaitGroup
	for name, asker := range map[string]*Exchange{"a reader": sh.boatAt(host), "the boat's station": host, "another station": sh.stations[0]} {
		wg.Go(func() {
			began := time.Now()
			found, err := asker.Locate(op.WithTimeout(t.Context(), timeout), root.Short())
			if took := time.Since(began); err != nil || len(found) != 1 || took >= timeout*7/8 {
				t.Errorf("%s found %d roots in %v: %v", name, len(found), took, err)
			}
		})
	}
	wg.Wait()
}

// A fixed wait of a few seconds would fit into the timeout above, and not into this one.
func TestASearchByPrefixPassesOverASilentStationWithinAShortTimeout(t *testing.T) {
	const timeout = 2 * time.Second
	root := chunk.Hash{1}
	sh, host, last := prefixShore(t, root)
	failLate(last, locateMethod, time.Hour, new(atomic.Bool))
	for name, asker := range map[string]*Exchange{"a reader": sh.boatAt(host), "the boat's station": host, "another station": sh.stations[0]} {
		ctx, tooLate := context.WithCancel(t.Context())
		go func() { runFor(ctx, timeout*7/8); tooLate() }()
		found, err := asker.Locate(op.WithTimeout(t.Context(), timeout), root.Short())
		if err != nil || len(found) != 1 || ctx.Err() != nil {
			t.Error(name + " was not told of the boat's root in time")
		}
	}
}

func TestASearchByAShortPrefixHearsASlowStation(t *testing.T) {
	const timeout = 16 * time.Second
	root := chunk.Hash{1}
	_, host, last := prefixShore(t, root)
	link.HandleCall(last.Node, locateMethod, func(ctx context.Context, _ member.Member, _ locateRequest) ([]history.Named, error) {
		return []history.Named{{Hash: chunk.Hash{1, 0, 1}, Version: history.Settled(chunk.Hash{2})}}, op.Sleep(ctx, timeout/4+time.Second/2)
	})
	if found, err := host.Locate(op.WithTimeout(t.Context(), timeout), root.String()[:4]); len(found) != 2 {
		t.Errorf("it found %d of the two roots: %v", len(found), err)
	}
}
