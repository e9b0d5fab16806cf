package atlas

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"tidewater/internal/chunk"
	"tidewater/internal/fetch"
	"tidewater/internal/history"
	"tidewater/internal/op"
)

// A lookout is a link that calls asked before each request.
type lookout struct {
	link
	asked func()
}

func (l lookout) Fetch(ctx context.Context, w fetch.Want, got func(chunk.Chunk)) error {
	l.asked()
	return l.link.Fetch(ctx, w, got)
}

func (l lookout) Runs(ctx context.Context, want []history.Stretch) ([]history.Info, error) {
	if l.asked(); l.offline.Load() {
		return nil, op.Unreachable("nobody is in reach")
	}
	return l.link.Runs(ctx, want)
}

// watchTurn fails the test if p asks anything of other peers while writes are locked out. It counts the requests.
func watchTurn(t *testing.T, p *peer) *atomic.Int64 {
	requests, alone := new(atomic.Int64), make(chan struct{}, 1)
	p.cfg.Network = lookout{link{p}, func() {
		requests.Add(1)
		alone <- struct{}{}
		defer func() { <-alone }()
		ended, cancel := context.WithCancel(ctx)
		cancel()
		if _, err := p.writeMu.Take(ended); errors.Is(err, context.Canceled) {
			t.Error("other peers were asked for something while no put could be made")
		} else {
			p.writeMu.Unlock()
		}
	}}
	p.restart()
	return requests
}

func TestASwapWaitsForOtherPeersOnceAndLetsPutsGoOn(t *testing.T) {
	station, boats := port(t, 1)
	giver, taker := boats[0], station.sea.add()
	station.commit(put("news", ""))
	check(t, taker.Advance(ctx, station.settle()))
	taker.offline.Store(true)
	const days = 12
	for day := range days {
		giver.restart() // as a new writer
		parent := history.Settled(giver.Head().Bases[0])
		must(giver.Commit(ctx, lines(patch(idOf(1), fmt.Sprintf(`"day":%d`, day))), &parent, ""))
	}
	requests := watchTurn(t, taker)
	swap(giver, taker)
	if carried := len(taker.Holdings().Carried); carried != days || requests.Load() != 1 {
		t.Errorf("%d of %d commits are carried, after %d requests in vain", carried, days, requests.Load())
	}
}
