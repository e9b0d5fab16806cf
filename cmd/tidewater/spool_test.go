package main

import (
	"bytes"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestSpool(t *testing.T) {
	const memory = 4 * minSpoolBlock
	data := make([]byte, 3*memory+5)
	rand.NewChaCha8([32]byte{}).Read(data)
	for _, n := range []int{0, 1, minSpoolBlock, memory, memory + 1, len(data)} {
		for _, step := range []int{670, len(data)} {
			s := &spool{dir: t.TempDir(), memory: memory}
			for part := range slices.Chunk(data[:n], step) {
				if _, err := s.Write(part); err != nil {
					t.Fatal(err)
				}
			}
			if (s.files != nil) != (n > memory) {
				t.Errorf("%d bytes: the file is %v", n, s.files)
			}
			var out bytes.Buffer
			if _, err := printSpool(&out, s); err != nil || !bytes.Equal(out.Bytes(), data[:n]) {
				t.Errorf("%d bytes in steps of %d: got %d, %v", n, step, out.Len(), err)
			}
			s.Close()
			if left, _ := os.ReadDir(s.dir); len(left) > 0 {
				t.Errorf("%v is left behind", left)
			}
		}
	}
}

func printSpool(w io.Writer, s *spool) (int64, error) {
	r, err := s.Reader()
	if err != nil {
		return 0, err
	}
	return io.Copy(w, r)
}

func TestSpoolFailsWithoutRoom(t *testing.T) {
	s := &spool{dir: filepath.Join(t.TempDir(), "missing"), memory: minSpoolBlock}
	if _, err := s.Write(make([]byte, minSpoolBlock+1)); err == nil {
		t.Fatal("bytes were dropped silently")
	}
}

// BenchmarkSpool holds a port call's answer, and prints it to a file.
func BenchmarkSpool(b *testing.B) {
	const answer = 130 << 20
	block := make([]byte, 256<<10)
	for name, memory := range map[string]int{"memory": spoolMemory, "file": 2 * maxSpoolBlock} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(answer)
			for b.Loop() {
				s := &spool{dir: b.TempDir(), memory: memory}
				for range answer / len(block) {
					s.Write(block)
				}
				out, err := os.CreateTemp(s.dir, "stdout")
				if err != nil {
					b.Fatal(err)
				}
				if _, err := printSpool(out, s); err != nil {
					b.Fatal(err)
				}
				s.Close()
				out.Close()
				os.Remove(out.Name())
			}
		})
	}
}
