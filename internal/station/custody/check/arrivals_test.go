package check

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater/internal/net/exchange"
	"tidewater/internal/station/custody/marks"
	"tidewater/internal/station/task"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

func TestShippedFramesThatAreBeingCollectedAreNotCalledWrong(t *testing.T) {
	store, err := chunk.Open(t.TempDir(), chunk.Options{Small: true})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	var log bytes.Buffer
	ch := checkerOf(store, slog.New(slog.NewTextHandler(&log, nil)))
	var deltas []uncheckedFrame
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
		deltas = append(deltas, uncheckedFrame{hash: next.Hash})
	}
	checkAll := func() {
		ch.arrivals.backlog.frames, ch.arrivals.suspect = deltas[:32], true
		ch.checkSuspects(t.Context())
	}
	keepNothing := func(_, _ func(chunk.Hash) bool) error { return nil }
	stats, err := store.Sweep(t.Context(), chunk.Sweep{Since: time.Now().Add(time.Hour), Mark: keepNothing, Pause: checkAll})
	if err != nil || stats.Dropped != int64(2*len(deltas)) {
		t.Fatalf("%d chunks were collected: %v", stats.Dropped, err)
	}
	if log.Len() > 0 || ch.wantsAudit() {
		t.Errorf("with no damage, the station logged %d lines, or began to check its disk", bytes.Count(log.Bytes(), []byte("\n")))
	}
}

func checkerWithStore(t *testing.T) *Checker {
	store, err := chunk.Open(t.TempDir(), chunk.Options{Small: true})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { store.Close() })
	return checkerOf(store, slog.New(slog.DiscardHandler))
}

func checkerOf(store *chunk.Store, log *slog.Logger) *Checker {
	return New(&exchange.Exchange{Store: store, Log: log}, nil, marks.New(store), make(idleHost, 1))
}

// idleHost has word once an audit is wanted.
type idleHost chan struct{}

func (idleHost) ServingCalls() bool   { return false }
func (idleHost) CatchUp() func() bool { return func() bool { return true } }
func (h idleHost) WantAudit()         { task.Signal(h) }

func (c *Checker) wantsAudit() bool { return len(c.host.(idleHost)) > 0 }

const largeCopy = 32 * maxSavedChecks

// isOfFaultySource picks 511 frames amid a large copy. A sample of one in 128 misses them all 1.8% of the time.
func isOfFaultySource(i int) bool { return i > largeCopy/4 && i < largeCopy/2 && i%2 == 0 }

func TestSampleFrames_seldomMissAFaultySource(t *testing.T) {
	const copies = 2000
	frames, wrong, missed := make([]uncheckedFrame, largeCopy), uncheckedFrame{hash: chunk.Hash{1}}, 0
	for i := range frames {
		if isOfFaultySource(i) {
			frames[i] = wrong
		}
	}
	for range copies {
		if !slices.Contains(new(arrivals).pickFrames(frames), wrong) {
			missed++
		}
	}
	if missed > 70 { // 36 are expected, give or take 6
		t.Errorf("%d samples of %d had no wrong frame", missed, copies)
	}
}

