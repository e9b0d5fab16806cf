package sync_test

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	. "tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/peer"
	"tidewater/internal/station/peers"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
	. "tidewater/test/harness"
)

func TestTheSearchForAStationComesOffTheTimeout(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	boat := f.Join("boat")
	var linger atomic.Int64 // a third of what is left
	link.HandleCall(f.Stations[0].Core().Node, link.Method{Name: "directory.members", Least: member.Reader}, func(_ context.Context, _ member.Member, q map[string]any) ([]any, error) {
		linger.Store(int64(q["Linger"].(uint64)))
		return []any{}, nil
	})
	link.HandleCall(f.Stations[0].Core().Node, link.Method{Name: "directory", Least: member.Reader}, func(ctx context.Context, _ member.Member, _ map[string]any) (map[string]any, error) {
		return map[string]any{}, op.Sleep(ctx, 1500*time.Millisecond)
	})
	Must(boat.Members(Patient))
	if left := 3 * time.Duration(linger.Load()); left > op.Timeout(Patient)-time.Second {
		t.Errorf("%v are left of %v", left, op.Timeout(Patient))
	}
}

func TestNobodyIsAskedWhyAStationFellSilentInACheck(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	f.Load(20)
	boat := f.Join("boat")
	var checking, asked atomic.Bool
	f.Stations[0].Core().Node.Handle(link.Method{Name: "verify", Least: member.Reader}, func(ctx context.Context, _ *link.Stream) error {
		checking.Store(true)
		<-ctx.Done()
		return ctx.Err()
	})
	f.Stations[0].Core().Node.Handle(link.Method{Name: "locate", Least: member.Reader}, func(context.Context, *link.Stream) error {
		asked.Store(true)
		return errors.New("no")
	})
	Eventually(t, "the station was asked to check", func() bool {
		checking.Store(false)
		asked.Store(false)
		if _, err := boat.Verify(Hasty, "", VerifyOptions{Ashore: true}); !errors.Is(err, ErrUnreachable) {
			t.Fatalf("the check ended with %v", err)
		}
		return checking.Load()
	})
	if asked.Load() {
		t.Error("the wait for the station was followed by another")
	}
	if !boat.Core().Exchange.Health.Down(f.Stations[0].Core().Self.ID()) {
		t.Error("the next check would ask the same station first")
	}
}

func TestABoatSharesATagPastAStationThatCannotSaveItsClaim(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 5)
	f.Load(20)
	boat := f.Join("boat")
	boat.MustSync()
	var failing atomic.Pointer[TestPeer] // the first to be asked
	for _, s := range f.Stations {
		link.HandleCall(s.Core().Node, exchange.ClaimMethod, func(context.Context, member.Member, exchange.Claim) (answer exchange.ClaimAnswer, err error) {
			if failing.CompareAndSwap(nil, s); failing.Load() == s {
				err = errors.New("the disk is full")
			}
			return answer, err
		})
	}
	if _, err := boat.ShareTag(Patient, "paper", ""); err != nil {
		t.Error(err)
	}
}

func TestMembersAreListedByTheStationThatWasJustFound(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	boat := f.Join("boat")
	var searches atomic.Int64 // each is a round trip that a short timeout on a slow link can't spare
	link.HandleCall(f.Stations[0].Core().Node, link.Method{Name: "directory", Least: member.Reader}, func(context.Context, member.Member, map[string]any) (map[string]any, error) {
		searches.Add(1)
		return map[string]any{}, nil
	})
	Eventually(t, "one search was enough", func() bool { // another follows if the station's answer fails
		searches.Store(0)
		Must(boat.Members(Patient))
		return searches.Load() == 1
	})
}

func TestARefreshWhoseRecipesDoNotComeLeavesTimeToFetchLeaves(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 8)
	f.Load(100)
	boat, station := f.Join("boat"), f.Stations[0]
	Must(boat.Keep(Patient, Filter{}))
	Must(station.Import(Patient, Sightings(100, 200), ImportOptions{}))
	station.Core().Node.Handle(link.Method{Name: "recipes", Least: member.Reader}, func(ctx context.Context, _ *link.Stream) error {
		<-ctx.Done()
		return ctx.Err()
	})
	Eventually(t, "a sync with a short timeout succeeded", func() bool {
		_, err := boat.Sync(WithTimeout(Patient, 4*time.Second), SyncOptions{})
		return err == nil
	})
}

