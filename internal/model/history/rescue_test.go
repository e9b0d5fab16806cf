package history

import (
	"testing"

	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

func TestStartOfRescue_NamesAnyNumberOfWriters(t *testing.T) {
	writers := make([]record.Writer, 3000)
	for i := range writers {
		sum := chunk.Sum(Marshal(i))
		copy(writers[i][:], sum[:])
	}
	for _, n := range []int{0, 1, 300, len(writers)} {
		message := StartOfRescue(writers[:n])
		for i, w := range writers {
			if len(message) > MaxMessage || IsCarriedIn(message, w) != (i < n) {
				t.Fatalf("the message for %d writers has %d bytes, and is wrong about number %d", n, len(message), i)
			}
		}
	}
}
