package custody

import (
	"maps"
	"slices"
	"sync"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// recentSpan is how far back a station can list roots without reading all their names.
const recentSpan = 30 * time.Minute

// recentRoots is the shore's roots whose names were written lately, and perhaps some more.
type recentRoots struct {
	mu     sync.Mutex
	noted  map[chunk.Hash]time.Time
	roots  map[chunk.Hash]history.Root // of those that were added, so that listing them to each station reads nothing
	pruned time.Time
}

func (r *recentRoots) add(roots ...history.Root) {
	for _, root := range roots {
		r.note(root.Hash, time.Now())
		r.mu.Lock()
		r.roots[root.Hash] = root
		r.mu.Unlock()
	}
}

func (r *recentRoots) root(h chunk.Hash) (root history.Root, ok bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	root, ok = r.roots[h]
	return root, ok
}

func (r *recentRoots) note(root chunk.Hash, at time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.noted == nil {
		r.noted, r.roots = map[chunk.Hash]time.Time{}, map[chunk.Hash]history.Root{}
	}
	if time.Since(r.pruned) > recentSpan {
		maps.DeleteFunc(r.noted, func(_ chunk.Hash, at time.Time) bool { return time.Since(at) > recentSpan })
		maps.DeleteFunc(r.roots, func(h chunk.Hash, _ history.Root) bool { return r.noted[h].IsZero() })
		r.pruned = time.Now()
	}
	if at.After(r.noted[root]) {
		r.noted[root] = at
	}
}

// within returns the roots of the last d, unless there may be others.
func (r *recentRoots) within(d time.Duration) (roots []chunk.Hash, complete bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if d <= 0 || d > recentSpan {
		return nil, false
	}
	return slices.DeleteFunc(slices.Collect(maps.Keys(r.noted)), func(h chunk.Hash) bool { return time.Since(r.noted[h]) > d }), true
}

func (r *recentRoots) noteIfRecent(named history.Named) {
	if at := time.Unix(named.Time, 0); time.Since(at) < recentSpan && named.IsShoreRoot() {
		r.note(named.Hash, at)
	}
}

// eachRootWithin calls f for the shore's roots, collected ones too. It may leave out those that were last a head more
// than d ago, unless that is 0, and the collected ones of the buckets that have the given sums.
func (st *stocktaker) eachRootWithin(d time.Duration, unless map[history.Bucket]uint64, f func(history.Named) error) error {
	if err := st.names.Refresh(); err != nil { // which notes those from before this station started
		return err
	}
	roots, complete := st.inventory.recent.within(d)
	if !complete {
		takenBack := st.takenBack.Load()
		err := st.eachShoreRoot(f)
		if err == nil {
			_, err = st.names.EachCollected(unless, f)
		}
		if err == nil && st.takenBack.Load() != takenBack { // that root may have been in neither list
			err = st.eachShoreRoot(f)
		}
		return err
	}
	for _, h := range roots {
		named, known, err := history.Names{Store: st.store}.Get(h)
		if err == nil && known {
			err = f(named)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
