package attack

import (
	"context"
	"encoding/binary"
	"runtime"
	"testing"
	"time"

	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
)

func heapMiB() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc >> 20)
}

// flood has some readers send requests on so many connections each. Those wait their turn behind one that never comes,
// and their bytes wait in the station's windows. It measures the whole process, so no other test may run beside it.
func flood(t *testing.T, readers, conns, requests int) {
	f := startFleet(t, 1)
	method := link.Method{Name: exchange.ClaimMethod.Name, MaxConcurrent: 1000}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	filler, before := make([]byte, 7<<20), heapMiB()
	for range readers {
		r := f.rogue("reader")
		check(t, must(r.Node.Open(ctx, f.stations[0].target(), method)).Flush())
		for range conns {
			node := link.New(r.key, r.Rosters, nil)
			defer node.Close()
			for range requests {
				if s, err := node.Open(ctx, f.stations[0].target(), method); err == nil {
					_, _ = s.Write(filler)
				}
			}
		}
	}
	if held := heapMiB() - before; held > 700 {
		t.Errorf("readers have made the station hold %d MiB", held)
	}
}

//test:norace
func TestOneMembersRequestsThatWaitDoNotFillAStationsMemory(t *testing.T) { flood(t, 1, 7, 17) }

//test:norace
func TestManyMembersRequestsThatWaitDoNotFillAStationsMemory(t *testing.T) { flood(t, 24, 1, 6) }

// unfinished has some readers each send all but the last byte of a request, which the station reads.
func unfinished(t *testing.T, readers, size int) {
	f := startFleet(t, 1)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	request, before := append(binary.BigEndian.AppendUint32(nil, uint32(size)), make([]byte, size-1)...), heapMiB()
	for range readers {
		_, _ = must(f.rogue("reader").Node.Open(ctx, f.stations[0].target(), link.Method{Name: "walk"})).Write(request)
	}
	if held := heapMiB() - before; held > 700 {
		t.Errorf("readers have made the station hold %d MiB", held)
	}
}

//test:norace
func TestSomeMembersRequestsThatWaitForTheirEndsDoNotFillAStationsMemory(t *testing.T) {
	unfinished(t, 16, 60<<20)
}

//test:norace
func TestHundredsOfMembersRequestsThatWaitForTheirEndsDoNotFillAStationsMemory(t *testing.T) {
	unfinished(t, 250, 4<<20)
}

//test:norace
func TestHundredsOfMembersRequestsThatWaitDoNotFillAStationsMemory(t *testing.T) { flood(t, 120, 1, 1) }
