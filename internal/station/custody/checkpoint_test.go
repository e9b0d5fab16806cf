package custody

import (
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

type movingHead struct {
	Host
	head history.Root
}

func (h *movingHead) Heads() []history.Root { return []history.Root{h.head} }
func (*movingHead) Holds([]chunk.Hash)      {}

func TestLag(t *testing.T) {
	root := func(n byte) history.Root { return history.NewRoot(4, chunk.Hash{n}, chunk.Hash{}) }
	cu, _ := withLostHead(t)
	synctest.Test(t, func(t *testing.T) {
		host := &movingHead{head: root(1)}
		cu.host, cu.copier.running, cu.copier.held = host, true, []chunk.Hash{root(1).Hash}
		learnHead := func(r history.Root) { cu.Learned(r); host.head = r }
		copyOne := func() { cu.copier.queue = cu.copier.queue[1:] }
		for _, step := range []struct {
			what string
			do   func()
			want time.Duration // a second later
		}{
			{"nothing", func() {}, 0},
			{"a new head", func() { learnHead(root(3)) }, time.Second},
			{"a late vote on the root before", func() { cu.Learned(root(2)) }, 2 * time.Second},
			{"the head's copy", copyOne, 3 * time.Second},
			{"the pass", func() { cu.noteHeld(host.Heads(), time.Now()) }, 3 * time.Second},
			{"the older root's copy, which no pass follows", copyOne, 0},
			{"another late vote", func() { cu.Learned(root(2)) }, time.Second},
			{"its copy", copyOne, 0},
			{"the next head", func() { learnHead(root(4)) }, time.Second},
			{"its copy, before any pass", copyOne, 2 * time.Second},
		} {
			step.do()
			if time.Sleep(time.Second); cu.Lag() != step.want {
				t.Errorf("after %s, the lag is %v, want %v", step.what, cu.Lag(), step.want)
			}
		}
	})
}
