package exchange

import (
	"context"
	"time"

	"tidewater/internal/chunk"
	"tidewater/internal/link"
	"tidewater/internal/member"
)

// ClaimMethod tells the shore all the settled roots under the caller's tags, in place of those told before.
var ClaimMethod = link.Method{Name: "claim", Least: member.Reader, MaxConcurrent: 1, MaxBytes: 1 << 20}

// ClaimPatience bounds a claim, so that tagging at sea doesn't hang.
const ClaimPatience = 4 * time.Second

// Claim asks the stations to retain roots. With local, it asks through this peer's own station.
func (x *Exchange) Claim(ctx context.Context, roots []chunk.Hash, local bool) (err error) {
	ctx, cancel := context.WithTimeout(ctx, ClaimPatience)
	defer cancel()
	to := x.Self.ID()
	if !local {
		if to, err = x.Nearest(ctx); err != nil {
			return err
		}
	}
	_, err = link.Call[[]chunk.Hash, bool](ctx, x.Node, link.Target{ID: to}, ClaimMethod, roots)
	return err
}
