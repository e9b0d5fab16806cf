package station_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	. "tidewater"
	"tidewater/internal/model/history"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/quorum"
	. "tidewater/test/harness"
)

func TestRootsSpreadByFeedsAlsoOnceAFeederIsLost(t *testing.T) {
	f := NewFleet(t, member.MaxWitnesses+2, 4)
	f.Load(300)
	boat, next := f.Join("boat"), 300
	// A station that had to fetch a root would ask the sequencer. A busy machine may make one do so now and then.
	spreads := func(up []*TestPeer) func() bool {
		return func() bool {
			sequencer := f.Stations[slices.IndexFunc(f.Stations, func(s *TestPeer) bool { return s.Core().Self.ID() == up[0].Core().WorkingStation().Sequencer() })]
			before := sequencer.Usage("walk").Calls + sequencer.Usage("walk.bulk").Calls
			boat.MustCommit(Put(next))
			next++
			root := boat.SyncWith(sequencer.Addr()).Root
			for _, s := range up {
				Eventually(t, "a station learned of the root", func() bool { return Must(s.Status(Patient)).Base == root })
			}
			return sequencer.Usage("walk").Calls+sequencer.Usage("walk.bulk").Calls == before
		}
	}
	Eventually(t, "a root reached all stations unasked", spreads(f.Stations))

	feeder := slices.IndexFunc(f.Stations, func(s *TestPeer) bool { return s.Usage("feed").Running == 2 })
	if feeder < 0 {
		t.Fatal("no witness feeds the two stations that are none")
	}
	Check(t, f.Stations[feeder].Close())
	Eventually(t, "a root reached all the others unasked", spreads(slices.Delete(slices.Clone(f.Stations), feeder, feeder+1)))
}

// If its followers turned to the sequencer instead, that would have a quarter of a large fleet to serve.
func TestAWitnessThatMissesAVoteStillBringsItsFollowersTheRoot(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, member.MaxWitnesses+2, 4)
	f.Load(300)
	var feeder *TestPeer
	Eventually(t, "a witness fed the two stations that are none", func() bool {
		at := slices.IndexFunc(f.Stations, func(s *TestPeer) bool { return s.Usage("feed").Running == 2 })
		feeder = f.Stations[max(at, 0)]
		return at >= 0
	})
	refuse := func(context.Context, *link.Stream) error { return errors.New("no") }
	feeder.Core().Node.Handle(link.Method{Name: "vote"}, refuse)
	follower := f.Stations[len(f.Stations)-1]
	feed := Must(follower.Core().Node.Open(t.Context(), link.Target{ID: feeder.Core().Self.ID()}, link.Method{Name: "feed", Idle: link.Forever}))
	defer feed.Close()
	Check(t, feed.CloseSend())

	f.Stations[0].MustCommit(Put(300))
	root := f.Stations[0].MustSync().Root
	defer time.AfterFunc(time.Minute, func() { feed.Close() }).Stop()
	for announced := ""; announced != root; {
		var bulletin struct {
			Frames any          `cbor:"1,keyasint,omitempty"`
			Root   history.Root `cbor:"2,keyasint,omitzero"`
			Seal   any          `cbor:"3,keyasint,omitempty"`
			Copies any          `cbor:"4,keyasint,omitempty"`
		}
		if err := feed.Recv(&bulletin); err != nil {
			t.Fatalf("the root was never announced: %v", err)
		}
		announced = bulletin.Root.Hash.String()
	}
}

// A busy follower keeps only the last announcement, so an older root would take the place of the head.
func TestAWitnessDoesNotAnnounceARootThatItLearnsAfterALaterOne(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 4)
	f.Load(50)
	sequencer, witness := f.Stations[0], f.Stations[1]
	old, to := sequencer.Core().WorkingStation().Head(), link.Target{ID: witness.Core().Self.ID()}
	sequencer.MustCommit(Put(50))
	sequencer.MustSync()
	f.AwaitAllCopies()
	feed := Must(sequencer.Core().Node.Open(t.Context(), to, link.Method{Name: "feed", Idle: link.Forever}))
	defer feed.Close()
	Check(t, feed.CloseSend())
	defer time.AfterFunc(time.Minute, func() { feed.Close() }).Stop()
	announced := func() (root history.Root) {
		for root.Hash.IsZero() {
			var bulletin struct {
				Frames any          `cbor:"1,keyasint,omitempty"`
				Root   history.Root `cbor:"2,keyasint,omitzero"`
				Seal   any          `cbor:"3,keyasint,omitempty"`
				Copies any          `cbor:"4,keyasint,omitempty"`
			}
			Check(t, feed.Recv(&bulletin))
			root = bulletin.Root
		}
		return root
	}
	announced() // the head, with which every feed begins

	late := map[string]any{"Root": old, "Frames": nil, "Witnesses": witness.Core().Exchange.Rosters.Roster().Witnesses(), "Lives": nil}
	Must(link.Call[any, quorum.Ballot](Patient, sequencer.Core().Node, to, link.Method{Name: "vote"}, late))
	sequencer.MustCommit(Put(51))
	for newest, root := sequencer.MustSync().Root, old; root.Hash.String() != newest; {
		if root = announced(); root == old {
			t.Fatal("a root was announced after one that holds it")
		}
	}
}

