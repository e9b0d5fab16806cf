package atlas_test

import (
	"context"
	"testing"

	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/gc"
	"tidewater/internal/db/importer"
	"tidewater/internal/db/view"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// A meddler runs something once, while a fetch is under way.
type meddler struct {
	Link
	meanwhile *func()
}

func (m meddler) Fetch(ctx context.Context, w fetch.Want, got func(chunk.Chunk)) error {
	if f := *m.meanwhile; f != nil {
		*m.meanwhile = nil
		f()
	}
	return m.Link.Fetch(ctx, w, got)
}

func TestBugADiffFailsIfTheCacheIsTrimmedMeanwhile(t *testing.T) {
	sea := NewSea(t, 14)
	station := sea.Add()
	docs, _ := Sightings(0, 1000)
	Must(importer.New(station.DB).Import(ctx, Lines(docs...), importer.Options{}))
	old := history.Settled(station.Settle().Hash)
	station.CommitLines(Patch(IDOf(500), `"x":1`))
	boat := sea.Add()
	var meanwhile func()
	boat.Cfg.Network = meddler{Link{Peer: boat}, &meanwhile}
	boat.Restart()
	Check(t, boat.Keeper.Advance(ctx, station.Settle()))

	// The boat has cached the record's newer leaf, and the inner nodes of the older root.
	Must(boat.Views.Get(ctx, boat.Head(), IDOf(500)))
	Check(t, boat.Reader().Ensure(ctx, fetch.Want{From: history.Tree(Must(boat.Base(ctx, old)).Top), Depth: fetch.Inner}))

	meanwhile = func() { Must(gc.Collect(ctx, boat.DB, gc.Policy{})) }
	changed := 0
	err := boat.Views.Diff(ctx, view.DiffQuery{From: old, To: boat.Head()}, func(view.Difference) error { changed++; return nil })
	if meanwhile != nil {
		t.Fatal("the diff fetched nothing, so this shows nothing")
	}
	if err != nil || changed != 1 {
		t.Errorf("with the station in reach, the diff gave %d records: %v", changed, err)
	}
}
