package chunk

import (
	"bytes"
	"fmt"
	"slices"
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

// The base has only a few spaces, so each splice covers only a few.
func TestDeltaGivesUpOnTooManySplices(t *testing.T) {
	base, target := fewSpacesAndMany(1 << 20)
	var s search
	if ok := s.run(base, target, len(target), nil); ok || len(s.found) > maxSplices {
		t.Errorf("the search kept %d splices", len(s.found))
	}
}

func fewSpacesAndMany(size int) (base, target []byte) {
	return []byte(strings.Repeat("a", window) + strings.Repeat(" ", window) + "b"), []byte("c" + strings.Repeat(" ", size) + "d")
}

// A splice is only a hint. One that is wrong must not get into a stored delta.
func TestDeltaWithKnownSplices(t *testing.T) {
	r := seeded(1)
	for range 200 {
		base, row := testLeaf(r, 40).Data, testRow(r)
		at := 200 + r.IntN(len(base)-400)
		target := slices.Concat(base[:at], row, base[at+50:])
		for wrong := range 2 {
			known := []splice{{0, wrong, at}, {at + len(row), at + 50, len(base) - at - 50}}
			var s search
			s.run(base, target, len(row)+20, known)
			delta, ok := s.appendFound(nil, base, target, len(row)+20)
			if got, _ := applyDelta(nil, base, delta); ok && !bytes.Equal(got, target) || !ok && wrong == 0 {
				t.Fatalf("splices %v give a delta of %d bytes, %v", known, len(delta), ok)
			}
		}
	}
}

// BenchmarkDelta has usual leaves, and the inputs on which the search gives up. Its speed must not fall as those grow.
// Passes are what the search has spent of maxPasses.
func BenchmarkDelta(b *testing.B) {
	run := func(name string, base, target []byte, known ...splice) {
		b.Run(name, func(b *testing.B) {
			var s search
			for b.SetBytes(int64(len(target))); b.Loop(); {
				s.run(base, target, len(target)/4, known)
			}
			b.ReportMetric(maxPasses-float64(s.budget)/float64(len(target)), "passes")
		})
	}
	r := seeded(1)
	leaf, row := testLeaf(r, 100).Data, testRow(r)
	grown := slices.Concat(leaf[:1000], row, leaf[1000:11000], row, leaf[11000:])
	run("leaf", leaf, grown)
	run("leaf_with_splices", leaf, grown,
		splice{0, 0, 1000}, splice{1000 + len(row), 1000, 10000}, splice{11000 + 2*len(row), 11000, len(leaf) - 11000})
	for _, size := range []int{64 << 10, 4 << 20} {
		padding := strings.Repeat(" ", size)
		run(fmt.Sprint("padding_", size), []byte(strings.Repeat("a", size)+padding+"b"), []byte("c"+padding+"d"))
		base, target := fewSpacesAndMany(size)
		run(fmt.Sprint("new_padding_", size), base, target)
	}
}
