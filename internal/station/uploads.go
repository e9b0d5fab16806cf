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
		u, began := epoch.Upload{Number: rand.Uint64(), Edits: edits}, time.Now()
		for told := int64(0); op.Sleep(ctx, epoch.UploadInterval) == nil; {
			if now := taken(); now > told {
				left := time.Since(began).Seconds() * (float64(edits)/float64(now) - 1)
				told, u.Left = now, time.Duration(min(left, time.Hour.Seconds())*float64(time.Second))
				d.step(u)
			}
		}
	})
	return func() { cancel(); telling.Wait() }
}
