package attack

import (
	"context"
	"errors"
	"testing"

	"tidewater"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	inner "tidewater/internal/peer"
)

func TestAnEarlyRootIsChecked(t *testing.T) {
	f, boat, older, newer := twoRoots(t)
	r, forged := f.enlist(), history.NewRoot(segmentBits, older.Top, newer.Log)
	r.keep(forged)
	r.keep(older)
	sealed := exchange.Result{Root: older, Seal: inner.Of(f.stations[0].Peer).Exchange.Seals.Of(older.Hash), Early: true}
	for name, c := range map[string]struct {
		quick, handedOver bool
		result            exchange.Result
	}{
		"it has no seal":             {true, true, exchange.Result{Root: forged, Seal: r.sealAlone(forged.Hash, history.AncestrySummary{}), Early: true}},
		"nothing was handed over":    {true, false, sealed},
		"the call was no quick sync": {false, true, sealed},
	} {
		r.Node.Handle(exchange.SyncMethod, func(ctx context.Context, s *link.Stream) error {
			err := errors.Join(s.Recv(new(exchange.Hello)), s.Send(exchange.Notice{HandedOver: c.handedOver}), s.Send(exchange.Notice{Result: &c.result}))
			<-ctx.Done()
			return err
		})
		boat.put(name)
		result := must(boat.Sync(patient, tidewater.SyncOptions{Peer: r.addr(), Quick: c.quick}))
		if base := inner.Of(boat.Peer).DB.Head().Bases[0]; result.Peer == r.Self.ID().String() || base == c.result.Root.Hash {
			t.Errorf("the boat takes an early root, although %s: %+v", name, result)
		}
	}
}
