package prolly

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sort"

	"github.com/zeebo/xxh3"

	"tidewater/internal/store/chunk"
)

// failer is what testing.TB and rapid.T have in common.
type failer interface {
	Helper()
	Fatalf(format string, args ...any)
	Context() context.Context
}

func must(t failer, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%v", err)
	}
}

// A store counts its traffic, and refuses a node whose children it lacks.
type store struct {
	chunk.Memory
	traffic
}

type traffic struct {
	gets             int
	read             []chunk.Hash
	puts, leafPuts   int
	leafPutsWithLike int
}

func (s *store) Get(ctx context.Context, hashes []chunk.Hash) ([]chunk.Chunk, error) {
	s.gets++
	s.read = append(s.read, hashes...)
	return s.Memory.Get(ctx, hashes)
}

func (s *store) Put(c, like chunk.Chunk) error {
	if c.Hash == like.Hash {
		return fmt.Errorf("node %s was put though it didn't change", c.Hash.Short())
	}
	s.puts++
	if Kind(c.Data[0]) == Leaf {
		s.leafPuts++
		if like.Data != nil {
			s.leafPutsWithLike++
		}
		return s.Memory.Put(c, like)
	}
	n, err := Decode(c)
	if err != nil {
		return err
	}
	for _, child := range n.Children(Subtree{}) {
		if !s.Has(child.Hash) {
			return fmt.Errorf("node %s was put before its child", c.Hash.Short())
		}
	}
	return s.Memory.Put(c, like)
}

// A model is the entries of a tree, or a batch in which nil removes.
type model map[string][]byte

func (m model) sorted() []Change {
	changes := make([]Change, 0, len(m))
	for _, key := range slices.Sorted(maps.Keys(m)) {
		changes = append(changes, Change{Key: []byte(key), Value: m[key]})
	}
	return changes
}

func (m model) apply(batch model) {
	maps.Copy(m, batch)
	maps.DeleteFunc(m, func(_ string, value []byte) bool { return value == nil })
}

// update takes changes through Plan, BuildSegment and EditTop, as a station does.
func update(t failer, s *store, top chunk.Hash, bits int, changes []Change) chunk.Hash {
	t.Helper()
	var added, removed, touched Keys
	for _, c := range changes {
		touched = append(touched, c.Key)
		if IsAnchor(c.Key, bits) && c.Value != nil {
			added = append(added, c.Key)
		} else if IsAnchor(c.Key, bits) {
			removed = append(removed, c.Key)
		}
	}
	tasks, err := Plan(t.Context(), s, top, added, removed, touched)
	must(t, err)
	var segments []Subtree
	for _, task := range tasks {
		n := 0
		for n < len(changes) && task.Span.Contains(changes[n].Key) {
			n++
		}
		segment, err := BuildSegment(t.Context(), s, s, task.Span, task.Old, Changes(changes[:n]))
		must(t, err)
		changes, segments = changes[n:], append(segments, segment)
		for _, anchor := range task.Drops {
			segments = append(segments, Subtree{Anchor: anchor})
		}
	}
	if len(changes) > 0 {
		t.Fatalf("no task covers key %q", changes[0].Key)
	}
	top, err = EditTop(t.Context(), s, s, top, segments)
	must(t, err)
	return top
}

func plain(t failer, s *store, root chunk.Hash, changes []Change) chunk.Hash {
	t.Helper()
	ref, err := Edit(t.Context(), s, s, root, Changes(changes))
	must(t, err)
	return ref.Hash
}

func whole(root chunk.Hash) []Subtree { return []Subtree{{Hash: root}} }

// rows returns n ascending entries with values of the given size.
func rows(n, size int) []Change {
	changes := make([]Change, n)
	for i := range changes {
		value := make([]byte, size)
		copy(value, binary.BigEndian.AppendUint32(nil, uint32(i)))
		changes[i] = Change{Key: fmt.Appendf(nil, "durn:survey:station:%09d", 2*i), Value: value}
	}
	return changes
}

// between returns a key that falls between key and the next one of rows.
func between(key []byte, rng *rand.Rand) []byte {
	return fmt.Appendf(bytes.Clone(key), ".%d", rng.Uint32())
}

// keyWith extends stem until it has a property.
func keyWith(stem string, property func(key []byte) bool) []byte {
	key := append([]byte(stem), 0, 0, 0, 0)
	for i := uint32(1); !property(key); i++ {
		binary.BigEndian.PutUint32(key[len(stem):], i)
	}
	return key
}

// The rest of this file is a second builder, written from docs/format.md. It
// shares no code with the real one, and works a whole level at a time.

type specEntry struct {
	key, value []byte
	count      uint64
}

func specLevel(kind, level byte, entries []specEntry) (nodes []specEntry) {
	for len(entries) > 0 {
		data := []byte{kind, level}[:min(kind, 2)]
		var prev []byte
		var weight, count uint64
		n := 0
		for ended := false; !ended && n < len(entries); n++ {
			e := entries[n]
			shared := sort.Search(len(prev), func(i int) bool { return !bytes.HasPrefix(e.key, prev[:i+1]) })
			data = binary.AppendUvarint(data, uint64(shared))
			data = append(binary.AppendUvarint(data, uint64(len(e.key)-shared)), e.key[shared:]...)
			data = append(binary.AppendUvarint(data, uint64(len(e.value))), e.value...)
			units := uint64(len(e.key)+len(e.value)) / 1024
			prev, weight, count = e.key, weight+1+units, count+e.count
			u := xxh3.HashSeed(e.key, 256*uint64(kind)+uint64(level)) >> 32
			ended = (kind == 1 || n > 0) && (weight >= 256 || units >= 6 || u*1304>>32 < 2*uint64(n+1)-1+41*units)
		}
		hash := chunk.Sum(data)
		nodes = append(nodes, specEntry{entries[0].key, binary.AppendUvarint(hash[:], count), count})
		entries = entries[n:]
	}
	return nodes
}

// specTree returns the entry that points at the root, and the root's kind.
func specTree(changes []Change) (specEntry, byte) {
	var entries []specEntry
	for _, c := range changes {
		entries = append(entries, specEntry{c.Key, c.Value, 1})
	}
	nodes, kind := specLevel(1, 0, entries), byte(1)
	for level := byte(1); len(nodes) > 1; level++ {
		nodes, kind = specLevel(2, level, nodes), 2
	}
	return nodes[0], kind
}

// specRoot returns the root of sorted entries, as a plain tree if bits < 0.
func specRoot(changes []Change, bits int) chunk.Hash {
	if len(changes) == 0 {
		return chunk.Hash{}
	}
	if bits < 0 {
		root, _ := specTree(changes)
		return chunk.Hash(root.value)
	}
	anchor := func(key []byte) bool { return len(key) > 1 && xxh3.HashSeed(key, 0x616e63686f72) < 1<<(64-bits) }
	var nodes []specEntry
	for len(changes) > 0 {
		n := 1
		for n < len(changes) && !anchor(changes[n].Key) && changes[n].Key[0] == changes[0].Key[0] {
			n++
		}
		root, kind := specTree(changes[:n])
		if !anchor(root.key) {
			root.key = root.key[:1]
		}
		nodes, changes = append(nodes, specEntry{root.key, append(root.value, kind), root.count}), changes[n:]
	}
	for level := byte(1); level == 1 || len(nodes) > 1; level++ {
		nodes = specLevel(3, level, nodes)
	}
	return chunk.Hash(nodes[0].value)
}
