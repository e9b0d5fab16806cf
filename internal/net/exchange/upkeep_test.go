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

func TestOnlyAWalkOfUpkeepGivesWayAndAtBothEnds(t *testing.T) {
	for name, upkeep := range map[string]bool{"call": false, "upkeep": true} {
		t.Run(name, func(t *testing.T) {
			sh := newShore(t, 4, 1, 200, 100)
			asker := sh.strangers()[0]
			var here, there atomic.Bool
			for _, x := range sh.stations {
				paused := &there
				if x == asker {
					paused = &here
				}
				x.Pacer.Store(new(func(context.Context) func() { return func() { paused.Store(true) } }))
			}
			err := asker.reader().Ensure(patient, fetch.Want{From: sh.segments, Upkeep: upkeep})
			if err != nil || here.Load() != upkeep || there.Load() != upkeep {
				t.Errorf("the asker gave way: %t; the source did: %t; %v", here.Load(), there.Load(), err)
			}
		})
	}
}
