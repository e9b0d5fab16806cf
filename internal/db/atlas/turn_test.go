package atlas

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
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

func TestNoCommandFetchesRecordsWhileItLocksOutPuts(t *testing.T) {
	station, boats := port(t, 1)
	boat := boats[0]
	boat.offline.Store(false)
	old := boat.Head()
	requests := watchTurn(t, boat)
	fetches := func(what string, f func()) {
		before := requests.Load()
		if f(); requests.Load() == before {
			t.Errorf("%s fetched nothing, so this shows nothing", what)
		}
	}
	far := boat.farOff()
	fetches("a patch", func() { boat.commit(patch(far, `"x":1`)) })
	station.commit(patch(far, `"y":1`))
	fetches("a move of the base", func() { check(t, boat.Advance(ctx, station.settle())) })
	fetches("an import", func() { must(boat.Import(ctx, lines(doc(boat.farOff(), `"x":1`)), ImportOptions{Replace: true})) })
	fetches("a commit on an older root", func() { must(boat.Commit(ctx, lines(put(boat.farOff(), "")), &old, "")) })
	boat.offline.Store(true)
	agrees(t, boat, station, west)
}

func TestTheFirstBadLineIsNamedThoughItsRecordMustBeFetched(t *testing.T) {
	_, boats := port(t, 1)
	boats[0].offline.Store(false)
	_, err := boats[0].Commit(ctx, lines(patch("none", `"x":1`), remove(idOf(1)), patch(idOf(1), `"x":1`)), nil, "")
	if !errors.Is(err, op.ErrBadInput) || !strings.Contains(err.Error(), "line 1") {
		t.Errorf("the commit ended with: %v", err)
	}
}

func TestWhatIsCommittedOrSettledWhileAnImportFetchesStaysReadable(t *testing.T) {
	station, boats := port(t, 1)
	boat := boats[0]
	boat.offline.Store(false)
	far := boat.farOff()
	var meanwhile atomic.Pointer[func()]
	boat.cfg.Network = lookout{link{boat}, func() {
		if f := meanwhile.Swap(nil); f != nil {
			(*f)()
		}
	}}
	boat.restart()
	meanwhile.Store(new(func() {
		station.commit(patch(far, `"y":1`))
		check(t, boat.Advance(ctx, station.settle()))
		boat.commit(put("haul", `"decimalLongitude":1,"decimalLatitude":1`))
	}))
	must(boat.Import(ctx, lines(doc(far, `"decimalLongitude":1,"decimalLatitude":1`)), ImportOptions{Replace: true}))
	boat.offline.Store(true)
	agrees(t, boat, station, west)
	if got := must(boat.ask(boat.Head(), Query{Filter: west})); got["haul"] == "" || !strings.Contains(got[far], `"y":1`) {
		t.Errorf("the records are %q and %q", got["haul"], got[far])
	}
}

func TestACommitOnACollectedRootReadsItsCommitsWhilePutsGoOn(t *testing.T) {
	station, boats := port(t, 1)
	boat, old := boats[0], station.Head().Bases[0]
	boat.offline.Store(false)
	station.commit(put(idOf(1), `"n":2`), put("new", ""))
	check(t, boat.Advance(ctx, station.settle()))
	for _, p := range []*peer{station, boat} {
		must(p.Expire(ctx, -time.Hour, nil))
		must(p.Collect(ctx, Policy{Grace: -time.Hour, CacheBytes: 1 << 30}))
	}
	watchTurn(t, boat)
	if _, err := boat.CommitOn(ctx, lines(patch("new", `"x":1`)), old.String(), ""); !errors.Is(err, op.ErrBadInput) {
		t.Errorf("a patch of a later record gives %v", err)
	}
	must(boat.CommitOn(ctx, lines(patch(idOf(1), `"x":1`)), old.String(), ""))
}

func TestAtSeaASecondCommitOnAnOlderRootAsksNobodyWhileItLocksOutPuts(t *testing.T) {
	sea := newSea(t, 4)
	station, boat := sea.add(), sea.add()
	empty := station.Head()
	station.commit(put("a", `"n":0`))
	must(station.Commit(ctx, lines(put("beside", "")), &empty, ""))
	old := must(station.Resolve(ctx, "")).Hash.String()
	station.commit(put("c", ""))
	check(t, boat.Advance(ctx, station.settle()))
	must(boat.CommitOn(ctx, lines(put("a", `"n":1`)), old, ""))
	boat.all(boat.Head())
	boat.offline.Store(true)
	watchTurn(t, boat)
	must(boat.CommitOn(ctx, lines(put("c", `"n":2`)), old, ""))
}

func TestARepairFetchesTheRecordsOfLaterPatchesWhilePutsGoOn(t *testing.T) {
	for _, atSea := range []bool{false, true} {
		_, boats := port(t, 1)
		boat := boats[0]
		id := boat.farOff()
		lost := boat.lastRun(boat.commit(put(id, "")))
		boat.commit(patch(id, `"n":1`))
		check(t, boat.Seal())
		boat.loseBlocks(lost)
		boat.offline.Store(atSea)
		watchTurn(t, boat)
		check(t, boat.Salvage(ctx, noAnswer))
		if setApart := len(boat.Holdings().Carried) > 0; setApart != atSea {
			t.Errorf("at sea (%t), the patch is set apart: %t", atSea, setApart)
		}
	}
}
