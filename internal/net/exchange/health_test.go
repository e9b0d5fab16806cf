package exchange

import (
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/net/member"
)

func TestNoneLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, id := newHealth(), member.ID{1}
		for i, step := range []func(){
			func() {},
			func() { h.Failed(id) },
			func() { h.Answered(id) },
			func() { h.Failed(id) },
			func() { time.Sleep(suspicion) },
			func() { h.SetBench(map[member.ID]Handicap{id: OutOfReach}) },
			func() { h.SetBench(map[member.ID]Handicap{id: Choked}) },
			func() { h.SetBench(nil) },
		} {
			if step(); h.NoneLost() == (h.Down(id) || h.Choked(id)) {
				t.Errorf("after step %d it is %v", i, h.NoneLost())
			}
		}
	})
}
