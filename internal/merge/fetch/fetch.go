// Package fetch reads trees of which the local store may hold only a part. It
// works out what is missing, has a [Remote] bring it, and walks on as it arrives.
package fetch

import (
	"context"
	"errors"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/model/index"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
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
	// Borrow is for Single: chunks that a full disk refuses are passed on all the same.
	Borrow bool
	// Unkept is for Single too: the chunks are only passed on.
	Unkept bool
	// AnyOrder says that all of it will be needed, so that what is ready first may come first.
	AnyOrder bool
	// Upkeep says that no call waits for it, so that the stations at both ends put calls first.
	Upkeep bool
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
	// Estimate returns the extent of each selection. Of several, it says for sure only which has the least Cost.
	Estimate(ctx context.Context, top chunk.Hash, sels []index.Selection) ([]Extent, error)
}

// An Extent is about how much a selection would have a walk read.
type Extent struct {
	Entries  uint64 `cbor:"1,keyasint"`           // in its leaves
	Segments uint64 `cbor:"2,keyasint"`           // that those lie in
	Bytes    uint64 `cbor:"3,keyasint,omitempty"` // of its nodes as they are stored, if it was weighed
}

// Cost is what it takes to fetch that much, in entries. A segment costs a request, its inner nodes, and a compression
// model that starts afresh.
func (e Extent) Cost(segmentBits int) uint64 { return e.Entries + 1<<segmentBits/32*e.Segments }

// A Reader reads from Store, and gets what that lacks from Remote, which may be nil.
type Reader struct {
	Store  *chunk.Store
	Remote Remote
	skims  bool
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

// maxRefetches bounds how often a batch is fetched again. A read holds nothing against
// a collection, which may drop some of the batch while the rest is on its way.
const maxRefetches = 8

func (s source) Get(ctx context.Context, hashes []chunk.Hash) ([]chunk.Chunk, error) {
	for fetches := 0; ; fetches++ {
		chunks, err := s.Store.Get(ctx, hashes)
		missing, ok := errors.AsType[*chunk.MissingError](err)
		if !ok || fetches > maxRefetches {
			return chunks, err
		}
		if s.Alone() {
			return nil, noCopy(missing)
		}
		w := Chunks(s.key, missing.Hashes...)
		w.Hint = s.hint
		if w.Unkept = s.SparesDisk(); w.Unkept {
			return s.getBorrowing(ctx, hashes, w)
		} else if err := s.fetchIfRoom(ctx, w, nil); MayCarryOn(ctx, err) {
			return s.getBorrowing(ctx, hashes, w)
		} else if err != nil {
			return nil, err
		}
	}
}

// Lend implements chunk.Lender.
func (s source) Lend(ctx context.Context, h chunk.Hash, room *chunk.Room) (chunk.Chunk, error) {
	c, err := s.Store.Lend(ctx, h, room)
	if _, missing := errors.AsType[*chunk.MissingError](err); missing {
		return chunk.GetOne(ctx, s, h)
	}
	return c, err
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
	w.AnyOrder = true
	return r.fetch(ctx, w, nil)
}

// Having fetches chunks under many keys in one request, and returns the reader to read them with. If some are out of
// reach it says why, and that reader asks for none of them again. After any other failure, such as a full disk, it does.
func (r Reader) Having(ctx context.Context, chunks []prolly.Subtree) (Reader, error) {
	if err := r.Ensure(ctx, Want{From: chunks, Depth: Single}); errors.Is(err, op.ErrUnreachable) {
		return Reader{Store: r.Store}, err
	}
	return r, nil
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

// RefreshBeside is Refresh of a whole tree, for a store that holds another
// version of it whole. It reads only the nodes in which the two differ, and of
// those only the ones with children to fetch: nearly all of a top tree has none.
func (r Reader) RefreshBeside(ctx context.Context, held, from []prolly.Subtree, depth Depth, hint ...[32]byte) error {
	for len(from) > 0 {
		held, from = without(held, from), without(from, held)
		if err := r.Ensure(ctx, Want{From: from, Depth: Single, Hint: hint}); err != nil {
			return err
		}
		var err error
		if from, err = below(ctx, r.Source(nil, hint...), from, depth); err != nil {
			return err
		}
		held, _ = below(ctx, r.Store, held, depth) // if it is damaged, nothing more is taken on trust
	}
	return nil
}

// without returns those of a that are not among b.
func without(a, b []prolly.Subtree) []prolly.Subtree {
	inB := make(map[chunk.Hash]bool, len(b))
	for _, s := range b {
		inB[s.Hash] = true
	}
	return slices.DeleteFunc(slices.Clone(a), func(s prolly.Subtree) bool { return inB[s.Hash] })
}

// below returns the children of some nodes, as far as depth reaches.
func below(ctx context.Context, src chunk.Source, nodes []prolly.Subtree, depth Depth) (children []prolly.Subtree, err error) {
	hasAny := func(s prolly.Subtree) bool { return depth != Top || s.Kind != prolly.Top || s.Level != 1 }
	err = prolly.Walk(ctx, src, nodes, nil, hasAny, func(s prolly.Subtree, n *prolly.Node) error {
		children = append(children, slices.DeleteFunc(n.Children(s), func(child prolly.Subtree) bool { return !depth.Reaches(child) })...)
		return prolly.SkipChildren
	})
	return children, err
}

func (r Reader) fetch(ctx context.Context, w Want, got func(chunk.Chunk)) error {
	if !r.Alone() {
		return r.fetchIfRoom(ctx, w, got)
	}
	hashes := make([]chunk.Hash, len(w.From))
	for i, s := range w.From {
		hashes[i] = s.Hash
	}
	return noCopy(&chunk.MissingError{Hashes: hashes})
}
