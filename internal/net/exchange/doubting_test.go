package exchange

import (
	"context"
	"testing"

	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
)

func TestAQuestionThatAReadOutrunsIsNotHeldAgainstItsStation(t *testing.T) {
	sh := newShore(t, 1, 1, 1, 1)
	station, boat, asked := sh.stations[0], sh.join(member.Boat), make(chan struct{}, 1)
	link.HandleCall(station.Node, locateMethod, func(ctx context.Context, _ member.Member, _ locateRequest) ([]history.Named, error) {
		select {
		case asked <- struct{}{}:
		default:
		}
		<-ctx.Done()
		return nil, ctx.Err()
	})
	ctx := fetch.ForTrees(patient)
	fetch.Doubt(ctx, sh.top, func(ctx context.Context) bool {
		_, err := boat.Locate(ctx, sh.top.String())
		return err == nil
	})
	if err := fetch.Doubting(ctx, 0, func(context.Context) error { <-asked; return nil }); err != nil || boat.Health.Down(station.Self.ID()) {
		t.Errorf("the read has failed, or its station is taken for down: %v", err)
	}
}
