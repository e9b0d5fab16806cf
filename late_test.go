package tidewater

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/test/knownbug"
)

func TestTheSearchForAStationComesOffTheTimeout(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 5)
	boat := f.join("boat")
	var linger atomic.Int64 // a third of what is left
	link.HandleCall(f.stations[0].node, link.Method{Name: "directory.members", Least: member.Reader}, func(_ context.Context, _ member.Member, q map[string]any) ([]any, error) {
		linger.Store(int64(q["Linger"].(uint64)))
		return []any{}, nil
	})
	link.HandleCall(f.stations[0].node, link.Method{Name: "directory", Least: member.Reader}, func(ctx context.Context, _ member.Member, _ map[string]any) (map[string]any, error) {
		return map[string]any{}, op.Sleep(ctx, 1500*time.Millisecond)
	})
	must(boat.Members(patient))
	if left := 3 * time.Duration(linger.Load()); left > op.Timeout(patient)-time.Second {
		t.Errorf("%v are left of %v", left, op.Timeout(patient))
	}
}

func TestNobodyIsAskedWhyAStationFellSilentInACheck(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 5)
	f.load(20)
	boat := f.join("boat")
	var checking, asked atomic.Bool
	f.stations[0].node.Handle(link.Method{Name: "verify", Least: member.Reader}, func(ctx context.Context, _ *link.Stream) error {
		checking.Store(true)
		<-ctx.Done()
		return ctx.Err()
	})
	f.stations[0].node.Handle(link.Method{Name: "locate", Least: member.Reader}, func(context.Context, *link.Stream) error {
		asked.Store(true)
		return errors.New("no")
	})
	eventually(t, "the station was asked to check", func() bool {
		checking.Store(false)
		asked.Store(false)
		if _, err := boat.Verify(hasty, "", VerifyOptions{Ashore: true}); !errors.Is(err, ErrUnreachable) {
			t.Fatalf("the check ended with %v", err)
		}
		return checking.Load()
	})
	if asked.Load() {
		t.Error("the wait for the station was followed by another")
	}
	if !boat.x.Health.Down(f.stations[0].self.ID()) {
		t.Error("the next check would ask the same station first")
	}
}

func TestABoatSharesATagPastAStationThatCannotSaveItsClaim(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 5)
	f.load(20)
	boat := f.join("boat")
	boat.sync()
	var failing atomic.Pointer[testPeer] // the first to be asked
	for _, s := range f.stations {
		link.HandleCall(s.node, exchange.ClaimMethod, func(context.Context, member.Member, exchange.Claim) (answer exchange.ClaimAnswer, err error) {
			if failing.CompareAndSwap(nil, s); failing.Load() == s {
				err = errors.New("the disk is full")
			}
			return answer, err
		})
	}
	if _, err := boat.ShareTag(patient, "paper", ""); err != nil {
		t.Error(err)
	}
}

func TestMembersAreListedByTheStationThatWasJustFound(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 5)
	boat := f.join("boat")
	var searches atomic.Int64 // each is a round trip that a short timeout on a slow link can't spare
	link.HandleCall(f.stations[0].node, link.Method{Name: "directory", Least: member.Reader}, func(context.Context, member.Member, map[string]any) (map[string]any, error) {
		searches.Add(1)
		return map[string]any{}, nil
	})
	eventually(t, "one search was enough", func() bool { // another follows if the station's answer fails
		searches.Store(0)
		must(boat.Members(patient))
		return searches.Load() == 1
	})
}

func TestARefreshWhoseRecipesDoNotComeLeavesTimeToFetchLeaves(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 8)
	f.load(100)
	boat, station := f.join("boat"), f.stations[0]
	must(boat.Keep(patient, Filter{}))
	must(station.Import(patient, sightings(100, 200), ImportOptions{}))
	station.node.Handle(link.Method{Name: "recipes", Least: member.Reader}, func(ctx context.Context, _ *link.Stream) error {
		<-ctx.Done()
		return ctx.Err()
	})
	eventually(t, "a sync with a short timeout succeeded", func() bool {
		_, err := boat.Sync(WithTimeout(patient, 4*time.Second), SyncOptions{})
		return err == nil
	})
}

