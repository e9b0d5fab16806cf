package peers

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/test/testnet"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// probeOne asks a station that answers in the given way, and reports whether it is then taken to be down.
func probeOne(t *testing.T, answer func(context.Context) error) (down bool, err error) {
	dir, method := t.TempDir(), link.Method{Name: "ping"}
	founder := must(member.Create(dir, 8))
	rosters := must(member.OpenRosterStore(dir, founder.Atlas()))
	station := func() *exchange.Exchange {
		self, l := must(member.Redeem(must(founder.Invite(member.Station)))), testnet.Listen()
		x := exchange.New(self, rosters, link.New(self, rosters, nil), nil, slog.New(slog.DiscardHandler))
		link.HandleCall(x.Node, method, func(ctx context.Context, _ member.Member, _ bool) (bool, error) { return true, answer(ctx) })
		go x.Node.Serve(l)
		t.Cleanup(func() { x.Node.Close() })
		must(rosters.Merge(must(rosters.Roster().WithStation(self, l.Addr().String(), "", time.Now()))))
		return x
	}
	asker, other := station(), station().Self.ID()
	_, err = Probe[bool, bool](t.Context(), asker, other, method, true)
	return asker.Health.Down(other), err
}

func TestAStationThatStoodStillDoesNotTakeAnotherForDown(t *testing.T) {
	down, err := probeOne(t, func(ctx context.Context) error {
		return errors.Join(testnet.StandStill(PingTimeout+time.Second), op.Sleep(ctx, 100*time.Millisecond))
	})
	if down || err != nil {
		t.Errorf("it is taken for down (%v): %v", down, err)
	}
}

func TestAStationThatDoesNotAnswerIsTakenForDown(t *testing.T) {
	began := time.Now()
	down, err := probeOne(t, func(ctx context.Context) error { return op.Sleep(ctx, time.Minute) })
	if took := time.Since(began); !down || !errors.Is(err, context.DeadlineExceeded) || took < PingTimeout {
		t.Errorf("after %v, it is taken for down (%v): %v", took, down, err)
	}
}
