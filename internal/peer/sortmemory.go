package peer

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"

	"tidewater/internal/store/extsort"
)

const (
	// sortBytes is the memory that sorting can count on. The rest spills to the scratch folder.
	sortBytes = 160 << 20
	// liveCeiling is the live heap up to which a station's sorting may have more. In a burst a station holds about
	// 250 MiB of rows for a few seconds, while its caches and queues are nearly empty. See journal/each-row-once.md.
	liveCeiling = 410 << 20
)

// lendMemory tells the space after each garbage collection how much the rest of the process leaves it, until the peer closes.
func (p *Peer) lendMemory(space *extsort.Space) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for {
		collected := make(chan struct{})
		runtime.AddCleanup(new(*byte), func(c chan struct{}) { close(c) }, collected)
		metrics.Read(live)
		others := max(int64(live[0].Value.Uint64())-space.Held(), 0)
		if err := space.Allow(min(liveCeiling, debug.SetMemoryLimit(-1)/4*3) - others); err != nil {
			p.Log.Warn("sorted rows stay in memory", "error", err)
		}
		select {
		case <-collected:
		case <-p.Ctx.Done():
			return
		}
	}
}
