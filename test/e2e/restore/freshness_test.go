package restore_test

import (
	"errors"
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	. "tidewater"
	. "tidewater/test/harness"
	"tidewater/test/knownbug"
)

// settleFresh has the sighting in a fresh root.
func settleFresh(p *TestPeer, n int) {
	p.T.Helper()
	p.MustCommit(Put(n))
	syncsFresh(p, n)
}

func syncsFresh(p *TestPeer, n int) {
	p.T.Helper()
	if result := p.MustSync(); !result.Fresh || !p.Has(IDOf(n)) {
		p.T.Fatalf("%+v should be fresh, and hold sighting %d", result, n)
	}
}

// doubts checks that p calls no root fresh, and that status on doubter blames the absent station.
func doubts(p *TestPeer, doubter, absent *TestPeer) {
	p.T.Helper()
	if result := p.MustSync(); result.Fresh {
		p.T.Fatalf("%+v is called fresh", result)
	}
	if st := Must(doubter.Status(Patient)); !slices.ContainsFunc(st.Waiting, func(line string) bool {
		return strings.Contains(line, "until it hears from") && strings.Contains(line, absent.Core().Self.ID().String())
	}) {
		p.T.Fatalf("status says only %q", st.Waiting)
	}
}

func awaitCaughtUp(stations ...*TestPeer) {
	for _, s := range stations {
		Eventually(s.T, "a station caught up", func() bool {
			waiting := strings.Join(Must(s.Status(Patient)).Waiting, "\n")
			return !strings.Contains(waiting, "until it hears from") && !strings.Contains(waiting, "catching up")
		})
	}
}

func TestTwoWitnessesOnOldDisksCallNoStaleRootFresh(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 5)
	Stop(s[:2]...)
	restoreA, restoreB := s[0].BackUp(), s[1].BackUp()
	Start(s[:2]...)
	awaitCaughtUp(s[:2]...)
	Stop(s[3:]...)
	settleFresh(s[2], 1)
	Stop(s[2])
	restoreA()
	restoreB()
	Start(s[0], s[1], s[3], s[4])
	doubts(s[3], s[0], s[2])

	Start(s[2])
	f.AwaitAllCopies()
	Stop(s[2], s[4])
	syncsFresh(s[3], 1)
}

func TestWitnessesThatOnlyRestartedVoteWhileTwoAreDown(t *testing.T) {
	t.Parallel()
	_, s := Witnesses(t, 5)
	s[0].MarkerPath()
	Stop(s[3:]...)
	settleFresh(s[2], 1) // reading it there leaves a copy, whichever two disks the round waited for
	Stop(s...)
	Start(s[2:]...)
	syncsFresh(s[4], 1)
}

func TestAfterAPowerCutALostWitnessIsWaitedForUntilItIsRetired(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 3)
	settleFresh(s[0], 1)
	Reboot(s...)
	Start(s...)
	f.AwaitAllCopies()
	syncsFresh(s[1], 1)

	Reboot(s...)
	Start(s[:2]...)
	waitsFor(s[1], s[2])
	waitsFor(s[0], s[2])
	Check(t, s[0].Retire(Patient, s[2].Core().Self.ID().String()))
	awaitCaughtUp(s[:2]...)
	freshOnlyOnceAccepted(s[1], s[0])
	syncsFresh(s[1], 1)
}

// The station runs on another machine for a while. Then the first is switched back to, with its folder and its restart marker as they were.
func TestAMemoThatWasLeftBehindProvesNothing(t *testing.T) {
	t.Parallel()
	_, s := Witnesses(t, 3)
	Stop(s[0])
	restore, thawMarker := s[0].BackUp(), s[0].FreezeMarker()
	Reboot(s[0])
	Start(s[0])
	awaitCaughtUp(s[0])
	Stop(s[2])
	settleFresh(s[1], 1)
	Stop(s[1])
	restore()
	thawMarker()
	Start(s[0], s[2])
	doubts(s[2], s[0], s[1])
}

