package prolly

import (
	"bytes"
	"context"
	"fmt"
	"sync"

	"tidewater/internal/store/chunk"
)

// Edits is a stream of read-modify-writes with ascending, distinct keys.
type Edits interface {
	// Peek returns the next key, which is valid until Apply returns.
	Peek() (key []byte, ok bool)
	// Apply consumes that key. old is its value, or nil if it is absent. The
	// result is valid until the next call; nil removes the key.
	Apply(old []byte) (value []byte, err error)
}

// A Change sets a key, or removes it if Value is nil.
type Change struct{ Key, Value []byte }

// Changes returns the Edits that make changes whose keys ascend.
func Changes(sorted []Change) Edits { return &changeList{sorted} }

type changeList struct{ rest []Change }

func (c *changeList) Peek() ([]byte, bool) {
	if len(c.rest) == 0 {
		return nil, false
	}
	return c.rest[0].Key, true
}

func (c *changeList) Apply([]byte) ([]byte, error) {
	value := c.rest[0].Value
	c.rest = c.rest[1:]
	return value, nil
}

// Edit applies e to the plain tree at root, which is zero for an empty one.
func Edit(ctx context.Context, src chunk.Source, sink chunk.Sink, root chunk.Hash, e Edits) (Ref, error) {
	ed := editor{ctx: ctx, src: src, out: builder{chunks: chunk.NewRewriter(sink)}, edits: e}
	ref, _, err := ed.run([]Subtree{{Hash: root}})
	return ref, err
}

// BuildSegment builds the one segment that holds those entries of old that lie
// in span, after e. old is the old segments that overlap span, in order. The
// keys of e must lie in span, and the caller guarantees that no anchor is left
// strictly inside it. e may be nil.
//
// It streams, and reuses untouched subtrees without reading them. Only nodes
// that differ from those they replace reach sink, so the result is whole only
// beside the old chunks. Its Anchor is span.Lo, and its Hash is zero if it is empty.
func BuildSegment(ctx context.Context, src chunk.Source, sink chunk.Sink, span Span, old []Subtree, e Edits) (Subtree, error) {
	ed := editor{ctx: ctx, src: src, out: builder{chunks: chunk.NewRewriter(sink)}, span: span, edits: e}
	return ed.segment(old)
}

// TrySegment is a cheaper BuildSegment, for a caller that can start again. It may use an old leaf before it has
// checked that leaf's hash. If one proves wrong it fails, where BuildSegment would have had src find another copy,
// and all that e has made of the old values must be discarded. Nothing made of a wrong leaf reaches sink.
func TrySegment(ctx context.Context, src chunk.Source, sink chunk.Sink, span Span, old []Subtree, e Edits) (Subtree, error) {
	ed := editor{ctx: ctx, src: src, out: builder{chunks: chunk.NewRewriter(sink)}, span: span, edits: e, checkLate: true}
	return ed.segment(old)
}

func (ed *editor) segment(old []Subtree) (Subtree, error) {
	ref, kind, err := ed.run(old)
	if err != nil {
		return Subtree{}, err
	}
	return Subtree{Hash: ref.Hash, Count: ref.Count, Span: ed.span, Anchor: ed.span.Lo, Kind: kind}, nil
}

// An editor feeds a builder with old trees and edits, merged in key order.
type editor struct {
	ctx   context.Context
	src   chunk.Source
	out   builder
	span  Span
	edits Edits

	checkLate bool // see TrySegment

	next    []byte // a copy of the next edit's key, if more
	more    bool
	applied int
	path    []*step // root first
}

// A step is an old node that is being copied. Its memory goes to the next at that depth,
// but the one before keeps its bytes, as a new node may still be mostly like it.
type step struct {
	Node
	room, spare *chunk.Room
	before      chunk.Hash // of the node in spare
	child       Subtree    // that is being copied
}

var steps = sync.Pool{New: func() any { return new(step) }}

func newStep() *step {
	st := steps.Get().(*step)
	st.room, st.spare = chunk.NewRoom(), chunk.NewRoom()
	return st
}

func (st *step) release() {
	st.room.Release()
	st.spare.Release()
	*st = step{Node: Node{keys: st.keys[:0], rows: st.rows[:0]}}
	steps.Put(st)
}

// A place says where an old node stands.
type place struct {
	depth int
	open  bool // last of its level in its tree, so it may have ended without a boundary
	final bool // no old entry follows it
}

// cancelEvery is how many edits may pass between looks at the context.
const cancelEvery = 1024

func (ed *editor) run(old []Subtree) (_ Ref, _ Kind, err error) {
	defer func() {
		for _, st := range ed.path {
			st.release()
		}
		if wrong := ed.out.close(); wrong != nil {
			_, err = recover(), wrong // whatever has ended the build, a wrong leaf's values may have caused it
		}
	}()
	if old, err = inOrder(old); err != nil {
		return Ref{}, Unknown, err
	}
	if e, ok := ed.edits.(Scouted); ok && e.Scout() != nil {
		ed.out.chunks.Use(e.Scout().ahead)
	}
	if ed.edits != nil {
		if err := ed.advance(); err != nil {
			return Ref{}, Unknown, err
		}
	}
	for i := range old {
		if !ed.span.Overlaps(old[i].Span) {
			continue
		}
		if err := ed.rewrite(&old[i], place{open: true, final: i == len(old)-1}); err != nil {
			return Ref{}, Unknown, err
		}
	}
	if err := ed.insertBefore(nil); err != nil {
		return Ref{}, Unknown, err
	}
	return ed.out.finish()
}