func TestAReadOfACollectedRootEndsOnceTheBoatsHaveSentWhatTheyHave(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 5)
	f.load(200)
	station, reader := f.stations[0], f.join("reader") // which takes the root for retained
	boat := f.join("boat").serve(ServeOptions{ManualSync: true})
	boat.sync()
	must(boat.Keep(patient, west))
	station.rewrite(200, 1)
	eventually(t, "the root was collected", func() bool { station.collectWith(brief); return station.hasGivenUp(f.loaded) })
	eventually(t, "the boat attended", func() bool { return len(station.node.Attending()) == 1 })
	ctx, cancel := context.WithTimeout(WithTimeout(patient, time.Hour), time.Minute)
	defer cancel()
	scan, planned := Query{Root: f.loaded, Scan: true}, Query{Root: f.loaded, Filter: Filter{BBox: east.BBox, From: "1960"}}
	for p, q := range map[*testPeer]Query{station: scan, reader: scan, f.join("reader"): planned} {
		if _, err := p.ask(ctx, q); !errors.Is(err, ErrCollected) || ctx.Err() != nil {
			t.Fatalf("the read by a %s ended with: %v", p.self.Role(), err)
		}
	}
}

func TestTagsAreClaimedAlthoughAnEarlierStepHasSpentTheTimeout(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 5)
	f.load(20)
	boat := f.join("boat")
	link.HandleCall(f.stations[0].node, exchange.ClaimMethod, func(ctx context.Context, _ member.Member, _ exchange.Claim) (exchange.ClaimAnswer, error) {
		return exchange.ClaimAnswer{}, op.Sleep(ctx, 50*time.Millisecond)
	})
	check(t, boat.db.Tag("paper", must(boat.db.Resolve(patient, ""))))
	spent := patient
	for op.Timeout(spent) > time.Millisecond {
		spent = op.Charge(spent, time.Hour)
	}
	eventually(t, "the tag was claimed", func() bool {
		boat.renewClaim(spent, 0)
		_, differ, _ := boat.unclaimed()
		return !differ
	})
}

func TestAReadAsksAgainWhetherItsRootIsCollectedIfNobodyAnswered(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 5)
	f.load(200)
	station, reader := f.stations[0], f.join("reader") // which takes the root for retained
	f.join("boat").serve(ServeOptions{ManualSync: true})
	eventually(t, "the boat attended", func() bool { return len(station.node.Attending()) == 1 })
	station.rewrite(200, 1)
	eventually(t, "the root was collected", func() bool { station.collectWith(brief); return station.hasGivenUp(f.loaded) })
	var asked atomic.Int32
	link.HandleCall(station.node, link.Method{Name: "locate", Least: member.Reader}, func(ctx context.Context, _ member.Member, _ map[string]any) ([]history.Named, error) {
		if asked.Add(1) == 1 {
			return nil, op.Sleep(ctx, time.Hour)
		}
		return station.db.Known(ctx, f.loaded)
	})
	ctx, cancel := context.WithTimeout(WithTimeout(patient, time.Hour), time.Minute)
	defer cancel()
	if _, err := reader.ask(ctx, Query{Root: f.loaded, Scan: true}); !errors.Is(err, ErrCollected) || ctx.Err() != nil {
		t.Fatalf("the read ended with: %v", err)
	}
}

// A station that has just started is alone until its boats have called again.
func TestAReadOfACollectedRootWaitsForTheBoatsOfAStationThatIsAlone(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 5)
	f.load(200)
	station, reader, boat := f.stations[0], f.join("reader"), f.join("boat")
	boat.sync()
	must(boat.Keep(patient, Filter{}))
	station.rewrite(200, 1)
	eventually(t, "the root was collected", func() bool { station.collectWith(brief); return station.hasGivenUp(f.loaded) })
	before, ended := station.served("walk"), make(chan error, 1)
	go func() {
		_, err := reader.ask(patient, Query{Root: f.loaded, Scan: true})
		ended <- err
	}()
	eventually(t, "the reader asked on, or gave up", func() bool { return len(ended) > 0 || station.served("walk") >= before+4 })
	boat.serve(ServeOptions{ManualSync: true})
	check(t, <-ended)
}

