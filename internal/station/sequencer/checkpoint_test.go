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
