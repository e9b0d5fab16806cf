package custody

import (
	"testing"

	"tidewater/internal/store/chunk"
)

// One custodian takes all its bundles before the other begins, and they are twice as many as fit.
func TestSealedBundles(t *testing.T) {
	const n = 2 * maxSealedBytes >> 20
	var s sealedBundles
	var b chunk.Bundle
	for _, want := range []int{0, n/2 - 1} {
		reused := 0
		for i := range byte(n) {
			b.Add(chunk.Frame{Hash: chunk.Hash{i}, Body: make([]byte, 1<<20)})
			data, shared := s.seal(&b, 2)
			err := new(chunk.Unbundler).Each(data, func(f chunk.Frame) error {
				if f.Hash[0] != i {
					t.Errorf("bundle %d came in place of %d", f.Hash[0], i)
				}
				return nil
			})
			if err != nil || s.bytes > maxSealedBytes {
				t.Fatalf("%d bytes wait: %v", s.bytes, err)
			} else if shared {
				reused++
			}
		}
		if reused != want {
			t.Errorf("%d bundles were shared, not %d", reused, want)
		}
	}
}