// advance looks at the next edit.
func (ed *editor) advance() error {
	key, ok := ed.edits.Peek()
	if ed.more = ok; !ok {
		return nil
	}
	if bytes.Compare(key, ed.next) <= 0 || !ed.span.Contains(key) {
		return fmt.Errorf("the edit of key %q is out of order, or outside [%q, %q)", key, ed.span.Lo, ed.span.Hi)
	}
	ed.next = append(ed.next[:0], key...)
	if ed.applied++; ed.applied%cancelEvery == 0 {
		return context.Cause(ed.ctx)
	}
	return nil
}

func (ed *editor) editBefore(hi []byte) bool { return ed.more && below(ed.next, hi) }

// apply consumes the next edit.
func (ed *editor) apply(old []byte) error {
	value, err := ed.edits.Apply(old)
	if err == nil && value != nil {
		err = ed.out.add(ed.next, value)
	}
	if err != nil {
		return err
	}
	return ed.advance()
}

// insertBefore applies the edits below hi. No old entry below hi may remain.
func (ed *editor) insertBefore(hi []byte) error {
	for ed.editBefore(hi) {
		if err := ed.apply(nil); err != nil {
			return err
		}
	}
	return nil
}

// rewrite reads an old node, and passes on its entries with the edits among them.
func (ed *editor) rewrite(s *Subtree, at place) error {
	n, err := ed.load(s, at.depth)
	if err != nil {
		return err
	}
	tier := ed.out.tierOf(n)
	if tier == 0 {
		return ed.rewriteRows(n)
	}
	for i, d := 0, ed.out.draft(tier); i < n.Len(); i++ {
		span := n.childSpan(s, i)
		if !ed.span.Overlaps(span) {
			continue
		}
		if err := ed.insertBefore(span.Lo); err != nil {
			return err
		}
		last := i == n.Len()-1
		under := place{depth: at.depth + 1, open: at.open && last, final: at.final && last}
		if ed.reusable(span, tier-1, under) {
			end := max(i+1, ed.untouched(n))
			err, i = ed.out.splice(n, i, end), end-1
		} else {
			d.take(n, 1)
			child := &ed.path[at.depth].child
			*child = n.child(s, i)
			err = ed.rewrite(child, under)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// untouched returns how many of n's children end by the next edit, and by the end of the span.
// Once one of them is reusable, so are the rest. The last child is left out, as it may be open.
func (ed *editor) untouched(n *Node) int {
	limit := ed.span.Hi
	if ed.more {
		limit = ed.next
	}
	if len(limit) == 0 {
		return n.Len() - 1
	}
	i, found := n.Search(limit)
	if found {
		return i
	}
	return i - 1
}

// reusable reports whether building the entries of an old node afresh would
// give that very node. Its entries must all stay as they are; a node must be
// about to start in its tier and all below; and it must end where it did.
func (ed *editor) reusable(span Span, tier int, at place) bool {
	if ed.editBefore(span.Hi) || !ed.out.idle(tier+1) || !ed.span.Covers(span) {
		return false
	}
	if !at.open {
		return true
	}
	// An open node may have a single child, so it can't be trusted as the root.
	return at.final && !ed.more && (tier == 0 || !ed.out.idleAbove(tier))
}

func (ed *editor) rewriteRows(n *Node) error {
	i, end := 0, n.Len()
	if bytes.Compare(n.Key(0), ed.span.Lo) < 0 {
		i, _ = n.Search(ed.span.Lo)
	}
	if !below(n.Key(end-1), ed.span.Hi) {
		end, _ = n.Search(ed.span.Hi)
	}
	for ed.more {
		j, found := n.Search(ed.next)
		if j >= end {
			break
		}
		if err := ed.out.splice(n, i, j); err != nil {
			return err
		}
		var old []byte
		if i = j; found {
			old = n.Value(j)
			ed.out.draft(0).take(n, 1)
			i++
		}
		if err := ed.apply(old); err != nil {
			return err
		}
	}
	return ed.out.splice(n, i, end)
}

// load reads an old node, which is valid until the next load at that depth.
func (ed *editor) load(s *Subtree, depth int) (*Node, error) {
	if ed.ctx.Err() != nil {
		return nil, context.Cause(ed.ctx)
	}
	if depth == len(ed.path) {
		ed.path = append(ed.path, newStep())
	}
	st := ed.path[depth]
	n := &st.Node
	ed.out.forget(st.before)
	st.room, st.spare, st.before = st.spare, st.room, n.chunk.Hash
	c, err := ed.out.chunks.Read(ed.ctx, ed.src, s.Hash, st.room, ed.checkLate && s.Kind == Leaf)
	if err != nil {
		return nil, err
	}
	if err := n.decode(c); err != nil {
		return nil, err
	}
	if (n.kind == Top) != ed.out.top {
		return nil, malformed(s.Hash, "is of kind %v, which doesn't belong here", n.kind)
	}
	if depth > 0 && !bytes.Equal(n.Key(0), s.Span.Lo) {
		return nil, malformed(s.Hash, "doesn't start with the key that its parent gives")
	}
	return n, s.describes(n)
}
