package custody

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"tidewater/internal/store/chunk"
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
		for cu.arrived(deltas[:32], nil); cu.checkArrivals(t.Context()); {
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

func TestShippedDeltasAreSampledUntilAFrameIsWrong(t *testing.T) {
	const n = 8 * alwaysRead
	for name, c := range map[string]struct {
		wrongWhole, wrongDelta func(i int) bool
		wantDamaged            int64
	}{
		"none is wrong":                         {},
		"one whole frame, and one delta before": {func(i int) bool { return i == n/2 }, func(i int) bool { return i == 0 }, 2},
		"half of the early deltas":              {nil, func(i int) bool { return i < n/2 && i%2 == 0 }, n / 4},
		"the last delta":                        {nil, func(i int) bool { return i == n-1 }, 1},
	} {
		t.Run(name, func(t *testing.T) {
			store, err := chunk.Open(t.TempDir(), chunk.Options{Small: true})
			if err != nil {
				t.Fatal(err)
			}
			defer store.Close()
			s := &Custodian{store: store, log: slog.New(slog.DiscardHandler), metrics: newMetrics()}
			ship := func(f chunk.Frame, wrong func(int) bool, i int) {
				if wrong != nil && wrong(i) {
					f.Hash[0]++
				}
				if err := store.PutFrame(f); err != nil {
					t.Fatal(err)
				}
				s.arrived([]chunk.Hash{f.Hash}, nil)
			}
			base := chunk.New(make([]byte, 1<<10))
			ship(chunk.Raw(base), nil, 0)
			for i := range n {
				if ship(chunk.Pack(chunk.New(fmt.Append(bytes.Clone(base.Data), i)), base), c.wrongDelta, i); i%16 == 0 {
					ship(chunk.Raw(chunk.New(fmt.Append(nil, i))), c.wrongWhole, i)
				}
			}
			for s.checkArrivals(t.Context()) {
			}
			if stats := store.Stats(); stats.Damaged != c.wantDamaged || c.wantDamaged == 0 && stats.ChunksRead > n/3 {
				t.Errorf("%d frames were read, and %d of %d wrong ones were found", stats.ChunksRead, stats.Damaged, c.wantDamaged)
			}
		})
	}
}
