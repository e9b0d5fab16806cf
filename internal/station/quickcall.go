package station

import (
	"context"
	"time"

	"tidewater/internal/model/history"
)

// quickGrace is how long a quick call that leaves nothing to settle waits for a fresh root. That takes only a vote,
// unless the shore is in trouble.
const quickGrace = time.Second

// answersEarly reports whether a quick call that has been handed over is to end with head. It is not if head lacks part
// of the boat's base, as when this station is behind. The call then waits for its own root, like any other.
func (c *call) answersEarly(ctx context.Context, sub *submission, head history.Root) bool {
	if len(sub.runs) == 0 && len(c.earlier) == 0 {
		select {
		case <-sub.ended:
			if sub.err == nil {
				return false
			}
		case <-ctx.Done():
			return false
		case <-time.After(quickGrace):
		}
	}
	for _, h := range c.hello.Bases {
		base, err := history.LoadRoot(ctx, c.s.store, h)
		if err != nil {
			return false
		}
		if holds, _ := c.s.supersedes(ctx, head, base); !holds {
			return false
		}
	}
	return c.s.headIsLevel(ctx)
}
