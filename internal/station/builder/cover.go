package builder

import (
	"context"
	"errors"

	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
)

// cover says where some rows lie, by the newest top tree of which this station has all the nodes that it needs. It fetches
// none. Those of the head may be on their way, or be lost, and then these may be the rows that are to make them again.
func (b *Builder) cover(ctx context.Context, set *extsort.Set) (settle.Cover, error) {
	for _, h := range append([]chunk.Hash{b.host.Head().Hash}, b.custody.Checkpoint()...) {
		if root, err := history.LoadRoot(ctx, b.store, h); err == nil {
			cover, err := settle.NewGrid(b.store, root.Top).Cover(ctx, set)
			if _, missing := errors.AsType[*chunk.MissingError](err); !missing {
				return cover, err
			}
		}
	}
	return settle.NewGrid(b.store, chunk.Hash{}).Cover(ctx, set)
}
