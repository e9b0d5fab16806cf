package station

import (
	"tidewater/internal/base/op"
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
)

// The sides list half of the fleet, and most of it gets an order for each stage of even a small epoch. Among 1,000 they
// would be most of a lead's bytes. So an order in a large fleet leaves them out if the one before on its stream had the same.

// A sidesOnce is the sending end of such a stream.
type sidesOnce struct {
	sender
	last epoch.Sides
}

func (s *sidesOnce) Queue(message any) error {
	down, _ := message.(epoch.Down)
	if down.Order == nil {
		return s.sender.Queue(message)
	}
	sides := down.Order.Sides
	if len(sides.Second) >= member.LargeFleet/4 && sides.Equal(s.last) {
		down.Order = new(*down.Order)
		down.Order.Sides, down.Order.SameSides = epoch.Sides{}, true
	}
	err := s.sender.Queue(down)
	if err == nil {
		s.last = sides
	}
	return err
}

// restoreSides takes each order that is read from a stream, or nil, and the sides of the one before.
func restoreSides(order *epoch.Order, last *epoch.Sides) error {
	switch {
	case order == nil:
	case !order.SameSides:
		*last = order.Sides
	case len(last.Second) == 0:
		return op.BadInput("an order has no sides")
	default:
		order.Sides, order.SameSides = *last, false
	}
	return nil
}