// Of five witnesses three remain, and two of those never saw the root.
func TestFewerWitnessesCatchUpWithTheEarlierOnes(t *testing.T) {
	t.Parallel()
	_, s := Witnesses(t, 5)
	Stop(s[:2]...)
	settleFresh(s[2], 1)
	Stop(s[2:]...)
	Start(s[:2]...)
	for _, lost := range s[3:] {
		Check(t, s[0].Retire(Patient, lost.Core().Self.ID().String()))
	}
	doubts(s[0], s[0], s[2])

	Start(s[2])
	awaitCaughtUp(s[:3]...)
	syncsFresh(s[0], 1)
}

// rollBackAWitness has one of a root's two witnesses go back with its restart marker, while the other is down.
func rollBackAWitness(t *testing.T, saveMarker func(*TestPeer) func()) {
	_, s := Witnesses(t, 3)
	Stop(s[0], s[2])
	restore, restoreMarker := s[0].BackUp(), saveMarker(s[0])
	Start(s[0])
	awaitCaughtUp(s[0])
	settleFresh(s[1], 1)
	Stop(s[1])
	restore()
	restoreMarker()
	Start(s[0], s[2])
	for range 2 {
		if result := s[2].MustSync(); result.Fresh && !s[2].Has(IDOf(1)) {
			t.Fatal("a root is called fresh, and lacks the commit of an earlier fresh sync")
		}
	}
}

func TestAMemoThatWasCopiedBackProvesNothing(t *testing.T) {
	t.Parallel()
	rollBackAWitness(t, (*TestPeer).CopyMarker)
}

// The clock is put right once the machine runs again, so it is ahead of the restart marker's by the age of the snapshot.
func TestAMemoFromBeforeAJumpOfTheClockProvesNothing(t *testing.T) {
	t.Parallel()
	rollBackAWitness(t, func(p *TestPeer) func() {
		thaw := p.FreezeMarker()
		return func() {
			thaw()
			putClockForward(p)
		}
	})
}

// changeMarker changes a field of a stopped station's restart marker.
func changeMarker[T any](p *TestPeer, field string, change func(*T)) {
	var text map[string]cbor.RawMessage
	var value T
	Check(p.T, cbor.Unmarshal(Must(os.ReadFile(p.MarkerPath())), &text))
	Check(p.T, cbor.Unmarshal(text[field], &value))
	change(&value)
	text[field] = Must(cbor.Marshal(value))
	Check(p.T, os.WriteFile(p.MarkerPath(), Must(cbor.Marshal(text)), 0o600)) // which keeps its inode
}

// putClockForward makes a stopped station's restart marker say that its machine's clock has since jumped by an hour.
func putClockForward(p *TestPeer) {
	changeMarker(p, "Booted", func(booted *int64) { *booted -= int64(time.Hour) })
}

// putOthersForward does the same for some clocks of the other machines.
func putOthersForward(p *TestPeer, clocks ...string) {
	changeMarker(p, "Clocks", func(others *map[[32]byte]map[string]int64) {
		for _, readings := range *others {
			for _, clock := range clocks {
				readings[clock] -= int64(time.Hour)
			}
		}
	})
}

func TestAJumpOfTheClockWhileAnotherStationIsDown(t *testing.T) {
	t.Parallel()
	for name, jump := range map[string]func(s []*TestPeer){
		"on_one": func(s []*TestPeer) { putClockForward(s[0]) },
		"on_both": func(s []*TestPeer) {
			for _, p := range s[:2] {
				putClockForward(p)
				putOthersForward(p, "Wall")
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, s := Witnesses(t, 3)
			boat := f.Join("boat")
			boat.MustSync()
			Stop(s...)
			jump(s)
			for n := range 2 { // a restart changes nothing
				Start(s[:2]...)
				s[0].MustSync()
				boat.MustCommit(Put(n))
				if result := boat.SyncWith(s[0].Addr()); !result.Settled || !s[0].Has(IDOf(n)) {
					t.Fatalf("the call gave %+v, and the station should have its record", result)
				}
				Stop(s[:2]...)
			}
			Start(s...)
			awaitCaughtUp(s...)
			settleFresh(s[0], 2)
		})
	}
}

