package peer

import (
	"tidewater/internal/base/memory"
	"tidewater/internal/store/extsort"
)

// sortBytes is the memory that sorting has by itself. The rest spills to the scratch folder.
const sortBytes = 160 << 20

// lendMemory gives a station's sorting what the rest of the process leaves, until the peer closes. In a burst it holds about
// 250 MiB of rows for a few seconds, while its caches and queues are nearly empty. See journal/each-row-once.md.
func (p *Peer) lendMemory(space *extsort.Space) {
	memory.Lend(p.Ctx, space.Held, func(bytes int64) {
		if err := space.Allow(bytes); err != nil {
			p.Log.Warn("sorted rows stay in memory", "error", err)
		}
	})
}
