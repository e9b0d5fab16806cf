package restore_test

import (
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	. "tidewater"
	"tidewater/internal/net/member"
	. "tidewater/test/harness"
	"tidewater/test/knownbug"
)

func asksToAcceptALoss(p *TestPeer) bool {
	return slices.ContainsFunc(Must(p.Status(Patient)).Waiting, func(line string) bool { return strings.Contains(line, "--accept-loss") })
}

// acceptLoss is the last step of a restore. Nobody joins before it, and nothing is collected.
func acceptLoss(witness *TestPeer) {
	Must(witness.RepairWith(Patient, RepairOptions{AcceptLoss: true}))
}

func syncsNotFresh(p *TestPeer) {
	p.T.Helper()
	if result := p.MustSync(); result.Fresh || !result.Settled {
		p.T.Fatalf("%+v should be settled, and not fresh", result)
	}
}

// freshOnlyOnceAccepted checks that the caller's syncs are fresh from the moment that a witness has accepted a loss.
func freshOnlyOnceAccepted(caller, witness *TestPeer) {
	t := caller.T
	t.Helper()
	if syncsNotFresh(caller); !asksToAcceptALoss(witness) {
		t.Errorf("status says only %q", Must(witness.Status(Patient)).Waiting)
	}
	for _, want := range []bool{true, false} {
		if accepted := Must(witness.RepairWith(Patient, RepairOptions{AcceptLoss: true})).AcceptedLoss; accepted != want {
			t.Errorf("it says that it has accepted a loss: %v", accepted)
		}
	}
	if result := caller.MustSync(); !result.Fresh || asksToAcceptALoss(witness) {
		t.Fatalf("the loss is accepted, and the sync gives %+v", result)
	}
}

// It has neither its spare roster nor its restart marker, as on another machine, or in a command of another user.
func TestRestoredFounderCallsNothingFreshByItself(t *testing.T) {
	t.Parallel()
	s, _, restore := grownFleet(t)
	Stop(s...)
	s[0].ChangeMachine()
	restore()
	for range 2 { // it must remember what it has found out
		s[0].OpenAtRest()
		for range 2 { // before a sync has opened it as a station, and after
			if _, err := s[0].ShareTag(AWhile, "cited", ""); err == nil {
				t.Error("it gives a name that the others may have given")
			}
			if stale := Must(s[0].Query(Patient, Query{}, io.Discard)).Stale; !asksToAcceptALoss(s[0]) || stale == nil || !stale.Restored {
				t.Error("it answers from its old root without a warning")
			}
			syncsNotFresh(s[0])
		}
		Stop(s[0])
	}
	Start(s...) // the others need no word of the operator's
	Eventually(t, "a fresh root had the commit", func() bool { return s[0].MustSync().Fresh && s[0].Has(IDOf(1)) })
	if slices.ContainsFunc(s, asksToAcceptALoss) {
		t.Error("a station still asks to accept a loss")
	}
}

