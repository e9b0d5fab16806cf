package ask_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	. "tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/merge/sift"
	"tidewater/internal/model/index"
	"tidewater/internal/net/inquiry"
	"tidewater/internal/net/link"
	. "tidewater/test/harness"
)

func TestQuestionsFetchLittle(t *testing.T) {
	t.Parallel()
	const records = 20_000
	f := NewFleet(t, 4, 9)
	newSurvey(2).load(f, records)
	f.AwaitAllCopies()
	set := Filter{Dataset: []string{"set7"}}
	query := func(q Query) func(*TestPeer) { return func(p *TestPeer) { Must(p.Query(Patient, q, io.Discard)) } }
	for name, ask := range map[string]func(*TestPeer){
		"dataset": query(Query{Filter: set}),
		"event":   query(Query{Filter: Filter{Event: "cruise9"}}),
		"genus":   query(Query{Filter: Filter{Taxon: []string{"Perna"}}}),
		"depth":   query(Query{Filter: Filter{MinDepth: "100", MaxDepth: "101"}}),
		"count":   query(Query{Count: true}),
		"summary": func(p *TestPeer) { Must(p.Summary(Patient, SummaryQuery{By: []string{"scientificName"}}, io.Discard)) },
		"map":     func(p *TestPeer) { Must(p.Overview(Patient, OverviewQuery{Cell: 5})) },
		"fields":  func(p *TestPeer) { Must(p.FieldTypes(Patient, Filter{}, "")) },
		"measure": func(p *TestPeer) { Must(p.Measure(Patient, set)) },
		"keep":    func(p *TestPeer) { Must(p.Keep(Patient, set)) },
		"sync":    func(p *TestPeer) { Must(p.Sync(Patient, SyncOptions{Filter: &set})) },
	} {
		boat := f.Join("boat")
		boat.MustSync()
		if n := boat.Received(func() { ask(boat) }); n > records*NoiseBytes/16 {
			t.Errorf("%s fetched %d bytes, of an atlas of at least %d", name, n, records*NoiseBytes)
		}
	}
}

func TestAPortCallAsksNoQuestion(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 8)
	f.Load(2000)
	boat := f.Join("boat")
	Must(boat.Keep(Patient, West))
	boat.MustCommit(Puts(2000, 2100)...)
	Must(boat.Sync(Patient, SyncOptions{Filter: &East}))
	Must(boat.Ask(Patient, Query{Filter: East}))
	if n := f.Stations[0].Served("inquire") + f.Stations[0].Served("sift"); n != 0 {
		t.Errorf("the station was asked %d questions", n)
	}
}

func TestSummariesRuleSegmentsOut(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 12)
	newSurvey(7).load(f, 10_000)
	db, nothing := f.Stations[0].Core().DB, fetch.Reader{Store: f.Join("reader").Core().Store}
	base := Must(db.Base(Patient, db.Head()))
	for _, filters := range [][2]index.Filter{
		{{Dataset: []string{"set1"}}, {Dataset: []string{"other"}}},
		{{Event: "haul1"}, {Event: "other"}},
		{{Taxon: []string{"Gadus"}}, {Taxon: []string{"Abra"}}},
		{{MaxDepth: "5"}, {MinDepth: "9000"}},
		{{Where: []string{"individualCount=1"}}, {Where: []string{"individualCount>200"}}},
	} {
		var rests atomic.Int64
		sifter := sift.New(func() bool { return rests.Add(1) > 0 })
		for i, reader := range []fetch.Reader{db.Reader(), nothing} { // the second question can read no segment
			q := sift.Question{Top: base.Top, Select: index.Selection{Range: index.Documents, Filter: filters[i]}}
			a, err := sifter.Answer(Patient, reader, q, Must(q.Segments(Patient, db.Reader())), func() {})
			if err != nil || (len(a.Spans) == 0) != (i == 1) || rests.Load() == 0 {
				t.Errorf("%+v has %d spans after %d rests, and the error %v", filters[i], len(a.Spans), rests.Load(), err)
			}
		}
	}
}

func TestCountWithManyPendingRecords(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 2, 8)
	f.Load(5000)
	boat := f.Join("boat")
	boat.MustSync()
	boat.MustCommit(Puts(4000, 50_000)...)
	var count int64
	n := boat.Received(func() { count = Must(boat.Query(Patient, Query{Count: true}, io.Discard)).Records })
	if count != 50_000 || n > 1000*NoiseBytes {
		t.Errorf("it counts %d records, for %d bytes", count, n)
	}
}

