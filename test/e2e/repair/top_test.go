package repair_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/net/link"
	"tidewater/internal/store/prolly"
	. "tidewater/test/harness"
	"tidewater/test/knownbug"
)

func refuseAll(p *TestPeer, methods ...string) {
	for _, name := range methods {
		p.Core().Node.Handle(link.Method{Name: name}, func(context.Context, *link.Stream) error { return errors.New("no") })
	}
}

// lackedTopNodes counts the highest nodes of its head's top tree that a station lacks.
func lackedTopNodes(s *TestPeer) int {
	return len(Must(fetch.Missing(Patient, s.Core().Store, history.Tree(s.Core().WorkingStation().Head().Top), nil, fetch.Top)))
}

// lackedLowestNodes counts the top nodes of its head that list segments, and that a station lacks. It reads the tree at
// another station, as the upper nodes may still be on their way too.
func lackedLowestNodes(t *testing.T, s, holder *TestPeer) (lacked int) {
	tree := history.Tree(s.Core().WorkingStation().Head().Top)
	Check(t, prolly.Walk(Patient, holder.Core().Store, tree, nil, fetch.Top.Reaches, func(at prolly.Subtree, n *prolly.Node) error {
		if !fetch.Top.Reaches(n.Children(at)[0]) && !s.Core().Store.Has(at.Hash) {
			lacked++
		}
		return nil
	}))
	return lacked
}

// fleetWithLargeCommit returns a fleet of small segments, and a boat whose commit changes too many top nodes for a vote.
func fleetWithLargeCommit(t *testing.T, stations int) (*Fleet, *TestPeer) {
	t.Parallel()
	f := NewFleet(t, stations, 2)
	f.Load(500)
	f.AwaitCheckpoint()
	boat := f.Join("boat")
	boat.MustSync()
	boat.MustCommit(Puts(400, 9000)...)
	return f, boat
}

//test:large
func TestTopNodes(t *testing.T) {
	t.Parallel()
	t.Run("follow_the_vote", func(t *testing.T) {
		f, boat := fleetWithLargeCommit(t, 8)
		want, refuser := boat.All(""), f.Stations[2]
		refuseAll(refuser, "top")
		root := boat.SyncWith(f.Stations[7].Addr()).Root
		showsAll(f, []string{root}, [][]string{want})
		for i, s := range f.Stations {
			if i > 0 && s != refuser && s.Served("top") == 0 {
				t.Errorf("station %d was not sent them after the vote", i)
			}
			if n := lackedTopNodes(s); n > 0 {
				t.Errorf("station %d lacks %d", i, n)
			}
		}
		if n := f.Total("tidewater_replays_total"); n > 0 {
			t.Errorf("%v roots were replayed", n)
		}
	})
	t.Run("a_call_fetches_its_own", func(t *testing.T) {
		f, boat := fleetWithLargeCommit(t, 3)
		for _, s := range f.Stations {
			s.Core().Node.Handle(link.Method{Name: "top"}, func(ctx context.Context, _ *link.Stream) error {
				for op.Sleep(ctx, 10*time.Millisecond) == nil { // as if they were coming, but very slowly
					s.Core().Exchange.Tops.Arrived()
				}
				return nil
			})
		}
		at := f.Stations[2]
		if at == f.Partner() { // which makes the top tree itself
			at = f.Stations[1]
		}
		boat.SyncWith(at.Addr())
		before := lackedLowestNodes(t, at, f.Stations[0])
		if !at.Has(IDOf(8000)) {
			t.Error("a new record is not found")
		}
		if after := lackedLowestNodes(t, at, f.Stations[0]); before < 100 || after < before-5 {
			t.Errorf("the station lacked %d nodes when the call ended, and %d after reading one record", before, after)
		}
	})
	for name, restart := range map[string]bool{"lost_with_both_leads": false, "lost_and_all_restart": true} {
		t.Run(name, func(t *testing.T) {
			f, boat := fleetWithLargeCommit(t, 5)
			want := boat.All("")
			partner := f.Partner()
			f.Stations = append(slices.DeleteFunc(f.Stations, func(s *TestPeer) bool { return s == partner }), partner)
			leads := []*TestPeer{f.Stations[0], partner}
			for _, s := range leads {
				refuseAll(s, "walk", "walk.bulk", "seek")
			}
			for _, s := range f.Stations[1:] {
				refuseAll(s, "top")
			}
			founder := f.Stations[0].Core().Self.ID()
			for _, s := range f.Stations { // on a busy machine it may have benched itself
				Eventually(t, "all followed the founder", func() bool { return s.Core().WorkingStation().Sequencer() == founder })
			}
			root := boat.SyncWith(f.Stations[2].Addr()).Root
			led := f.Stations[1].Core().WorkingStation().Sequencer() == founder
			dropAll(f, leads...)
			if lackedTopNodes(f.Stations[1]) == 0 {
				t.Fatalf("the boat's station has the whole top tree; the founder had kept the lead: %t", led)
			}
			if restart {
				Stop(f.Stations...)
				Start(f.Stations...)
			}
			f.Stations[2].MustCommit(Puts(30_000, 30_200)...) // a call that needs them waits
			f.Stations[2].MustSync()
			showsAll(f, []string{root}, [][]string{want})
		})
	}
}

func TestKnownBugEveryStationReceivesEveryTopNode(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "every node of the new top tree", func(t *testing.T) {
		f := NewFleet(t, 6, 4)
		f.Load(500)
		f.AwaitAllCopies()
		if !slices.ContainsFunc(f.Stations, func(s *TestPeer) bool { return lackedTopNodes(s) > 0 }) {
			t.Errorf("each of %d stations has received every node of the new top tree", len(f.Stations))
		}
	})
}
