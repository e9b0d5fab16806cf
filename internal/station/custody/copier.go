package custody

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/peers"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

const (
	// copyDelay lets the boats that waited for a root begin their queries, and small roots gather.
	copyDelay = time.Second
	// longestGiveWay is how long after a root its copies give way to calls. Then they go ahead regardless.
	longestGiveWay = 30 * time.Second
)

// The copier fetches this station's share of each new root from the stations that built it, when calls leave
// time for that. It promises nothing. A repair pass follows it, finds what is still missing, and moves the checkpoint.
type copier struct {
	woken    chan struct{}             // of capacity one
	hurried  atomic.Bool               // a job waits for a segment that is not where it should be
	patient  atomic.Bool               // see WaitForCopier
	largeJob atomic.Pointer[time.Time] // when one last began or ended
	replayed chan error                // for the request that it has left standing, if any; only CopyLoop uses it

	mu      sync.Mutex
	running bool
	queue   []newRoot
	bases   []history.Root // to copy with the next root
	done    history.Root   // the last that has left the queue
	excused time.Time      // see excuse
	slack   time.Duration  // the fleet's, which lengthens the timeouts that the copier gets over by itself

	// held is the last heads of which a repair pass has found the share complete. They are retained, as a replay may start from them.
	held        []chunk.Hash
	behindSince time.Time // when the first root after them was learned; it counts only while they are not the heads
	shoreLag    time.Duration
	toldLag     time.Time
}

type newRoot struct {
	history.Root
	learned time.Time
	bases   []history.Root
}

// maxBases is more than a sequencer has epochs in flight.
const maxBases = 8

// CopyToo has the share of some unpublished roots copied with that of the next root. Epochs in flight have started from them.
func (cu *Custodian) CopyToo(bases []history.Root) {
	c := &cu.copier
	c.mu.Lock()
	defer c.mu.Unlock()
	c.bases = append(c.bases, bases...)
	c.bases = c.bases[max(len(c.bases)-maxBases, 0):]
}

// add queues a root that was learned while the station had these heads.
func (c *copier) add(root history.Root, heads []history.Root) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.running {
		if len(c.queue) == 0 {
			c.excused = time.Now()
		}
		c.queue, c.bases = append(c.queue, newRoot{root, time.Now(), c.bases}), nil
		signal(c.woken)
	}
	if c.behindSince.IsZero() || c.holds(heads) {
		c.behindSince = time.Now()
	}
}

func (c *copier) last() history.Root {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.done
}

// has reports whether a root is in the queue of a copier that is getting on.
func (c *copier) has(root chunk.Hash) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.standsStill() && slices.ContainsFunc(c.queue, func(r newRoot) bool { return r.Hash == root })
}

// await returns once the copier no longer has a root, or giveUp says so.
func (c *copier) await(ctx context.Context, x *exchange.Exchange, root chunk.Hash, giveUp func() bool) {
	for c.has(root) && ctx.Err() == nil && !giveUp() {
		done, since := func() {}, time.Now().Add(-time.Second)
		if !slices.ContainsFunc(peers.Others(x), func(id member.ID) bool { return x.Node.HeardSince(id, since) }) {
			done = op.Waiting(ctx) // the copier can't be getting anywhere
		}
		_ = op.Sleep(ctx, 2*giveWayStep)
		done()
	}
}

// Hurry tells the copier that a call waits for a segment which may be lost. It stops giving way, and so finds out.
func (cu *Custodian) Hurry() { cu.copier.hurried.Store(true) }

// CopyLoop runs the copier.
func (cu *Custodian) CopyLoop(ctx context.Context) {
	c := &cu.copier
	c.mu.Lock()
	c.running, c.done = true, cu.newest()
	c.mu.Unlock()
	defer c.awaitReplay()
	for {
		select {
		case <-c.woken:
		case <-ctx.Done():
		}
		if op.Sleep(ctx, copyDelay) != nil {
			return
		}
		c.mu.Lock()
		roots, before := slices.Clone(nextBatch(c.queue)), c.done
		c.slack = cu.x.Slack()
		c.mu.Unlock()
		if len(roots) == 0 {
			continue
		}
		if !cu.copyRoots(ctx, before, roots) {
			signal(c.woken)
			continue
		}
		c.mu.Lock()
		c.queue, c.done, c.excused = c.queue[len(roots):], roots[len(roots)-1].Root, time.Now()
		if len(c.queue) > 0 {
			signal(c.woken)
		}
		c.mu.Unlock()
	}
}

// nextBatch returns the roots to copy together. They share the deadline of the first, so a far later one whose boats may be querying must wait.
func nextBatch(queue []newRoot) []newRoot {
	for i, root := range queue {
		if time.Since(root.learned) < queryTime && root.learned.Sub(queue[0].learned) > queryTime/3 {
			return queue[:i]
		}
	}
	return queue
}

