package attack

import (
	"context"
	"runtime"
	"testing"
	"time"

	"tidewater/internal/exchange"
	"tidewater/internal/link"
)

// flood has some readers send requests on so many connections each. Those wait their turn behind one that never comes,
// and their bytes wait in the station's windows. It measures the whole process, so no other test may run beside it.
func flood(t *testing.T, readers, conns, requests int) {
	f := startFleet(t, 1)
	method := link.Method{Name: exchange.ClaimMethod.Name, MaxConcurrent: 1000}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	heap := func() int64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc >> 20)
	}
	filler, before := make([]byte, 7<<20), heap()
	for range readers {
		r := f.rogue("reader")
		check(t, must(r.Node.Open(ctx, f.stations[0].target(), method)).Flush())
		for range conns {
			node := link.New(r.key, r.Book, nil)
			defer node.Close()
			for range requests {
				if s, err := node.Open(ctx, f.stations[0].target(), method); err == nil {
					_, _ = s.Write(filler)
				}
			}
		}
	}
	if held := heap() - before; held > 700 {
		t.Errorf("readers have made the station hold %d MiB", held)
	}
}

func TestOneMembersRequestsThatWaitDoNotFillAStationsMemory(t *testing.T) { flood(t, 1, 7, 17) }

func TestManyMembersRequestsThatWaitDoNotFillAStationsMemory(t *testing.T) { flood(t, 24, 1, 6) }
