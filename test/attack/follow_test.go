package attack

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

var followMethod = link.Method{Name: "follow", MaxBytes: math.MaxInt64, Idle: link.Forever}

// attach follows the first station, and returns once that has taken the hello.
func (r *rogue) attach(ctx context.Context) (*link.Stream, error) {
	return r.greet(ctx, epoch.Hello{Ready: true})
}

// attachBeside is attach for a rogue that must be on the sequencer's side, as it takes no orders from a partner.
// It would be drawn onto the other if it could work before the two honest stations can, so it waits for those.
func (r *rogue) attachBeside(ctx context.Context) *link.Stream {
	t, s := r.f.t, must(r.greet(ctx, epoch.Hello{Ready: true, Disk: "it is waiting for its side"}))
	var down epoch.Down
	for down.Appointment == nil || down.Appointment.Partner.IsZero() {
		down = epoch.Down{}
		check(t, s.Recv(&down))
	}
	if down.Appointment.Sides.Apart(r.Self.ID(), s.Peer().ID) {
		t.Fatal("the rogue is on the partner's side")
	}
	for _, at := range r.f.stations {
		eventually(t, "the stations had their shares", func() bool { return must(at.Status(patient)).Replicated })
	}
	check(t, op.Sleep(ctx, 5*epoch.TickInterval)) // at the next tick, each tells the sequencer so
	check(t, s.Send(epoch.Up{Disk: new("")}))
	return s
}

func (r *rogue) greet(ctx context.Context, hello epoch.Hello) (*link.Stream, error) {
	s, err := r.Node.Open(ctx, r.f.stations[0].target(), followMethod)
	if err != nil {
		return nil, err
	}
	for down := (epoch.Down{}); err == nil && down.Live == nil; {
		down = epoch.Down{}
		if err = s.Recv(&down); err == nil && down.Heartbeat != nil {
			err = s.Send(epoch.Up{Hello: &hello})
		}
	}
	if err != nil {
		s.Close()
	}
	return s, err
}

// An owner is what a rogue does with an order.
type owner func(context.Context, *link.Stream, *epoch.Order) error

func report(s *link.Stream, o *epoch.Order, r epoch.Report) error {
	r.Epoch, r.Name = o.Epoch, o.Name
	return s.Send(epoch.Up{Report: &r})
}

// work follows the first station, on s at first, until the test ends, and tells whether an order has come.
// After a broken stream it stays away for long enough to lose its jobs.
func (r *rogue) work(s *link.Stream, do owner) (asked *atomic.Bool) {
	ctx, asked := r.f.t.Context(), new(atomic.Bool)
	go func() {
		for {
			var down epoch.Down
			if s != nil && s.Recv(&down) == nil {
				if down.Order != nil {
					asked.Store(true)
					go do(ctx, s, down.Order)
				}
			} else if op.Sleep(ctx, 3*time.Second) == nil {
				s, _ = r.attach(ctx)
			} else {
				return
			}
		}
	}()
	return asked
}

// usurp puts a rogue station first in line, so that every station follows it.
func (f *fleet) usurp(serve func(context.Context, *link.Stream) error) *rogue {
	r := f.enlistSince(time.Now().Add(-time.Hour))
	if r.Rosters.Roster().Succession()[0] != r.Self.ID() {
		f.t.Fatal("the rogue does not rank first")
	}
	for _, method := range []string{"copy", "relay"} {
		r.Node.Handle(link.Method{Name: method}, swallow)
	}
	r.Node.Handle(followMethod, func(ctx context.Context, s *link.Stream) error {
		return serve(context.WithValue(ctx, usurperKey{}, r.Self.ID()), s)
	})
	return r
}

type usurperKey struct{}

// lead says that the usurper leads, and goes on saying so for as long as the stream lasts.
func lead(ctx context.Context, s *link.Stream) error {
	leads := epoch.Down{Heartbeat: &epoch.Heartbeat{Sequencer: ctx.Value(usurperKey{}).(member.ID), Firm: true}}
	go func() {
		for op.Sleep(ctx, epoch.HeartbeatInterval) == nil && s.Send(leads) == nil {
		}
	}()
	return s.Send(leads)
}

func oneOf[T any](m *mangler, choices ...T) T { return choices[m.IntN(len(choices))] }

