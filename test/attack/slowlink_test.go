package attack

import (
	"context"
	"encoding/binary"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/station/epoch"
)

// dribble begins a long message, and sends a little more of it until ctx ends.
func dribble(ctx context.Context, s *link.Stream) {
	for piece := binary.BigEndian.AppendUint32(nil, 1<<20); op.Sleep(ctx, 50*time.Millisecond) == nil; piece = []byte{0} {
		if _, err := s.Write(piece); err != nil || s.Flush() != nil {
			return
		}
	}
}

func TestAnOfferOnASlowLinkIsProgress(t *testing.T) {
	s := must(newFleet(t, 2).enlist().attach(t.Context()))
	go dribble(t.Context(), s)
	var told atomic.Bool
	go func() {
		for down := (epoch.Down{}); s.Recv(&down) == nil; {
			if down.Moved != nil && down.Moved.Small {
				told.Store(true)
			}
		}
	}()
	eventually(t, "the sequencer said that the small lane moves", told.Load)
}

func TestAnOrderOnASlowLinkIsProgress(t *testing.T) {
	var told atomic.Bool
	newFleet(t, 2).usurp(func(ctx context.Context, s *link.Stream) error {
		once, cancel := context.WithCancel(ctx)
		cancel()
		err := lead(once, s)
		go dribble(ctx, s)
		for up := (epoch.Up{}); err == nil && !up.Conveying; {
			err = s.Recv(&up)
		}
		if err == nil {
			told.Store(true)
		}
		return err
	})
	eventually(t, "a station said that a message is arriving", told.Load)
}

// A second station may be further away than the boat. What reaches it after the upload has ended counts as steps of the call.
func TestAnUploadThatIsStillBeingRelayedIsProgress(t *testing.T) {
	f := newFleet(t, 1)
	boat, second := f.rogue("boat"), f.enlist()
	second.Node.Handle(link.Method{Name: "relay"}, func(ctx context.Context, s *link.Stream) error {
		err := swallow(ctx, s) // it ends once the call has nothing else to wait for
		_, _ = s.Write([]byte{0})
		return errors.Join(err, s.Flush(), op.Sleep(ctx, time.Hour))
	})
	run := boat.start(boat.empty, "one")
	uploaded := int64(2*len(run.chunks) - 1) // each piece is taken, and each block checked
	eventually(t, "the call went on beyond its upload", func() bool {
		n, _ := boat.upload(f.stations[0], boat.empty, run)(func(n exchange.Notice) bool { return n.Steps > uploaded })
		return n.Steps > uploaded
	})
}

func TestAStationSaysThatARelayIsStillArriving(t *testing.T) {
	f := newFleet(t, 1)
	s := must(f.enlist().Node.Open(t.Context(), f.stations[0].target(), link.Method{Name: "relay"}))
	go dribble(t.Context(), s)
	var told atomic.Bool
	go func() {
		_, err := s.ReadByte()
		told.Store(err == nil)
	}()
	eventually(t, "the station sent a pulse", told.Load)
}

func TestAStationKeepsItsStreamWhileAnOrderTakesLongerThanAHeartbeatMay(t *testing.T) {
	var outlasted atomic.Bool
	newFleet(t, 1).usurp(func(ctx context.Context, s *link.Stream) error {
		once, cancel := context.WithCancel(ctx)
		cancel()
		err := lead(once, s)
		go dribble(ctx, s)
		for said := time.Duration(0); err == nil && said < 10*time.Second; {
			var up epoch.Up
			if err = s.Recv(&up); up.Conveying {
				said += epoch.MovedInterval
			}
		}
		if err == nil {
			outlasted.Store(true)
		}
		return err
	})
	eventually(t, "one stream lasted for 10 s of a message", outlasted.Load)
}

func TestABlockThatIsStillArrivingIsAStepOfItsUpload(t *testing.T) {
	f := newFleet(t, 1)
	boat := f.rogue("boat")
	run := boat.start(boat.empty, "one")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	s := must(boat.Node.Open(ctx, f.stations[0].target(), exchange.SyncMethod))
	check(t, s.Queue(exchange.Hello{Bases: boat.empty.Bases, Runs: []exchange.Listed{{Hash: run.Hash, Tip: run.LastTip()}}}))
	check(t, s.Queue(exchange.Piece{Data: run.chunks[0].Data}))
	must(s.Write(append(binary.BigEndian.AppendUint32(nil, 1<<20), make([]byte, 1<<19)...)))
	check(t, s.Flush())
	for n := (exchange.Notice{}); n.Steps < 10; {
		check(t, s.Recv(&n))
	}
}

// The log of a large fleet is one long notice, and news of the call comes after it.
func TestANoticeThatIsStillArrivingIsProgress(t *testing.T) {
	f := newFleet(t, 1)
	boat, r := f.join("boat"), f.enlist()
	check(t, f.stations[0].Close())
	r.Node.Handle(exchange.SyncMethod, func(ctx context.Context, s *link.Stream) error {
		err := s.Send(exchange.Notice{Roster: r.Rosters.Roster().Encode(), Held: new(exchange.Held)})
		dribble(ctx, s)
		return err
	})
	entry, _ := r.Rosters.Roster().Station(r.Self.ID())
	ctx, cancel := context.WithTimeout(patient, time.Minute)
	defer cancel()
	var advanced atomic.Bool
	_, err := boat.Sync(op.WithAdvances(ctx, func() { advanced.Store(true); cancel() }), tidewater.SyncOptions{Peer: entry.Addr})
	if !advanced.Load() {
		t.Errorf("the sync got nowhere: %v", err)
	}
}
