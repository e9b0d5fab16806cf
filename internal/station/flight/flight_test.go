package flight

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"tidewater/internal/base/wire"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/member"
	"tidewater/internal/station/broadcast"
	"tidewater/internal/station/builder"
	"tidewater/internal/station/custody"
	"tidewater/internal/station/custody/transfer"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/sequencer"
	"tidewater/internal/station/task"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

func sure[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A largeFleet is a real sequencer with a real top tree, whose stations make up their results.
type largeFleet struct {
	*testing.B
	*Runner
	dice     *rand.Rand
	out      epoch.Outbox
	machine  *sequencer.Sequencer
	segments []prolly.Subtree // of the first root
	follower *chunk.Store
	flight   *flight
	calls    uint64
	derived  []epoch.Rows
	costs    map[string]float64
}

const fleetStations, fleetSegments, fleetCalls = 250, 48_000, 75

// BenchmarkALargeEpoch measures what the sequencer's station does for one epoch, step by step. Run it with -cpu 1.
func BenchmarkALargeEpoch(b *testing.B) {
	l := newLargeFleet(b)
	l.settle() // so that the others start from segments that have not been copied yet
	clear(l.costs)
	for b.Loop() {
		l.settle()
	}
	for unit, cost := range l.costs {
		b.ReportMetric(cost/float64(b.N), unit)
	}
}

func newLargeFleet(b *testing.B) *largeFleet {
	founder := sure(member.Create(b.TempDir(), 7))
	roster, rosters := member.NewRoster(founder.Atlas()), sure(member.OpenRosterStore(b.TempDir(), founder.Atlas()))
	for i := range fleetStations {
		roster = sure(roster.WithStation(sure(member.Redeem(sure(founder.Invite(member.Station)))), "host:1", "", time.Unix(int64(i), 0)))
	}
	sure(rosters.Merge(roster))
	l := &largeFleet{B: b, dice: rand.New(rand.NewPCG(1, 2)), costs: map[string]float64{}, follower: sure(chunk.Open(b.TempDir(), chunk.Options{}))}
	store := sure(chunk.Open(b.TempDir(), chunk.Options{}))
	b.Cleanup(func() { store.Close(); l.follower.Close() })
	l.Runner = &Runner{self: roster.Succession()[0], x: &exchange.Exchange{Rosters: rosters}, custody: &custody.Custodian{Copier: new(transfer.Copier)}, store: store,
		merger: settle.Merger{Reader: fetch.Reader{Store: store}, Space: extsort.NewSpace(b.TempDir(), 16<<20)}, log: slog.New(slog.DiscardHandler)}
	l.scheduler = task.NewScheduler()
	for i := range fleetSegments {
		anchor := fmt.Appendf(nil, "%c%016x:urn:catalog:%012d", "cdst"[i%4], l.dice.Uint64(), l.dice.IntN(1e12))
		if i < 4 {
			anchor = anchor[:1]
		}
		l.segments = append(l.segments, l.built(prolly.Span{Lo: anchor}))
	}
	slices.SortFunc(l.segments, func(x, y prolly.Subtree) int { return bytes.Compare(x.Anchor, y.Anchor) })
	top := sure(prolly.EditTop(b.Context(), store, store, chunk.Hash{}, l.segments))
	sure(prolly.EditTop(b.Context(), l.follower, l.follower, chunk.Hash{}, l.segments))
	l.machine = sequencer.New(l.self, &l.out)
	l.machine.SetRoster(0, roster)
	l.machine.SetHeads(0, []history.Root{history.NewRoot(0, top, chunk.Hash{})})
	l.machine.Lead(0, true)
	for _, id := range roster.Succession() {
		l.machine.Opened(0, id, time.Millisecond)
		l.machine.Got(0, id, epoch.Up{Hello: &epoch.Hello{Ready: true}})
	}
	return l
}

func (l *largeFleet) hash() chunk.Hash { return chunk.Sum(fmt.Append(nil, l.dice.Uint64())) }

func (l *largeFleet) built(span prolly.Span) prolly.Subtree {
	return prolly.Subtree{Hash: l.hash(), Count: 1 + uint64(l.dice.ExpFloat64()*16384), Span: span, Anchor: span.Lo, Kind: prolly.Inner}
}

// keys picks keys in the segments of documents, or of the indexes. A fifth of those get none.
func (l *largeFleet) keys(documents bool, n int) (keys [][]byte) {
	for len(keys) < n {
		if i := l.dice.IntN(fleetSegments); i%5 > 0 && (l.segments[i].Anchor[0] == 'd') == documents {
			keys = append(keys, append(slices.Clone(l.segments[i].Anchor), 0))
		}
	}
	return keys
}

func (l *largeFleet) rows(name epoch.Name, top chunk.Hash, documents bool, keys, samples int) epoch.Rows {
	rows, set := epoch.Rows{Name: name, Sample: l.keys(documents, samples)}, l.merger.Space.NewSet()
	defer set.Close()
	w := set.NewWriter()
	for _, key := range l.keys(documents, keys) {
		sure(0, w.Add(key, nil))
	}
	sure(0, w.Close())
	rows.Cover = sure(settle.NewGrid(l.store, top).Cover(l.Context(), set))
	return rows
}

func (l *largeFleet) time(step string, f func()) {
	began := time.Now()
	f()
	l.costs[step+"-ms"] += time.Since(began).Seconds() * 1000
}

var benchDecoder = sure(cbor.DecOptions{MaxArrayElements: 1 << 22}.DecMode())

// carry passes a message as a stream would.
func carry[T any](l *largeFleet, what string, message T) (got T) {
	var b []byte
	l.time(what+"-encode", func() { b = sure(cbor.Marshal(message)) })
	l.time(what+"-decode", func() { sure(0, wire.Unmarshal(benchDecoder, b, &got)) })
	l.costs[what+"-kB"] += float64(len(b)) / 1000
	return got
}

func (l *largeFleet) settle() {
	base, ctx := l.machine.Roots()[0], l.Context()
	l.flight = &flight{Runner: l.Runner}
	for i := range l.flight.inline {
		l.flight.inline[i] = l.merger.Space.NewSet()
	}
	// One offer stands for all the calls, as the sequencer would start on the first alone.
	l.calls, l.derived = l.calls+1, nil
	offer, sorted := epoch.Offer{Call: l.calls, Held: true}, l.rows(epoch.Name{1}, base.Top, true, 50_000, 10_000)
	var plan history.Plan
	for range fleetCalls {
		run := history.Info{Hash: l.hash(), First: 1, Last: 1, Tip: l.hash(), Parent: history.Settled(base.Hash), Edits: 100_000}
		offer.Runs, plan.Parts = append(offer.Runs, run), append(plan.Parts, run.Whole())
	}
	l.machine.Got(0, l.x.Rosters.Roster().Succession()[9], epoch.Up{Offer: &offer})
	for actions := l.out.Take(); len(actions) > 0; actions = append(actions[1:], l.out.Take()...) {
		switch a := actions[0].(type) {
		case epoch.Plan:
			planned := epoch.Planned{Flight: a.Flight, Log: a.Base.Log}
			if len(a.Offers) > 0 {
				planned.Plan, planned.Log, planned.Verdicts = plan, l.hash(), []epoch.Verdict{{Used: true}}
				planned.Lots = []epoch.Lot{{Runs: offer.Runs, Sorted: &epoch.Result{Rows: sorted}}}
				planned.PackedPlan = sure(builder.PackPlan(l.store, plan))
			}
			l.machine.Planned(0, planned)
		case epoch.Divide:
			var e epoch.Divided
			l.time("divide-"+a.Stage.String(), func() { e = sure(l.flight.findTasks(ctx, a)) })
			e.Flight, e.Stage = a.Flight, a.Stage
			l.costs["tasks"] += float64(e.Tasks.Len())
			l.time("assign-"+a.Stage.String(), func() { l.machine.Divided(0, e) })
			l.time("meanwhile", l.flight.prepare(ctx, a, e.Tasks))
		case epoch.SendDown:
			if a.Order != nil {
				l.build(a.To, carry(l, "orders", a.Down).Order, base)
			}
		case epoch.Assemble:
			e := epoch.Assembled{Flight: a.Flight}
			if c := a.Check; c != nil {
				l.time("check", func() {
					if err := l.flight.check(ctx, c); !errors.Is(err, settle.ErrSums) {
						l.Fatalf("made-up sums gave %v", err)
					}
				})
			}
			l.time("assemble", func() {
				e.Root = sure(l.flight.cachingMerger().AssembleList(ctx, l.flight, a.From, a.Built, a.Log))
			})
			l.machine.Assembled(0, e)
		case epoch.Vote:
			l.flights = map[epoch.Flight]*flight{0: l.flight}
			frames, late := l.TakeFrames([]epoch.Flight{0})
			l.learn(carry(l, "vote", voteRequest{Root: a.Root, Frames: frames, Copies: &broadcast.CopyNews{Built: builder.HintsOf(a.Locations)}}), carry(l, "top", late), base)
			l.machine.Voted(0, epoch.Voted{Number: a.Number, Safe: true, Fresh: true})
		}
	}
}

func (l *largeFleet) build(owner member.ID, order *epoch.Order, base history.Root) {
	result := new(epoch.Result)
	for _, t := range order.Tasks {
		result.Segments = append(result.Segments, l.built(t.Span))
	}
	if order.Stage == epoch.Documents {
		if len(l.derived) < 12 { // making them takes longer than all that is measured
			l.derived = append(l.derived, l.rows(order.Name, base.Top, false, 10_000, 0))
		}
		result.Rows = l.derived[l.dice.IntN(len(l.derived))]
		result.Rows.Name, result.Rows.Sample = order.Name, l.keys(false, 120)
	}
	up := carry(l, "reports", epoch.Up{Report: &epoch.Report{Epoch: order.Epoch, Name: order.Name, Result: result}})
	l.time("reports-step", func() { l.machine.Got(0, owner, up) })
}

// voteRequest is the bulk of what the sequencer sends to a witness.
type voteRequest struct {
	Root   history.Root
	Frames []chunk.Frame
	Copies *broadcast.CopyNews
}

// learn does what every other station does with a new root.
func (l *largeFleet) learn(vote voteRequest, late []chunk.Frame, base history.Root) {
	l.time("learn-hints", func() { l.x.Builders.Note(vote.Copies.Built) })
	l.time("learn-frames", func() {
		for _, f := range append(vote.Frames, late...) {
			sure(0, l.follower.PutFrame(f))
		}
	})
	l.time("learn-top", func() {
		sure(0, fetch.Reader{Store: l.follower}.RefreshBeside(l.Context(), history.Tree(base.Top), history.Tree(vote.Root.Top), fetch.Top))
	})
	l.time("learn-share", func() {
		ours := func(anchor []byte) bool { return slices.Contains(l.x.Rosters.Roster().Custodians(anchor), l.self) }
		sure(prolly.AddedSegments(l.Context(), l.follower, vote.Root.Top, base.Top, ours))
	})
}