func maybe[T any](m *mangler, v T) *T { return oneOf(m, &v, nil) }

func (m *mangler) flag() bool { return m.IntN(2) == 0 }

func (m *mangler) name() epoch.Name { return epoch.Name{byte(m.IntN(4))} }

func (m *mangler) station() member.ID {
	return oneOf(m, append(m.stations, member.ID{}, member.ID{1})...)
}

func (m *mangler) anyRoot() history.Root {
	unknown := history.NewRoot(segmentBits, chunk.Sum(nil), chunk.Sum(nil))
	return oneOf(m, m.root, m.root, unknown, history.Root{}, history.Root{Hash: m.root.Hash, Top: m.node().Hash, Log: m.root.Log, Bits: segmentBits})
}

// run describes one that nobody has made, with more edits than any mangled rows have.
func (m *mangler) run() history.Info {
	first := oneOf(m, 1, 1, 2, uint64(math.MaxUint64))
	return history.Info{Hash: oneOf(m, chunk.Hash{}, m.node().Hash), Writer: record.Writer{byte(m.IntN(3))}, First: first, Last: first, Tip: m.node().Hash,
		Parent: history.Settled(m.root.Hash), Edits: oneOf[uint64](m, 1000, 1<<32, math.MaxUint64), Marks: make([]byte, 8)}
}

func (m *mangler) anchor() settle.Anchor { return settle.Anchor{Key: m.key(), Seq: m.number()} }

func (m *mangler) sorted(name epoch.Name) epoch.Rows {
	cover := settle.Cover{Top: oneOf(m, m.root.Top, m.node().Hash, chunk.Hash{}), Cells: oneOf(m, m.key(), []byte{0, 1}, []byte{1, 100})}
	return epoch.Rows{Inline: some(m, m.rows), Name: oneOf(m, name, epoch.Name{}), Cover: cover, Sample: some(m, m.key)}
}

func (m *mangler) offer() epoch.Offer {
	return epoch.Offer{Station: m.station(), Call: m.Uint64(), Runs: some(m, m.run), Chunks: some(m, m.rows), Held: m.flag(), Sorter: m.station(),
		Casual: m.flag(), WaitsFor: oneOf(m, nil, some(m, m.station))}
}

func (m *mangler) backup() *epoch.Backup {
	batch := func() epoch.Batch {
		return epoch.Batch{Name: m.name(), Offers: some(m, m.offer), Carried: some(m, m.offer)}
	}
	return maybe(m, epoch.Backup{Base: m.anyRoot(), Epochs: some(m, batch)})
}

// uncopied may have the name that its base gives it if no offer adds anything. One with a wrong name gets no further than its plan.
func (m *mangler) uncopied() epoch.Uncopied {
	base := m.validRoot()
	return epoch.Uncopied{Name: oneOf(m, m.name(), epoch.NameOf(base, base.Log, epoch.Sides{})), Base: base, Offers: some(m, m.offer), Large: m.flag()}
}

func (m *mangler) hello() *epoch.Hello {
	job := func() epoch.Job { return epoch.Job{Epoch: m.name(), Name: m.name(), Anchors: some(m, m.key)} }
	return &epoch.Hello{Jobs: some(m, job), Uncopied: some(m, m.uncopied)}
}

func (m *mangler) source() epoch.Source { return epoch.Source{Holder: m.station(), Name: m.name()} }

func (m *mangler) conflicts() settle.Conflicts {
	return settle.Conflicts{Count: int64(m.number()), IDs: make([]string, oneOf(m, 0, 1, 1000))}
}

// report is mostly of the right shape for its order, so that it is taken.
func (m *mangler) report(o *epoch.Order) epoch.Report {
	result := epoch.Result{Rows: m.sorted(o.Name), Anchors: some(m, m.anchor), Added: some(m, m.key), Removed: some(m, m.key), Conflicts: some(m, m.conflicts)}
	for _, task := range o.Tasks {
		segment := oneOf(m, m.subtree(), prolly.Subtree{}, prolly.Subtree{Hash: m.node().Hash, Count: 1, Kind: prolly.Leaf})
		segment.Anchor = task.Span.Lo
		result.Segments = append(result.Segments, segment)
	}
	failure := epoch.Failure{Kind: epoch.FailureKind(m.IntN(5)), WaitsFor: some(m, m.station)}
	return epoch.Report{Result: oneOf(m, &result, &result, nil), Lacks: oneOf(m, "", "", "a segment"), Failure: oneOf(m, &failure, nil, nil), Moved: m.flag(), Awaits: maybe(m, m.source()), Gone: m.flag()}
}