// A buildLog collects what a station logs of epochs. A job logs that it is built just before it
// reports so, which lets the log hold a large epoch in its last stage.
type buildLog struct {
	slog.Handler
	held    chan struct{}
	release func()

	mu      sync.Mutex
	jobs    []builtJob
	settled []settledEpoch // that the station has assembled
}

type settledEpoch struct {
	root  string // its first digits
	edits uint64
}

type builtJob struct {
	epoch    string
	stage    epoch.Stage
	segments int64
}

func (l *buildLog) Enabled(context.Context, slog.Level) bool { return true }

func (l *buildLog) Handle(ctx context.Context, r slog.Record) error {
	attrs := map[string]slog.Value{}
	r.Attrs(func(a slog.Attr) bool { attrs[a.Key] = a.Value; return true })
	l.mu.Lock()
	if r.Message == "built" {
		l.jobs = append(l.jobs, builtJob{fmt.Sprint(attrs["epoch"]), attrs["stage"].Any().(epoch.Stage), attrs["segments"].Int64()})
	} else if r.Message == "settled" {
		l.settled = append(l.settled, settledEpoch{attrs["root"].String(), attrs["edits"].Uint64()})
	}
	l.mu.Unlock()
	if r.Message == "built" && attrs["stage"].Any() == epoch.Indexes {
		<-l.held
	}
	if !l.Handler.Enabled(ctx, r.Level) {
		return nil
	}
	return l.Handler.Handle(ctx, r)
}

// drain returns what has been logged since it was last called.
func (l *buildLog) drain() (jobs []builtJob, settled []settledEpoch) {
	l.mu.Lock()
	defer l.mu.Unlock()
	jobs, settled, l.jobs, l.settled = l.jobs, l.settled, nil, nil
	return jobs, settled
}

func (l *buildLog) holds() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.ContainsFunc(l.jobs, func(j builtJob) bool { return j.stage == epoch.Indexes })
}

func TestANewSequencerFinishesALargeEpochAndKeepsTheSmallCallsOfTheMeantime(t *testing.T) {
	t.Parallel()
	const loaded, large = 4000, 20_000
	f := NewFleet(t, 4, 8)
	f.Load(loaded)
	f.AwaitAllCopies()
	first, caller := f.Stations[0], f.Stations[3]
	bulky, nimble := f.Join("boat"), f.Join("boat")
	logs := map[*TestPeer]*buildLog{}
	for _, s := range f.Stations {
		held := make(chan struct{})
		logs[s] = &buildLog{Handler: s.Options().Log.Handler(), held: held, release: sync.OnceFunc(func() { close(held) })}
		s.Reopen(Options{Log: slog.New(logs[s])})
		defer logs[s].release()
		f.AwaitAllCopies()
	}
	for _, s := range f.Stations {
		Eventually(t, "all followed the founder", func() bool { return Must(s.Status(Patient)).Coordinator == first.Core().Self.ID().String() })
	}

	bulky.MustCommit(Puts(loaded/2, loaded/2+large)...)
	answered := make(chan SyncResult, 1)
	go func() {
		result, err := bulky.Sync(Patient, SyncOptions{Peer: caller.Addr()})
		if err != nil {
			t.Error(err)
		}
		answered <- result
	}()
	for _, s := range f.Stations {
		Eventually(t, "every station had built its indexes", logs[s].holds)
	}
	// One edit is of a record that the large epoch also writes, and the other of a record that it doesn't.
	nimble.MustCommit(fmt.Sprintf(`{"op":"put","doc":{"occurrenceID":%q,"tag":"meanwhile"}}`, IDOf(loaded)), Put(100_000))
	published := nimble.SyncWith(caller.Addr()).Root
	if nimble.Has(IDOf(loaded + 1)) {
		t.Fatal("the large epoch was not held")
	}

	var name string
	var lost int64 // the segments of documents whose rows go with the sequencer
	for _, s := range f.Stations {
		jobs, _ := logs[s].drain()
		for _, j := range jobs {
			if name = j.epoch; s == first && j.stage == epoch.Documents {
				lost += j.segments
			}
		}
	}
	logs[first].release()
	Check(t, first.Close())
	// A call that settles now is one that the new sequencer knows of, unlike the one before.
	nimble.MustCommit(Put(100_001))
	if nimble.SyncWith(caller.Addr()); nimble.Has(IDOf(loaded + 1)) {
		t.Fatal("the large epoch did not outlive its sequencer")
	}
	for _, l := range logs {
		l.release()
	}

	result := <-answered
	if t.Failed() || !result.Fresh || !bulky.Has(IDOf(100_000)) || !bulky.Has(IDOf(100_001)) || !bulky.Has(IDOf(loaded+1)) {
		t.Fatalf("the root lacks a call, or is not fresh: %+v", result)
	}
	if !nimble.IsRight(result.Root) {
		t.Errorf("root %s is not what its commits make", result.Root)
	}
	var again int64
	var settled []settledEpoch
	for _, s := range f.Stations[1:] {
		jobs, epochs := logs[s].drain()
		settled = append(settled, epochs...)
		for _, j := range jobs {
			if j.epoch != name {
				t.Errorf("epoch %s was made in place of %s", j.epoch, name)
			} else if j.stage == epoch.Documents {
				again += j.segments
			}
		}
	}
	if again > lost {
		t.Errorf("%d segments of documents were built again, though only %d were lost", again, lost)
	}
	at := slices.IndexFunc(settled, func(e settledEpoch) bool { return e.edits == large })
	later := slices.Clone(settled[at+1:])
	// The first small call's epoch is revived if it has lost a builder. That is in no lane, and so may end at any time.
	if i := slices.IndexFunc(later, func(e settledEpoch) bool { return e.edits == 2 && strings.HasPrefix(published, e.root) }); i >= 0 {
		later = slices.Delete(later, i, i+1)
	}
	// The large epoch's root lacks both small calls, and the very next epoch must bring them in.
	if at < 0 || len(later) != 1 || later[0].edits != 3 || !strings.HasPrefix(result.Root, later[0].root) {
		t.Errorf("the new sequencer's epochs had the roots and edits %v, and the call got %s", settled, result.Root)
	}
}

