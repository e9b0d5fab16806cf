package transfer

import (
	"testing"
	"testing/synctest"
	"time"
)

// The link loses one byte in 200, and all that is over its rate.
func TestOutflow_FindsItsLinksRate(t *testing.T) {
	const bundle = 256 << 10
	for _, link := range []int64{12 << 20, 25 << 20, 1200 << 20} {
		synctest.Test(t, func(t *testing.T) {
			var o outflow
			var lost int64
			minute := func() (sent, resent int64) {
				for began := time.Now(); time.Since(began) < time.Minute; sent, resent = sent+bundle, resent+lost {
					time.Sleep(o.turn(bundle, bundle, lost))
					lost = bundle/200 + bundle*max(o.rate-link, 0)/o.rate
				}
				return sent, resent
			}
			minute()
			if sent, resent := minute(); sent < link*50 || resent > sent/50 {
				t.Errorf("a link of %d MiB/s was sent %d, and lost %d%%", link>>20, sent/60>>20, 100*resent/sent)
			}
		})
	}
}
