package custody

import (
	"context"
	"slices"

	"tidewater/internal/db/gc"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// keptLogs is what collections remember of the collected roots, so that each walks only those that are new.
// A node of a log gets the time forGood (see dater) once all under it has.
type keptLogs struct {
	sums      map[history.Bucket]uint64 // of the roots that have been looked at
	partial   map[chunk.Hash]bool       // those of them whose logs got no time, and which every collection walks
	nodes     int
	takenBack int64 // as of sums
}

const (
	forGood = 1<<32 - 1
	// withoutLog is as good a time, for a root whose log is not here. It is looked at again with its bucket.
	withoutLog = forGood - 1
	// maxKeptForGood leaves half of an Expiries to the trees.
	maxKeptForGood = 1 << 21
)

// namesToMark is for gc.Policy.Names. The caller holds collector.running.
func (co *collector) namesToMark(ctx context.Context, m gc.Marker, f func(history.Named) error) error {
	// The live ones come first, so that a root which is collected meanwhile is in both lists.
	// One that is taken back meanwhile is in the last.
	k := &co.kept
	if n := co.stocktaker.takenBack.Load(); n != k.takenBack {
		k.sums, k.takenBack = nil, n
	}
	if err := co.names.EachLive(f); err != nil {
		return err
	}
	sums, err := co.names.EachCollected(k.sums, func(named history.Named) error {
		if co.times.Of(named.Hash) != forGood {
			k.partial[named.Hash] = true
		}
		return context.Cause(ctx)
	})
	if err != nil {
		return err
	}
	k.sums = sums
	for h := range k.partial {
		root, err := m.Root(ctx, h)
		if err != nil {
			return err
		}
		if !root.Hash.IsZero() && co.keepLogForGood(ctx, root) {
			delete(k.partial, h)
		}
	}
	if co.mayDropRetained() {
		return co.names.EachLive(f)
	}
	return nil
}

// keepLogForGood reports whether later collections may leave a collected root out. They may if it is another station's
// and none of its log is here: a log that comes for a run is kept with that run.
func (co *collector) keepLogForGood(ctx context.Context, root history.Root) bool {
	for _, log := range history.Tree(root.Log) {
		if !co.store.Has(log.Hash) && !co.InCustody(root.Hash[:]) {
			return co.times.Set(root.Hash, withoutLog)
		} else if !co.keepForGood(ctx, log) {
			return false
		}
	}
	return co.times.Set(root.Hash, forGood)
}

func (co *collector) keepForGood(ctx context.Context, sub prolly.Subtree) bool {
	if co.times.Of(sub.Hash) == forGood {
		return true
	} else if co.kept.nodes >= maxKeptForGood {
		return false
	}
	children, held := co.heldChildren(ctx, sub)
	if !held || slices.ContainsFunc(children, func(child prolly.Subtree) bool { return !co.keepForGood(ctx, child) }) {
		return false
	}
	co.kept.nodes++
	return co.times.Set(sub.Hash, forGood)
}
