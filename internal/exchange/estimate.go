package exchange

import (
	"context"
	"errors"
	"sync"
	"time"

	"tidewater/internal/chunk"
	"tidewater/internal/fetch"
	"tidewater/internal/history"
	"tidewater/internal/index"
	"tidewater/internal/link"
	"tidewater/internal/member"
	"tidewater/internal/op"
	"tidewater/internal/prolly"
)

var (
	estimateMethod = link.Method{Name: "estimate", Least: member.Reader, MaxConcurrent: 8}
	countMethod    = link.Method{Name: "count", MaxBytes: maxWalkRequest}
)

const (
	maxSelections = 8
	// countPatience is how long a plan waits for a custodian. A segment that
	// isn't counted in time counts whole, which can only make the plan worse.
	countPatience = 2 * time.Second
)

type estimateRequest struct {
	Top        chunk.Hash
	Selections []index.Selection
}

// Estimate implements fetch.Remote.
func (x *Exchange) Estimate(ctx context.Context, top chunk.Hash, sels []index.Selection) (counts []uint64, err error) {
	req := estimateRequest{Top: top, Selections: sels}
	if x.isStation() {
		return x.serveEstimate(ctx, x.Self.Member(), req)
	}
	err = Retry(ctx, "plan the query", func(ctx context.Context, _ func()) (bool, error) {
		return x.viaStation(ctx, func(to link.Target, _ bool) (bool, error) {
			var err error
			counts, err = link.Call[estimateRequest, []uint64](ctx, x.Node, to, estimateMethod, req)
			if err == nil && len(counts) != len(sels) {
				err = errors.New("its estimate is cut short")
			}
			return err == nil, err
		})
	})
	return counts, err
}

// serveEstimate counts from the inner nodes. A station has the custodians count
// in the segments that it lacks. A boat can only point to what it holds whole.
func (x *Exchange) serveEstimate(ctx context.Context, _ member.Member, req estimateRequest) ([]uint64, error) {
	if len(req.Selections) > maxSelections {
		return nil, op.BadInput("too many selections to estimate")
	}
	counts, errs := make([]uint64, len(req.Selections)), make([]error, len(req.Selections))
	var wg sync.WaitGroup
	for i, s := range req.Selections {
		wg.Go(func() { counts[i], errs[i] = x.estimate(ctx, history.Tree(req.Top), s) })
	}
	wg.Wait()
	return counts, errors.Join(errs...)
}

func (x *Exchange) estimate(ctx context.Context, top []prolly.Subtree, s index.Selection) (uint64, error) {
	const unknown = 1 << 62
	sel, err := s.Selector()
	if err != nil {
		return 0, err
	}
	if !x.isStation() {
		entries, whole, err := fetch.Whole(ctx, x.Store, top, sel, unknown)
		if !whole {
			entries = unknown
		}
		return entries, err
	}
	if err := x.reader().Ensure(ctx, fetch.Want{From: top, Select: s, Depth: fetch.Top}); err != nil {
		return 0, err
	}
	total, lacked, err := fetch.Count(ctx, x.Store, top, sel)
	if err != nil {
		return 0, err
	}
	shares := map[member.ID][]prolly.Subtree{}
	j := job{x: x}
	for _, sub := range lacked {
		if holders := j.holders(sub.Anchor); len(holders) > 0 {
			shares[holders[0]] = append(shares[holders[0]], sub)
		} else {
			total += sub.Count
		}
	}
	ctx, cancel := context.WithTimeout(ctx, countPatience)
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
	return total, nil
}

func (x *Exchange) serveCount(ctx context.Context, _ member.Member, req walkRequest) (uint64, error) {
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