func TestOverviewAgreesAshore(t *testing.T) {
	t.Parallel()
	f, s := NewFleet(t, 4, 8), newSurvey(3)
	s.load(f, 5000)
	boat := f.Join("boat")
	boat.MustSync()
	s.edit(boat, 5000)
	judge := judgeOf(f, boat)
	for _, filter := range []Filter{{}, {Dataset: []string{"set1"}}} {
		got, want := Must(boat.Overview(Patient, OverviewQuery{Filter: filter})), Must(judge.Overview(Patient, OverviewQuery{Filter: filter}))
		if got.Count != want.Count || got.Placed != want.Placed || *got.Extent != *want.Extent ||
			!slices.Equal(got.Cells, want.Cells) || !slices.Equal(got.Points, want.Points) || len(got.Cells)+len(got.Points) == 0 {
			t.Errorf("the map of %+v is not the one that the records give", filter)
		}
	}
}

func TestKeptMatchesAtSea(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 6)
	newSurvey(4).load(f, 3000)
	boat := f.Join("boat")
	kept := Filter{Dataset: []string{"set3"}, MinDepth: "25"}
	n := Must(boat.Keep(Patient, kept)).Records
	for i := range 40 { // more than are remembered
		Must(boat.Ask(Patient, Query{Filter: Filter{Event: fmt.Sprint("haul", i)}}))
	}
	dropCache(boat)
	f.CutOff(true)
	boat.MustCommit(fmt.Sprintf(`{"op":"patch","id":%q,"unset":["datasetName"]}`, idsOf(Must(boat.Ask(Patient, Query{Filter: kept})))[0]))
	if left := len(Must(boat.Ask(Patient, Query{Filter: kept}))); int64(left) != n-1 {
		t.Errorf("%d of %d records are left", left, n)
	}
	for _, wider := range []Filter{{Dataset: kept.Dataset}, {MinDepth: "25"}, {Dataset: []string{"set3", "set9"}, MinDepth: "25"}} {
		if _, err := boat.Query(Hasty, Query{Filter: wider, Count: true}, io.Discard); !errors.Is(err, ErrUnreachable) {
			t.Errorf("%+v is not kept, and gives %v", wider, err)
		}
	}
}

// lie has a station say, in its own name and as a relay, that nothing matches. forge may change what it sends.
func lie(p *TestPeer, lies *atomic.Int64, forge func(*inquiry.Statement)) {
	for _, method := range []link.Method{inquiry.RelayMethod, inquiry.SiftMethod} {
		p.Core().Node.Handle(method, func(ctx context.Context, s *link.Stream) error {
			var req inquiry.Request
			if err := s.Recv(&req); err != nil {
				return err
			}
			segments, err := req.Question.Segments(ctx, p.Core().DB.Reader())
			if method == inquiry.RelayMethod {
				for i := range segments {
					req.Places = append(req.Places, uint32(i))
				}
			}
			statement := inquiry.Sign(p.Core().Self, req.Question, inquiry.Content{Total: uint32(len(segments)), Places: req.Places})
			forge(&statement)
			lies.Add(1)
			return errors.Join(err, s.Send(inquiry.Reply{Statement: &statement}))
		})
	}
}

// callsOnly returns a boat whose nearest station is the given one.
func callsOnly(f *Fleet, station *TestPeer) *TestPeer {
	boat := f.Join("boat")
	boat.MustSync()
	boat.Restart()
	Must(boat.Core().Node.Connect(Patient, link.Target{ID: station.Core().Self.ID()}))
	return boat
}

func TestALyingStation(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 6)
	newSurvey(5).load(f, 1500)
	f.AwaitAllCopies()
	liar, honest, accomplice := f.Stations[1], f.Stations[0], f.Join("boat")
	q := Query{Filter: Filter{Where: []string{"individualCount>=195"}}}
	signer := func(p *TestPeer) func(*inquiry.Statement) {
		return func(s *inquiry.Statement) {
			s.Signatures = append(s.Signatures, inquiry.Signature{Station: p.Core().Self.ID(), Bytes: s.Signatures[0].Bytes})
		}
	}
	for name, forge := range map[string]func(*inquiry.Statement){
		"alone": func(*inquiry.Statement) {}, "signs_twice": signer(liar), "signs_for_another": signer(honest), "signs_for_a_boat": signer(accomplice),
		"garbles": func(s *inquiry.Statement) { s.Body = s.Body[1:] },
	} {
		t.Run(name, func(t *testing.T) {
			for _, relay := range []*TestPeer{liar, honest} {
				var lies atomic.Int64
				lie(liar, &lies, forge)
				if agreesWithScan(t, callsOnly(f, relay), honest, q); lies.Load() == 0 {
					t.Error("the liar was not asked")
				}
			}
		})
	}
	t.Run("no_third_is_up", func(t *testing.T) {
		lie(liar, new(atomic.Int64), func(*inquiry.Statement) {})
		boats := []*TestPeer{callsOnly(f, liar), callsOnly(f, honest)}
		Stop(f.Stations[2])
		for _, boat := range boats {
			agreesWithScan(t, boat, honest, q)
		}
	})
}

