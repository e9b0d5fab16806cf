package peer

import (
	"context"
	"fmt"

	"tidewater/internal/base/op"
)

const headLost = "this peer has lost its root, and can't read or import until it has synced with a station"

// RegainHead has a boat or a reader that has lost its head catch up, unless it serves and syncs only when told to.
func (p *Peer) RegainHead(ctx context.Context) error {
	if lost, err := p.DB.Commits.IsHeadLost(); !lost {
		return err
	}
	if p.IsServing() && !p.Syncer.Periodic.Load() {
		return op.Unreachable("%s; run sync", headLost)
	}
	if err := p.Settle(ctx); err != nil {
		return fmt.Errorf("%s: %w", headLost, err)
	}
	return nil
}
