package tidewater

import (
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/net/exchange"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/test/knownbug"
)

// backUpAll copies all stations at one moment, and returns a function that restores and starts them.
func (f *fleet) backUpAll() (restoreAll func()) {
	f.awaitAllCopies()
	stop(f.stations...)
	var restores []func()
	for _, s := range f.stations {
		restores = append(restores, s.backUp())
	}
	start(f.stations...)
	return func() {
		for _, restore := range restores {
			restore()
		}
		reboot(f.stations...)
		start(f.stations...)
		f.awaitAllCopies()
	}
}

// restoredPastATag returns a fleet that was restored to before a boat tagged a root as paper. The boat has another tag, and is in port.
func restoredPastATag(t *testing.T) (f *fleet, boat *testPeer, lost string) {
	f, _ = witnesses(t, 3)
	f.load(5)
	boat = f.join("boat")
	must(boat.Tag(patient, "old", f.loaded))
	restoreAll := f.backUpAll()
	boat.commit(put(10))
	lost = boat.sync().Root
	must(boat.ShareTag(patient, "paper", lost))
	boat.commit(put(11))
	boat.sync()
	restoreAll()
	boat.serve(ServeOptions{ManualSync: true}).sync() // both commits settle again at once, so the root between them is not made
	return f, boat, lost
}

func TestKnownBugATaggedRootThatARestoreHasLostIsNotMadeAgain(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "can't be read", func(t *testing.T) {
		f, _, lost := restoredPastATag(t)
		f.awaitAllCopies()
		if _, err := f.stations[0].Query(aWhile, Query{Root: lost}, io.Discard); err != nil {
			t.Fatalf("a tagged root can't be read, though all its commits are ashore: %v", err)
		}
	})
}

func TestATagOfARootThatARestoreHasLostIsLateAndNotShared(t *testing.T) {
	t.Parallel()
	f, boat, lost := restoredPastATag(t)
	eventually(t, "the tag of the lost root alone was called late", func() bool { return slices.Equal(boat.sync().LateTags, []string{"paper"}) })
	if _, err := boat.ShareTag(patient, "second", lost); !errors.Is(err, ErrCollected) {
		t.Errorf("sharing a root that no station has ended with: %v", err)
	}
	stop(f.stations[2])
	if late := boat.sync().LateTags; len(late) != 1 {
		t.Errorf("with a station down, the late tags are %v", late)
	}
	if _, err := boat.ShareTag(aWhile, "second", lost); !errors.Is(err, ErrUnreachable) {
		t.Errorf("sharing a root that no station in reach has ended with: %v", err)
	}
	must(boat.ShareTag(patient, "second", ""))
}

// It runs by itself: beside the other large fleets, the process would have too many open files.
func TestInALargeFleetAnOldClaimHearsThatNoStationKnowsItsRoot(t *testing.T) {
	f := newFleet(t, member.SmallFleet+2, 5)
	boat, at := f.join("boat"), f.stations[0].self.ID()
	boat.sync()
	c := exchange.Claim{Tags: map[string][]chunk.Hash{"paper": {chunk.Sum([]byte("lost"))}}}
	eventually(t, "the claim was taken", func() bool { _, err := boat.x.ClaimAt(patient, at, c); return err == nil })
	eventually(t, "all stations had denied knowing the root", func() bool {
		answer, err := boat.x.ClaimAt(patient, at, c)
		return err == nil && len(answer.Unknown) == 1 && answer.Everyone
	})
}

func TestAReaderIsToldThatARestoreHasLostItsRoot(t *testing.T) {
	t.Parallel()
	f, s := witnesses(t, 1)
	reader := f.join("reader")
	restoreAll := f.backUpAll()
	s[0].settleFresh(1)
	reader.sync()
	restoreAll()
	var err error
	eventually(t, "the reader's sync did more than run out of time", func() bool {
		_, err = reader.Sync(WithTimeout(patient, 8*time.Second), SyncOptions{})
		return !errors.Is(err, ErrUnreachable)
	})
	if err == nil || !strings.Contains(err.Error(), "join in a new folder") || strings.Contains(err.Error(), "--edits") {
		t.Fatalf("it ended with: %v", err)
	}
	if !must(reader.Status(patient)).BaseLost {
		t.Error("status doesn't say so")
	}
}
