package transfer

import (
	"slices"
	"testing"

	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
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

// Odd stations are on the second side, and station 1 asks.
func TestUnhinted(t *testing.T) {
	ids := func(digits string) (all []member.ID) {
		for _, d := range []byte(digits) {
			all = append(all, member.ID{d})
		}
		return all
	}
	for name, c := range map[string]struct{ hinted, custodians, want string }{
		"its_own_side":      {"2", "1234", "3"},
		"the_other_side":    {"3", "1234", "24"},
		"both_are_hinted":   {"27", "1234", ""},
		"alone_on_its_side": {"2", "1246", ""},
		"not_lately_built":  {"", "1234", ""},
	} {
		if got := unhinted(ids(c.hinted), ids(c.custodians), ids("1")[0], epoch.NewSides(1, ids("1357"))); !slices.Equal(got, ids(c.want)) {
			t.Errorf("%s: it asks %v, not %v", name, got, ids(c.want))
		}
	}
}
