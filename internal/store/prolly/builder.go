package prolly

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"tidewater/internal/store/chunk"
)

// A builder turns ascending entries into a tree, holding one unfinished node
// for each level. Children reach the sink before their parents.
//
// Tiers count from the builder's own bottom: tier 0 is the leaves of a segment
// or plain tree, or the level of top nodes that lists segments.
type builder struct {
	sink   chunk.Sink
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
	child                chunk.Hash  // in its entry, if it has only one and is above tier 0
	like                 chunk.Chunk // the old node that this one replaces, if any
	latest               chunk.Hash  // the old node that last gave it entries
	fromLike, fromLatest int         // how many each has given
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
		header := appendHeader(nil, kind, level)
		b.drafts = append(b.drafts, &draft{gauge: newGauge(kind, level), data: header, header: len(header)})
	}
	return b.drafts[tier]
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
func (b *builder) add(key, value []byte) error { return b.addAt(0, key, value, b.countOf(0, value)) }

// addNode lists a finished node of the given tier in the tier above.
func (b *builder) addNode(tier int, r Ref) error {
	var buf [48]byte
	b.draft(tier + 1).child = r.Hash
	return b.addAt(tier+1, r.Key, pointer{hash: r.Hash, count: r.Count}.append(buf[:0]), r.Count)
}

func (b *builder) addAt(tier int, key, value []byte, count uint64) error {
	d := b.draft(tier)
	if d.entries == 0 {
		d.first, d.last = append(d.first[:0], key...), d.last[:0]
	}
	d.data = appendRow(d.data, d.last, key, value)
	d.last = append(d.last[:0], key...)
	if d.count += count; d.count < count {
		return errOverflow
	}
	if d.add(key, len(value)) {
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
		if d.take(n, 1); tier > 0 {
			d.child = chunk.Hash(n.Value(i))
		}
		if err := b.addAt(tier, n.Key(i), n.Value(i), b.countOf(tier, n.Value(i))); err != nil {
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
	c := d.like
	if !bytes.Equal(d.data, c.Data) {
		c = chunk.NewLike(d.data, d.like)
		if err := b.sink.Put(c, d.like); err != nil {
			return err
		}
	}
	ref := Ref{Key: d.first, Hash: c.Hash, Count: d.count}
	d.reset()
	d.data, d.count = d.data[:d.header], 0
	d.like, d.fromLike, d.fromLatest = chunk.Chunk{}, 0, 0
	return b.addNode(tier, ref)
}

// finish ends every tier up to the first that has a single node: the root.
func (b *builder) finish() (Ref, Kind, error) {
	for tier := 0; tier < len(b.drafts); tier++ {
		d := b.drafts[tier]
		if tier > 0 && d.entries == 1 && b.idleAbove(tier) {
			kind, _ := b.shape(tier - 1)
			return Ref{Key: d.first, Hash: d.child, Count: d.count}, kind, nil
		}
		if d.entries > 0 {
			if err := b.cut(tier); err != nil {
				return Ref{}, Unknown, err
			}
		}
	}
	return Ref{}, Unknown, nil
}

func (b *builder) idleAbove(tier int) bool {
	for _, d := range b.drafts[tier+1:] {
		if d.entries > 0 {
			return false
		}
	}
	return true
}
