package exchange

import (
	"context"
	"slices"
	"sync"
	"time"

	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/index"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

var weighMethod = link.Method{Name: "weigh", MaxBytes: maxWalkRequest}

// A weighing is what a custodian holds of some segments.
type weighing struct {
	Held   fetch.Extent
	Lacked []chunk.Hash `cbor:",omitempty"`
}

const (
	// mostWeighed is the entries up to which every leaf is looked up. Beyond it, a sample of the segments stands for all.
	mostWeighed = 4_000_000
	// unweighedEntry is what counts for an entry of which no custodian gives word in time: the most that a record may have.
	unweighedEntry = 1 << 20
)

// Weigh is Estimate, with the bytes that the nodes take on the stations' disks.
func (x *Exchange) Weigh(ctx context.Context, top chunk.Hash, sels []index.Selection) (all []fetch.Extent, err error) {
	for some := range slices.Chunk(sels, maxSelections) {
		extents, err := x.askEstimate(ctx, estimateRequest{Top: top, Selections: some, Weigh: true})
		if err != nil {
			return nil, err
		}
		all = append(all, extents...)
	}
	return all, nil
}

// weigh weighs what this station holds of some segments, and asks their holders in turn for the rest.
func (x *Exchange) weigh(ctx context.Context, segments []prolly.Subtree, s index.Selection, sel prolly.Selector,
	timeout time.Duration) (fetch.Extent, error) {
	total, lacked, err := fetch.Weigh(ctx, x.Store, segments, sel)
	untried, j := map[chunk.Hash][]member.ID{}, job{x: x}
	for _, segment := range lacked {
		untried[segment.Hash] = j.holders(segment.Anchor)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for len(lacked) > 0 {
		shares := map[member.ID][]prolly.Subtree{}
		for _, segment := range lacked {
			if holders := untried[segment.Hash]; len(holders) > 0 && ctx.Err() == nil {
				shares[holders[0]], untried[segment.Hash] = append(shares[holders[0]], segment), holders[1:]
			} else {
				total.Add(fetch.Extent{Entries: segment.Count, Bytes: segment.Count * unweighedEntry})
			}
		}
		lacked = nil
		var wg sync.WaitGroup
		var mu sync.Mutex
		for id, share := range shares {
			wg.Go(func() {
				held, left := x.weighAt(ctx, id, share, s, timeout/2) // so that a silent one leaves time for the next
				mu.Lock()
				defer mu.Unlock()
				total.Add(held)
				lacked = append(lacked, left...)
			})
		}
		wg.Wait()
	}
	return total, err
}

func (x *Exchange) weighAt(ctx context.Context, id member.ID, share []prolly.Subtree, s index.Selection,
	timeout time.Duration) (held fetch.Extent, left []prolly.Subtree) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	w, err := link.Call[walkRequest, weighing](ctx, x.Node, link.Target{ID: id}, weighMethod, newWalkRequest(s, share, fetch.Inner))
	if err != nil {
		return held, share
	}
	isLacked := map[chunk.Hash]bool{}
	for _, h := range w.Lacked {
		isLacked[h] = true
	}
	return w.Held, slices.DeleteFunc(share, func(segment prolly.Subtree) bool { return !isLacked[segment.Hash] })
}

func (x *server) serveWeigh(ctx context.Context, _ member.Member, req walkRequest) (w weighing, err error) {
	sel, err := req.Select.Selector()
	if err != nil {
		return w, err
	}
	var lacked []prolly.Subtree
	w.Held, lacked, err = fetch.Weigh(ctx, x.Store, req.From, sel)
	for _, segment := range lacked {
		w.Lacked = append(w.Lacked, segment.Hash)
	}
	return w, err
}
