package prolly

import (
	"bytes"
	"encoding/binary"
	"sort"

	"tidewater/internal/base/wire"
	"tidewater/internal/store/chunk"
)

// A Node is a decoded chunk with at least one entry. The slices that it
// returns must not be modified, and never go stale.
type Node struct {
	chunk chunk.Chunk
	kind  Kind
	level uint8
	count uint64
	keys  []byte // every key in full, end to end
	rows  []row
}

// maxNodeSize keeps the sum of two offsets within 32 bits. No store takes a chunk so large.
const maxNodeSize = 1 << 29

// A row locates one entry. Its encoding starts where the row before it ends.
type row struct {
	keyStart, keyEnd uint32 // in Node.keys
	valueStart, end  uint32 // in the chunk
}

// Decode parses a node, and rejects any encoding but the canonical one. It
// doesn't check where the node ends; Check does.
func Decode(c chunk.Chunk) (*Node, error) {
	keyBytes := len(c.Data) / 6
	if len(c.Data) > 0 && Kind(c.Data[0]) != Leaf {
		keyBytes = len(c.Data) * 3 / 4
	}
	n := &Node{keys: make([]byte, 0, min(keyBytes, 4096)), rows: make([]row, 0, 48)}
	if err := n.decode(c); err != nil {
		return nil, err
	}
	return n, nil
}

// Reset is Decode into a node that is no longer needed.
func (n *Node) Reset(c chunk.Chunk) error { return n.decode(c) }

// decode makes n the node in c, reusing its memory.
func (n *Node) decode(c chunk.Chunk) error {
	*n = Node{chunk: c, keys: n.keys[:0], rows: n.rows[:0]}
	r := wire.NewReader(c.Data)
	switch n.kind = Kind(r.Byte()); n.kind {
	case Leaf:
	case Inner, Top:
		if n.level = r.Byte(); n.level == 0 || n.level > maxLevel {
			return malformed(c.Hash, "claims level %d", n.level)
		}
	default:
		return malformed(c.Hash, "is of no known kind")
	}
	if r.Len() == 0 || len(c.Data) > maxNodeSize {
		return malformed(c.Hash, "is empty or far too large")
	}
	if err := n.decodeRows(len(c.Data) - r.Len()); err != nil {
		return err
	}
	return n.sumCounts()
}

// decodeRows parses the chunk from offset at. It is the inner loop of every
// read and rewrite, so it keeps offsets in registers and not in a wire.Reader.
func (n *Node) decodeRows(at int) error {
	data, keys, rows := n.chunk.Data, n.keys, n.rows
	g := newGauge(n.kind, n.level) // the weight cap also bounds how far front coding can expand
	for start := 0; at < len(data); {
		if g.full() {
			return malformed(n.chunk.Hash, "has too many entries")
		}
		prev := keys[start:]
		shared, suffixLen, suffixAt := int(data[at]), int(data[min(at+1, len(data)-1)]), at+2
		if shared|suffixLen >= 0x80 {
			shared, suffixAt = lengthAt(data, at)
			suffixLen, suffixAt = lengthAt(data, suffixAt)
		}
		valueLen, valueAt := lengthAt(data, suffixAt+suffixLen)
		if at = valueAt + valueLen; at > len(data) || !follows(prev, shared, data[suffixAt:suffixAt+suffixLen]) {
			return malformed(n.chunk.Hash, "has a bad row %d", len(rows))
		}
		start = len(keys)
		keys = append(append(keys, prev[:shared]...), data[suffixAt:suffixAt+suffixLen]...)
		rows = append(rows, row{uint32(start), uint32(len(keys)), uint32(valueAt), uint32(at)})
		g.grow(shared + suffixLen + valueLen)
	}
	n.keys, n.rows = keys, rows
	return nil
}

// lengthAt reads the shortest-form uvarint at data[at:], for a caller that checks
// it against the size of data. If there is none, next lies past the end.
func lengthAt(data []byte, at int) (length, next int) {
	if at < len(data) && data[at] < 0x80 {
		return int(data[at]), at + 1
	}
	if at+1 < len(data) && data[at+1]-1 < 0x7f { // as a record's is
		return int(data[at]&0x7f) | int(data[at+1])<<7, at + 2
	}
	v, size := binary.Uvarint(data[min(at, len(data)):])
	if size <= 0 || data[at+size-1] == 0 || v > uint64(len(data)) {
		return 0, len(data) + 1
	}
	return int(v), at + size
}

// follows reports whether a front-coded key is greater than prev, and shares
// all that it can with it.
func follows(prev []byte, shared int, suffix []byte) bool {
	if len(suffix) == 0 || shared > len(prev) {
		return false
	}
	return shared == len(prev) || suffix[0] > prev[shared]
}

func (n *Node) sumCounts() error {
	if n.kind == Leaf {
		n.count = uint64(n.Len())
		return nil
	}
	for i := range n.rows {
		p, ok := parsePointer(n.Value(i), n.listsSegments())
		if !ok || n.count+p.count < n.count {
			return malformed(n.chunk.Hash, "has a bad pointer in row %d", i)
		}
		n.count += p.count
	}
	return nil
}

// Chunk returns the bytes that n was decoded from.
func (n *Node) Chunk() chunk.Chunk { return n.chunk }

// Kind is never Unknown.
func (n *Node) Kind() Kind { return n.kind }

