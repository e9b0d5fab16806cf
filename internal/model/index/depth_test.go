package index

import (
	"errors"
	"strings"
	"testing"

	"tidewater/internal/base/op"
)

func TestDepth_goes_by_whichever_fields_a_record_has(t *testing.T) {
	records := []string{`"maximumDepthInMeters":"3"`, `"minimumDepthInMeters":2,"maximumDepthInMeters":4`, `"depth":5`,
		`"minimumDepthInMeters":1,"depth":9`, `"depth":"deep"`}
	for where, want := range map[string]string{
		"_depth>3": "bc", "_depth >= 3": "abc", "_depth<2": "d", "_depth<=2": "bd", "_depth=3": "ab", "_depth = 0": "",
	} {
		m, got := compile(t, having(where)), ""
		for i, fields := range records {
			if s, facet := stateOf(t, fields), m.Facets()[0]; m.Match([]byte("a"), s) {
				got += string(rune('a' + i))
				if lo, hi, ok := facet.Bounds(s); !ok || !facet.Overlaps(lo, hi) {
					t.Errorf("the facet of %s rules out %s", where, fields)
				}
			}
		}
		if got != want {
			t.Errorf("%s matches %q, and not %q", where, got, want)
		}
	}
}

func TestDepth_refuses(t *testing.T) {
	for _, where := range []string{"_depth>", "_depth> ", "_depth>5m", "_depth!=3", "_depth==3"} {
		if _, err := Compile(having(where)); !errors.Is(err, op.ErrBadInput) {
			t.Errorf("%s: %v", where, err)
		}
	}
}

func TestDepth_is_named_when_one_of_its_fields_finds_nothing(t *testing.T) {
	for _, field := range DepthFields {
		if doubts := Doubts(having(field + ">3")); len(doubts) != 1 || !strings.Contains(doubts[0], Depth) {
			t.Errorf("%s: %q", field, doubts)
		}
	}
}
