package prolly

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"tidewater/internal/store/chunk"
)

// A builder turns ascending entries into a tree, holding one unfinished node
// for each level. Children reach the sink before their parents.
//
// Tiers count from the builder's own bottom: tier 0 is the leaves of a segment
// or plain tree, or the level of top nodes that lists segments.
type builder struct {
	chunks *chunk.Rewriter
	top    bool
	drafts []*draft // by tier
}

// A draft is the unfinished node of one tier.
type draft struct {
	gauge
	data                 []byte // the encoding so far
	header               int
	first, last          []byte // keys
	count                uint64
	valueAt              int          // of the entry that was last encoded
	holes                []chunk.Hole // in data, for children whose hashes were not known yet. No boundary depends on a hash.
	like                 chunk.Chunk  // the old node that this one replaces, if any
	latest               chunk.Hash   // the old node that last gave it entries
	fromLike, fromLatest int          // how many each has given
}

// take notes that the next entries come from an old node. Where a boundary has moved
// there are two such nodes, and a delta is smaller on the one that gives more.
func (d *draft) take(old *Node, entries int) {
	if d.latest != old.chunk.Hash {
		d.latest, d.fromLatest = old.chunk.Hash, 0
	}
	if d.fromLatest += entries; d.fromLatest >= d.fromLike {
		d.like, d.fromLike = old.chunk, d.fromLatest
	}
}

// shape returns the kind and level of the nodes in a tier.
func (b *builder) shape(tier int) (Kind, uint8) {
	switch {
	case b.top:
		return Top, uint8(tier + 1)
	case tier > 0:
		return Inner, uint8(tier)
	}
	return Leaf, 0
}

func (b *builder) tierOf(n *Node) int {
	if b.top {
		return int(n.level) - 1
	}
	return int(n.level)
}

func (b *builder) draft(tier int) *draft {
	for len(b.drafts) <= tier {
		kind, level := b.shape(len(b.drafts))
		d := drafts.Get().(*draft)
		header := appendHeader(d.data[:0], kind, level)
		*d = draft{gauge: newGauge(kind, level), data: header, header: len(header), last: d.last, holes: d.holes[:0]}
		b.drafts = append(b.drafts, d)
	}
	return b.drafts[tier]
}

// Most segments of a sparse build have only a few nodes to rewrite, so new memory for each would cost as much as those.
var drafts = sync.Pool{New: func() any { return new(draft) }}

// close ends the use of b. It fails if an old node has proved wrong since the last call.
func (b *builder) close() error {
	for _, d := range b.drafts {
		if d.like = (chunk.Chunk{}); cap(d.data) <= 1<<20 {
			drafts.Put(d)
		}
	}
	return b.chunks.Close()
}

// idle reports whether no entry waits in the lowest tiers.
func (b *builder) idle(tiers int) bool {
	for _, d := range b.drafts[:min(tiers, len(b.drafts))] {
		if d.entries > 0 {
			return false
		}
	}
	return true
}

// forget stops using an old node as any draft's like.
func (b *builder) forget(old chunk.Hash) {
	for _, d := range b.drafts {
		if d.like.Hash == old {
			d.like, d.fromLike = chunk.Chunk{}, 0
		}
	}
}

// countOf returns how many leaf entries a value in a tier stands for.
func (b *builder) countOf(tier int, value []byte) uint64 {
	if tier == 0 && !b.top {
		return 1
	}
	count, _ := binary.Uvarint(value[min(len(value), len(chunk.Hash{})):])
	return count
}

// add appends an entry to tier 0.
func (b *builder) add(key, value []byte) error {
	b.draft(0).encode(key, value)
	return b.count(0, key, len(value), b.countOf(0, value))
}

// addNode lists a finished node of the given tier in the tier above.
func (b *builder) addNode(tier int, key []byte, hash *chunk.Hash, count uint64) error {
	var buf [48]byte
	d, value := b.draft(tier+1), pointer{hash: *hash, count: count}.append(buf[:0])
	if d.encode(key, value); hash.IsZero() {
		d.holes = append(d.holes, chunk.Hole{At: d.valueAt, Hash: hash})
	}
	return b.count(tier+1, key, len(value), count)
}

