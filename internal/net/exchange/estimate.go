package exchange

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

var (
	estimateMethod = link.Method{Name: "estimate", Least: member.Reader, MaxConcurrent: 8}
	countMethod    = link.Method{Name: "count", MaxBytes: maxWalkRequest}
)

const (
	maxSelections = 8
	// countTimeout is how long a plan waits for a custodian. A segment that
	// isn't counted in time counts whole, which can only make the plan worse.
	countTimeout = 2 * time.Second
)

type estimateRequest struct {
	Top        chunk.Hash
	Selections []index.Selection
	Timeout    time.Duration `cbor:",omitempty"` // for the custodians' counts, if it is less than countTimeout
	BestEffort bool          `cbor:",omitempty"` // as in a walk
	Weigh      bool          `cbor:",omitempty"`
}

// Estimate implements fetch.Remote.
func (x *Exchange) Estimate(ctx context.Context, top chunk.Hash, sels []index.Selection) ([]fetch.Extent, error) {
	return x.askEstimate(ctx, estimateRequest{Top: top, Selections: sels})
}

func (x *Exchange) askEstimate(ctx context.Context, req estimateRequest) (extents []fetch.Extent, err error) {
	if timeout := op.Share(ctx, countTimeout); timeout < countTimeout {
		req.Timeout = timeout
	}
	if x.isStation() {
		return x.serveEstimate(ctx, x.Self.Member(), req)
	}
	req.BestEffort = fetch.BestEffort(ctx) != nil
	err = Retry(ctx, "plan the query", func(ctx context.Context, _ func()) (bool, error) {
		return x.viaStation(ctx, func(ctx context.Context, to link.Target, _ bool) (bool, error) {
			var err error
			extents, err = link.Call[estimateRequest, []fetch.Extent](ctx, x.Node, to, estimateMethod, req)
			if _, said := errors.AsType[*link.RemoteError](err); req.BestEffort && isDenial(err) {
				return true, fetch.BestEffort(ctx)
			} else if said {
				fetch.SettleDoubts(ctx)
			} else if err == nil && len(extents) != len(req.Selections) {
				err = errors.New("its estimate is cut short")
			}
			return err == nil, err
		})
	})
	return extents, err
}

// serveEstimate counts from the inner nodes. A station has the custodians count
// in the segments that it lacks. A boat can only point to what it holds whole.
func (x *Exchange) serveEstimate(ctx context.Context, _ member.Member, req estimateRequest) ([]fetch.Extent, error) {
	if len(req.Selections) > maxSelections {
		return nil, op.BadInput("too many selections to estimate")
	}
	if req.BestEffort {
		ctx = fetch.AsBestEffort(ctx, errDenied)
	}
	return x.estimates.do(ctx, chunk.Sum(history.Marshal(req)), func() ([]fetch.Extent, error) {
		extents, errs := make([]fetch.Extent, len(req.Selections)), make([]error, len(req.Selections))
		c := newContest(len(req.Selections), x.Self.SegmentBits(), len(req.Selections) > 1 && !req.Weigh)
		var wg sync.WaitGroup
		for i, s := range req.Selections {
			wg.Go(func() {
				timeout := min(cmp.Or(req.Timeout, countTimeout), countTimeout)
				extents[i], errs[i] = x.estimate(ctx, history.Tree(req.Top), s, timeout, req.Weigh, entrant{c, i})
			})
		}
		wg.Wait()
		return extents, errors.Join(append(errs, context.Cause(ctx))...)
	})
}

func (x *Exchange) estimate(ctx context.Context, top []prolly.Subtree, s index.Selection, timeout time.Duration,
	weigh bool, among entrant) (fetch.Extent, error) {
	const unknown = 1 << 62
	sel, err := s.Selector()
	if err != nil {
		return fetch.Extent{}, err
	}
	if !x.isStation() {
		held, lacked, err := fetch.Weigh(ctx, x.Store, top, sel)
		if len(lacked) > 0 && weigh {
			return held, op.Unreachable("this boat doesn't hold all of that")
		} else if len(lacked) > 0 {
			held.Entries = unknown
		}
		return held, err
	}
	if err := x.reader().Ensure(ctx, fetch.Want{From: top, Select: s, Depth: fetch.Top}); err != nil {
		return fetch.Extent{}, err
	}
	segments, err := selectedSegments(ctx, x.Store, top, sel)
	if err != nil {
		return fetch.Extent{}, err
	}
	sample := sampleOf(segments)
	if weigh && entriesIn(segments) <= mostWeighed {
		e, err := x.weigh(ctx, segments, s, sel, timeout)
		return scaled(e, segments, segments), err
	}
	entries, lacked, err := fetch.Count(ctx, x.Store, sample, sel)
	if err != nil {
		return fetch.Extent{}, err
	}
	with := func(more uint64) fetch.Extent { return scaled(fetch.Extent{Entries: entries + more}, sample, segments) }
	counting, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	defer context.AfterFunc(among.decided, cancel)()
	e := with(x.countAshore(counting, lacked, s, func(least, most uint64) { among.narrow(with(least), with(most)) }))
	if !weigh {
		return e, nil
	} else if e.Entries <= mostWeighed {
		sample = segments
	}
	e, err = x.weigh(ctx, sample, s, sel, timeout)
	return scaled(e, sample, segments), err
}

