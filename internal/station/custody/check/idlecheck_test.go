package check

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// beIdle does what Loop does in an idle spell.
func (c *Checker) beIdle(ctx context.Context) {
	for c.checkSuspects(ctx); c.arrivals.hasBacklog(); c.checkSuspects(ctx) {
		c.checkBacklog(ctx)
	}
}

func TestIdleCheck_Frames(t *testing.T) {
	const n = 4096
	for name, c := range map[string]struct {
		wrongWhole, wrongDelta func(i int) bool
		wantDamaged            int64
	}{
		"none_wrong":                  {},
		"whole_one_and_delta_before":  {func(i int) bool { return i == n/2 }, func(i int) bool { return i == n/4 }, 2},
		"half_of_the_early_deltas":    {nil, func(i int) bool { return i < n/2 && i%2 == 0 }, n / 4},
		"a_lone_early_delta":          {nil, func(i int) bool { return i == n/4 }, 1},
		"the_last_delta_of_very_many": {nil, func(i int) bool { return i == n-1 }, 1},
	} {
		t.Run(name, func(t *testing.T) {
			ch := checkerWithStore(t)
			ship := func(f chunk.Frame, wrong func(int) bool, i int) {
				if wrong != nil && wrong(i) {
					f.Hash[0]++
				}
				if err := ch.store.PutFrame(f); err != nil {
					t.Fatal(err)
				}
				_ = ch.sampleFrames(t.Context(), unchecked(f))
			}
			base := chunk.New(make([]byte, 1<<10))
			ship(chunk.Raw(base), nil, 0)
			for i := range n {
				if ship(chunk.Pack(chunk.New(fmt.Append(bytes.Clone(base.Data), i)), base), c.wrongDelta, i); i%16 == 0 {
					ship(chunk.Raw(chunk.New(fmt.Append(nil, i))), c.wrongWhole, i)
				}
			}
			ch.beIdle(t.Context())
			const frames = n + n/16 + 1
			stats := ch.store.Stats()
			if stats.Damaged != c.wantDamaged || stats.ChunksRead > frames || c.wantDamaged == 0 && stats.ChunksRead < frames {
				t.Errorf("%d frames were read, and %d of %d wrong ones were found", stats.ChunksRead, stats.Damaged, c.wantDamaged)
			}
		})
	}
}

func TestIdleCheck_Segments(t *testing.T) {
	for name, nodes := range map[string]int{"whole": 3, "leaf_left_out": 2} {
		t.Run(name, func(t *testing.T) {
			ch := checkerWithStore(t)
			segments := []prolly.Subtree{twoLeaves(t, ch.store, 0, nodes)}
			segments[0].Count = 2 * maxSavedChecks * entriesPerCheck // too many to check at once
			_ = ch.sampleSegments(t.Context(), segments)
			if err := ch.marks.MarkWhole(segments); err != nil {
				t.Fatal(err)
			}
			if ch.beIdle(t.Context()); ch.wantsAudit() != (nodes < 3) {
				t.Errorf("with %d of a segment's 3 nodes, an audit is wanted: %t", nodes, ch.wantsAudit())
			}
		})
	}
}

func TestCheckShare_WaitsForUncheckedCopies(t *testing.T) {
	for name, forget := range map[string]func(*Checker){
		"listed": func(*Checker) {},
		"after_a_restart": func(ch *Checker) {
			ch.arrivals.backlog = backlog{}
			ch.loadBacklog()
		},
		"beyond_the_lists": func(ch *Checker) {
			b := &ch.arrivals.backlog
			for range maxUnread {
				addTo(b, &b.frames, uncheckedFrame{})
			}
			b.frames = nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			ch := checkerWithStore(t)
			ch.arrivals.dice, ch.arrivals.frames = rand.New(rand.NewPCG(1, 1)), allowance{-1e9, time.Now()} // so it isn't sampled
			wrong := chunk.Raw(chunk.New([]byte("something else")))
			wrong.Hash[0]++
			if err := errors.Join(ch.store.PutFrame(wrong), ch.sampleFrames(t.Context(), unchecked(wrong)),
				ch.marks.MarkWhole([]prolly.Subtree{{Hash: wrong.Hash}})); err != nil {
				t.Fatal(err)
			}
			if forget(ch); ch.CheckShare(t.Context()) == nil {
				t.Error("a copy counts before it is checked")
			}
			if ch.arrivals.backlog.partial {
				if err := ch.readMarked(t.Context()); err != nil {
					t.Fatal(err)
				}
			}
			if ch.beIdle(t.Context()); !ch.wantsAudit() {
				t.Error("the wrong copy was not found")
			}
			if ch.loadBacklog(); ch.CheckShare(t.Context()) != nil {
				t.Error("the check has not ended")
			}
		})
	}
}

