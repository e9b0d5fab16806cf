// Package gauge measures how fast a station's processor, disk and link are. The sequencer compares those pulses.
package gauge

import (
	"cmp"
	"context"
	"math"
	"runtime"
	"slices"
	"time"

	"tidewater/internal/net/link"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/chunk"
)

// Run calls took once in each [epoch.PulseInterval], until ctx ends.
func Run(ctx context.Context, node *link.Node, store *chunk.Store, took func(epoch.Pulse)) {
	var cpu processor
	for last := time.Now(); ; {
		use, task := cpu.watch(ctx, last.Add(epoch.PulseInterval))
		if ctx.Err() != nil {
			return
		}
		delivery := node.LookAtDelivery()
		use.carried(delivery.Sent + delivery.Received)
		pulse := pulseOf(delivery, time.Since(last))
		pulse.Speed, pulse.Flush, last = use.speed(task), use.diskDelay(store.TakeFlushDelay(), runtime.GOMAXPROCS(0)), time.Now()
		took(pulse)
	}
}

func pulseOf(d link.Delivery, elapsed time.Duration) epoch.Pulse {
	p := epoch.Pulse{Sent: clamp(float64(d.Sent) / elapsed.Seconds()), Received: clamp(float64(d.Received) / elapsed.Seconds())}
	for id, bytes := range d.Late {
		p.Backlogs = append(p.Backlogs, epoch.Backlog{To: id, Bytes: clamp(float64(bytes))})
	}
	slices.SortFunc(p.Backlogs, func(a, b epoch.Backlog) int { return cmp.Compare(b.Bytes, a.Bytes) })
	p.Backlogs = p.Backlogs[:min(len(p.Backlogs), epoch.MaxBacklogs)]
	return p
}

func clamp(x float64) uint32 { return uint32(min(max(x, 0), math.MaxUint32)) }
