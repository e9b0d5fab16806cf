package custody

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/base/op"
)

func TestARebuildStopsOnlyIfWhatIsLostTurnsUp(t *testing.T) {
	for back, want := range map[time.Duration]error{time.Minute: errFound, 2 * time.Hour: nil} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			err := unlessFound(t.Context(), func(ctx context.Context) error { return op.Sleep(ctx, time.Hour) },
				func(context.Context) bool { return time.Since(began) >= back })
			if err != want {
				t.Errorf("with a station back after %v, a rebuild of an hour ended with: %v", back, err)
			}
		})
	}
}
