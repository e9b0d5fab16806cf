package builder

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"

	"tidewater/internal/merge/settle"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// A partCopy counts the reads that find a node missing. Each would be a round trip.
type partCopy struct {
	chunk.Source
	held   map[chunk.Hash]bool
	misses int
}

func (p *partCopy) Get(ctx context.Context, hashes []chunk.Hash) ([]chunk.Chunk, error) {
	missed := 0
	for _, h := range hashes {
		if !p.held[h] {
			p.held[h], missed = true, 1
		}
	}
	p.misses += missed
	return p.Source.Get(ctx, hashes)
}

func TestFollowers_spareMostRoundTrips(t *testing.T) {
	insert := func(src chunk.Source, sink chunk.Sink, old []prolly.Subtree, keys [][]byte) []prolly.Subtree {
		var changes []prolly.Change
		for _, key := range keys {
			changes = append(changes, prolly.Change{Key: key, Value: []byte("v")})
		}
		seg, err := prolly.BuildSegment(t.Context(), src, sink, prolly.Span{}, old, prolly.Changes(changes))
		if err != nil {
			t.Fatal(err)
		}
		return []prolly.Subtree{seg}
	}
	const entries, spots = 16_000, 5
	var all chunk.Memory
	var keys [][]byte
	for i := range entries {
		keys = append(keys, fmt.Appendf(nil, "%05d", i))
	}
	old, dice := insert(&all, &all, nil, keys), rand.New(rand.NewPCG(1, 1))
	for _, rows := range []int{1, 40} {
		var without, with int
		for range 200 {
			keys = nil
			for range spots {
				for at, i := dice.IntN(entries), 0; i < rows; i++ {
					keys = append(keys, fmt.Appendf(nil, "%05d.%03d", at, i))
				}
			}
			keys = settle.SortKeys(keys)
			misses := func(also []prolly.Subtree) int {
				part := &partCopy{Source: &all, held: map[chunk.Hash]bool{}}
				if err := prolly.Scan(t.Context(), part, old, prolly.Keys(keys), func(_, _ []byte) error { return nil }); err != nil {
					t.Fatal(err)
				}
				for _, s := range also {
					part.held[s.Hash] = true
				}
				part.misses = 0
				insert(part, new(chunk.Memory), old, keys)
				return part.misses
			}
			without, with = without+misses(nil), with+misses(followers(t.Context(), &all, old, keys))
		}
		if t.Logf("%d rows at each of 1,000 places: %d round trips, and %d with followers", rows, without, with); with*4 >= without {
			t.Error("that spares too few")
		}
	}
}

func TestJob_BuildsWholeWhatItWasNotOrderedInPart(t *testing.T) {
	splits, other := []prolly.Subtree{{Hash: chunk.Hash{1}}}, []prolly.Subtree{{Hash: chunk.Hash{2}}}
	order := &epoch.Order{Tasks: []prolly.Task{{Old: splits}, {Old: splits}, {Old: other}}, Partly: epoch.NewBits(3)}
	order.Partly.Set(0)
	order.Partly.Set(2)
	j := &job{inPart: func() map[chunk.Hash]bool { return lackedInPart(order, func(prolly.Subtree) bool { return true }) }}
	if !j.holdsWhole(order.Tasks[1]) {
		t.Error("a piece that splits off is built in part, and its lead takes it for whole")
	}
	if j.holdsWhole(order.Tasks[2]) {
		t.Error("a segment that was ordered in part is fetched whole")
	}
}
