package custody

import (
	"context"
	"slices"
	"sync"
	"time"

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

// serveAdopt returns the segments that it has fetched. It leaves half of its time to calls, if there are any.
func (cu *Custodian) serveAdopt(ctx context.Context, from member.Member, segments []prolly.Subtree) (fetched []chunk.Hash, _ error) {
	if e, _ := cu.roster().Station(from.ID); !e.Retired {
		return nil, errCallerNotRetired
	}
	segments = slices.DeleteFunc(segments, func(seg prolly.Subtree) bool { return !cu.InCustody(seg.Anchor) || cu.HoldsWhole(seg.Hash) })
	began, reader := time.Now(), cu.x.Glancing()
	reader.Remote = askingFirst{reader.Remote, from.ID}
	if _, err := cu.fetchBatch(op.WithTimeout(ctx, peers.FetchTimeout(cu.x)), reader, segments); err != nil {
		return nil, err
	}
	for _, seg := range segments {
		fetched = append(fetched, seg.Hash)
	}
	return fetched, cu.giveWay(ctx, min(time.Since(began), olderTurn))
}

// askingFirst asks one station before the likely holders.
type askingFirst struct {
	fetch.Remote
	station member.ID
}

func (a askingFirst) Fetch(ctx context.Context, w fetch.Want, got func(chunk.Chunk)) error {
	w.Hint = [][32]byte{a.station}
	return a.Remote.Fetch(ctx, w, got)
}