func (m *mangler) plan() (plan history.Plan) {
	part := func() history.Part {
		return oneOf(m, m.part(), m.run().Whole(), m.run().Whole(), history.Part{Info: m.run(), From: m.number(), To: m.number()})
	}
	tip := func() history.Tip {
		return history.Tip{Writer: record.Writer{byte(m.IntN(2))}, Seq: m.number(), Hash: chunk.Hash{byte(m.IntN(2))}}
	}
	twig := func() history.Twig { return history.Twig{Tip: tip(), Prev: tip().Hash} }
	chain := func() history.Chain { return history.Chain{Trunk: tip(), Twigs: some(m, twig)} }
	return history.Plan{Parts: some(m, part), Repair: maybe(m, history.Repair{Chains: some(m, chain), Again: some(m, part)})}
}

func (m *mangler) order() *epoch.Order {
	input := func() epoch.Input { return epoch.Input{Name: m.name(), Sources: some(m, m.source)} }
	return &epoch.Order{Epoch: m.name(), Name: epoch.Name{1, byte(m.Uint32()), byte(m.Uint32())}, Stage: epoch.Stage(m.IntN(3)), Large: m.flag(), Hold: m.flag(),
		Runs: some(m, m.run), Tasks: some(m, m.task), Inputs: oneOf(m, nil, nil, some(m, input)), Inline: some(m, m.rows), Down: some(m, m.station),
		Commits: &epoch.Commits{Plan: m.plan(), Base: m.anyRoot(), Partial: m.flag(), Forked: m.flag()}}
}

// stocked returns a fleet with some records, and a mangler that knows their root.
func stocked(t *testing.T, stations int) (f *fleet, m *mangler, ids []string) {
	return stock(newFleet(t, stations))
}

func stock(f *fleet) (_ *fleet, m *mangler, ids []string) {
	ids = names("r", 200)
	f.stations[0].put(ids...)
	f.stations[0].sync(f.stations[0])
	return f, newMangler(f.rogue("reader")), ids
}

// recovers checks that once the rogue is gone, a call gets the right root.
func (f *fleet) recovers(r *rogue, ids []string) {
	f.t.Helper()
	check(f.t, r.Node.Close())
	boat := f.join("boat")
	boat.put("honest")
	boat.holds(boat.sync(f.stations[1]).Root, append(ids, "honest")...)
	f.audit()
}

func rowsAreGone(_ context.Context, s *link.Stream) error {
	var req rowsRequest
	if err := s.Recv(&req); err != nil {
		return err
	}
	return s.Send(map[int]any{2: req.Names[0]})
}

func TestMangledOffersCrashNoSequencer(t *testing.T) {
	f, m, ids := stocked(t, 2)
	r := f.enlist()
	m.stations = r.Rosters.Roster().Succession()
	r.Node.Handle(link.Method{Name: "rows"}, rowsAreGone)
	for range 40 {
		// A station that has spoiled the sums is left out, and its rows with it, until it has a new stream.
		s := must(r.attach(t.Context()))
		check(t, s.Send(epoch.Up{Ready: new(false)})) // so that the honest stations get the rows
		// Each is dealt with before the next, or most would only ever fail for another's fault.
		offer := m.offer()
		check(t, s.Send(epoch.Up{Offer: &offer}))
		outcome(t, s, failing(s, epoch.Missing))
	}
	f.recovers(r, ids)
}

func TestMangledReportsCrashNoSequencer(t *testing.T) {
	t.Parallel()
	for fleet, orders := 0, 0; orders < 60; fleet++ {
		if fleet == 60 {
			t.Fatalf("the rogue got only %d orders", orders)
		}
		t.Run(fmt.Sprint(fleet), func(t *testing.T) { orders += mangleReports(t, 60-orders) })
	}
}

