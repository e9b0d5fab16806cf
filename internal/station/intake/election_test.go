package intake

import (
	"testing"
	"time"

	"tidewater/internal/station/epoch"
)

// A benched station claims the lead if its own streams to all others fail, as they can on a thin link.
func TestElection_PutsAFitStationBeforeABenchedSequencer(t *testing.T) {
	fleet := manyStations{{1}, {2}, {3}, {4}, {5}}
	benched, next := fleet[0], fleet[1]
	in := New(next, new(epoch.Outbox))
	in.SetRoster(fleet)
	for now := epoch.Time(0); now < time.Minute; now += time.Second {
		for _, id := range fleet {
			in.Heard(now, id, epoch.Heartbeat{Sequencer: benched, Unfit: id == benched})
		}
		in.Elect(now, idle{})
	}
	if in.Sequencer() == benched || !in.Leading() {
		t.Error("after a minute, the fit station that is next in line still follows the benched one")
	}
}

type firm struct{ idle }

func (firm) Firm() bool { return true }

// A station that was itself held up may still vouch for a sequencer that most have given up.
func TestElection_PutsAFirmSuccessorBeforeHearsay(t *testing.T) {
	fleet := manyStations{{1}, {2}, {3}, {4}, {5}}
	lost, next, late := fleet[0], fleet[1], fleet[2]
	in := New(next, new(epoch.Outbox))
	in.SetRoster(fleet)
	in.Elect(0, firm{})
	in.Heard(0, late, epoch.Heartbeat{Sequencer: lost, Firm: true})
	if in.Elect(0, firm{}); !in.Leading() {
		t.Error("the successor has ended its term")
	}
	if in.Elect(0, idle{}); in.Leading() {
		t.Error("one that most don't follow goes on leading")
	}
}
