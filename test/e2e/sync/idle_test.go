package sync_test

import (
	"context"
	"testing"
	"time"

	. "tidewater"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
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
	q := exchange.NewsRequest{Base: Must(db.Base(Patient, db.Head())), Roster: boat.Core().Rosters.Roster().Digest(), Kept: Must(db.Kept())}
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
