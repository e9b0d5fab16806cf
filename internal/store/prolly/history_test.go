package prolly

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"pgregory.net/rapid"

	"tidewater/internal/store/chunk"
)

// leafDraw is the number that decides whether key ends a leaf.
func leafDraw(key []byte) uint64 { return draw(key, newGauge(Leaf, 0).seed) }

// keyPools are sorted sets of keys that give trees of very different shapes.
// About one key in 64 is an anchor at any number of bits up to 12.
var keyPools = sync.OnceValue(func() map[string][][]byte {
	pool := func(n int, ranges string, padding int, property func([]byte) bool) (keys [][]byte) {
		rng := rand.New(rand.NewPCG(1, uint64(n)))
		for _, prefix := range []byte(ranges) {
			keys = append(keys, []byte{prefix})
			for i := range n / len(ranges) {
				stem := fmt.Sprintf("%s%04d%s", []byte{prefix}, i, strings.Repeat("k", padding*rng.IntN(4)))
				if rng.IntN(64) == 0 {
					keys = append(keys, keyWith(stem, func(key []byte) bool { return IsAnchor(key, 12) }))
				} else {
					keys = append(keys, keyWith(stem, property))
				}
			}
		}
		return keys
	}
	anyKey := func([]byte) bool { return true }
	return map[string][][]byte{
		"ordinary":         pool(1200, "\x00cd\xff", 0, anyKey),
		"never ending":     pool(900, "d", 0, func(key []byte) bool { return leafDraw(key) >= 2*maxWeight }),
		"always ending":    pool(400, "dx", 0, func(key []byte) bool { return leafDraw(key) == 0 }),
		"heavy, deep tree": pool(150, "d", 3<<10, anyKey),
	}
})

// A history draws batches of edits to one pool of keys.
type history struct {
	keys [][]byte
	bits int
}

func drawHistory(t *rapid.T) history {
	name := rapid.SampledFrom(slices.Sorted(maps.Keys(keyPools()))).Draw(t, "pool")
	return history{keyPools()[name], rapid.SampledFrom([]int{6, 12, 2, -1, 24, 3}).Draw(t, "bits")}
}

// batch draws runs of keys to set or remove, from one key to the whole pool.
func (h history) batch(t *rapid.T) model {
	batch := model{}
	for range rapid.IntRange(1, 3).Draw(t, "runs") {
		rng := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		i, j := rng.IntN(len(h.keys)), rng.IntN(len(h.keys))
		i, j = min(i, j), max(i, j)+1
		extents := [][][]byte{h.keys, h.keys[:j], h.keys[i:], h.keys[i:j], h.keys[i:min(i+40, j)], h.keys[i : i+1]}
		oneIn, anchorsOnly := []int{1, 1, 1, 2, 50}[rng.IntN(5)], rng.IntN(4) == 0
		values := [][]byte{nil, nil, {}, {byte(rng.Uint32())}}
		value := values[rng.IntN(len(values))]
		for _, key := range extents[rng.IntN(len(extents))] {
			if rng.IntN(oneIn) == 0 && (!anchorsOnly || IsAnchor(key, 12)) {
				batch[string(key)] = value
			}
		}
		if rng.IntN(3) == 0 { // values on either side of a step in weight, and huge ones
			batch[string(h.keys[j-1])] = make([]byte, []int{1014, 1015, 5000, 6 << 10, 300 << 10}[rng.IntN(5)])
		}
	}
	return batch
}

func (h history) full() model {
	m := model{}
	for _, key := range h.keys {
		m[string(key)] = []byte("first")
	}
	return m
}

func (h history) update(t failer, s *store, root chunk.Hash, batch model) chunk.Hash {
	if h.bits < 0 {
		return plain(t, s, root, batch.sorted())
	}
	return update(t, s, root, h.bits, batch.sorted())
}

func TestRootDependsOnlyOnEntries(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h, s, want := drawHistory(t), new(store), model{}
		var root chunk.Hash
		for step := range 6 {
			batch := h.batch(t)
			if step == 0 && rapid.Bool().Draw(t, "start full") {
				batch = h.full()
			}
			root = h.update(t, s, root, batch)
			want.apply(batch)
			if fresh := specRoot(want.sorted(), h.bits); root != fresh {
				t.Fatalf("after batch %d the root is %s, but a fresh build gives %s", step, root.Short(), fresh.Short())
			}
		}
		must(t, Check(t.Context(), s, Subtree{Hash: root}, h.bits))
	})
}

