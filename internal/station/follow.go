package station

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/builder"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/peers"
)

// A station's one stream to its sequencer carries all its calls and all its jobs. The link
// breaks it after a few seconds of silence, which is how either end learns that the other is gone.
var followMethod = link.Method{Name: "follow", MaxConcurrent: 8, MaxBytes: math.MaxInt64, Idle: link.Forever, Standing: true}

// maxVetted bounds one station's offers whose bases or runs are being fetched.
const maxVetted = 256

// tooLarge returns what to do about a message that no stream can carry. A hello goes without its jobs and
// backup, which only save time. An offer comes back as if the sequencer had returned it, so that its call is told.
// A job whose result is too large has failed, and is cut into parts for other stations.
func tooLarge(log *slog.Logger, giveBack func(epoch.Down)) func(any, error) any {
	return func(message any, err error) any {
		log.Warn("a message about settling is too large to send", "error", err)
		if up, _ := message.(epoch.Up); up.Hello != nil {
			return epoch.Up{Hello: &epoch.Hello{Ready: up.Hello.Ready, Disk: up.Hello.Disk,
				Holds: up.Hello.Holds, HoldsBy: up.Hello.HoldsBy, Misses: up.Hello.Misses, Bench: up.Hello.Bench}}
		} else if up.Join != nil && up.Join.Jobs != nil {
			return epoch.Up{Join: &epoch.Join{Appointment: up.Join.Appointment}}
		} else if up.Offer != nil {
			why := fmt.Sprintf("its commits are too many to describe to the sequencer at once; hand over fewer in one call (%v)", err)
			_, down := up.Offer.Reply(epoch.Down{Returned: &epoch.Returned{Call: up.Offer.Call, Why: why}})
			giveBack(down)
		} else if r := up.Report; r != nil && r.Result != nil {
			return (&epoch.Order{Epoch: r.Epoch, Name: r.Name}).Failed("its result can't be sent: " + err.Error())
		}
		return nil
	}
}

// tooLargeDown is the same for the sequencer's messages. A job whose order is too large has failed. An answer goes
// without the ids of its conflicts. A standby is left with no backup in place of an old one, and the rest only save time.
func tooLargeDown(log *slog.Logger, fail func(*epoch.Order, error)) func(any, error) any {
	return func(message any, err error) any {
		log.Warn("a message about settling is too large to send", "error", err)
		switch down, _ := message.(epoch.Down); {
		case down.Order != nil:
			fail(down.Order, err)
		case down.Backup != nil:
			return epoch.Down{Backup: new(epoch.Backup)}
		case down.Answer != nil:
			if down.Answer = withoutIDs(*down.Answer); down.Answer != nil {
				return down
			}
		}
		return nil
	}
}

// withoutIDs returns an answer that only counts each call's conflicts, or nil if it did already.
func withoutIDs(a epoch.Answer) (shorter *epoch.Answer) {
	a.Calls = slices.Clone(a.Calls)
	for i, c := range a.Calls {
		a.Calls[i].Conflicts = slices.Clone(c.Conflicts)
		for k, found := range c.Conflicts {
			if len(found.IDs) > 0 {
				a.Calls[i].Conflicts[k].IDs, shorter = nil, &a
			}
		}
	}
	return shorter
}

// failOrder returns what takes an order that can't be sent to a station, as if that had given the job up.
func (d *driver) failOrder(to member.ID, m *mailbox) func(*epoch.Order, error) {
	return func(order *epoch.Order, err error) {
		d.stepOn(d.callers, to, m, epoch.GotUp{From: to, Up: order.Failed("its order can't be sent: " + err.Error())})
	}
}

// stepOn takes an event of a stream, unless another has taken that one's place.
func (d *driver) stepOn(streams map[member.ID]*mailbox, id member.ID, m *mailbox, e epoch.Event) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if streams[id] == m {
		d.stepLocked(e)
	}
}

