package exchange

import (
	"context"
	"errors"
	"maps"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// besideASlowBoat returns a station, and a boat that attends another and takes 3 s over every answer. Only it has the subtree.
func besideASlowBoat(t *testing.T) (asker *Exchange, run history.Info, only prolly.Subtree) {
	sh := newShore(t, 2, 1, 1, 1)
	asker, host, boat := sh.stations[0], sh.stations[1], sh.join(member.Boat)
	run = history.Info{First: 1, Parent: history.Settled(chunk.Hash{2})}
	run.Append(history.Commit{}, chunk.Hash{3})
	asker.library, host.library, boat.library = noRuns{}, noRuns{}, oneRun{roots{{Hash: chunk.Hash{1}}}, run}
	change := prolly.Change{Key: []byte("d1"), Value: []byte("aboard")}
	only = must(prolly.BuildSegment(patient, boat.Store, boat.Store, prolly.Span{Lo: []byte("d"), Hi: []byte("e")}, nil, prolly.Changes([]prolly.Change{change})))
	answerSlowly(boat, locateMethod, boat.server.serveLocate)
	answerSlowly(boat, runsMethod, boat.server.serveRuns)
	answerSlowly(boat, seekMethod, boat.server.serveSeek)
	boat.Node.Handle(walkMethod, func(ctx context.Context, s *link.Stream) error {
		return errors.Join(op.Sleep(ctx, 3*time.Second), boat.server.serveWalk(ctx, s))
	})
	go boat.Node.Attend(t.Context(), host.Self.ID())
	eventually(t, "the boat attended", func() bool { return len(host.Node.Attending()) == 1 })
	return asker, run, only
}

func answerSlowly[Req, Resp any](x *Exchange, m link.Method, serve func(context.Context, member.Member, Req) (Resp, error)) {
	link.HandleCall(x.Node, m, func(ctx context.Context, from member.Member, req Req) (Resp, error) {
		_ = op.Sleep(ctx, 3*time.Second)
		return serve(ctx, from, req)
	})
}

type noRuns struct{ roots }

func (noRuns) HeldRuns([]history.Stretch) ([]history.Info, error) { return nil, nil }

func TestTheLastCopyIsFoundOnABoatThatIsSlowToAnswer(t *testing.T) {
	asker, run, only := besideASlowBoat(t)
	var wg sync.WaitGroup
	var errs [3]error
	wg.Go(func() { _, errs[0] = asker.Locate(patient, chunk.Hash{1}.String()) })
	wg.Go(func() { _, errs[1] = asker.Runs(patient, []history.Stretch{{Writer: run.Writer, From: 1, To: 1}}) })
	wg.Go(func() {
		errs[2] = asker.Fetch(patient, fetch.Want{From: []prolly.Subtree{only}, Select: documents}, nil)
	})
	if wg.Wait(); errors.Join(errs[:]...) != nil {
		t.Error(errs)
	}
}

func TestABestEffortReadIsNotGivenUpWhileABoatIsStillToAnswer(t *testing.T) {
	asker, _, only := besideASlowBoat(t)
	if err := asker.Fetch(fetch.AsBestEffort(patient, errors.New("gone")), fetch.Want{From: []prolly.Subtree{only}, Select: documents}, nil); err != nil {
		t.Error(err)
	}
}

func TestTheWaitForAStationStaysLostIfOnlyABoatKnowsTheRoot(t *testing.T) {
	sh := newShore(t, 1, 1, 1, 1)
	link.HandleCall(sh.stations[0].Node, locateMethod, func(ctx context.Context, _ member.Member, _ locateRequest) ([]history.Named, error) {
		return nil, op.Sleep(ctx, 1500*time.Millisecond)
	})
	boat, other, l := sh.join(member.Boat), sh.join(member.Boat), must(net.Listen("tcp", "127.0.0.1:0"))
	other.library = roots{{Hash: chunk.Hash{1}}}
	go other.Node.Serve(l)
	boat.Meet(link.Target{ID: other.Self.ID(), Addr: l.Addr().String()})
	ctx := op.Begin(patient)
	if _, err := boat.Locate(ctx, chunk.Hash{1}.String()); err != nil || op.Timeout(ctx) > op.Timeout(patient)-time.Second {
		t.Errorf("%v are left after %v", op.Timeout(ctx), err)
	}
}

func TestABoatAtSeaDoesNotWaitForAStationInEveryRequest(t *testing.T) {
	sh := newShore(t, 1, 1, 1, 1)
	silent := must(net.Listen("tcp", "127.0.0.1:0")) // which never accepts
	defer silent.Close()
	sh.stations[0].Node.Close()
	must(sh.rosters.Merge(must(sh.rosters.Roster().WithStation(sh.stations[0].Self, silent.Addr().String(), "", time.Now().Add(time.Minute)))))
	boat, other := sh.join(member.Boat), link.Target{ID: sh.join(member.Boat).Self.ID()}
	boat.Meet(other)
	request := func(ctx context.Context) (answered bool) {
		_, _ = boat.viaStation(ctx, func(ctx context.Context, to link.Target, _ bool) (bool, error) {
			answered = to == other && ctx.Err() == nil
			return true, nil
		})
		return answered
	}
	request(t.Context())
	briefly, cancel := context.WithTimeout(t.Context(), dialTimeout-100*time.Millisecond)
	defer cancel()
	if !request(briefly) {
		t.Error("the second request waited for a station too")
	}
}

func TestABestEffortReadOutlastsAStationThatOnlyRanOutOfTime(t *testing.T) {
	sh := newShore(t, 1, 1, 1, 1)
	station, late := sh.stations[0], notAnswered("it", []link.Target{{Addr: "a boat"}})
	var walked, counted atomic.Bool
	station.Node.Handle(walkMethod, func(ctx context.Context, s *link.Stream) error {
		if !walked.Swap(true) {
			return late
		}
		return station.server.serveWalk(ctx, s)
	})
	link.HandleCall(station.Node, estimateMethod, func(ctx context.Context, from member.Member, req estimateRequest) ([]fetch.Extent, error) {
		if !counted.Swap(true) {
			return nil, late
		}
		return station.serveEstimate(ctx, from, req)
	})
	ctx, boat := fetch.AsBestEffort(patient, errors.New("gone")), sh.boatAt(station)
	if _, err := boat.Estimate(ctx, sh.top, []index.Selection{documents}); err != nil {
		t.Error("its plan:", err)
	}
	if err := boat.Fetch(ctx, fetch.Want{From: history.Tree(sh.top), Select: documents}, nil); err != nil || !walked.Load() {
		t.Error("its fetch:", err)
	}
}

func TestALargeAnswerOfASlowBoatIsNotKept(t *testing.T) {
	sh := newShore(t, 1, 1, 1, 1)
	station, boat := sh.stations[0], sh.join(member.Boat)
	link.HandleCall(boat.Node, locateMethod, func(ctx context.Context, _ member.Member, req locateRequest) ([]byte, error) {
		if len(openQuestions(station)) == 0 {
			<-ctx.Done()
		}
		return make([]byte, 2*maxSlowAnswer), nil
	})
	go boat.Node.Attend(t.Context(), station.Self.ID())
	eventually(t, "the boat attended", func() bool { return len(station.Node.Attending()) == 1 })
	askAllAndSlowBoats(patient, station, targets(station.Node.Attending()), locateMethod, locateRequest{}, slowBoat, func(link.Target, []byte) bool { return false })
	eventually(t, "the question was closed", func() bool {
		for range station.slowBoats.answers.Range {
			t.Fatal("the answer is kept")
		}
		return len(openQuestions(station)) == 0
	})
}

func openQuestions(x *Exchange) map[link.Target][]chunk.Hash {
	x.slowBoats.mu.Lock()
	defer x.slowBoats.mu.Unlock()
	return maps.Clone(x.slowBoats.open)
}
