package atlas

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/store/chunk"
)

func TestAFolderOpensWithTextThatIsNotUTF8(t *testing.T) {
	s := newSea(t, 4)
	s.add()
	boat := s.add()
	w := must(boat.Commit(ctx, lines(put("a", "")), nil, "Bj\xf8rn\xf8ya"))
	_, _, err := boat.Keep(ctx, index.Filter{IDFrom: "a", IDTo: "a\xff"})
	check(t, err)
	boat.restart()
	if len(boat.all(boat.at(w.Root))) != 1 || must(boat.Kept())[0].Filter.IDTo != "a\xff" || must(boat.Release(ctx, nil)) != 1 {
		t.Error("the commit or the kept query is gone")
	}
}

func TestAnUnreadableNoteStopsNoScanAndLetsNothingBeDropped(t *testing.T) {
	s := newSea(t, 4)
	s.add()
	boat := s.add()
	boat.commit(put("a", ""))
	_, _, err := boat.Keep(ctx, index.Filter{IDFrom: "a"})
	check(t, err)
	var b chunk.Batch
	b.Set(keepPrefix+"0", []byte("junk"))
	check(t, boat.persist(&b))
	boat.restart()
	if len(must(boat.Kept())) != 1 || len(boat.all(boat.Head())) != 1 {
		t.Error("the note hides another, or a record")
	}
	if _, err := boat.Collect(ctx, Policy{}); !errors.Is(err, history.ErrUnreadableMeta) {
		t.Errorf("a collection that can't know what is kept gives %v", err)
	}
	must(boat.Release(ctx, nil))
	must(boat.Collect(ctx, Policy{}))
}

func TestAHeadThatCannotBeDecodedIsMadeAgain(t *testing.T) {
	station, boats := port(t, 2)
	boat, other := boats[0], boats[1]
	boat.commit(put("settled", ""))
	boat.online(func() { boat.call(station) })
	other.online(func() { other.call(station) })
	boat.commit(patch(idOf(1), `"n":1`))
	other.commit(put("swapped", ""))
	swap(other, boat)
	other.online(func() { other.call(station) })
	other.restart()
	other.commit(put("carried", ""))
	swap(other, boat)
	boat.commit(patch(idOf(1), `"n":2`))
	check(t, boat.Seal())
	boat.commit(patch(idOf(1), `"n":3`))
	station.commit(put("ashore", ""))
	check(t, station.Seal())
	if h := boat.Holdings(); len(h.Head.Tips) != 2 || len(h.Carried) != 1 {
		t.Fatalf("the boat holds %v", h)
	}

	for _, p := range []*peer{boat, station} {
		for _, sealed := range []bool{false, true} {
			if sealed {
				check(t, p.Seal())
			}
			before := p.Holdings()
			var b chunk.Batch
			b.Set(stateKey, []byte("junk"))
			check(t, p.persist(&b))
			p.stop()
			if err := p.start(); err != nil {
				t.Fatalf("the folder doesn't open: %v", err)
			}
			if now := p.Holdings(); !now.Head.Equal(before.Head) || !slices.Equal(now.Tips(), before.Tips()) || len(p.store.Lost()) != 1 {
				t.Errorf("it held %v, and now %v, with the losses %q", before, now, p.store.Lost())
			}
		}
	}
	agrees(t, boat, station, west)
}

func TestRepairFreesABoatFromAnUnreadableNoteOfARunOrItsBase(t *testing.T) {
	for _, prefix := range []string{"run/", "name/"} {
		s := newSea(t, 4)
		station, boat := s.add(), s.add()
		first := boat.lastRun(boat.commit(put("first", "")))
		boat.lastRun(boat.commit(put("second", "")))
		var b chunk.Batch
		check(t, boat.store.ScanMeta(prefix, func(key string, _ []byte) error {
			if prefix == "name/" || strings.HasSuffix(key, first.Hash.Short()) {
				b.Set(key, []byte("junk"))
			}
			return nil
		}))
		check(t, boat.persist(&b))
		boat.restart()
		check(t, boat.Salvage(ctx, noneAshore))
		got, err := boat.ask(boat.Head(), Query{})
		if err != nil || got["second"] == "" || got["first"] == "" && len(boat.store.Lost()) == 0 {
			t.Fatalf("with junk in %s, the head has %v: %v", prefix, got, err)
		}
		boat.call(station)
	}
}
