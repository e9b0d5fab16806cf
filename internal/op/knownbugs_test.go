package op

import (
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/knownbug"
)

// A commit reads its input and checks its records between its waits, and reports each.
func TestKnownBugAMomentOfLocalWorkRenewsATimeout(t *testing.T) {
	knownbug.Expect(t, "a command that got nothing from its peers took", func(t *testing.T) {
		const timeout = 3 * time.Second
		var took time.Duration
		synctest.Test(t, func(t *testing.T) {
			ctx, began := Begin(WithTimeout(t.Context(), timeout)), time.Now()
			for _, stage := range []string{"reading", "checking", "saving"} {
				waiting, wait := Wait(ctx)
				<-waiting.Done()
				wait.End()
				Report(ctx, Progress{Stage: stage, Unit: "records", Done: 1})
			}
			took = time.Since(began)
		})
		if took > timeout+1500*time.Millisecond {
			t.Errorf("a command that got nothing from its peers took %v", took)
		}
	})
}
