package sequencer

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/scenario"
)

func TestIsCrippled(t *testing.T) {
	for _, c := range []struct {
		first, second, lost int // from the second side
		want                bool
	}{
		{50, 50, 24, false},
		{50, 50, 25, true},
		{4, 2, 1, false},
		{5, 4, 2, true},
		{71, 29, 7, false},
		{71, 29, 15, true},
	} {
		var all []member.ID
		for i := range c.first + c.second {
			all = append(all, member.ID{byte(i)})
		}
		s := &Sequencer{term: new(term), fleet: fleet{stations: map[member.ID]*station{}}}
		s.workers, s.Sides = all, epoch.NewSides(1, all[c.first:])
		if got := s.isCrippled(slices.Clone(all[:len(all)-c.lost])); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
		for _, id := range all[len(all)-c.lost:] {
			s.stations[id] = &station{up: true, suspect: time.Minute}
		}
		if s.isCrippled(slices.Clone(all[:len(all)-c.lost])) {
			t.Errorf("%+v: stations that are only suspected cripple it", c)
		}
	}
}

// A sidedFleet has a call in hand, and beside its witnesses, 30 groups with two stations on each side.
type sidedFleet struct{ *Sequencer }

func newSidedFleet() sidedFleet {
	s := pulsingFleet(member.MaxWitnesses + 120)
	s.self, s.out, s.roster, s.groups = s.succession[0], new(epoch.Outbox), scenario.Roster(""), slices.Collect(slices.Chunk(s.succession[member.MaxWitnesses:], 4))
	s.term = &term{calls: map[callID]*call{{}: {}}, large: lane{large: true}}
	var second []member.ID
	for _, group := range s.groups {
		second = append(second, group[2:]...)
	}
	s.inheritSides(epoch.NewSides(1, second))
	return sidedFleet{s}
}

// setUp takes away, or gives back, the second side's stations of six groups.
func (s sidedFleet) setUp(up bool) {
	for _, group := range s.groups[len(s.groups)-6:] {
		s.stations[group[2]].up, s.stations[group[3]].up = up, up
	}
}

// changesWithin lets some time pass, and reports whether there are other sides then.
func (s sidedFleet) changesWithin(d time.Duration) bool {
	for until := s.now + d; s.now < until; s.out.Take() {
		s.now += epoch.TickInterval
		s.reviewSides(false)
		s.changeSides()
	}
	return s.Sides.Number != 1
}

func TestSides_waitForTheCopies(t *testing.T) {
	s := newSidedFleet()
	s.uncopied = []*flight{{large: true}}
	if s.setUp(false); s.changesWithin(2*time.Minute) || s.awaitsSides(&s.large) {
		t.Fatal("new sides came before the copies, or hold up large calls")
	}
	if s.uncopied = nil; !s.changesWithin(time.Second) {
		t.Error("they did not come afterwards")
	}
}

func TestSides_doNotWaitForEver(t *testing.T) {
	s := newSidedFleet()
	s.uncopied = []*flight{{large: true}}
	if s.setUp(false); !s.changesWithin(10 * time.Minute) {
		t.Error("a steady load keeps uneven sides")
	}
}

// pending returns a fleet whose new sides wait for the rebase of an epoch.
func pending(t *testing.T) sidedFleet {
	s := newSidedFleet()
	s.large.flights = []*flight{{large: true, sealing: sealing{sealed: true}}}
	s.setUp(false)
	if s.judgedBy[0]++; s.changesWithin(time.Second) || s.next == nil || s.awaitsSides(&s.small) {
		t.Fatal("no sides wait for the rebase, or small calls do too")
	}
	return s
}

func TestSides_followTheRebase(t *testing.T) {
	s := pending(t)
	if s.large.flights = nil; !s.changesWithin(time.Second) {
		t.Error("they were not taken up")
	}
}

func TestSides_areDroppedOnceNeedless(t *testing.T) {
	s := pending(t)
	s.setUp(true)
	if s.large.flights = nil; s.changesWithin(time.Minute) {
		t.Error("they were taken up, although all stations are back")
	}
}
