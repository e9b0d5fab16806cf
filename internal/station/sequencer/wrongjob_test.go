package sequencer_test

import (
	"strings"
	"testing"

	"tidewater/internal/station/epoch"
	"tidewater/internal/station/scenario"
)

func TestAStationThatFindsItsOwnSegmentWrongIsPassedOver(t *testing.T) {
	for kind, want := range map[epoch.FailureKind]int{epoch.Broken: 0, epoch.Wrong: 1} {
		w := newWorld(new(scenario.Script))
		w.Do(strings.Fields("offer b 1"))
		first := w.orders["E1documents"]
		w.report(first, epoch.Report{Failure: &epoch.Failure{Kind: kind, Why: "an entry is missing"}})
		w.carryOut()
		if list := w.sequencer.ListPassedOver(); len(list) != want || want > 0 && list[0].Station != first.To {
			t.Errorf("after a failure of kind %d at %s, these are passed over: %v", kind, first.To, list)
		}
		if again := w.orders["E1documents"]; again.To == first.To {
			t.Errorf("after a failure of kind %d, no other station was given the job", kind)
		}
	}
}
