package sync_test

import (
	"io"
	"testing"
	"time"

	. "tidewater"
	"tidewater/internal/model/history"
	"tidewater/internal/net/directory"
	"tidewater/internal/store/chunk"
	. "tidewater/test/harness"
)

func note(t *testing.T, p *TestPeer, key string, value any) {
	var b chunk.Batch
	b.Set(key, history.Marshal(value))
	Check(t, p.Core().Store.Apply(&b))
}

func TestABoatWhoseClockIsSetBackIsStaleAtSea(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	boat, later := f.Join("boat"), time.Now().AddDate(27, 0, 0).UnixMilli()
	boat.MustSync()
	f.CutOff(true)
	note(t, boat, "synced", later)
	boat.Core().Syncer.Periodic.Store(true)
	if stale := Must(boat.Query(Hasty, Query{}, io.Discard)).Stale; stale == nil || stale.Synced.UnixMilli() != later {
		t.Errorf("the answer is stale since %v", stale)
	}
}

func TestALastCallInTheFutureGivesWayToTheNext(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	office, boat := f.Join("boat"), f.Join("boat")
	tern := boat.Core().Self.Member()
	note(t, office, "called/"+tern.ID.Hex(), directory.Call{Member: tern, Time: time.Now().AddDate(0, 0, 20).Unix()})
	boat.MustSync()
	Eventually(t, "the boat's last call was in the past", func() bool {
		for _, c := range Must(office.Core().Members(Patient)) {
			if c.Member.ID == tern.ID {
				return c.Time > 0 && c.Time <= time.Now().Unix()
			}
		}
		return false
	})
}
