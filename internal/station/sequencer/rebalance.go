package sequencer

import (
	"slices"

	"tidewater/internal/net/member"
	"tidewater/internal/station/assembler"
	"tidewater/internal/station/epoch"
)

// After a change of the roster, a new custodian takes a while to fetch its share. A job that it got meanwhile would
// fetch whole segments while boats wait, although another custodian has them.
type rebalance struct {
	from  epoch.Roster // the last roster under which all stations had their shares; nil if that is the present one
	name  epoch.Name   // of that roster
	after uint64       // how many roots had been published at the last change
}

func (s *Sequencer) beginRebalance() {
	if s.term == nil {
		return
	}
	if s.rebalance.after = s.numbered; s.rebalance.from == nil {
		s.rebalance.from, s.rebalance.name = s.roster, s.rosterName
	}
	for _, st := range s.listed() {
		st.filled = false
	}
}

// noteRebalanced is called at each tick, and ends a rebalance once every station that is up has its share by the present
// roster. The last one to fetch a root names it when its number is already forgotten.
func (s *Sequencer) noteRebalanced() {
	if s.rebalance.from == nil {
		return
	}
	for _, st := range s.listed() {
		st.filled = st.attached && (st.filled || st.secured > s.rebalance.after || st.holdsBy == s.rosterName && st.hasAll(s.heads))
	}
	if s.started && !slices.ContainsFunc(s.succession, func(id member.ID) bool { return s.Up(id) && !s.stations[id].filled }) {
		s.rebalance = rebalance{}
	}
}

func (f *fleet) Holders(key []byte) []member.ID {
	if f.rebalance.from == nil {
		return nil
	}
	return assembler.Holders(key, f.rebalance.from, f.roster, f.Up, func(id member.ID) bool { return f.stations[id].filled })
}
