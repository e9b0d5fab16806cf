package prolly

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// spanKeys is every bound that drawSpans uses, and a key between each two.
var spanKeys = []string{"", "0", "a", "a\x00", "aa", "ab", "b", "ba", "c", "ca", "d", "da"}

// drawSpans returns sorted, disjoint spans. They may touch, and lack a start or an end.
func drawSpans(t *rapid.T, label string) (spans Spans) {
	bounds := []string{"", "a", "aa", "b", "c", "d", ""}
	for i := range len(bounds) - 1 {
		span := Span{Lo: []byte(bounds[i]), Hi: []byte(bounds[i+1])}
		switch rapid.IntRange(0, 3).Draw(t, label) {
		case 0:
			spans = spans.Append(span)
		case 1:
			spans = append(spans, span)
		}
	}
	return spans
}

func TestUnionAndIntersectAgreeWithEachKey(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b := drawSpans(t, "a"), drawSpans(t, "b")
		before := fmt.Sprintf("%q %q", a, b)
		union, both := a.Union(b), a.Intersect(b)
		if both == nil || before != fmt.Sprintf("%q %q", a, b) {
			t.Fatalf("of %s, the intersection is nil or they became %q %q", before, a, b)
		}
		for _, key := range spanKeys {
			in := func(spans Spans) bool {
				return slices.ContainsFunc(spans, func(s Span) bool { return s.Contains([]byte(key)) })
			}
			if in(union) != (in(a) || in(b)) || in(both) != (in(a) && in(b)) {
				t.Fatalf("%s have the union %q and the intersection %q, which is wrong for %q", before, union, both, key)
			}
		}
		for _, spans := range []Spans{union, both} {
			for i, s := range spans {
				if !s.Contains(s.Lo) || i > 0 && (len(spans[i-1].Hi) == 0 || bytes.Compare(spans[i-1].Hi, s.Lo) > 0) {
					t.Fatalf("%s give %q, which are not sorted, disjoint and non-empty", before, spans)
				}
			}
		}
	})
}

// This is how a pull that was cut off finds the rows that it still needs.
func TestSpansFromAKeyOnIncludeThatKey(t *testing.T) {
	spans := Spans{{Lo: []byte("b"), Hi: []byte("d")}, {Lo: []byte("f")}}
	for from, want := range map[string]string{"": "[{b d} {f }]", "\x00": "[{b d} {f }]", "c": "[{c d} {f }]", "d": "[{f }]", "g": "[{g }]"} {
		if got := fmt.Sprintf("%s", spans.Intersect(Spans{{Lo: []byte(from)}})); got != want {
			t.Errorf("from %q: %s, not %s", from, got, want)
		}
	}
}
