package tidewater

import (
	"errors"
	"testing"
	"time"

	"tidewater/internal/model/history"
	"tidewater/test/knownbug"
)

func TestKnownBugAStationsRepairOfWhatIsLostForGoodTakesSeveralTimeouts(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "with a timeout of", func(t *testing.T) {
		const timeout = time.Second
		f := newFleet(t, 2, 5)
		keeper, asked, boat := f.stations[0], f.stations[1], f.join("boat")
		boat.commit(puts(0, 100)...)
		runs := []history.Info{boat.lastRun()}
		boat.sync()
		stop(boat)
		f.awaitAllCopies()
		for _, s := range f.stations {
			check(t, s.db.Unshelve(runs))
		}
		for _, s := range f.stations {
			s.lose()
		}
		asked.gate = nil // so that nothing but the repair fetches
		asked.reopen(Options{})
		keeper.reopen(Options{})
		began := time.Now()
		if _, err := asked.Repair(WithTimeout(patient, timeout)); !errors.Is(err, ErrUnreachable) {
			t.Fatalf("the repair ended with: %v", err)
		}
		if took := time.Since(began); took > timeout+1500*time.Millisecond {
			t.Fatalf("it took %v, with a timeout of %v", took, timeout)
		}
	})
}
