package custody

import (
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/op"
	"tidewater/internal/base/wire"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/peers"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// A custodian copies a new segment by naming the old ones that it holds. The source sends the nodes that
// those lack, as they lie on its disk, and they are stored unread: most are small deltas, and checking one
// costs nearly as much as building it. They are checked once the station is idle; see arrivals.go.

var copyMethod = link.Method{Name: "copy", Bulk: true, Idle: 2 * longestGiveWay}

const (
	// copyBatch is how many segments one request asks for, and sourcesAtOnce how many stations are asked at a time.
	copyBatch     = 256
	sourcesAtOnce = 16
	// maxOld is how many old segments a source compares a new one with.
	maxOld = 64
	// bundleBytes is how much goes in one message. The more frames are compressed together, the smaller each.
	bundleBytes = 256 << 10
	// copyStall is how long a source may send nothing, beyond the time for which it may give way.
	copyStall = 5 * time.Second
	// longestCopy bounds a request, or a source that trickles would hold up all later copies. A repair pass takes over.
	longestCopy = longestGiveWay + 2*time.Minute
	// maxOrphanBytes bounds the deltas that wait in memory for their bases.
	maxOrphanBytes = 2 << 20
)

type copyRequest struct {
	Segments []wantedSegment `cbor:"1,keyasint,omitempty"`
	Bases    []chunk.Hash    `cbor:"2,keyasint,omitempty"` // of deltas that were sent before
	GiveWay  time.Duration   `cbor:"3,keyasint,omitempty"` // how long the source may put calls first
}

type wantedSegment struct {
	_       struct{} `cbor:",toarray"`
	Segment prolly.Subtree
	Old     []prolly.Subtree // that overlap it, and that the asker holds whole
}

// A copied is some frames, and the positions of the wanted segments whose last frames they include.
type copied struct {
	_      struct{} `cbor:",toarray"`
	Frames []byte   // a sealed chunk.Bundle
	Whole  []int
}

func (cu *Custodian) serveCopy(ctx context.Context, stream *link.Stream) error {
	var req copyRequest
	if err := stream.Recv(&req); err != nil {
		return err
	}
	if len(req.Segments) > copyBatch {
		return op.BadInput("a copy of more than %d segments was asked for", copyBatch)
	}
	defer cu.db.Work()()
	out, until := &copySender{store: cu.store, stream: stream}, time.Now().Add(min(req.GiveWay, longestGiveWay))
	for _, h := range req.Bases {
		if err := out.send(h, true); err != nil {
			return err
		}
	}
	for i, w := range req.Segments {
		if !cu.HoldsWhole(w.Segment.Hash) {
			continue
		}
		if i == 0 || !slices.Equal(w.Segment.Anchor, req.Segments[i-1].Segment.Anchor) {
			out.sent = nil // only the versions of one segment have nodes in common
		}
		if err := errors.Join(cu.afterCalls(ctx, until), out.sendSegment(ctx, w)); err != nil {
			return err
		}
		out.whole = append(out.whole, i)
	}
	return out.flush()
}

type copySender struct {
	store  *chunk.Store
	stream *link.Stream
	sent   map[chunk.Hash]bool
	frames chunk.Bundle
	whole  []int
}

func (s *copySender) sendSegment(ctx context.Context, w wantedSegment) error {
	// Leaving out an old segment only has more sent. A top tree among them would have the whole atlas read.
	w.Old = slices.DeleteFunc(w.Old[:min(len(w.Old), maxOld)], func(old prolly.Subtree) bool { return old.Kind != prolly.Leaf && old.Kind != prolly.Inner })
	nodes, err := prolly.Added(ctx, s.store, []prolly.Subtree{w.Segment}, w.Old, func(prolly.Subtree) bool { return true })
	for _, n := range nodes {
		// Where the asker has an older version of a node, it nearly always has the base of its delta.
		familiar := slices.ContainsFunc(w.Old, func(old prolly.Subtree) bool { return old.Span.Overlaps(n.Span) })
		if err == nil {
			err = s.send(n.Hash, !familiar)
		}
	}
	return err
}

// send sends a chunk's frame. Sending its bases too takes less time than making it whole.
func (s *copySender) send(h chunk.Hash, withBases bool) error {
	if s.sent[h] {
		return nil
	} else if s.sent == nil {
		s.sent = map[chunk.Hash]bool{}
	}
	stored := s.store.StoredAlone
	if withBases {
		stored = s.store.Stored
	}
	frames, err := stored(h)
	for _, f := range frames {
		if !s.sent[f.Hash] {
			s.sent[f.Hash] = true
			s.frames.Add(f)
		}
	}
	if err != nil || s.frames.Len() < bundleBytes {
		return err
	}
	return s.flush()
}

func (s *copySender) flush() error {
	m := copied{Frames: s.frames.Seal(), Whole: s.whole}
	s.whole = nil
	return s.stream.Send(m)
}

// CopyNow fetches new segments from their builders, as far as that works. It is the cheap way for a job to catch up.
func (cu *Custodian) CopyNow(ctx context.Context, segments []prolly.Subtree) {
	cu.copySegments(ctx, segments, time.Time{}, cu.x.Builders.Of)
}

// copySegments asks each segment's sources in turn. Until the deadline, both ends give way to calls.
// Several versions of a segment should come oldest first. Whether one has arrived shows in its mark.
func (cu *Custodian) copySegments(ctx context.Context, segments []prolly.Subtree, deadline time.Time, sources func(anchor []byte) []member.ID) {
	defer cu.db.Work()()
	wanted := cu.withOld(ctx, segments)
	failed := map[member.ID]bool{cu.self: true}
	for turn := 0; len(wanted) > 0 && ctx.Err() == nil; turn++ {
		shares := map[member.ID][]wantedSegment{}
		wanted = slices.DeleteFunc(wanted, func(w wantedSegment) bool {
			ids := sources(w.Segment.Anchor)
			if turn >= len(ids) || cu.HoldsWhole(w.Segment.Hash) {
				return true
			} else if id := ids[turn]; !failed[id] && !cu.x.Health.OutOfReach(id) {
				shares[id] = append(shares[id], w)
			}
			return false
		})
		var asking errgroup.Group
		var mu sync.Mutex
		asking.SetLimit(sourcesAtOnce)
		for id, share := range shares {
			asking.Go(func() error {
				for batch := range slices.Chunk(share, copyBatch) {
					if err := cu.copyFrom(ctx, id, batch, deadline); err != nil {
						cu.log.Debug("a copy broke off", "peer", id, "error", err)
						mu.Lock()
						defer mu.Unlock()
						failed[id] = true
						break
					}
				}
				return nil
			})
		}
		_ = asking.Wait()
	}
}

// withOld finds for each segment what this station holds of the same keys, in the last root that it has copied.
func (cu *Custodian) withOld(ctx context.Context, segments []prolly.Subtree) (wanted []wantedSegment) {
	last := cu.copier.last()
	for _, seg := range slices.SortedStableFunc(slices.Values(segments), byAnchor) {
		if cu.HoldsWhole(seg.Hash) {
			continue
		}
		w := wantedSegment{Segment: seg}
		if n := len(wanted); n > 0 && wanted[n-1].Segment.Span.Covers(seg.Span) && slices.Equal(wanted[n-1].Segment.Anchor, seg.Anchor) {
			w.Old = wanted[n-1].Old
		} else if !last.Top.IsZero() {
			old, _ := prolly.Segments(ctx, cu.store, last.Top, prolly.Spans{seg.Span}) // without them, it is sent whole
			w.Old = slices.DeleteFunc(old, func(old prolly.Subtree) bool { return !cu.HoldsWhole(old.Hash) })
		}
		wanted = append(wanted, w)
	}
	return wanted
}

// copyFrom asks one station for segments, and marks those that it has.
func (cu *Custodian) copyFrom(ctx context.Context, source member.ID, wanted []wantedSegment, deadline time.Time) error {
	if err := cu.afterCalls(ctx, deadline); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, longestCopy)
	defer cancel()
	ctx, stop := cu.x.Health.UntilBenched(ctx, source)
	defer stop()
	r := &copyReceiver{Custodian: cu, source: source, deadline: deadline}
	var whole, marked []prolly.Subtree
	defer func() { cu.arrived(r.frames, marked) }() // frames stay even if the copy breaks off, or has none of what was asked for
	err := r.ask(ctx, copyRequest{Segments: wanted}, func(m copied) error {
		for _, i := range m.Whole {
			if i < 0 || i >= len(wanted) || len(whole) == len(wanted) {
				return wire.ErrMalformed
			}
			whole = append(whole, wanted[i].Segment)
		}
		if r.orphanBytes > maxOrphanBytes {
			return r.adoptOrphans(ctx)
		}
		return nil
	})
	if err == nil {
		err = r.adoptOrphans(ctx)
	}
	if err != nil || len(whole) == 0 {
		return err
	}
	marked = whole
	cu.metrics.copied.Add(float64(len(whole)))
	return cu.MarkWhole(whole)
}

