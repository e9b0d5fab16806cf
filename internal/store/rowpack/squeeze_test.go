package rowpack

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSqueeze(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	var opened Streams
	t.Run("comes_back", func(t *testing.T) {
		for _, n := range []int{0, 1, 11, 12, 100, squeezedPart - 3, 3*squeezedPart + 1} {
			noise := make([]byte, n)
			_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
			for _, text := range [][]byte{make([]byte, n), noise, []byte(letters(r, base64.letters, n)), catches(r, n/150)} {
				s := Streams{Steps: text[:len(text)/2], Text: text, Noise: noise}
				if err := opened.Unsqueeze(s.Squeeze(nil)); err != nil || !bytes.Equal(opened.Append(nil), s.Append(nil)) {
					t.Fatalf("%d bytes came back changed: %v", len(text), err)
				}
			}
		}
	})

	t.Run("is_nearly_as_dense", func(t *testing.T) {
		var s Streams
		for range 10 {
			s.PackColumns(catches(r, maxRows))
		}
		if squeezed, compressed := len(s.Squeeze(nil)), len(s.Compress(nil)); squeezed > compressed*106/100 {
			t.Errorf("%d bytes, where Compress takes %d", squeezed, compressed)
		}
	})

	t.Run("damaged", func(t *testing.T) {
		squeezed := Streams{Text: catches(r, 30)}.Squeeze(nil)
		for at := range squeezed {
			if opened.Unsqueeze(squeezed[:at]) == nil {
				t.Fatalf("its first %d bytes were accepted", at)
			}
			damaged := slices.Clone(squeezed)
			damaged[at] ^= 1 << r.IntN(8)
			_ = opened.Unsqueeze(damaged) // which must not panic
		}
	})
}
