package restore_test

import (
	"bytes"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	. "tidewater"
	"tidewater/internal/net/member"
	. "tidewater/test/harness"
	"tidewater/test/knownbug"
)

func idOf(p *TestPeer) string { return p.Core().Self.ID().String() }

// All kinds of fact are in doubt together: here, once the two witnesses of three that have them are retired unheard.
func TestDoubt_ShutsOneGate(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 3)
	author, other := f.Join("boat"), f.Join("boat")
	author.MustCommit(Put(1))
	cited := author.MustSync().Root
	f.AwaitAllCopies()
	token := Must(s[0].Invite(Patient, "boat"))
	Stop(s[0])
	Must(author.ShareTag(Patient, "paper", cited))
	Check(t, Must(Join(Patient, t.TempDir(), token, s[1].Addr(), Options{})).Close())
	Stop(s[1:]...)
	Start(s[0])
	for _, lost := range s[1:] {
		_ = s[0].Retire(Hasty, idOf(lost)) // the first finds nobody to tell
	}
	awaitCaughtUp(s[0])
	if missing := Must(s[0].Missing(Patient)); !slices.ContainsFunc(missing, func(l string) bool { return strings.Contains(l, "--accept-loss") }) {
		t.Errorf("retire says only %q", missing)
	}
	other.MustCommit(Put(2))
	syncsNotFresh(other)

	_, shareErr := other.ShareTag(AWhile, "paper", "")
	_, joinErr := Join(AWhile, t.TempDir(), token, s[0].Addr(), Options{})
	_, collectErr := s[0].Core().WorkingStation().Custody().Collect(AWhile, Brief, 1)
	for what, err := range map[string]error{"a shared name": shareErr, "a used token": joinErr, "a collection": collectErr} {
		if !errors.Is(err, ErrUnreachable) {
			t.Errorf("%s: %v", what, err)
		}
	}
	if _, err := s[0].Members(AWhile); !errors.Is(err, ErrPartial) {
		t.Errorf("the list of members: %v", err)
	}

	Start(s[1:]...)
	Eventually(t, "a sync was fresh", func() bool { return other.MustSync().Fresh })
	if root := Must(other.Query(Patient, Query{Root: "paper"}, io.Discard)).Root; root != cited {
		t.Errorf("the tag names %s, and not %s", root, cited)
	}
	if _, err := Join(Patient, t.TempDir(), token, s[0].Addr(), Options{}); !errors.Is(err, ErrBadInput) {
		t.Errorf("the used token: %v", err)
	}
}

func TestDoubt_OfARestoreStopsCollection(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 3)
	backUpAll(f)()
	if _, err := s[0].Core().WorkingStation().Custody().Collect(AWhile, Brief, 1); !errors.Is(err, ErrUnreachable) {
		t.Errorf("before the loss is accepted: %v", err)
	}
	acceptLoss(s[0])
	s[0].MustCollect()
}

func TestHalfOfTheWitnessesGoOnOnlyOnTheOperatorsWord(t *testing.T) {
	t.Parallel()
	t.Run("one_of_two", func(t *testing.T) {
		t.Parallel()
		_, s := Witnesses(t, 2)
		Stop(s[1])
		Check(t, s[0].Retire(Patient, idOf(s[1])))
		awaitCaughtUp(s[0])
		freshOnlyOnceAccepted(s[0], s[0])
	})
	t.Run("as_retire_says_before_any_hearing_has_ended", func(t *testing.T) {
		t.Parallel()
		_, s := Witnesses(t, 2)
		Stop(s[1])
		silent := Must(net.Listen("tcp", s[1].Addr()))
		defer silent.Close()
		Check(t, s[0].Retire(Patient, idOf(s[1])))
		if missing := Must(s[0].Missing(Patient)); !strings.Contains(strings.Join(missing, " "), "--accept-loss") {
			t.Errorf("retire says only %q", missing)
		}
	})
	t.Run("one_of_two_that_does_not_serve", func(t *testing.T) {
		t.Parallel()
		_, s := Witnesses(t, 2)
		Stop(s...)
		s[0].OpenAtRest()
		Check(t, s[0].Retire(Patient, idOf(s[1])))
		if _, err := s[0].Members(AWhile); !errors.Is(err, ErrPartial) || !asksToAcceptALoss(s[0]) {
			t.Errorf("the list of members: %v", err)
		}
		acceptLoss(s[0])
		Must(s[0].Members(Patient))
	})
	t.Run("two_of_four_while_a_third_is_only_down", func(t *testing.T) {
		t.Parallel()
		_, s := Witnesses(t, 4)
		Stop(s[2:]...)
		Check(t, s[0].Retire(Patient, idOf(s[3])))
		syncsNotFresh(s[0])
		acceptLoss(s[0])
		Eventually(t, "a sync was fresh", func() bool { return s[0].MustSync().Fresh })
	})
}

// A partner signs before the vote, so that it doesn't know a root proves no loss.
func TestASignerThatHasMissedTheVoteRaisesNoDoubt(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 3)
	boat := f.Join("boat")
	Reboot(s...)
	Start(s...)
	f.AwaitAllCopies()
	Stop(s[2])
	settleFresh(s[0], 1)
	boat.GiveSeal(s[0].Core().WorkingStation().Head().Hash, s[0], s[2])
	boat.MustSync()
	Stop(s[:2]...)
	Start(s[2])
	boat.MustServe(manualSync)
	Eventually(t, "the signer took note of the root", func() bool {
		_, _ = boat.Sync(AWhile, SyncOptions{Peer: s[2].Addr()})
		return asksToAcceptALoss(s[2]) || strings.Contains(strings.Join(Must(s[2].Status(Patient)).Waiting, " "), "until it hears from")
	})
	if asksToAcceptALoss(s[2]) {
		t.Fatal("a station that was only away takes the fleet for restored")
	}
	Start(s[:2]...)
	awaitCaughtUp(s...)
	syncsFresh(boat, 1)
}

