package exchange

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/net/link"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// answerLate has a station answer its first walk only once it has been asked again, and no other walk.
// It is slower than any limit after which the asker would give a request up and make another.
func answerLate(x *Exchange) {
	var asked atomic.Int64
	again := make(chan struct{})
	x.Node.Handle(walkMethod, func(ctx context.Context, s *link.Stream) error {
		switch asked.Add(1) {
		case 1:
			select {
			case <-again:
				return x.server.serveWalk(ctx, s)
			case <-ctx.Done():
			}
		case 2:
			close(again)
		}
		<-ctx.Done()
		return ctx.Err()
	})
}

func neverAnswer(x *Exchange, m link.Method) {
	x.Node.Handle(m, func(ctx context.Context, _ *link.Stream) error {
		<-ctx.Done()
		return ctx.Err()
	})
}

func TestAStationWaitsForHoldersThatAreSlow(t *testing.T) {
	sh := newShore(t, 4, 1, 200, 100)
	asker := sh.strangers()[0]
	for _, id := range sh.rosters.Roster().Custodians(sh.segments[0].Anchor) {
		answerLate(sh.station(id))
	}
	want := fetch.Want{From: sh.segments, Select: documents}
	if err := asker.Fetch(patient, want, nil); err != nil {
		t.Fatal(err)
	}
	if err := (fetch.Reader{Store: asker.Store}).Ensure(patient, want); err != nil {
		t.Error(err)
	}
}

func TestABoatWaitsForAStationThatIsSlow(t *testing.T) {
	sh := newShore(t, 1, 1, 200, 100)
	answerLate(sh.stations[0])
	if _, err := chunk.GetOne(patient, sh.boatAt(sh.stations[0]).reader(), sh.top); err != nil {
		t.Fatal(err)
	}
}

func TestAFetchSaysWhetherHoldersDeniedOrHaveNotAnswered(t *testing.T) {
	sh := newShore(t, 4, 1, 1, 1)
	station, segment := sh.strangers()[0], sh.segments[0]
	boat, brief := sh.boatAt(station), op.WithTimeout(context.Background(), 4*time.Second)
	says := func(h chunk.Hash, want, not string) {
		var wg sync.WaitGroup
		for _, ask := range []func() error{
			func() error { return station.Fetch(brief, fetch.Chunks(segment.Anchor, h), nil) },
			func() error { return boat.Fetch(brief, fetch.Chunks(segment.Anchor, h), nil) },
			func() error { _, err := station.Runs(brief, []history.Stretch{{From: 1, To: 7}}); return err },
		} {
			wg.Go(func() {
				if err := ask(); !errors.Is(err, op.ErrUnreachable) || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), not) {
					t.Errorf("%v does not say %q", err, want)
				}
			})
		}
		wg.Wait()
	}
	const denied, late = "no peer in reach has", "has not answered yet"
	for _, x := range sh.stations {
		x.library = roots{}
	}
	says(chunk.Hash{1}, denied, late)
	for _, id := range sh.rosters.Roster().Custodians(segment.Anchor) {
		neverAnswer(sh.station(id), walkMethod)
		neverAnswer(sh.station(id), runsMethod)
	}
	says(segment.Hash, late, denied)
}

func TestANodeThatASlowRequestAndItsSuccessorBothBringIsPassedOnOnce(t *testing.T) {
	sh := newShore(t, 2, 400, 1, 1)
	holder, asker := sh.stations[0], sh.stations[1]
	lost := must(chunk.Open(t.TempDir(), chunk.Options{Small: true}))
	defer lost.Close()
	top := must(prolly.EditTop(patient, lost, lost, chunk.Hash{}, sh.segments[1:]))
	if err := holder.Store.Put(must(chunk.GetOne(patient, lost, top)), chunk.Chunk{}); err != nil {
		t.Fatal(err)
	}
	// The first request is answered once a second has been made, and the second once that answer is in.
	var asked, came atomic.Int64
	again, in := make(chan struct{}), make(chan struct{})
	ctx, cancel := context.WithCancel(patient)
	defer cancel()
	holder.Node.Handle(walkMethod, func(request context.Context, s *link.Stream) error {
		turn := in
		switch n := asked.Add(1); {
		case n == 1:
			turn = again
		case n == 2:
			close(again)
		case came.Load() > 0 && n > 4:
			cancel()
		}
		select {
		case <-turn:
		case <-request.Done():
		}
		return holder.server.serveWalk(request, s)
	})
	_ = asker.Fetch(ctx, fetch.Want{From: history.Tree(top), Select: documents}, func(c chunk.Chunk) {
		if c.Hash == top && came.Add(1) == 1 {
			close(in)
		}
	})
	if came.Load() != 1 {
		t.Errorf("the top node was passed on %d times", came.Load())
	}
}

func TestAStationDoesNotBlameASourceForItsOwnDelay(t *testing.T) {
	sh := newShore(t, 4, 1, 200, 100)
	asker := sh.strangers()[0]
	var before int64
	delay := sync.OnceFunc(func() {
		before = asker.Node.Requests(walkMethod.Name)
		time.Sleep(2 * custodianStall)
	})
	asker.Pacer.Store(new(func(context.Context) func() { return delay }))
	if err := asker.Fetch(patient, fetch.Want{From: sh.segments, Upkeep: true}, nil); err != nil {
		t.Fatal(err)
	}
	if more := asker.Node.Requests(walkMethod.Name) - before; more > 0 {
		t.Errorf("it made %d more requests once nodes had begun to come", more)
	}
}
