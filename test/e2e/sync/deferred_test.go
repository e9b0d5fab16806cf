package sync_test

import (
	"testing"

	. "tidewater"
	. "tidewater/test/harness"
)

func TestNoWait_DoesNotCountACommitThatIsDeferred(t *testing.T) {
	t.Parallel()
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
	courier.MustCommit(Put(3))
	if r := Must(courier.Sync(Patient, SyncOptions{NoWait: true})); r.Commits != 1 || r.Carried != 1 {
		t.Errorf("the sync gives %+v", r)
	}
}
