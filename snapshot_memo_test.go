package tidewater

import (
	"os"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"tidewater/test/knownbug"
)

// freezeMarker returns a function that puts back the very file of a stopped station's restart marker, as a snapshot of its machine's memory would.
func (p *testPeer) freezeMarker() (thaw func()) {
	path := p.markerPath()
	check(p.t, os.Link(path, path+".frozen"))
	return func() { check(p.t, os.Rename(path+".frozen", path)) }
}

// copyMarker is freezeMarker by a backup that takes in the volatile storage.
func (p *testPeer) copyMarker() (putBack func()) {
	text := must(os.ReadFile(p.markerPath()))
	return func() { check(p.t, os.WriteFile(p.markerPath(), text, 0o600)) }
}

// rollBackAWitness has one of a root's two witnesses go back with its restart marker, while the other is down.
func rollBackAWitness(t *testing.T, saveMarker func(*testPeer) func()) {
	_, s := witnesses(t, 3)
	stop(s[0], s[2])
	restore, restoreMarker := s[0].backUp(), saveMarker(s[0])
	start(s[0])
	awaitCaughtUp(s[0])
	s[1].settleFresh(1)
	stop(s[1])
	restore()
	restoreMarker()
	start(s[0], s[2])
	for range 2 {
		if result := s[2].sync(); result.Fresh && !s[2].has(idOf(1)) {
			t.Fatal("a root is called fresh, and lacks the commit of an earlier fresh sync")
		}
	}
}

func TestAMemoThatWasCopiedBackProvesNothing(t *testing.T) {
	t.Parallel()
	rollBackAWitness(t, (*testPeer).copyMarker)
}

// The clock is put right once the machine runs again, so it is ahead of the restart marker's by the age of the snapshot.
func TestAMemoFromBeforeAJumpOfTheClockProvesNothing(t *testing.T) {
	t.Parallel()
	rollBackAWitness(t, func(p *testPeer) func() {
		thaw := p.freezeMarker()
		return func() {
			thaw()
			p.putClockForward()
		}
	})
}

// putClockForward makes a stopped station's restart marker say that its machine's clock has since jumped by an hour.
func (p *testPeer) putClockForward() {
	var text map[string]cbor.RawMessage
	var booted int64
	check(p.t, cbor.Unmarshal(must(os.ReadFile(p.markerPath())), &text))
	check(p.t, cbor.Unmarshal(text["Booted"], &booted))
	text["Booted"] = must(cbor.Marshal(booted - int64(time.Hour)))
	check(p.t, os.WriteFile(p.markerPath(), must(cbor.Marshal(text)), 0o600)) // which keeps its inode
}

func TestKnownBugAJumpOfTheClockStopsAStationWhileAnotherIsDown(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "two of three stations are up, and", func(t *testing.T) {
		_, s := witnesses(t, 3)
		stop(s...)
		s[0].putClockForward()
		start(s[:2]...)
		if _, err := s[0].Sync(aWhile, SyncOptions{}); err != nil {
			t.Fatalf("two of three stations are up, and %v", err)
		}
	})
}

func TestKnownBugAWitnessResumedWithItsMemoryPassesForCurrent(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "is called fresh, and lacks", func(t *testing.T) { rollBackAWitness(t, (*testPeer).freezeMarker) })
}
