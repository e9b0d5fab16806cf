package link

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAStartUpIsRepeatedUntilItFindsNoMore(t *testing.T) {
	var s startupCheck
	for i, step := range []struct {
		now     cruise
		restart bool
	}{
		{cruise{rate: 400, sent: 1000, resent: 5}, true},     // ended by stray losses
		{cruise{rate: 2000, sent: 5000, resent: 25}, true},   // and again
		{cruise{rate: 6000, sent: 9000, resent: 900}, false}, // overflowed the queue
		{cruise{rate: 6100, sent: 20000, resent: 950}, false},
		{cruise{rate: 7600, sent: 30000, resent: 990}, true}, // the link has got faster
		{cruise{rate: 7700, sent: 40000, resent: 999}, false},
		{cruise{rate: 7000, sent: 50000, resent: 3000}, false},
		{cruise{rate: 100, sent: 50100, resent: 3000}, true}, // forgotten in a pause
		{cruise{rate: 110, sent: 50200, resent: 3000}, false},
		{cruise{rate: 7000, sent: 60000, resent: 4000}, false},
		{cruise{rate: 3000, sent: 61000, resent: 4200}, false},                   // shared, and the queue overflows
		{cruise{rate: 1000, sent: 62000, resent: 4200, rtt: time.Second}, false}, // or is long
		{cruise{rate: 1000, sent: 63000, resent: 4200}, true},                    // but has gone
	} {
		if s.doubts(step.now) != step.restart {
			t.Errorf("step %d", i)
		}
	}
}

func TestAShoreLinkStartsAgainOnlyOnAPathThatHasBeenCalm(t *testing.T) {
	const ms = time.Millisecond
	var h headroomCheck
	for i, step := range []struct {
		at, rtt      time.Duration
		sent, resent uint64
		restart      bool
	}{
		{0, 205 * ms, 1000, 5, false},
		{500 * ms, 205 * ms, 2000, 10, false}, // too soon to say
		{750 * ms, 205 * ms, 3000, 15, true},
		{2000 * ms, 205 * ms, 4000, 20, false},
		{2750 * ms, 300 * ms, 5000, 25, false}, // a queue
		{3000 * ms, 205 * ms, 6000, 30, false},
		{3500 * ms, 205 * ms, 7000, 300, false}, // overflow
	} {
		now := cruise{sent: step.sent, resent: step.resent, rtt: step.rtt, leastRTT: 200 * ms}
		if h.finds(now, time.Unix(1, 0).Add(step.at)) != step.restart {
			t.Errorf("step %d", i)
		}
	}
}

func TestAStartUpIsBegunAtEachEndOfABurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var restarts atomic.Int32
		var underWay atomic.Bool
		b := newBursts(func() bool {
			if underWay.Load() {
				return false
			}
			restarts.Add(1)
			return true
		})
		expect := func(when string, want int32) {
			if synctest.Wait(); restarts.Load() != want {
				t.Fatalf("%s there had been %d restarts, not %d", when, restarts.Load(), want)
			}
		}
		for range 10 {
			b.write()
			time.Sleep(burstGap / 2)
		}
		expect("during a burst", 1)
		underWay.Store(true)
		time.Sleep(5 * burstGap)
		expect("while its data was still under way", 1)
		underWay.Store(false)
		time.Sleep(time.Hour)
		expect("long after it", 2)
		b.write()
		expect("at the next", 3)
	})
}
