package custody

import (
	"context"
	"slices"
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
	// sharedNodes is how many nodes of smaller segments are gathered before they are sent.
	sharedNodes = 2048
	// maxOld is how many old segments a source compares a new one with.
	maxOld = 64
)

func (cu *Custodian) serveCopy(ctx context.Context, stream *link.Stream) error {
	var req copyRequest
	if err := stream.Recv(&req); err != nil {
		return err
	}
	if len(req.Segments) > copyBatch || len(req.Bases) > maxBasesAsked {
		return op.BadInput("a copy of more than %d segments or %d bases was asked for", copyBatch, maxBasesAsked)
	}
	defer cu.db.Work()()
	out := &copySender{Custodian: cu, stream: stream, queue: nodeQueue{withBases: req.Bases}}
	out.until = time.Now().Add(min(req.GiveWay, longestGiveWay))
	out.window.of = &cu.sending
	defer out.window.close()
	var last prolly.Subtree
	for i, w := range req.Segments {
		if !cu.HoldsWhole(w.Segment.Hash) {
			continue
		}
		if w.Old = w.Old[:min(len(w.Old), maxOld)]; !last.Hash.IsZero() && slices.Equal(last.Anchor, w.Segment.Anchor) {
			w.Old = append(w.Old, last)
		}
		if err := out.sendSegment(ctx, w, i); err != nil {
			return err
		}
		last = w.Segment
	}
	return out.flush(ctx)
}

// A copySender answers one request for copies.
type copySender struct {
	*Custodian
	stream *link.Stream
	until  time.Time // it gives way to calls
	window sendWindow
	queue  nodeQueue
	whole  []int // the positions of the segments that end in the queue
	takers int   // the stations that will want these nodes
}

// sendSegment sends or queues the segment at a position of the request.
func (s *copySender) sendSegment(ctx context.Context, w wantedSegment, position int) error {
	nodes, err := s.lacking(ctx, w)
	large := nodes.len() >= ownBundles
	if err == nil && large {
		err = s.flush(ctx)
	}
	if err != nil {
		return err
	}
	s.takers = len(without(s.roster().Custodians(w.Segment.Anchor), []member.ID{s.self}))
	s.queue = nodeQueue{append(s.queue.withBases, nodes.withBases...), append(s.queue.alone, nodes.alone...)}
	if s.whole = append(s.whole, position); large || s.queue.len() >= sharedNodes {
		return s.flush(ctx)
	}
	return nil
}

// lacking lists the nodes of a segment that the asker lacks.
func (s *copySender) lacking(ctx context.Context, w wantedSegment) (q nodeQueue, _ error) {
	held := func(h chunk.Hash) bool {
		return slices.ContainsFunc(w.Old, func(old prolly.Subtree) bool { return old.Hash == h })
	}
	if nodes, ok := s.written.beyond(w.Segment.Hash, held, s.HoldsWhole); ok {
		return nodeQueue{alone: nodes}, nil
	} else if err := s.afterCalls(ctx, s.until); err != nil {
		return q, err
	}
	s.metrics.compared.Inc()
	// Leaving out an old segment only has more sent. A top tree among them would have the whole atlas read.
	w.Old = slices.DeleteFunc(w.Old, func(old prolly.Subtree) bool { return old.Kind != prolly.Leaf && old.Kind != prolly.Inner })
	nodes, err := prolly.Added(ctx, s.store, []prolly.Subtree{w.Segment}, w.Old, func(prolly.Subtree) bool { return true })
	slices.SortStableFunc(nodes, leavesFirst)
	for _, n := range nodes {
		if slices.ContainsFunc(w.Old, func(old prolly.Subtree) bool { return old.Span.Overlaps(n.Span) }) {
			q.alone = append(q.alone, n.Hash) // where the asker has an older node, it nearly always has the base
		} else {
			q.withBases = append(q.withBases, n.Hash)
		}
	}
	s.auditIfMissing(w.Segment.Hash, err)
	return q, err
}

// leavesFirst is about the order in which nodes lie on the disk.
func leavesFirst(a, b prolly.Subtree) int { return int(a.Kind) - int(b.Kind) }

func (s *copySender) flush(ctx context.Context) (err error) {
	for err == nil && s.queue.len()+len(s.whole) > 0 {
		var m copied
		if m.Frames, err = s.nextBundle(ctx); err != nil {
			return err
		} else if s.queue.len() == 0 {
			m.Whole, s.whole = s.whole, nil
		}
		err = s.send(ctx, m)
	}
	return err
}

func (s *copySender) send(ctx context.Context, m copied) error {
	if s.window.last.Room > 0 { // no job is waiting for these
		if err := s.throttle.charge(ctx, len(m.Frames), s.host.Crunching); err != nil {
			return err
		}
	}
	s.window.add(len(m.Frames))
	return s.stream.Send(m)
}

func (s *copySender) nextBundle(ctx context.Context) ([]byte, error) {
	if err := s.window.await(s.stream.Recv); err != nil {
		return nil, err
	}
	if err := s.afterCalls(ctx, s.until); err != nil || s.queue.len() == 0 {
		return nil, err
	}
	data, n, err := s.sealed.take(s.queue, s.takers, func() ([]byte, int, error) {
		data, n, err := s.queue.seal(s.store, &s.shortcuts)
		s.metrics.sealed.Add(float64(len(data)))
		return data, n, err
	})
	s.queue = s.queue.after(n)
	s.metrics.served.Add(float64(len(data)))
	return data, err
}