func TestRestoredFleet(t *testing.T) {
	t.Parallel()
	t.Run("of_an_earlier_size", func(t *testing.T) {
		t.Parallel()
		s := twoOfFiveGoBack(t, (*TestPeer).BackUp, (*TestPeer).ChangeMachine)
		awaitCaughtUp(s[:2]...)
		syncsNotFresh(s[0])
		Start(s[2:]...)
		Eventually(t, "a fresh root had the commit", func() bool { lacksNothingIfFresh(s[0], 1); return s[0].MustSync().Fresh })
	})
	t.Run("whole", func(t *testing.T) {
		t.Parallel()
		f, s := Witnesses(t, 3)
		f.Load(100)
		f.AwaitAllCopies()
		boat := f.Join("boat")
		Stop(s...)
		restores := []func(){s[0].BackUp(), s[1].BackUp(), s[2].BackUp()}
		Start(s...)
		awaitCaughtUp(s...)
		settleFresh(s[0], 100)
		for _, restore := range restores {
			restore()
		}
		Start(s...)
		boat.MustCommit(Put(101))
		syncsNotFresh(boat)
		Reboot(s...)
		Start(s...)
		awaitCaughtUp(s...)
		if _, err := boat.RepairWith(Patient, RepairOptions{AcceptLoss: true}); !errors.Is(err, ErrBadInput) {
			t.Errorf("a boat accepts the loss: %v", err)
		}
		freshOnlyOnceAccepted(boat, s[1])
	})
	t.Run("from_backups_taken_in_turn_moves_no_boat", func(t *testing.T) {
		t.Parallel()
		var early *TestPeer
		f, s, _ := restoredInTurnAfter(t, func(f *Fleet) { early = f.Join("boat") })
		Start(s...)
		awaitCaughtUp(s...)
		if _, err := early.Sync(AWhile, SyncOptions{}); !errors.Is(err, ErrUnreachable) || Must(early.Status(Patient)).Base != f.Loaded {
			t.Fatalf("the boat has left the root that it can read: %v", err)
		}
		token := Must(s[0].Core().Self.Invite(member.Boat))
		if _, err := Join(AWhile, t.TempDir(), token, s[0].Addr(), Options{}); !errors.Is(err, ErrUnreachable) {
			t.Errorf("a join gives %v", err)
		}
		if _, err := s[3].Query(AWhile, Query{}, io.Discard); !errors.Is(err, ErrUnreachable) {
			t.Errorf("the head can be read: %v", err)
		}
		Stop(s...)
		for _, p := range s {
			Must(goBack(p, f.Loaded, true))
		}
		Start(s...)
		early.MustCommit(Put(2000))
		if root := early.MustSync().Root; len(early.All(root)) != 2001 {
			t.Error("the boat can't go on once the stations have gone back")
		}
	})
}

// The image stands for a station that has been switched off since its backup.
func TestRestore_ofMostStationsMovesNoBoatToAnUnreadableHead(t *testing.T) {
	t.Parallel()
	var early *TestPeer
	f, s, _ := restoredInTurnBy(t, func(f *Fleet) { early = f.Join("boat") }, (*TestPeer).Image)
	Start(s...)
	awaitCaughtUp(s...)
	for _, p := range s[:2] {
		if _, err := early.Sync(AWhile, SyncOptions{Peer: p.Addr()}); !errors.Is(err, ErrUnreachable) || Must(early.Status(Patient)).Base != f.Loaded {
			t.Fatalf("the boat has left the root that it can read: %v", err)
		}
	}
}

func TestRevokingTheLastWitnessThatHasARoot(t *testing.T) {
	t.Parallel()
	for name, backUp := range map[string]func(*TestPeer) func(){"beside_a_copy": (*TestPeer).BackUp, "beside_a_disk_rolled_back": (*TestPeer).Image} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := oneWitnessHasTheRoot(t, backUp, (*TestPeer).LosePower)
			Check(t, s[0].Revoke(Patient, s[1].Core().Self.ID().String()))
			awaitCaughtUp(s[0], s[2])
			freshOnlyOnceAccepted(s[2], s[0])
		})
	}
}

func TestRetiringTheLastWitnessThatHasARootBesideADiskRolledBack(t *testing.T) {
	t.Parallel()
	s := oneWitnessHasTheRoot(t, (*TestPeer).Image, (*TestPeer).LosePower)
	Check(t, s[0].Retire(Patient, s[1].Core().Self.ID().String()))
	awaitCaughtUp(s[0], s[2])
	freshOnlyOnceAccepted(s[2], s[0])
}

// The others have kept their disks, and never saw the root or its tag. The last station is no witness.
func TestRestoringAllWitnessesThatHaveARoot(t *testing.T) {
	t.Parallel()
	_, s := Witnesses(t, 7)
	holders, others := s[:4], s[4:]
	Stop(s...)
	var restores []func()
	for _, p := range holders {
		restores = append(restores, p.BackUp())
	}
	Start(s...)
	awaitCaughtUp(s...)
	Stop(others...)
	if !s[0].MustSync().Fresh {
		t.Fatal("four of six witnesses find no root fresh")
	}
	Must(s[0].ShareTag(Patient, "cited", ""))
	for _, restore := range restores {
		restore()
	}
	Start(s...)
	awaitCaughtUp(s...)
	s[6].MustCommit(Put(1))
	syncsNotFresh(s[6])
	for _, p := range others {
		if _, err := p.ShareTag(AWhile, "cited", ""); err == nil {
			t.Error("a name is given to a second root")
		}
	}
	Eventually(t, "the others told of the loss", func() bool {
		return asksToAcceptALoss(s[4]) && strings.Contains(strings.Join(Must(s[6].Status(Patient)).Waiting, " "), "call no sync fresh")
	})
	freshOnlyOnceAccepted(s[6], s[4])
}

