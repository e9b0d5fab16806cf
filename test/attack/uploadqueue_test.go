package attack

import (
	"slices"
	"strings"
	"testing"

	"tidewater"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/test/harness"
)

func TestHeavyUploadsThatNeverComeDelayAnotherOnlyBriefly(t *testing.T) {
	f := newFleet(t, 1)
	station, boat := f.stations[0], f.join("boat")
	must(boat.Commit(patient, strings.NewReader(harness.Photo(1, 400<<10)+"\n"+harness.Photo(2, 400<<10)), tidewater.CommitOptions{}))
	var rogues []*rogue
	for range 10 {
		rogues = append(rogues, f.rogue("boat"))
	}
	var calls []*link.Stream
	for _, r := range slices.Repeat(rogues, exchange.SyncMethod.MaxConcurrent) {
		s := must(r.Node.Open(t.Context(), station.target(), exchange.SyncMethod))
		check(t, s.Send(exchange.Hello{Bases: r.empty.Bases, Runs: []exchange.Listed{{Tip: never()}}, Heavy: true}))
		calls = append(calls, s)
	}
	station.holds(boat.sync(station).Root, harness.IDOf(1), harness.IDOf(2))
	queued := false
	for _, s := range calls {
		for n := (exchange.Notice{}); n.Held == nil; queued = queued || n.Place > 0 {
			check(t, s.Recv(&n))
		}
	}
	if !queued {
		t.Error("40 heavy uploads began at once")
	}
}
