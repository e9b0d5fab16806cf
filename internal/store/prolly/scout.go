package prolly

import (
	"bytes"
	"sort"

	"tidewater/internal/store/chunk"
)

// A Scout goes down some old segments ahead of their edits, a level at a time, so that the nodes of each level are read
// together. It only ever saves time, and leaves a node that is missing or malformed for the editor to find.
type Scout struct {
	ahead       *chunk.ReadAhead
	level, next []target
	hashes      []chunk.Hash
	node        Node
}

// A target is a node, and the keys that fall in it.
type target struct {
	hash chunk.Hash
	leaf bool
	keys [][]byte
}

// Scouted is Edits whose old nodes a Scout reads.
type Scouted interface {
	Edits
	// Scout may return nil.
	Scout() *Scout
}

// NewScout returns a scout of segments in a store, which must be closed.
func NewScout(store *chunk.Store) *Scout { return &Scout{ahead: store.NewReadAhead()} }

// Close ends the use of s.
func (s *Scout) Close() { s.ahead.Close() }

// Add names keys that will be edited after those of earlier calls, and the segments that they fall in. Both ascend.
// The keys must stay as they are until Run.
func (s *Scout) Add(old []Subtree, keys [][]byte) {
	for i := range old {
		n := len(keys)
		if i+1 < len(old) {
			n = countBelow(keys, old[i+1].Span.Lo)
		}
		if n > 0 && !old[i].Hash.IsZero() {
			s.level = append(s.level, target{old[i].Hash, old[i].Kind == Leaf, keys[:n]})
		}
		keys = keys[n:]
	}
}

func countBelow(keys [][]byte, limit []byte) int {
	return sort.Search(len(keys), func(i int) bool { return bytes.Compare(keys[i], limit) >= 0 })
}

// Run reads the inner nodes for the keys that were added since the last call, and starts to read their leaves.
func (s *Scout) Run() {
	for depth := 0; depth < maxLevel && s.expect(false); depth++ {
		s.next = s.next[:0]
		for _, t := range s.level {
			s.descend(t)
		}
		s.level, s.next = s.next, s.level
	}
	s.ahead.Forget()
	s.expect(true)
	s.level = s.level[:0]
}

// expect announces the level's leaves, or else its other nodes, and reports whether it has any.
func (s *Scout) expect(leaves bool) bool {
	s.hashes = s.hashes[:0]
	for _, t := range s.level {
		if t.leaf == leaves {
			s.hashes = append(s.hashes, t.hash)
		}
	}
	if len(s.hashes) > 0 {
		s.ahead.Expect(s.hashes)
	}
	return len(s.hashes) > 0
}

// descend adds to the next level the children of t that its keys fall in, or a leaf itself.
func (s *Scout) descend(t target) {
	if t.leaf {
		s.next = append(s.next, t)
		return
	}
	n := &s.node
	if c, ok := s.ahead.Keep(t.hash); !ok || n.decode(c) != nil || n.kind != Inner {
		return
	}
	for keys := t.keys; len(keys) > 0; {
		i, found := n.Search(keys[0])
		if !found {
			i = max(i-1, 0)
		}
		under := len(keys)
		if i+1 < n.Len() {
			under = countBelow(keys, n.Key(i+1))
		}
		s.next, keys = append(s.next, target{chunk.Hash(n.Value(i)), n.level == 1, keys[:under]}), keys[under:]
	}
}
