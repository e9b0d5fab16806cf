package atlas

import (
	"context"
	"testing"

	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// A meddler runs something once, while a fetch is under way.
type meddler struct {
	link
	meanwhile *func()
}

func (m meddler) Fetch(ctx context.Context, w fetch.Want, got func(chunk.Chunk)) error {
	if f := *m.meanwhile; f != nil {
		*m.meanwhile = nil
		f()
	}
	return m.link.Fetch(ctx, w, got)
}

func TestBugADiffFailsIfTheCacheIsTrimmedMeanwhile(t *testing.T) {
	sea := newSea(t, 14)
	station := sea.add()
	docs, _ := sightings(0, 1000)
	must(station.Import(ctx, lines(docs...), ImportOptions{}))
	old := history.Settled(station.settle().Hash)
	station.commit(patch(idOf(500), `"x":1`))
	boat := sea.add()
	var meanwhile func()
	boat.cfg.Network = meddler{link{boat}, &meanwhile}
	boat.restart()
	check(t, boat.Advance(ctx, station.settle()))

	// The boat has cached the record's newer leaf, and the inner nodes of the older root.
	must(boat.Get(ctx, boat.Head(), idOf(500)))
	check(t, boat.reader.Ensure(ctx, fetch.Want{From: history.Tree(must(boat.base(ctx, old)).Top), Depth: fetch.Inner}))

	meanwhile = func() { must(boat.Collect(ctx, Policy{})) }
	changed := 0
	err := boat.Diff(ctx, old, boat.Head(), func(_, _, _ []byte) error { changed++; return nil })
	if meanwhile != nil {
		t.Fatal("the diff fetched nothing, so this shows nothing")
	}
	if err != nil || changed != 1 {
		t.Errorf("with the station in reach, the diff gave %d records: %v", changed, err)
	}
}