type copyReceiver struct {
	*Custodian
	source   member.ID
	deadline time.Time
	frames   []chunk.Hash

	orphans     []chunk.Frame // deltas whose bases this station lacks
	orphanBytes int
}

// ask makes one request, stores the frames of each message and then calls got.
func (r *copyReceiver) ask(ctx context.Context, req copyRequest, got func(copied) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stalled := peers.NewWatch(copyStall+r.x.Slack(), func() { cancel(op.Unreachable("it stopped sending")) })
	defer stalled.Stop()
	stream, err := r.x.Node.Open(ctx, link.Target{ID: r.source}, copyMethod)
	if err != nil {
		return err
	}
	defer stream.Close()
	moved := func() { op.Report(ctx, op.Progress{Stage: "copying", Unit: "chunks", Done: int64(len(r.frames))}) }
	stream.Watch(epoch.MovedInterval, moved)
	req.GiveWay = max(time.Until(r.deadline), 0)
	if err := errors.Join(stream.Queue(req), stream.CloseSend()); err != nil {
		return err
	}
	for in := new(chunk.Unbundler); ; {
		var m copied
		stalled.Reset(max(time.Until(r.deadline), 0) + copyStall + r.x.Slack())
		if err := stream.Recv(&m); err == io.EOF {
			return nil
		} else if stalled.Stop(); err != nil {
			return err
		}
		if err := r.afterCalls(ctx, r.deadline); err != nil {
			return err
		}
		if err := in.Each(m.Frames, r.put); err != nil {
			return err
		}
		if err := got(m); err != nil {
			return err
		}
		if len(m.Frames) > 0 { // a job whose segment is lost asks again and again, and must not seem to be getting anywhere
			moved()
		}
	}
}

