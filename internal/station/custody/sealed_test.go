package custody

import (
	"bytes"
	"testing"

	"tidewater/internal/store/chunk"
)

// One custodian takes all its bundles before the other begins, and they are twice as many as fit.
func TestSealedBundles(t *testing.T) {
	const n = 2 * maxSealedBytes >> 20
	var s sealedBundles
	for _, want := range []int{n, n / 2} {
		sealed := 0
		for i := range byte(n) {
			data, _, err := s.take(nodeQueue{alone: []chunk.Hash{{i}}}, 2, func() ([]byte, int, error) {
				sealed++
				return bytes.Repeat([]byte{i}, 1<<20), 1, nil
			})
			if err != nil || data[0] != i || s.bytes > maxSealedBytes {
				t.Fatalf("bundle %d came for %d, and %d bytes wait: %v", data[0], i, s.bytes, err)
			}
		}
		if sealed != want {
			t.Errorf("%d bundles were sealed, not %d", sealed, want)
		}
	}
}
