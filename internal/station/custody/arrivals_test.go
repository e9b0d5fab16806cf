package custody

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"tidewater/internal/chunk"
)

func TestShippedFramesThatAreBeingCollectedAreNotCalledWrong(t *testing.T) {
	store, err := chunk.Open(t.TempDir(), chunk.Options{Small: true})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	var log bytes.Buffer
	cu := &Custodian{store: store, log: slog.New(slog.NewTextHandler(&log, nil)), metrics: newMetrics()}
	var deltas []chunk.Hash
	for i, random := 0, rand.NewChaCha8([32]byte{}); i < 4000; i++ {
		data := make([]byte, 1<<10)
		random.Read(data)
		base, next := chunk.New(data), chunk.New(fmt.Append(bytes.Clone(data), i))
		if err := store.Put(base, chunk.Chunk{}); err != nil {
			t.Fatal(err)
		}
		if base, err = chunk.GetOne(t.Context(), store, base.Hash); err != nil {
			t.Fatal(err)
		}
		if err := store.Put(next, base); err != nil {
			t.Fatal(err)
		}
		deltas = append(deltas, next.Hash)
	}
	checkAll := func() {
		for cu.Arrived(deltas[:32], nil); cu.checkArrivals(t.Context()); {
		}
	}
	keepNothing := func(_, _ func(chunk.Hash) bool) error { return nil }
	stats, err := store.Sweep(t.Context(), chunk.Sweep{Since: time.Now().Add(time.Hour), Mark: keepNothing, Pause: checkAll})
	if err != nil || stats.Dropped != int64(2*len(deltas)) {
		t.Fatalf("%d chunks were collected: %v", stats.Dropped, err)
	}
	if log.Len() > 0 || cu.state.due != quick {
		t.Errorf("with no damage, the station logged %d lines, or began to check its disk", bytes.Count(log.Bytes(), []byte("\n")))
	}
}
