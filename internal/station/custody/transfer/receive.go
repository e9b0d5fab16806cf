package transfer

import (
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/base/wire"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/custody/check"
	"tidewater/internal/station/custody/share"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/peers"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// A custodian copies a new segment by naming the old ones that it holds. The source (source.go) sends the nodes that
// those lack, as they lie on its disk, and they are stored without being decoded. Package check says when they are checked.

var copyMethod = link.Method{Name: "copy", Bulk: true, Idle: 2 * longestCopy}

const (
	// copyBatch is how many segments one request asks for, and sourcesAtOnce how many stations are asked at a time.
	copyBatch     = 256
	sourcesAtOnce = 16
	// copyStall is how long a source may send nothing, beyond the time for which it may give way.
	copyStall = 5 * time.Second
	// hedgeAfter is how long a request may take beyond that time, before the other sources are tried. They may have their copies by then.
	hedgeAfter = 10 * time.Second
	// That time starts again whenever whole segments of goodProgress bytes have come, as no other source would be quicker.
	goodProgress = 2 << 20
	// longestCopy bounds any try, or a source that trickles would hold up all later copies. The segments are then fetched by their nodes.
	longestCopy = 2 * time.Minute
	// maxOrphanBytes bounds the deltas that wait in memory for their bases.
	maxOrphanBytes = 2 << 20
	// maxBasesAsked is more than those and one more bundle can have.
	maxBasesAsked = 1 << 16
)

type copyRequest struct {
	Segments []wantedSegment `cbor:"1,keyasint,omitempty"`
	Bases    []chunk.Hash    `cbor:"2,keyasint,omitempty"` // stubs, of deltas that were sent before
	GiveWay  time.Duration   `cbor:"3,keyasint,omitempty"` // until the deadline, which may have passed; 0 if a job is waiting
	Chains   bool            `cbor:"4,keyasint,omitempty"` // the bases of Bases are wanted too
	// Own asks only for the segments that the source has built, and under each anchor only until one that it hasn't.
	Own bool `cbor:"5,keyasint,omitempty"`
}

// A wantedSegment leaves out the spans that the source can do without. For a few edits, they would be a fifth of the bytes.
type wantedSegment struct {
	_       struct{} `cbor:",toarray"`
	Segment prolly.Subtree
	Old     []prolly.Subtree // that overlap it, and that the asker holds whole
}

// A copied is some frames, and the positions of the wanted segments whose last frames they include. With neither, it says that the
// source is busy.
type copied struct {
	_      struct{}    `cbor:",toarray"`
	Frames reusedBytes // a sealed chunk.Bundle
	Whole  []int
}

// reusedBytes are decoded into the memory that they have. Fresh pages for each message would cost a tenth of storing it.
type reusedBytes []byte

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (b *reusedBytes) UnmarshalBinary(data []byte) error {
	*b = append((*b)[:0], data...)
	return nil
}

var spareMessages = sync.Pool{New: func() any { return new(copied) }}

// A copying is one attempt to get some segments.
type copying struct {
	*Copier
	sources  func(anchor []byte) []member.ID
	deadline time.Time    // until which both ends give way to calls; zero if a call is waiting
	before   predecessors // nil unless the segments are of several roots
	moved    func()
	sides    *epoch.Sides // nil unless there is so much to copy that both sides should serve it

	failed map[member.ID]bool
	slow   []member.ID // those of them that were only slow

	// lastResort has it ask sources that seem down, before it waits for a slow one. They may only have missed a ping.
	lastResort bool
}

// run asks each segment's sources in turn.
func (c *copying) run(ctx context.Context, segments []prolly.Subtree) {
	defer c.db.Work()()
	if c.failed = map[member.ID]bool{c.self: true}; c.before != nil || c.sides != nil {
		segments = c.askBuilders(ctx, slices.Clone(segments))
	}
	wanted := c.withOld(ctx, segments)
	terms := copyTerms{giveWay: c.deadline, limit: hedgeAfter, moved: c.moved}
	if c.askInTurn(ctx, wanted, c.sources, terms); len(c.slow) > 0 {
		c.lastResort = true
		c.askInTurn(ctx, wanted, c.sources, terms)
		c.lastResort = false
		for _, id := range c.slow {
			delete(c.failed, id)
		}
		terms.limit = longestCopy
		c.askInTurn(ctx, wanted, c.sources, terms)
	}
}

// copyTerms says until when a request gives way to calls, and how much longer it may take.
type copyTerms struct {
	giveWay time.Time
	limit   time.Duration
	own     bool   // see copyRequest
	moved   func() // hears of each whole segment, and of any sign that the next will come
}

// grace is how long a request may yet spend on giving way. Even an overdue one crawls through a stage of an epoch.
func (t copyTerms) grace() time.Duration {
	if t.giveWay.IsZero() {
		return 0
	}
	return max(time.Until(t.giveWay), share.LongestGiveWay/2)
}

var errSlowSource = errors.New("it is taking too long")

// askInTurn asks for each segment at its first source that has not failed, and then at the next. It notes those that fail.
func (c *copying) askInTurn(ctx context.Context, wanted []wantedSegment, sources func(anchor []byte) []member.ID, terms copyTerms) {
	r := rota{
		sources: sources,
		lacks:   func(w wantedSegment) bool { return ctx.Err() == nil && !c.marks.HoldsWhole(w.Segment.Hash) },
		usable: func(id member.ID) bool {
			return !c.failed[id] && (!c.x.Health.OutOfReach(id) || c.lastResort && !c.x.Health.Benched(id))
		},
		ask: func(id member.ID, batch []wantedSegment) error { return c.copyFrom(ctx, id, batch, terms) },
		failed: func(id member.ID, err error) {
			c.log.Debug("a copy broke off", "peer", id, "error", err)
			if c.failed[id] = true; errors.Is(err, errSlowSource) {
				c.slow = append(c.slow, id)
			}
		},
	}
	r.run(wanted)
}

// withOld finds for each segment what this station holds of the same keys: in the last root that
// it has copied, in the root before the segment's, and of its own making.
func (c *copying) withOld(ctx context.Context, segments []prolly.Subtree) (wanted []wantedSegment) {
	for seg, known := range c.overlapping(ctx, c.host.Copied().Top, slices.SortedStableFunc(slices.Values(segments), share.ByAnchor)) {
		if own, ok := c.checks.Latest(seg.Anchor); ok {
			known = append(known, own)
		}
		var old []prolly.Subtree
		for _, k := range append(known, c.before[seg.Hash]...) {
			if !slices.ContainsFunc(old, func(o prolly.Subtree) bool { return o.Hash == k.Hash }) && c.marks.HoldsWhole(k.Hash) {
				old = append(old, k)
			}
		}
		wanted = append(wanted, wantedWith(seg, old))
	}
	return wanted
}

// overlapping yields some segments, which are in order, each with those of a top tree that overlap it. It yields none of those if it can't read the tree.
func (cp *Copier) overlapping(ctx context.Context, top chunk.Hash, segments []prolly.Subtree) iter.Seq2[prolly.Subtree, []prolly.Subtree] {
	return func(yield func(prolly.Subtree, []prolly.Subtree) bool) {
		var others []prolly.Subtree
		if !top.IsZero() && len(segments) > 0 {
			others, _ = prolly.Segments(ctx, cp.store, top, &prolly.Sweep{Spans: spansOf(segments)})
		}
		for _, seg := range segments {
			for len(others) > 0 && share.ByAnchor(others[0], seg) < 0 && !others[0].Span.Overlaps(seg.Span) {
				others = others[1:]
			}
			n := 0
			for n < len(others) && others[n].Span.Overlaps(seg.Span) {
				n++
			}
			if !yield(seg, others[:n:n]) {
				return
			}
		}
	}
}

// spansOf returns the keys of some segments, which are in order but may overlap.
func spansOf(segments []prolly.Subtree) (spans prolly.Spans) {
	for _, seg := range segments {
		last := max(len(spans)-1, 0)
		spans = append(spans[:last], spans[last:].Union(prolly.Spans{seg.Span})...)
	}
	return spans
}

func wantedWith(seg prolly.Subtree, old []prolly.Subtree) wantedSegment {
	for i := range old {
		if old[i].Anchor = nil; old[i].Span.Covers(seg.Span) {
			old[i].Span = prolly.Span{}
		}
	}
	seg.Span = prolly.Span{}
	return wantedSegment{Segment: seg, Old: old}
}

// copyFrom asks one station for segments, and marks those that it has. So it does with those that came before the copy broke off.
func (cp *Copier) copyFrom(ctx context.Context, source member.ID, wanted []wantedSegment, terms copyTerms) error {
	// Jobs may have fetched some meanwhile.
	if wanted = slices.DeleteFunc(slices.Clone(wanted), func(w wantedSegment) bool { return cp.marks.HoldsWhole(w.Segment.Hash) }); len(wanted) == 0 {
		return nil
	}
	asking, cancel := context.WithTimeoutCause(ctx, terms.grace()+longestCopy, errSlowSource)
	defer cancel()
	asking, giveUp := context.WithCancelCause(asking)
	defer giveUp(nil)
	slow, bytes := peers.NewWatch(terms.grace()+terms.limit, func() { giveUp(errSlowSource) }), 0
	defer slow.Stop()
	asking, stop := cp.x.Health.UntilBenched(asking, source)
	defer stop()
	r := &copyReceiver{Copier: cp, source: source, arrival: cp.checks.BeginCopy()}
	r.queuer = queuer{deadline: terms.giveWay, waiting: func() { // that is not the source's doing
		slow.Reset(terms.grace() + terms.limit)
		terms.moved()
	}}
	if terms.giveWay.IsZero() {
		cp.awaited.Add(1)
		defer cp.awaited.Add(-1)
	}
	var whole []prolly.Subtree
	stored := 0 // so many of those have no orphans
	defer func() { r.arrival.End(whole) }()
	err := r.ask(asking, copyRequest{Segments: wanted, Own: terms.own}, func(m copied) (err error) {
		if bytes += len(m.Frames); len(m.Whole) == 0 && !terms.giveWay.IsZero() {
			terms.moved() // it is busy, or in a long segment
		} else if bytes >= goodProgress && len(m.Whole) > 0 {
			bytes = 0
			slow.Reset(terms.grace() + terms.limit)
		}
		for _, i := range m.Whole {
			if i < 0 || i >= len(wanted) || len(whole) == len(wanted) {
				return wire.ErrMalformed
			}
			whole = append(whole, wanted[i].Segment)
		}
		if r.orphanBytes > maxOrphanBytes {
			err = r.adoptOrphans(asking)
		}
		if err == nil && len(r.orphans) == 0 && stored < len(whole) {
			stored = len(whole)
			terms.moved()
		}
		return err
	})
	if err == nil {
		err = r.adoptOrphans(asking)
	}
	if err != nil {
		whole, err = whole[:stored], errors.Join(err, context.Cause(asking))
	}
	if len(whole) == 0 || errors.Is(err, check.ErrWrongCopy) || errors.Is(err, wire.ErrMalformed) {
		return err
	}
	if err := r.arrival.Completed(context.WithoutCancel(ctx), whole); err != nil {
		return err
	}
	cp.copied.Add(float64(len(whole)))
	return errors.Join(err, cp.marks.MarkWhole(whole))
}

type copyReceiver struct {
	*Copier
	source  member.ID
	queuer  queuer
	frames  int64
	arrival *check.Arrival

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
	moved := func() { op.Report(ctx, op.Progress{Stage: "copying", Unit: "chunks", Done: r.frames}) }
	stream.Watch(epoch.MovedInterval, moved)
	send, in := stream.CloseSend, taker{streams: &r.takers, renew: r.store.Renew}
	defer in.close()
	deadline := r.queuer.deadline
	if !deadline.IsZero() {
		send, req.GiveWay = stream.Flush, cmp.Or(time.Until(deadline), 1)
	}
	if err := errors.Join(stream.Queue(req), send()); err != nil {
		return err
	}
	m := spareMessages.Get().(*copied)
	defer spareMessages.Put(m)
	for {
		stalled.Reset(max(time.Until(deadline), 0) + copyStall + r.x.Slack())
		if err := receive(stream, m, &in); err == io.EOF {
			return nil
		} else if stalled.Stop(); err != nil {
			return err
		}
		before := r.frames
		if err := r.unbundle(ctx, m.Frames); err != nil {
			return err
		}
		in.arrived(r.frames-before, len(m.Frames))
		if err := got(*m); err != nil {
			return err
		}
		if len(m.Frames) > 0 { // a job whose segment is lost asks again and again, and must not seem to be getting anywhere
			moved()
		}
		if err := in.answer(func(held heldBits) { _ = stream.Queue(held) }); err != nil {
			return err
		} else if !deadline.IsZero() {
			_ = stream.Flush() // the source may have finished, and Recv reports any other failure
		}
	}
}

// receive reads the next message, and any offer that follows it.
func receive(stream *link.Stream, m *copied, in *taker) error {
	*m = copied{Frames: m.Frames[:0]}
	if err := stream.Recv(m); err != nil || !slices.Equal(m.Whole, []int{offerFollows}) {
		return err
	}
	var o offer
	err := stream.Recv(&o)
	in.offered(o)
	m.Whole = nil
	return err
}

var unbundlers = sync.Pool{New: func() any { return new(chunk.Unbundler) }}

// unbundle stores a bundle once the station has time for it. Until then the source is asked for no more.
func (r *copyReceiver) unbundle(ctx context.Context, sealed []byte) error {
	if len(sealed) == 0 {
		return nil
	}
	return r.inTurn(ctx, &r.queuer, func() (int, error) {
		in := unbundlers.Get().(*chunk.Unbundler)
		defer unbundlers.Put(in)
		return len(sealed), in.Batches(sealed, func(frames []chunk.Frame) error {
			for _, f := range frames {
				r.Entrust(f)
			}
			r.frames += int64(len(frames))
			return r.put(ctx, frames)
		})
	})
}

// put stores frames and checks a sample of them. It keeps those whose bases the station lacks.
func (r *copyReceiver) put(ctx context.Context, frames []chunk.Frame) error {
	orphans, err := r.store.PutFrames(frames)
	if err != nil {
		return err
	}
	stored := make([]chunk.Frame, 0, len(frames))
	for _, f := range frames {
		if len(orphans) == 0 || orphans[0].Hash != f.Hash {
			stored = append(stored, f)
			continue
		} else if r.orphanBytes > 2*maxOrphanBytes+chunk.MaxSize {
			return errNoBases
		}
		orphans, f.Body = orphans[1:], slices.Clone(f.Body)
		r.orphans, r.orphanBytes = append(r.orphans, f), r.orphanBytes+len(f.Body)+2*len(f.Hash)
	}
	return r.arrival.Stored(ctx, stored)
}

var errNoBases = errors.New("it sent deltas without their bases")

// adoptOrphans fetches the bases that the station lacks. It does if it has skipped a version, or got the old one in another form.
// It nearly always has the bases of those, so it asks for whole chains only the second time.
func (r *copyReceiver) adoptOrphans(ctx context.Context) error {
	for _, chains := range []bool{false, true} {
		orphans, bases := r.orphans, map[chunk.Hash]bool{}
		for _, f := range slices.Backward(orphans) {
			bases[f.Base] = true
			delete(bases, f.Hash.Stub()) // it is the base of a later one
		}
		if r.orphans, r.orphanBytes = nil, 0; len(bases) == 0 {
			return nil
		}
		req := copyRequest{Bases: slices.Collect(maps.Keys(bases)), Chains: chains}
		if err := r.ask(ctx, req, func(copied) error { return nil }); err != nil {
			return err
		}
		orphans, r.orphans, r.orphanBytes = append(r.orphans, orphans...), nil, 0
		if err := r.put(ctx, orphans); err != nil || len(r.orphans) == 0 {
			return err
		}
	}
	return errNoBases
}
