package station

import (
	"testing"

	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
)

// An orderStream keeps the orders that it is sent, and finds the large ones too large.
type orderStream struct{ orders []epoch.Order }

func (s *orderStream) Flush() error { return nil }

func (s *orderStream) Queue(message any) error {
	order := message.(epoch.Down).Order
	if order.Large {
		return link.ErrTooLarge
	}
	s.orders = append(s.orders, *order)
	return nil
}

func TestSidesAreSentOnce(t *testing.T) {
	ids := make([]member.ID, member.LargeFleet/2)
	first, second := epoch.NewSides(1, ids), epoch.NewSides(2, ids)
	var stream orderStream
	once := sidesOnce{sender: &stream}
	for _, order := range []epoch.Order{{Sides: first}, {Sides: first}, {Sides: second, Large: true}, {Sides: second}, {Sides: second}} {
		if err := once.Queue(epoch.Down{Order: &order}); (err != nil) != order.Large || order.SameSides {
			t.Fatalf("the order became %+v: %v", order, err)
		}
	}
	var last epoch.Sides
	if restoreSides(new(stream.orders[1]), &last) == nil {
		t.Error("a stream began with an order that has no sides")
	}
	for i, want := range []epoch.Sides{first, first, second, second} {
		order := stream.orders[i]
		if short := len(order.Sides.Second) == 0; short != (i%2 == 1) || restoreSides(&order, &last) != nil || !order.Sides.Equal(want) {
			t.Errorf("order %d was sent without sides: %v; and read with number %d", i, short, order.Sides.Number)
		}
	}
}