// mangleReports answers up to so many orders. It ends early if the rogue is drawn onto the partner's side, and so gets none.
func mangleReports(t *testing.T, most int) (orders int) {
	f, m, ids := stock(startFleet(t, 2))
	r, more := f.enlist(), names("s", 200)
	m.stations = r.Rosters.Roster().Succession()
	r.Node.Handle(link.Method{Name: "copy"}, swallow)
	r.Node.Handle(link.Method{Name: "rows"}, rowsAreGone)
	s, idle := r.attachBeside(t.Context()), 0
	// A large epoch is shared among all custodians, however far away.
	for call := 0; orders < most && idle < 5; call++ {
		run, before := r.start(r.empty, more...), orders
		r.relay(run)
		check(t, s.Send(heldOffer(uint64(call), run)))
		outcome(t, s, func(o *epoch.Order) error {
			orders++
			return errors.Join(s.Send(epoch.Up{Ready: new(true), Report: new(m.report(o))}), report(s, o, m.report(o)), failing(s, epoch.Broken)(o))
		})
		if idle++; orders > before {
			idle = 0
		} else { // it has spoiled the sums, and is left out until it has a new stream
			s = must(r.attach(t.Context()))
		}
	}
	check(t, r.Node.Close())
	eventually(t, "the commits settled", func() bool { return len(must(f.stations[1].ids(patient, ""))) > len(ids) })
	f.recovers(r, append(ids, more...))
	return orders
}

// relay gives every station a run, as the one that took it from a boat would.
func (r *rogue) relay(run signed) { r.relayWith(run.chunks, &run.Info) }

// relayChunks gives every station a run's chunks without its description, so that no inbox lists the run.
func (r *rogue) relayChunks(run signed) { r.relayWith(run.chunks, nil) }

func (r *rogue) relayWith(chunks []chunk.Chunk, run *history.Info) {
	for _, at := range r.f.stations {
		r.relayTo(at.target(), chunks, run)
	}
}

func (r *rogue) relayTo(to link.Target, chunks []chunk.Chunk, run *history.Info) {
	s := must(r.Node.Open(patient, to, link.Method{Name: "relay"}))
	for _, c := range chunks {
		check(r.f.t, s.Queue(map[int]any{1: c.Data}))
	}
	if run != nil {
		check(r.f.t, s.Queue(map[int]any{2: run}))
	}
	check(r.f.t, errors.Join(s.CloseSend(), swallow(patient, s), s.Close()))
}

func TestACustodianThatGotARunFromAnotherHolderAsksItsTaker(t *testing.T) {
	f := newFleet(t, 5)
	taker := f.enlist()
	run := taker.start(taker.empty, "waiting")
	custodians := func() []member.ID { return taker.Rosters.Roster().Custodians(run.Key()) }
	for slices.Contains(custodians(), taker.Self.ID()) {
		run = taker.start(taker.empty, "waiting")
	}
	first := custodians()[0]
	var asked atomic.Bool
	link.HandleCall(taker.Node, link.Method{Name: "in-hand"}, func(_ context.Context, from member.Member, w []record.Writer) ([]record.Writer, error) {
		asked.CompareAndSwap(false, from.ID != first)
		return w, nil
	})
	taker.relayTo(link.Target{ID: first}, run.chunks, &run.Info)
	eventually(t, "another custodian asked the taker", asked.Load)
}

// heldOffer offers a run whose sorted edits the rogue says that it holds.
func heldOffer(call uint64, run signed) epoch.Up {
	return epoch.Up{Offer: &epoch.Offer{Call: call, Runs: []history.Info{run.Info}, Held: true}}
}

// holding answers an order to sort a run as if the rogue had its rows, and leaves other orders to another.
func holding(s *link.Stream, run signed, other func(*epoch.Order) error) func(*epoch.Order) error {
	return func(o *epoch.Order) error {
		if o.Stage != epoch.Sort {
			return other(o)
		}
		result := epoch.Result{Rows: epoch.Rows{Name: o.Name, Cover: settle.Cover{Cells: []byte{0, 1}}}}
		for _, e := range run.edits {
			if key := append([]byte("d"), e.ID...); prolly.IsAnchor(key, segmentBits) {
				result.Anchors = append(result.Anchors, settle.Anchor{Key: key, Run: settle.RunTag(run.Hash[:]), Seq: 1})
			}
		}
		return report(s, o, epoch.Report{Result: &result})
	}
}

