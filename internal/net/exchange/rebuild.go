package exchange

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync"

	"tidewater/internal/base/op"
	"tidewater/internal/base/wire"
	"tidewater/internal/merge/recipe"
	"tidewater/internal/model/nodebatch"
	"tidewater/internal/net/link"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

const (
	// rebuilders is how many of one order's segments a boat works on at once.
	rebuilders = 4
	// pageStall is how long a boat waits for a page before it fetches nodes instead.
	pageStall    = 3 * holderStall
	maxPageBytes = 32 << 20
	// maxVainRebuilds is how often the link may break in mid-recipe with no segment done. A recipe starts afresh, while a walk resumes.
	maxVainRebuilds = 2
)

// Rebuild implements core.Network. If the link breaks, it carries on with the
// segments that are not done. If a station has no more to give, it leaves them.
// So it does after half the timeout without a page, as a walk may still pass over the custodian that is silent.
func (x *Exchange) Rebuild(ctx context.Context, order recipe.Order, own *extsort.Set) error {
	sel, err := order.Select.Selector()
	if err != nil {
		return err
	}
	var furthest op.Furthest[chunk.Hash]
	vain := 0
	err = Retry(op.WithTimeout(ctx, op.Timeout(ctx)/2), "rebuild the changed segments", func(ctx context.Context, advanced func()) (bool, error) {
		station, err := x.Nearest(ctx)
		if err != nil {
			return IsRefusal(err), err
		}
		r := &rebuild{x: x, order: order, sel: sel, own: own, furthest: &furthest, done: make([]bool, len(order.Segments))}
		err = r.run(ctx, link.Target{ID: station}, advanced)
		order.Segments = nil
		for i, done := range r.done {
			if !done {
				order.Segments = append(order.Segments, r.order.Segments[i])
			}
		}
		if len(order.Segments) < len(r.done) {
			vain = 0
		} else if r.begun {
			vain++
		}
		_, answered := errors.AsType[*link.RemoteError](err)
		if cut := !answered && errors.Is(err, op.ErrUnreachable); len(order.Segments) > 0 && (cut && vain < maxVainRebuilds || ctx.Err() != nil) {
			return false, err
		}
		if len(order.Segments) > 0 {
			x.Log.Warn("fetching the changed leaves of kept segments whole", "segments", len(order.Segments), "error", errors.Join(err, r.cause))
			return true, errLeftToAWalk
		}
		return true, nil
	})
	if err == errLeftToAWalk || errors.Is(err, op.ErrUnreachable) && !IsRefusal(err) && op.Timeout(ctx) > 0 && ctx.Err() == nil {
		return nil
	}
	return err
}

var errLeftToAWalk = errors.New("some segments are left to a walk")

// A rebuild is one request for recipes.
type rebuild struct {
	x     *Exchange
	order recipe.Order
	sel   prolly.Selector
	own   *extsort.Set

	furthest *op.Furthest[chunk.Hash] // pages of each new segment, in any request of the order
	begun    bool                     // something of a recipe has come

	mu    sync.Mutex
	done  []bool
	cause error // why a builder last failed
}

var errNoPages = errors.New("the station stopped sending recipes")

