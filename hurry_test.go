package tidewater

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/net/link"
	"tidewater/internal/store/chunk"
)

// newBrimmingStation gives a station a disk that can be made full.
func (f *fleet) newBrimmingStation(n int) *brimmingDisk {
	disk, o := &brimmingDisk{FS: vfs.Default}, f.stations[n].options()
	o.disk = disk
	f.stations[n].reopen(o)
	f.awaitAllCopies()
	return disk
}

func TestCopiesStopGivingWayOnceAStationIsPassedOver(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 4)
	f.load(5)
	disk := f.newBrimmingStation(2)
	var waiting, hurried atomic.Bool
	for _, s := range f.stations {
		// As if it had calls to serve for as long as a copy may be put off.
		s.node.Handle(link.Method{Name: "copy"}, func(ctx context.Context, stream *link.Stream) error {
			var req struct {
				Segments any           `cbor:"1,keyasint,omitempty"`
				Bases    any           `cbor:"2,keyasint,omitempty"`
				GiveWay  time.Duration `cbor:"3,keyasint,omitempty"`
			}
			if stream.Recv(&req) == nil && req.GiveWay > 0 {
				waiting.Store(true)
				if op.Sleep(ctx, req.GiveWay) != nil {
					hurried.Store(true)
				}
			}
			return errors.New("no")
		})
	}
	generation := 0
	eventually(t, "a copy gave way", func() bool {
		generation++
		f.stations[0].rewrite(5, generation)
		return waiting.Load()
	})
	disk.full.Store(true)
	eventually(t, "that copy was called off, to be made at once", hurried.Load)
}

// In a large fleet nobody would tell it again, and it asks the witnesses only for recent roots.
func TestAStationThatCouldNotStoreARootAsksForAllRootsAgain(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 2, 4)
	f.load(5)
	disk := f.newBrimmingStation(1)
	teller, full := f.stations[0], f.stations[1]
	disk.full.Store(true)
	for n := 0; full.store.Put(chunk.New(fmt.Append(nil, n)), chunk.Chunk{}) == nil; n++ { // a store looks at its disk only now and then
	}
	name := teller.nameOldRoot()
	root := must(history.LoadRoot(patient, teller.store, must(chunk.ParseHash(name))))
	eventually(t, "the full station said that it had failed", func() bool {
		answer, _ := link.Call[map[string]any, map[string]any](patient, teller.node, link.Target{ID: full.self.ID()}, link.Method{Name: "keeps", Bulk: true},
			map[string]any{"Records": teller.workingStation().Custody().Records(), "Take": []any{[]any{root, 3600, false, false}}, "Roots": nil, "Commits": nil})
		return answer["Failing"] == true
	})
	disk.full.Store(false)
	f.awaitAllCopies()
	if len(must(full.db.Known(patient, name))) == 0 {
		t.Error("all_copies is true, but the station that was full has not heard of the root")
	}
}