// A contest is the selections of one plan, which asks only for the cheapest. That is mostly clear from the first few of
// dozens of counts, and the last may take a second.
type contest struct {
	decided     context.Context // ends once it is
	decide      func()
	segmentBits int

	mu          sync.Mutex
	least, most []uint64 // costs
}

// newContest returns one that is never decided, unless it is for a choice.
func newContest(selections, segmentBits int, isChoice bool) *contest {
	c := &contest{decided: context.Background(), decide: func() {}, segmentBits: segmentBits,
		least: make([]uint64, selections), most: slices.Repeat([]uint64{math.MaxUint64}, selections)}
	if isChoice {
		c.decided, c.decide = context.WithCancel(c.decided)
	}
	return c
}

// An entrant is one of those selections.
type entrant struct {
	*contest
	number int
}

func (e entrant) narrow(least, most fetch.Extent) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.least[e.number], e.most[e.number] = least.Cost(e.segmentBits), most.Cost(e.segmentBits)
	best := slices.Index(e.most, slices.Min(e.most))
	for other, least := range e.least {
		if other != best && least <= e.most[best] {
			return
		}
	}
	e.decide()
}

// scaled returns the extent of some segments, from that of a sample of them.
func scaled(e fetch.Extent, sample, segments []prolly.Subtree) fetch.Extent {
	if e.Segments = uint64(len(segments)); len(sample) < len(segments) {
		by := float64(entriesIn(segments)) / float64(entriesIn(sample))
		e.Entries, e.Bytes = uint64(float64(e.Entries)*by), uint64(float64(e.Bytes)*by)
	}
	return e
}

// sampleOf picks evenly from many segments. Counting in them all would put a
// question to every station for each plan, most of all for the worst plans.
func sampleOf(segments []prolly.Subtree) (sample []prolly.Subtree) {
	const mostSegments, mostEntries = 32, 1 << 18
	if len(segments) <= mostSegments || entriesIn(segments) <= mostEntries {
		return segments
	}
	for i := range mostSegments {
		sample = append(sample, segments[(2*i+1)*len(segments)/(2*mostSegments)])
	}
	return sample
}

// countAshore has custodians count the selected entries under some subtrees. It tells bounded what is known so far.
func (x *Exchange) countAshore(ctx context.Context, subtrees []prolly.Subtree, s index.Selection, bounded func(least, most uint64)) (total uint64) {
	shares := map[member.ID][]prolly.Subtree{}
	j := job{x: x}
	for _, sub := range subtrees {
		if holders := j.holders(sub.Anchor); len(holders) > 0 {
			shares[holders[0]] = append(shares[holders[0]], sub)
		}
	}
	var least uint64
	total = entriesIn(subtrees)
	bounded(least, total)
	var wg sync.WaitGroup
	var mu sync.Mutex
	for id, share := range shares {
		wg.Go(func() {
			n, err := link.Call[walkRequest, uint64](ctx, x.Node, link.Target{ID: id}, countMethod, newWalkRequest(s, share, fetch.Inner))
			if err != nil {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			least, total = least+n, total-entriesIn(share)+n
			bounded(least, total)
		})
	}
	wg.Wait()
	return total
}

func (x *server) serveCount(ctx context.Context, _ member.Member, req walkRequest) (uint64, error) {
	sel, err := req.Select.Selector()
	if err != nil {
		return 0, err
	}
	n, lacked, err := fetch.Count(ctx, x.Store, req.From, sel)
	return n + entriesIn(lacked), err
}

func entriesIn(subtrees []prolly.Subtree) (n uint64) {
	for _, s := range subtrees {
		n += s.Count
	}
	return n
}
