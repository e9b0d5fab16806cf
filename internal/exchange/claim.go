package exchange

import (
	"context"
	"time"

	"tidewater/internal/chunk"
	"tidewater/internal/link"
	"tidewater/internal/member"
	"tidewater/internal/op"
)

// ClaimMethod tells the shore all the settled roots under the caller's tags, in place of those told before.
var ClaimMethod = link.Method{Name: "claim", Least: member.Reader, MaxConcurrent: 1, MaxBytes: 1 << 20}

// ClaimPatience bounds a claim, so that tagging at sea doesn't hang.
const ClaimPatience = 4 * time.Second

// Claim asks the stations to retain roots. With local, it asks through this peer's own station.
// It returns those for which the claim came too late, as some station has collected them.
func (x *Exchange) Claim(ctx context.Context, roots []chunk.Hash, local bool) (late []chunk.Hash, err error) {
	ctx, cancel := context.WithTimeout(ctx, op.AtMost(ctx, ClaimPatience))
	defer cancel()
	to := x.Self.ID()
	if !local {
		if to, err = x.Nearest(ctx); err != nil {
			return nil, err
		}
	}
	return link.Call[[]chunk.Hash, []chunk.Hash](ctx, x.Node, link.Target{ID: to}, ClaimMethod, roots)
}
