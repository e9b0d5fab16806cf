package prolly

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater/internal/store/chunk"
)

func meanAndP99(counts []int) (mean float64, p99 int) {
	slices.Sort(counts)
	sum := 0
	for _, c := range counts {
		sum += c
	}
	return float64(sum) / float64(len(counts)), counts[len(counts)*99/100]
}

func TestOneEditRewritesAboutOneLeaf(t *testing.T) {
	for _, tree := range []struct{ entries, size int }{{12000, 350}, {3000, 4000}, {600, 16000}} {
		entries, s, rng := rows(tree.entries, tree.size), new(store), rand.New(rand.NewPCG(1, 2))
		root := plain(t, s, chunk.Hash{}, entries)
		for _, edit := range []struct {
			name string
			of   func(key []byte) Change
		}{
			{"insert", func(key []byte) Change { return Change{between(key, rng), make([]byte, tree.size)} }},
			{"delete", func(key []byte) Change { return Change{key, nil} }},
			{"update", func(key []byte) Change { return Change{key, make([]byte, tree.size*(80+rng.IntN(41))/100)} }},
		} {
			var leaves []int
			for range min(1000, tree.entries/6) {
				s.traffic = traffic{}
				plain(t, s, root, []Change{edit.of(entries[1+rng.IntN(len(entries)-1)].Key)})
				leaves = append(leaves, s.leafPuts)
			}
			mean, p99 := meanAndP99(leaves)
			t.Logf("%d-byte values, %s: mean %.3f leaves, p99 %d", tree.size, edit.name, mean, p99)
			if mean > 1.2 || p99 > 3 {
				t.Errorf("%d-byte values, %s: want a mean of at most 1.2 leaves, and a p99 of at most 3", tree.size, edit.name)
			}
		}
	}
}

// nodes returns the hashes of a tree's nodes, and the most on one path.
func nodes(t failer, s *store, root chunk.Hash) (hashes map[chunk.Hash]bool, height int) {
	hashes = map[chunk.Hash]bool{}
	must(t, Walk(t.Context(), s, whole(root), nil, nil, func(sub Subtree, n *Node) error {
		hashes[sub.Hash], height = true, max(height, int(n.level)+1)
		return nil
	}))
	return hashes, height
}

func TestWorkFollowsTheDifference(t *testing.T) {
	entries, s := rows(40000, 8), new(store)
	all, err := BuildSegment(t.Context(), s, s, RangeSpan('d'), nil, Changes(entries))
	must(t, err)
	oldNodes, height := nodes(t, s, all.Hash)
	build := func(span Span, old []Subtree, changes ...Change) Subtree {
		s.traffic = traffic{}
		segment, err := BuildSegment(t.Context(), s, s, span, old, Changes(changes))
		must(t, err)
		return segment
	}
	old, middle := []Subtree{all}, entries[17001]

	build(all.Span, old, Change{middle.Key, []byte("new")})
	if len(s.read) != height || s.puts != height || s.leafPutsWithLike != 1 {
		t.Errorf("an update in a tree of height %d: %+v", height, s.traffic)
	}
	if same := build(all.Span, old, middle); same.Hash != all.Hash || s.puts != 0 {
		t.Errorf("an edit that changed nothing put %d nodes", s.puts)
	}
	left := build(Span{Lo: all.Span.Lo, Hi: middle.Key}, old)
	if len(s.read) > height {
		t.Errorf("cutting off a tail read %d nodes", len(s.read))
	}
	right := build(Span{Lo: middle.Key, Hi: all.Span.Hi}, old)
	if len(s.read) > 3*height {
		t.Errorf("cutting off a head read %d nodes", len(s.read))
	}
	if build(all.Span, []Subtree{left, right}); len(s.read) > 4*height {
		t.Errorf("joining two segments read %d nodes", len(s.read))
	}

	var changes []Change
	for i := 0; i < len(entries); i += 101 {
		changes = append(changes, Change{Key: entries[i].Key})
	}
	edited := build(all.Span, old, changes...)
	newNodes, _ := nodes(t, s, edited.Hash)
	s.traffic = traffic{}
	found := 0
	must(t, Diff(t.Context(), s, old, []Subtree{edited}, nil, func(_, _, _ []byte) error { found++; return nil }))
	if found != len(changes) || s.gets > len(s.read)/8 {
		t.Errorf("Diff found %d of %d changes, reading %d nodes in %d batches", found, len(changes), len(s.read), s.gets)
	}
	for _, h := range s.read {
		if oldNodes[h] && newNodes[h] {
			t.Fatalf("Diff read node %s, which both trees hold", h.Short())
		}
	}
}

func TestPlanReadsAndPlansOnlyWhatChanges(t *testing.T) {
	const bits = 2
	entries, s := rows(12000, 1), new(store)
	top := update(t, s, chunk.Hash{}, bits, entries)
	segments, err := Segments(t.Context(), s, top, nil)
	must(t, err)
	gone, fresh := segments[2000].Anchor, []byte("x1")
	s.traffic = traffic{}
	tasks, err := Plan(t.Context(), s, top, nil, Keys{gone}, Keys{gone, fresh})
	must(t, err)
	if len(tasks) != 2 || len(s.read) > 6 {
		t.Fatalf("Plan made %d tasks from %d nodes", len(tasks), len(s.read))
	}
	join, vacant := tasks[0], tasks[1]
	if !bytes.Equal(join.Span.Lo, segments[1999].Anchor) || !bytes.Equal(join.Span.Hi, segments[2001].Anchor) || len(join.Old) != 2 || len(join.Drops) != 1 {
		t.Errorf("the task for a removed anchor is %+v", join)
	}
	if string(vacant.Span.Lo) != "x" || string(vacant.Span.Hi) != "y" || vacant.Old != nil {
		t.Errorf("the task for a new range is %+v", vacant)
	}
	if _, err := Plan(t.Context(), s, top, Keys{gone}, Keys{gone}, nil); err == nil {
		t.Error("Plan accepted an anchor that was both added and removed")
	}
}

