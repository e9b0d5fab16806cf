package gauge

import (
	"testing"
	"time"
)

func TestDiskDelay(t *testing.T) {
	const ms, late = time.Millisecond, 2 * time.Second
	for name, c := range map[string]struct {
		used, flush, want time.Duration
		cores             int
	}{
		"idle":                    {0, late, late, 1},
		"waiting half the time":   {50 * ms, late, late, 1},
		"its only core is full":   {75 * ms, late, 1, 1},
		"full, and with no flush": {75 * ms, 0, 0, 1},
		"one of four is full":     {100 * ms, late, late, 4},
		"all four are":            {380 * ms, late, 1, 4},
	} {
		t.Run(name, func(t *testing.T) {
			var u usage
			if u.add(busyStep, 100*ms, c.used); u.diskDelay(c.flush, c.cores) != c.want {
				t.Errorf("the disk is blamed for %v", u.diskDelay(c.flush, c.cores))
			}
		})
	}
}

func TestDiskDelay_whileTheNetworkFillsTheCore(t *testing.T) {
	var u usage
	u.add(busyStep, 500*time.Millisecond, 200*time.Millisecond)
	if u.carried(4 << 20); u.diskDelay(2*time.Second, 1) != 1 {
		t.Error("the disk is blamed")
	}
}
