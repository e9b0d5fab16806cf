package sequencer

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
)

// fleetInGroups has 248 stations at four sites, and a large call in its queue. As in a real roster, each group has one from
// each site, and each station is in one group or two.
func fleetInGroups(dice *rand.Rand) *Sequencer {
	const stations, sites = 248, 4
	s := pulsingFleet(stations)
	s.self, s.out, s.roster = s.succession[0], new(epoch.Outbox), sited{sites: sites}
	s.groups = make([][]member.ID, member.GroupCount(stations, sites))
	for site := range sites {
		for k, g := range dice.Perm(len(s.groups)) {
			s.groups[g] = append(s.groups[g], s.succession[k%(stations/sites)*sites+site])
		}
	}
	s.term = &term{calls: map[callID]*call{{}: {}}, large: lane{large: true, queue: []*call{{}}}}
	s.reviewSides(true)
	return s
}

// loseATenth spares the leads.
func (s *Sequencer) loseATenth(dice *rand.Rand) {
	for _, i := range dice.Perm(s.Size())[:s.Size()/10] {
		id := s.succession[i]
		s.stations[id].up = id == s.self || id == s.Partner
	}
}

func (s *Sequencer) strainNow() strain {
	d := newDrawing(s.groups, slices.DeleteFunc(slices.Clone(s.succession), func(id member.ID) bool { return !s.Up(id) }))
	d.flawOf(s.Sides)
	return d.strain()
}

// review is a tick. It returns how many stations change sides.
func (s *Sequencer) review() (moved int) {
	before := s.Sides
	s.now += epoch.TickInterval
	s.reviewSides(false)
	s.changeSides()
	return len(slices.DeleteFunc(slices.Clone(s.succession), func(id member.ID) bool { return before.OnSecond(id) == s.Sides.OnSecond(id) }))
}

func TestMend_aTenthDown(t *testing.T) {
	const fleets = 40
	var before, after strain
	lent := 0
	for seed := range uint64(fleets) {
		dice := rand.New(rand.NewPCG(seed, 0))
		s := fleetInGroups(dice)
		if was := s.strainNow(); s.review() > was[0]+was[1] {
			t.Errorf("seed %d: with all up, stations are lent for nothing", seed)
		}
		drawn := s.Sides
		s.loseATenth(dice)
		was, moved, is := s.strainNow(), s.review(), s.strainNow()
		before, after, lent = strain{before[0] + was[0], before[1] + was[1]}, strain{after[0] + is[0], after[1] + is[1]}, lent+moved
		if moved > s.Size()/mostLent || s.review() > 0 {
			t.Errorf("seed %d: %d stations are lent, or the sides change again", seed, moved)
		}
		for _, st := range s.stations {
			st.up = true
		}
		if s.review(); !slices.Equal(s.Sides.Second, drawn.Second) {
			t.Errorf("seed %d: the lent stations don't go back", seed)
		}
	}
	if t.Logf("lending %d stations took the strain from %v to %v", lent, before, after); before[0] < fleets || after[0] > before[0]/20 || after[1] > before[1]/5 {
		t.Error("too much is left")
	}
}

func TestMend_onlyBeforeABurst(t *testing.T) {
	for name, change := range map[string]func(*Sequencer){
		"no large call":      func(s *Sequencer) { s.large.queue = nil },
		"a silent upload":    func(s *Sequencer) { s.large.queue, s.uploads = nil, []upload{{heard: -time.Minute}} },
		"an uncopied epoch":  func(s *Sequencer) { s.uncopied = []*flight{{large: true}} },
		"an inherited epoch": func(s *Sequencer) { s.script = slices.Grow(s.script, 1)[:1] },
	} {
		dice := rand.New(rand.NewPCG(1, 0))
		s := fleetInGroups(dice)
		if s.loseATenth(dice); s.mend() == nil {
			t.Fatal("nothing needs mending")
		}
		if change(s); s.review() > 0 || s.awaitsSides(&s.small) {
			t.Errorf("with %s, the sides change or hold up small calls", name)
		}
	}
}

// As stations join or become ready, the sides are drawn for a few, and then for more. The last drawing must not keep that history.
func TestSides_endEvenInEveryGroupAsStationsBecomeReady(t *testing.T) {
	for seed := range uint64(5) {
		dice := rand.New(rand.NewPCG(seed, 1))
		s := fleetInGroups(dice)
		s.calls, s.large.queue = nil, nil
		for _, st := range s.stations {
			st.ready = false
		}
		for n, i := range dice.Perm(s.Size()) {
			if s.stations[s.succession[i]].ready = true; n%31 == 30 {
				s.review()
			}
		}
		d, lopsided := newDrawing(s.groups, s.succession), 0
		d.flawOf(s.Sides)
		for _, c := range d.counts {
			if c != [2]int{2, 2} {
				lopsided++
			}
		}
		if lopsided > len(s.groups)/8 {
			t.Errorf("seed %d: %d of %d groups are uneven", seed, lopsided, len(s.groups))
		}
	}
}
