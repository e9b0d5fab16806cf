package fetch

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/op"
	"tidewater/internal/model/index"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

const entries = 5000

// A shore holds a whole tree, and can be told to fail after sending some chunks.
type shore struct {
	Remote
	chunks              chunk.Memory
	store               *chunk.Store
	calls, sent, budget atomic.Int64
}

func (s *shore) Alone() bool { return false }

func (s *shore) Fetch(ctx context.Context, w Want, got func(chunk.Chunk)) error {
	s.calls.Add(1)
	sel, _ := w.Select.Selector()
	return prolly.Walk(ctx, &s.chunks, w.From, sel, w.Depth.Reaches, func(_ prolly.Subtree, n *prolly.Node) error {
		if s.budget.Add(-1) < 0 {
			return op.Unreachable("the link is cut")
		}
		s.sent.Add(1)
		err := s.store.Put(n.Chunk(), chunk.Chunk{})
		if got != nil {
			got(n.Chunk())
		}
		if err == nil && w.Depth == Single {
			return prolly.SkipChildren
		}
		return err
	})
}

func setUp(t *testing.T) (Reader, *shore, Want) { return setUpWith(t, []byte{1}) }

func setUpWith(t *testing.T, value []byte) (Reader, *shore, Want) {
	store, err := chunk.Open("/store", chunk.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { store.Close() })
	s := &shore{store: store}
	s.budget.Store(1 << 30)
	var changes []prolly.Change
	for n := range entries {
		changes = append(changes, prolly.Change{Key: fmt.Appendf(nil, "d%05d", n), Value: value})
	}
	tree, err := prolly.Edit(t.Context(), &s.chunks, &s.chunks, chunk.Hash{}, prolly.Changes(changes))
	if err != nil {
		t.Fatal(err)
	}
	return Reader{Store: store, Remote: s}, s, Want{From: []prolly.Subtree{{Hash: tree.Hash}}}
}

func scan(t *testing.T, r Reader, w Want) (n int, err error) {
	err = r.Scan(t.Context(), w, func(key, _ []byte) error {
		if n++; string(key) != fmt.Sprintf("d%05d", n-1) {
			t.Errorf("entry %d has the key %s", n-1, key)
		}
		return nil
	})
	return n, err
}

func TestAWalkAsksOnceForJustWhatIsMissing(t *testing.T) {
	r, s, all := setUp(t)
	some := Want{From: all.From, Select: index.Selection{Spans: prolly.Spans{{Lo: []byte("d01"), Hi: []byte("d02")}}}}
	if err := r.Ensure(t.Context(), some); err != nil {
		t.Fatal(err)
	}
	if _, whole, _ := Whole(t.Context(), r.Store, all.From, nil, 2*entries); whole {
		t.Error("a part of the tree counts as whole")
	}
	for range 2 {
		if n, err := scan(t, r, all); n != entries || err != nil {
			t.Fatalf("read %d entries: %v", n, err)
		}
	}
	if stored := r.Store.Stats().ChunksWritten; s.calls.Load() != 2 || s.sent.Load() != stored {
		t.Errorf("%d calls brought %d chunks, of which %d were new", s.calls.Load(), s.sent.Load(), stored)
	}
}

func TestAWalkThatIsCutFailsAndTheNextGoesOn(t *testing.T) {
	r, s, all := setUp(t)
	if _, err := scan(t, Reader{Store: r.Store}, all); !errors.Is(err, op.ErrUnreachable) {
		t.Errorf("alone with an empty store: %v", err)
	}
	for attempt := 0; ; attempt++ {
		s.budget.Store(7)
		n, err := scan(t, r, all)
		if err == nil && n == entries && attempt > 0 {
			return
		} else if !errors.Is(err, op.ErrUnreachable) || attempt > entries {
			t.Fatalf("attempt %d read %d entries: %v", attempt, n, err)
		}
	}
}

// largeValue makes a tree that is larger than a walk holds in memory.
var largeValue = make([]byte, 3*handOverBytes/2/entries)

// inBubble runs a test on a fake clock. Then it empties the store's pools of
// compressors, whose channels may not be used outside the bubble that made them.
func inBubble(t *testing.T, test func(*testing.T)) {
	defer runtime.GC()
	defer runtime.GC()
	synctest.Test(t, test)
}

// The bubble's clock moves only while every goroutine waits, so this walk is as
// starved as one that waits for a socket on one core.
func TestAFetchGivesWayToItsWalk(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		r, s, all := setUpWith(t, largeValue)
		err := r.Scan(t.Context(), all, func(_, _ []byte) error {
			time.Sleep(time.Microsecond)
			return nil
		})
		// A walk that keeps up may find a chunk in the store just before it is handed over.
		if stats := r.Store.Stats(); err != nil || stats.ChunksRead >= s.sent.Load()/20 {
			t.Errorf("of %d chunks, %d were read back from the store: %v", s.sent.Load(), stats.ChunksRead, err)
		}
	})
}

func TestAStalledWalkDoesNotStallItsFetch(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		r, _, all := setUpWith(t, largeValue)
		n := 0
		err := r.Scan(t.Context(), all, func(_, _ []byte) error {
			if n++; n == 1 {
				time.Sleep(time.Second)
				if _, whole, err := Whole(t.Context(), r.Store, all.From, nil, 2*entries); !whole {
					t.Errorf("the fetch is still waiting for the walk: %v", err)
				}
			}
			return nil
		})
		if n != entries || err != nil {
			t.Errorf("read %d entries: %v", n, err)
		}
	})
}

func TestRefreshTakesOneCallForEachLevel(t *testing.T) {
	r, s, all := setUp(t)
	if err := r.Refresh(t.Context(), all.From, nil, Leaves); err != nil || s.calls.Load() != 3 {
		t.Fatalf("%d calls: %v", s.calls.Load(), err)
	}
	if n, err := scan(t, Reader{Store: r.Store}, all); n != entries || err != nil {
		t.Errorf("read %d entries: %v", n, err)
	}
}
