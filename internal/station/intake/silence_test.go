package intake

import (
	"iter"
	"slices"
	"testing"
	"time"

	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
)

type pairOfStations [2]member.ID

func (p pairOfStations) Succession() []member.ID          { return p[:] }
func (pairOfStations) SiteOf(member.ID) string            { return "" }
func (pairOfStations) Groups() [][]member.ID              { return nil }
func (pairOfStations) Copies() int                        { return member.MinCopies }
func (p pairOfStations) Order([]byte) iter.Seq[member.ID] { return slices.Values(p[:]) }

type idle struct{}

func (idle) Attached(member.ID) bool { return false }
func (idle) Firm() bool              { return false }

func TestACallIsToldOfASequencerThatSaysNothing(t *testing.T) {
	var out epoch.Outbox
	stations := pairOfStations{{1}, {2}}
	in, waiting := New(stations[1], &out), ""
	advance := func(now epoch.Time) {
		in.Heard(now, stations[0], epoch.Heartbeat{Sequencer: stations[0]})
		in.Elect(now, idle{})
		in.Advance(now)
		for _, action := range out.Take() {
			if tell, ok := action.(epoch.Tell); ok {
				waiting = tell.Waiting
			}
		}
	}
	in.SetRoster(stations)
	advance(0)
	in.Submit(0, epoch.Offer{Call: 1, Held: true}) // a small one would depose it first
	now := epoch.Time(0)
	for ; now <= silenceTimeout; now += time.Second {
		if advance(now); waiting != "" {
			t.Fatalf("after %v, the call is told that %s", now, waiting)
		}
	}
	if advance(now); waiting == "" {
		t.Error("the call is still said to be getting somewhere, so its boat would wait for ever")
	}
	in.Got(now, epoch.Down{Queue: new(epoch.Queue)})
	if advance(now); waiting != "" {
		t.Errorf("after word from the sequencer, the call is told that %s", waiting)
	}
}

type manyStations []member.ID

func (s manyStations) Succession() []member.ID          { return s }
func (manyStations) SiteOf(member.ID) string            { return "" }
func (manyStations) Groups() [][]member.ID              { return nil }
func (manyStations) Copies() int                        { return member.MinCopies }
func (s manyStations) Order([]byte) iter.Seq[member.ID] { return slices.Values(s) }

func TestALargeFleetWaitsLongerForItsSequencer(t *testing.T) {
	for size, timeout := range map[int]time.Duration{member.LargeFleet - 1: 8 * time.Second, member.LargeFleet: 23 * time.Second} {
		var fleet manyStations
		for i := range size {
			fleet = append(fleet, member.ID{byte(i + 1)})
		}
		in := New(fleet[size-1], new(epoch.Outbox))
		in.SetRoster(fleet)
		in.Elect(0, idle{})
		in.Heard(0, fleet[0], epoch.Heartbeat{Sequencer: fleet[0]})
		now := epoch.Time(0)
		for in.Elect(now, idle{}); in.Sequencer() == fleet[0]; in.Elect(now, idle{}) {
			now += time.Second
		}
		if now != timeout+time.Second {
			t.Errorf("a fleet of %d gave up on its sequencer after %v", size, now)
		}
	}
}
