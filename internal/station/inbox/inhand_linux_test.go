package inbox

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/peers"
	"tidewater/test/testnet"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestAStationThatStoodStillLeavesARunInAnothersHand(t *testing.T) {
	dir := t.TempDir()
	founder := must(member.Create(dir, 8))
	rosters := must(member.OpenRosterStore(dir, founder.Atlas()))
	station := func() *exchange.Exchange {
		self, l := must(member.Redeem(must(founder.Invite(member.Station)))), testnet.Listen()
		x := exchange.New(self, rosters, link.New(self, rosters, nil), nil, slog.New(slog.DiscardHandler))
		go x.Node.Serve(l)
		t.Cleanup(func() { x.Node.Close() })
		must(rosters.Merge(must(rosters.Roster().WithStation(self, l.Addr().String(), "", time.Now()))))
		return x
	}
	asker, other := station(), station()
	link.HandleCall(other.Node, inHandMethod, func(ctx context.Context, _ member.Member, writers []record.Writer) ([]record.Writer, error) {
		return writers, errors.Join(testnet.StandStill(peers.PingTimeout+time.Second), op.Sleep(ctx, 100*time.Millisecond))
	})
	ib := Inbox{x: asker, self: asker.Self.ID()}
	groups := ib.overdue(time.Now(), []history.Info{runOf(1)}, func(history.Info) time.Duration { return 0 })
	if left := ib.notInHand(t.Context(), groups); len(groups) != 1 || len(left) > 0 {
		t.Errorf("of %d runs that another station is having settled, it takes over %d", len(groups), len(left))
	}
}
