package attack

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tidewater"
	inner "tidewater/internal/peer"
	"tidewater/test/knownbug"
)

func TestKnownBugABoatWinsEveryConflictByItsDates(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "the earlier value is shown", func(t *testing.T) {
		f := startFleet(t, 1)
		station, forger, honest := f.stations[0], f.join("boat"), f.join("boat")
		var o tidewater.Options
		inner.SetClock(&o, func() time.Time { return time.Now().AddDate(50, 0, 0) })
		check(t, forger.Close())
		forger.adopt(tidewater.Open(forger.dir, o))
		for i, boat := range []*peer{forger, honest} {
			must(boat.Commit(patient, strings.NewReader(fmt.Sprintf(`{"op":"put","doc":{"occurrenceID":"a","n":%d}}`, i)), tidewater.CommitOptions{}))
		}
		forger.sync(station)
		var shown strings.Builder
		if must(honest.Query(patient, tidewater.Query{Root: honest.sync(station).Root}, &shown)); strings.Contains(shown.String(), `"n":0`) {
			t.Error("the earlier value is shown")
		}
	})
}