// Each prefix and suffix of a deep tree ends or starts at another place in it,
// and joining the two meets trees of every pair of heights.
func TestSplitAndJoinAtEveryKey(t *testing.T) {
	var entries []Change
	for _, key := range keyPools()["heavy, deep tree"][:100] {
		entries = append(entries, Change{Key: key, Value: []byte{}})
	}
	s := new(store)
	all, err := BuildSegment(t.Context(), s, s, RangeSpan('d'), nil, Changes(entries))
	must(t, err)
	for i, at := range entries[1:] {
		left, err := BuildSegment(t.Context(), s, s, Span{Lo: all.Span.Lo, Hi: at.Key}, []Subtree{all}, nil)
		must(t, err)
		right, err := BuildSegment(t.Context(), s, s, Span{Lo: at.Key, Hi: all.Span.Hi}, []Subtree{all}, nil)
		must(t, err)
		joined, err := BuildSegment(t.Context(), s, s, all.Span, []Subtree{left, right}, nil)
		must(t, err)
		if left.Hash != specRoot(entries[:i+1], -1) || right.Hash != specRoot(entries[i+1:], -1) || joined.Hash != all.Hash {
			t.Fatalf("splitting or joining at entry %d differs from a fresh build", i+1)
		}
		grown, err := BuildSegment(t.Context(), s, s, all.Span, []Subtree{left}, Changes(entries[i+1:]))
		must(t, err)
		if grown.Hash != all.Hash {
			t.Fatalf("appending beyond the span of the first %d entries differs from a fresh build", i+1)
		}
	}
}

func TestReadersAgreeWithModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h, s := drawHistory(t), new(store)
		a, first, second := h.full(), h.batch(t), h.batch(t)
		a.apply(first)
		b := maps.Clone(a)
		b.apply(second)
		rootA := h.update(t, s, chunk.Hash{}, a)
		rootB := h.update(t, s, rootA, second)

		sel, wanted := h.selector(t)
		var want, got []string
		for _, key := range h.keys {
			av, bv := a[string(key)], b[string(key)]
			if wanted(key) && (!bytes.Equal(av, bv) || (av == nil) != (bv == nil)) {
				want = append(want, describe(key, av, bv))
			}
		}
		must(t, Diff(t.Context(), s, whole(rootA), whole(rootB), sel, func(key, av, bv []byte) error {
			got = append(got, describe(key, av, bv))
			return nil
		}))
		if !slices.Equal(got, want) {
			t.Fatalf("Diff gave %q, want %q", got, want)
		}
		checkScan(t, s, rootB, b, sel, wanted)
		for _, key := range rapid.SliceOfN(rapid.SampledFrom(h.keys), 5, 5).Draw(t, "keys") {
			value, err := Get(t.Context(), s, rootB, key)
			must(t, err)
			if describe(key, value) != describe(key, b[string(key)]) {
				t.Fatalf("Get gave %s, want %s", describe(key, value), describe(key, b[string(key)]))
			}
		}
	})
}

func checkScan(t failer, s *store, root chunk.Hash, m model, sel Selector, wanted func([]byte) bool) {
	want := slices.DeleteFunc(m.sorted(), func(c Change) bool { return !wanted(c.Key) })
	must(t, Scan(t.Context(), s, whole(root), sel, func(key, value []byte) error {
		if !wanted(key) {
			return nil
		}
		if len(want) == 0 || !bytes.Equal(key, want[0].Key) || !bytes.Equal(value, want[0].Value) {
			return fmt.Errorf("Scan gave the unexpected entry %s", describe(key, value))
		}
		want = want[1:]
		return nil
	}))
	if len(want) > 0 {
		t.Fatalf("Scan missed %d entries", len(want))
	}
}

func (h history) selector(t *rapid.T) (Selector, func([]byte) bool) {
	var keys Keys
	for _, i := range slices.Sorted(slices.Values(rapid.SliceOfNDistinct(rapid.IntRange(0, len(h.keys)-1), 3, 3, rapid.ID).Draw(t, "selected"))) {
		keys = append(keys, h.keys[i])
	}
	switch rapid.IntRange(0, 3).Draw(t, "selector") {
	case 2:
		spans := Spans{{Lo: keys[0], Hi: keys[1]}, {Lo: keys[2]}}
		return spans, func(key []byte) bool { return spans[0].Contains(key) || spans[1].Contains(key) }
	case 3:
		return keys, keys.has
	}
	return nil, func([]byte) bool { return true }
}

func describe(key []byte, values ...[]byte) string {
	s := string(key[:min(len(key), 5)])
	for _, v := range values {
		if v == nil {
			s += " absent"
		} else {
			s += fmt.Sprintf(" %d:%x", len(v), v[:min(len(v), 5)])
		}
	}
	return s
}

func TestGoldenRoots(t *testing.T) {
	entries := model{"c": {}, "sbig": make([]byte, 3<<20)}
	for i := range 5000 {
		entries[fmt.Sprintf("%c%d", "dst"[i%3], i)] = bytes.Repeat([]byte{byte(i)}, i*i%1500/(1+i%7))
	}
	for bits, want := range map[int]string{
		-1: "4dc76eaec696101d8ccfe4945420f3885a4e010f55541da554d85466b847c291",
		2:  "687770ab63b1beca46bffb8851c64fb34f364c13a846bebaa939ad5b13dab16d",
		9:  "22955e6fed2afe1997537e2cf67420ffffb013a762a8afd4f92f9be573782101",
		24: "04ed699eb4e094a5e06d8da7516e0be0482fce327d44d75369ea25adb6d8a254",
	} {
		if got := (history{bits: bits}).update(t, new(store), chunk.Hash{}, entries); got.String() != want {
			t.Errorf("with %d bits the root is %s, want %s", bits, got, want)
		}
	}
}
