package tidewater

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestAStationShowsWhatItHasJustSettledForABoat(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 5)
	slow := f.stations[0].options()
	slow.disk = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(o errorfs.Op) error {
		if o.Kind == errorfs.OpFileSync || o.Kind == errorfs.OpFileSyncData {
			time.Sleep(30 * time.Millisecond)
		}
		return nil
	}))
	f.stations[0].reopen(slow)
	boat, missed := f.join("boat"), 0
	for i := range 10 {
		id := fmt.Sprint("haul-", i)
		boat.commit(fmt.Sprintf(`{"op":"put","doc":{"occurrenceID":%q}}`, id))
		boat.sync()
		if !f.stations[0].has(id) {
			missed++
		}
	}
	if missed > 0 {
		t.Errorf("the station lacked %d records that it had settled", missed)
	}
}

func TestAStationShowsWhatItHasJustSettledHoweverSlowItsDisk(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 5)
	var delay atomic.Int64
	slow := f.stations[0].options()
	slow.disk = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(o errorfs.Op) error {
		if o.Kind == errorfs.OpFileSync || o.Kind == errorfs.OpFileSyncData {
			time.Sleep(time.Duration(delay.Load()))
		}
		return nil
	}))
	f.stations[0].reopen(slow)
	boat := f.join("boat")
	boat.commit(`{"op":"put","doc":{"occurrenceID":"haul"}}`)
	delay.Store(int64(1200 * time.Millisecond))
	defer delay.Store(0)
	if boat.sync(); !f.stations[0].has("haul") {
		t.Error("the station lacked a record that it had settled")
	}
}
