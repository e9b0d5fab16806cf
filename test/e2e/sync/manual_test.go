package sync_test

import (
	"bytes"
	"testing"
	"time"

	. "tidewater"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
	. "tidewater/test/harness"
	"tidewater/test/knownbug"
)

func TestAManualBoatIsOfflineOnceItsLinkHasBroken(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	boat, gate := f.Join("boat").MustServe(ServeOptions{ManualSync: true}), f.Stations[0].Gate
	boat.MustSync()
	gate.Forget()
	Check(t, gate.Listener.Close())
	if Must(boat.Status(Patient)).Online {
		t.Error("a boat that can reach no station is called online")
	}
}

func TestManualSync_RescueBringsInNoOtherCommits(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	boat, stranded := f.Join("boat").MustServe(ServeOptions{ManualSync: true}), f.Join("boat")
	stranded.MustCommit(Put(1))
	var file bytes.Buffer
	Check(t, stranded.PendingEdits(Patient, Filter{}, &file))
	f.Stations[0].MustCommit(Put(2))
	f.Stations[0].MustSync()
	if Must(boat.Commit(Patient, &file, CommitOptions{})); boat.Has(IDOf(2)) || !boat.Has(IDOf(1)) {
		t.Errorf("without a sync, the boat has %v", boat.All(""))
	}
}

func TestKnownBugAManualBoatWhoseLinkHasBrokenIsNotAskedForALastCopy(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "the last copy is not found", func(t *testing.T) {
		f := NewFleet(t, 1, 5)
		boat, station := f.Join("boat").MustServe(ServeOptions{ManualSync: true}), f.Stations[0]
		last := chunk.New([]byte("only aboard"))
		Check(t, boat.Core().Store.PutInReserve(last))
		Eventually(t, "the boat attended", func() bool { return len(station.Core().Node.Attending()) > 0 })
		station.Gate.Forget()
		want := fetch.Want{From: []prolly.Subtree{{Hash: last.Hash}}, Depth: fetch.Single}
		if err := station.Core().Exchange.Fetch(WithTimeout(Patient, 15*time.Second), want, nil); err != nil {
			t.Errorf("the last copy is not found: %v", err)
		}
	})
}
