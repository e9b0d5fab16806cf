package broadcast

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestARootIsAwaitedForAsLongAsFramesCome(t *testing.T) {
	const silence = 3 * time.Second
	for name, c := range map[string]struct {
		bulletins, needed int32 // one comes every two seconds
		want              time.Duration
	}{
		"a slow broadcast":            {5, 5, 10 * time.Second},
		"no broadcast":                {0, 5, silence},
		"a broadcast that breaks off": {2, 5, 4*time.Second + silence},
		"frames of other roots":       {20, 100, longestSpread},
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
			ctx, cancel := context.WithTimeout(t.Context(), longestSpread)
			defer cancel()
			if r.await(ctx, silence, func() bool { return come.Load() >= c.needed }); time.Since(began) != c.want {
				t.Errorf("with %s it waited %v, not %v", name, time.Since(began), c.want)
			}
			time.Sleep(time.Minute)
		})
	}
}
