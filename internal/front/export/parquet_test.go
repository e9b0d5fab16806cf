package export

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
)

// A heapWatcher notes the most live heap at the start of each 16 MiB that is written to it.
type heapWatcher struct{ written, next, most int64 }

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // which empties the pools
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func (w *heapWatcher) Write(p []byte) (int, error) {
	if w.written += int64(len(p)); w.written > w.next {
		w.next, w.most = w.written+16<<20, max(w.most, liveHeap())
	}
	return len(p), nil
}

func TestGeoParquetAsksForTheMemoryThatItTakes(t *testing.T) {
	random, noise := rand.NewChaCha8([32]byte{}), make([]byte, 500_000)
	for name, c := range map[string]struct {
		records int
		field   func(n int) string
	}{
		"long values": {70, func(int) string { _, _ = random.Read(noise); return fmt.Sprintf(`"track":"%x"`, noise) }},
		"many fields": {3000, func(n int) string { return fmt.Sprintf(`"f%d":%d`, n, n) }},
	} {
		a := &Answer{format: GeoParquet}
		for n := range c.records {
			fmt.Fprintf(a.receiver(), `{"occurrenceID":"r%d",%s}`+"\n", n, c.field(n))
		}
		var asked int64
		before, out := liveHeap(), new(heapWatcher)
		if err := a.Write(out, Layout{Room: func(bytes int64) error { asked = bytes; return nil }}); err != nil {
			t.Fatal(err)
		}
		t.Logf("%s: %d MiB were asked for, and %d taken", name, asked>>20, (out.most-before)>>20)
		if a.Close(); out.most-before > asked {
			t.Fail()
		}
	}
}
