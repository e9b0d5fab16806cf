package exchange

import (
	"cmp"
	"context"
	"errors"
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
		return x.viaStation(ctx, func(to link.Target, _ bool) (bool, error) {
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
		var wg sync.WaitGroup
		for i, s := range req.Selections {
			wg.Go(func() {
				extents[i], errs[i] = x.estimate(ctx, history.Tree(req.Top), s, min(cmp.Or(req.Timeout, countTimeout), countTimeout), req.Weigh)
			})
		}
		wg.Wait()
		return extents, errors.Join(append(errs, context.Cause(ctx))...)
	})
}

func (x *Exchange) estimate(ctx context.Context, top []prolly.Subtree, s index.Selection, timeout time.Duration,
	weigh bool) (fetch.Extent, error) {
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
	entries += x.countAshore(ctx, lacked, s, timeout)
	e := scaled(fetch.Extent{Entries: entries}, sample, segments)
	if !weigh {
		return e, nil
	} else if e.Entries <= mostWeighed {
		sample = segments
	}
	e, err = x.weigh(ctx, sample, s, sel, timeout)
	return scaled(e, sample, segments), err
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

// countAshore has custodians count the selected entries under some subtrees.
func (x *Exchange) countAshore(ctx context.Context, subtrees []prolly.Subtree, s index.Selection, timeout time.Duration) (total uint64) {
	shares := map[member.ID][]prolly.Subtree{}
	j := job{x: x}
	for _, sub := range subtrees {
		if holders := j.holders(sub.Anchor); len(holders) > 0 {
			shares[holders[0]] = append(shares[holders[0]], sub)
		} else {
			total += sub.Count
		}
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var wg sync.WaitGroup
	var mu sync.Mutex
	for id, share := range shares {
		wg.Go(func() {
			n, err := link.Call[walkRequest, uint64](ctx, x.Node, link.Target{ID: id}, countMethod, newWalkRequest(s, share, fetch.Inner))
			if err != nil {
				n = entriesIn(share)
			}
			mu.Lock()
			defer mu.Unlock()
			total += n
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
