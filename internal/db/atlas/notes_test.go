package atlas_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/db/atlas"
	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/gc"
	"tidewater/internal/db/recovery"
	"tidewater/internal/db/view"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/store/chunk"
)

func TestAFolderOpensWithTextThatIsNotUTF8(t *testing.T) {
	s := NewSea(t, 4)
	s.Add()
	boat := s.Add()
	w := Must(boat.Commit(ctx, Lines(Put("a", "")), nil, "Bj\xf8rn\xf8ya"))
	_, _, err := boat.Keeper.Keep(ctx, index.Filter{IDFrom: "a", IDTo: "a\xff"})
	Check(t, err)
	boat.Restart()
	if len(boat.All(boat.At(w.Root))) != 1 || Must(boat.Views.Kept())[0].Filter.IDTo != "a\xff" || Must(boat.Keeper.Release(ctx, nil)) != 1 {
		t.Error("the commit or the kept query is gone")
	}
}

func TestAnUnreadableNoteStopsNoScanAndLetsNothingBeDropped(t *testing.T) {
	s := NewSea(t, 4)
	s.Add()
	boat := s.Add()
	boat.CommitLines(Put("a", ""))
	_, _, err := boat.Keeper.Keep(ctx, index.Filter{IDFrom: "a"})
	Check(t, err)
	var b chunk.Batch
	b.Set(atlas.KeepPrefix+"0", []byte("junk"))
	Check(t, boat.Cfg.Store.Save(&b))
	boat.Restart()
	if len(Must(boat.Views.Kept())) != 1 || len(boat.All(boat.Head())) != 1 {
		t.Error("the note hides another, or a record")
	}
	if _, err := gc.Collect(ctx, boat.DB, gc.Policy{}); !errors.Is(err, history.ErrUnreadableMeta) {
		t.Errorf("a collection that can't know what is kept gives %v", err)
	}
	Must(boat.Keeper.Release(ctx, nil))
	Must(gc.Collect(ctx, boat.DB, gc.Policy{}))
}

func TestAHeadThatCannotBeDecodedIsMadeAgain(t *testing.T) {
	station, boats := Port(t, 2)
	boat, other := boats[0], boats[1]
	boat.CommitLines(Put("settled", ""))
	boat.Online(func() { boat.Call(station) })
	other.Online(func() { other.Call(station) })
	boat.CommitLines(Patch(IDOf(1), `"n":1`))
	other.CommitLines(Put("swapped", ""))
	Swap(other, boat)
	other.Online(func() { other.Call(station) })
	other.Restart()
	other.CommitLines(Put("carried", ""))
	Swap(other, boat)
	boat.CommitLines(Patch(IDOf(1), `"n":2`))
	Check(t, boat.Commits.Seal())
	boat.CommitLines(Patch(IDOf(1), `"n":3`))
	station.CommitLines(Put("ashore", ""))
	Check(t, station.Commits.Seal())
	if h := boat.Commits.Holdings(); len(h.Head.Tips) != 2 || len(h.Carried) != 1 {
		t.Fatalf("the boat holds %v", h)
	}

	for _, p := range []*Peer{boat, station} {
		for _, sealed := range []bool{false, true} {
			if sealed {
				Check(t, p.Commits.Seal())
			}
			before := p.Commits.Holdings()
			var b chunk.Batch
			b.Set(atlas.StateKey, []byte("junk"))
			Check(t, p.Cfg.Store.Save(&b))
			p.Stop()
			if err := p.Start(); err != nil {
				t.Fatalf("the folder doesn't open: %v", err)
			}
			if now := p.Commits.Holdings(); !now.Head.Equal(before.Head) || !slices.Equal(now.Tips(), before.Tips()) || len(p.Cfg.Store.Lost()) != 1 {
				t.Errorf("it held %v, and now %v, with the losses %q", before, now, p.Cfg.Store.Lost())
			}
		}
	}
	Agrees(t, boat, station, West)
}

func TestRepairFreesABoatFromAnUnreadableNoteOfARunOrItsBase(t *testing.T) {
	for _, prefix := range []string{"run/", "name/"} {
		s := NewSea(t, 4)
		station, boat := s.Add(), s.Add()
		first := boat.LastRun(boat.CommitLines(Put("first", "")))
		boat.LastRun(boat.CommitLines(Put("second", "")))
		var b chunk.Batch
		Check(t, boat.Cfg.Store.ScanMeta(prefix, func(key string, _ []byte) error {
			if prefix == "name/" || strings.HasSuffix(key, first.Hash.Short()) {
				b.Set(key, []byte("junk"))
			}
			return nil
		}))
		Check(t, boat.Cfg.Store.Save(&b))
		boat.Restart()
		Check(t, recovery.Repair(ctx, boat.DB, recovery.RepairOptions{}))
		got, err := boat.Ask(boat.Head(), view.Query{})
		if err != nil || got["second"] == "" || got["first"] == "" && len(boat.Cfg.Store.Lost()) == 0 {
			t.Fatalf("with junk in %s, the head has %v: %v", prefix, got, err)
		}
		boat.Call(station)
	}
}
