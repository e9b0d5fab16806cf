package tidewater

import (
	"context"

	"tidewater/internal/model/index"
	"tidewater/internal/peer"
)

// Sync implements DB.
func (p *Peer) Sync(ctx context.Context, o SyncOptions) (SyncResult, error) {
	result, err := p.core.Sync(ctx, peer.SyncOptions{
		Peer: o.Peer, Filter: (*index.Filter)(o.Filter), NoWait: o.NoWait, Recompute: o.Recompute,
	})
	return SyncResult(result), err
}
