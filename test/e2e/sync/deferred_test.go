package sync_test

import (
	"testing"

	. "tidewater"
	. "tidewater/test/harness"
)

// courierOfADeferredCommit returns a boat that carries a commit whose root its station lacks.
func courierOfADeferredCommit(t *testing.T) *TestPeer {
	f := NewFleet(t, 1, 4)
	station, writer, courier := f.Stations[0], f.Join("boat"), f.Join("boat").MustServe(ServeOptions{ManualSync: true})
	Stop(station)
	restore := station.BackUp()
	Start(station)
	station.MustCommit(Put(1))
	station.MustSync()
	writer.MustSync()
	writer.MustCommit(Put(2)) // on a root that the station is about to lack
	restore()
	writer.SyncWith(courier.Addr())
	Start(station)
	return courier
}

func TestNoWait_DoesNotCountACommitThatIsDeferred(t *testing.T) {
	t.Parallel()
	courier := courierOfADeferredCommit(t)
	courier.MustCommit(Put(3))
	if r := Must(courier.Sync(Patient, SyncOptions{NoWait: true})); r.Commits != 1 || r.Edits != 1 || r.Carried != 1 {
		t.Errorf("the sync gives %+v", r)
	}
}

func TestSync_CountsNothingIfAllIsDeferred(t *testing.T) {
	t.Parallel()
	courier := courierOfADeferredCommit(t)
	for _, noWait := range []bool{true, false} {
		if r := Must(courier.Sync(Patient, SyncOptions{NoWait: noWait})); r.Commits != 0 || r.Edits != 0 || r.Carried != 1 {
			t.Errorf("with NoWait %t, the sync gives %+v", noWait, r)
		}
	}
}