func TestAReadOfACollectedRootEndsOnceTheBoatsHaveSentWhatTheyHave(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	f.Load(200)
	station, reader := f.Stations[0], f.Join("reader") // which takes the root for retained
	boat := f.Join("boat").MustServe(ServeOptions{ManualSync: true})
	boat.MustSync()
	Must(boat.Keep(Patient, West))
	station.Rewrite(200, 1)
	Eventually(t, "the root was collected", func() bool { station.CollectWith(Brief); return station.HasGivenUp(f.Loaded) })
	Eventually(t, "the boat attended", func() bool { return len(station.Core().Node.Attending()) == 1 })
	ctx, cancel := context.WithTimeout(WithTimeout(Patient, time.Hour), time.Minute)
	defer cancel()
	scan, planned := Query{Root: f.Loaded, Scan: true}, Query{Root: f.Loaded, Filter: Filter{BBox: East.BBox, From: "1960"}}
	for p, q := range map[*TestPeer]Query{station: scan, reader: scan, f.Join("reader"): planned} {
		if _, err := p.Ask(ctx, q); !errors.Is(err, ErrCollected) || ctx.Err() != nil {
			t.Fatalf("the read by a %s ended with: %v", p.Core().Self.Role(), err)
		}
	}
}

func TestTagsAreClaimedAlthoughAnEarlierStepHasSpentTheTimeout(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	f.Load(20)
	boat := f.Join("boat")
	link.HandleCall(f.Stations[0].Core().Node, exchange.ClaimMethod, func(ctx context.Context, _ member.Member, _ exchange.Claim) (exchange.ClaimAnswer, error) {
		return exchange.ClaimAnswer{}, op.Sleep(ctx, 50*time.Millisecond)
	})
	Check(t, boat.Core().DB.Roots.Tag("paper", Must(boat.Core().DB.Roots.Resolve(Patient, ""))))
	spent := Patient
	for op.Timeout(spent) > time.Millisecond {
		spent = op.Charge(spent, time.Hour)
	}
	Eventually(t, "the tag was claimed", func() bool {
		boat.Core().Tags.RenewClaim(spent, 0)
		_, differ, _ := boat.Core().Tags.Unclaimed()
		return !differ
	})
}

func TestAReadAsksAgainWhetherItsRootIsCollectedIfNobodyAnswered(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	f.Load(200)
	station, reader := f.Stations[0], f.Join("reader") // which takes the root for retained
	f.Join("boat").MustServe(ServeOptions{ManualSync: true})
	Eventually(t, "the boat attended", func() bool { return len(station.Core().Node.Attending()) == 1 })
	station.Rewrite(200, 1)
	Eventually(t, "the root was collected", func() bool { station.CollectWith(Brief); return station.HasGivenUp(f.Loaded) })
	var asked atomic.Int32
	link.HandleCall(station.Core().Node, link.Method{Name: "locate", Least: member.Reader}, func(ctx context.Context, _ member.Member, _ map[string]any) ([]history.Named, error) {
		if asked.Add(1) == 1 {
			return nil, op.Sleep(ctx, time.Hour)
		}
		return station.Core().DB.Roots.Known(ctx, f.Loaded)
	})
	ctx, cancel := context.WithTimeout(WithTimeout(Patient, time.Hour), time.Minute)
	defer cancel()
	if _, err := reader.Ask(ctx, Query{Root: f.Loaded, Scan: true}); !errors.Is(err, ErrCollected) || ctx.Err() != nil {
		t.Fatalf("the read ended with: %v", err)
	}
}