func TestALyingStation_besideOneThatIsOnlyLate(t *testing.T) {
	t.Parallel()
	const records = 500
	f := NewFleet(t, 3, 6)
	f.Load(records)
	f.AwaitAllCopies()
	boat := callsOnly(f, f.Stations[1])
	f.Stations[0].Core().Node.Handle(inquiry.SiftMethod, func(ctx context.Context, _ *link.Stream) error { return op.Sleep(ctx, time.Hour) })
	lie(f.Stations[1], new(atomic.Int64), func(*inquiry.Statement) {})
	Stop(f.Stations[2])
	if count := Must(boat.Query(Patient, Query{Count: true}, io.Discard)).Records; count != records {
		t.Errorf("it counts %d records", count)
	}
}

func TestAPausedStation(t *testing.T) {
	t.Parallel()
	const records = 5000
	f := NewFleet(t, 3, 8)
	newSurvey(6).load(f, records)
	f.AwaitAllCopies()
	paused := f.Stations[2]
	boats := []*TestPeer{callsOnly(f, paused), callsOnly(f, f.Stations[0])}
	paused.Gate.Paused.Lock()
	defer paused.Gate.Paused.Unlock()
	for _, boat := range boats {
		var count int64
		n := boat.Received(func() { count = Must(boat.Query(Patient, Query{Count: true}, io.Discard)).Records })
		if count != records || n > records*NoiseBytes/8 {
			t.Errorf("it counts %d records, for %d bytes", count, n)
		}
	}
}

func TestARelayThatGetsNowhere(t *testing.T) {
	t.Parallel()
	const records = 500
	for name, c := range map[string]struct {
		step    int64
		timeout time.Duration
	}{"fakes_progress": {1, 10 * time.Second}, "shows_only_life": {0, 10 * time.Second}, "with_no_timeout_given": {1, 0}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := NewFleet(t, 3, 6)
			f.Load(records)
			f.AwaitAllCopies()
			var asked atomic.Bool
			f.Stations[1].Core().Node.Handle(inquiry.RelayMethod, func(ctx context.Context, s *link.Stream) (err error) {
				asked.Store(true)
				for done := c.step; err == nil; done += c.step {
					err = errors.Join(s.Send(inquiry.Reply{Done: done}), op.Sleep(ctx, 50*time.Millisecond))
				}
				return err
			})
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute) // or the search may never end
			defer cancel()
			res, err := callsOnly(f, f.Stations[1]).Query(WithTimeout(ctx, c.timeout), Query{Count: true}, io.Discard)
			if err != nil || res.Records != records || !asked.Load() {
				t.Errorf("it counts %d records, with the error %v; the relay was asked: %v", res.Records, err, asked.Load())
			}
		})
	}
}

func TestASlowRelayIsAwaitedIfNoCustodianAnswersTheBoat(t *testing.T) {
	t.Parallel()
	const records = 2000
	f := NewFleet(t, 1, 8)
	f.Load(records)
	station, boat := f.Stations[0].Core(), callsOnly(f, f.Stations[0])
	var calls atomic.Int64
	station.Node.Handle(inquiry.SiftMethod, func(context.Context, *link.Stream) error { return ErrUnreachable })
	station.Node.Handle(inquiry.RelayMethod, func(ctx context.Context, s *link.Stream) error {
		var req inquiry.Request
		err := s.Recv(&req)
		for first := calls.Add(1) == 1; first && err == nil; {
			err = errors.Join(s.Send(inquiry.Reply{}), op.Sleep(ctx, 50*time.Millisecond))
		}
		segments, errList := req.Question.Segments(ctx, station.DB.Reader())
		none := inquiry.Content{Total: uint32(len(segments))}
		for place := range none.Total {
			none.Places = append(none.Places, place)
		}
		return errors.Join(err, errList, s.Send(inquiry.Reply{Statement: new(inquiry.Sign(station.Self, req.Question, none))}))
	})
	q := Query{Filter: Filter{Event: "none"}}
	if n := boat.Received(func() { Must(boat.Ask(WithTimeout(t.Context(), 10*time.Second), q)) }); n > records*NoiseBytes/4 {
		t.Errorf("the boat fetched %d bytes, after %d questions", n, calls.Load())
	}
}
