package recipe

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"

	"tidewater/internal/base/wire"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

// maxRows is more than any node has.
const maxRows = 1024

var errAstray = errors.New("the recipe does not lead to the segment")

// A Builder follows the recipe of one segment.
type Builder struct {
	ctx     context.Context
	store   *chunk.Store
	segment prolly.Subtree
	old     *catalogue
	own     *extsort.Iter

	at      cursor
	oldNode *prolly.Node // the leaf at the cursor, once it is read
	stack   []prolly.Ref
	// What a recipe can make this peer store is bounded by the segment's true size.
	entriesLeft, nodesLeft uint64

	// Of the page and the leaf in hand.
	prints       []byte
	packed       [][]byte
	sent         *prolly.Node
	sentRow      int
	keys, values [][]byte
	ownRows      []byte // holds the keys and values that came from own
	like         chunk.Chunk
}

// NewBuilder starts on a segment. own holds the entries that the order's pending
// commits give their records. The builder must be closed.
func NewBuilder(ctx context.Context, store *chunk.Store, seg Segment, sel prolly.Selector, own *extsort.Set) (*Builder, error) {
	old, err := newCatalogue(ctx, store, seg, sel)
	if err != nil {
		return nil, err
	}
	return &Builder{
		ctx: ctx, store: store, segment: seg.New, old: old, own: own.Read(seg.New.Span.Lo, seg.New.Span.Hi),
		entriesLeft: seg.New.Count, nodesLeft: 3*seg.New.Count + 64,
	}, nil
}

// Close releases the builder's hold on own.
func (b *Builder) Close() { b.own.Close() }

// Done reports whether the segment's root has been made, and with it all that is selected.
func (b *Builder) Done() bool { return len(b.stack) == 1 && b.stack[0].Hash == b.segment.Hash }

// Follow makes and stores the nodes of the next page. After an error the builder is of no use.
func (b *Builder) Follow(p Page) error {
	b.prints, b.packed, b.sent = p.Prints, p.Rows, nil
	in := wire.NewReader(p.Steps)
	for in.Len() > 0 {
		if err := b.step(&in); err != nil {
			return err
		}
	}
	return in.Close()
}

func (b *Builder) step(in *wire.Reader) error {
	switch in.Byte() {
	case takeOld:
		return b.takeOld(number(in), number(in), number(in))
	case takeOwn:
		return repeat(number(in), b.takeOwn)
	case takeSent:
		return repeat(number(in), b.takeSent)
	case endLeaf:
		return b.endLeaf()
	case endInner:
		return b.endInner(in.Byte(), number(in))
	case keepOld:
		return b.keepOld(b.at.kept+int(int32(in.Varint())), number(in))
	case point:
		ref := prolly.Ref{Key: in.Bytes()}
		in.Fill(ref.Hash[:])
		ref.Count = in.Uvarint()
		return b.push(ref, ref.Count)
	case skipOwnTo:
		b.own.Seek(in.Bytes(), b.segment.Span.Hi)
		return nil
	}
	return errAstray
}

// number reads an operand that is small enough to do sums with.
func number(in *wire.Reader) int { return int(min(in.Uvarint(), 1<<28)) }

func repeat(n int, f func() error) (err error) {
	for ; n > 0 && err == nil; n-- {
		err = f()
	}
	return err
}

func (b *Builder) add(key, value []byte) error {
	if len(b.keys) == maxRows {
		return errAstray
	}
	b.keys, b.values = append(b.keys, key), append(b.values, value)
	return nil
}

func (b *Builder) takeOld(leaves, rows, n int) (err error) {
	leaf := b.at.leaf + leaves
	if leaf >= len(b.old.leaves) {
		return errAstray
	}
	if leaves > 0 || b.oldNode == nil {
		if b.oldNode, err = open(b.ctx, b.store, b.old.leaf(leaf)); err != nil {
			return err
		}
	}
	first := b.at.rowIn(leaf) + rows
	if b.at.leaf, b.at.row = leaf, first+n; b.at.row > b.oldNode.Len() {
		return errAstray
	}
	for i := first; i < first+n && err == nil; i++ {
		err = b.add(b.oldNode.Key(i), b.oldNode.Value(i))
	}
	b.like = b.oldNode.Chunk()
	return err
}

func (b *Builder) takeOwn() error {
	if len(b.prints) < printBytes {
		return errAstray
	}
	want := binary.BigEndian.Uint16(b.prints)
	b.prints = b.prints[printBytes:]
	for b.own.Next() {
		key := b.own.Key()
		if printOf(key) != want || len(b.keys) > 0 && bytes.Compare(key, b.keys[len(b.keys)-1]) <= 0 {
			continue
		}
		start := len(b.ownRows)
		b.ownRows = append(append(b.ownRows, key...), b.own.Value()...)
		return b.add(b.ownRows[start:start+len(key)], b.ownRows[start+len(key):])
	}
	return errors.Join(errAstray, b.own.Err())
}

func (b *Builder) takeSent() (err error) {
	if b.sent == nil || b.sentRow == b.sent.Len() {
		if len(b.packed) == 0 {
			return errAstray
		}
		if b.sent, err = prolly.Decode(chunk.Chunk{Data: b.packed[0]}); err != nil {
			return err
		}
		b.packed, b.sentRow = b.packed[1:], 0
	}
	b.sentRow++
	return b.add(b.sent.Key(b.sentRow-1), b.sent.Value(b.sentRow-1))
}

func (b *Builder) endLeaf() error {
	if len(b.keys) == 0 {
		return errAstray
	}
	leaf, like := prolly.EncodeLeaf(b.keys, b.values), b.like
	ref := prolly.Ref{Key: bytes.Clone(b.keys[0]), Hash: leaf.Hash, Count: uint64(len(b.keys))}
	b.keys, b.values, b.ownRows, b.like = b.keys[:0], b.values[:0], b.ownRows[:0], chunk.Chunk{}
	if err := b.push(ref, ref.Count); err != nil {
		return err
	}
	return b.store.Put(leaf, like)
}

func (b *Builder) endInner(level byte, n int) error {
	if n == 0 || n > min(len(b.stack), maxRows) {
		return errAstray
	}
	children := b.stack[len(b.stack)-n:]
	node := prolly.EncodeInner(level, children)
	ref := prolly.Ref{Key: children[0].Key, Hash: node.Hash}
	for _, child := range children {
		ref.Count += child.Count
	}
	b.stack = b.stack[:len(b.stack)-n]
	if err := b.push(ref, 0); err != nil {
		return err
	}
	return b.store.Put(node, chunk.Chunk{})
}

func (b *Builder) keepOld(first, n int) error {
	if b.at.kept = first + n; first < 0 || b.at.kept < first || b.at.kept > len(b.old.subtrees) {
		return errAstray
	}
	for _, s := range b.old.subtrees[first:b.at.kept] {
		if err := b.push(prolly.Ref{Key: s.Span.Lo, Hash: s.Hash, Count: s.Count}, s.Count); err != nil {
			return err
		}
	}
	return nil
}

// push puts a node on the stack, under which lie so many entries that weren't on it before.
func (b *Builder) push(ref prolly.Ref, entries uint64) error {
	if entries > b.entriesLeft || b.nodesLeft == 0 {
		return errAstray
	}
	b.entriesLeft, b.nodesLeft = b.entriesLeft-entries, b.nodesLeft-1
	b.stack = append(b.stack, ref)
	return nil
}
