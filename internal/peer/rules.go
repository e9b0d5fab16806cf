package peer

import (
	"context"

	"tidewater/internal/base/op"
)

// noteRules fetches any rules that a call has brought, so that a write at sea can be checked. Mostly there are none, and
// it asks nothing.
func (p *Peer) noteRules(ctx context.Context) {
	_, _, _ = p.Rules.InForce(op.Within(ctx, keptCreditsTimeout)) // or each write says that it could not be checked
}
