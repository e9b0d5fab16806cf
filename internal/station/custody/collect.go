package station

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
	"tidewater/internal/fetch"
	"tidewater/internal/history"
	"tidewater/internal/member"
	"tidewater/internal/op"
	"tidewater/internal/prolly"
)

// maxGrace is how long a station keeps what nothing names: the start of an
// upload that was cut off, or segments built for a sequencer that is silent.
const maxGrace = 10 * time.Minute

type collector struct {
	running   op.Turn
	leases    sync.Map // member.ID → when its last call ended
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
func (s *Station) Entrusted() int64 { return s.collector.entrusted.Load() }

// frameOverhead is what a pack and the index add to a frame's body.
const frameOverhead = 100

func (c *collector) entrust(f chunk.Frame) { c.entrusted.Add(int64(len(f.Body) + frameOverhead)) }

// Collect lets roots expire, hands back what is not this station's to keep, and
// frees the disk of both. It needs most witnesses to answer.
func (s *Station) Collect(ctx context.Context, retention time.Duration, cacheBytes int64) (stats chunk.CollectStats, err error) {
	if ctx, err = s.collector.running.Take(ctx); err != nil {
		return stats, err
	}
	defer s.collector.running.Unlock()
	ctx = op.WithTimeout(ctx, repairPatience)
	everyone := slices.SortedFunc(slices.Values(append(s.others(), s.recordKeepers()...)), member.ID.Compare)
	inv, err := s.takeStock(ctx, slices.Compact(everyone))
	if err != nil {
		return stats, err
	}
	// Only a collection needs these top trees. In a burst, hundreds would fetch them from the sequencer.
	for tip, holder := range inv.unnamed {
		if s.holdTop(ctx, tip, holder) != nil {
			delete(inv.unnamed, tip)
			inv.behind = true
		}
	}
	if !inv.everyone {
		retention = max(retention, maxGrace) // one that is silent may be in the middle of an epoch
	}
	grace := min(retention, maxGrace)
	// An epoch that is under way began on a root that was still a head at the time.
	if err := s.expire(ctx, retention+time.Since(inv.busySince), inv.wanted); err != nil {
		return stats, err
	}
	pause := s.pacer(ctx)
	if s.store.Free() < s.store.Stats().Bytes/4 {
		pause = func() {} // a full disk would cost calls more
	}
	cached, err := s.letGo(ctx, inv, grace, pause)
	if err != nil {
		return stats, err
	}
	return s.db.Collect(ctx, atlas.Policy{
		Grace: grace + time.Since(inv.busySince), CacheBytes: cacheBytes, Pause: pause,
		Trees: func(ctx context.Context, m atlas.Marker, retained []history.Root) error {
			return s.markTrees(ctx, m, slices.AppendSeq(retained, maps.Keys(inv.unnamed)), cached)
		},
	})
}

// letGo unmarks the segments that are in no retained root or are safe with their
// custodians, and unshelves such runs. It returns the segments that are now just a cache.
func (s *Station) letGo(ctx context.Context, inv inventory, grace time.Duration, pause func()) (cached map[chunk.Hash]bool, err error) {
	roots, err := s.shoreRoots()
	if err != nil {
		return nil, err
	}
	for root := range inv.unnamed {
		roots = append(roots, root.Hash)
	}
	sur, listed, err := s.findSurplus(ctx, roots, pause)
	if err != nil {
		return nil, err
	}
	safe := s.confirm(ctx, sur)
	cached = map[chunk.Hash]bool{}
	for _, seg := range safe.segments {
		cached[seg.Hash] = true
	}
	// A segment marked since then may belong to a root that is still being built.
	cutoff := s.unixMilli(inv.busySince.Add(-grace))
	if inv.behind { // or to one that is newer than the head
		head, _, err := history.Names{Store: s.store}.Get(s.Head().Hash)
		if err != nil {
			return nil, err
		}
		cutoff = min(cutoff, time.Unix(head.Time, 0).Add(-maxGrace).UnixMilli())
	}
	var going []chunk.Hash
	err = s.eachWhole(func(segment chunk.Hash, at int64) error {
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
	defer s.custody.nudged.ring()
	defer s.custody.needs(full)
	if err := s.unmark(going); err != nil {
		return nil, err
	}
	return cached, s.db.Unshelve(safe.runs)
}

// markTrees keeps the marked segments, and all that the store holds of the
// roots apart from the cached segments.
func (s *Station) markTrees(ctx context.Context, m atlas.Marker, roots []history.Root, cached map[chunk.Hash]bool) error {
	// Work that has ended by now has marked what it built, and that is read next.
	leaving := s.collector.stillLeaving(s.db.BusySince())
	err := s.eachWhole(func(segment chunk.Hash, _ int64) error { return m.Whole(ctx, prolly.Subtree{Hash: segment}) })
	if _, damaged := errors.AsType[*chunk.MissingError](err); damaged {
		s.Damaged()
		return op.Unreachable("nothing is collected until a damaged segment is mended: %w", err)
	}
	// An audit may have unmarked more meanwhile.
	for _, h := range append(leaving, s.collector.stillLeaving(time.Time{})...) {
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
				if cached[segment.Hash] && !s.inCustody(segment.Anchor) {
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

// A boat reads the root that its call ended with for as long as its link takes.
const (
	leaseQuiet = 3 * time.Second
	maxLease   = time.Hour
)

// lease retains a root until the member has stopped asking this station for things.
func (s *Station) lease(root history.Root, to member.Member) {
	if to.Role == member.Station {
		return
	}
	release, began := s.db.Hold(root.Hash), time.Now()
	leasing := s.spawn(func(ctx context.Context) {
		defer release()
		for op.Sleep(ctx, leaseQuiet) == nil && time.Since(began) < maxLease {
			// Its next call ends the lease too, or a busy boat would hold every root.
			if current, _ := s.collector.leases.Load(to.ID); current != began || s.x.Node.Quiet(to.ID) >= leaseQuiet {
				return
			}
		}
	})
	if s.collector.leases.Store(to.ID, began); !leasing {
		release()
	}
}

// holdTop makes the store hold a root's chunk, log and top tree.
func (s *Station) holdTop(ctx context.Context, root history.Root, from member.ID) error {
	if err := s.holdLog(ctx, root, from); err != nil {
		return err
	}
	return s.shop.Reader.RefreshBeside(ctx, history.Tree(s.Head().Top), history.Tree(root.Top), fetch.Top, from)
}