// A station that has just started is alone until its boats have called again.
func TestAReadOfACollectedRootWaitsForTheBoatsOfAStationThatIsAlone(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	f.Load(200)
	station, reader, boat := f.Stations[0], f.Join("reader"), f.Join("boat")
	boat.MustSync()
	Must(boat.Keep(Patient, Filter{}))
	station.Rewrite(200, 1)
	Eventually(t, "the root was collected", func() bool { station.CollectWith(Brief); return station.HasGivenUp(f.Loaded) })
	before, ended := station.Served("walk"), make(chan error, 1)
	go func() {
		_, err := reader.Ask(Patient, Query{Root: f.Loaded, Scan: true})
		ended <- err
	}()
	Eventually(t, "the reader asked on, or gave up", func() bool { return len(ended) > 0 || station.Served("walk") >= before+4 })
	boat.MustServe(ServeOptions{ManualSync: true})
	Check(t, <-ended)
}

func TestAFilterIsAnsweredAtACollectedRootWhoseRecordsABoatKeeps(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	f.Load(200)
	station, reader := f.Stations[0], f.Join("reader")
	boat := f.Join("boat").MustServe(ServeOptions{ManualSync: true})
	boat.MustSync()
	Must(boat.Keep(Patient, Filter{}))
	station.Rewrite(200, 1)
	Eventually(t, "the root was collected", func() bool { station.CollectWith(Brief); return station.HasGivenUp(f.Loaded) })
	Eventually(t, "the boat attended", func() bool { return len(station.Core().Node.Attending()) == 1 })
	if _, err := reader.Ask(WithTimeout(Patient, 3*time.Second), Query{Root: f.Loaded, Filter: Filter{BBox: East.BBox}}); err != nil {
		t.Errorf("the query failed: %v", err)
	}
	Must(reader.Ask(Patient, Query{Root: f.Loaded, Filter: Filter{BBox: East.BBox}, Scan: true}))
}

// The boat has a part of the index of places, and all of that of times.
func TestPagesOfACollectedRootKeepTheirOrderWhicheverRangeABoatKeeps(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	f.Load(200)
	station, reader := f.Stations[0], f.Join("reader")
	boat := f.Join("boat").MustServe(ServeOptions{ManualSync: true})
	boat.MustSync()
	Must(boat.Keep(Patient, West))
	Must(boat.Keep(Patient, Filter{From: "1900"}))
	filter := Filter{BBox: "0,0,20,20", From: "1900"}
	after := Must(station.Query(Patient, Query{Root: f.Loaded, Filter: filter, Limit: 1}, new(strings.Builder))).Next // which settles the index
	pages := func(p *TestPeer) string {
		var out strings.Builder
		for q := (Query{Root: f.Loaded, Filter: filter, Limit: 70, After: after}); ; {
			if q.After = Must(p.Query(Patient, q, &out)).Next; q.After == "" {
				return out.String()
			}
		}
	}
	want := pages(station)
	station.Rewrite(200, 1)
	Eventually(t, "the root was collected", func() bool { station.CollectWith(Brief); return station.HasGivenUp(f.Loaded) })
	Eventually(t, "the boat attended", func() bool { return len(station.Core().Node.Attending()) == 1 })
	if got := pages(reader); got != want || strings.Count(want, "\n") != 199 {
		t.Errorf("the pages have %d records, and had %d, or have another order", strings.Count(got, "\n"), strings.Count(want, "\n"))
	}
}

