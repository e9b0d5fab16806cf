package builder

import (
	"testing"

	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

func TestEachSegmentHasItsOwnSearch(t *testing.T) {
	var m missingSegments
	all := []prolly.Subtree{{Hash: chunk.Hash{1}}, {Hash: chunk.Hash{2}}, {Hash: chunk.Hash{3}}}
	m.begin(all[:2])
	if unsought, failed := m.begin(all); len(unsought) != 1 || unsought[0].Hash != all[2].Hash || failed {
		t.Errorf("beside a search for the first two, one begins for %v; failed: %t", unsought, failed)
	}
	m.end(all[:2], all[1:2])
	for i, want := range []bool{false, true} {
		if unsought, failed := m.begin(all[i : i+1]); len(unsought) != 1 || failed != want {
			t.Errorf("for number %d, %d searches begin; failed: %t", i, len(unsought), failed)
		}
	}
}
