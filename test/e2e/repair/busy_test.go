package repair_test

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	. "tidewater"
	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	. "tidewater/test/harness"
)

// A settledCall is what must have its copies after a call.
type settledCall struct {
	root string
	run  history.Info
}

// keepCalling has a boat make one small call after another, until the test ends. It returns the last that has ended.
func keepCalling(f *Fleet) *atomic.Pointer[settledCall] {
	boat, last := f.Join("boat"), new(atomic.Pointer[settledCall])
	ctx, cancel := context.WithCancel(Patient)
	var wg sync.WaitGroup
	wg.Go(func() {
		for n := 0; ctx.Err() == nil; n++ {
			if _, err := boat.Commit(ctx, strings.NewReader(Put(n)), CommitOptions{}); err == nil {
				run := boat.LastRun()
				if result, err := boat.Sync(ctx, SyncOptions{}); err == nil {
					last.Store(&settledCall{result.Root, run})
				}
			}
		}
	})
	f.T.Cleanup(func() { cancel(); wg.Wait() })
	Eventually(f.T, "a call had ended", func() bool { return last.Load() != nil })
	return last
}

func TestAllCopies_OnABusyShore(t *testing.T) { allCopiesWhileBusy(t, 4) }

//test:norace
func TestAllCopies_OnABusyShoreOfALargeFleet(t *testing.T) {
	allCopiesWhileBusy(t, member.SmallFleet+1)
}

func allCopiesWhileBusy(t *testing.T, stations int) {
	t.Parallel()
	f := NewFleet(t, stations, 3)
	f.Load(200)
	f.AwaitAllCopies()
	last, asked := keepCalling(f), f.Stations[stations-1]
	for range 2 {
		var before *settledCall
		Eventually(t, "everything had all its copies", func() bool {
			before = last.Load()
			return Must(asked.Status(Patient)).AllCopies
		})
		segments := segmentsOf(asked, before.root)
		for i, s := range f.Stations {
			custody := s.Core().WorkingStation().Custody()
			if custody.InCustody(before.run.Key()) && !s.HoldsRun(before.run) {
				t.Errorf("station %d lacks a commit that was settled before the question", i)
			}
			for _, seg := range segments {
				if custody.InCustody(seg.Anchor) && !custody.HoldsWhole(seg.Hash) {
					t.Errorf("station %d lacks a segment of a root from before the question", i)
				}
			}
		}
	}
	if Stop(f.Stations[stations-2]); Must(asked.Status(Patient)).AllCopies {
		t.Error("all_copies is true just after a station has stopped")
	}
}

func TestAllCopies_OnABusyShoreWaitsForCopiesThatDoNotCome(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 3)
	f.AwaitAllCopies()
	hoard(f, f.Stations...)
	keepCalling(f)
	for i, s := range f.Stations {
		if st := Must(s.Status(Patient)); st.AllCopies || len(st.Waiting) == 0 {
			t.Errorf("at station %d, all_copies is %t, and it waits for %q", i, st.AllCopies, st.Waiting)
		}
	}
}