func TestIdleCheck_RunsUnasked(t *testing.T) {
	t.Parallel()
	ch := checkerWithStore(t)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	go func() {
		var frames []chunk.Frame
		for i := range 4 * maxSavedChecks {
			frames = append(frames, chunk.Raw(chunk.New(fmt.Append(nil, i))))
		}
		frames[2*maxSavedChecks].Hash[0]++
		if _, err := ch.store.PutFrames(frames); err == nil {
			_ = ch.sampleFrames(ctx, unchecked(frames...))
		}
		select {
		case <-ch.host.(idleHost):
			cancel()
		case <-ctx.Done():
		}
	}()
	if ch.Loop(ctx); ch.store.Stats().Damaged != 1 {
		t.Error("an idle station did not find the wrong frame")
	}
}

type calledHost struct {
	Host
	serving *bool
}

func (h calledHost) ServingCalls() bool { return *h.serving }

// After a restart the marks must say what is unchecked, and that may be the whole share.
func TestIdleCheck_OfAllMarksLeavesOffForCalls(t *testing.T) {
	const segments = 5
	ch, serving := checkerWithStore(t), true
	ch.host, ch.arrivals.backlog = calledHost{ch.host, &serving}, backlog{partial: true, since: new(ch.marks.UnixMilli(time.Now()))}
	for i := range byte(segments) {
		if err := ch.marks.MarkWhole([]prolly.Subtree{twoLeaves(t, ch.store, i, 3)}); err != nil {
			t.Fatal(err)
		}
	}
	if err := ch.readMarked(t.Context()); err != nil || ch.store.Stats().ChunksRead != 3 || ch.CheckShare(t.Context()) == nil {
		t.Fatalf("beside a call it read %d nodes, or its copies count as checked: %v", ch.store.Stats().ChunksRead, err)
	}
	serving = false
	if ch.beIdle(t.Context()); ch.store.Stats().ChunksRead != 3*segments {
		t.Errorf("it read %d nodes of %d segments", ch.store.Stats().ChunksRead, segments)
	}
}

// A busyHost learns of a root before each question, and has copied some of those.
type busyHost struct {
	Host
	learned, copied int
}

func (h *busyHost) CatchUp() func() bool {
	h.learned++
	asked := h.learned
	return func() bool { return h.copied >= asked }
}

func TestIdleCheck_OfAllMarksWaitsOnlyForEarlierRoots(t *testing.T) {
	ch := checkerWithStore(t)
	host, b := &busyHost{Host: ch.host}, &ch.arrivals.backlog
	ch.host, *b = host, backlog{partial: true, since: new(ch.marks.UnixMilli(time.Now()))}
	if ch.checkBacklog(t.Context()) {
		t.Fatal("the marks were read before the forgotten copies had theirs")
	}
	host.copied = host.learned
	for range maxUnread + 1 {
		addTo(b, &b.frames, uncheckedFrame{})
	}
	if b.frames = nil; ch.checkBacklog(t.Context()) {
		t.Fatal("the marks were read before the copies that were forgotten later had theirs")
	}
	host.copied = host.learned
	if ch.beIdle(t.Context()); ch.CheckShare(t.Context()) != nil {
		t.Error("the check waits for roots that came after it began")
	}
}
