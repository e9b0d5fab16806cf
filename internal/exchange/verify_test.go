package exchange

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestASilenceIsJudgedByTheGapsBeforeIt(t *testing.T) {
	for gap, want := range map[time.Duration]time.Duration{NoticeInterval: noticeSlack, 800 * time.Millisecond: 2400 * time.Millisecond, 2 * time.Second: 5 * noticeSlack} {
		synctest.Test(t, func(t *testing.T) {
			ctx, giveUp := context.WithCancel(t.Context())
			heard := watchNotices(ctx, 2500*time.Millisecond, giveUp)
			for range 20 {
				time.Sleep(gap)
				synctest.Wait()
				heard(false)
			}
			last := time.Now()
			if <-ctx.Done(); (time.Since(last) - want).Abs() > 100*time.Millisecond {
				t.Errorf("after gaps of %v it waited %v", gap, time.Since(last))
			}
		})
	}
}
