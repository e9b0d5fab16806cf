package extsort

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime/metrics"
	"sync"
	"testing"
	"time"
)

var largeRows = flag.Int("rows", 2_000_000, "the size of the large set")

// fill adds rows like index entries: a 55-byte key with a long shared prefix,
// and a 350-byte value of which 48 bytes don't compress.
func fill(b *testing.B, s *Set, seed, rows int) {
	r, w := rand.New(rand.NewPCG(uint64(seed), 0)), s.NewWriter()
	key, value := append(make([]byte, 0, 55), "sHippoglossoides platessoides (Fabricius)\x00"...)[:55], make([]byte, 350)
	for range rows {
		key[42] = byte(r.IntN(16))
		binary.BigEndian.PutUint64(key[47:], r.Uint64())
		for i := range 6 {
			binary.BigEndian.PutUint64(value[i*56:], r.Uint64())
		}
		if err := w.Add(key, value); err != nil {
			b.Error(err)
			break
		}
	}
	if err := w.Close(); err != nil {
		b.Error(err)
	}
}

func drain(b *testing.B, it *Iter, limit int) {
	defer it.Close()
	for ; limit > 0 && it.Next(); limit-- {
	}
	if err := it.Err(); err != nil {
		b.Fatal(err)
	}
}

// BenchmarkSort writes and reads a set with one goroutine.
func BenchmarkSort(b *testing.B) {
	for _, rows := range []int{1, 1000, 50_000, 600_000} {
		b.Run(fmt.Sprint(rows), func(b *testing.B) {
			sp := newSpace(b, 200<<20)
			b.ReportAllocs()
			for b.Loop() {
				s := sp.NewSet()
				fill(b, s, 0, rows)
				drain(b, s.Read(nil, nil), rows)
				s.Close()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*rows), "ns/row")
		})
	}
}

// BenchmarkLargeSet fills a set from 32 writers within 200 MiB, then reads it.
func BenchmarkLargeSet(b *testing.B) {
	const writers = 32
	s := newSpace(b, 200<<20).NewSet()
	defer s.Close()
	start, stop := time.Now(), watchHeap()
	var wg sync.WaitGroup
	for i := range writers {
		wg.Go(func() { fill(b, s, i, *largeRows/writers) })
	}
	wg.Wait()
	b.Logf("%d rows, %d MB in %v: %d sheets, at most %d MiB of live heap", s.Rows(), s.Bytes()/1e6, time.Since(start), len(s.sheets), stop()>>20)

	b.Run("all", func(b *testing.B) {
		b.SetBytes(s.Bytes())
		for b.Loop() {
			drain(b, s.Read(nil, nil), *largeRows)
		}
	})
	b.Run("100 rows", func(b *testing.B) {
		lo := append([]byte{}, s.sheets[0].first...)
		b.ReportAllocs()
		for b.Loop() {
			lo[42], lo[47] = byte(rand.IntN(16)), byte(rand.IntN(256))
			drain(b, s.Read(lo, nil), 100)
		}
	})
}

// watchHeap returns a function that stops the watch and gives the peak live heap.
func watchHeap() func() uint64 {
	peak := make(chan uint64)
	go func() {
		var most uint64
		for sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}; ; {
			select {
			case peak <- most:
				return
			case <-time.After(10 * time.Millisecond):
				metrics.Read(sample)
				most = max(most, sample[0].Value.Uint64())
			}
		}
	}()
	return func() uint64 { return <-peak }
}
