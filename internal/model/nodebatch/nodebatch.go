// Package nodebatch compresses a stream of tree nodes, for a boat's downlink.
//
// Leaves are taken apart into rows and coded field by field. What is learnt
// from one batch serves the next, so batches can be small, and must be decoded
// in order. Any other chunk goes whole through zstd.
//
//	nodebatch.go  a batch: which nodes are leaves, and the limits
//	walk.go       parents that follow from their leaves
//	row.go        a leaf's entry: its shape, fields, history, id and key
//	shape.go      which fields a row has
//	column.go     one field: the last value, an implied one, an earlier one or a new one
//	memory.go     a column's earlier values
//	template.go   a new value as a template and the numbers that fill it
//	text.go       a new value as text, which is left to zstd
//
// Each layer has one method for both directions, as package coding describes.
// Batches are never stored, but both ends of a link must have the same layers:
// a change to one needs a new codec byte. journal/downlink-codec.md and
// journal/codec-habits.md have the measurements.
package nodebatch

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"tidewater/internal/base/coding"
	"tidewater/internal/base/wire"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

const codecColumns = 3

// These bound what a hostile batch can make a decoder do.
const (
	maxNodes = 1 << 17
	maxText  = chunk.MaxSize + 8<<20
	// maxRowBytes is for a batch's rows with their keys in full, at rowCost each
	// and their bytes. Leaves that would exceed it go whole.
	maxRowBytes = 8 << 20
	rowCost     = 16
	maxLeaf     = 1 << 20
	// maxMemory is about how much a stream remembers before it starts afresh.
	maxMemory = 6 << 20
)

// A stream is the state that both ends keep alike.
type stream struct {
	batch
	model *model
}

// A batch is what the layers write to or read from.
type batch struct {
	coding.Coder
	texts  []tails // by number: written so far, or still unread
	budget int     // what is left of maxRowBytes
	failed bool
	// Where sure habits fail is told by how many held since the last lapse.
	// Both ends count sure down: an encoder from -1, and a decoder to 0.
	lapses []byte
	sure   int64
}

// keepsSure codes whether a sure habit holds.
func (b *batch) keepsSure(holds bool) bool {
	if holds && b.sure != 0 {
		b.sure--
		return true
	}
	b.lapse()
	return false
}

func (b *batch) lapse() {
	if !b.Decoding {
		b.lapses, b.sure = binary.AppendUvarint(b.lapses, uint64(-1-b.sure)), -1
	} else if held, n := binary.Uvarint(b.lapses); n > 0 {
		b.lapses, b.sure = b.lapses[n:], int64(held)
	} else {
		b.sure = -1
	}
}

// spend accounts for n decoded bytes, and reports whether decoding may go on.
func (b *batch) spend(n int) bool {
	b.budget -= n
	b.failed = b.failed || b.budget < 0
	return !b.failed
}

func (s *stream) start(c coding.Coder, texts []tails) {
	if s.model == nil || s.model.full() {
		s.model = newModel()
	}
	s.batch = batch{Coder: c, texts: texts, budget: maxRowBytes, sure: -1}
}

// An Encoder packs the batches of one stream. The zero value is ready.
type Encoder struct {
	stream
	// The nodes of the batch under way. Leaves have been coded, and have only their hashes here.
	nodes  []chunk.Chunk
	others []int // the places of the rest, which are coded last
	leaf   prolly.Node
}

// Encode packs from one to 2^17 chunks of any kind, which may be empty, and at
// most 8 MiB more than chunk.MaxSize in all.
func (e *Encoder) Encode(nodes [][]byte) []byte {
	for _, data := range nodes {
		e.add(chunk.Chunk{Data: data})
	}
	return e.finish()
}

