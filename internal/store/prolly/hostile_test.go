package prolly

import (
	"bytes"
	"errors"
	"math"
	"testing"

	"tidewater/internal/store/chunk"
	"tidewater/test/corpus"
)

// A forger stores nodes without regard for the rules.
type forger struct{ chunk.Memory }

func (f *forger) node(kind Kind, level uint8, entries ...Change) chunk.Hash {
	data := appendHeader(nil, kind, level)
	var prev []byte
	for _, e := range entries {
		data, prev = appendRow(data, prev, e.Key, e.Value), e.Key
	}
	c := chunk.New(data)
	_ = f.Put(c, chunk.Chunk{}) // Memory never fails
	return c.Hash
}

func (f *forger) leaf(keys ...string) chunk.Hash {
	var entries []Change
	for _, key := range keys {
		entries = append(entries, Change{Key: []byte(key)})
	}
	return f.node(Leaf, 0, entries...)
}

func to(key string, h chunk.Hash, count uint64, kind Kind) Change {
	return Change{[]byte(key), pointer{h, count, kind}.append(nil)}
}

func TestMalformedTreesGiveErrors(t *testing.T) {
	f := new(forger)
	ab := f.leaf("a", "b")
	// Both entries of each level point at one node: 2^60 paths to a leaf.
	bomb := f.leaf("a")
	for level := range uint8(60) {
		bomb = f.node(Inner, level+1, to("a", bomb, 1<<level, Unknown), to("b", bomb, 1<<level, Unknown))
	}
	for name, root := range map[string]chunk.Hash{
		"wrong count":         f.node(Inner, 1, to("a", ab, 3, Unknown)),
		"zero count":          f.node(Inner, 1, to("a", ab, 0, Unknown)),
		"overflowing count":   f.node(Inner, 1, to("a", ab, 2, Unknown), to("c", ab, math.MaxUint64, Unknown)),
		"leaf too high":       f.node(Inner, 2, to("a", ab, 2, Unknown)),
		"inner for a leaf":    f.node(Inner, 1, to("a", f.node(Inner, 1, to("a", ab, 2, Unknown)), 2, Unknown)),
		"level doesn't fall":  f.node(Inner, 2, to("a", f.node(Inner, 2, to("a", ab, 2, Unknown)), 2, Unknown)),
		"too deep":            f.node(Inner, maxLevel+1, to("a", ab, 2, Unknown)),
		"key before its span": f.node(Inner, 1, to("aa", ab, 2, Unknown)),
		"key after its span":  f.node(Inner, 1, to("a", ab, 2, Unknown), to("b", f.leaf("b"), 1, Unknown)),
		"key of other range":  f.node(Top, 1, to("a", ab, 2, Leaf)),
		"top in a segment":    f.node(Top, 1, to("a", f.node(Top, 1, to("a", f.leaf("a"), 1, Leaf)), 1, Inner)),
		"keys out of order":   f.leaf("b", "a"),
		"empty key":           f.leaf(""),
		"no entries":          f.leaf(),
		"too many entries":    f.node(Leaf, 0, rows(maxWeight+1, 0)...),
		"shared children":     bomb,
	} {
		ctx := t.Context()
		_, editErr := Edit(ctx, f, discard{}, root, Changes([]Change{{Key: []byte("aa")}, {Key: []byte("b")}}))
		for call, err := range map[string]error{
			"Scan":  Scan(ctx, f, whole(root), nil, func(_, _ []byte) error { return nil }),
			"Diff":  Diff(ctx, f, whole(root), nil, nil, func(_, _, _ []byte) error { return nil }),
			"Check": Check(ctx, f, Subtree{Hash: root}, -1),
			"Edit":  editErr,
		} {
			if !errors.Is(err, ErrMalformed) {
				t.Errorf("%s: %s returned %v", name, call, err)
			}
		}
	}
}

