package atlas

import (
	"errors"
	"testing"

	"tidewater/internal/chunk"
	"tidewater/internal/history"
	"tidewater/internal/index"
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
	if _, err := boat.Collect(ctx, Policy{}); !errors.Is(err, history.ErrUnreadableNote) {
		t.Errorf("a collection that can't know what is kept gives %v", err)
	}
	must(boat.Release(ctx, nil))
	must(boat.Collect(ctx, Policy{}))
}
