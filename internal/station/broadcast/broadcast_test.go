package broadcast

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestARootIsAwaitedForAsLongAsFramesCome(t *testing.T) {
	const silence, slack = 3 * time.Second, 15 * time.Second
	for name, c := range map[string]struct {
		bulletins, needed int32 // one comes every two seconds
		slack, want       time.Duration
	}{
		"a slow broadcast":            {5, 5, 0, 10 * time.Second},
		"no broadcast":                {0, 5, 0, silence},
		"a broadcast that breaks off": {2, 5, 0, 4*time.Second + silence},
		"frames of other roots":       {20, 100, 0, longestSpread},
		"no broadcast, with slack":    {0, 5, slack, silence + slack},
		"other roots, with slack":     {30, 100, slack, longestSpread + 2*slack},
	} {
		synctest.Test(t, func(t *testing.T) {
			var r Relay
			var come atomic.Int32
			go func() {
				for range c.bulletins {
					time.Sleep(2 * time.Second)
					come.Add(1)
					r.arrived.Ring()
				}
			}()
			began := time.Now()
			if r.await(t.Context(), silence, c.slack, func() bool { return come.Load() >= c.needed }); time.Since(began) != c.want {
				t.Errorf("with %s it waited %v, not %v", name, time.Since(began), c.want)
			}
			time.Sleep(time.Minute)
		})
	}
}
