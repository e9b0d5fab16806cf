package sequencer

import (
	"testing"

	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/chunk"
)

type rosterOf struct {
	epoch.Roster
	copies int
}

func (r rosterOf) Copies() int { return r.copies }

// A digit is the last root that a station has copied, of 9. Others are (d)own, (b)enched, (f)ull or just (r)eturned, and have copied the first.
func TestGroup_HowFarItHasCopied(t *testing.T) {
	for group, want := range map[string]struct{ secured, keptUp uint64 }{
		"357":  {5, 5},
		"d57":  {5, 7},
		"dd7":  {7, 7},
		"bb7":  {1, 7},
		"3579": {5, 5},
		"d579": {7, 7},
		"dd79": {7, 9},
		"b579": {5, 7},
		"bf79": {1, 9},
		"rr79": {1, 9},
		"dddd": {9, 9},
	} {
		s := &Sequencer{term: new(term)}
		s.roster, s.stations, s.numbered = rosterOf{copies: len(group)}, map[member.ID]*station{}, 9
		s.heads, s.now = []history.Root{{Hash: chunk.Hash{9}}}, maxLag
		var ids []member.ID
		for i, c := range group {
			st := &station{id: member.ID{byte(i + 1)}, up: c != 'd', ready: true, copied: 1}
			switch c {
			case 'b':
				st.benched = 1
			case 'f':
				st.disk = "it is full"
			case 'r':
				st.joined = s.now
			case 'd':
			default:
				st.copied = uint64(c - '0')
			}
			st.secured, s.stations[st.id], ids = st.copied, st, append(ids, st.id)
		}
		if secured, keptUp := s.securedIn(ids), s.keptUpIn(ids); secured != want.secured || keptUp != want.keptUp {
			t.Errorf("%s has secured root %d and kept up until %d, not %v", group, secured, keptUp, want)
		}
	}
}

// Sizes are in hundredths of a full epoch.
func TestHoldsLargeCut_forUncopiedEdits(t *testing.T) {
	for name, c := range map[string]struct {
		stations            int
		published, unsealed []uint64
		queued              uint64
		holds               bool
	}{
		"a_full_epoch":                 {100, nil, nil, 300, false},
		"a_straggler_after_it":         {100, nil, []uint64{100}, 2, false},
		"another_beside_it":            {100, nil, []uint64{100}, 300, true},
		"another_before_its_copies":    {100, []uint64{100}, nil, 300, true},
		"a_light_load":                 {100, []uint64{20, 20, 20}, []uint64{20}, 20, false},
		"a_load_that_outruns_copies":   {100, []uint64{30, 30, 30}, []uint64{30}, 30, true},
		"a_side_that_is_two_behind":    {100, nil, []uint64{10, 10}, 10, true},
		"a_small_fleet_overlaps_those": {24, nil, []uint64{100, 100}, 300, false},
	} {
		s := &Sequencer{fleet: fleet{succession: make([]member.ID, c.stations)}, term: new(term)}
		offer := func(size uint64) epoch.Offer {
			return epoch.Offer{Runs: []history.Info{{Edits: size * s.largeEdits() / 100}}}
		}
		for i, size := range c.published {
			s.owed = append(s.owed, debt{uint64(i + 1), offer(size).Edits()})
		}
		for _, size := range c.unsealed {
			s.large.flights = append(s.large.flights, &flight{large: true, taken: []epoch.Offer{offer(size)}})
		}
		if s.large.queue = []*call{{Offer: offer(c.queued)}}; s.holdsLargeCut() != c.holds {
			t.Errorf("%s: the cut is held: %v", name, !c.holds)
		}
	}
}