// loseRows makes a station end every stream of rows as if it had none, until it restarts. It counts those streams.
func loseRows(p *TestPeer) *atomic.Int32 {
	var lost atomic.Int32
	p.Core().Node.Handle(link.Method{Name: "rows", Bulk: true}, func(_ context.Context, stream *link.Stream) error {
		lost.Add(1)
		_, err := io.Copy(io.Discard, stream)
		return err
	})
	return &lost
}

// The station that takes a call serves its edits. Any other serves only what its documents imply for the indexes.
//
//test:large
func TestNoRootIsPublishedWithRowsMissing(t *testing.T) {
	for name, faulty := range map[string]int{"edits": 1, "derived rows": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// Custodians go by the stations' random keys. In one fleet of several hundred, the faulty station
			// has none of the five segments of documents, and so is given none to build.
			for range 3 {
				if settlesWithoutLostRows(t, faulty) {
					return
				}
			}
			t.Fatal("the faulty station was asked for no rows")
		})
	}
}

// settlesWithoutLostRows checks a large call in a new fleet, one of whose stations loses rows. It reports whether that was asked for any.
func settlesWithoutLostRows(t *testing.T, faulty int) (asked bool) {
	f := NewFleet(t, 4, 8)
	f.Load(1000)
	f.AwaitCopies()
	boat, loser := f.Join("boat"), f.Stations[faulty]
	lost := loseRows(loser)
	boat.MustCommit(Puts(1000, 15_000)...)
	var result SyncResult
	Eventually(t, "the commit was settled without the faulty station", func() bool {
		var err error
		result, err = boat.Sync(Patient, SyncOptions{Peer: f.Stations[1].Addr()})
		return err == nil
	})
	// A root with rows missing would be this one, or its base.
	if !f.Stations[0].IsRight(result.Root) {
		t.Fatalf("root %s is not what its commits give", result.Root)
	}
	if lost.Load() == 0 {
		Stop(append(f.Stations, boat)...)
		return false
	}
	if f.Total("tidewater_round_failures_total") == 0 {
		t.Fatalf("%d streams of rows were lost, and no epoch failed", lost.Load())
	}
	for _, s := range f.Stations {
		Eventually(t, "status named the station", func() bool {
			return strings.Contains(strings.Join(Must(s.Status(Patient)).Waiting, "\n"), loser.Core().Exchange.Self.ID().String()+" is given no work, as the sums did not agree")
		})
	}
	loser.Restart()
	loser.MustServe(ServeOptions{ManualSync: true})
	root := boat.MustSync().Root
	boat.Answers(Query{Filter: West}, f.Stations[0], root)
	if !boat.Has(IDOf(14_999)) {
		t.Error("the commit is not in the root")
	}
	return true
}
