package station

import (
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"sync"
	"time"

	"tidewater/internal/chunk"
	"tidewater/internal/fetch"
	"tidewater/internal/link"
	"tidewater/internal/member"
	"tidewater/internal/op"
	"tidewater/internal/prolly"
	"tidewater/internal/station/custody"
	"tidewater/internal/wire"
)

// One custodian builds a segment, and ships the frames that it wrote to the
// others, which store them unread: most are small deltas, and checking one
// costs nearly as much as building it. They are checked once the station is idle; see arrivals.

func shipMethod(bulk bool) link.Method {
	if bulk {
		return link.Method{Name: "ship.bulk", Bulk: true, MaxBytes: math.MaxInt64, Idle: link.Forever}
	}
	return link.Method{Name: "ship", MaxBytes: math.MaxInt64}
}

// A shipped is some frames, and perhaps the segment whose last they are.
type shipped struct {
	_       struct{} `cbor:",toarray"`
	Frames  []byte   // a sealed chunk.Bundle
	Segment *prolly.Subtree
	Old     []chunk.Hash // the segments that hold the rest of its nodes
}

// crateBytes is how much goes in one message. The more frames are compressed together, the smaller each.
const crateBytes = 256 << 10

// A crate gathers the frames of one segment for some couriers.
type crate struct {
	to     []*courier
	frames *chunk.Bundle // nil while it is empty
	// held is the old segments that all its stations have, though they lack others. So it is when two segments join.
	held []prolly.Subtree
}

// holdsKeys reports whether the stations had all the old entries in a span.
func (p *crate) holdsKeys(span prolly.Span) bool {
	return slices.ContainsFunc(p.held, func(old prolly.Subtree) bool { return old.Span.Covers(span) })
}

// offer adds a node that was stored as f, in place of like, if the stations can read it without being sent more.
func (p *crate) offer(f chunk.Frame, c, like chunk.Chunk) (added bool) {
	if slices.ContainsFunc(p.held, func(old prolly.Subtree) bool {
		n, err := prolly.Decode(like)
		return err == nil && old.Span.Contains(n.Key(0))
	}) {
		f = chunk.Brief(f, c, like)
	} else if !f.Base.IsZero() {
		return false
	}
	p.add(f)
	return true
}

// endOf returns the message that follows a segment's last frame.
func endOf(segment prolly.Subtree, old []prolly.Subtree) shipped {
	end := shipped{Segment: &segment}
	for _, seg := range old {
		end.Old = append(end.Old, seg.Hash)
	}
	return end
}

var bundles = sync.Pool{New: func() any { return new(chunk.Bundle) }}

func (p *crate) add(f chunk.Frame) {
	if len(p.to) == 0 {
		return
	} else if p.frames == nil {
		p.frames = bundles.Get().(*chunk.Bundle)
	}
	if p.frames.Add(f); p.frames.Len() >= crateBytes {
		p.post(shipped{})
	}
}

// post sends m with the frames so far.
func (p *crate) post(m shipped) {
	if p.frames != nil {
		m.Frames = p.frames.Seal()
		bundles.Put(p.frames)
		p.frames = nil
	}
	for _, c := range p.to {
		c.post(m, len(m.Frames))
	}
}

// putFrame stores c, as a delta on like if that pays, and returns its frame.
func (s *Station) putFrame(c, like chunk.Chunk) (chunk.Frame, error) {
	f := chunk.Pack(c, like)
	err := s.store.PutFrame(f)
	if _, baseGone := errors.AsType[*chunk.MissingError](err); baseGone {
		f = chunk.Pack(c, chunk.Chunk{})
		err = s.store.PutFrame(f)
	}
	s.custody.Entrust(f)
	return f, err
}

// A frameSink stores chunks, and passes on their frames.
type frameSink struct {
	s  *Station
	to func(f chunk.Frame, c, like chunk.Chunk)
}