func TestAFilterIsAnsweredAtACollectedRootWhoseRecordsABoatKeeps(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 5)
	f.load(200)
	station, reader := f.stations[0], f.join("reader")
	boat := f.join("boat").serve(ServeOptions{ManualSync: true})
	boat.sync()
	must(boat.Keep(patient, Filter{}))
	station.rewrite(200, 1)
	eventually(t, "the root was collected", func() bool { station.collectWith(brief); return station.hasGivenUp(f.loaded) })
	eventually(t, "the boat attended", func() bool { return len(station.node.Attending()) == 1 })
	if _, err := reader.ask(WithTimeout(patient, 3*time.Second), Query{Root: f.loaded, Filter: Filter{BBox: east.BBox}}); err != nil {
		t.Errorf("the query failed: %v", err)
	}
	must(reader.ask(patient, Query{Root: f.loaded, Filter: Filter{BBox: east.BBox}, Scan: true}))
}

// The boat has a part of the index of places, and all of that of times.
func TestPagesOfACollectedRootKeepTheirOrderWhicheverRangeABoatKeeps(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 5)
	f.load(200)
	station, reader := f.stations[0], f.join("reader")
	boat := f.join("boat").serve(ServeOptions{ManualSync: true})
	boat.sync()
	must(boat.Keep(patient, west))
	must(boat.Keep(patient, Filter{From: "1900"}))
	filter := Filter{BBox: "0,0,20,20", From: "1900"}
	after := must(station.Query(patient, Query{Root: f.loaded, Filter: filter, Limit: 1}, new(strings.Builder))).Next // which settles the index
	pages := func(p *testPeer) string {
		var out strings.Builder
		for q := (Query{Root: f.loaded, Filter: filter, Limit: 70, After: after}); ; {
			if q.After = must(p.Query(patient, q, &out)).Next; q.After == "" {
				return out.String()
			}
		}
	}
	want := pages(station)
	station.rewrite(200, 1)
	eventually(t, "the root was collected", func() bool { station.collectWith(brief); return station.hasGivenUp(f.loaded) })
	eventually(t, "the boat attended", func() bool { return len(station.node.Attending()) == 1 })
	if got := pages(reader); got != want || strings.Count(want, "\n") != 199 {
		t.Errorf("the pages have %d records, and had %d, or have another order", strings.Count(got, "\n"), strings.Count(want, "\n"))
	}
}

func TestAStationsAnswerToACheckCountsWhileAnotherIsSilent(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 2, 5)
	f.load(20)
	leader := f.stations[0]
	must(leader.Verify(patient, "", VerifyOptions{AllCopies: true}))
	f.stations[1].node.Handle(link.Method{Name: "keeps"}, func(ctx context.Context, _ *link.Stream) error {
		<-ctx.Done()
		return ctx.Err()
	})
	ctx, counted := context.WithCancel(patient)
	defer counted()
	_, err := leader.Verify(WithProgress(ctx, func(p Progress) {
		if p.Stage == "asking what else the stations hold" && p.Done == 1 {
			counted()
		}
	}), "", VerifyOptions{AllCopies: true})
	if !errors.Is(err, context.Canceled) {
		t.Errorf("the caller never heard that one station had all that it should: %v", err)
	}
}

// A busy machine only makes the waits longer, or ends a try before the station's word.
func TestKnownBugAVerifyWhoseStationIsLateStillAsksWhyItFailed(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "without progress", func(t *testing.T) {
		const timeout = time.Second
		f := newFleet(t, 1, 5)
		boat := f.join("boat")
		f.stations[0].node.Handle(link.Method{Name: "verify", Least: member.Reader}, func(ctx context.Context, s *link.Stream) error {
			err := s.Recv(new(exchange.VerifyRequest))
			for began := time.Now(); err == nil && time.Since(began) < timeout+time.Second; err = op.Sleep(ctx, exchange.NoticeInterval) {
				_ = s.Send(exchange.VerifyNotice{Progress: new(op.Progress)})
			}
			return s.Send(exchange.VerifyNotice{Unreachable: "a custodian is silent"})
		})
		f.stations[0].node.Handle(link.Method{Name: "locate", Least: member.Reader}, func(ctx context.Context, _ *link.Stream) error {
			return op.Sleep(ctx, time.Hour)
		})
		var took time.Duration
		eventually(t, "the station's word came", func() bool {
			began := time.Now()
			_, err := boat.Verify(WithTimeout(patient, timeout), "", VerifyOptions{Ashore: true})
			took = time.Since(began)
			return errors.Is(err, ErrUnreachable) && strings.Contains(err.Error(), "a custodian is silent")
		})
		if took > timeout+1500*time.Millisecond {
			t.Errorf("it took %v without progress", took)
		}
	})
}
