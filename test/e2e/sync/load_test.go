package sync_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	. "tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/db/view"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
	. "tidewater/test/harness"
)

// marks returns puts of n tiny records, a step apart.
func marks(n, step int, value string) (edits []string) {
	for i := range n {
		edits = append(edits, fmt.Sprintf(`{"op":"put","doc":{"occurrenceID":"r%06d","x":%s}}`, i*step, value))
	}
	return edits
}

// occupy gives each core of some stations a large call that never sends its runs.
func occupy(t *testing.T, f *Fleet, stations []*TestPeer) {
	for range op.Workers() {
		boat := f.Join("boat").Core()
		hello := exchange.Hello{Bases: boat.DB.Head().Bases, Edits: 200_000, Roster: boat.Rosters.Roster().Digest(),
			Runs: []exchange.Listed{{Hash: chunk.Sum(nil)}}}
		for _, s := range stations {
			stream := Must(boat.Node.Open(t.Context(), link.Target{ID: s.Core().Self.ID()}, exchange.SyncMethod))
			Check(t, stream.Send(hello))
			Check(t, stream.Recv(new(exchange.Notice)))
		}
	}
}

// beforeABusyStation returns a boat with pending edits, and the two stations besides the sequencer. It will call the first.
func beforeABusyStation(t *testing.T, edits, busy int) (boat *TestPeer, others []*TestPeer) {
	f := NewFleet(t, 3, 10)
	sequencer := f.Stations[0].Core().WorkingStation().Sequencer()
	others = slices.DeleteFunc(slices.Clone(f.Stations), func(s *TestPeer) bool { return s.Core().Self.ID() == sequencer })
	boat = f.Join("boat")
	boat.MustCommit(marks(edits, 1, "1")...)
	occupy(t, f, others[:busy])
	Must(boat.Core().Node.Nearest(Patient, func(id member.ID) bool { return id != others[0].Core().Self.ID() }))
	return boat, others
}

func TestABusyStationSendsALargeCallOn(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		edits, busy  int
		named, moves bool
	}{
		"to_one_that_is_free": {edits: 33_000, busy: 1, moves: true},
		"unless_it_was_named": {edits: 33_000, busy: 1, named: true},
		"unless_none_is_free": {edits: 33_000, busy: 2},
		"but_no_small_call":   {edits: 10, busy: 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			boat, others := beforeABusyStation(t, c.edits, c.busy)
			noise := make([]byte, 4*exchange.VentureBytes)
			Must(rand.Read(noise))
			boat.MustCommit(marks(1, 1, fmt.Sprintf(`"%x"`, noise))...)
			want, with := others[0].Core().Self.ID(), ""
			if c.named {
				with = others[0].Addr()
			} else if c.moves {
				want = others[1].Core().Self.ID()
			}
			if r := boat.SyncWith(with); r.Peer != want.String() || !r.Settled || r.Edits != int64(c.edits)+1 {
				t.Errorf("the sync should end at %s, and reports %+v", want, r)
			}
			if vain := others[0].Core().Node.ReceivedFrom(boat.Core().Self.ID()); c.moves && vain > 2*exchange.VentureBytes {
				t.Errorf("the boat has sent the busy station %d bytes", vain)
			}
		})
	}
}

func TestSequencer_ofALargeFleetSendsALargeCallOn(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, member.SmallFleet+1, 10)
	sequencer, boat := f.Stations[0].Core().WorkingStation().Sequencer(), f.Join("boat")
	boat.MustCommit(marks(33_000, 1, "1")...)
	Must(boat.Core().Node.Nearest(Patient, func(id member.ID) bool { return id != sequencer }))
	if r := boat.MustSync(); r.Peer == sequencer.String() || !r.Settled || r.Edits != 33_000 {
		t.Errorf("the sync should not end at %s, and reports %+v", sequencer, r)
	}
}

func TestACallThatIsSentOnOutlivesItsBookedStation(t *testing.T) {
	t.Parallel()
	const edits = 33_000
	for name, strike := range map[string]func(t *testing.T, booked *TestPeer, struck *atomic.Bool){
		"silent_when_dialled": func(t *testing.T, booked *TestPeer, struck *atomic.Bool) {
			link.HandleCall(booked.Core().Node, link.Method{Name: "book"}, func(context.Context, member.Member, any) (bool, error) {
				if !struck.Swap(true) {
					booked.Gate.Paused.Lock()
					t.Cleanup(booked.Gate.Paused.Unlock)
				}
				return true, nil
			})
		},
		"cut_off_once_called": func(_ *testing.T, booked *TestPeer, struck *atomic.Bool) {
			booked.Core().Node.Handle(exchange.SyncMethod, func(context.Context, *link.Stream) error {
				struck.Store(true)
				booked.Gate.SetShut(true)
				return nil
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			boat, others := beforeABusyStation(t, edits, 1)
			var struck atomic.Bool
			strike(t, others[1], &struck)
			r := boat.MustSync()
			if !struck.Load() || r.Peer == others[1].Core().Self.ID().String() || !r.Settled || r.Edits != edits || len(boat.All(r.Root)) != edits {
				t.Errorf("the sync reports %+v (struck: %t)", r, struck.Load())
			}
		})
	}
}

func TestABoatCountsTheConflictsThatItsStationFailsTo(t *testing.T) {
	t.Parallel()
	const conflicts = 300
	for name, end := range map[string]func(context.Context) error{
		"fails":        func(context.Context) error { return op.Unreachable("a custodian is down") },
		"ends_early":   func(context.Context) error { return nil },
		"falls_silent": func(ctx context.Context) error { <-ctx.Done(); return nil },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := NewFleet(t, 1, 7)
			var asked atomic.Bool
			f.Stations[0].Core().Node.Handle(link.Method{Name: "conflicts", Least: member.Boat}, func(ctx context.Context, s *link.Stream) error {
				asked.Store(true)
				return errors.Join(s.Recv(new(exchange.ConflictQuery)), s.Send(exchange.ConflictCount{Count: 7, IDs: []string{"r000000"}}), end(ctx))
			})
			boat, rival := f.Join("boat"), f.Join("boat")
			boat.MustCommit(marks(conflicts, 1, "1")...)
			rival.MustCommit(marks(conflicts, 1, "2")...)
			rival.MustSync()
			r := boat.MustSync()
			if !asked.Load() || r.Conflicts != conflicts || len(r.ConflictIDs) != 100 || r.ConflictIDs[99] != "r000099" {
				t.Errorf("the sync reports %+v (asked: %t)", r, asked.Load())
			}
		})
	}
}

