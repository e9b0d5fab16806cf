package custody

import (
	"context"
	"slices"
	"sync"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/peers"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// A station that retires has its segments' new custodians fetch them from it at once. Their repair passes would get
// there too. But on a busy fleet those put every new root first, and load stations that have calls to serve.
var adoptMethod = link.Method{Name: "adopt", MaxConcurrent: 1, MaxBytes: 1 << 20}

// offer has the custodians of some segments adopt them. It calls adopted, one call at a time, for those that one has fetched.
func (cu *Custodian) offer(ctx context.Context, segments []prolly.Subtree, adopted func(by member.ID, segment chunk.Hash)) {
	roster, batches := cu.roster(), map[member.ID][][]prolly.Subtree{}
	for _, seg := range segments {
		for _, id := range peers.Up(cu.x, roster.Custodians(seg.Anchor)) {
			batches[id] = appendToBatch(batches[id], seg)
		}
	}
	var wg sync.WaitGroup
	var mu sync.Mutex
	for id, own := range batches {
		wg.Go(func() {
			for _, batch := range slices.Backward(own) { // its repair pass begins at the other end
				fetched, err := link.Call[[]prolly.Subtree, []chunk.Hash](ctx, cu.x.Node, link.Target{ID: id}, adoptMethod, batch)
				if err != nil {
					return
				}
				mu.Lock()
				for _, h := range fetched {
					adopted(id, h)
				}
				mu.Unlock()
			}
		})
	}
	wg.Wait()
}

// appendToBatch keeps each batch in key order and free of overlaps, as a walk needs it.
func appendToBatch(batches [][]prolly.Subtree, seg prolly.Subtree) [][]prolly.Subtree {
	if n := len(batches) - 1; n >= 0 && len(batches[n]) < repairBatch {
		if last := batches[n][len(batches[n])-1]; byAnchor(last, seg) < 0 && !last.Span.Overlaps(seg.Span) {
			batches[n] = append(batches[n], seg)
			return batches
		}
	}
	return append(batches, []prolly.Subtree{seg})
}

// serveAdopt returns the segments that it has fetched.
func (cu *Custodian) serveAdopt(ctx context.Context, from member.Member, segments []prolly.Subtree) (fetched []chunk.Hash, _ error) {
	if e, _ := cu.roster().Station(from.ID); !e.Retired {
		return nil, errCallerNotRetired
	}
	segments = slices.DeleteFunc(segments, func(seg prolly.Subtree) bool { return !cu.InCustody(seg.Anchor) || cu.HoldsWhole(seg.Hash) })
	if _, err := cu.fetchBatch(op.WithTimeout(ctx, peers.FetchTimeout(cu.x)), cu.upkeepReader(from.ID), segments); err != nil {
		return nil, err
	}
	for _, seg := range segments {
		fetched = append(fetched, seg.Hash)
	}
	return fetched, nil
}

// upkeepReader asks some stations and then the likely holders, once. Both ends give way to calls.
func (cu *Custodian) upkeepReader(first ...[32]byte) fetch.Reader {
	reader := cu.x.Glancing()
	reader.Remote = upkeepRemote{reader.Remote, first}
	return reader
}

type upkeepRemote struct {
	fetch.Remote
	first [][32]byte
}

func (u upkeepRemote) Fetch(ctx context.Context, w fetch.Want, got func(chunk.Chunk)) error {
	w.Hint, w.Upkeep = u.first, true
	return u.Remote.Fetch(ctx, w, got)
}
