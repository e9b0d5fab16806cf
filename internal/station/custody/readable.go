package custody

import (
	"context"
	"slices"

	"tidewater/internal/model/history"
)

// Readable reports whether each segment of some roots is held by this station, or by a custodian that answers.
func (pr *prover) Readable(ctx context.Context, roots []history.Root) bool {
	lacking, err := pr.unmarkedOf(ctx, roots...)
	if err != nil {
		return false
	}
	for batch := range slices.Chunk(lacking, holdsBatch) {
		if slices.Contains(pr.countSegmentHolders(ctx, pr.askHolds, pr.roster(), batch), 0) {
			return false
		}
	}
	return true
}