func (r *copyReceiver) put(f chunk.Frame) error {
	if r.Entrust(f); len(r.frames) < maxUnchecked {
		r.frames = append(r.frames, f.Hash)
	}
	err := r.store.PutFrame(f)
	if _, lacksBase := errors.AsType[*chunk.MissingError](err); lacksBase && r.orphanBytes <= 2*maxOrphanBytes+chunk.MaxSize {
		f.Body = slices.Clone(f.Body)
		r.orphans, r.orphanBytes, err = append(r.orphans, f), r.orphanBytes+len(f.Body)+2*len(f.Hash), nil
	}
	return err
}

// adoptOrphans fetches the bases that the station lacks. It does if it has skipped a version, or got the old one in another form.
func (r *copyReceiver) adoptOrphans(ctx context.Context) error {
	orphans, bases := r.orphans, map[chunk.Hash]bool{}
	for _, f := range slices.Backward(orphans) {
		bases[f.Base] = true
		delete(bases, f.Hash) // it is the base of a later one
	}
	if r.orphans, r.orphanBytes = nil, 0; len(bases) == 0 {
		return nil
	}
	if err := r.ask(ctx, copyRequest{Bases: slices.Collect(maps.Keys(bases))}, func(copied) error { return nil }); err != nil {
		return err
	}
	for _, f := range slices.Concat(orphans, r.orphans) {
		if err := r.store.PutFrame(f); err != nil {
			return err
		}
	}
	r.orphans, r.orphanBytes = nil, 0
	return nil
}
