package transfer

import (
	"context"
	"errors"
	"slices"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/net/link"
	"tidewater/internal/station/custody/share"
	"tidewater/internal/station/peers"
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
	// comparedBytes is about what could be sent in the time of such a comparison.
	comparedBytes = 32 << 10
)

func (cp *Copier) serveCopy(ctx context.Context, stream *link.Stream) error {
	var req copyRequest
	if err := stream.Recv(&req); err != nil {
		return err
	}
	if len(req.Segments) > copyBatch || len(req.Bases) > maxBasesAsked {
		return op.BadInput("a copy of more than %d segments or %d bases was asked for", copyBatch, maxBasesAsked)
	}
	defer cp.db.Work()()
	out := &copySender{Copier: cp, stream: stream, background: req.GiveWay != 0}
	if out.background {
		busy := func() { _ = stream.Send(copied{}) } // a failure shows at the next message
		out.queuer = queuer{deadline: time.Now().Add(min(req.GiveWay, share.LongestGiveWay)), sending: true, waiting: busy, told: time.Now()}
	} else {
		cp.awaited.Add(1)
		defer cp.awaited.Add(-1)
	}
	if out.pieces = make([]piece, 1); req.Chains {
		var err error
		if out.pieces[0].withBases, err = cp.store.WithBases(req.Bases); err != nil {
			return err
		}
	} else {
		out.pieces[0].alone = req.Bases
	}
	var last, skipped prolly.Subtree
	for i, w := range req.Segments {
		follows := func(seg prolly.Subtree) bool { return !seg.Hash.IsZero() && slices.Equal(seg.Anchor, w.Segment.Anchor) }
		if req.Own && (follows(skipped) || !cp.checks.HasBuilt(w.Segment.Hash)) || !cp.marks.HoldsWhole(w.Segment.Hash) {
			skipped = w.Segment
			continue
		}
		if w.Old = w.Old[:min(len(w.Old), maxOld)]; follows(last) {
			w.Old = append(w.Old, last)
		}
		if err := out.addSegment(ctx, w, i); err != nil {
			return err
		}
		last = w.Segment
	}
	return out.flush(ctx)
}

// A copySender answers one request for copies.
type copySender struct {
	*Copier
	stream     *link.Stream
	background bool // no job is waiting for these copies
	queuer     queuer
	pieces     []piece // that are yet to be sent
	nodes      int     // in those
	shared     bool    // the last may take more small segments
}

// addSegment queues the segment at a position of the request.
func (s *copySender) addSegment(ctx context.Context, w wantedSegment, position int) error {
	nodes, err := s.lacking(ctx, w)
	if err != nil {
		return err
	}
	// The other side's builder is nearly always a custodian too. A bundle that waited for it would keep another out.
	takers, small := len(peers.Without(s.x.Rosters.Roster().Custodians(w.Segment.Anchor), s.self))-1, nodes.len() < ownBundles
	for s.nodes += nodes.len(); nodes.len() > pieceNodes; nodes = nodes.after(pieceNodes) {
		s.pieces = append(s.pieces, piece{nodeQueue: nodes.first(pieceNodes), takers: takers})
	}
	if !small || !s.shared {
		s.pieces = append(s.pieces, piece{takers: takers})
	}
	p := &s.pieces[len(s.pieces)-1]
	p.withBases, p.alone, p.whole = append(p.withBases, nodes.withBases...), append(p.alone, nodes.alone...), append(p.whole, position)
	if s.shared = small && p.len() < pieceNodes; s.nodes >= mostOffered || !s.background && !s.shared {
		return s.flush(ctx)
	}
	return nil
}

// lacking lists the nodes of a segment that the asker lacks.
func (s *copySender) lacking(ctx context.Context, w wantedSegment) (q nodeQueue, err error) {
	held := func(h chunk.Hash) bool {
		return slices.ContainsFunc(w.Old, func(old prolly.Subtree) bool { return old.Hash == h })
	}
	if nodes, ok := s.checks.Beyond(w.Segment.Hash, held, s.marks.HoldsWhole); ok {
		return nodeQueue{alone: nodes}, nil
	}
	err = s.inTurn(ctx, &s.queuer, func() (_ int, err error) {
		q, err = s.compare(ctx, w)
		return comparedBytes, err
	})
	return q, err
}

// compare is lacking for a segment of which the station has no list.
func (s *copySender) compare(ctx context.Context, w wantedSegment) (q nodeQueue, _ error) {
	s.compared.Inc()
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
	if err == nil {
		q.withBases, err = s.store.WithBases(q.withBases)
	}
	s.checks.AuditIfMissing(w.Segment.Hash, err)
	return q, err
}

// leavesFirst is about the order in which nodes lie on the disk.
func leavesFirst(a, b prolly.Subtree) int { return int(a.Kind) - int(b.Kind) }

// flush sends the pieces that are queued.
func (s *copySender) flush(ctx context.Context) error {
	pieces, offers := s.pieces, s.background && s.nodes >= leastOffered
	if s.pieces, s.nodes, s.shared = nil, 0, false; offers {
		if err := errors.Join(s.stream.Queue(copied{Whole: []int{offerFollows}}), s.stream.Send(offerOf(pieces))); err != nil {
			return err
		}
	}
	for _, p := range pieces {
		if offers {
			var held heldBits
			if err := s.stream.Recv(&held); err != nil {
				return err
			}
			p.nodeQueue = p.without(held)
		}
		if err := s.sendPiece(ctx, p); err != nil {
			return err
		}
	}
	return nil
}

func (s *copySender) sendPiece(ctx context.Context, p piece) (err error) {
	for err == nil && p.len()+len(p.whole) > 0 {
		var m copied
		if m.Frames, err = s.nextBundle(ctx, &p); err != nil {
			return err
		} else if p.len() == 0 {
			m.Whole, p.whole = p.whole, nil
		}
		err = s.stream.Send(m)
	}
	return err
}

// nextBundle takes the first nodes off a piece, once the station and its link have time for them.
func (s *copySender) nextBundle(ctx context.Context, p *piece) (data []byte, err error) {
	if p.len() == 0 {
		return nil, nil
	}
	err = s.inTurn(ctx, &s.queuer, func() (n int, err error) {
		data, n, err = s.bundles.take(p.nodeQueue, p.takers, func() ([]byte, int, error) {
			data, n, err := p.seal(s.store, &s.shortcuts)
			s.sealed.Add(float64(len(data)))
			return data, n, err
		})
		p.nodeQueue = p.after(n)
		if s.served.Add(float64(len(data))); err == nil && s.background {
			sent, resent := s.x.Node.LookAtLoss(s.stream.Peer().ID)
			err = op.Sleep(ctx, s.outflow.turn(len(data), sent, resent))
		}
		return len(data), err
	})
	return data, err
}
