package attack

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/test/testnet"
)

// The station here says what a true one does when each connection breaks after the same piece.
func TestAnUploadThatGetsNoFurtherRunsOutOfTime(t *testing.T) {
	f := newFleet(t, 1)
	boat, r, l := f.join("boat"), f.rogue("station"), testnet.Listen()
	boat.put("own")
	check(t, f.stations[0].Close())
	go r.Node.Serve(l)
	r.Node.Handle(exchange.SyncMethod, func(ctx context.Context, s *link.Stream) (err error) {
		for err == nil {
			err = errors.Join(s.Send(exchange.Notice{Working: true, Steps: 1}), op.Sleep(ctx, 10*time.Millisecond))
		}
		return err
	})
	ctx, cancel := context.WithTimeout(tidewater.WithTimeout(patient, 2*time.Second), time.Minute)
	defer cancel()
	if _, err := boat.Sync(ctx, tidewater.SyncOptions{Peer: l.Addr().String()}); !errors.Is(err, tidewater.ErrUnreachable) || ctx.Err() != nil {
		t.Fatalf("the sync ended with: %v", err)
	}
}

// A true station may tell of an upload's last steps after it has said that the commits are handed over.
func TestAnUploadThatIsRepeatedIsNoProgressEvenOnceItIsHandedOver(t *testing.T) {
	f := newFleet(t, 1)
	boat, r := f.join("boat"), f.enlist()
	boat.put("own")
	check(t, f.stations[0].Close())
	var attempts atomic.Int32
	r.Node.Handle(exchange.SyncMethod, func(ctx context.Context, s *link.Stream) error {
		err := errors.Join(s.Send(exchange.Notice{Roster: r.Rosters.Roster().Encode(), Held: new(exchange.Held)}), swallow(ctx, s))
		if err != nil || attempts.Add(1) == 1 {
			return op.Unreachable("not settled yet")
		}
		for steps := int64(1); err == nil; steps++ {
			err = errors.Join(s.Send(exchange.Notice{HandedOver: true, Working: true, Steps: steps}), op.Sleep(ctx, 10*time.Millisecond))
		}
		return err
	})
	entry, _ := r.Rosters.Roster().Station(r.Self.ID())
	eventually(t, "a sync made a second attempt", func() bool {
		attempts.Store(0)
		ctx, cancel := context.WithTimeout(tidewater.WithTimeout(patient, 2*time.Second), time.Minute)
		defer cancel()
		if _, err := boat.Sync(ctx, tidewater.SyncOptions{Peer: entry.Addr}); !errors.Is(err, tidewater.ErrUnreachable) || ctx.Err() != nil {
			t.Fatalf("the sync ended with: %v", err)
		}
		return attempts.Load() > 1
	})
}

func TestNewsOfAnUploadIsNoProgressOnceItIsHandedOver(t *testing.T) {
	f := newFleet(t, 1)
	boat, r := f.join("boat"), f.enlist()
	boat.put("own")
	check(t, f.stations[0].Close())
	r.Node.Handle(exchange.SyncMethod, func(ctx context.Context, s *link.Stream) error {
		err := errors.Join(s.Send(exchange.Notice{Roster: r.Rosters.Roster().Encode(), Held: new(exchange.Held)}), swallow(ctx, s))
		for steps := int64(1); err == nil; steps++ {
			err = errors.Join(s.Send(exchange.Notice{HandedOver: true, Working: true, Steps: steps}), op.Sleep(ctx, 10*time.Millisecond))
		}
		return err
	})
	entry, _ := r.Rosters.Roster().Station(r.Self.ID())
	ctx, cancel := context.WithTimeout(tidewater.WithTimeout(patient, 2*time.Second), time.Minute)
	defer cancel()
	if _, err := boat.Sync(ctx, tidewater.SyncOptions{Peer: entry.Addr}); !errors.Is(err, tidewater.ErrUnreachable) || ctx.Err() != nil {
		t.Errorf("the sync ended with: %v", err)
	}
}

// A lastAccepted is a listener that remembers its latest connection.
type lastAccepted struct {
	net.Listener
	conn atomic.Pointer[net.Conn]
}

func (l *lastAccepted) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err == nil {
		l.conn.Store(&c)
	}
	return c, err
}

// An upload can lie whole in buffers when its link breaks, on a slow link or before a slow disk.
func TestAnUploadThatWasAllSentButCutOffGetsFurtherWhenItResumes(t *testing.T) {
	f := newFleet(t, 1)
	boat, r, l := f.join("boat"), f.rogue("station"), &lastAccepted{Listener: testnet.Listen()}
	boat.put("own")
	check(t, f.stations[0].Close())
	go r.Node.Serve(l)
	var attempts atomic.Int32
	r.Node.Handle(exchange.SyncMethod, func(ctx context.Context, s *link.Stream) error {
		err := errors.Join(s.Send(exchange.Notice{Held: new(exchange.Held)}), swallow(ctx, s))
		if err == nil && attempts.Add(1) == 1 {
			_ = op.Sleep(ctx, 100*time.Millisecond)
			return (*l.conn.Load()).Close()
		}
		for steps := int64(1); err == nil; steps++ {
			err = errors.Join(s.Send(exchange.Notice{Working: true, Steps: steps}), op.Sleep(ctx, 10*time.Millisecond))
		}
		return err
	})
	ctx, cancel := context.WithTimeout(patient, time.Minute)
	defer cancel()
	var advanced atomic.Bool
	_, err := boat.Sync(op.WithAdvances(ctx, func() { advanced.Store(true); cancel() }), tidewater.SyncOptions{Peer: l.Addr().String()})
	if !advanced.Load() || attempts.Load() < 2 {
		t.Errorf("the sync got nowhere in %d attempts: %v", attempts.Load(), err)
	}
}
