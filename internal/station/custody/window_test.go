package custody

import (
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/base/op"
)

func TestWindow(t *testing.T) {
	const message = 100 << 10
	whole, errWaits := int64(op.Workers())*copyWindow, errors.New("the source waits")
	// ahead returns how much a source sends beyond what a receiver has stored, when that stops after some messages.
	ahead := func(sending, receiving *window, stored int) int64 {
		out, in := sendWindow{windowUser: windowUser{of: sending}}, receiveWindow{windowUser: windowUser{of: receiving}}
		defer out.close()
		defer in.close()
		var receipts []receipt
		for out.await(func(v any) error {
			if len(receipts) == 0 {
				return errWaits
			}
			*v.(*receipt), receipts = receipts[0], receipts[1:]
			return nil
		}) == nil {
			if out.add(message); stored > 0 {
				stored--
				if r, due := in.stored(message); due {
					receipts = append(receipts, r)
				}
			}
		}
		return out.bytes - in.bytes
	}
	for name, c := range map[string]struct {
		othersSent, othersReceived int64
		stored                     int
		want                       int64
	}{
		"receiver_busy_from_the_start": {0, 0, 0, leastWindow},
		"alone":                        {0, 0, 100, whole},
		"source_has_others":            {3, 0, 100, whole / 4},
		"receiver_has_others":          {0, 1, 100, whole / 2},
		"very_many":                    {5000, 5000, 100, leastWindow},
	} {
		t.Run(name, func(t *testing.T) {
			var sending, receiving window
			sending.streams.Add(c.othersSent)
			receiving.streams.Add(c.othersReceived)
			if got := ahead(&sending, &receiving, c.stored); got > c.want+message || got < c.want-leastWindow/2 {
				t.Errorf("%d bytes were on their way, not about %d", got, c.want)
			}
			if sending.streams.Load() != c.othersSent || receiving.streams.Load() != c.othersReceived {
				t.Error("a stream that has ended still has a share")
			}
		})
	}
	t.Run("caller_that_closes_its_side", func(t *testing.T) {
		out := sendWindow{windowUser: windowUser{of: new(window), bytes: 100 * whole}}
		if err := out.await(func(any) error { return io.EOF }); err != nil {
			t.Error(err)
		}
	})
}

func TestThrottle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for busy, want := range map[bool]time.Duration{true: 10 * time.Second, false: 0} {
			th, began := new(throttle), time.Now()
			for range 100 {
				_ = th.charge(t.Context(), op.Workers()*overdueRate/10, func() bool { return busy })
			}
			if took := time.Since(began); (took - want).Abs() > giveWayStep {
				t.Errorf("busy %v: the copies took %v, not %v", busy, took, want)
			}
		}
	})
}
