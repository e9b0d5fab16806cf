package exchange

import (
	"context"
	"sync/atomic"
	"testing"

	"tidewater/internal/merge/fetch"
	"tidewater/internal/store/chunk"
)

func TestAWalkOfUpkeepIsNotAwaited(t *testing.T) {
	sh := newShore(t, 2, 1, 1, 1)
	asker, source, c := sh.stations[0], sh.stations[1], chunk.New([]byte(t.Name()))
	if err := source.Store.Put(c, chunk.Chunk{}); err != nil {
		t.Fatal(err)
	}
	var unawaited atomic.Bool
	source.Pacer.Store(new(func(context.Context) func() {
		unawaited.Store(!source.ServesAwaitedWalk())
		return func() {}
	}))
	want := fetch.Chunks(nil, c.Hash)
	want.Upkeep = true
	if err := asker.Fetch(patient, want, nil); err != nil || !unawaited.Load() {
		t.Errorf("the source took it for a call's: %v", err)
	}
}
