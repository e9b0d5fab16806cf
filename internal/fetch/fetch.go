// Package fetch reads trees of which the local store may hold only a part. It
// works out what is missing, has a [Remote] bring it, and walks on as it arrives.
package fetch

import (
	"context"
	"errors"

	"tidewater/internal/chunk"
	"tidewater/internal/index"
	"tidewater/internal/prolly"
)

// Depth says how far below its subtrees a Want reaches.
type Depth byte

const (
	Leaves Depth = iota // every selected node
	Inner               // all but the leaves
	Top                 // the top tree, down to but not into the segments
	Single              // only the named chunks, which need not be nodes
)

// Reaches reports whether a walk to this depth reads s.
func (d Depth) Reaches(s prolly.Subtree) bool {
	switch d {
	case Inner:
		return s.Kind != prolly.Leaf
	case Top:
		return s.Anchor == nil
	}
	return true
}

// A Want names the nodes of a walk.
type Want struct {
	From   []prolly.Subtree
	Select index.Selection
	Depth  Depth
	Hint   [][32]byte // peers to ask first
}

// Chunks returns a Want of just the given chunks, whose custodians are those of key.
func Chunks(key []byte, hashes ...chunk.Hash) Want {
	w := Want{Depth: Single, From: make([]prolly.Subtree, len(hashes))}
	for i, h := range hashes {
		w.From[i] = prolly.Subtree{Hash: h, Anchor: key}
	}
	return w
}

// A Remote brings chunks from other peers.
type Remote interface {
	// Alone reports that there is nobody to ask.
	Alone() bool
	// Fetch checks each wanted chunk, puts it in the local store and passes it to
	// got, which may be nil and may be called concurrently. Parents come before
	// their children. It gives up with op.ErrUnreachable.
	Fetch(ctx context.Context, w Want, got func(chunk.Chunk)) error
	// Estimate returns the extent of each selection.
	Estimate(ctx context.Context, top chunk.Hash, sels []index.Selection) ([]Extent, error)
}

// An Extent is about how much a selection would have a walk read.
type Extent struct {
	Entries  uint64 `cbor:"1,keyasint"` // in its leaves
	Segments uint64 `cbor:"2,keyasint"` // that those lie in
}

// A Reader reads from Store, and gets what that lacks from Remote, which may be nil.
type Reader struct {
	Store  *chunk.Store
	Remote Remote
}

// Alone reports that whatever the store lacks can't be had.
func (r Reader) Alone() bool { return r.Remote == nil || r.Remote.Alone() }

// Get implements chunk.Source for chunks that every station holds.
func (r Reader) Get(ctx context.Context, hashes []chunk.Hash) ([]chunk.Chunk, error) {
	return r.Source(nil).Get(ctx, hashes)
}

// Source returns a source of chunks whose custodians are those of key.
func (r Reader) Source(key []byte, hint ...[32]byte) chunk.Source { return source{r, key, hint} }

type source struct {
	Reader
	key  []byte
	hint [][32]byte
}

func (s source) Get(ctx context.Context, hashes []chunk.Hash) ([]chunk.Chunk, error) {
	chunks, err := s.Store.Get(ctx, hashes)
	missing, ok := errors.AsType[*chunk.MissingError](err)
	if !ok {
		return chunks, err
	}
	if s.Alone() {
		return nil, noCopy(missing)
	}
	w := Chunks(s.key, missing.Hashes...)
	w.Hint = s.hint
	if err := s.Remote.Fetch(ctx, w, nil); err != nil {
		return nil, err
	}
	return s.Store.Get(ctx, hashes)
}

// Ensure makes the store hold all of w.
func (r Reader) Ensure(ctx context.Context, w Want) error {
	sel, err := w.Select.Selector()
	if err != nil {
		return err
	}
	if w.From, err = Missing(ctx, r.Store, w.From, sel, w.Depth); err != nil || len(w.From) == 0 {
		return err
	}
	return r.fetch(ctx, w, nil)
}

// Secure is Ensure for a caller that is about to promise that the store holds
// w. Nodes that were there already are saved from a collection, as new ones are.
func (r Reader) Secure(ctx context.Context, w Want) error {
	sel, err := w.Select.Selector()
	for whole := false; err == nil && !whole; {
		if err = r.Ensure(ctx, w); err == nil {
			whole, err = renew(ctx, r.Store, w.From, sel, w.Depth)
		}
	}
	return err
}

// Refresh is Ensure for a store that holds an older version of most of the
// nodes. It spends a round trip on each level, and receives nothing twice.
// Unlike a Want's selection, sel need not be one that can be sent.
func (r Reader) Refresh(ctx context.Context, from []prolly.Subtree, sel prolly.Selector, depth Depth, hint ...[32]byte) error {
	for {
		var err error
		if from, err = Missing(ctx, r.Store, from, sel, depth); err != nil || len(from) == 0 {
			return err
		}
		if err := r.fetch(ctx, Want{From: from, Depth: Single, Hint: hint}, nil); err != nil {
			return err
		}
	}
}

func (r Reader) fetch(ctx context.Context, w Want, got func(chunk.Chunk)) error {
	if !r.Alone() {
		return r.Remote.Fetch(ctx, w, got)
	}
	hashes := make([]chunk.Hash, len(w.From))
	for i, s := range w.From {
		hashes[i] = s.Hash
	}
	return noCopy(&chunk.MissingError{Hashes: hashes})
}