func (k frameSink) Put(c, like chunk.Chunk) error {
	f, err := k.s.putFrame(c, like)
	if err == nil {
		k.to(f, c, like)
	}
	return err
}

// A yard builds one stage's segments on this station, and ships them.
type yard struct {
	s     *Station
	down  []member.ID
	bulk  bool
	moved func() // is called as the work goes on

	mu       sync.Mutex
	couriers *couriers
	built    []prolly.Subtree
	holders  [][]member.ID // of each
}

// holdersOf returns where a segment is shipped. A stand-in needs all of it for the
// sake of a few changed leaves, so there is one only if it would otherwise lack a second copy.
func (y *yard) holdersOf(anchor []byte) []member.ID { return y.s.copyHolders(anchor, y.down, 2) }

// build is a settle.Job's Build.
func (y *yard) build(ctx context.Context, t prolly.Task, edits prolly.Edits) (prolly.Subtree, error) {
	// A station that had the old segments gets what changes, as it is written.
	// One that is new to this part of the tree gets the rest of it afterwards.
	holders := y.holdersOf(t.Span.Lo)
	var familiar, strangers crate
	strangers.held = slices.Clone(t.Old)
	y.mu.Lock()
	for _, id := range holders {
		lacks := func(old prolly.Subtree) bool { return !slices.Contains(y.holdersOf(old.Anchor), id) }
		if slices.ContainsFunc(t.Old, lacks) {
			strangers.to, strangers.held = append(strangers.to, y.couriers.to(id)), slices.DeleteFunc(strangers.held, lacks)
		} else {
			familiar.to = append(familiar.to, y.couriers.to(id))
		}
	}
	y.mu.Unlock()
	sent := map[chunk.Hash]bool{}
	sink := frameSink{y.s, func(f chunk.Frame, c, like chunk.Chunk) {
		if y.moved(); y.bulk {
			y.s.rota.pause(ctx)
		}
		if len(familiar.to) > 0 {
			familiar.add(chunk.Brief(f, c, like))
		}
		if len(strangers.to) > 0 {
			sent[f.Hash] = strangers.offer(f, c, like)
		}
	}}
	segment, err := prolly.BuildSegment(ctx, y.s.shop.Source(t), sink, t.Span, t.Old, edits)
	if err != nil || segment.Hash.IsZero() {
		return segment, err
	}
	familiar.post(endOf(segment, t.Old))
	y.mu.Lock()
	y.built, y.holders = append(y.built, segment), append(y.holders, holders)
	y.mu.Unlock()
	return segment, y.s.shipWhole(ctx, segment, sent, &strangers)
}

// shipWhole sends all of a segment's nodes, apart from those that its stations hold. sent lists
// the nodes that the build wrote, and says which of them have gone already.
func (s *Station) shipWhole(ctx context.Context, segment prolly.Subtree, sent map[chunk.Hash]bool, out *crate) error {
	if len(out.to) == 0 {
		return nil
	}
	if sent == nil {
		sent = map[chunk.Hash]bool{}
	}
	var failure error
	send := func(sub prolly.Subtree) bool {
		if _, written := sent[sub.Hash]; !written && out.holdsKeys(sub.Span) {
			return false
		}
		// Deltas go with their bases, which takes less time than to make them whole.
		var frames []chunk.Frame
		if !sent[sub.Hash] && failure == nil {
			frames, failure = s.store.Stored(sub.Hash)
		}
		for _, f := range frames {
			if !sent[f.Hash] {
				out.add(f)
			}
			sent[f.Hash] = true
		}
		return sub.Kind != prolly.Leaf && failure == nil
	}
	err := prolly.Walk(ctx, s.store, []prolly.Subtree{segment}, nil, send, func(prolly.Subtree, *prolly.Node) error { return nil })
	if err = errors.Join(failure, err); err != nil {
		return err
	}
	out.post(endOf(segment, out.held))
	return nil
}

