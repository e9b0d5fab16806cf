package sequencer

import (
	"slices"

	"tidewater/internal/net/member"
)

// takeTurns reorders the large calls that wait, so that each station's first comes before any station's second.
// The uploads at one station share its core and end together. In their order of arrival, an
// epoch's rows would all be at a few stations, and every job would wait for those.
//
// The same tickets are dealt out again, so places stay true. That is done for each epoch before which a call has
// come, as stations depose a sequencer that lets too many pass one of theirs (package intake).
func (s *Sequencer) takeTurns() {
	if s.tickets == s.dealt {
		return
	}
	s.dealt = s.tickets
	// The calls of epochs that were given up stay in front.
	first := slices.IndexFunc(s.large.queue, func(c *call) bool { return c.ticket > s.served })
	if first < 0 {
		return
	}
	waiting := s.large.queue[first:]
	var rounds [][]*call
	var tickets []uint64
	turn := map[member.ID]int{}
	for _, c := range waiting {
		if turn[c.Station] == len(rounds) {
			rounds = append(rounds, nil)
		}
		rounds[turn[c.Station]], tickets = append(rounds[turn[c.Station]], c), append(tickets, c.ticket)
		turn[c.Station]++
	}
	for i, c := range slices.Concat(rounds...) {
		if waiting[i] = c; c.ticket != tickets[i] {
			c.ticket = tickets[i]
			s.tellTicket(c)
		}
	}
}