func (d *draft) encode(key, value []byte) {
	if d.entries == 0 {
		d.first, d.last = append(d.first[:0], key...), d.last[:0]
	}
	d.data = appendRow(d.data, d.last, key, value)
	d.last, d.valueAt = append(d.last[:0], key...), len(d.data)-len(value)
}

// count takes note of the entry that was just encoded, and ends its node if that is due.
func (b *builder) count(tier int, key []byte, valueLen int, count uint64) error {
	d := b.drafts[tier]
	if d.count += count; d.count < count {
		return errOverflow
	}
	if d.add(key, valueLen) {
		return b.cut(tier)
	}
	return nil
}

// splice appends entries [i, j) of an old node to its tier, for which the tiers below must be idle.
// Only a row that follows a different key than it did is encoded again; the rest are copied.
func (b *builder) splice(n *Node, i, j int) error {
	tier := b.tierOf(n)
	d := b.draft(tier)
	for i < j {
		d.take(n, 1)
		d.encode(n.Key(i), n.Value(i))
		if err := b.count(tier, n.Key(i), len(n.Value(i)), b.countOf(tier, n.Value(i))); err != nil {
			return err
		}
		if i++; d.entries == 0 {
			continue
		}
		from, ended, count := i, false, uint64(0) // one node's counts don't overflow
		for ; i < j && !ended; i++ {
			value := n.Value(i)
			ended, count = d.add(n.Key(i), len(value)), count+b.countOf(tier, value)
		}
		if d.count += count; d.count < count {
			return errOverflow
		}
		d.data = append(d.data, n.chunk.Data[n.rows[from-1].end:n.rows[i-1].end]...)
		d.last = append(d.last[:0], n.Key(i-1)...)
		d.take(n, i-from)
		if ended {
			if err := b.cut(tier); err != nil {
				return err
			}
		}
	}
	return nil
}

var errOverflow = fmt.Errorf("%w: its counts overflow", ErrMalformed)

// cut finishes a tier's draft. A node equal to the one it replaces is neither
// hashed nor stored.
func (b *builder) cut(tier int) error {
	if _, level := b.shape(tier); level > maxLevel {
		return errors.New("the tree would be too deep: an old node claims an impossible level")
	}
	d := b.drafts[tier]
	hash, err := b.chunks.Put(chunk.Draft{Data: d.data, Holes: d.holes, Like: d.like})
	if err != nil {
		return err
	}
	count := d.count
	d.reset()
	d.data, d.holes, d.count = d.data[:d.header], d.holes[:0], 0
	d.like, d.fromLike, d.fromLatest = chunk.Chunk{}, 0, 0
	return b.addNode(tier, d.first, hash, count)
}

// finish ends every tier up to the first that has a single node: the root.
func (b *builder) finish() (Ref, Kind, error) {
	for tier := 0; tier < len(b.drafts); tier++ {
		d := b.drafts[tier]
		if tier > 0 && d.entries == 1 && b.idleAbove(tier) {
			kind, _ := b.shape(tier - 1)
			err := b.chunks.Flush()
			return Ref{Key: d.first, Hash: d.onlyChild(), Count: d.count}, kind, err
		}
		if d.entries > 0 {
			if err := b.cut(tier); err != nil {
				return Ref{}, Unknown, err
			}
		}
	}
	return Ref{}, Unknown, b.chunks.Flush()
}

func (d *draft) onlyChild() chunk.Hash {
	if len(d.holes) > 0 {
		return *d.holes[0].Hash
	}
	return chunk.Hash(d.data[d.valueAt:])
}

func (b *builder) idleAbove(tier int) bool {
	for _, d := range b.drafts[tier+1:] {
		if d.entries > 0 {
			return false
		}
	}
	return true
}
