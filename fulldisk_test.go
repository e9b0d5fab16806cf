package tidewater

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/store/chunk"
)

// A brimmingDisk has less room than the reserve while it is full.
type brimmingDisk struct {
	vfs.FS
	full atomic.Bool
}

func (d *brimmingDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.full.Load() {
		return vfs.DiskUsage{TotalBytes: 64 << 30, AvailBytes: 100 << 20}, nil
	}
	return vfs.DiskUsage{TotalBytes: 64 << 30, AvailBytes: 32 << 30}, nil
}

func TestAFullBoatHandsOverInSeveralCallsAndMovesOn(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 5)
	f.load(100)
	boat, station := f.join("boat"), f.stations[0]
	boat.sync()
	must(boat.Keep(patient, west))
	for n := range 3 {
		boat.commit(put(100+n), patch(0, `"n":1`))
		check(t, boat.db.Seal())
	}
	disk := &brimmingDisk{FS: vfs.Default}
	disk.full.Store(true)
	boat.reopen(Options{disk: disk})
	boat.boat.InstalmentBytes = 1

	// The kept area can't be refreshed, but the commits settle.
	if _, err := boat.Sync(patient, SyncOptions{}); !errors.Is(err, chunk.ErrDiskFull) || errors.Is(err, ErrUnreachable) {
		t.Fatalf("with a kept area, sync gives %v", err)
	}
	if station.sync(); !station.has(idOf(102)) {
		t.Fatal("the last commit is not ashore")
	}
	must(boat.Release(patient, nil))
	must(boat.Collect(patient))
	if root, st := boat.sync().Root, must(boat.Status(patient)); st.Root != root || st.Pending != 0 {
		t.Errorf("the head is not root %s: %+v", root, st)
	}
}

func TestAFullStationThatCannotLeadACheckCountsAsOutOfReach(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 5)
	boat, roomy, full := f.join("boat"), f.stations[0], f.stations[2]
	disk := &brimmingDisk{FS: vfs.Default}
	disk.full.Store(true)
	full.reopen(Options{disk: disk})
	boat.commit(put(1))
	boat.syncWith(roomy.addr())
	req := exchange.VerifyRequest{Root: must(history.LoadRoot(patient, boat.store, boat.db.Head().Bases[0]))}
	if _, err := boat.x.Verify(patient, full.self.ID(), req); err != nil && !errors.Is(err, ErrUnreachable) {
		t.Errorf("the check of a sound root gives %v", err)
	}
}
