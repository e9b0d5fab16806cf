package custody

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

const (
	// bundleBytes is how much goes in one message. The more frames are compressed together, the smaller each.
	bundleBytes = 512 << 10
	// ownBundles is the number of new nodes from which a segment shares no bundle with another. Its bundles are
	// then the same for all its custodians, whatever else they ask for.
	ownBundles = 48
	// maxOld is how many old segments a source compares a new one with.
	maxOld = 64
)

var spareBundles = sync.Pool{New: func() any { return new(chunk.Bundle) }}

func (cu *Custodian) serveCopy(ctx context.Context, stream *link.Stream) error {
	var req copyRequest
	if err := stream.Recv(&req); err != nil {
		return err
	}
	if len(req.Segments) > copyBatch {
		return op.BadInput("a copy of more than %d segments was asked for", copyBatch)
	}
	defer cu.db.Work()()
	out := &copySender{Custodian: cu, stream: stream, frames: spareBundles.Get().(*chunk.Bundle)}
	defer spareBundles.Put(out.frames)
	defer out.frames.Reset()
	if err := out.send(req.Bases, true); err != nil {
		return err
	}
	until := time.Now().Add(min(req.GiveWay, longestGiveWay))
	var last prolly.Subtree
	for i, w := range req.Segments {
		if !cu.HoldsWhole(w.Segment.Hash) {
			continue
		}
		if w.Old = w.Old[:min(len(w.Old), maxOld)]; !last.Hash.IsZero() && slices.Equal(last.Anchor, w.Segment.Anchor) {
			w.Old = append(w.Old, last)
		}
		if err := errors.Join(cu.afterCalls(ctx, until), out.sendSegment(ctx, w, i)); err != nil {
			cu.auditIfMissing(w.Segment.Hash, err)
			return err
		}
		last = w.Segment
	}
	return out.flush()
}

// A copySender answers one request for copies.
type copySender struct {
	*Custodian
	stream *link.Stream
	frames *chunk.Bundle
	whole  []int
	takers int // the stations that will want these frames
}

// sendSegment sends the segment at a position of the request.
func (s *copySender) sendSegment(ctx context.Context, w wantedSegment, position int) error {
	alone, withBases, err := s.lacking(ctx, w)
	large := len(alone)+len(withBases) >= ownBundles
	if err == nil && large {
		err = s.flush()
	}
	if err != nil {
		return err
	}
	s.takers = len(without(s.roster().Custodians(w.Segment.Anchor), []member.ID{s.self}))
	if err := errors.Join(s.send(withBases, true), s.send(alone, false)); err != nil {
		return err
	}
	if s.whole = append(s.whole, position); large {
		return s.flush()
	}
	return nil
}

// lacking lists the nodes of a segment that the asker lacks: those of whose deltas it nearly always has the bases, and the others.
func (s *copySender) lacking(ctx context.Context, w wantedSegment) (alone, withBases []chunk.Hash, _ error) {
	held := func(h chunk.Hash) bool {
		return slices.ContainsFunc(w.Old, func(old prolly.Subtree) bool { return old.Hash == h })
	}
	if nodes, ok := s.written.beyond(w.Segment.Hash, held, s.HoldsWhole); ok {
		return nodes, nil, nil
	}
	s.metrics.compared.Inc()
	// Leaving out an old segment only has more sent. A top tree among them would have the whole atlas read.
	w.Old = slices.DeleteFunc(w.Old, func(old prolly.Subtree) bool { return old.Kind != prolly.Leaf && old.Kind != prolly.Inner })
	nodes, err := prolly.Added(ctx, s.store, []prolly.Subtree{w.Segment}, w.Old, func(prolly.Subtree) bool { return true })
	slices.SortStableFunc(nodes, leavesFirst)
	for _, n := range nodes {
		if slices.ContainsFunc(w.Old, func(old prolly.Subtree) bool { return old.Span.Overlaps(n.Span) }) {
			alone = append(alone, n.Hash)
		} else {
			withBases = append(withBases, n.Hash)
		}
	}
	return alone, withBases, err
}

// leavesFirst is about the order in which nodes lie on the disk.
func leavesFirst(a, b prolly.Subtree) int { return int(a.Kind) - int(b.Kind) }

// send sends the frames of some chunks. Sending a delta's bases too takes less time than making it whole.
func (s *copySender) send(nodes []chunk.Hash, withBases bool) (err error) {
	for len(nodes) > 0 && err == nil {
		if nodes, err = s.store.Gather(s.frames, nodes, withBases, bundleBytes); err == nil && s.frames.Len() >= bundleBytes {
			err = s.flush()
		}
	}
	return err
}

func (s *copySender) flush() error {
	m, shared := copied{Whole: s.whole}, false
	if s.whole = nil; s.frames.Len() > 0 {
		if m.Frames, shared = s.sealed.seal(s.frames, s.takers); !shared {
			s.metrics.sealed.Add(float64(len(m.Frames)))
		}
		s.metrics.served.Add(float64(len(m.Frames)))
	} else if len(m.Whole) == 0 {
		return nil
	}
	return s.stream.Send(m)
}