// outcome reads until the sequencer answers an offer or returns it. Meanwhile it passes orders to do.
func outcome(t *testing.T, s *link.Stream, do func(*epoch.Order) error) (down epoch.Down) {
	t.Helper()
	for down.Returned == nil && down.Answer == nil {
		down = epoch.Down{}
		if check(t, s.Recv(&down)); down.Order != nil {
			check(t, do(down.Order))
		}
	}
	return down
}

func failing(s *link.Stream, kind epoch.FailureKind) func(*epoch.Order) error {
	return func(o *epoch.Order) error { return report(s, o, epoch.Report{Failure: &epoch.Failure{Kind: kind}}) }
}

func TestRowsThatAreGarbageMakeNoRoot(t *testing.T) {
	sending := func(message any) func(context.Context, *link.Stream) error {
		return func(_ context.Context, s *link.Stream) error { return s.Send(message) }
	}
	block := func(key, value string) any { return map[int]any{1: blockOf([2][]byte{[]byte(key), []byte(value)})} }
	for name, serve := range map[string]func(context.Context, *link.Stream) error{
		"noise":              endless,
		"silence":            func(ctx context.Context, _ *link.Stream) error { return op.Sleep(ctx, time.Hour) },
		"gone":               rowsAreGone,
		"others are gone":    sending(map[int]any{2: epoch.Name{2}}),
		"a wrong checksum":   sending(map[int]any{1: append(blockOf(), 0)}),
		"empty blocks":       repeating(map[int]any{1: blockOf()}),
		"one block for ever": repeating(block("dr1", "\x01another run.\x01\x00\x00")),
		"no rows":            swallow,
		"rows of no edit":    sending(block("dr1", "x")),
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 2)
			r, ids := f.enlist(), names("r", 100)
			var asked atomic.Bool
			r.Node.Handle(link.Method{Name: "rows", Bulk: true}, func(ctx context.Context, s *link.Stream) error {
				asked.Store(true)
				return serve(ctx, s)
			})
			run := r.start(r.empty, ids...)
			r.answer("in-hand", []record.Writer{run.Writer}) // or the custodians would settle it themselves
			r.relay(run)
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			s := r.attachBeside(ctx)
			check(t, s.Send(heldOffer(1, run)))
			blamed := name != "rows of no edit" // which fail every job that reads them, so the stations can't tell whose fault it is
			if down := outcome(t, s, holding(s, run, failing(s, epoch.Broken))); !asked.Load() || blamed != (down.Answer != nil) {
				t.Errorf("the rogue was asked: %v; its offer was returned: %+v", asked.Load(), down.Returned)
			}
			check(t, r.Node.Close())
			eventually(t, "the commit settled", func() bool { return len(must(f.stations[1].ids(patient, ""))) > 0 })
			f.recovers(r, ids)
		})
	}
}

func repeating(message any) func(context.Context, *link.Stream) error {
	return func(ctx context.Context, s *link.Stream) (err error) {
		for err == nil {
			err = errors.Join(s.Send(message), op.Sleep(ctx, 10*time.Millisecond))
		}
		return err
	}
}

func TestGarbageAboutWhatIsInHandKeepsNoCommitWaiting(t *testing.T) {
	for name, answer := range map[string]func(context.Context, *link.Stream) error{
		"noise":         endless,
		"silence":       func(ctx context.Context, _ *link.Stream) error { return op.Sleep(ctx, time.Hour) },
		"other writers": repeating(make([]record.Writer, 1000)),
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 2)
			r := f.enlist()
			var asked atomic.Bool
			r.Node.Handle(link.Method{Name: "in-hand"}, func(ctx context.Context, s *link.Stream) error {
				asked.Store(true)
				return answer(ctx, s)
			})
			r.relay(r.start(r.empty, "relayed"))
			eventually(t, "the commit settled", func() bool { return slices.Contains(must(f.stations[1].ids(patient, "")), "relayed") })
			if !asked.Load() {
				t.Error("the rogue was not asked")
			}
		})
	}
}