func TestAStationsAnswerToACheckCountsWhileAnotherIsSilent(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 2, 5)
	f.Load(20)
	leader := f.Stations[0]
	Must(leader.Verify(Patient, "", VerifyOptions{AllCopies: true}))
	f.Stations[1].Core().Node.Handle(link.Method{Name: "keeps"}, func(ctx context.Context, _ *link.Stream) error {
		<-ctx.Done()
		return ctx.Err()
	})
	ctx, counted := context.WithCancel(Patient)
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
func TestAVerifyWhoseStationIsLateEndsInTime(t *testing.T) {
	t.Parallel()
	const timeout = time.Second
	f := NewFleet(t, 1, 5)
	boat := f.Join("boat")
	f.Stations[0].Core().Node.Handle(link.Method{Name: "verify", Least: member.Reader}, func(ctx context.Context, s *link.Stream) error {
		err := s.Recv(new(exchange.VerifyRequest))
		for began := time.Now(); err == nil && time.Since(began) < timeout+time.Second; err = op.Sleep(ctx, exchange.NoticeInterval) {
			_ = s.Send(exchange.VerifyNotice{Progress: new(op.Progress)})
		}
		return s.Send(exchange.VerifyNotice{Unreachable: "a custodian is silent"})
	})
	f.Stations[0].Core().Node.Handle(link.Method{Name: "locate", Least: member.Reader}, func(ctx context.Context, _ *link.Stream) error {
		return op.Sleep(ctx, time.Hour)
	})
	var took time.Duration
	Eventually(t, "the station's word came", func() bool {
		began := time.Now()
		_, err := boat.Verify(WithTimeout(Patient, timeout), "", VerifyOptions{Ashore: true})
		took = time.Since(began)
		return errors.Is(err, ErrUnreachable) && strings.Contains(err.Error(), "a custodian is silent")
	})
	if took > timeout+1500*time.Millisecond {
		t.Errorf("it took %v without progress", took)
	}
}

func TestARequestThatIsNeverAnsweredEndsByTheTimeout(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	f.Load(20)
	boat := f.Join("boat")
	// The link stays alive, and a caller that waits for 8 s gets an error of another kind.
	for _, name := range []string{"verify", "directory.share", "directory.members"} {
		f.Stations[0].Core().Node.Handle(link.Method{Name: name, Least: member.Reader}, func(ctx context.Context, _ *link.Stream) error {
			return errors.Join(op.Sleep(ctx, 8*time.Second), errors.New("the caller is still waiting"))
		})
	}
	_, verifyErr := boat.Verify(Hasty, "", VerifyOptions{Ashore: true})
	_, shareErr := boat.ShareTag(Hasty, "paper", "")
	_, membersErr := boat.Members(Hasty)
	for _, err := range []error{verifyErr, shareErr, membersErr} {
		if !errors.Is(err, ErrUnreachable) {
			t.Errorf("a call ended with %v", err)
		}
	}
}

func TestAReadThatHasSpentItsTimeoutDoesNotWaitLongToSayWhy(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	f.Load(20)
	boat, root := f.Join("boat"), Must(chunk.ParseHash(f.Loaded))
	link.HandleCall(f.Stations[0].Core().Node, link.Method{Name: "locate", Least: member.Reader}, func(ctx context.Context, _ member.Member, _ map[string]any) ([]history.Named, error) {
		return []history.Named{{Hash: root, Version: history.Settled(root), Collected: true}}, op.Sleep(ctx, 1900*time.Millisecond)
	})
	if err := boat.Core().Explain(Patient, ErrUnreachable, history.Settled(root)); !errors.Is(err, ErrUnreachable) {
		t.Errorf("it waited for the late answer: %v", err)
	}
}

func TestAStationsUpkeepEndsByTheTimeoutWhileTheWitnessesAreSilent(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 5)
	f.Load(20)
	f.AwaitAllCopies()
	// An answer after 4 s is in time for a station's own timeout.
	var late atomic.Bool
	asker := f.Stations[0]
	asker.Gate = nil // so that it asks nothing by itself
	asker.Reopen(Options{})
	for _, s := range f.Stations[1:] {
		s.Core().Node.Handle(link.Method{Name: "stock"}, func(ctx context.Context, stream *link.Stream) error {
			err := op.Sleep(ctx, 4*time.Second)
			if err == nil && stream.Peer().ID == asker.Core().Self.ID() {
				late.Store(true)
			}
			return err
		})
	}
	for range 3 { // a busy machine may stand still for that long, but not every time
		late.Store(false)
		if _, err := asker.Collect(Hasty); errors.Is(err, ErrUnreachable) && !late.Load() {
			return
		}
	}
	t.Error("the collection waited for the late answers")
}

