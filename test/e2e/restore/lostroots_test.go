package restore_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	. "tidewater"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	. "tidewater/test/harness"
	"tidewater/test/knownbug"
)

// backUpAll copies all stations at one moment, and returns a function that restores and starts them.
func backUpAll(f *Fleet) (restoreAll func()) {
	f.AwaitAllCopies()
	Stop(f.Stations...)
	var restores []func()
	for _, s := range f.Stations {
		restores = append(restores, s.BackUp())
	}
	Start(f.Stations...)
	return func() {
		for _, restore := range restores {
			restore()
		}
		Reboot(f.Stations...)
		Start(f.Stations...)
		f.AwaitAllCopies()
	}
}

// restoredPastATag returns a fleet that was restored to before a boat tagged a root as paper. The boat has another tag, and is in port.
// If tooFar is set, that root has more edits than the boat will merge again.
func restoredPastATag(t *testing.T, tooFar bool) (f *Fleet, boat *TestPeer, lost string) {
	f, _ = Witnesses(t, 3)
	f.Load(5)
	boat = f.Join("boat")
	Must(boat.Tag(Patient, "old", f.Loaded))
	restoreAll := backUpAll(f)
	boat.MustCommit(Put(10))
	lost = boat.MustSync().Root
	Must(boat.ShareTag(Patient, "paper", lost))
	boat.MustCommit(Put(11))
	boat.MustSync()
	if restoreAll(); tooFar {
		boat.Core().DB.Roots.MostSearched.Store(0)
	}
	boat.MustServe(ServeOptions{ManualSync: true}).MustSync() // both commits settle again at once, so the root between them is not made
	return f, boat, lost
}

func TestRestore_aTaggedRootIsMadeAgain(t *testing.T) {
	t.Parallel()
	f, boat, lost := restoredPastATag(t, false)
	want := boat.All(lost)
	if late := boat.MustSync().LateTags; len(late) > 0 {
		t.Errorf("the late tags are %v", late)
	}
	Stop(boat)
	f.AwaitAllCopies()
	if _, err := f.Stations[0].Query(AWhile, Query{Root: lost}, io.Discard); err != nil {
		t.Fatalf("a tagged root can't be read, though all its commits are ashore: %v", err)
	}
	acceptLoss(f.Stations[0])
	f.Join("reader").Shows(lost, want)
}

func TestRestore_aRemadeSharedTagOutlivesItsClaim(t *testing.T) {
	t.Parallel()
	for name, endClaim := range map[string]func(f *Fleet, boat *TestPeer) error{
		"revoked": func(f *Fleet, boat *TestPeer) error {
			return f.Stations[0].Revoke(Patient, boat.Core().Self.ID().String())
		},
		"untagged": func(_ *Fleet, boat *TestPeer) error {
			return errors.Join(boat.Untag(Patient, "paper"), boat.Untag(Patient, "old"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, boat, lost := restoredPastATag(t, false)
			want, untagged := boat.All(lost), boat.MustSync().Root
			Check(t, endClaim(f, boat))
			Stop(boat)
			acceptLoss(f.Stations[0])
			f.Stations[0].Rewrite(5, 1)
			f.Stations = append(f.Stations, f.Join("station").MustServe(ServeOptions{}))
			f.AwaitAllCopies()
			for _, s := range f.Stations {
				Eventually(t, "a later root was collected", func() bool { s.CollectWith(Brief); return s.HasGivenUp(untagged) })
			}
			if len(Must(history.Aliases{Store: f.Stations[3].Core().Store}.Find(Patient, lost))) == 0 {
				t.Error("a new station can't say what the root is made of")
			}
			f.Join("reader").Shows("paper", want)
		})
	}
}

// restoredPastRoots returns a fleet that has lost the roots of a boat's syncs, and has their commits again.
func restoredPastRoots(t *testing.T, n int) (f *Fleet, boat *TestPeer, lost []string) {
	f, _ = Witnesses(t, 3)
	f.Load(5)
	boat = f.Join("boat")
	restoreAll := backUpAll(f)
	for i := range n + 1 {
		boat.MustCommit(Put(10 + i))
		lost = append(lost, boat.MustSync().Root)
	}
	restoreAll()
	boat.MustServe(ServeOptions{ManualSync: true}).MustSync()
	return f, boat, lost[:n]
}

func TestRestore_noRootIsRemadeOverAnotherThatWas(t *testing.T) {
	t.Parallel()
	f, boat, lost := restoredPastRoots(t, 2)
	for i, root := range lost {
		Must(boat.Tag(Patient, fmt.Sprint("paper", i), root))
		want := boat.All(root)
		Stop(boat)
		for _, s := range f.Stations { // each merges it to answer
			s.Shows(root, want)
		}
		Start(boat)
	}
}

func TestRestore_lostRootsAreNotSoughtOneByOne(t *testing.T) {
	t.Parallel()
	f, boat, lost := restoredPastRoots(t, 12)
	served := func() (calls int64) {
		for _, s := range f.Stations {
			calls += s.Usage("locate").Calls
		}
		return calls
	}
	before := served()
	Must(boat.Tag(WithTimeout(Patient, 20*time.Second), "paper", lost[len(lost)-1]))
	if searches := served() - before; searches >= int64(len(lost)) {
		t.Errorf("it searched %d times", searches)
	}
}

func TestRestore_aTaggedRootWithManyEditsIsMadeAgainByItsTag(t *testing.T) {
	t.Parallel()
	f, boat, lost := restoredPastATag(t, true)
	Eventually(t, "the tag was called late", func() bool { return len(boat.MustSync().LateTags) > 0 })
	if root, err := boat.Tag(Patient, "paper", "paper"); root != lost {
		t.Fatalf("the same tag again gives %q, %v", root, err)
	}
	if late := boat.MustSync().LateTags; len(late) > 0 {
		t.Errorf("the late tags are %v", late)
	}
	want := boat.All(lost)
	Stop(boat)
	f.AwaitAllCopies()
	acceptLoss(f.Stations[0])
	for _, p := range []*TestPeer{f.Join("reader"), f.Stations[0]} {
		p.Core().DB.Roots.MostSearched.Store(0)
		p.Shows("paper", want)
	}
}

func TestKnownBugALostTaggedRootWithAForkIsNotMadeAgain(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "came too late", func(t *testing.T) {
		f, _ := Witnesses(t, 3)
		boat := f.Join("boat")
		boat.MustCommit(Put(1))
		note := boat.NoteOfLastCommit()
		Stop(boat)
		goBack := boat.BackUp()
		Start(boat)
		boat.MustCommit(Put(2))
		boat.MustSync()
		goBack()
		Check(t, os.WriteFile(note, nil, 0o600)) // as a machine that is resumed from a snapshot
		Start(boat)
		boat.MustCommit(Put(3))
		boat.MustSync()
		restoreAll := backUpAll(f)
		boat.MustCommit(Put(4))
		Must(boat.Tag(Patient, "paper", boat.MustSync().Root))
		boat.MustCommit(Put(5))
		boat.MustSync()
		restoreAll()
		boat.MustSync()
		_, err := boat.Tag(Patient, "paper", "paper")
		Check(t, err)
	})
}