var manualSync = ServeOptions{ManualSync: true}

func TestHandOver_GoesOnAfterABlackoutWithAStationDown(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 3)
	boat := f.Join("boat")
	f.AwaitAllCopies()
	Reboot(s...)
	Start(s[:2]...)
	boat.MustCommit(Put(1))
	if result, err := boat.Sync(Patient, SyncOptions{NoWait: true}); !result.HandedOver {
		t.Fatalf("the commit is not handed over: %v", err)
	}
	if _, err := boat.Sync(AWhile, SyncOptions{Quick: true}); !errors.Is(err, ErrUnreachable) {
		t.Errorf("a station that has not caught up uses its head: %v", err)
	}
	Start(s[2])
	Eventually(t, "the commit settled", func() bool { return s[2].MustSync().Fresh && s[2].Has(IDOf(1)) })
}

func TestHandOver_TakesNoEmptiedStationForItsSecondDisk(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 3)
	stolen := f.Join("boat")
	stolen.SyncWith(s[2].Addr())
	f.AwaitAllCopies()
	Stop(s[1])
	restore := s[1].BackUp()
	Start(s[1])
	Stop(s[2])
	Check(t, s[0].Revoke(Patient, idOf(stolen)))
	Stop(s[0])
	s[1].ChangeMachine()
	restore()
	Start(s[1:]...)
	stolen.MustCommit(Put(1))
	if result, _ := stolen.Sync(WithTimeout(Patient, 6*time.Second), SyncOptions{Peer: s[2].Addr(), NoWait: true}); result.HandedOver {
		t.Fatal("a revoked boat has handed over a commit")
	}
}

func TestHandOver_TakesNoRetiredStationForEitherDisk(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 3)
	boat := f.Join("boat")
	Check(t, s[2].Retire(Patient, ""))
	boat.MustCommit(Put(1))
	result := Must(boat.Sync(Patient, SyncOptions{Peer: s[2].Addr(), NoWait: true}))
	if !result.HandedOver || result.Peer == idOf(s[2]) {
		t.Errorf("the call gives %+v", result)
	}
}

func TestRevoke_CountsStationsThatWereRetiredOutOfReach(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 5)
	stolen, second := idOf(f.Join("boat")), idOf(f.Join("boat"))
	Stop(s[3:]...)
	for _, cut := range s[3:] {
		Check(t, s[0].Retire(Patient, idOf(cut)))
	}
	if err := s[0].Revoke(AWhile, stolen); !errors.Is(err, ErrUnreachable) {
		t.Fatalf("two retired stations may take the member's commits, and it says: %v", err)
	}
	Start(s[3:]...)
	Eventually(t, "both knew that they had retired", func() bool {
		r := s[0].Core().Rosters.Roster()
		return !slices.ContainsFunc(r.Former(), func(e member.Entry) bool { return !r.HasLeft(e) })
	})
	Stop(s[3:]...)
	Check(t, s[0].Revoke(Patient, second))
}

func TestRevoke_OfAVoucherLocksNoBoatOut(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 3)
	boat := f.Join("boat")
	Stop(s[2])
	for range 3 {
		added := f.Join("station").MustServe(ServeOptions{})
		Eventually(t, "the new station was listed", func() bool { return s[0].Core().Rosters.Roster().Lists(added.Core().Self.ID()) })
		awaitCaughtUp(added, s[0], s[1])
	}
	Check(t, s[0].Revoke(Patient, idOf(s[1])))
	Stop(s[1])
	boat.MustCommit(Put(1))
	if !boat.SyncWith(s[0].Addr()).Settled || len(boat.Core().Rosters.Roster().Stations()) != 5 {
		t.Errorf("the boat lists %v", boat.Core().Rosters.Roster().Stations())
	}
}

func TestABoatFindsTheStationThatHasReplacedItsOnlyOneAtItsAddress(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 1)
	boat := f.Join("boat")
	heir := f.Join("station").MustServe(ServeOptions{})
	f.Stations = append(f.Stations, heir)
	f.AwaitAllCopies()
	Check(t, s[0].Retire(Patient, ""))
	Stop(s[0], heir)
	heir.Gate = s[0].Gate
	Start(heir)
	boat.MustCommit(Put(1))
	if result := boat.MustSync(); result.Peer != idOf(heir) {
		t.Errorf("the sync gives %+v", result)
	}
}

func TestKnownBugACarriedCommitOfAYoungerMemberFailsASyncAfterARestore(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "has not heard of the token", func(t *testing.T) {
		f, _ := Witnesses(t, 3)
		carrier := f.Join("boat")
		restoreAll := backUpAll(f)
		young := f.Join("boat")
		carrier.MustCommit(Put(3))
		carrier.MustSync()
		carrier.MustCommit(Put(2))
		young.MustCommit(Put(1))
		var file bytes.Buffer
		Must(young.SyncToFile(Patient, &file))
		Must(carrier.SyncFromFile(Patient, &file))
		restoreAll()
		_, err := carrier.Sync(WithTimeout(Patient, 10*time.Second), SyncOptions{})
		Check(t, err)
	})
}
