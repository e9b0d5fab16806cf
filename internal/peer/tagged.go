package peer

import (
	"context"
	"fmt"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/store/chunk"
)

// RepairTagged fetches what a boat lacks of its kept queries at its tagged roots. A query that was kept after a tag has
// never been aboard there, so at sea a lack is a failure only if the disk is damaged.
func (p *Peer) RepairTagged(ctx context.Context, damaged bool) error {
	if p.IsStation() {
		return nil
	}
	tags, _ := p.DB.Roots.Tags() // status tells of any that can't be read
	late := p.Tags.Late()
	var roots []chunk.Hash
	for name, tag := range tags {
		for _, h := range tag.Version.Bases {
			if !slices.Contains(late, name) && !p.DB.IsCollected(h) && !slices.Contains(roots, h) {
				roots = append(roots, h)
			}
		}
	}
	if p.DB.Keeper.RepairKeptAt(core.Offline(ctx), roots) == nil || !damaged && core.IsOffline(p.OfflineIfAtSea(op.Within(ctx, ProbeTimeout), "")) {
		return nil
	} else if err := p.DB.Keeper.RepairKeptAt(ctx, roots); err != nil {
		return fmt.Errorf("mend the kept queries at the tagged roots: %w", err)
	}
	return nil
}