func TestAStationThatChecksARootShowsThatItIsStillThere(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	f.Load(20)
	forge := Forger{Fleet: f, Root: f.Stations[0].Core().WorkingStation().Head()}
	nowhere := prolly.Subtree{Anchor: index.DocKey(nil, nil)[:1], Hash: chunk.Sum(nil), Count: 1, Kind: prolly.Leaf}
	root := history.NewRoot(forge.Root.Bits, Must(prolly.EditTop(Patient, f.Stations[0].Core().Store, forge, chunk.Hash{}, []prolly.Subtree{nowhere})), forge.Root.Log)
	forge.Name(root.Top, root.Log)
	stream := Must(f.Join("boat").Core().Node.Open(Patient, link.Target{Addr: f.Stations[0].Addr()}, exchange.VerifyMethod))
	defer stream.Close()
	Check(t, stream.Send(exchange.VerifyRequest{Root: root, Timeout: 10 * time.Second}))
	// The check gets nowhere. A caller that heard nothing would give up before the station says why.
	for i := range 6 {
		var notice exchange.VerifyNotice
		if Check(t, stream.Recv(&notice)); notice.Progress == nil {
			t.Fatalf("after %d notices: %+v", i, notice)
		}
	}
}

func TestACollectionWaitsForASlowWitnessAsLongAsItsCallerDoes(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 2, 5)
	f.Load(20)
	f.AwaitAllCopies()
	gate := f.Stations[0].Gate
	f.Stations[1].Gate = nil // so that it must dial
	f.Stations[1].Reopen(Options{})
	gate.Paused.Lock()
	time.AfterFunc(7*time.Second, gate.Paused.Unlock)
	if _, err := f.Stations[1].Collect(Patient); err != nil {
		t.Error(err)
	}
}

// The station is always too slow for the first limit. It is asked again only because a busy machine may hold up even its signs of life.
func TestWithoutATimeoutASlowLinkDoesNotPassForNone(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	station, boat := f.Stations[0], f.Join("boat")
	station.MustCommit(PutA(`"x":1`))
	station.MustSync()
	boat.MustSync()
	link.HandleCall(station.Core().Node, link.Method{Name: "directory", Least: member.Reader}, func(ctx context.Context, _ member.Member, _ map[string]any) (map[string]any, error) {
		return map[string]any{}, op.Sleep(ctx, 2*peer.ProbeTimeout)
	})
	Eventually(t, "the boat took itself for in port", func() bool {
		_, err := boat.History(t.Context(), "a", "")
		return err == nil
	})
}

func TestEveryReadOfRecordsAtACollectedRootEndsOnceAllHaveDeniedThem(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	f.Load(200)
	station, reader := f.Stations[0], f.Join("boat") // which takes the root for retained
	f.Join("boat").MustServe(ServeOptions{ManualSync: true})
	Eventually(t, "a boat attended", func() bool { return len(station.Core().Node.Attending()) == 1 })
	station.Rewrite(200, 1)
	Eventually(t, "the root was collected", func() bool { station.CollectWith(Brief); return station.HasGivenUp(f.Loaded) })
	ctx, cancel := context.WithTimeout(WithTimeout(Patient, time.Hour), time.Minute)
	defer cancel()
	var wg sync.WaitGroup
	for name, read := range map[string]func(context.Context) error{
		"explained conflicts": func(ctx context.Context) error {
			return reader.ExplainConflicts(ctx, ConflictQuery{Root: f.Loaded}, io.Discard)
		},
		"history": func(ctx context.Context) error { _, err := reader.History(ctx, IDOf(1), f.Loaded); return err },
		"resolve": func(ctx context.Context) error {
			_, err := reader.Resolve(ctx, Resolution{Root: f.Loaded, ID: IDOf(1), Field: "x", Value: []byte("1")})
			return err
		},
	} {
		wg.Go(func() {
			if err := read(ctx); !errors.Is(err, ErrCollected) || ctx.Err() != nil {
				t.Errorf("%s ended with: %v", name, err)
			}
		})
	}
	wg.Wait()
}

