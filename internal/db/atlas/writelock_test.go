package atlas_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/base/op"
	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/gc"
	"tidewater/internal/db/importer"
	"tidewater/internal/db/recovery"
	"tidewater/internal/db/view"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// A lookout is a link that calls asked before each request.
type lookout struct {
	Link
	asked func()
}

func (l lookout) Fetch(ctx context.Context, w fetch.Want, got func(chunk.Chunk)) error {
	l.asked()
	return l.Link.Fetch(ctx, w, got)
}

func (l lookout) Runs(ctx context.Context, want []history.Stretch) ([]history.Info, error) {
	if l.asked(); l.Offline.Load() {
		return nil, op.Unreachable("nobody is in reach")
	}
	return l.Link.Runs(ctx, want)
}

// watchTurn fails the test if p asks anything of other peers while writes are locked out. It counts the requests.
func watchTurn(t *testing.T, p *Peer) *atomic.Int64 {
	requests, alone := new(atomic.Int64), make(chan struct{}, 1)
	p.Cfg.Network = lookout{Link{Peer: p}, func() {
		requests.Add(1)
		alone <- struct{}{}
		defer func() { <-alone }()
		ended, cancel := context.WithCancel(ctx)
		cancel()
		if _, err := p.Inside().WriteMu().Take(ended); errors.Is(err, context.Canceled) {
			t.Error("other peers were asked for something while no put could be made")
		} else {
			p.Inside().WriteMu().Unlock()
		}
	}}
	p.Restart()
	return requests
}

func TestASwapWaitsForOtherPeersOnceAndLetsPutsGoOn(t *testing.T) {
	station, boats := Port(t, 1)
	giver, taker := boats[0], station.Sea.Add()
	station.CommitLines(Put("news", ""))
	Check(t, taker.Keeper.Advance(ctx, station.Settle()))
	taker.Offline.Store(true)
	const days = 12
	for day := range days {
		giver.Restart() // as a new writer
		parent := history.Settled(giver.Head().Bases[0])
		Must(giver.Commit(ctx, Lines(Patch(IDOf(1), fmt.Sprintf(`"day":%d`, day))), &parent, ""))
	}
	requests := watchTurn(t, taker)
	Swap(giver, taker)
	if carried := len(taker.Commits.Holdings().Carried); carried != days || requests.Load() != 1 {
		t.Errorf("%d of %d commits are carried, after %d requests in vain", carried, days, requests.Load())
	}
}

func TestNoCommandFetchesRecordsWhileItLocksOutPuts(t *testing.T) {
	station, boats := Port(t, 1)
	boat := boats[0]
	boat.Offline.Store(false)
	old := boat.Head()
	requests := watchTurn(t, boat)
	fetches := func(what string, f func()) {
		before := requests.Load()
		if f(); requests.Load() == before {
			t.Errorf("%s fetched nothing, so this shows nothing", what)
		}
	}
	far := boat.FarOff()
	fetches("a patch", func() { boat.CommitLines(Patch(far, `"x":1`)) })
	station.CommitLines(Patch(far, `"y":1`))
	fetches("a move of the base", func() { Check(t, boat.Keeper.Advance(ctx, station.Settle())) })
	fetches("an import", func() {
		Must(importer.New(boat.DB).Import(ctx, Lines(Doc(boat.FarOff(), `"x":1`)), importer.Options{Replace: true}))
	})
	fetches("a commit on an older root", func() { Must(boat.Commit(ctx, Lines(Put(boat.FarOff(), "")), &old, "")) })
	boat.Offline.Store(true)
	Agrees(t, boat, station, West)
}

func TestTheFirstBadLineIsNamedThoughItsRecordMustBeFetched(t *testing.T) {
	_, boats := Port(t, 1)
	boats[0].Offline.Store(false)
	_, err := boats[0].Commit(ctx, Lines(Patch("none", `"x":1`), Remove(IDOf(1)), Patch(IDOf(1), `"x":1`)), nil, "")
	if !errors.Is(err, op.ErrBadInput) || !strings.Contains(err.Error(), "line 1") {
		t.Errorf("the commit ended with: %v", err)
	}
}

