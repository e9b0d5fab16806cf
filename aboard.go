package tidewater

import (
	"context"
	"errors"
	"fmt"

	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/model/index"
	"tidewater/internal/peer"
)

// forSearch returns the context in which to search by a filter. A crew at sea looks up its hauls and its data set all
// day, and only the shore knows who else has records of those. So, unless it has a timeout, such a search waits for a
// station no longer than Log does.
func (p *Peer) forSearch(ctx context.Context, f Filter) context.Context {
	switch {
	case p.core.IsStation():
	case f.Aboard:
		return core.Offline(ctx)
	case (f.Event != "" || len(f.Dataset) > 0) && op.Timeout(ctx) == 0 && !p.core.Online():
		if cost, err := p.core.DB.Keeper.Measure(core.Offline(ctx), index.Filter(f)); err != nil || !cost.Held {
			return p.core.OfflineIfAtSea(ctx, "")
		}
	}
	return ctx
}

// offerAboard adds the way on to the failure of a search at sea.
func offerAboard(err error, f Filter) error {
	if f.Aboard || !errors.Is(err, peer.ErrNotAllAboard) {
		return err
	}
	return fmt.Errorf("%w. To take only the records that are aboard, add --aboard (over HTTP, aboard=true)", err)
}

// refuseAboard is for what fetches a filter's records, or compares them at two roots.
func refuseAboard(f *Filter) error {
	if f != nil && f.Aboard {
		return op.BadInput("aboard goes only with a search or a correction; leave it out")
	}
	return nil
}
