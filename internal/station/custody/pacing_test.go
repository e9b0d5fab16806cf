package custody

import (
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/station/custody/pace"
)

type neverIdle struct{ Host }

func (neverIdle) ServingCalls() bool { return true }

func TestACollectionGivesWayToCallsUnlessItIsWaitedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cu := &collector{base: &base{host: neverIdle{}}}
		pause := cu.collectionPacer(t.Context(), 8*time.Minute)
		restAfterAStep := func() time.Duration {
			time.Sleep(2 * pace.Turn)
			began := time.Now()
			pause()
			return time.Since(began)
		}
		done := cu.HurryCollections()
		if rest := restAfterAStep(); rest > 0 {
			t.Errorf("it gave way for %v while it was waited for", rest)
		}
		if done(); restAfterAStep() == 0 {
			t.Error("it did not give way afterwards")
		}
		if time.Sleep(time.Minute); restAfterAStep() > 0 {
			t.Error("it gave way although the next collection was due")
		}
	})
}