func TestSampleFrames(t *testing.T) {
	const n = largeCopy
	for name, c := range map[string]struct {
		frames  int
		wrong   func(i int) bool
		queried int // the frame that a query reads afterwards
	}{
		"none_wrong":                 {n, func(int) bool { return false }, 1},
		"last_of_a_small_epoch":      {maxSavedChecks, func(i int) bool { return i == maxSavedChecks-1 }, 1},
		"faulty_source":              {n, isOfFaultySource, 1},
		"one_long_after_a_wrong_one": {n, func(i int) bool { return i == 0 || i > n-5 }, 1},
		"a_query_meets_one":          {n, func(i int) bool { return i == n/2 || i > n-4 }, n / 2},
	} {
		t.Run(name, func(t *testing.T) {
			ch, base := checkerWithStore(t), chunk.New(make([]byte, 1<<10))
			ch.arrivals.dice = rand.New(rand.NewPCG(1, 1))
			frames, wrong := []chunk.Frame{chunk.Raw(base)}, int64(0)
			var hashes []chunk.Hash
			for i := range c.frames {
				f := chunk.Pack(chunk.New(fmt.Append(bytes.Clone(base.Data), i)), base)
				if i%16 == 0 {
					f = chunk.Raw(chunk.New(fmt.Append(nil, i)))
				}
				if c.wrong(i) {
					f.Hash[0]++
					wrong++
				}
				frames, hashes = append(frames, f), append(hashes, f.Hash)
			}
			if _, err := ch.store.PutFrames(frames); err != nil {
				t.Fatal(err)
			}
			if err := ch.sampleFrames(t.Context(), unchecked(frames[1:]...)); err != nil && wrong == 0 {
				t.Fatal(err)
			}
			if _, err := chunk.GetOne(t.Context(), ch.store, hashes[c.queried]); err != nil {
				ch.Damaged() // as the peer does
			}
			ch.checkSuspects(t.Context())
			if stats := ch.store.Stats(); stats.Damaged != wrong || wrong == 0 && stats.ChunksRead > n/16 {
				t.Errorf("%d frames were read, and %d of %d wrong ones were found", stats.ChunksRead, stats.Damaged, wrong)
			}
		})
	}
}

// twoLeaves stores a segment of two leaves, or so many of its three nodes, from the top.
func twoLeaves(t *testing.T, store *chunk.Store, value byte, nodes int) prolly.Subtree {
	first, second := prolly.EncodeLeaf([][]byte{[]byte("x1")}, [][]byte{{value}}), prolly.EncodeLeaf([][]byte{[]byte("x2")}, [][]byte{{value}})
	inner := prolly.EncodeInner(1, []prolly.Ref{{Key: []byte("x1"), Hash: first.Hash, Count: 1}, {Key: []byte("x2"), Hash: second.Hash, Count: 1}})
	for _, c := range []chunk.Chunk{inner, first, second}[:nodes] {
		if err := store.Put(c, chunk.Chunk{}); err != nil {
			t.Fatal(err)
		}
	}
	return prolly.Subtree{Anchor: []byte("x"), Hash: inner.Hash, Count: 2, Kind: prolly.Inner}
}

func TestSampleSegments(t *testing.T) {
	for name, c := range map[string]struct{ before, nodes int }{"whole": {1, 3}, "leaf_left_out": {1, 2}, "all_left_out_after_many": {200, 0}} {
		t.Run(name, func(t *testing.T) {
			ch := checkerWithStore(t)
			segments := append(slices.Repeat([]prolly.Subtree{twoLeaves(t, ch.store, 0, 3)}, c.before), twoLeaves(t, ch.store, 1, c.nodes))
			for i := range segments {
				segments[i].Count = entriesPerCheck
			}
			if err := ch.sampleSegments(t.Context(), segments); (err == nil) != (c.nodes == 3) {
				t.Errorf("with %d of a segment's 3 nodes: %v", c.nodes, err)
			}
		})
	}
}

func TestVoucherReadsWhatVersionsShareOnce(t *testing.T) {
	const leaves = 20
	ch := checkerWithStore(t)
	put := func(c chunk.Chunk) chunk.Hash {
		if err := ch.store.Put(c, chunk.Chunk{}); err != nil {
			t.Fatal(err)
		}
		return c.Hash
	}
	vouch, refs := ch.NewReader(t.Context(), func() {}).Segment, []prolly.Ref{}
	for i := range leaves { // each version has one more leaf
		key := []byte{'x', byte(i)}
		refs = append(refs, prolly.Ref{Key: key, Hash: put(prolly.EncodeLeaf([][]byte{key}, [][]byte{{0}})), Count: 1})
		if i > 0 && !vouch(t.Context(), put(prolly.EncodeInner(1, refs))) {
			t.Fatalf("version %d was not vouched for", i)
		}
	}
	if read := ch.store.Stats().ChunksRead; read != 2*leaves-1 {
		t.Errorf("%d reads of %d nodes", read, 2*leaves-1)
	}
}
