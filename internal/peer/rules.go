package peer

import (
	"context"
	"errors"

	"tidewater/internal/base/op"
)

// noteRules fetches any rules that a call has brought, so that a write at sea can be checked. Mostly there are none, and
// it asks nothing.
func (p *Peer) noteRules(ctx context.Context) error {
	if _, _, err := p.Rules.InForce(ctx); errors.Is(err, op.ErrUnreachable) {
		return err
	}
	return nil // no other sync would do better, and each write says that it could not be checked
}
