package station_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	. "tidewater"
	. "tidewater/test/harness"
)

func TestRecomputingMovesTheFleetOffAWrongRoot(t *testing.T) {
	f, _ := NewWrongFleet(t, 4)
	atSea, stuck := f.Join("boat"), f.Join("boat")
	Must(atSea.Keep(Patient, West))
	stuck.MustCommit(Put(5000))
	wrong := stuck.MustSync().Root
	if atSea.MustSync(); atSea.IsRight(wrong) || len(Must(atSea.Ask(Patient, Query{Filter: West}))) >= len(Must(stuck.Ask(Patient, Query{Filter: West, Scan: true}))) {
		t.Fatal("the root that was built on the wrong one is right")
	}
	atSea.MustCommit(Patch(2, `"count":2`), Put(5001))
	stuck.MustCommit(Patch(LostSighting, `"count":1`))
	if result, err := stuck.Sync(Hasty, SyncOptions{}); err == nil {
		t.Fatalf("an edit of the lost record made root %s", result.Root)
	}
	if _, err := stuck.Sync(Patient, SyncOptions{Recompute: true}); !errors.Is(err, ErrBadInput) {
		t.Errorf("a boat's request gave %v", err)
	}
	for _, s := range f.Stations {
		if waiting := strings.Join(Must(s.Status(Patient)).Waiting, "\n"); strings.Contains(waiting, "check its memory") {
			t.Errorf("a station is blamed for the wrong root: %s", waiting)
		}
	}

	away := f.Stations[0]
	f.AwaitAllCopies()
	Check(t, away.Close())
	if result := f.Stations[2].Recompute(); !result.Fresh || !result.Recomputed || !f.Stations[2].IsRight(result.Root) {
		t.Fatalf("recomputing gave %+v", result)
	}
	for _, s := range f.Stations[1:] {
		Check(t, s.Close())
	}
	for _, s := range f.Stations { // the coordinator comes first, and knows only the wrong root
		s.Reopen(s.Options())
	}
	f.AwaitAllCopies()
	stuck.MustSync()
	result := atSea.MustSync()
	if !result.Fresh || !away.IsRight(result.Root) || !atSea.Has(IDOf(5000)) || !atSea.Has(IDOf(5001)) {
		t.Fatalf("the boat's call gave %+v", result)
	}
	want := Must(stuck.Ask(Patient, Query{Filter: West, Root: result.Root, Scan: true}))
	f.CutOff(true)
	if got := Must(atSea.Ask(Hasty, Query{Filter: West})); !slices.Equal(got, want) {
		t.Errorf("the kept area has %d records, which are not the %d of a scan", len(got), len(want))
	}
}

// One half of the shore goes on from the wrong root, so the recomputed one does not hold all of its commits.
func TestADescendantOfAWrongRootBringsOnlyItsCommits(t *testing.T) {
	for _, coordinatorRecomputes := range []bool{true, false} {
		t.Run(fmt.Sprint("the coordinator's half recomputes: ", coordinatorRecomputes), func(t *testing.T) {
			f, _ := NewWrongFleet(t, 4)
			boat, recomputing, unaware := f.Join("boat"), f.Stations[:2], f.Stations[2:]
			if !coordinatorRecomputes {
				recomputing, unaware = unaware, recomputing
			}
			swap := func(stop, start []*TestPeer) {
				for _, s := range stop {
					Check(t, s.Close())
				}
				for _, s := range start {
					s.Reopen(s.Options())
				}
			}
			swap(recomputing, nil)
			boat.MustCommit(Puts(5000, 5100)...)
			descendant := boat.SyncWith(unaware[0].Addr()).Root
			swap(unaware, recomputing)
			recomputed := recomputing[0].Recompute().Root
			swap(nil, unaware)
			f.AwaitAllCopies()
			root := boat.MustSync().Root
			if boat.IsRight(descendant) || !boat.IsRight(root) || !boat.Has(IDOf(5099)) {
				t.Fatalf("%s and %s were merged into %s", descendant, recomputed, root)
			}
			for _, roots := range [][]string{{descendant, recomputed}, {recomputed, descendant}} {
				if merged := Must(f.Join("reader").Merge(Patient, roots)); merged != root {
					t.Errorf("one peer merges them into %s, and the stations into %s", merged, root)
				}
			}
		})
	}
}

func TestMergingAPendingRequestRecomputesToo(t *testing.T) {
	f, wrong := NewWrongFleet(t, 2)
	p := f.Stations[1]
	Eventually(t, "the head moved", func() bool { return p.Core().DB.Head().Bases[0].String() == wrong })
	Check(t, p.Core().DB.Commits.RequestRecompute(Patient))
	merged := Must(p.Merge(Patient, []string{""}))
	if synced := p.MustSync().Root; merged != synced || !p.IsRight(synced) {
		t.Errorf("merging gives %s, and the stations %s", merged, synced)
	}
}