func TestCheckFindsTreesThatAreNotCanonical(t *testing.T) {
	const bits = 8
	f := new(forger)
	anchor := string(keyWith("d5", func(key []byte) bool { return IsAnchor(key, bits) }))
	ender := string(keyWith("d1", func(key []byte) bool { return leafDraw(key) == 0 }))
	d1, d2, anchored := f.leaf("d1"), f.leaf("d2"), f.leaf(anchor)
	top := func(segments ...Change) chunk.Hash { return f.node(Top, 1, segments...) }
	good := top(to("d", d1, 1, Leaf), to(anchor, anchored, 1, Leaf))
	must(t, Check(t.Context(), f, Subtree{Hash: good}, bits))

	for name, root := range map[string]chunk.Hash{
		"no top node":           d1,
		"leaf ends early":       top(to("d", f.node(Inner, 1, to("d1", d1, 1, Unknown), to("d2", d2, 1, Unknown)), 2, Inner)),
		"leaf ends late":        top(to("d", f.leaf(ender, "d2"), 2, Leaf)),
		"root has one child":    top(to("d", f.node(Inner, 1, to("d1", d1, 1, Unknown)), 1, Inner)),
		"top has one child":     f.node(Top, 2, to("d", good, 2, Unknown)),
		"anchor inside":         top(to("d", f.leaf("d1", anchor), 2, Leaf)),
		"anchor under implicit": top(to("d", anchored, 1, Leaf)),
		"false anchor":          top(to("d1", d1, 1, Leaf)),
		"absent anchor":         top(to(anchor, f.leaf("d6"), 1, Leaf)),
	} {
		must(t, Scan(t.Context(), f, whole(root), nil, func(_, _ []byte) error { return nil }))
		if err := Check(t.Context(), f, Subtree{Hash: root}, bits); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: Check returned %v", name, err)
		}
	}
}

func TestBadEditsAreRefused(t *testing.T) {
	for _, keys := range [][]string{{"d2", "d1"}, {"d1", "d1"}, {"c"}, {"d1", "e"}, {""}} {
		var changes []Change
		for _, key := range keys {
			changes = append(changes, Change{[]byte(key), []byte{}})
		}
		if _, err := BuildSegment(t.Context(), new(store), discard{}, RangeSpan('d'), nil, Changes(changes)); err == nil {
			t.Errorf("BuildSegment accepted the keys %q", keys)
		}
	}
}

// Whatever decodes must be the only encoding of its entries.
func FuzzDecode(f *testing.F) {
	seeds := new(forger)
	leaf := seeds.node(Leaf, 0, rows(3, 2)...)
	chunks, err := seeds.Get(f.Context(), []chunk.Hash{
		leaf,
		seeds.node(Inner, 1, to("d", leaf, 3, Unknown), to("da", leaf, 300, Unknown)),
		seeds.node(Top, 1, to("d", leaf, 3, Leaf), to("\xff", leaf, 3, Inner)),
	})
	must(f, err)
	for _, c := range chunks {
		corpus.Add(f, c.Data)
	}
	corpus.Add(f, []byte{1, 0, 1, 'a', 0, 0, 2, 'a', 'b', 0}) // shares less than it could
	corpus.Add(f, []byte{1, 0x80, 0, 1, 'a', 0})              // a padded number
	f.Fuzz(func(t *testing.T, data []byte) {
		c := chunk.New(data)
		n, err := Decode(c)
		if err != nil {
			return
		}
		var keys, values [][]byte
		for i := range n.Len() {
			if i > 0 && bytes.Compare(keys[i-1], n.Key(i)) >= 0 || len(n.Key(i)) == 0 || n.Value(i) == nil {
				t.Fatalf("entry %d is out of order, or lacks a key or value", i)
			}
			keys, values = append(keys, n.Key(i)), append(values, n.Value(i))
		}
		again := append(appendHeader(nil, n.kind, n.level), EncodeLeaf(keys, values).Data[1:]...)
		if !bytes.Equal(again, data) {
			t.Fatalf("%x decodes, but its entries encode as %x", data, again)
		}
		for _, child := range n.Children(Subtree{Hash: c.Hash}) {
			if child.Kind == Unknown || child.Count == 0 || !child.Span.Contains(child.Span.Lo) {
				t.Fatalf("bad child %+v", child)
			}
		}
	})
}