// secure returns once every segment built is on this station's disk and on one more.
func (y *yard) secure(ctx context.Context) error {
	synced := make(chan error, 1)
	go func() { synced <- y.s.custody.MarkWhole(y.built) }()
	err := y.couriers.secure(ctx, y.holders, func(i int) []byte { return y.built[i].Anchor }, func(c *courier, i int) error {
		return y.s.shipWhole(ctx, y.built[i], nil, &crate{to: []*courier{c}})
	})
	return errors.Join(err, <-synced)
}

// sharedNodesPatience is how long a station waits for the nodes that a shipped segment shares with its old versions.
const sharedNodesPatience = 30 * time.Second

// maxOrphans bounds the deltas that wait in memory for their bases.
const maxOrphans = 16 << 10

func (s *Station) serveShip(ctx context.Context, stream *link.Stream) error {
	defer s.db.Work()()
	ctx, builder := op.WithTimeout(ctx, sharedNodesPatience), stream.Peer().ID
	var segments, doubtful []prolly.Subtree
	var orphans []chunk.Frame
	var frames []chunk.Hash
	put := func(f chunk.Frame) error {
		if s.custody.Entrust(f); len(frames) < custody.MaxUnchecked {
			frames = append(frames, f.Hash)
		}
		err := s.store.PutBrief(f)
		if _, lacksBase := errors.AsType[*chunk.MissingError](err); lacksBase {
			f.Body = slices.Clone(f.Body)
			if orphans, err = append(orphans, f), nil; len(orphans) == maxOrphans {
				orphans, err = nil, s.adoptOrphans(ctx, orphans, builder)
			}
		}
		return err
	}
	for in := new(chunk.Unbundler); ; {
		var m shipped
		if err := stream.Recv(&m); err == io.EOF {
			break
		} else if err != nil {
			return err
		}
		if err := in.Each(m.Frames, put); errors.Is(err, wire.ErrMalformed) {
			return op.BadInput("shipped frames: %w", err)
		} else if err != nil {
			return err
		}
		if m.Segment != nil {
			segments = append(segments, *m.Segment)
			if slices.ContainsFunc(m.Old, func(old chunk.Hash) bool { return !s.custody.HoldsWhole(old) }) {
				doubtful = append(doubtful, *m.Segment)
			}
		}
	}
	if err := s.adoptOrphans(ctx, orphans, builder); err != nil {
		return err
	}
	if err := s.complete(ctx, doubtful, builder); err != nil {
		return err
	}
	defer s.custody.Arrived(frames, segments)
	return s.custody.MarkWhole(segments)
}

// adoptOrphans stores deltas whose bases this station lacks, as it does if it
// fetched the old segment instead of being shipped it.
func (s *Station) adoptOrphans(ctx context.Context, orphans []chunk.Frame, builder member.ID) error {
	bases := make([]chunk.Hash, len(orphans))
	for i, f := range orphans {
		bases[i] = f.Base
	}
	slices.SortFunc(bases, chunk.Hash.Compare)
	w := fetch.Chunks(nil, slices.Compact(bases)...)
	w.Hint = [][32]byte{builder}
	err := s.shop.Reader.Ensure(ctx, w)
	for _, f := range orphans {
		if err == nil {
			err = s.store.PutBrief(f)
		}
	}
	return err
}

// complete fetches what the store lacks of some segments.
func (s *Station) complete(ctx context.Context, segments []prolly.Subtree, hint ...[32]byte) error {
	slices.SortFunc(segments, compareAnchors)
	// The inner nodes show which leaves are here already, as parts of older versions.
	if err := s.shop.Reader.Ensure(ctx, fetch.Want{From: segments, Depth: fetch.Inner, Hint: hint}); err != nil {
		return err
	}
	return s.shop.Reader.Secure(ctx, fetch.Want{From: segments, Hint: hint})
}
