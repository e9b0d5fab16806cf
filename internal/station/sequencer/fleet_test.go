package sequencer

import (
	"testing"

	"tidewater/internal/net/member"
)

func TestSpared_isOnlyTheSequencerOfALargerFleet(t *testing.T) {
	for size, want := range map[int]int{member.SmallFleet: 0, member.SmallFleet + 1: 1, member.LargeFleet: 1} {
		f := fleet{self: member.ID{1}, stations: map[member.ID]*station{}}
		for i := range size {
			id := member.ID{byte(i + 1)}
			f.succession, f.stations[id] = append(f.succession, id), &station{ready: true}
		}
		for rank, id := range f.succession {
			if f.Spared(id) != (rank < want) {
				t.Errorf("of %d stations, number %d is spared: %t", size, rank, f.Spared(id))
			}
		}
	}
}
