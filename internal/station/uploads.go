package station

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/net/exchange"
	"tidewater/internal/station/epoch"
)

// announce keeps the sequencer told of a large upload, until stop is called. taken counts its edits so far.
func (d *driver) announce(ctx context.Context, edits uint64, taken func() int64) (stop func()) {
	if edits < exchange.LargeUpload {
		return func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	var telling sync.WaitGroup
	telling.Go(func() {
		u, pace := epoch.Upload{Number: rand.Uint64(), Edits: edits}, uploadPace{since: time.Now()}
		for told := int64(0); op.Sleep(ctx, epoch.UploadInterval) == nil; {
			if now := taken(); now > told {
				told, u.Left = now, pace.left(time.Now(), now, int64(edits))
				d.step(u)
			}
		}
	})
	return func() { cancel(); telling.Wait() }
}

// An uploadPace leaves out the time until the first edits, once it can. That goes in opening TCP's window.
type uploadPace struct {
	since time.Time
	taken int64 // by then
}

// left returns how long the rest will take. taken must rise from call to call.
func (p *uploadPace) left(now time.Time, taken, edits int64) time.Duration {
	left := float64(now.Sub(p.since)) * float64(edits-taken) / float64(taken-p.taken)
	if p.taken == 0 {
		p.since, p.taken = now, taken
	}
	return time.Duration(min(left, float64(time.Hour)))
}
