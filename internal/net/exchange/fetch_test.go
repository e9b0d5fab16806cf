package exchange

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// Every node that arrives counts as progress, so a fetch that asked for one again and again would never end.
func TestAFetchOfATopTreeThatIsPartlyLostEnds(t *testing.T) {
	sh := newShore(t, 2, 400, 1, 1)
	holder, asker := sh.stations[0], sh.stations[1]
	lost := must(chunk.Open(t.TempDir(), chunk.Options{Small: true}))
	defer lost.Close()
	top := must(prolly.EditTop(patient, lost, lost, chunk.Hash{}, sh.segments[1:]))
	if err := holder.Store.Put(must(chunk.GetOne(patient, lost, top)), chunk.Chunk{}); err != nil {
		t.Fatal(err)
	}

	ctx, cancel := context.WithCancelCause(op.WithTimeout(t.Context(), 4*time.Second))
	defer cancel(nil)
	var came atomic.Bool
	err := asker.Fetch(ctx, fetch.Want{From: history.Tree(top), Select: documents}, func(c chunk.Chunk) {
		if c.Hash == top && came.Swap(true) {
			cancel(errors.New("the top node was fetched again"))
		}
	})
	if !errors.Is(err, op.ErrUnreachable) || !came.Load() {
		t.Errorf("the fetch ended with %v, and the top node came: %v", err, came.Load())
	}
}

func TestChunksThatAreNotToBeKeptAreOnlyPassedOn(t *testing.T) {
	sh := newShore(t, 1, 2, 1, 1)
	boat, w := sh.boatAt(sh.stations[0]), fetch.Chunks(nil, sh.top)
	w.Unkept = true
	var came atomic.Bool
	err := boat.Fetch(patient, w, func(c chunk.Chunk) { came.Store(c.Hash == sh.top) })
	if kept := boat.Store.Has(sh.top); err != nil || !came.Load() || kept {
		t.Errorf("the fetch ended with %v; the chunk came: %v, and was kept: %v", err, came.Load(), kept)
	}
}