func (r *rebuild) run(outer context.Context, station link.Target, advanced func()) error {
	ctx, cancel := context.WithCancelCause(outer)
	defer cancel(nil)
	s, err := r.x.Node.Open(ctx, station, recipesMethod)
	if err != nil {
		return err
	}
	defer s.Close()
	if err := errors.Join(s.Queue(r.order), s.CloseSend()); err != nil {
		return err
	}
	var workers sync.WaitGroup
	defer workers.Wait()
	var queues [rebuilders]chan numberedPage
	for i := range queues {
		queues[i] = make(chan numberedPage, 8)
		defer close(queues[i])
		workers.Go(func() { r.follow(outer, queues[i], advanced) })
	}
	stalled := r.x.newStallTimer(station.ID, pageStall, func() { cancel(errNoPages) })
	defer stalled.Stop()
	var moves int64
	in := &watchedReader{Stream: s, moved: func() {
		r.begun, moves = true, moves+1
		stalled.Reset(pageStall)
		op.Arriving(ctx, len(r.done), moves) // a page may be long
	}}
	defer func() { r.begun = r.begun || in.since > 0 }()
	next := pageReceiver(in)
	for {
		page, err := next()
		switch {
		case err == io.EOF:
			return nil
		case err != nil && context.Cause(ctx) == errNoPages:
			return errNoPages
		case err != nil:
			return err
		case page.Segment >= uint64(len(r.done)):
			return errors.New("the station sent a recipe that was not asked for")
		}
		stalled.Stop() // a full queue is no fault of the station's
		queues[page.Segment%rebuilders] <- page
		stalled.Reset(pageStall)
	}
}

// follow builds some of the segments. A first page starts a recipe afresh, as
// when another custodian has taken it over.
func (r *rebuild) follow(ctx context.Context, pages <-chan numberedPage, advanced func()) {
	builders, followed := map[uint64]*recipe.Builder{}, map[uint64]int64{}
	drop := func(segment uint64) {
		if b := builders[segment]; b != nil {
			b.Close()
			delete(builders, segment)
			delete(followed, segment)
		}
	}
	for page := range pages {
		var err error
		if page.First {
			drop(page.Segment)
			builders[page.Segment], err = recipe.NewBuilder(ctx, r.x.Store, r.order.Segments[page.Segment], r.sel, r.own)
		}
		b := builders[page.Segment]
		if b != nil {
			followed[page.Segment]++
			if err = b.Follow(page.Page); err == nil && r.furthest.Passes(r.order.Segments[page.Segment].New.Hash, followed[page.Segment]) {
				advanced()
			}
		}
		if done := b != nil && err == nil && b.Done(); done || err != nil {
			r.end(ctx, page.Segment, err)
			drop(page.Segment)
		}
	}
	for segment := range builders {
		drop(segment)
	}
}

func (r *rebuild) end(ctx context.Context, segment uint64, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if err != nil {
		r.cause = err
		return
	}
	r.done[segment] = true
	progress := op.Progress{Stage: "refreshing kept areas", Unit: "segments", Total: int64(len(r.done))}
	for _, done := range r.done {
		if done {
			progress.Done++
		}
	}
	op.Report(ctx, progress)
}

// To a boat, a page travels in batches of nodes: its packed rows, and then one
// piece with the rest, whose first byte is one that no node has.
const (
	firstPageMark = 0xfe
	laterPageMark = 0xff
)

func (p numberedPage) pieces() [][]byte {
	last := []byte{laterPageMark}
	if p.First {
		last[0] = firstPageMark
	}
	last = wire.AppendBytes(binary.AppendUvarint(last, p.Segment), p.Page.Steps)
	return append(slices.Clip(p.Page.Rows), append(last, p.Page.Prints...))
}

// pageReceiver returns a function that reads pages until io.EOF.
func pageReceiver(in byteStream) func() (numberedPage, error) {
	var pieces [][]byte
	var decoder nodebatch.Decoder
	return func() (p numberedPage, err error) {
		for size := 0; size < maxPageBytes; {
			if len(pieces) == 0 {
				batch, err := readFrame(in)
				if err == nil {
					pieces, err = decodeBatch(&decoder, batch)
				}
				if err != nil {
					return p, err
				}
			}
			piece := pieces[0]
			if pieces, size = pieces[1:], size+len(piece); len(piece) == 0 {
				break
			}
			if piece[0] < firstPageMark {
				p.Page.Rows = append(p.Page.Rows, piece)
				continue
			}
			r := wire.NewReader(piece)
			p.First, p.Segment, p.Page.Steps, p.Page.Prints = r.Byte() == firstPageMark, r.Uvarint(), r.Bytes(), r.Rest()
			return p, r.Close()
		}
		return p, errors.New("a page of a recipe is malformed")
	}
}