func TestACallBehindOneThatWaitsForPeersEndsByItsOwnTimeout(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	f.Load(100)
	boat := f.Join("boat")
	f.CutOff(true)
	commit := func(ctx context.Context, edit string) error {
		_, err := boat.Commit(ctx, strings.NewReader(edit), CommitOptions{})
		return err
	}
	ctx, cancel := context.WithCancel(Patient)
	ahead := make(chan error, 3)
	defer func() { cancel(); <-ahead; <-ahead; <-ahead }()
	go func() { ahead <- commit(ctx, Patch(1, `"count":1`)) }() // of a record that is not aboard
	go func() { _, err := boat.Keep(ctx, West); ahead <- err }()
	Eventually(t, "a collection gave up behind the keep", func() bool {
		Check(t, commit(Hasty, Put(1000))) // which waits for neither
		_, err := boat.Collect(Hasty)
		return errors.Is(err, ErrUnreachable) || len(ahead) > 0
	})
	boat.MustCommit(Put(1001)) // by now the patch is waiting, and the last check fails if this outlasts it
	go func() { _, err := boat.Sync(ctx, SyncOptions{}); ahead <- err }()
	Eventually(t, "a sync queued behind it", func() bool { return boat.Core().Syncer.Progress.Load() != nil || len(ahead) > 0 })

	_, syncErr := boat.Sync(Hasty, SyncOptions{})
	_, collectErr := boat.Collect(Hasty)
	if !errors.Is(syncErr, ErrUnreachable) || !errors.Is(collectErr, ErrUnreachable) || len(ahead) > 0 {
		t.Errorf("%d calls ahead of them had to end before sync said %v, and gc %v", len(ahead), syncErr, collectErr)
	}
}

func TestACollectionWaitsForATopTreeAsLongAsItsCallerSays(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 2, 5)
	f.Load(20)
	f.AwaitAllCopies()
	keeper, behind := f.Stations[0], f.Stations[1]
	behind.Gate = nil // so that nothing but the collection fetches
	behind.Reopen(Options{})
	head := keeper.Core().WorkingStation().Head()
	segments := []prolly.Subtree{{Anchor: []byte("x"), Hash: chunk.Hash{1}, Count: 1, Kind: prolly.Leaf}}
	root := history.NewRoot(head.Bits, Must(prolly.EditTop(Patient, keeper.Core().Store, new(chunk.Memory), head.Top, segments)), head.Log)
	Check(t, keeper.Core().Store.Put(root.Chunk(), chunk.Chunk{}))
	var b chunk.Batch
	history.Names{Store: keeper.Core().Store}.AddRoot(&b, root.Hash)
	Check(t, keeper.Core().Store.Apply(&b))

	done := make(chan error)
	go func() { _, err := behind.Collect(Patient); done <- err }()
	select {
	case err := <-done:
		t.Fatalf("the collection did not wait: %v", err)
	case <-time.After(peers.FetchTimeout(behind.Core().Exchange) + 3*time.Second):
	}
	Must(prolly.EditTop(Patient, keeper.Core().Store, keeper.Core().Store, head.Top, segments))
	Check(t, <-done)
}

func TestAStationDoesNotSayWorkingWhileNothingMoves(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 8)
	boat := f.Join("boat")
	for _, s := range f.Stations {
		s.Core().Node.Handle(link.Method{Name: "vote"}, func(ctx context.Context, stream *link.Stream) error {
			_, _ = io.Copy(io.Discard, stream)
			<-ctx.Done()
			return ctx.Err()
		})
	}
	stream := Must(boat.Core().Node.Open(t.Context(), link.Target{ID: f.Stations[1].Core().Exchange.Self.ID()}, exchange.SyncMethod))
	defer stream.Close()
	Check(t, stream.Queue(exchange.Hello{Bases: []chunk.Hash{boat.Core().DB.Empty().Hash}}))
	Check(t, stream.CloseSend())
	// The call waits for a vote, until that times out.
	for n, handedOver := (exchange.Notice{}), false; n.Waiting == ""; handedOver = handedOver || n.HandedOver {
		n = exchange.Notice{}
		if Check(t, stream.Recv(&n)); handedOver && n.Working || n.Result != nil {
			t.Fatalf("the station said %+v", n)
		}
	}
}
