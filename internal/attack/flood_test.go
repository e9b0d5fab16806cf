package attack

import (
	"context"
	"runtime"
	"testing"
	"time"

	"tidewater/internal/exchange"
	"tidewater/internal/knownbug"
	"tidewater/internal/link"
)

// The requests wait their turn behind one that never comes, and their bytes wait in the station's windows.
func TestKnownBugRequestsThatWaitFillAStationsMemory(t *testing.T) {
	knownbug.Expect(t, `a reader has made the station hold \d+ MiB`, func(t *testing.T) {
		f := newFleet(t, 1)
		r, method := f.rogue("reader"), link.Method{Name: exchange.ClaimMethod.Name, MaxConcurrent: 1000}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		heap := func() int64 {
			var m runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&m)
			return int64(m.HeapAlloc >> 20)
		}
		filler, before := make([]byte, 7<<20), heap()
		check(t, must(r.Node.Open(ctx, f.stations[0].target(), method)).Flush())
		for range 7 {
			node := link.New(r.key, r.Book, nil)
			defer node.Close()
			for range 17 {
				_, _ = must(node.Open(ctx, f.stations[0].target(), method)).Write(filler)
			}
		}
		if held := heap() - before; held > 700 {
			t.Errorf("a reader has made the station hold %d MiB", held)
		}
	})
}
