package custody

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"tidewater/internal/chunk"
	"tidewater/internal/history"
	"tidewater/internal/op"
	"tidewater/internal/prolly"
	"tidewater/internal/station/peers"
)

// A station starts the retention of its head when it learns of a newer one. After a long absence the others may have collected
// that root already, and its own share is then all that is left. Such a root is outdated: another station has collected it, and dated it earlier.
type outdated struct {
	roots sync.Map // chunk.Hash → whether it has been looked into
}

// outdatedBy is by how many seconds two stations' times for a root must differ. They are rounded, and a root takes a moment to spread.
const outdatedBy = 2

// unchecked returns the outdated roots that have not been looked into or, with again, all of them.
func (o *outdated) unchecked(again bool) (roots []chunk.Hash) {
	o.roots.Range(func(h, checked any) bool {
		if again || !checked.(bool) {
			roots = append(roots, h.(chunk.Hash))
		}
		return true
	})
	return roots
}

// giveUpOutdated gives up those of some outdated roots that are needless, and of which a part is on no station. One that can still be read stays.
func (cu *Custodian) giveUpOutdated(ctx context.Context, roots []chunk.Hash) {
	if others := peers.Others(cu.x); len(roots) == 0 || !cu.host.CaughtUp() || slices.ContainsFunc(others, cu.x.Health.Down) {
		return
	}
	ctx = op.Within(ctx, peers.FetchTimeout(cu.x))
	for _, h := range roots {
		named, _, err := history.Names{Store: cu.store}.Get(h)
		if named.Collected {
			cu.inventory.outdated.roots.Delete(h)
			continue
		}
		if err == nil && cu.isAbandoned(ctx, h) && cu.lacksASegment(ctx, h) {
			_, err = cu.giveUp([]history.Named{named})
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			cu.log.Debug("can't give up a root that the others have collected", "root", h.Short(), "error", err)
		}
		cu.inventory.outdated.roots.Store(h, true) // each collection looks again
	}
}

// lacksASegment reports whether all stations deny having some segment of a root.
func (cu *Custodian) lacksASegment(ctx context.Context, h chunk.Hash) bool {
	root, err := history.LoadRoot(ctx, cu.store, h)
	if err != nil {
		return false
	}
	var elsewhere []chunk.Hash
	enter := func(sub prolly.Subtree) bool {
		if sub.Anchor != nil && !cu.HoldsWhole(sub.Hash) {
			elsewhere = append(elsewhere, sub.Hash)
		}
		return sub.Anchor == nil
	}
	if prolly.Walk(ctx, cu.store, history.Tree(root.Top), nil, enter, func(prolly.Subtree, *prolly.Node) error { return nil }) != nil {
		return false // repair sees to a lost top tree
	}
	for batch := range slices.Chunk(elsewhere, holdsBatch) {
		if cu.noneHolds(ctx, peers.Others(cu.x), holdsRequest{Segments: batch}, 0) {
			return true
		}
	}
	return false
}