// Level is zero for a leaf, and one for a top node that lists segments.
func (n *Node) Level() uint8 { return n.level }

// Count is the number of entries in the leaves at or under n.
func (n *Node) Count() uint64 { return n.count }

// Len is the number of n's own entries.
func (n *Node) Len() int { return len(n.rows) }

// Key returns the key of entry i. Above the leaves it is a child's first key,
// or a segment's anchor.
func (n *Node) Key(i int) []byte {
	r := &n.rows[i]
	return n.keys[r.keyStart:r.keyEnd:r.keyEnd]
}

// Value returns the value of entry i.
func (n *Node) Value(i int) []byte {
	r := &n.rows[i]
	return n.chunk.Data[r.valueStart:r.end:r.end]
}

// Search returns the first entry whose key is not less than key, or Len, and
// whether its key is that one.
func (n *Node) Search(key []byte) (i int, found bool) {
	i = sort.Search(n.Len(), func(i int) bool { return bytes.Compare(n.Key(i), key) >= 0 })
	return i, i < n.Len() && bytes.Equal(n.Key(i), key)
}

// Children describes the nodes under n, which self describes. A leaf has none.
func (n *Node) Children(self Subtree) []Subtree {
	if n.kind == Leaf {
		return nil
	}
	children := make([]Subtree, n.Len())
	for i := range children {
		children[i] = n.child(&self, i)
	}
	return children
}

// Child is one of Children.
func (n *Node) Child(self Subtree, i int) Subtree { return n.child(&self, i) }

func (n *Node) child(self *Subtree, i int) Subtree {
	p, _ := parsePointer(n.Value(i), n.listsSegments()) // decode has checked it
	s := Subtree{Hash: p.hash, Count: p.count, Span: n.childSpan(self, i), Anchor: self.Anchor, Kind: n.kind, Level: n.level - 1}
	switch {
	case n.listsSegments():
		s.Kind, s.Anchor = p.kind, s.Span.Lo
		if len(s.Span.Hi) == 0 || s.Span.Hi[0] != s.Anchor[0] {
			s.Span.Hi = lower(s.Span.Hi, RangeSpan(s.Anchor[0]).Hi)
		}
	case s.Level == 0:
		s.Kind = Leaf
	}
	return s
}

// childSpan runs from entry i's key to the next entry's, in this node or beyond.
func (n *Node) childSpan(self *Subtree, i int) Span {
	if i+1 < n.Len() {
		return Span{Lo: n.Key(i), Hi: n.Key(i + 1)}
	}
	return Span{Lo: n.Key(i), Hi: self.Span.Hi}
}

func (n *Node) listsSegments() bool { return n.kind == Top && n.level == 1 }

// ListsSegments reports whether a chunk is one of the lowest nodes of a top tree.
func ListsSegments(c chunk.Chunk) bool { return bytes.HasPrefix(c.Data, []byte{byte(Top), 1}) }

// A pointer is the value of an entry above the leaves.
type pointer struct {
	hash  chunk.Hash
	count uint64
	kind  Kind // of a segment's root; Unknown, and not stored, in other pointers
}

func (p pointer) append(dst []byte) []byte {
	dst = binary.AppendUvarint(append(dst, p.hash[:]...), p.count)
	if p.kind != Unknown {
		dst = append(dst, byte(p.kind))
	}
	return dst
}

func parsePointer(b []byte, toSegment bool) (p pointer, ok bool) {
	r := wire.NewReader(b)
	r.Fill(p.hash[:])
	p.count = r.Uvarint()
	if toSegment {
		if p.kind = Kind(r.Byte()); p.kind != Leaf && p.kind != Inner {
			return p, false
		}
	}
	return p, r.Close() == nil && p.count > 0 && !p.hash.IsZero()
}

// EncodeLeaf returns the leaf with these entries. Given the keys and values of
// a decoded leaf, it gives back the same chunk.
func EncodeLeaf(keys, values [][]byte) chunk.Chunk { return chunk.New(LeafBytes(keys, values)) }

// LeafBytes is EncodeLeaf without the hash.
func LeafBytes(keys, values [][]byte) []byte {
	size := 1
	for i := range keys {
		size += len(keys[i]) + len(values[i]) + 4
	}
	data := appendHeader(make([]byte, 0, size), Leaf, 0)
	var prev []byte
	for i, key := range keys {
		data, prev = appendRow(data, prev, key, values[i]), key
	}
	return data
}

// EncodeInner returns the node of a segment that lists these children.
func EncodeInner(level uint8, children []Ref) chunk.Chunk {
	data := appendHeader(nil, Inner, level)
	var prev, value []byte
	for _, c := range children {
		value = pointer{hash: c.Hash, count: c.Count}.append(value[:0])
		data, prev = appendRow(data, prev, c.Key, value), c.Key
	}
	return chunk.New(data)
}

func appendHeader(dst []byte, kind Kind, level uint8) []byte {
	if kind == Leaf {
		return append(dst, byte(kind))
	}
	return append(dst, byte(kind), level)
}

func appendRow(dst, prev, key, value []byte) []byte {
	shared := wire.CommonPrefix(prev, key)
	dst = binary.AppendUvarint(dst, uint64(shared))
	return wire.AppendBytes(wire.AppendBytes(dst, key[shared:]), value)
}
