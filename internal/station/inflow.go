package station

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/link"
	"tidewater/internal/member"
	"tidewater/internal/op"
	"tidewater/internal/prolly"
	"tidewater/internal/sheet"
)

// maxPulls bounds the streams of rows that one builder has open.
const maxPulls = 256

// maxPullTries bounds the streams for one holder's rows.
const maxPullTries = 4

// A pullError is the failure of a source of rows.
type pullError struct {
	holder member.ID
	error
}

// An inflow is the rows that a builder is pulling. Each source sends its own in
// key order, so the first segments can be built while the rest are on their way.
type inflow struct {
	rows  *sheet.Set
	stop  func() // ends the pulls, and waits for them
	moved bell

	mu      sync.Mutex
	reached map[member.ID][]byte // for each holder that hasn't ended, a key below which all its rows are here
	last    time.Time            // when any last moved
	err     error
}

// pullAll starts to add the sources' rows in the given spans to into.
func (s *Station) pullAll(ctx context.Context, sources []source, spans prolly.Spans, into *sheet.Set) *inflow {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	in := &inflow{rows: into, stop: func() { cancel(); running.Wait() }, reached: map[member.ID][]byte{}, last: time.Now()}
	requests := map[member.ID]rowsRequest{}
	for _, from := range sources {
		requests[from.Holder] = rowsRequest{Sets: append(requests[from.Holder].Sets, from.Set), Spans: spans}
		in.reached[from.Holder] = []byte{0}
	}
	running.Go(func() {
		g, ctx := errgroup.WithContext(ctx)
		g.SetLimit(maxPulls)
		for holder, req := range requests {
			g.Go(func() error {
				if err := s.pullPatiently(ctx, holder, req, in); err != nil {
					return pullError{holder, err}
				}
				in.update(func() { delete(in.reached, holder) })
				return nil
			})
		}
		if err := g.Wait(); err != nil {
			in.update(func() { in.err = err })
		}
	})
	return in
}

func (in *inflow) update(f func()) {
	in.mu.Lock()
	f()
	in.last = time.Now()
	in.mu.Unlock()
	in.moved.ring()
}

// await is a settle.Job's Await.
func (in *inflow) await(ctx context.Context, span prolly.Span) (prolly.Span, error) {
	for {
		moved := in.moved.listen()
		if here, err := in.here(); err != nil || here.Covers(span) {
			return here, err
		}
		select {
		case <-moved:
		case <-ctx.Done():
			return prolly.Span{}, context.Cause(ctx)
		}
	}
}

// here returns the keys whose rows have all arrived.
func (in *inflow) here() (here prolly.Span, err error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, key := range in.reached {
		if here.Hi == nil || bytes.Compare(key, here.Hi) < 0 {
			here.Hi = key
		}
	}
	return here, in.err
}

func (in *inflow) lastMoved() time.Time {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.last
}

// pullPatiently is pull, but in a large fleet it goes on from where it was if the stream is cut, unless
// the holder is down. Among 62,000 pairs of stations some always are cut, and doing without a
// station for that costs the round as much time again. A row that comes twice does no harm.
func (s *Station) pullPatiently(ctx context.Context, from member.ID, req rowsRequest, in *inflow) error {
	for tries := 1; ; tries++ {
		err := s.pull(ctx, from, req, in)
		_, answered := errors.AsType[*link.RemoteError](err)
		if answered || !errors.Is(err, op.ErrUnreachable) || !s.inLargeFleet() || tries == maxPullTries || s.isReportedDown(from) {
			return err
		}
		if err := op.Sleep(ctx, pulseInterval); err != nil {
			return err
		}
		req.Spans = in.rest(from, req.Spans)
	}
}

// rest returns the part of spans in which a holder may still have rows.
func (in *inflow) rest(holder member.ID, spans prolly.Spans) prolly.Spans {
	in.mu.Lock()
	defer in.mu.Unlock()
	reached := in.reached[holder]
	spans = slices.DeleteFunc(slices.Clone(spans), func(s prolly.Span) bool { return len(s.Hi) > 0 && bytes.Compare(s.Hi, reached) <= 0 })
	if len(spans) > 0 && bytes.Compare(spans[0].Lo, reached) < 0 {
		spans[0].Lo = reached
	}
	return spans
}

// pull adds one station's rows to the inflow.
func (s *Station) pull(ctx context.Context, from member.ID, req rowsRequest, in *inflow) (err error) {
	stream, err := s.x.Node.Open(ctx, link.Target{ID: from}, rowsMethod)
	if err != nil {
		return err
	}
	defer stream.Close()
	if err := errors.Join(stream.Queue(req), stream.CloseSend()); err != nil {
		return err
	}
	r := rowReader{w: in.rows.NewWriter()}
	defer func() { err = errors.Join(err, r.w.Close()) }()
	// Rows can be read once their writer is closed, which sorts, and may spill. That
	// leaves a sheet each time, so it is done after 1, 4, 16 ... blocks.
	for blocks, due := 1, 1; ; blocks++ {
		var block []byte
		if err := stream.Recv(&block); err == io.EOF {
			return s.rota.do(ctx, true, r.w.Close)
		} else if err != nil {
			return err
		}
		if err := s.rota.do(ctx, true, func() error { return r.add(block) }); err != nil {
			return err
		}
		if blocks >= due && len(r.last) > 0 {
			if err := s.rota.do(ctx, true, r.w.Close); err != nil {
				return err
			}
			r.w, due = in.rows.NewWriter(), 4*due
			in.update(func() {
				in.reached[from] = bytes.Clone(slices.MaxFunc([][]byte{in.reached[from], r.last}, bytes.Compare))
			})
		}
	}
}
