package nodebatch

import (
	"bytes"
	"fmt"

	"tidewater/internal/base/wire"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// The parent of some leaves follows from them, and its hashes are a sixth of the bytes of small records. So one that has all its
// leaves behind it in a batch is sent as a stub: the start of an inner node of level 0, which none has, and its last child's index.
var stubStart = []byte{byte(prolly.Inner), 0}

// Add adds the next node of a walk to the batch under way, and doesn't keep its memory. Encode's limits apply.
func (e *Encoder) Add(c chunk.Chunk) {
	if e.add(c) {
		e.nodes[len(e.nodes)-1] = chunk.Chunk{Hash: c.Hash, Data: bytes.Clone(c.Data)}
	}
}

// Flush returns the batch of the nodes that have been added, of which there must be one, for DecodeWalk.
func (e *Encoder) Flush() []byte {
	for _, i := range e.others {
		if n, err := prolly.Decode(e.nodes[i]); err == nil && isParentOf(n, e.nodes[i+1:]) {
			e.nodes[i].Data = append(bytes.Clone(stubStart), byte(n.Len()-1))
		}
	}
	return e.finish()
}

// isParentOf reports whether n's children are leaves, and the first of some chunks.
func isParentOf(n *prolly.Node, chunks []chunk.Chunk) bool {
	if n.Kind() != prolly.Inner || n.Level() != 1 || n.Len() > min(len(chunks), 256) {
		return false
	}
	for i := range n.Len() {
		if n.Child(prolly.Subtree{}, i).Hash != chunks[i].Hash {
			return false
		}
	}
	return true
}

// DecodeWalk returns what Add was given, if its parents were true to their leaves. The caller must check the hashes.
func (d *Decoder) DecodeWalk(packed []byte) ([]chunk.Chunk, error) {
	nodes, err := d.Decode(packed)
	if err != nil {
		return nil, err
	}
	walk := make([]chunk.Chunk, len(nodes))
	for i := len(nodes) - 1; i >= 0; i-- {
		if last, isStub := bytes.CutPrefix(nodes[i], stubStart); !isStub || len(last) != 1 {
			walk[i] = chunk.New(nodes[i])
		} else if walk[i], err = d.parentOf(walk, i+1, i+2+int(last[0])); err != nil {
			return nil, fmt.Errorf("the leaves of a parent in a batch: %w", err)
		}
	}
	return walk, nil
}

func (d *Decoder) parentOf(walk []chunk.Chunk, from, to int) (chunk.Chunk, error) {
	if to > len(walk) {
		return chunk.Chunk{}, wire.ErrMalformed
	}
	for i := from; i < to; i++ {
		if d.refs[i].Count == 0 { // it came whole
			leaf, err := prolly.Decode(walk[i])
			if err != nil || leaf.Kind() != prolly.Leaf {
				return chunk.Chunk{}, wire.ErrMalformed
			}
			d.refs[i] = prolly.Ref{Key: leaf.Key(0), Count: leaf.Count()}
		}
		d.refs[i].Hash = walk[i].Hash
	}
	return prolly.EncodeInner(1, d.refs[from:to]), nil
}