// No rule can close the next three: see journal/limits-of-freshness.md.

func TestKnownBugAFounderWhoseWholeMachineIsRestoredTakesItselfForAlone(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "is called fresh, and lacks", func(t *testing.T) {
		s, _, rollBack := grownFleetWith(t, (*TestPeer).Image)
		Stop(s...)
		s[0].ChangeMachine()
		rollBack()
		Start(s[0])
		lacksNothingIfFresh(s[0], 1)
	})
}

func TestKnownBugStationsWhoseWholeMachinesAreRestoredTakeThemselvesForTheFleet(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "is called fresh, and lacks", func(t *testing.T) {
		s := twoOfFiveGoBack(t, (*TestPeer).Image, (*TestPeer).ChangeMachine)
		awaitCaughtUp(s[:2]...)
		lacksNothingIfFresh(s[0], 1)
	})
}

// holdersGoBack rolls back, block by block, the two of three witnesses that have a fresh root. A boat has called there.
func holdersGoBack(t *testing.T) (s []*TestPeer, boat *TestPeer) {
	f, s := Witnesses(t, 3)
	boat = f.Join("boat")
	Stop(s...)
	rollBacks := []func(){s[0].Image(), s[1].Image()}
	Start(s...)
	awaitCaughtUp(s...)
	Stop(s[2])
	settleFresh(s[0], 1)
	boat.MustSync()
	Reboot(s[:2]...)
	for _, rollBack := range rollBacks {
		rollBack()
	}
	Start(s...)
	awaitCaughtUp(s...)
	return s, boat
}

func TestDisksThatWereRolledBackAreShownUpByABoat(t *testing.T) {
	t.Parallel()
	s, boat := holdersGoBack(t)
	Eventually(t, "the stations noticed", func() bool {
		_, _ = boat.Sync(AWhile, SyncOptions{}) // its base has a commit that is lost
		return asksToAcceptALoss(s[0])
	})
	freshOnlyOnceAccepted(s[2], s[0])
	Stop(s[1])
	s[1].Wipe() // so that it knows of the loss only from the others
	Start(s[1])
	awaitCaughtUp(s...)
	_, _ = boat.Sync(AWhile, SyncOptions{})
	if !s[2].MustSync().Fresh {
		t.Error("the same root has raised the loss again")
	}
}

func TestDisksThatWereRolledBackAreShownUpWhileAStationIsDown(t *testing.T) {
	t.Parallel()
	s, boat := holdersGoBack(t)
	Stop(s[2])
	Eventually(t, "the stations noticed", func() bool {
		_, _ = boat.Sync(AWhile, SyncOptions{})
		return asksToAcceptALoss(s[0])
	})
}

func TestARootOfRetiredStationsIsNoProofOfARollback(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 5)
	boat := f.Join("boat")
	Reboot(s...)
	Start(s...)
	awaitCaughtUp(s...)
	Stop(s[:3]...)
	boat.MustCommit(Put(1))
	boat.SyncWith(s[3].Addr())
	Stop(s[3:]...)
	Start(s[:3]...)
	for _, lost := range s[3:] {
		Check(t, s[0].Retire(Patient, lost.Core().Self.ID().String()))
	}
	awaitCaughtUp(s[:3]...)
	boat.SyncWith(s[0].Addr())
	syncsFresh(s[0], 1)
}

func TestKnownBugRollingBackTheDisksOfAllThatHaveARootMakesAStaleOneFresh(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "is called fresh, and lacks", func(t *testing.T) {
		s, _ := holdersGoBack(t)
		lacksNothingIfFresh(s[2], 1)
	})
}
