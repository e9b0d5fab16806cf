package undo_test

import (
	"errors"
	"strings"
	"testing"

	. "tidewater"
	. "tidewater/test/harness"
)

// These tests are of which roots a revert takes, and of those that imports and reverts print.

// importsAgain imports a row, edits its record and imports it again, which changes nothing. It returns the last root.
func importsAgain(p *TestPeer, t *testing.T) string {
	d := desk{p.Peer, t}
	d.bring("", DocA(`"x":1`))
	d.on("", SetA(`"x":7`))
	return d.bring("", DocA(`"x":1`))
}

// No peer has to be told that the import changed nothing, so none of these can make it undo the commit before.
func TestRevertOfAnImportThatChangedNothing(t *testing.T) {
	t.Parallel()
	for name, find := range map[string]func(f *Fleet, boat *TestPeer, again func() string) (by *TestPeer, root string){
		"on_its_boat": func(_ *Fleet, boat *TestPeer, again func() string) (*TestPeer, string) { return boat, again() },
		"on_a_settled_root": func(_ *Fleet, boat *TestPeer, again func() string) (*TestPeer, string) {
			again()
			boat.MustSync()
			return boat, desk{Peer: boat.Peer}.bring("", DocA(`"x":1`))
		},
		"on_another_boat": func(f *Fleet, boat *TestPeer, again func() string) (*TestPeer, string) {
			root := again()
			boat.MustSync()
			other := f.Join("boat")
			other.MustSync()
			return other, root
		},
		"after_a_swap_at_sea": func(f *Fleet, boat *TestPeer, again func() string) (*TestPeer, string) {
			other := f.Join("boat").MustServe(ServeOptions{ManualSync: true})
			root := again()
			f.CutOff(true)
			boat.SyncWith(other.Addr())
			return other, root
		},
		"on_a_station_alone": func(f *Fleet, boat *TestPeer, again func() string) (*TestPeer, string) {
			root := again()
			boat.MustSync()
			f.AwaitAllCopies()
			f.Stations[0].MustSync()
			Stop(f.Stations[1:]...)
			return f.Stations[0], root
		},
		"on_a_station_that_lost_its_disk": func(f *Fleet, boat *TestPeer, again func() string) (*TestPeer, string) {
			root := again()
			boat.MustSync()
			f.AwaitAllCopies()
			f.Stations[1].Reopen(Options{}, f.Stations[1].Wipe)
			f.Stations[1].MustSync()
			return f.Stations[1], root
		},
		"on_a_station_that_took_over": func(f *Fleet, boat *TestPeer, again func() string) (*TestPeer, string) {
			root := again()
			boat.MustSync()
			next, old := f.Join("station").MustServe(ServeOptions{}), f.Stations[1]
			Check(f.T, old.Retire(Patient, old.Core().Self.ID().String()))
			Stop(old)
			next.MustSync()
			return next, root
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := NewFleet(t, 3, 4)
			boat := f.Join("boat")
			by, root := find(f, boat, func() string { return importsAgain(boat, t) })
			seen := map[string]bool{}
			for range 3 { // the import, that revert, and the next
				seen[root] = true
				r := Must(by.Revert(Patient, RevertOptions{Root: root}))
				if root = r.Root; r.Edits > 0 || r.LeftAloneCount > 0 || seen[root] {
					t.Fatalf("the revert reports %+v", r)
				}
			}
			holdsValues(t, by.Peer, "a.x=7")
		})
	}
}

// A boat that has the commit before such an import, and not the import, can't mistake one for the other.
func TestRevertOfAnImportThatHasNotArrived(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	boat, other := f.Join("boat"), f.Join("boat").MustServe(ServeOptions{ManualSync: true})
	importsAgain(boat, t)
	edit := boat.MustCommit(SetA(`"x":8`))
	boat.SyncWith(other.Addr())
	if r, err := other.Revert(Hasty, RevertOptions{Root: desk{boat.Peer, t}.bring("", DocA(`"x":1`))}); !errors.Is(err, ErrUnreachable) {
		t.Errorf("the revert made %d edits: %v", r.Edits, err)
	}
	holdsValues(t, other.Peer, "a.x=8")
	desk{other.Peer, t}.undo(edit)
	holdsValues(t, other.Peer, "a.x=7")
}