func TestATagOfARootThatARestoreHasLostIsLateAndNotShared(t *testing.T) {
	t.Parallel()
	f, boat, lost := restoredPastATag(t, true)
	Eventually(t, "the tag of the lost root alone was called late", func() bool { return slices.Equal(boat.MustSync().LateTags, []string{"paper"}) })
	if _, err := boat.ShareTag(Patient, "second", lost); !errors.Is(err, ErrCollected) {
		t.Errorf("sharing a root that no station has ended with: %v", err)
	}
	Stop(f.Stations[2])
	if late := boat.MustSync().LateTags; len(late) != 1 {
		t.Errorf("with a station down, the late tags are %v", late)
	}
	if _, err := boat.ShareTag(AWhile, "second", lost); !errors.Is(err, ErrUnreachable) {
		t.Errorf("sharing a root that no station in reach has ended with: %v", err)
	}
	freshOnlyOnceAccepted(boat, f.Stations[0]) // until then the stations give no new name
	Must(boat.ShareTag(Patient, "second", ""))
}

// It runs by itself: beside the other large fleets, the process would have too many open files.
//
//test:norace
func TestInALargeFleetAnOldClaimHearsThatNoStationKnowsItsRoot(t *testing.T) {
	f := NewFleet(t, member.SmallFleet+2, 5)
	boat, at := f.Join("boat"), f.Stations[0].Core().Self.ID()
	boat.MustSync()
	c := exchange.Claim{Tags: map[string][]chunk.Hash{"paper": {chunk.Sum([]byte("lost"))}}}
	Eventually(t, "the claim was taken", func() bool { _, err := boat.Core().Exchange.ClaimAt(Patient, at, c); return err == nil })
	Eventually(t, "all stations had denied knowing the root", func() bool {
		answer, err := boat.Core().Exchange.ClaimAt(Patient, at, c)
		return err == nil && len(answer.Unknown) == 1 && answer.Everyone
	})
}

func TestAReaderIsToldThatARestoreHasLostItsRoot(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 1)
	reader := f.Join("reader")
	restoreAll := backUpAll(f)
	settleFresh(s[0], 1)
	reader.MustSync()
	restoreAll()
	var err error
	Eventually(t, "the reader's sync did more than run out of time", func() bool {
		_, err = reader.Sync(WithTimeout(Patient, 8*time.Second), SyncOptions{})
		return !errors.Is(err, ErrUnreachable)
	})
	if err == nil || !strings.Contains(err.Error(), "join in a new folder") || strings.Contains(err.Error(), "--edits") {
		t.Fatalf("it ended with: %v", err)
	}
	if !Must(reader.Status(Patient)).BaseLost {
		t.Error("status doesn't say so")
	}
}
