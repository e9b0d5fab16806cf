package boat

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/base/op"
	"tidewater/test/knownbug"
)

func TestDoubt(t *testing.T) {
	const timeout, tick = 4 * time.Second, 400 * time.Millisecond
	// In each tick there is silence, or a notice: of work, of work in doubt, or of work that is done again.
	for name, c := range map[string]struct {
		ticks string
		ends  time.Duration
	}{
		"work renews the timeout":            {"........w", 9*tick + timeout},
		"a moment of work in doubt does not": {"...dd", timeout},
		"nor is that cut off as it moves":    {"........ddd", 11*tick + time.Second},
		"work in doubt that lasts does":      {"........ddddd", 13*tick + timeout},
		"a second try goes on, and no more":  {"........" + strings.Repeat("a", 50), 58*tick + time.Second},
		"a slow one has time for its steps":  {strings.Repeat("...a", 10), 48 * tick},
	} {
		synctest.Test(t, func(t *testing.T) {
			began, d := time.Now(), new(doubt)
			ctx, wait := op.Wait(op.Begin(op.WithTimeout(t.Context(), timeout)))
			defer wait.End()
			for _, notice := range c.ticks {
				if op.Sleep(ctx, tick) == nil && notice == 'a' {
					d.noteRepeat(wait)
				} else if notice != '.' {
					d.noteWork(wait, notice == 'd')
				}
			}
			if <-ctx.Done(); time.Since(began) != c.ends {
				t.Errorf("%s: the call ends after %v, and not %v", name, time.Since(began), c.ends)
			}
		})
	}
}

// The notices don't say which try they are of, so these look like one epoch that is slow.
func TestKnownBugManyBriefTriesRenewATimeout(t *testing.T) {
	knownbug.Expect(t, "renewed the timeout", func(t *testing.T) {
		_, wait := op.Wait(op.WithTimeout(t.Context(), time.Hour))
		defer wait.End()
		var d doubt
		for try := range doubtedNotices {
			if d.noteWork(wait, true) {
				t.Errorf("try %d, which moved only once, has renewed the timeout", try+1)
			}
		}
	})
}