func TestAStationThatHasStoodStillByOthersClocksAnswersNothing(t *testing.T) {
	t.Parallel()
	_, s := Witnesses(t, 3)
	Stop(s...)
	putClockForward(s[0])
	putOthersForward(s[0], "Wall", "Up")
	Start(s[:2]...)
	if _, err := s[0].Sync(AWhile, SyncOptions{}); !errors.Is(err, ErrUnreachable) {
		t.Fatalf("it may have been resumed from a snapshot, and its sync gives %v", err)
	}
}

func TestAWitnessResumedWithItsMemoryIsShownUpByABoat(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 3)
	boat := f.Join("boat")
	Stop(s[0], s[2])
	restore, thaw := s[0].Image(), s[0].FreezeMarker()
	Start(s[0])
	awaitCaughtUp(s[0])
	settleFresh(s[1], 1)
	boat.SyncWith(s[0].Addr())
	Stop(s[1])
	restore()
	thaw()
	Start(s[0], s[2])
	Eventually(t, "syncs were no longer fresh", func() bool {
		_, _ = boat.Sync(AWhile, SyncOptions{Peer: s[0].Addr()}) // its base has a commit that is out of reach
		return !s[2].MustSync().Fresh
	})
	Start(s[1])
	Eventually(t, "a fresh root had the commit", func() bool { lacksNothingIfFresh(s[2], 1); return s[2].MustSync().Fresh })
}

func TestKnownBugAWitnessResumedWithItsMemoryPassesForCurrent(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "is called fresh, and lacks", func(t *testing.T) { rollBackAWitness(t, (*TestPeer).FreezeMarker) })
}

func TestSixWitnesses(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ oldDisk bool }{
		"a_snapshot_and_two_that_missed_a_root": {},
		"and_one_on_an_old_disk":                {oldDisk: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, s := Witnesses(t, 6)
			Stop(s[0], s[1], s[4], s[5])
			restore, thaw, restoreOther := s[0].BackUp(), s[0].FreezeMarker(), s[1].BackUp()
			Start(s[:2]...)
			awaitCaughtUp(s[:4]...)
			settleFresh(s[2], 1) // with two down
			Stop(s[:4]...)
			restore()
			thaw()
			up := []*TestPeer{s[0], s[4], s[5]}
			if c.oldDisk {
				restoreOther()
				up = append(up, s[1])
			}
			Start(up...)
			awaitCaughtUp(s[0])
			if result := s[4].MustSync(); result.Fresh {
				t.Fatalf("%+v is called fresh", result)
			}
			Start(s[2:4]...)
			Eventually(t, "a fresh root had the commit", func() bool { lacksNothingIfFresh(s[4], 1); return s[4].MustSync().Fresh })
		})
	}
}

// lacksNothingIfFresh checks a sync against an earlier fresh one, which held sighting n.
func lacksNothingIfFresh(p *TestPeer, n int) {
	if result, _ := p.Sync(Patient, SyncOptions{}); result.Fresh && !p.Has(IDOf(n)) {
		p.T.Fatal("a root is called fresh, and lacks the commit of an earlier fresh sync")
	}
}

func TestKnownBugAStationThatMissedARevocationLetsThatBoatRead(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "a revoked boat has read", func(t *testing.T) {
		f, s := Witnesses(t, 3)
		f.Load(5)
		f.AwaitAllCopies()
		stolen := f.Join("boat")
		Reboot(s[2])
		Check(t, s[0].Revoke(Patient, stolen.Core().Self.ID().String()))
		Stop(s[:2]...)
		Start(s[2])
		if _, err := stolen.Query(Patient, Query{Root: f.Loaded}, io.Discard); err == nil {
			t.Fatal("a revoked boat has read a root")
		}
	})
}