func TestAStationClosesThoughAFollowerDoesNotRead(t *testing.T) {
	f := newFleet(t, 2)
	r, absent := f.enlist(), f.enlist()
	var sought atomic.Bool
	r.Node.Handle(link.Method{Name: "walk"}, func(context.Context, *link.Stream) error {
		sought.Store(true)
		return errors.New("no")
	})
	s := must(r.attach(t.Context()))
	// Each comes back at once, as it waits for a station that is not up. Together they are more than the link takes unread.
	for range 3 {
		check(t, s.Send(epoch.Up{Offer: &epoch.Offer{WaitsFor: slices.Repeat([]member.ID{absent.Self.ID()}, 100_000)}}))
	}
	check(t, s.Send(heldOffer(1, r.start(history.Settled(chunk.Sum(nil))))))
	eventually(t, "the sequencer came to the last offer, and sought its base", sought.Load)
	var closed atomic.Bool
	go func() { closed.Store(f.stations[0].Close() == nil) }()
	eventually(t, "the station closed", closed.Load)
}

func TestMangledOrdersCrashNoOwner(t *testing.T) {
	f, m, ids := stocked(t, 2)
	streams := make(chan *link.Stream)
	r := f.usurp(func(ctx context.Context, s *link.Stream) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		if err := errors.Join(lead(ctx, s), s.Recv(new(epoch.Up))); err != nil {
			return err
		}
		select {
		case streams <- s:
		case <-ctx.Done():
		}
		<-ctx.Done()
		return nil
	})
	m.stations = r.Rosters.Roster().Succession()
	s, built := <-streams, 0
	for range 600 {
		down := oneOf(m, epoch.Down{Order: m.order()}, epoch.Down{Order: m.order()}, epoch.Down{Order: m.order(), Backup: m.backup(), Release: new(m.name())})
		if !down.WellFormed() {
			continue // it would only end the stream
		}
		check(t, errors.Join(s.Send(down), s.Send(epoch.Down{Queue: &epoch.Queue{Served: m.number(), Call: m.number(), Ticket: m.number()}})))
		// A job that pulls rows, or seeks nodes that nobody has, is left to go on beside the next.
		for waiting := len(down.Order.Inputs) == 0 && down.Order.Stage != epoch.Sort; waiting; {
			var up epoch.Up
			if check(t, s.Recv(&up)); up.Report == nil || up.Report.Name != down.Order.Name {
				continue
			}
			if waiting = false; up.Report.Result != nil && up.Report.Result.Rows.Held() {
				built++
				for _, at := range f.stations {
					r.askWithoutPanic(at, "rows", m.rowsRequest([]epoch.Name{down.Order.Name, down.Order.Name}))
				}
			}
		}
	}
	if built == 0 {
		t.Error("no order was carried out")
	}
	f.recovers(r, ids)
}

func TestASequencersFalseAnswersReachNoBoat(t *testing.T) {
	f, m, ids := stocked(t, 2)
	boat := f.join("boat")
	// The first is true, but lacks the call's commit.
	roots := []history.Root{m.root, {}, {Hash: m.root.Hash}, history.NewRoot(segmentBits+1, m.root.Top, m.root.Log), history.NewRoot(segmentBits, m.root.Log, m.root.Top)}
	var answered, followers atomic.Int32
	r := f.usurp(func(ctx context.Context, s *link.Stream) (err error) {
		for err = lead(ctx, s); err == nil; {
			var up epoch.Up
			if err = s.Recv(&up); up.Hello != nil {
				followers.Add(1)
			} else if up.Offer != nil {
				call := epoch.Settled{Call: up.Offer.Call}
				root := roots[int(answered.Add(1)-1)%len(roots)]
				err = s.Send(epoch.Down{Answer: &epoch.Answer{Root: root, Fresh: true, Calls: []epoch.Settled{call, call, {}}}})
			}
		}
		return err
	})
	eventually(t, "the stations followed the rogue", func() bool { return followers.Load() >= 2 })
	boat.put("mine")
	for int(answered.Load()) <= len(roots) {
		ctx, cancel := context.WithTimeout(tidewater.WithTimeout(patient, 10*time.Second), time.Minute)
		if result, err := boat.Sync(ctx, tidewater.SyncOptions{Peer: f.stations[1].addr}); !errors.Is(err, tidewater.ErrUnreachable) || ctx.Err() != nil {
			t.Fatalf("the call ended with %+v: %v", result, err)
		}
		cancel()
	}
	check(t, r.Node.Close())
	boat.sync(f.stations[1])
	f.recovers(r, append(ids, "mine"))
}

