package sync_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	. "tidewater"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/peer"
	. "tidewater/test/harness"
)

func putAt(id, longitude string) string {
	return `{"op":"put","doc":{"occurrenceID":"` + id + `","decimalLatitude":5,"decimalLongitude":` + longitude + `}}`
}

var idleArea = Filter{BBox: "0,0,10,10"}

func TestNewsIsOfKeptRecords(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 8)
	f.Load(200)
	station, boat := f.Stations[0], f.Join("boat")
	Must(boat.Keep(Patient, idleArea))
	db := boat.Core().DB
	q := exchange.NewsRequest{Base: Must(db.Base(Patient, db.Head())), Roster: boat.Core().Rosters.Roster().Digest(), Kept: Must(db.Views.Kept())}
	hasNews := func(ctx context.Context, edit string) bool {
		station.MustCommit(edit)
		station.MustSync()
		news, _ := link.Call[exchange.NewsRequest, bool](ctx, boat.Core().Node, link.Target{ID: station.Core().Self.ID()}, exchange.NewsMethod, q)
		return news
	}
	aWhile, cancel := context.WithTimeout(Patient, 3*time.Second)
	defer cancel()
	if hasNews(aWhile, putAt("beside", "10.5")) {
		t.Error("a record beside the kept area is news")
	}
	if !hasNews(Patient, putAt("within", "9.5")) {
		t.Error("a record in the kept area is no news")
	}
}

func TestAnIdleBoatSyncs(t *testing.T) {
	t.Parallel()
	for name, act := range map[string]func(station, boat, other *TestPeer){
		"for news": func(station, _, _ *TestPeer) { station.MustCommit(putAt("a", "5")); station.MustSync() },
		"to write": func(_, boat, _ *TestPeer) { boat.MustCommit(putAt("a", "50")) },
		"to read": func(station, boat, _ *TestPeer) {
			station.MustCommit(putAt("a", "50"))
			station.MustSync()
			boat.Has("a")
		},
		"after a swap": func(_, boat, other *TestPeer) {
			other.MustCommit(putAt("a", "50"))
			other.SyncWith(boat.Addr())
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := NewFleet(t, 1, 8)
			boat, other := f.Join("boat"), f.Join("boat")
			Must(boat.Keep(Patient, idleArea))
			Eventually(t, "the boat was idle", boat.MustServe(ServeOptions{}).Core().IsIdle)
			before := boat.Core().DB.Head()
			act(f.Stations[0], boat, other)
			Eventually(t, "the boat synced", func() bool { return boat.Core().DB.Head().Bases[0] != before.Bases[0] })
		})
	}
}

func TestEveryUseOfAnIdleBoatWaitsForItsSync(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 8)
	station, boat := f.Stations[0], f.Join("boat")
	Eventually(t, "the boat was idle", boat.MustServe(ServeOptions{}).Core().IsIdle)
	boat.Core().Note("synced", time.Now().Add(-time.Hour).UnixMilli())
	station.MustCommit(putAt("a", "50"))
	newest := station.MustSync().Root
	station.Gate.Paused.Lock() // so that the uses come while the sync is under way
	time.AfterFunc(peer.ProbeTimeout/4, station.Gate.Paused.Unlock)
	var uses sync.WaitGroup
	defer uses.Wait()
	woken := time.Now()
	for name, use := range map[string]func(){
		"status":      func() { Must(boat.Status(Patient)) },
		"a put":       func() { boat.MustCommit(putAt("b", "50")) },
		"a later get": func() { time.Sleep(peer.ProbeTimeout / 8); boat.Has("a") },
	} {
		uses.Go(func() {
			if use(); boat.Core().DB.Head().Bases[0].String() != newest && time.Since(woken) < peer.ProbeTimeout {
				t.Errorf("%s has used a head of an hour ago, without waiting for the next", name)
			}
		})
	}
}

func TestAManualBoatOutlivesASilentBreak(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 8)
	station, manual := f.Stations[0], ServeOptions{ManualSync: true}
	writer, asked, idle := f.Join("boat").MustServe(manual), f.Join("boat").MustServe(manual), f.Join("boat").MustServe(manual)
	pending := writer.MustCommit(putAt("a", "50"))
	Eventually(t, "the boats attended", func() bool { return len(station.Core().Node.Attending()) == 3 })
	Eventually(t, "their links were quiet", func() bool {
		return !slices.ContainsFunc([]*TestPeer{writer, asked, idle}, func(boat *TestPeer) bool {
			return boat.Core().Node.ShoreHeardSince(time.Now().Add(-5 * time.Second))
		})
	})
	station.Gate.Forget()
	broken := time.Now()
	Eventually(t, "status mended the link", func() bool {
		idle.Metric(t, "tidewater_online")
		return Must(asked.Status(Patient)).Online && asked.Core().Node.ShoreHeardSince(broken)
	})
	Eventually(t, "the station found the pending commit", func() bool {
		_, err := station.Get(AWhile, "a", pending)
		return err == nil
	})
	if idle.Core().Node.ShoreHeardSince(broken) {
		t.Error("a boat with nothing to hand over has used its link, though only its metrics were read")
	}
}
