// Package nodebatch compresses a stream of tree nodes, for a boat's downlink.
//
// Leaves are taken apart into rows and coded field by field. What is learnt
// from one batch serves the next, so batches can be small, and must be decoded
// in order. Any other chunk goes whole through zstd.
//
//	nodebatch.go  a batch: which nodes are leaves, and the limits
//	row.go        a leaf's entry: its shape, fields, history, id and key
//	column.go     one field: the last value, an implied one, an earlier one or a new one
//	template.go   a new value as a template and the numbers that fill it
//	text.go       a new value as text, which is left to zstd
//
// Each layer has one method for both directions, as package coding describes.
// Batches are never stored, but both ends of a link must have the same layers:
// a change to one needs a new codec byte. journal/downlink-codec.md has the
// measurements.
package nodebatch

import (
	"encoding/binary"
	"fmt"

	"tidewater/internal/base/coding"
	"tidewater/internal/base/wire"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

const codecColumns = 2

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
	texts  [][]byte // by number: written so far, or still unread
	budget int      // what is left of maxRowBytes
	failed bool
}

// spend accounts for n decoded bytes, and reports whether decoding may go on.
func (b *batch) spend(n int) bool {
	b.budget -= n
	b.failed = b.failed || b.budget < 0
	return !b.failed
}

func (s *stream) start(c coding.Coder, texts [][]byte) {
	if s.model == nil || s.model.full() {
		s.model = newModel()
	}
	s.batch = batch{Coder: c, texts: texts, budget: maxRowBytes}
}

// An Encoder packs the batches of one stream. The zero value is ready.
type Encoder struct{ stream }

// Encode packs from one to 2^17 chunks of any kind, which may be empty, and at
// most 8 MiB more than chunk.MaxSize in all.
func (e *Encoder) Encode(nodes [][]byte) []byte {
	e.start(coding.NewEncoder(), e.texts)
	m := e.model
	for _, data := range nodes {
		leaf := e.admit(data)
		if !e.Flag(&m.isLeaf, leaf != nil) {
			m.others.code(&e.batch, data, nil)
			continue
		}
		m.rows.Code(&e.Coder, int64(leaf.Len()))
		for i := range leaf.Len() {
			m.encodeRow(&e.batch, leaf.Key(i), leaf.Value(i))
		}
	}
	out := binary.AppendUvarint([]byte{codecColumns}, uint64(len(nodes)))
	return appendTexts(wire.AppendBytes(out, e.Finish()), e.texts)
}

// admit returns data as a leaf if it is one, and there is room for its rows.
func (e *Encoder) admit(data []byte) *prolly.Node {
	if len(data) == 0 || len(data) > maxLeaf || prolly.Kind(data[0]) != prolly.Leaf {
		return nil
	}
	leaf, err := prolly.Decode(chunk.Chunk{Data: data})
	if err != nil {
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
	keys, values [][]byte // of one leaf
	rows         []byte   // holds them
}

// Decode returns what Encode was given. Damage may go unnoticed, so the caller
// must check the nodes' hashes.
func (d *Decoder) Decode(packed []byte) ([][]byte, error) {
	in := wire.NewReader(packed)
	if codec := in.Byte(); codec != codecColumns {
		return nil, fmt.Errorf("a batch of nodes has the unknown codec %d; a newer Tidewater may read it", codec)
	}
	count, coded := in.Uvarint(), in.Bytes()
	texts := readTexts(&in)
	if in.Close() != nil || count == 0 || count > maxNodes {
		return nil, fmt.Errorf("a batch of nodes: %w", wire.ErrMalformed)
	}
	d.start(coding.NewDecoder(coded), texts)
	var nodes [][]byte
	for ; count > 0 && !d.failed; count-- {
		if d.Flag(&d.model.isLeaf, false) {
			nodes = append(nodes, d.leaf())
		} else {
			nodes = append(nodes, d.model.others.code(&d.batch, nil, nil))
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
	return prolly.LeafBytes(d.keys, d.values)
}