func TestWalkBatchesAndSkips(t *testing.T) {
	s := new(store)
	top := update(t, s, chunk.Hash{}, 10, rows(5000, 1))
	s.traffic = traffic{}
	parents := 0
	must(t, Walk(t.Context(), s, whole(top), nil, nil, func(_ Subtree, n *Node) error {
		if n.Kind() != Leaf {
			parents++
		}
		return nil
	}))
	if s.gets != parents+1 {
		t.Errorf("Walk asked %d times for the children of %d nodes", s.gets, parents)
	}

	s.traffic = traffic{}
	notLeaf := func(sub Subtree) bool { return sub.Kind != Leaf }
	must(t, Walk(t.Context(), s, whole(top), nil, notLeaf, func(Subtree, *Node) error { return nil }))
	if len(s.read) != parents {
		t.Errorf("Walk read %d nodes, though only %d aren't leaves", len(s.read), parents)
	}

	s.traffic = traffic{}
	must(t, Walk(t.Context(), s, whole(top), nil, nil, func(Subtree, *Node) error { return SkipChildren }))
	if len(s.read) != 1 {
		t.Errorf("Walk read %d nodes after SkipChildren", len(s.read))
	}
}

// brokenSink fails its nth Put.
type brokenSink struct{ n int }

var errBroken = errors.New("broken sink")

func (b *brokenSink) Put(_, _ chunk.Chunk) error {
	if b.n--; b.n == 0 {
		return errBroken
	}
	return nil
}

func TestEveryFailedReadOrWriteIsReported(t *testing.T) {
	entries, s := rows(3000, 1), new(store)
	root := plain(t, s, chunk.Hash{}, entries)
	changes := []Change{{Key: entries[5].Key}, {entries[1500].Key, []byte("new")}, {[]byte("z"), []byte{}}}
	s.traffic = traffic{}
	plain(t, s, root, changes)
	needed, puts := s.read, s.puts
	for n := 1; n <= puts; n++ {
		if _, err := Edit(t.Context(), s, &brokenSink{n}, root, Changes(changes)); !errors.Is(err, errBroken) {
			t.Errorf("with Put %d failing, Edit returned %v", n, err)
		}
	}
	chunks, err := s.Memory.Get(t.Context(), needed)
	must(t, err)
	for i, lost := range chunks {
		var partial chunk.Memory
		for _, c := range slices.Delete(slices.Clone(chunks), i, i+1) {
			must(t, partial.Put(c, chunk.Chunk{}))
		}
		var missing *chunk.MissingError
		if _, err := Edit(t.Context(), &partial, discard{}, root, Changes(changes)); !errors.As(err, &missing) || missing.Hashes[0] != lost.Hash {
			t.Errorf("without node %s, Edit returned %v", lost.Hash.Short(), err)
		}
	}
}

type sinkFunc func(c, like chunk.Chunk) error

func (f sinkFunc) Put(c, like chunk.Chunk) error { return f(c, like) }

func TestALeafMadeOfTwoIsLikeTheOneThatGaveMore(t *testing.T) {
	s, entries := new(store), model{}
	for i := range 3000 {
		entries[fmt.Sprintf("k%05d", i)] = []byte("value")
	}
	tree, err := Edit(t.Context(), s, s, chunk.Hash{}, Changes(entries.sorted()))
	must(t, err)
	leafOf := map[string]chunk.Hash{}
	var lasts [][]byte
	must(t, Walk(t.Context(), s, []Subtree{{Hash: tree.Hash}}, nil, nil, func(self Subtree, n *Node) error {
		if n.Kind() == Leaf {
			for i := range n.Len() {
				leafOf[string(n.Key(i))] = self.Hash
			}
			lasts = append(lasts, bytes.Clone(n.Key(n.Len()-1)))
		}
		return nil
	}))
	mixed := 0
	check := sinkFunc(func(c, like chunk.Chunk) error {
		n, err := Decode(c)
		if err != nil || n.Kind() != Leaf {
			return err
		}
		given := map[chunk.Hash]int{}
		for i := range n.Len() {
			given[leafOf[string(n.Key(i))]]++
		}
		if len(given) == 2 {
			// The removed key counts for the leaf that had it.
			if mixed++; 2*(given[like.Hash]+1) < n.Len() {
				t.Errorf("a leaf of %d entries is like one that gave %d", n.Len(), given[like.Hash])
			}
		}
		return nil
	})
	for _, key := range lasts {
		_, err := Edit(t.Context(), s, check, tree.Hash, Changes([]Change{{Key: key}}))
		must(t, err)
	}
	if mixed == 0 {
		t.Error("no boundary moved")
	}
}
