package custody

import (
	"testing"

	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

func TestPredecessors(t *testing.T) {
	// A version's name is its anchor and its number. m2 has split from a1.
	versions := func(names string) (all []prolly.Subtree) {
		for ; names != ""; names = names[2:] {
			all = append(all, prolly.Subtree{Anchor: []byte(names[:1]), Hash: chunk.Hash{names[0], names[1]}})
		}
		return all
	}
	before := predecessors{}
	for name, old := range map[string]string{"a1": "a0", "a2": "a1", "m2": "a1", "m3": "m2"} {
		before[versions(name)[0].Hash] = versions(old)
	}
	for lacking, want := range map[string]string{"a1a2m2m3": "a1a2", "a2m2m3": "a2m2m3", "m3": "m3"} {
		got := ""
		for _, seg := range before.ready(versions(lacking)) {
			got += string(seg.Hash[:2])
		}
		if got != want {
			t.Errorf("of %s, %s are ready, not %s", lacking, got, want)
		}
	}
}
