package exchange

import (
	"context"
	"sync"

	"tidewater/internal/base/memory"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/net/link"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// rivals ends a station's slow walk as soon as it and another have brought the same node, whichever was first. So two
// sources never go on sending the same. The zero value is ready.
type rivals struct {
	mu    sync.Mutex
	slow  map[*rival]bool       // that are open
	first map[chunk.Hash]*rival // to bring each node, while any is
}

// A rival is one walk.
type rival struct{ cancel context.CancelCauseFunc }

// markSlow has a walk lose to any other, until ctx ends.
func (all *rivals) markSlow(ctx context.Context, w *rival) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.slow == nil {
		all.slow, all.first = map[*rival]bool{}, map[chunk.Hash]*rival{}
	}
	all.slow[w] = true
	context.AfterFunc(ctx, func() {
		all.mu.Lock()
		defer all.mu.Unlock()
		if delete(all.slow, w); len(all.slow) == 0 {
			all.slow, all.first = nil, nil
		}
	})
}

// brought notes a node of a walk, and reports whether that has lost.
func (all *rivals) brought(w *rival, h chunk.Hash) (lost bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	switch other := all.first[h]; {
	case all.slow == nil || other == w:
	case other == nil:
		all.first[h] = w
	case all.slow[w]:
		return true
	case all.slow[other]:
		all.first[h] = w
		other.cancel(errOvertaken)
	}
	return false
}

// Answers come as fast as the link brings them, and wait in memory for the processor. So a station's walks draw on its
// budget for what they may bring. Upkeep has a share of its own, as it gives way to calls while its answers wait.
const (
	callsUnread, upkeepUnread = 64 << 20, 16 << 20
	// entryBytes is what an entry usually takes in a bundle.
	entryBytes = 100
)

// roomFor waits until the station can afford the answer to a walk.
func (j *job) roomFor(ctx context.Context, todo []prolly.Subtree) (*memory.Hold, error) {
	share, bytes := &j.x.callAnswers, min(entriesIn(todo), link.StreamWindow/entryBytes)*entryBytes
	if j.want.Upkeep {
		share = &j.x.upkeepAnswers
	}
	if !j.x.isStation() || j.want.Depth != fetch.Leaves && j.want.Depth != fetch.Single || j.want.Select.Keys != nil {
		bytes = 0
	}
	return share.Take(ctx, int64(bytes))
}
