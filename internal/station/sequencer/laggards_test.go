package sequencer

import (
	"math"
	"testing"

	"tidewater/internal/net/member"
)

func TestSpeed_followsTheTimesOfShares(t *testing.T) {
	var id member.ID
	f := fleet{stations: map[member.ID]*station{id: {}}}
	for _, c := range []struct {
		slower float64 // than the others, in truth
		stages int
		want   float64
	}{{1.2, 10, 1}, {0.1, 10, 1}, {2.5, 1, 0.71}, {2.5, 9, 0.5}, {100, 10, 0.25}, {1, 4, 1}} {
		for range c.stages {
			f.Took(id, c.slower*f.Speed(id))
		}
		if got := f.Speed(id); math.Abs(got-c.want) > 0.01 {
			t.Errorf("after %d stages at %v times the usual time, the speed is %.2f, not %v", c.stages, c.slower, got, c.want)
		}
	}
}
