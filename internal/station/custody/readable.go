package custody

import (
	"context"
	"slices"

	"tidewater/internal/model/history"
	"tidewater/internal/store/prolly"
)

// Readable reports whether each segment of some roots is held by this station, or by a custodian that answers.
func (cu *Custodian) Readable(ctx context.Context, roots []history.Root) bool {
	var lacking []prolly.Subtree
	enter := func(sub prolly.Subtree) bool {
		if sub.Anchor != nil && !cu.HoldsWhole(sub.Hash) {
			lacking = append(lacking, sub)
		}
		return sub.Anchor == nil
	}
	for _, root := range roots {
		if prolly.Walk(ctx, cu.reader, history.Tree(root.Top), nil, enter, func(prolly.Subtree, *prolly.Node) error { return nil }) != nil {
			return false
		}
	}
	for batch := range slices.Chunk(lacking, holdsBatch) {
		if slices.Contains(cu.countSegmentHolders(ctx, cu.askHolds, cu.roster(), batch), 0) {
			return false
		}
	}
	return true
}
