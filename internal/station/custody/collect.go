package custody

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/atlas"
	"tidewater/internal/chunk"
	"tidewater/internal/history"
	"tidewater/internal/member"
	"tidewater/internal/op"
	"tidewater/internal/prolly"
	"tidewater/internal/station/peers"
)

// maxGrace is how long a station keeps what nothing names: the start of an
// upload that was cut off, or segments built for a sequencer that is silent.
const maxGrace = 10 * time.Minute

type collector struct {
	running   op.Turn
	entrusted atomic.Int64

	mu      sync.Mutex
	leaving []unmarked
}

// unmarked is segments that lost their marks, and when.
type unmarked struct {
	segments []chunk.Hash
	at       time.Time
}

// Entrusted returns about how many bytes of the store this station has built or
// been shipped since it started. Such growth is no reason to collect: it stays until its roots expire.
func (cu *Custodian) Entrusted() int64 { return cu.collector.entrusted.Load() }

// frameOverhead is what a pack and the index add to a frame's body.
const frameOverhead = 100

// Entrust counts a frame towards Entrusted.
func (cu *Custodian) Entrust(f chunk.Frame) {
	cu.collector.entrusted.Add(int64(len(f.Body) + frameOverhead))
}

// Collect lets roots expire, gives up what is not this station's to keep, and
// frees the disk of both. It needs most witnesses to answer.
func (cu *Custodian) Collect(ctx context.Context, retention time.Duration, cacheBytes int64) (stats chunk.CollectStats, err error) {
	if ctx, err = cu.collector.running.Take(ctx); err != nil {
		return stats, err
	}
	defer cu.collector.running.Unlock()
	ctx = op.WithTimeout(ctx, fetchTimeout)
	everyone := slices.SortedFunc(slices.Values(append(peers.Others(cu.x), peers.RecordKeepers(cu.x)...)), member.ID.Compare)
	inv, err := cu.takeInventory(ctx, slices.Compact(everyone))
	if err != nil {
		return stats, err
	}
	// Only a collection needs these top trees. In a burst, hundreds would fetch them from the sequencer.
	for tip, holder := range inv.unnamed {
		if cu.host.HoldTop(ctx, tip, holder) != nil {
			delete(inv.unnamed, tip)
			inv.behind = true
		}
	}
	if !inv.everyone {
		retention = max(retention, maxGrace) // one that is silent may be in the middle of an epoch
	}
	grace := min(retention, maxGrace)
	// An epoch that is under way began on a root that was still a head at the time.
	if err := cu.expire(ctx, retention+time.Since(inv.busySince), inv.wanted); err != nil {
		return stats, err
	}
	pause := cu.pacer(ctx)
	if cu.store.Free() < cu.store.Stats().Bytes/4 {
		pause = func() {} // a full disk would cost calls more
	}
	cached, err := cu.release(ctx, inv, grace, pause)
	if err != nil {
		return stats, err
	}
	return cu.db.Collect(ctx, atlas.Policy{
		Grace: grace + time.Since(inv.busySince), CacheBytes: cacheBytes, Pause: pause,
		Trees: func(ctx context.Context, m atlas.Marker, retained []history.Root) error {
			return cu.markTrees(ctx, m, slices.AppendSeq(retained, maps.Keys(inv.unnamed)), cached)
		},
	})
}

// release unmarks the segments that are in no retained root or are safe with their
// custodians, and unshelves such runs. It returns the segments that are now just a cache.
func (cu *Custodian) release(ctx context.Context, inv inventory, grace time.Duration, pause func()) (cached map[chunk.Hash]bool, err error) {
	roots, err := cu.shoreRoots()
	if err != nil {
		return nil, err
	}
	for root := range inv.unnamed {
		roots = append(roots, root.Hash)
	}
	sur, listed, err := cu.findSurplus(ctx, roots, pause)
	if err != nil {
		return nil, err
	}
	safe := cu.confirm(ctx, sur)
	cached = map[chunk.Hash]bool{}
	for _, seg := range safe.segments {
		cached[seg.Hash] = true
	}
	// A segment marked since then may belong to a root that is still being built.
	cutoff := cu.unixMilli(inv.busySince.Add(-grace))
	if inv.behind { // or to one that is newer than the head
		head, _, err := history.Names{Store: cu.store}.Get(cu.newest().Hash)
		if err != nil {
			return nil, err
		}
		cutoff = min(cutoff, time.Unix(head.Time, 0).Add(-maxGrace).UnixMilli())
	}
	var going []chunk.Hash
	err = cu.eachWhole(func(segment chunk.Hash, at int64) error {
		if cached[segment] || !listed.has(segment) && at < cutoff {
			going = append(going, segment)
		}
		return nil
	})
	if err != nil || len(going)+len(safe.runs) == 0 {
		return cached, err
	}
	// Custody may count on some of this: the roster may have changed meanwhile, and a
	// root that is heard of later may share segments with one that has expired.
	defer cu.wake()
	defer cu.state.needs(full)
	if err := cu.unmark(going); err != nil {
		return nil, err
	}
	return cached, cu.db.Unshelve(safe.runs)
}

// markTrees keeps the marked segments, and all that the store holds of the
// roots apart from the cached segments.
func (cu *Custodian) markTrees(ctx context.Context, m atlas.Marker, roots []history.Root, cached map[chunk.Hash]bool) error {
	// Work that has ended by now has marked what it built, and that is read next.
	leaving := cu.collector.stillLeaving(cu.db.BusySince())
	err := cu.eachWhole(func(segment chunk.Hash, _ int64) error { return m.Whole(ctx, prolly.Subtree{Hash: segment}) })
	if _, damaged := errors.AsType[*chunk.MissingError](err); damaged {
		cu.Damaged()
		return op.Unreachable("nothing is collected until a damaged segment is repaired: %w", err)
	}
	// An audit may have unmarked more meanwhile.
	for _, h := range append(leaving, cu.collector.stillLeaving(time.Time{})...) {
		if err == nil {
			err = m.Keep(ctx, prolly.Subtree{Hash: h})
		}
	}
	for _, root := range roots {
		if err == nil {
			_, err = m.Root(ctx, root.Hash)
		}
		if err == nil {
			err = m.Top(ctx, history.Tree(root.Top), func(segment prolly.Subtree) error {
				if cached[segment.Hash] && !cu.InCustody(segment.Anchor) {
					return m.Cache(ctx, segment)
				}
				return m.Keep(ctx, segment)
			})
		}
	}
	return err
}

// stillLeaving returns the unmarked segments on whose marks work that is busy since then may have relied.
func (c *collector) stillLeaving(busySince time.Time) (segments []chunk.Hash) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.leaving = slices.DeleteFunc(c.leaving, func(u unmarked) bool { return u.at.Before(busySince) })
	for _, u := range c.leaving {
		segments = append(segments, u.segments...)
	}
	return segments
}
