package control

import "context"

// A LossAcceptor has [tidewater.Peer.AcceptLoss]. Whatever Connect returns is one.
type LossAcceptor interface {
	AcceptLoss(context.Context) (bool, error)
}

func (c *Client) AcceptLoss(ctx context.Context) (bool, error) {
	return call[bool](ctx, c, "accept-loss", none{})
}
