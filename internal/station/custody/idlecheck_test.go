package custody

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

// beIdle does what CheckLoop does in an idle spell.
func (cu *Custodian) beIdle(ctx context.Context) {
	for cu.checkSuspects(ctx); cu.arrivals.hasBacklog(); cu.checkSuspects(ctx) {
		cu.checkBacklog(ctx)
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
			cu := custodianWithStore(t)
			ship := func(f chunk.Frame, wrong func(int) bool, i int) {
				if wrong != nil && wrong(i) {
					f.Hash[0]++
				}
				if err := cu.store.PutFrame(f); err != nil {
					t.Fatal(err)
				}
				_ = cu.sampleFrames(t.Context(), unchecked(f))
			}
			base := chunk.New(make([]byte, 1<<10))
			ship(chunk.Raw(base), nil, 0)
			for i := range n {
				if ship(chunk.Pack(chunk.New(fmt.Append(bytes.Clone(base.Data), i)), base), c.wrongDelta, i); i%16 == 0 {
					ship(chunk.Raw(chunk.New(fmt.Append(nil, i))), c.wrongWhole, i)
				}
			}
			cu.beIdle(t.Context())
			const frames = n + n/16 + 1
			stats := cu.store.Stats()
			if stats.Damaged != c.wantDamaged || stats.ChunksRead > frames || c.wantDamaged == 0 && stats.ChunksRead < frames {
				t.Errorf("%d frames were read, and %d of %d wrong ones were found", stats.ChunksRead, stats.Damaged, c.wantDamaged)
			}
		})
	}
}

func TestIdleCheck_Segments(t *testing.T) {
	for name, nodes := range map[string]int{"whole": 3, "leaf_left_out": 2} {
		t.Run(name, func(t *testing.T) {
			cu := custodianWithStore(t)
			segments := []prolly.Subtree{twoLeaves(t, cu.store, 0, nodes)}
			segments[0].Count = 2 * maxSavedChecks * entriesPerCheck // too many to check at once
			_ = cu.sampleSegments(t.Context(), segments)
			if err := cu.MarkWhole(segments); err != nil {
				t.Fatal(err)
			}
			if cu.beIdle(t.Context()); (cu.state.due == thorough) != (nodes < 3) {
				t.Errorf("with %d of a segment's 3 nodes, the next pass has depth %d", nodes, cu.state.due)
			}
		})
	}
}

func TestCheckShare_WaitsForUncheckedCopies(t *testing.T) {
	for name, forget := range map[string]func(*Custodian){
		"listed": func(*Custodian) {},
		"after_a_restart": func(cu *Custodian) {
			cu.arrivals.backlog = backlog{}
			cu.loadBacklog()
		},
		"beyond_the_lists": func(cu *Custodian) {
			b := &cu.arrivals.backlog
			for range maxUnread {
				addTo(b, &b.frames, uncheckedFrame{})
			}
			b.frames = nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			cu := custodianWithStore(t)
			cu.arrivals.dice, cu.arrivals.frames = rand.New(rand.NewPCG(1, 1)), allowance{-1e9, time.Now()} // so it isn't sampled
			wrong := chunk.Raw(chunk.New([]byte("something else")))
			wrong.Hash[0]++
			if err := errors.Join(cu.store.PutFrame(wrong), cu.sampleFrames(t.Context(), unchecked(wrong)),
				cu.MarkWhole([]prolly.Subtree{{Hash: wrong.Hash}})); err != nil {
				t.Fatal(err)
			}
			if forget(cu); cu.CheckShare(t.Context()) == nil {
				t.Error("a copy counts before it is checked")
			}
			if cu.arrivals.backlog.partial {
				if err := cu.readMarked(t.Context()); err != nil {
					t.Fatal(err)
				}
			}
			if cu.beIdle(t.Context()); cu.state.due != thorough {
				t.Error("the wrong copy was not found")
			}
			if cu.loadBacklog(); cu.CheckShare(t.Context()) != nil {
				t.Error("the check has not ended")
			}
		})
	}
}

func TestIdleCheck_RunsUnasked(t *testing.T) {
	t.Parallel()
	cu := custodianWithStore(t)
	cu.woken, cu.arrivals.woken = make(chan struct{}, 1), make(chan struct{}, 1)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	go func() {
		var frames []chunk.Frame
		for i := range 4 * maxSavedChecks {
			frames = append(frames, chunk.Raw(chunk.New(fmt.Append(nil, i))))
		}
		frames[2*maxSavedChecks].Hash[0]++
		if _, err := cu.store.PutFrames(frames); err == nil {
			_ = cu.sampleFrames(ctx, unchecked(frames...))
		}
		select {
		case <-cu.woken: // for a repair
			cancel()
		case <-ctx.Done():
		}
	}()
	if cu.CheckLoop(ctx); cu.store.Stats().Damaged != 1 {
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
	cu, serving := custodianWithStore(t), true
	cu.host, cu.arrivals.backlog = calledHost{serving: &serving}, backlog{partial: true, since: new(cu.unixMilli(time.Now()))}
	for i := range byte(segments) {
		if err := cu.MarkWhole([]prolly.Subtree{twoLeaves(t, cu.store, i, 3)}); err != nil {
			t.Fatal(err)
		}
	}
	if err := cu.readMarked(t.Context()); err != nil || cu.store.Stats().ChunksRead != 3 || cu.CheckShare(t.Context()) == nil {
		t.Fatalf("beside a call it read %d nodes, or its copies count as checked: %v", cu.store.Stats().ChunksRead, err)
	}
	serving = false
	if cu.beIdle(t.Context()); cu.store.Stats().ChunksRead != 3*segments {
		t.Errorf("it read %d nodes of %d segments", cu.store.Stats().ChunksRead, segments)
	}
}
