package recipe

import (
	"context"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/index"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
	"tidewater/test/corpus"
)

// Package atlas tests recipes with real commits, and the root package over real links.

var ctx = context.Background()

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newStore(t testing.TB) *chunk.Store {
	s := must(chunk.Open("/", chunk.Options{FS: vfs.NewMem(), Small: true}))
	t.Cleanup(func() { s.Close() })
	return s
}

// A kitchen is a segment that has changed ashore, and a boat that keeps the middle of the old one.
type kitchen struct {
	boat  *chunk.Store
	seg   Segment
	sel   prolly.Selector
	own   *extsort.Set
	pages []Page
}

func newKitchen(t testing.TB, entries, stride int) *kitchen {
	key := func(i int) []byte { return fmt.Appendf(nil, "d%06d", i) }
	var before, changes []prolly.Change
	for i := range entries {
		before = append(before, prolly.Change{Key: key(2 * i), Value: fmt.Append(nil, "value ", i)})
		if i%stride == 0 { // a removal, a new value or a new key
			changes = append(changes, []prolly.Change{{Key: key(2 * i)}, {Key: key(2 * i), Value: key(0)}, {Key: key(2*i + 1), Value: key(0)}}[i/stride%3])
		}
	}
	shore, span := newStore(t), prolly.RangeSpan('d')
	old := []prolly.Subtree{must(prolly.BuildSegment(ctx, shore, shore, span, nil, prolly.Changes(before)))}
	order := Order{Select: index.Selection{Spans: []prolly.Span{{Lo: key(entries / 4), Hi: key(entries * 7 / 4)}}}}
	k := &kitchen{
		boat: newStore(t), sel: must(order.Select.Selector()), own: extsort.NewSpace(t.TempDir(), 1<<20).NewSet(),
		seg: Segment{Old: old, New: must(prolly.BuildSegment(ctx, shore, shore, span, old, prolly.Changes(changes)))},
	}
	err := prolly.Walk(ctx, shore, old, k.sel, nil, func(_ prolly.Subtree, n *prolly.Node) error { return k.boat.Put(n.Chunk(), chunk.Chunk{}) })
	if err == nil {
		err = Write(ctx, fetch.Reader{Store: shore}, order, k.seg, func(p Page, _ bool) error { k.pages = append(k.pages, p); return nil })
	}
	if err != nil {
		t.Fatal(err)
	}
	return k
}

func (k *kitchen) follow(pages ...Page) (done bool, err error) {
	b := must(NewBuilder(ctx, k.boat, k.seg, k.sel, k.own))
	defer b.Close()
	for _, p := range pages {
		if err := b.Follow(p); err != nil {
			return false, err
		}
	}
	return b.Done(), nil
}

func TestARecipeGrowsWithTheChangesAndNotWithTheArea(t *testing.T) {
	const entries = 30_000
	for _, stride := range []int{1, 50, 3000} {
		k := newKitchen(t, entries, stride)
		if done, err := k.follow(k.pages...); !done {
			t.Fatalf("one change in %d: %v", stride, err)
		}
		if missing := must(fetch.Missing(ctx, k.boat, []prolly.Subtree{k.seg.New}, k.sel, fetch.Leaves)); len(missing) > 0 {
			t.Errorf("one change in %d: %d subtrees are still missing", stride, len(missing))
		}
		size := 0
		for _, p := range k.pages {
			size += len(p.Steps)
			for _, rows := range p.Rows {
				size += len(rows)
			}
		}
		// The edges cost a pointer for each changed neighbour.
		if most := 32*entries/stride + 4000; size > most {
			t.Errorf("one change in %d: %d bytes, more than %d", stride, size, most)
		}
	}
}

func FuzzFollow(f *testing.F) {
	k := newKitchen(f, 400, 40)
	corpus.Add(f, k.pages[0].Steps, k.pages[0].Prints, k.pages[0].Rows[0])
	corpus.Add(f, []byte{takeOwn, 1, skipOwnTo, 1, 'd', keepOld, 1, 1, endInner, 1, 1}, []byte{0, 0}, []byte{})
	f.Fuzz(func(t *testing.T, steps, prints, rows []byte) {
		before := k.boat.Stats().ChunksWritten
		done, _ := k.follow(Page{Steps: steps, Prints: prints, Rows: [][]byte{rows}})
		if done && !k.boat.Has(k.seg.New.Hash) {
			t.Error("done without the segment")
		}
		if n := k.boat.Stats().ChunksWritten - before; n > 4*int64(k.seg.New.Count) {
			t.Errorf("a page had %d chunks stored", n)
		}
	})
}