func TestWhatIsCommittedOrSettledWhileAnImportFetchesStaysReadable(t *testing.T) {
	station, boats := Port(t, 1)
	boat := boats[0]
	boat.Offline.Store(false)
	far := boat.FarOff()
	var meanwhile atomic.Pointer[func()]
	boat.Cfg.Network = lookout{Link{Peer: boat}, func() {
		if f := meanwhile.Swap(nil); f != nil {
			(*f)()
		}
	}}
	boat.Restart()
	meanwhile.Store(new(func() {
		station.CommitLines(Patch(far, `"y":1`))
		Check(t, boat.Keeper.Advance(ctx, station.Settle()))
		boat.CommitLines(Put("haul", `"decimalLongitude":1,"decimalLatitude":1`))
	}))
	Must(importer.New(boat.DB).Import(ctx, Lines(Doc(far, `"decimalLongitude":1,"decimalLatitude":1`)), importer.Options{Replace: true}))
	boat.Offline.Store(true)
	Agrees(t, boat, station, West)
	if got := Must(boat.Ask(boat.Head(), view.Query{Filter: West})); got["haul"] == "" || !strings.Contains(got[far], `"y":1`) {
		t.Errorf("the records are %q and %q", got["haul"], got[far])
	}
}

func TestACommitOnACollectedRootReadsItsCommitsWhilePutsGoOn(t *testing.T) {
	station, boats := Port(t, 1)
	boat, old := boats[0], station.Head().Bases[0]
	boat.Offline.Store(false)
	station.CommitLines(Put(IDOf(1), `"n":2`), Put("new", ""))
	Check(t, boat.Keeper.Advance(ctx, station.Settle()))
	for _, p := range []*Peer{station, boat} {
		Must(gc.Expire(ctx, p.DB, -time.Hour, nil))
		Must(gc.Collect(ctx, p.DB, gc.Policy{Grace: -time.Hour, CacheBytes: 1 << 30}))
	}
	watchTurn(t, boat)
	if _, err := boat.CommitOn(ctx, Lines(Patch("new", `"x":1`)), old.String(), ""); !errors.Is(err, op.ErrBadInput) {
		t.Errorf("a patch of a later record gives %v", err)
	}
	Must(boat.CommitOn(ctx, Lines(Patch(IDOf(1), `"x":1`)), old.String(), ""))
}

func TestAtSeaASecondCommitOnAnOlderRootAsksNobodyWhileItLocksOutPuts(t *testing.T) {
	sea := NewSea(t, 4)
	station, boat := sea.Add(), sea.Add()
	empty := station.Head()
	station.CommitLines(Put("a", `"n":0`))
	Must(station.Commit(ctx, Lines(Put("beside", "")), &empty, ""))
	old := Must(station.Roots.Resolve(ctx, "")).Hash.String()
	station.CommitLines(Put("c", ""))
	Check(t, boat.Keeper.Advance(ctx, station.Settle()))
	Must(boat.CommitOn(ctx, Lines(Put("a", `"n":1`)), old, ""))
	boat.All(boat.Head())
	boat.Offline.Store(true)
	watchTurn(t, boat)
	Must(boat.CommitOn(ctx, Lines(Put("c", `"n":2`)), old, ""))
}

func TestARepairFetchesTheRecordsOfLaterPatchesWhilePutsGoOn(t *testing.T) {
	for _, atSea := range []bool{false, true} {
		_, boats := Port(t, 1)
		boat := boats[0]
		id := boat.FarOff()
		lost := boat.LastRun(boat.CommitLines(Put(id, "")))
		boat.CommitLines(Patch(id, `"n":1`))
		Check(t, boat.Commits.Seal())
		boat.LoseBlocks(lost)
		boat.Offline.Store(atSea)
		watchTurn(t, boat)
		if err := recovery.Repair(ctx, boat.DB, recovery.RepairOptions{}); errors.Is(err, op.ErrUnreachable) != atSea || err != nil && !atSea {
			t.Errorf("at sea (%t), repair gives %v", atSea, err)
		}
	}
}