func (d *driver) dial(to member.ID) {
	ctx, cancel := context.WithCancel(d.ctx)
	m := &mailbox{cancel: cancel}
	d.dialled[to] = m
	d.spawn(func(context.Context) {
		defer cancel()
		peers.NoteFailure(ctx, d.x, to, d.follow(ctx, to, m))
		d.stepOn(d.dialled, to, m, epoch.Broke{To: to})
	})
}

func (d *driver) follow(ctx context.Context, to member.ID, m *mailbox) error {
	stream, err := d.x.Node.Open(ctx, link.Target{ID: to}, followMethod)
	if err != nil {
		return err
	}
	defer stream.Close()
	d.spawn(func(context.Context) {
		defer stream.Close()
		giveBack := func(down epoch.Down) { d.stepOn(d.dialled, to, m, epoch.GotDown{From: to, Down: down}) }
		_ = m.deliver(ctx, stream, tooLarge(d.log, giveBack)) // the reader hears of it
	})
	// The rows of small epochs travel in these streams. Heartbeats and news of the lane wait behind them.
	stream.Watch(epoch.MovedInterval, func() {
		m.post(func() (any, error) { return epoch.Up{Conveying: true}, nil })
		d.stepOn(d.dialled, to, m, epoch.Arriving{From: to})
	})
	for sides := new(epoch.Sides); ; {
		var down epoch.Down
		if err := stream.Recv(&down); err != nil {
			return err
		} else if err := restoreSides(down.Order, sides); err != nil {
			return err
		}
		if !down.WellFormed() {
			return op.BadInput("a message from the sequencer is malformed")
		}
		d.x.Seals.Take(down.Seal)
		d.stepOn(d.dialled, to, m, epoch.GotDown{From: to, Down: down})
	}
}

func (d *driver) serveFollow(ctx context.Context, stream *link.Stream) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(d.ctx, cancel)()
	defer context.AfterFunc(ctx, func() { stream.Close() })() // deliver may be waiting for a caller that doesn't read
	from, m := stream.Peer().ID, &mailbox{cancel: cancel}
	d.mu.Lock()
	d.callers[from].close()
	d.callers[from] = m
	d.stepLocked(epoch.Opened{From: from, Distance: d.distance(from)})
	d.mu.Unlock()
	defer func() { d.stepOn(d.callers, from, m, epoch.Closed{From: from, Silent: stream.CallerSilent()}) }()
	d.spawn(func(context.Context) {
		defer cancel()
		_ = d.readCaller(ctx, stream, m) // the caller dials again
	})
	return m.deliver(ctx, &sidesOnce{sender: stream}, tooLargeDown(d.log, d.failOrder(from, m)))
}

func (d *driver) readCaller(ctx context.Context, stream *link.Stream, m *mailbox) error {
	from, vetting := stream.Peer().ID, make(chan struct{}, maxVetted)
	stream.Watch(epoch.MovedInterval, func() { d.stepOn(d.callers, from, m, epoch.GotUp{From: from, Up: epoch.Up{Conveying: true}}) })
	for {
		var up epoch.Up
		if err := stream.Recv(&up); err != nil {
			return err
		}
		if !up.WellFormed() {
			return op.BadInput("a message to the sequencer is malformed")
		}
		if up.Pulse != nil {
			m.release()
		} else if up.Upload != nil {
			d.flights.Foresee(d.Head())
		}
		sortedAgain := up.Offer != nil && len(up.Offer.Runs) > 0 && len(up.Offer.Chunks) == 0 && d.passesOver(up.Offer.SentBy(from).Station)
		if up.Offer == nil || !sortedAgain && !slices.ContainsFunc(history.BasesOf(up.Offer.Runs), d.isUnknownRoot) {
			d.stepOn(d.callers, from, m, epoch.GotUp{From: from, Up: up})
			continue
		}
		// A plan reads the logs that the runs build on, and must not hold up its lane to fetch them.
		// Nor must a search for runs that have to be sorted again, and may not exist.
		vetting <- struct{}{}
		d.spawn(func(context.Context) {
			defer func() { <-vetting }()
			err := d.holdBasesOf(ctx, up.Offer.Runs, from)
			if err == nil && sortedAgain {
				err = d.findRuns(ctx, up.Offer.SentBy(from))
			}
			if err == nil {
				d.stepOn(d.callers, from, m, epoch.GotUp{From: from, Up: up})
			} else {
				_, down := up.Offer.Reply(epoch.Down{Returned: &epoch.Returned{Call: up.Offer.Call, Why: err.Error()}})
				m.post(func() (any, error) { return down, nil })
			}
		})
	}
}

