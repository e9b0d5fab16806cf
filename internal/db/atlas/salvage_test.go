package atlas

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// zeroSector stops a peer, and destroys the nth sector of some of its files.
func zeroSector(p *peer, n int64, names ...string) {
	p.stop()
	for _, name := range names {
		f := must(p.disk.OpenReadWrite("/peer/"+name, vfs.WriteCategoryUnspecified))
		must(f.WriteAt(make([]byte, min(4096, must(f.Stat()).Size()-4096*n)), 4096*n))
		check(p.sea.t, f.Close())
	}
}

func TestALostSectorOfTheJournal(t *testing.T) {
	for sector := range int64(3) {
		for _, files := range [][]string{{"commits.journal"}, {"commits.journal", "commits.mirror"}} {
			s := newSea(t, 4)
			station, boat := s.add(), s.add()
			for i := range 30 {
				boat.commit(put(fmt.Sprint("r", i), `"x":"`+strings.Repeat("x", 100)+`"`))
			}
			head := boat.Head()
			if size := must(boat.disk.Stat("/peer/commits.journal")).Size(); size/4096 != 2 {
				t.Fatalf("the journal has %d bytes, so its last sector is not tried", size)
			}
			zeroSector(boat, sector, files...)
			boat.restart()
			boat.restart()
			lost, got := boat.store.Lost(), boat.all(boat.Head())
			if len(files) == 1 && (!boat.Head().Equal(head) || len(lost) > 0) {
				t.Errorf("without sector %d, %d records are left, and the losses are %q", sector, len(got), lost)
			}
			// A sector has parts of at most 15 entries.
			if len(files) == 2 && (len(lost) == 0 || len(got) < 15 || sector > 0 && got["r0"] == "" || sector < 2 && got["r29"] == "") {
				t.Errorf("without sector %d of both files, %d records are left, and the losses are %q", sector, len(got), lost)
			}
			boat.commit(put("next", ""))
			if station.settle(boat.Head()); len(station.all(station.Head())) != len(got)+1 {
				t.Errorf("without sector %d of %v, not all that is left settles", sector, files)
			}
		}
	}
}

func TestSmallCommitsThatWereSealedTogetherOutliveAnySector(t *testing.T) {
	for sector, more := int64(1), true; more; sector++ { // the first has the root of no commits, which a station would supply
		s := newSea(t, 4)
		s.add()
		boat := s.add()
		boat.offline.Store(true)
		for i := range 5 {
			boat.commit(put(fmt.Sprint("r", i), ""))
		}
		check(t, boat.Seal())
		head := boat.Head()
		for _, name := range must(boat.disk.List("/peer")) {
			if strings.HasSuffix(name, ".pack") {
				more = must(boat.disk.Stat("/peer/"+name)).Size() > 4096*(sector+1)
				zeroSector(boat, sector, name)
			}
		}
		boat.restart()
		check(t, boat.Salvage(ctx, func(context.Context, []history.Stretch) bool { return false }))
		must(boat.Collect(ctx, Policy{}))
		if got, err := boat.ask(boat.Head(), Query{}); len(got) != 5 || !boat.Head().Equal(head) {
			t.Errorf("without sector %d, %d records are left: %v", sector, len(got), err)
		}
		s.close()
	}
}

func TestALostCommitThatWasSentIsNotGivenUpAtSea(t *testing.T) {
	for _, sent := range []bool{false, true} {
		s := newSea(t, 4)
		station, boat := s.add(), s.add()
		for _, id := range []string{"lost", "later"} {
			boat.commit(put(id, ""))
			check(t, boat.Seal())
		}
		h, parts, err := boat.Outgoing(ctx)
		check(t, err)
		if sent {
			check(t, boat.EachRunChunk(ctx, parts[0].Info, func(chunk.Chunk) error { return nil }))
			station.settle(h.Head)
		}
		check(t, boat.Unshelve([]history.Info{parts[0].Info}))
		boat.offline.Store(true)
		err = boat.Salvage(ctx, func(context.Context, []history.Stretch) bool { return false })
		if !sent {
			if check(t, err); len(boat.all(boat.Head())) != 1 || len(boat.store.Lost()) != 1 {
				t.Errorf("at sea, the head has %v, and the losses are %q", boat.all(boat.Head()), boat.store.Lost())
			}
			continue
		}
		if !errors.Is(err, op.ErrUnreachable) {
			t.Errorf("at sea, it gives %v", err)
		}
		boat.offline.Store(false)
		check(t, boat.Salvage(ctx, func(context.Context, []history.Stretch) bool { return true }))
		if !boat.Head().Equal(h.Head) || len(boat.all(h.Head)) != 2 || len(boat.store.Lost()) > 0 {
			t.Errorf("in port, the head has %v, and the losses are %q", boat.all(boat.Head()), boat.store.Lost())
		}
	}
}