func TestManyConflictsAreCountedAshore(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ edits, conflicts int }{"by_keys": {900, 300}, "by_span": {18_000, 6000}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := NewFleet(t, 5, 7)
			boat, rival, third := f.Join("boat"), f.Join("boat"), f.Join("boat")
			boat.MustCommit(marks(c.edits, 2, "1")...)
			rival.MustCommit(marks(c.edits, 3, "2")...)
			third.MustCommit(marks(c.edits/3, 9, "3")...) // conflicts of others, among the boat's
			rival.MustSync()
			third.MustSync()
			before := boat.Core().Store.Stats().ChunksWritten
			r := boat.MustSync()
			var first []string
			for i := range 100 {
				first = append(first, fmt.Sprintf("r%06d", 6*i))
			}
			if r.Conflicts != int64(c.conflicts) || !slices.Equal(r.ConflictIDs, first) {
				t.Errorf("of %d conflicts, the sync counts %d and names %q", c.conflicts, r.Conflicts, r.ConflictIDs)
			}
			if fetched := boat.Core().Store.Stats().ChunksWritten - before; fetched > 8 {
				t.Errorf("the boat has stored %d chunks", fetched)
			}
			if r := boat.MustSync(); r.Conflicts != 0 {
				t.Errorf("the next sync counts %d", r.Conflicts)
			}
		})
	}
}

func TestACountOfConflictsIsWholeOrFails(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 5, 7)
	boat, rival := f.Join("boat"), f.Join("boat")
	const conflicts = 3000
	boat.MustCommit(marks(conflicts, 1, "1")...)
	rival.MustCommit(marks(conflicts, 1, "2")...)
	rival.MustSync()
	var all view.Suspects
	_, parts, err := boat.Core().DB.Commits.Outgoing(Patient)
	Check(t, err)
	boat.Core().DB.Views.Suspect(Patient, &all, parts)
	q := exchange.ConflictQuery{Root: Must(boat.Core().Boat.Sync(Patient, member.ID{}, false)).Root, Since: all.Since, Select: all.Selection()}
	f.AwaitCopies()
	asStation := q
	asStation.Segment = new(prolly.Subtree)
	if _, _, err := boat.Core().Exchange.CountConflicts(Patient, f.Stations[0].Core().Self.ID(), asStation); !errors.Is(err, ErrBadInput) {
		t.Errorf("a boat has named a segment of its own making: %v", err)
	}
	for down, station := range f.Stations[1:] {
		Stop(station)
		count, _, err := boat.Core().Exchange.CountConflicts(Patient, f.Stations[0].Core().Self.ID(), q)
		if err == nil && count != conflicts || err != nil && down < 2 {
			t.Errorf("with %d stations down, %d conflicts are counted: %v", down+1, count, err)
		}
	}
}

func TestARunThatIsBeingSettledIsNotTakenAgain(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 2, 8)
	boat, station := f.Join("boat"), f.Stations[0]
	const large, later = 20_000, 3
	station.MustCommit(marks(1, 1, "2")...)
	station.MustSync()
	boat.MustCommit(marks(large, 1, "1")...)
	held, parts, err := boat.Core().DB.Commits.Outgoing(Patient)
	Check(t, err)
	hasty := SyncOptions{Peer: station.Addr(), NoWait: true}
	Must(boat.Sync(Patient, hasty))

	stream := Must(boat.Core().Node.Open(Patient, link.Target{Addr: station.Addr()}, exchange.SyncMethod))
	Check(t, stream.Send(exchange.Hello{Bases: held.Head.Bases, Roster: boat.Core().Rosters.Roster().Digest(),
		Runs: []exchange.Listed{{Hash: parts[0].Hash, Tip: parts[0].LastTip()}}}))
	var first exchange.Notice
	Check(t, stream.Recv(&first))
	if stream.Close(); first.Held == nil || len(first.Held.Settled) != 1 {
		t.Errorf("the station would check the run again: %+v", first.Held)
	}

	for i := range later {
		if boat.MustCommit(Put(i)); i == 0 { // a large call, and then small ones
			boat.MustCommit(marks(large, 1, "3")[1:]...)
		}
		if r := Must(boat.Sync(Patient, hasty)); !r.HandedOver || r.Peer != station.Core().Self.ID().String() {
			t.Errorf("call %d reports %+v", i, r)
		}
	}
	if r := boat.SyncWith(station.Addr()); !r.Fresh || r.Conflicts != 1 || len(boat.All(r.Root)) != large+later {
		t.Errorf("the last call reports %+v", r)
	}
}