func TestRevertRefusesTheRootOfASync(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	boat := f.Join("boat")
	refused := func(says string) {
		t.Helper()
		root := boat.MustSync().Root
		_, err := boat.Revert(Patient, RevertOptions{Root: root})
		if !errors.Is(err, ErrBadInput) || !strings.Contains(err.Error(), says) || Must(boat.Status(Patient)).Root != root {
			t.Errorf("it gives %v", err)
		}
	}
	desk{boat.Peer, t}.bring("", DocA(`"x":1`))
	refused("find it with log")
	refused("revert " + desk{f.Stations[0].Peer, t}.bring("", `{"occurrenceID":"b","x":1}`))
	holdsValues(t, boat.Peer, "a.x=1 b.x=1")
}

// The only station settles an import at once, so its head is then another root than the one that the import printed.
func TestRevertOfTheOnlyStationsImport(t *testing.T) {
	t.Parallel()
	for name, ref := range map[string]func(d desk, printed string) string{
		"printed_root": func(_ desk, printed string) string { return printed },
		"prefix":       func(_ desk, printed string) string { return printed[:8] },
		"head":         func(d desk, _ string) string { return Must(d.Status(Patient)).Root },
		"tag_of_head":  func(d desk, _ string) string { Must(d.Tag(Patient, "wrong", "")); return "wrong" },
		"tag_of_root":  func(d desk, printed string) string { Must(d.Tag(Patient, "wrong", printed)); return "wrong" },
		"shared_tag":   func(d desk, printed string) string { Must(d.ShareTag(Patient, "wrong", printed)); return "wrong" },
		"merge":        func(d desk, printed string) string { return Must(d.Merge(Patient, []string{printed})) },
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t)
			d.bring("", DocA(`"x":1`))
			root := ref(d, d.bring("", DocA(`"x":2`), `{"occurrenceID":"b","x":2}`))
			d.bring("", `{"occurrenceID":"c","x":3}`)
			d.undo(root)
			holdsValues(t, d.Peer, "a.x=1 c.x=3")
		})
	}
}

func TestImportOnTheOnlyStationPrintsARootThatStandsForTheSettledOne(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	f.Load(20)
	station := f.Stations[0]
	before := Must(station.Status(Patient)).Root
	printed := desk{station.Peer, t}.bring("", DocA(`"x":1`))
	settled := Must(station.Status(Patient)).Root
	want := station.All(settled)
	f.Reopen(Options{Retention: Brief})
	f.AwaitCollected(before)
	if r, err := station.Query(Patient, Query{Root: printed, Count: true}, nil); err != nil || r.Root != printed || int(r.Records) != len(want) {
		t.Errorf("once the root before it is collected, a query reports %+v: %v", r, err)
	}
	for _, o := range []VerifyOptions{{}, {Ashore: true}} {
		if r, err := station.Verify(Patient, printed, o); err != nil || !r.OK || r.Root != settled || int(r.Records) != len(want) {
			t.Errorf("verifying it with %+v reports %+v: %v", o, r, err)
		}
	}
	if r, err := station.Verify(Patient, "", VerifyOptions{Since: printed}); err != nil || !r.OK {
		t.Errorf("verifying since it reports %+v: %v", r, err)
	}
	if shared, err := station.ShareTag(Patient, "paper", printed); err != nil || shared != settled {
		t.Errorf("sharing it gives root %s: %v", shared, err)
	}
	if merged, err := station.Merge(Patient, []string{printed}); err != nil || merged != settled {
		t.Errorf("merging it gives root %s: %v", merged, err)
	}
}
