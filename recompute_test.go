package tidewater

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// forge returns root with one entry set, or removed if value is nil, and stores it.
func (p *testPeer) forge(root history.Root, key, value []byte) history.Root {
	merger := p.db.Merger()
	tasks := must(prolly.Plan(patient, merger.Reader, root.Top, nil, nil, prolly.Keys{key}))
	built := must(prolly.BuildSegment(patient, merger.Reader, p.store, tasks[0].Span, tasks[0].Old, prolly.Changes([]prolly.Change{{Key: key, Value: value}})))
	return must(merger.Assemble(patient, p.store, root, tasks, []prolly.Subtree{built}, root.Log))
}

// withoutCells returns root without the entries of some sightings in the cell index.
func (p *testPeer) withoutCells(root history.Root, sightings ...int) history.Root {
	for _, n := range sightings {
		state := must(p.db.Get(patient, history.Settled(root.Hash), idOf(n)))
		if key := slices.Concat(new(index.Deriver).Stem(index.Cell, state), []byte(idOf(n))); !prolly.IsAnchor(key, root.Bits) {
			root = p.forge(root, key, nil)
		}
	}
	return root
}

const (
	lostSighting  = 1 // lies in the west
	staleSighting = 19
)

// newWrongFleet returns a fleet whose head is wrong, and that root. Its cell
// index lacks lostSighting, and its documents lack an edit of staleSighting.
func newWrongFleet(t *testing.T, stations int) (*fleet, string) {
	t.Parallel()
	const records = 2000
	f := newFleet(t, stations, 8)
	f.load(records)
	p := f.stations[0]
	stale := must(p.db.Get(patient, p.db.Head(), idOf(staleSighting)))
	p.commit(patch(staleSighting, `"count":1`))
	p.sync()
	f.awaitAllCopies()
	// Of two roots with one log, stations take the one with the lower hash.
	right := must(history.LoadRoot(patient, p.store, p.db.Head().Bases[0]))
	wrong := right
	for n := 100; wrong.Hash.Compare(right.Hash) >= 0; n++ {
		wrong = p.withoutCells(p.forge(right, index.DocKey(nil, []byte(idOf(staleSighting))), stale), lostSighting, 100+n%(records-100), 100+n/(records-100))
	}
	var b chunk.Batch
	b.Set("station/heads", history.Marshal([]history.Root{wrong}))
	check(t, errors.Join(p.store.Apply(&b), p.store.Sync()))
	p.reopen(p.options())
	eventually(t, "the wrong root spread", func() bool { return must(f.stations[1].Status(patient)).Base == wrong.Hash.String() })
	f.awaitAllCopies()
	return f, wrong.Hash.String()
}

func (p *testPeer) recompute() SyncResult {
	p.t.Helper()
	result, err := p.Sync(patient, SyncOptions{Recompute: true})
	check(p.t, err)
	return result
}

// isRight reports whether a root is what its commits make.
func (p *testPeer) isRight(root string) bool {
	return must(p.Verify(patient, root, VerifyOptions{Commits: true})).OK
}

func TestRecomputingMovesTheFleetOffAWrongRoot(t *testing.T) {
	f, _ := newWrongFleet(t, 4)
	atSea, stuck := f.join("boat"), f.join("boat")
	must(atSea.Keep(patient, west))
	stuck.commit(put(5000))
	wrong := stuck.sync().Root
	if atSea.sync(); atSea.isRight(wrong) || len(must(atSea.ask(patient, Query{Filter: west}))) >= len(must(stuck.ask(patient, Query{Filter: west, Scan: true}))) {
		t.Fatal("the root that was built on the wrong one is right")
	}
	atSea.commit(patch(2, `"count":2`), put(5001))
	stuck.commit(patch(lostSighting, `"count":1`))
	if result, err := stuck.Sync(hasty, SyncOptions{}); err == nil {
		t.Fatalf("an edit of the lost record made root %s", result.Root)
	}
	if _, err := stuck.Sync(patient, SyncOptions{Recompute: true}); !errors.Is(err, ErrBadInput) {
		t.Errorf("a boat's request gave %v", err)
	}

	away := f.stations[0]
	f.awaitAllCopies()
	check(t, away.Close())
	if result := f.stations[2].recompute(); !result.Fresh || !result.Recomputed || !f.stations[2].isRight(result.Root) {
		t.Fatalf("recomputing gave %+v", result)
	}
	for _, s := range f.stations[1:] {
		check(t, s.Close())
	}
	for _, s := range f.stations { // the coordinator comes first, and knows only the wrong root
		s.reopen(s.options())
	}
	f.awaitAllCopies()
	stuck.sync()
	result := atSea.sync()
	if !result.Fresh || !away.isRight(result.Root) || !atSea.has(idOf(5000)) || !atSea.has(idOf(5001)) {
		t.Fatalf("the boat's call gave %+v", result)
	}
	want := must(stuck.ask(patient, Query{Filter: west, Root: result.Root, Scan: true}))
	f.cutOff(true)
	if got := must(atSea.ask(hasty, Query{Filter: west})); !slices.Equal(got, want) {
		t.Errorf("the kept area has %d records, which are not the %d of a scan", len(got), len(want))
	}
}

// One half of the shore goes on from the wrong root, so the recomputed one does not hold all of its commits.
func TestADescendantOfAWrongRootBringsOnlyItsCommits(t *testing.T) {
	for _, coordinatorRecomputes := range []bool{true, false} {
		t.Run(fmt.Sprint("the coordinator's half recomputes: ", coordinatorRecomputes), func(t *testing.T) {
			f, _ := newWrongFleet(t, 4)
			boat, recomputing, unaware := f.join("boat"), f.stations[:2], f.stations[2:]
			if !coordinatorRecomputes {
				recomputing, unaware = unaware, recomputing
			}
			swap := func(stop, start []*testPeer) {
				for _, s := range stop {
					check(t, s.Close())
				}
				for _, s := range start {
					s.reopen(s.options())
				}
			}
			swap(recomputing, nil)
			boat.commit(puts(5000, 5100)...)
			descendant := boat.syncWith(unaware[0].addr()).Root
			swap(unaware, recomputing)
			recomputed := recomputing[0].recompute().Root
			swap(nil, unaware)
			f.awaitAllCopies()
			root := boat.sync().Root
			if boat.isRight(descendant) || !boat.isRight(root) || !boat.has(idOf(5099)) {
				t.Fatalf("%s and %s were merged into %s", descendant, recomputed, root)
			}
			for _, roots := range [][]string{{descendant, recomputed}, {recomputed, descendant}} {
				if merged := must(f.join("reader").Merge(patient, roots)); merged != root {
					t.Errorf("one peer merges them into %s, and the stations into %s", merged, root)
				}
			}
		})
	}
}

func TestMergingAPendingRequestRecomputesToo(t *testing.T) {
	f, wrong := newWrongFleet(t, 2)
	p := f.stations[1]
	eventually(t, "the head moved", func() bool { return p.db.Head().Bases[0].String() == wrong })
	check(t, p.db.RequestRecompute(patient))
	merged := must(p.Merge(patient, []string{""}))
	if synced := p.sync().Root; merged != synced || !p.isRight(synced) {
		t.Errorf("merging gives %s, and the stations %s", merged, synced)
	}
}
