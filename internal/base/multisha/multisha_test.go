package multisha

import (
	"bytes"
	"crypto/sha256"
	"math/rand/v2"
	"testing"
)

func messages(sizes ...int) []Message {
	source, all := rand.NewChaCha8([32]byte{}), make([]Message, len(sizes))
	for i, size := range sizes {
		all[i].Data = make([]byte, size)
		source.Read(all[i].Data)
	}
	return all
}

func hashers() map[string]*Hasher {
	all := map[string]*Hasher{"default": {}}
	for i, k := range kernels {
		all[k.name] = &Hasher{kernel: &kernels[i]}
	}
	return all
}

// Batches of every size leave Drain lanes at every stage: not begun, part way, and within their padding.
func TestHasherAgreesWithTheStandardLibrary(t *testing.T) {
	for name, h := range hashers() {
		t.Run(name, func(t *testing.T) {
			r := rand.New(rand.NewPCG(1, 2))
			for round := range 600 {
				sizes := make([]int, round%41)
				for i := range sizes {
					sizes[i] = r.IntN([]int{130, 130, 300, 5000, 5000, 5000, 150_000}[round%7])
				}
				got, want := messages(sizes...), messages(sizes...)
				for i := range got {
					h.Add(&got[i])
				}
				h.Drain()
				for i, m := range got {
					if !m.Done || m.Sum != sha256.Sum256(want[i].Data) || !bytes.Equal(m.Data, want[i].Data) {
						t.Fatalf("message %d of sizes %v is wrong", i, sizes)
					}
				}
			}
		})
	}
}

// BenchmarkHasher hashes about the leaves of one segment.
func BenchmarkHasher(b *testing.B) {
	sizes, total := make([]int, 64), 0
	for i := range sizes {
		sizes[i] = 2000 + i*7919%24000
		total += sizes[i]
	}
	leaves := messages(sizes...)
	b.Run("one_by_one", func(b *testing.B) {
		for b.SetBytes(int64(total)); b.Loop(); {
			for _, m := range leaves {
				sha256.Sum256(m.Data)
			}
		}
	})
	for name, h := range hashers() {
		b.Run(name, func(b *testing.B) {
			for b.SetBytes(int64(total)); b.Loop(); h.Drain() {
				for i := range leaves {
					h.Add(&leaves[i])
				}
			}
		})
	}
}