// add codes a leaf at once, and reports whether it has instead kept c for the batch's end.
func (e *Encoder) add(c chunk.Chunk) (kept bool) {
	if len(e.nodes) == 0 {
		e.start(coding.NewEncoder(), e.texts)
	}
	m, leaf := e.model, e.admit(c.Data)
	if !e.Flag(&m.isLeaf, leaf != nil) {
		e.nodes, e.others = append(e.nodes, c), append(e.others, len(e.nodes))
		return true
	}
	e.nodes = append(e.nodes, chunk.Chunk{Hash: c.Hash})
	m.rows.Code(&e.Coder, int64(leaf.Len()))
	for i := range leaf.Len() {
		m.encodeRow(&e.batch, leaf.Key(i), leaf.Value(i))
	}
	for _, col := range m.columns {
		col.values.detach()
	}
	return false
}

func (e *Encoder) finish() []byte {
	for _, i := range e.others {
		e.model.others.code(&e.batch, e.nodes[i].Data, nil)
	}
	out := binary.AppendUvarint([]byte{codecColumns}, uint64(len(e.nodes)))
	e.nodes, e.others = nil, nil
	return appendTexts(wire.AppendBytes(wire.AppendBytes(out, e.Finish()), e.lapses), e.texts)
}

// admit returns data as a leaf if it is one, and there is room for its rows.
func (e *Encoder) admit(data []byte) *prolly.Node {
	if len(data) == 0 || len(data) > maxLeaf || prolly.Kind(data[0]) != prolly.Leaf {
		return nil
	}
	leaf := &e.leaf
	if leaf.Reset(chunk.Chunk{Data: data}) != nil {
		return nil
	}
	cost := 0
	for i := range leaf.Len() {
		cost += rowCost + len(leaf.Key(i)) + len(leaf.Value(i))
	}
	if cost > e.budget {
		return nil
	}
	e.budget -= cost
	return leaf
}

// A Decoder unpacks the batches of one stream, in order, and is of no use after
// an error. The zero value is ready.
type Decoder struct {
	stream
	keys, values [][]byte     // of one leaf
	rows         []byte       // holds them
	refs         []prolly.Ref // for each node of the last batch that came in columns, without its hash
}

// Decode returns what Encode was given. Damage may go unnoticed, so the caller
// must check the nodes' hashes.
func (d *Decoder) Decode(packed []byte) ([][]byte, error) {
	in := wire.NewReader(packed)
	if codec := in.Byte(); codec != codecColumns {
		return nil, fmt.Errorf("a batch of nodes has the unknown codec %d; a newer Tidewater may read it", codec)
	}
	count, coded, lapses := in.Uvarint(), in.Bytes(), in.Bytes()
	texts := readTexts(&in)
	if in.Close() != nil || count == 0 || count > maxNodes {
		return nil, fmt.Errorf("a batch of nodes: %w", wire.ErrMalformed)
	}
	d.start(coding.NewDecoder(coded), texts)
	d.lapses = lapses
	d.lapse()
	var nodes [][]byte
	for d.refs = nil; count > 0 && !d.failed; count-- {
		if d.Flag(&d.model.isLeaf, false) {
			nodes = append(nodes, d.leaf())
		} else {
			nodes, d.refs = append(nodes, nil), append(d.refs, prolly.Ref{})
		}
	}
	for i := 0; i < len(nodes) && !d.failed; i++ {
		if nodes[i] == nil {
			_, nodes[i] = d.model.others.code(&d.batch, nil, nil)
		}
	}
	if d.failed || d.Unread() > 0 {
		return nil, fmt.Errorf("the nodes of a batch: %w", wire.ErrMalformed)
	}
	return nodes, nil
}

func (d *Decoder) leaf() []byte {
	d.keys, d.values, d.rows = d.keys[:0], d.values[:0], d.rows[:0]
	for n := d.model.rows.Code(&d.Coder, 0); n > 0 && d.spend(rowCost); n-- {
		var key, value []byte
		d.rows, key, value = d.model.decodeRow(&d.batch, d.rows)
		d.keys, d.values = append(d.keys, key), append(d.values, value)
	}
	var ref prolly.Ref
	if len(d.keys) > 0 {
		ref = prolly.Ref{Key: bytes.Clone(d.keys[0]), Count: uint64(len(d.keys))}
	}
	d.refs = append(d.refs, ref)
	return prolly.LeafBytes(d.keys, d.values)
}
