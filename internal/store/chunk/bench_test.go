package chunk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
)

// benchLeaves returns leaves of made-up rows or, if CHUNK_BENCH_ROWS names a
// file, of 32 of its lines each.
func benchLeaves(b *testing.B) (leaves []Chunk) {
	if path := os.Getenv("CHUNK_BENCH_ROWS"); path != "" {
		data, err := os.ReadFile(path)
		check(b, err)
		for rows := range slices.Chunk(bytes.SplitAfter(data, []byte("\n")), 32) {
			if len(rows) == 32 && len(leaves) < 2000 {
				leaves = append(leaves, New(bytes.Join(rows, nil)))
			}
		}
		return leaves
	}
	for r := seeded(1); len(leaves) < 2000; {
		leaves = append(leaves, testLeaf(r, 80))
	}
	return leaves
}

func benchStore(b *testing.B, dir string, small bool) *Store {
	s, err := Open(dir, Options{Small: small})
	check(b, err)
	b.Cleanup(func() { s.Close() })
	return s
}

// BenchmarkRewrite reads, edits, hashes and stores leaves, round after round, as a station does.
func BenchmarkRewrite(b *testing.B) {
	for _, edit := range []string{"field", "newrow"} {
		for _, form := range []string{"whole", "delta"} {
			b.Run(edit+"/"+form, func(b *testing.B) {
				r, s, leaves := seeded(2), benchStore(b, b.TempDir(), false), benchLeaves(b)
				heads := make([]Hash, len(leaves))
				for i, c := range leaves {
					heads[i] = c.Hash
					check(b, s.Put(c, Chunk{}))
				}
				check(b, s.Sync())
				before, raw := s.Stats().BytesWritten, 0
				b.ReportAllocs()
				for n := 0; b.Loop(); n++ {
					i := n % len(heads)
					like, err := GetOne(b.Context(), s, heads[i])
					check(b, err)
					var next Chunk
					if edit == "field" {
						next = edited(r, like)
					} else {
						next = replaceRow(like, leaves[r.IntN(len(leaves))], n)
					}
					if form == "whole" {
						like = Chunk{}
					}
					check(b, s.Put(next, like))
					heads[i], raw = next.Hash, raw+len(next.Data)
				}
				check(b, s.Sync())
				b.ReportMetric(float64(s.Stats().BytesWritten-before)/float64(b.N), "written-B/op")
				b.ReportMetric(float64(raw)/float64(b.N), "leaf-B")
			})
		}
	}
}

// replaceRow drops c's first row, and inserts a row of other in the middle.
func replaceRow(c, other Chunk, n int) Chunk {
	rowAt := func(data []byte, at int) (from, to int) {
		return bytes.LastIndexByte(data[:at], '\n') + 1, at + bytes.IndexByte(data[at:], '\n') + 1
	}
	from, to := rowAt(other.Data, n*7919%len(other.Data))
	_, first := rowAt(c.Data, 0)
	_, middle := rowAt(c.Data, first+n*104729%(len(c.Data)-first))
	return New(slices.Concat(c.Data[first:middle], other.Data[from:to], c.Data[middle:]))
}

func BenchmarkSteps(b *testing.B) {
	r, s, leaves := seeded(2), benchStore(b, b.TempDir(), false), benchLeaves(b)
	var next, later []Chunk
	var frames []Frame
	for i, c := range leaves {
		check(b, s.Put(c, Chunk{}))
		leaves[i] = mustGet(b, s, c)
		next = append(next, edited(r, c))
		later = append(later, edited(r, edited(r, edited(r, next[i]))))
		frames = append(frames, Pack(next[i], leaves[i]))
		check(b, s.PutFrame(frames[i]))
	}
	_, err := s.saveIndex()
	check(b, err)
	step := func(name string, f func(i int)) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for n := 0; b.Loop(); n++ {
				f(n % len(leaves))
			}
		})
	}
	step("hash", func(i int) { Sum(leaves[i].Data) })
	step("pack-whole", func(i int) { Pack(next[i], Chunk{}) })
	step("pack-1-edit", func(i int) { Pack(next[i], leaves[i]) })
	step("pack-4-edits", func(i int) { Pack(later[i], leaves[i]) })
	step("get-whole", func(i int) { mustGet(b, s, leaves[i]) })
	step("get-delta", func(i int) { mustGet(b, s, next[i]) })
	step("put-delta-frame", func(i int) {
		f := frames[i]
		f.Hash = Hash(noise(r, len(f.Hash)))
		check(b, s.PutFrame(f))
	})
	step("has-present", func(i int) { s.Has(leaves[i].Hash) })
	step("has-absent", func(int) { s.Has(Hash(noise(r, len(Hash{})))) })
}

// BenchmarkShortCommand opens a store that has an index on disk, and closes it.
func BenchmarkShortCommand(b *testing.B) {
	for _, commit := range []bool{false, true} {
		b.Run(fmt.Sprint("commit=", commit), func(b *testing.B) {
			r, dir := seeded(1), b.TempDir()
			s := benchStore(b, dir, true)
			for range 100_000 {
				check(b, s.Put(New(noise(r, 40)), Chunk{}))
			}
			check(b, s.Close())
			before := s.Stats().Bytes
			for b.Loop() {
				var err error
				s, err = Open(dir, Options{Small: true})
				if check(b, err); commit {
					check(b, errors.Join(s.Put(New(noise(r, 300)), Chunk{}), setMeta(s, "head", string(noise(r, 32)))))
				}
				check(b, s.Close())
			}
			b.ReportMetric(float64(s.Stats().Bytes-before)/float64(b.N), "disk-B/op")
		})
	}
}

// BenchmarkLargeIndex puts small chunks from all cores, and reports what the
// store then keeps in memory. Give it millions: -benchtime 4000000x.
func BenchmarkLargeIndex(b *testing.B) {
	for _, small := range []bool{false, true} {
		b.Run(fmt.Sprint("small=", small), func(b *testing.B) {
			s := benchStore(b, b.TempDir(), small)
			var next atomic.Uint64
			b.RunParallel(func(pb *testing.PB) {
				for pb.Next() {
					if err := s.Put(New(binary.AppendUvarint(nil, next.Add(1))), Chunk{}); err != nil {
						b.Error(err)
					}
				}
			})
			b.StopTimer()
			runtime.GC()
			var mem runtime.MemStats
			runtime.ReadMemStats(&mem)
			b.ReportMetric(float64(mem.HeapAlloc)/(1<<20), "heap-MiB")
			b.ReportMetric(float64(s.index.table.size())/float64(b.N), "index-B/op")
			b.ReportMetric(float64(s.index.table.written.Load())/float64(b.N), "index-written-B/op")
		})
	}
}
