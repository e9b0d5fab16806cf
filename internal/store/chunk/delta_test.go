package chunk

import (
	"strings"
	"testing"
)

// All windows of a repeated byte share a slot, which has the last. Each run from there gains only a few bytes.
func TestDeltaGivesUpOnRunsThatGainLittle(t *testing.T) {
	padding := strings.Repeat(" ", 64<<10)
	base, target := []byte(strings.Repeat("a", len(padding))+padding+"b"), []byte("c"+padding+"d")
	if new(search).run(base, target, len(target), nil) {
		t.Error("the search went on to the end, which compares all earlier bytes again for each window")
	}
	frame := Pack(New(target), New(base))
	if !frame.Base.IsZero() || len(frame.Body) > len(target)/10 {
		t.Errorf("the frame has %d bytes, and the base %v", len(frame.Body), frame.Base)
	}
}