func TestASequencerThatSendsGarbageIsPassedOver(t *testing.T) {
	afterGreeting := func(then func(context.Context, *link.Stream) error) func(context.Context, *link.Stream) error {
		return func(ctx context.Context, s *link.Stream) error { return errors.Join(lead(ctx, s), then(ctx, s)) }
	}
	for name, serve := range map[string]func(context.Context, *link.Stream) error{
		"noise":                  endless,
		"silence":                swallow,
		"empty messages":         repeating(epoch.Down{}),
		"a greeting and no more": afterGreeting(func(context.Context, *link.Stream) error { return nil }),
		"one heartbeat, then silence": func(ctx context.Context, s *link.Stream) error {
			once, cancel := context.WithCancel(ctx)
			cancel()
			return errors.Join(lead(once, s), swallow(ctx, s))
		},
		"a greeting and noise":       afterGreeting(endless),
		"a greeting and a bad order": afterGreeting(repeating(epoch.Down{Order: &epoch.Order{Stage: epoch.Documents}})),
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 3)
			boat, reader := f.join("boat"), f.join("reader")
			var asked atomic.Int32
			f.usurp(func(ctx context.Context, s *link.Stream) error {
				asked.Add(1)
				return serve(ctx, s)
			})
			eventually(t, "the stations called on the rogue", func() bool { return asked.Load() >= 6 })
			ids := names("r", 60)
			boat.put(ids...)
			boat.sync(f.stations[1])
			reader.holds(reader.sync(f.stations[2]).Root, ids...)
		})
	}
}

// greetRestarted restarts a station, and says hello to it before its new term begins.
func (r *rogue) greetRestarted(first *peer, hello *epoch.Hello) (s *link.Stream) {
	t := r.f.t
	first.reopen().serve()
	eventually(t, "the rogue reached the station", func() bool {
		var err error
		s, err = r.Node.Open(t.Context(), first.target(), followMethod)
		return err == nil && s.Recv(new(epoch.Down)) == nil
	})
	check(t, s.Send(epoch.Up{Hello: hello}))
	return s
}

// A new sequencer takes up the epochs of the first backup that comes with a hello.
func TestAMangledBackupMakesNoRoot(t *testing.T) {
	f, m, ids := stocked(t, 3)
	r, first := f.enlist(), f.stations[0]
	f.enlist() // which never attaches, so that each term waits for hellos
	m.stations = r.Rosters.Roster().Succession()
	absent := func() epoch.Offer {
		offer := m.offer()
		offer.Station = member.ID{1}
		return offer
	}
	wrong := history.Root{Hash: m.root.Hash, Top: m.root.Log, Log: m.root.Log, Bits: segmentBits}
	for _, backup := range []epoch.Backup{
		{Epochs: []epoch.Batch{{}}},
		{Base: wrong, Epochs: []epoch.Batch{{}, {}}},
		{Base: history.NewRoot(segmentBits+1, m.root.Top, m.root.Log), Epochs: []epoch.Batch{{}}},
		{Base: history.NewRoot(segmentBits, chunk.Sum(nil), m.root.Log), Epochs: []epoch.Batch{{}}},
		{Base: m.root, Epochs: []epoch.Batch{{Offers: []epoch.Offer{absent(), absent(), absent()}}, {Carried: []epoch.Offer{absent(), absent()}}}},
	} {
		hello := m.hello()
		hello.Backup = &backup
		s := r.greetRestarted(first, hello)
		for call := range uint64(5) { // the first may be answered before the backup's epochs have ended
			check(t, s.Send(epoch.Up{Offer: &epoch.Offer{Call: call}}))
			if down := outcome(t, s, failing(s, epoch.Missing)); down.Answer == nil || down.Answer.Root != m.root {
				t.Fatalf("after a backup on %+v, a call got %+v, %+v", backup.Base, down.Answer, down.Returned)
			}
		}
		s.Close()
	}
	f.recovers(r, ids)
}
