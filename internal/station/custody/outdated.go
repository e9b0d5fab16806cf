package custody

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/station/peers"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// A station starts the retention of its head when it learns of a newer one. After a long absence the others may have collected
// that root already, and its own share is then all that is left. Such a root is outdated: another station has collected it, and dated it earlier.
// After a shorter absence it becomes so later, when inventories no longer list it. So a root that another dates earlier is watched until then.
type outdated struct {
	mu      sync.Mutex
	roots   map[chunk.Hash]nextLook
	watched map[chunk.Hash]int64 // how many seconds longer this station retains them
	asked   time.Time            // when the witnesses were last asked after those
}

// A nextLook is zero for a root that has not been looked into. No look is the last: a station
// may have been silent, the root in use, or its segments not yet dropped. Safe waits only for the first.
type nextLook struct {
	at    time.Time
	pause time.Duration
}

const (
	// outdatedBy is by how many seconds two stations' times for a root must differ. They are rounded, and a root takes a moment to spread.
	outdatedBy = 2
	// maxWatched bounds the watched roots. Most on a busy fleet have only spread slowly, and expire here a moment after they do elsewhere.
	maxWatched = 64

	watchInterval = 5 * time.Second // in a small fleet
	maxLookPause  = time.Minute
)

func (o *outdated) add(h chunk.Hash) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.roots == nil {
		o.roots = map[chunk.Hash]nextLook{}
	}
	if _, noted := o.roots[h]; !noted {
		o.roots[h] = nextLook{}
	}
	delete(o.watched, h)
}

// watch keeps the roots with the longest leads.
func (o *outdated) watch(h chunk.Hash, lead int64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.watched == nil {
		o.watched = map[chunk.Hash]int64{}
	}
	if o.watched[h] = max(o.watched[h], lead); len(o.watched) > maxWatched {
		delete(o.watched, slices.MinFunc(slices.Collect(maps.Keys(o.watched)), func(a, b chunk.Hash) int { return cmp.Compare(o.watched[a], o.watched[b]) }))
	}
}

func (o *outdated) forget(h chunk.Hash) {
	o.mu.Lock()
	defer o.mu.Unlock()
	delete(o.roots, h)
	delete(o.watched, h)
}

func (o *outdated) isEmpty() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.roots)+len(o.watched) == 0
}

func (o *outdated) allLookedInto() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, next := range o.roots {
		if next.at.IsZero() {
			return false
		}
	}
	return true
}

// due returns the outdated roots that it is time to look into, or all of them. Those that have waited longest come first.
func (o *outdated) due(all bool) []chunk.Hash {
	o.mu.Lock()
	defer o.mu.Unlock()
	roots := slices.DeleteFunc(slices.Collect(maps.Keys(o.roots)), func(h chunk.Hash) bool { return !all && time.Until(o.roots[h].at) > 0 })
	slices.SortFunc(roots, func(a, b chunk.Hash) int { return o.roots[a].at.Compare(o.roots[b].at) })
	return roots
}

func (o *outdated) lookedInto(h chunk.Hash) {
	o.mu.Lock()
	defer o.mu.Unlock()
	pause := min(max(2*o.roots[h].pause, time.Second), maxLookPause)
	o.roots[h] = nextLook{time.Now().Add(pause), pause}
}

// toAskAfter returns the watched roots, unless it has done so within the interval.
func (o *outdated) toAskAfter(interval time.Duration) []chunk.Hash {
	o.mu.Lock()
	defer o.mu.Unlock()
	if time.Since(o.asked) < interval {
		return nil
	}
	o.asked = time.Now()
	return slices.Collect(maps.Keys(o.watched))
}

// giveUpOutdated gives up the outdated roots that are needless, and of which a part is on no station. One that can still be read stays.
// Unless all is set, it sees only to those whose time has come.
func (st *stocktaker) giveUpOutdated(ctx context.Context, all bool) {
	o := &st.inventory.outdated
	if o.isEmpty() || !st.host.CaughtUp() || !st.x.Health.NoneLost() && slices.ContainsFunc(peers.Others(st.x), st.x.Health.Down) {
		return
	}
	ctx = op.Within(ctx, peers.FetchTimeout(st.x))
	st.askAfterWatched(ctx, all)
	for _, h := range o.due(all) {
		named, _, err := history.Names{Store: st.store}.Get(h)
		if named.Collected {
			o.forget(h)
			continue
		}
		if err == nil && st.isAbandoned(ctx, h) && st.lacksASegment(ctx, h) {
			_, err = st.registry.giveUp([]history.Named{named})
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			st.log.Debug("can't give up a root that the others have collected", "root", h.Short(), "error", err)
		}
		o.lookedInto(h)
	}
}

// askAfterWatched notes as outdated the watched roots that a witness has collected by now.
func (st *stocktaker) askAfterWatched(ctx context.Context, now bool) {
	o, interval := &st.inventory.outdated, watchInterval
	if now {
		interval = 0
	} else if st.inLargeFleet() {
		interval = inventoryInterval
	}
	roots := slices.DeleteFunc(o.toAskAfter(interval), func(h chunk.Hash) bool {
		named, _, _ := history.Names{Store: st.store}.Get(h)
		if named.Collected {
			o.forget(h)
		}
		return named.Collected
	})
	if len(roots) == 0 {
		return
	}
	witnesses := slices.DeleteFunc(st.roster().Witnesses(), func(id member.ID) bool { return id == st.self })
	for _, a := range st.askKeeps(ctx, witnesses, keepsRequest{Roots: roots}) {
		for i, h := range roots {
			if slices.Contains(a.Collected, i) {
				o.add(h)
			}
		}
	}
}

// lacksASegment reports whether all stations deny having some segment of a root.
func (st *stocktaker) lacksASegment(ctx context.Context, h chunk.Hash) bool {
	root, err := history.LoadRoot(ctx, st.store, h)
	if err != nil {
		return false
	}
	var elsewhere []chunk.Hash
	enter := func(sub prolly.Subtree) bool {
		if sub.Anchor != nil && !st.HoldsWhole(sub.Hash) {
			elsewhere = append(elsewhere, sub.Hash)
		}
		return sub.Anchor == nil
	}
	if prolly.Walk(ctx, st.store, history.Tree(root.Top), nil, enter, func(prolly.Subtree, *prolly.Node) error { return nil }) != nil {
		return false // repair sees to a lost top tree
	}
	for batch := range slices.Chunk(elsewhere, holdsBatch) {
		if st.prover.noneHolds(ctx, peers.Others(st.x), holdsRequest{Segments: batch}, 0) {
			return true
		}
	}
	return false
}