// sendDown posts a message. An order gets its spans of the rows that travel inline.
func (d *driver) sendDown(a epoch.SendDown) {
	if a.Redoes != "" {
		d.log.Info("a share is done again", "epoch", a.Order.Epoch, "stage", a.Order.Stage, "why", a.Redoes)
	}
	m := d.callers[a.To]
	if a.Order == nil || d.flights.Inline(a.Flight, a.Order.Stage).Rows() == 0 {
		m.add(func() (any, error) { return d.withSeal(a.Down), nil }, m.isRoutine(a.Down) && d.machine.Leading() && d.x.Slack() > 0)
		return
	}
	order, rows := *a.Order, d.flights.Inline(a.Flight, a.Order.Stage)
	m.post(func() (_ any, err error) {
		if order.Inline, err = builder.InlineRows(rows, builder.SpansOf(order.Tasks)); err != nil {
			d.failOrder(a.To, m)(&order, err)
		}
		return epoch.Down{Order: &order}, err
	})
}

// withSeal adds to a message what the machines don't keep: the seal of its base, and the seed for its stamp.
func (d *driver) withSeal(down epoch.Down) epoch.Down {
	if base, ok := down.Base(); ok {
		down.Seal = d.x.Seals.Of(base.Hash)
	}
	if down.Assignment != nil && down.Assignment.Stamp != nil {
		down.Assignment = new(*down.Assignment)
		down.Assignment.Stamp = &epoch.Stamping{Seed: d.flights.Seed(), Holds: down.Assignment.Stamp.Holds}
	}
	return down
}

// holdBasesOf makes the store hold the logs of the roots that the runs build on.
func (s *Station) holdBasesOf(ctx context.Context, runs []history.Info, from ...[32]byte) error {
	for _, h := range history.BasesOf(runs) {
		if _, err := s.holdBase(op.WithTimeout(ctx, peers.FetchTimeout(s.x)), h, from...); err != nil {
			return err
		}
	}
	return nil
}

// passesOver reports whether this station, as sequencer, gives another no work.
func (d *driver) passesOver(id member.ID) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.machine.PassesOver(id)
}

// findRuns fails unless an offer's runs can be had without its station. It reads them, apart from those of a large offer that another custodian says that it holds.
func (s *Station) findRuns(ctx context.Context, o epoch.Offer) error {
	runs := o.Runs
	if o.Held {
		asking, cancel := context.WithTimeout(ctx, peers.FetchTimeout(s.x))
		defer cancel()
		holders, _ := s.custody.FindCopies(asking, o.Runs, func(r history.Info) []member.ID {
			return peers.Up(s.x, slices.DeleteFunc(s.roster().Custodians(r.Key()), func(id member.ID) bool { return id == o.Station }))
		})
		runs = nil
		for i, run := range o.Runs {
			if len(holders[i]) == 0 {
				runs = append(runs, run)
			}
		}
	}
	defer s.db.Work()()
	lot, err := s.merger.Stage(op.WithTimeout(ctx, peers.FetchTimeout(s.x)), runs)
	if err != nil {
		return fmt.Errorf("its station is passed over, and its commits can't be read elsewhere: %w", err)
	}
	lot.Rows.Close()
	return nil
}

// distance is the round trip to a station, in steps that jitter doesn't change. Without a connection it is far.
func (s *Station) distance(id member.ID) time.Duration {
	rtt := s.x.Node.RTT(id)
	if rtt == 0 && id != s.self {
		return peers.PingTimeout
	}
	return rtt.Truncate(20 * time.Millisecond)
}
