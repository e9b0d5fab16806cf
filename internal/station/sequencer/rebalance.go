package sequencer

import (
	"slices"

	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
)

// After a change of the roster, a new custodian takes a while to fetch its share. A job that it got meanwhile would
// fetch whole segments while boats wait, although another custodian has them.
type rebalance struct {
	from  epoch.Roster // the last roster under which all stations had their shares; nil if that is the present one
	after uint64       // how many roots had been published at the last change
}

func (s *Sequencer) beginRebalance() {
	if s.term == nil {
		return
	}
	if s.rebalance.after = s.numbered; s.rebalance.from == nil {
		s.rebalance.from = s.roster
	}
}

// noteRebalanced takes the number of a root of which every station that is up has its share.
func (f *fleet) noteRebalanced(copied uint64) {
	if copied > f.rebalance.after {
		f.rebalance.from = nil
	}
}

func (f *fleet) Holders(key []byte) []member.ID {
	if f.rebalance.from == nil {
		return nil
	}
	earlier := custodiansIn(f.rebalance.from, key)
	holders := slices.DeleteFunc(custodiansIn(f.roster, key), func(id member.ID) bool {
		return !f.Up(id) || f.stations[id].copied <= f.rebalance.after && !slices.Contains(earlier, id)
	})
	if len(holders) == 0 { // the key has moved to another group
		return earlier
	}
	return holders
}

func custodiansIn(roster epoch.Roster, key []byte) []member.ID {
	ids := make([]member.ID, 0, roster.Copies())
	for id := range roster.Order(key) {
		if ids = append(ids, id); len(ids) == cap(ids) {
			break
		}
	}
	return ids
}
