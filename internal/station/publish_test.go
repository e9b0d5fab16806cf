package station

import (
	"testing"

	"tidewater/internal/member"
)

// A votes, loses its disk, and catches up from B before the root reaches B.
func TestABallotFromAnEarlierLifeIsStruckOut(t *testing.T) {
	a, b := member.ID{1}, member.ID{2}
	ballots := map[member.ID]lives{a: {a: 1, b: 1}, b: {a: 2, b: 1}}
	for _, order := range [][]member.ID{{a, b}, {b, a}} {
		p := poll{ayes: lives{}, latest: lives{}}
		for _, from := range order {
			p.count(from, vote{Counts: true, Lives: ballots[from]})
		}
		if len(p.ayes) != 1 || p.ayes[b] != 1 {
			t.Errorf("in the order %v, the ayes are %v", order, p.ayes)
		}
	}
}
