package gauge

import (
	"testing"
	"time"
)

func TestShare(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		name          string
		elapsed, used time.Duration
		bytes         int64
		least, most   float64
	}{
		{"idle", 21 * ms, 0, 0, 1, 1},
		{"busy with its own work", 200 * ms, 200 * ms, 0, 1, 1},
		{"busy on several cores", 60 * ms, 240 * ms, 0, 1, 1},
		{"running a tenth of the time", 100 * ms, 10 * ms, 0, 0.1, 0.15},
		{"the same, and moving a tenth of the usual bytes", 100 * ms, 10 * ms, 400_000, 0.1, 0.2},
		{"on one core, most of which carries its bytes", 100 * ms, 20 * ms, 4_500_000, 0.7, 0.9},
		{"idle, and stopped as often", 100 * ms, 0, 0, 0.1, 0.15},
	} {
		t.Run(c.name, func(t *testing.T) {
			var u usage
			u.add(busyStep, c.elapsed, c.used)
			if u.carried(c.bytes); u.share() < c.least || u.share() > c.most {
				t.Errorf("its share is %.2f", u.share())
			}
		})
	}
}
