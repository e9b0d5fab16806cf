package custody

import (
	"slices"
	"testing"

	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// Tree 1 is whole. Each later tree adds the segment of its own number to the tree before.
func TestTopDiffs(t *testing.T) {
	add := func(d *topDiffs, top, base byte) {
		d.add(chunk.Hash{top}, chunk.Hash{base}, []prolly.Subtree{{Hash: chunk.Hash{top}}})
	}
	chain := func(d *topDiffs) { add(d, 2, 1); add(d, 3, 2); add(d, 4, 3) }
	for name, c := range map[string]struct {
		copier  func(*topDiffs)
		lacking byte
		whole   []byte
	}{
		"chain":           {copier: chain, whole: []byte{2, 3, 4}},
		"lacking_segment": {copier: chain, lacking: 3, whole: []byte{2}},
		"gap":             {copier: func(d *topDiffs) { add(d, 2, 1); add(d, 4, 3) }},
		"cycle":           {copier: func(d *topDiffs) { add(d, 3, 4); add(d, 4, 3) }},
	} {
		t.Run(name, func(t *testing.T) {
			var d topDiffs
			var whole hashSet
			whole.add(chunk.Hash{1})
			c.copier(&d)
			d.advance(&whole, chunk.Hash{4}, func(seg addedSegment) bool { return seg.hash[0] == c.lacking })
			for _, top := range []byte{2, 3, 4} {
				if got := whole.has(chunk.Hash{top}); got != slices.Contains(c.whole, top) {
					t.Errorf("tree %d is taken for whole: %t", top, got)
				}
			}
		})
	}
}
