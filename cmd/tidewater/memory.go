package main

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"tidewater/internal/base/memory"
	"tidewater/internal/base/op"
)

const (
	// memoryLimit leaves room, under a peer's 700 MiB, for what Go doesn't count.
	memoryLimit = 550 << 20
	// What is live beyond its budget raises that limit, up to lastLimit. Right under its limit, a peer does little but
	// collect, and is taken for dead.
	lastLimit = 610 << 20
	// gcPercent spends memory under that limit to save CPU. What it costs an
	// idle peer, releaseWhenIdle gives back.
	gcPercent = 400
	// boatGCPercent is for a serving boat or reader, which saves no CPU by more. See journal/a-boats-memory.md.
	boatGCPercent = 200

	idleInterval = 3 * time.Second
	// idleAllocation is the most that an idle peer allocates in one interval.
	idleAllocation = 512 << 10
	// The sequencer of a large fleet is never that idle, as it hears from every station twice a second. It is calm if it
	// allocates less than calmAllocation, and then keeps no more than calmGarbage.
	calmAllocation, calmGarbage = 12 << 20, 48 << 20
	// worthReleasing is the least garbage that a forced collection is spent on.
	worthReleasing = 2 << 20
)

// limitMemory tunes the collector, unless the environment does.
func limitMemory() {
	limitHeap(0)
	allowGarbage(gcPercent)
}

func limitHeap(live int64) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(min(memoryLimit+max(live-memory.Ceiling, 0), lastLimit))
	}
}

func allowGarbage(percent int) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(percent)
	}
}

// releaseWhenIdle returns garbage to the system once work has stopped. Left to
// itself, the runtime would keep several times the live heap for good. It also keeps the limit up to date.
func releaseWhenIdle(ctx context.Context) {
	var previous, released uint64 // bytes ever allocated, at the last look and the last release
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}}
	for op.Sleep(ctx, idleInterval) == nil {
		metrics.Read(samples)
		allocated, live, scanned := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64()
		limitHeap(int64(live))
		if worthCollecting(allocated-previous, allocated-released, live, scanned) {
			runtime.GC() // buffers in a sync.Pool outlive one collection
			debug.FreeOSMemory()
			released = allocated
		}
		previous = allocated
	}
}

// worthCollecting takes the bytes that were allocated in the last interval and since the last release, those in use, and
// those that a collection must scan. Hundreds of connections make that last many.
func worthCollecting(lately, garbage, live, scanned uint64) bool {
	idle := lately < idleAllocation && garbage > max(worthReleasing, live/4, scanned)
	return idle || lately < calmAllocation && garbage > max(calmGarbage, live/2)
}
