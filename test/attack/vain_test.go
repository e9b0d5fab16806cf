package attack

import (
	"context"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/db/head"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// runsOutOfTime demands that a sync ends by its own timeout.
func (p *peer) runsOutOfTime(with string, timeout time.Duration) {
	p.t.Helper()
	ctx, cancel := context.WithTimeoutCause(tidewater.WithTimeout(patient, timeout), time.Minute, errors.New("it hangs"))
	defer cancel()
	if _, err := p.Sync(ctx, tidewater.SyncOptions{Peer: with}); !errors.Is(err, tidewater.ErrUnreachable) || ctx.Err() != nil {
		p.t.Fatalf("the sync ended with: %v", err)
	}
}

// A station can't know that a try will fail, so it says of each that the call is getting somewhere.
func TestACallThatIsTriedAgainAndAgainRunsOutOfTime(t *testing.T) {
	t.Parallel()
	working := exchange.Notice{Working: true}
	for name, answer := range map[string]func(context.Context, *link.Stream) error{
		"it waits between tries": func(ctx context.Context, s *link.Stream) (err error) {
			for err == nil {
				err = errors.Join(s.Send(working), s.Send(exchange.Notice{Waiting: "a segment"}), op.Sleep(ctx, 100*time.Millisecond))
			}
			return err
		},
		"each attempt fails": func(_ context.Context, s *link.Stream) error {
			return errors.Join(s.Send(working), op.Unreachable("a segment is lost"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 1)
			r := f.enlist()
			r.Node.Handle(exchange.SyncMethod, func(ctx context.Context, s *link.Stream) error {
				if _, err := io.Copy(io.Discard, s); err != nil {
					return err
				}
				return errors.Join(s.Send(exchange.Notice{HandedOver: true}), answer(ctx, s))
			})
			boat := f.join("boat")
			check(t, f.stations[0].Close())
			boat.runsOutOfTime("", 5*time.Second)
		})
	}
}

// A swap starts from the beginning each time, so the same chunks come again.
func TestASwapThatKeepsFailingRunsOutOfTime(t *testing.T) {
	f := newFleet(t, 1)
	boat, r, l := f.join("boat"), f.rogue("boat"), must(net.Listen("tcp", "127.0.0.1:0"))
	c := chunk.New([]byte("the first of two blocks"))
	r.Node.Handle(link.Method{Name: "swap", Least: member.Boat}, func(_ context.Context, s *link.Stream) error {
		hello := map[string]any{"Holdings": head.Holdings{Head: r.empty}, "Roster": r.Rosters.Roster().Encode(), "Proof": r.proof}
		err := errors.Join(s.Send(hello), s.Send(map[int]any{1: c.Hash, 2: chunk.Raw(c).Body}), s.Recv(new(any)), s.Recv(new(any)))
		return errors.Join(err, op.Unreachable("the second block is lost"))
	})
	go r.Node.Serve(l)
	boat.runsOutOfTime(l.Addr().String(), 3*time.Second)
}
