package station

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"tidewater/internal/chunk"
	"tidewater/internal/prolly"
	"tidewater/internal/station/custody"
)

func TestWhenSegmentsJoinAStationIsSentOnlyTheOneThatItLacks(t *testing.T) {
	const entries, valueBytes = 3000, 100
	ctx := t.Context()
	fatal := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	newStore := func() *chunk.Store {
		store, err := chunk.Open("/store", chunk.Options{FS: vfs.NewMem(), Small: true})
		fatal(err)
		t.Cleanup(func() { store.Close() })
		return store
	}
	key := func(n int) []byte { return fmt.Appendf(nil, "d%05d", n) }
	build := func(store *chunk.Store, i int) prolly.Subtree {
		random, changes := rand.NewChaCha8([32]byte{byte(i)}), make([]prolly.Change, entries)
		for n := range changes {
			changes[n] = prolly.Change{Key: key(i*entries + n), Value: make([]byte, valueBytes)}
			random.Read(changes[n].Value)
		}
		segment, err := prolly.BuildSegment(ctx, store, store, prolly.Span{Lo: key(i * entries), Hi: key((i + 1) * entries)}, nil, prolly.Changes(changes))
		fatal(err)
		return segment
	}
	for held := range 2 {
		s, holder := &Station{store: newStore(), custody: new(custody.Custodian)}, newStore()
		old := []prolly.Subtree{build(s.store, 0), build(s.store, 1)}
		to := &courier{ctx: ctx, room: semaphore.NewWeighted(courierBytes)}
		out, sent := crate{to: []*courier{to}, held: []prolly.Subtree{build(holder, held)}}, map[chunk.Hash]bool{}
		sink := frameSink{s, func(f chunk.Frame, c, like chunk.Chunk) { sent[f.Hash] = out.offer(f, c, like) }}
		edits := []prolly.Change{{Key: key(100), Value: []byte("a")}, {Key: key(entries)}, {Key: key(entries + 900), Value: []byte("b")}}
		joined, err := prolly.BuildSegment(ctx, s.store, sink, prolly.Span{Lo: key(0), Hi: key(2 * entries)}, old, prolly.Changes(edits))
		fatal(err)
		fatal(s.shipWhole(ctx, joined, sent, &out))

		size := 0
		for _, p := range to.queue {
			frames := p.message.(shipped).Frames
			size += len(frames)
			fatal(new(chunk.Unbundler).Each(frames, holder.PutBrief))
		}
		fatal(prolly.Scan(ctx, holder, []prolly.Subtree{joined}, nil, func(_, _ []byte) error { return nil }))
		if size > entries*valueBytes*5/4 {
			t.Errorf("a station that held segment %d was sent %d bytes, for another of %d", held, size, entries*valueBytes)
		}
	}
}
