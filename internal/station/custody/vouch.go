package custody

import (
	"cmp"
	"context"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// A mark may rest on a source's word (arrivals.go). So before another station gives up a whole copy,
// or retires, each custodian reads all of its own.

const (
	// vouchTime is how long one request has segments read. The rest are read afterwards, for the next request.
	vouchTime = holdsTimeout / 4
	// maxReadNodes bounds the nodes that are remembered as read. The versions of a segment share most of theirs, and
	// so are read one after another.
	maxReadNodes = 1 << 16
)

// vouched is the marked segments of which this station has hashed every node since it started.
type vouched struct {
	segments hashSet

	mu   sync.Mutex
	rest map[chunk.Hash]member.KeyHash // that requests had no time for, with their anchors
}

// voucher returns a function that reports whether all of a marked segment has been read, and was right. Until the deadline it reads it if need be.
func (cu *Custodian) voucher(ctx context.Context, deadline time.Time) func(segment chunk.Hash, anchor member.KeyHash) bool {
	v, pause, read := &cu.vouched, cu.pacer(ctx), map[chunk.Hash]bool{}
	return func(segment chunk.Hash, anchor member.KeyHash) bool {
		if v.segments.has(segment) {
			return true
		} else if time.Now().After(deadline) {
			v.putOff(segment, anchor)
			signal(cu.arrivals.woken)
			return false
		}
		unread := func(sub prolly.Subtree) bool { return !read[sub.Hash] }
		err := prolly.Walk(ctx, cu.store, []prolly.Subtree{{Hash: segment}}, nil, unread, func(sub prolly.Subtree, _ *prolly.Node) error {
			runtime.Gosched() // see walkPacer
			pause()
			read[sub.Hash] = true
			return nil
		})
		if err != nil || len(read) > maxReadNodes {
			clear(read)
		}
		if cu.auditIfMissing(segment, err); err == nil {
			v.segments.add(segment)
		}
		return err == nil
	}
}

func (v *vouched) putOff(segment chunk.Hash, anchor member.KeyHash) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.rest == nil {
		v.rest = map[chunk.Hash]member.KeyHash{}
	}
	v.rest[segment] = anchor
}

func (cu *Custodian) vouchForRest(ctx context.Context) {
	v := &cu.vouched
	v.mu.Lock()
	rest := v.rest
	v.rest = nil
	v.mu.Unlock()
	vouch := cu.voucher(ctx, time.Now().Add(fullInterval))
	for _, segment := range slices.SortedFunc(maps.Keys(rest), func(a, b chunk.Hash) int { return cmp.Compare(rest[a], rest[b]) }) {
		if cu.checkSuspects(ctx); ctx.Err() == nil && cu.HoldsWhole(segment) {
			vouch(segment, rest[segment])
		}
	}
}