// copyRoots copies what some roots add to the one before. It reports false if it left off because it was hurried, or a station went
// down. That may have been the only holder of segments for which calls are waiting, so those are seen to first.
func (cu *Custodian) copyRoots(ctx context.Context, before history.Root, roots []newRoot) (done bool) {
	var all, shares, orphans []share // all has those of unpublished roots too
	lost := func(id member.ID) bool { return cu.x.Health.Down(id) || cu.x.Health.Choked(id) }
	up := slices.DeleteFunc(peers.Others(cu.x), lost)
	builderUp := func(seg prolly.Subtree) bool {
		return !slices.ContainsFunc(cu.x.Builders.Of(seg.Anchor), lost)
	}
	mayReplay := true // each failure takes a timeout, and hundreds of roots may have been collected while they were queued
	for _, root := range roots {
		sh := share{Replay: epoch.Replay{Base: before, Root: root.Root}}
		mayReplay = cu.withTop(ctx, before, root.Root, mayReplay, func() (err error) {
			sh.segments, err = cu.newShare(ctx, cu.store, before, root.Root)
			return err
		})
		for _, base := range root.bases {
			if cu.store.Has(base.Hash) {
				segments, _ := cu.newShare(ctx, cu.x.Glancing(), root.Root, base) // it may be nowhere, and no search must hold up the copies
				all = append(all, share{segments: segments})
			}
		}
		all, shares, before = append(all, sh), append(shares, sh), root.Root
		orphans = append(orphans, sh.without(builderUp))
	}
	if cu.copier.hurried.Swap(false) {
		orphans = shares
	}
	replays := cu.copyOrReplay(ctx, orphans)

	alarmed := func() bool { return cu.copier.hurried.Load() || slices.ContainsFunc(up, lost) }
	deadline := roots[0].learned.Add(longestGiveWay)
	if cu.x.Slack() > 0 && countSegments(all) >= leastHeld {
		cu.copier.excuse(roots[0].learned.Add(longestHold))
		if deadline = cu.copier.awaitLull(ctx, roots, alarmed).Add(longestGiveWay); alarmed() && time.Now().Before(deadline) {
			return false
		}
	}
	cu.copier.excuse(deadline)
	givingWay, interrupt := context.WithCancel(ctx)
	defer interrupt()
	go func() {
		for op.Sleep(givingWay, 10*giveWayStep) == nil && time.Now().Before(deadline) {
			if alarmed() {
				interrupt()
			}
		}
	}()
	for _, keys := range pagesOf(all, copiedAtOnce) {
		c := copying{Custodian: cu, sources: cu.sources, deadline: deadline, before: cu.predecessorsIn(ctx, within(shares, keys))}
		if countSegments(all) >= leastSpread {
			c.sides = new(cu.host.Sides())
		}
		if c.run(givingWay, segmentsOf(within(all, keys))); givingWay.Err() != nil {
			return false
		}
	}
	if interrupt(); replays {
		cu.copyOrReplay(ctx, shares)
	}
	return true
}

// sources lists the stations that are likely to have the latest segment under an anchor.
func (cu *Custodian) sources(anchor []byte) []member.ID {
	return cu.x.Builders.Before(anchor, cu.roster().Custodians(anchor))
}

// copyOrReplay gets some shares at once, oldest first, and has what it can't find replayed.
// It stops at the first replay that fails, is late or brings nothing, and then reports false. The next would fare no better.
func (cu *Custodian) copyOrReplay(ctx context.Context, shares []share) bool {
	lacks := func(seg prolly.Subtree) bool { return !cu.HoldsWhole(seg.Hash) }
	copyFrom := func(first int) {
		for _, keys := range pagesOf(shares[first:], copiedAtOnce) {
			cu.copySegments(ctx, segmentsOf(within(shares[first:], keys)), cu.sources)
		}
	}
	copyFrom(0)
	for i, sh := range shares {
		if !slices.ContainsFunc(sh.segments, lacks) {
			continue
		} else if cu.store.Room() != nil {
			return false
		}
		// Their builder may only be slow, and the sequencer has too much to do to find that out for every custodian.
		lost := cu.Locate(ctx, sh.segments)
		if len(lost) > 0 && !cu.replayForCopier(ctx, sh.Base, sh.Root) {
			return false
		}
		if copyFrom(i); len(lost) > 0 && len(cu.Locate(ctx, lost)) == len(lost) {
			return false
		}
	}
	return true
}

// newShare lists what this station must copy of the segments that a root has and another lacks. One whose builder
// isn't known has not just been built. The station is then catching up, and a repair pass checks all that it fetches.
func (cu *Custodian) newShare(ctx context.Context, from chunk.Source, other, root history.Root) ([]prolly.Subtree, error) {
	found := cu.state.diffs.begin(root.Top, other.Top)
	segments, err := prolly.AddedSegments(ctx, from, root.Top, other.Top, func(anchor []byte) bool {
		return !cu.homes.Pinned(member.HashKey(anchor)) || cu.mustCopy(anchor)
	})
	if err == nil {
		found(segments)
	}
	return slices.DeleteFunc(segments, func(seg prolly.Subtree) bool {
		return !cu.mustCopy(seg.Anchor) || cu.x.Builders.Of(seg.Anchor) == nil || cu.HoldsWhole(seg.Hash)
	}), err
}

// mustCopy reports whether this station is a key's custodian or, while only one of those is up, their first stand-in that is.
// New segments would otherwise stay on one disk. A stand-in's copies go at a collection, once all the custodians have theirs.
func (cu *Custodian) mustCopy(key []byte) bool {
	roster, rank, up := cu.roster(), 0, 0
	for id := range roster.Order(key) {
		if rank++; id == cu.self {
			return rank <= roster.Copies() || up == 1
		} else if !cu.x.Health.Down(id) {
			up++
		}
		if rank >= roster.Copies() && up != 1 {
			break
		}
	}
	return false
}
