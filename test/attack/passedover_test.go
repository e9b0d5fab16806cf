package attack

import (
	"errors"
	"testing"

	"tidewater/internal/model/history"
	"tidewater/internal/station/epoch"
)

// The edits of such a station's calls are sorted again, and a lane would wait while one station after another looked for them.
func TestAStationThatIsPassedOverGetsNoEpochForRunsThatNobodyHas(t *testing.T) {
	f := newFleet(t, 2)
	r := f.enlist()
	s := must(r.attach(t.Context()))
	check(t, s.Send(epoch.Up{Disk: new("it says that its disk is full")}))
	unknown, relayed := r.start(r.empty, "unknown"), r.start(r.empty, "relayed")
	large := r.start(r.empty, "large")
	unknown.Hash[0]++
	large.Hash[0]++
	small := epoch.Up{Offer: &epoch.Offer{Call: 1, Runs: []history.Info{unknown.Info}}}
	check(t, errors.Join(s.Send(small), s.Send(heldOffer(2, large))))
	for range 2 {
		if down := outcome(t, s, failing(s, epoch.Broken)); down.Returned == nil {
			t.Fatalf("the offer was answered: %+v", down.Answer)
		}
	}
	for _, family := range must(f.stations[0].Metrics().Gather()) {
		if family.GetName() == "tidewater_round_failures_total" && family.Metric[0].GetCounter().GetValue() > 0 {
			t.Error("an epoch was cut for runs that nobody has")
		}
	}
	r.relayChunks(relayed)
	for call := uint64(3); ; call++ {
		check(t, s.Send(epoch.Up{Offer: &epoch.Offer{Call: call, Runs: []history.Info{relayed.Info}}}))
		if outcome(t, s, failing(s, epoch.Broken)).Answer != nil {
			return
		} else if call == 10 {
			t.Fatal("its runs that others have don't settle")
		}
	}
}
