package attack

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
)

// neverAnswer takes a method's requests and says nothing, while the connection stays alive. It counts them.
func (r *rogue) neverAnswer(m link.Method, asked *atomic.Int32) {
	r.Node.Handle(m, func(ctx context.Context, s *link.Stream) error {
		asked.Add(1)
		_ = swallow(ctx, s)
		<-ctx.Done()
		return nil
	})
}

func TestACallGoesOnElsewhereIfAStationTakesItAndSaysNothing(t *testing.T) {
	f := newFleet(t, 2)
	r := f.enlist()
	var asked atomic.Int32
	r.neverAnswer(exchange.SyncMethod, &asked)
	listed, _ := r.Rosters.Roster().Station(r.Self.ID())
	boat := f.join("boat")
	boat.put("mine")
	result, err := boat.Sync(patient, tidewater.SyncOptions{Peer: listed.Addr})
	if err != nil || !result.Settled || asked.Load() == 0 {
		t.Fatalf("the call ended with %+v, %v; the rogue was asked %d times", result, err, asked.Load())
	}
}

func TestAHandOverGoesToAStandInIfTheCustodiansTakeItAndSayNothing(t *testing.T) {
	f := newFleet(t, 2)
	var asked atomic.Int32
	silent := []*rogue{f.enlist(), f.enlist()}
	for _, r := range silent {
		r.neverAnswer(link.Method{Name: "relay", MaxConcurrent: 1024, Idle: link.Forever}, &asked)
	}
	roster, boat := silent[1].Rosters.Roster(), f.rogue("boat")
	isStandIn := func(id member.ID) bool { entry, _ := roster.Station(id); return entry.Addr == f.stations[1].addr }
	// The station passes over a custodian that has just failed at something else, so it may take more than one call.
	eventually(t, "both custodians were given the commit", func() bool {
		run := boat.start(boat.empty, "mine")
		for slices.ContainsFunc(roster.Custodians(run.Key()), isStandIn) {
			run = boat.start(boat.empty, "mine")
		}
		asked.Store(0)
		_, err := boat.upload(f.stations[0], boat.empty, run)(func(n exchange.Notice) bool { return n.HandedOver })
		check(t, err)
		return asked.Load() >= 2
	})
}

// wantTimeout checks that a boat stays with a station that takes seven seconds to begin its call, and meanwhile calls tick.
func wantTimeout(f *fleet, commits int, tick func(*link.Stream, int)) {
	r := f.enlist()
	var waited atomic.Bool
	r.Node.Handle(exchange.SyncMethod, func(ctx context.Context, s *link.Stream) error {
		for i := 0; i < 140 && op.Sleep(ctx, 50*time.Millisecond) == nil; i++ {
			tick(s, i)
		}
		waited.Store(ctx.Err() == nil)
		return op.BadInput("the test is over")
	})
	listed, _ := r.Rosters.Roster().Station(r.Self.ID())
	boat := f.join("boat")
	base := must(boat.Status(patient)).Root
	for i := range commits {
		must(boat.Commit(patient, strings.NewReader(putLine(fmt.Sprint(i))), tidewater.CommitOptions{Parent: base}))
	}
	if _, err := boat.Sync(patient, tidewater.SyncOptions{Peer: listed.Addr}); !waited.Load() {
		f.t.Errorf("the boat left the station, and its call ended with %v", err)
	}
}

// On a link of 9.6 kbit/s, a list of 100 runs takes that long to arrive.
func TestAStationIsGivenTimeToHearALongListOfRuns(t *testing.T) {
	wantTimeout(newFleet(t, 2), 30, func(*link.Stream, int) {})
}

func TestAStationIsNotLeftWhileItsFirstNoticeArrives(t *testing.T) {
	wantTimeout(newFleet(t, 2), 1, func(s *link.Stream, i int) {
		piece := make([]byte, 200)
		if i == 0 {
			binary.BigEndian.PutUint32(piece, 30_000)
		}
		_, _ = s.Write(piece)
		_ = s.Flush()
	})
}
