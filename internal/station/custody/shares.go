package custody

import (
	"bytes"
	"slices"
	"sort"

	"tidewater/internal/station/epoch"
	"tidewater/internal/store/prolly"
)

// copiedAtOnce bounds the segments for which requests are drawn up together. Each takes about a kilobyte for that.
const copiedAtOnce = 1 << 14

// A share is what this station must copy of one root.
type share struct {
	epoch.Replay                  // that would make it again
	segments     []prolly.Subtree // in key order
}

func (sh share) without(unwanted func(prolly.Subtree) bool) share {
	rest := share{Replay: sh.Replay}
	for _, seg := range sh.segments {
		if !unwanted(seg) {
			rest.segments = append(rest.segments, seg)
		}
	}
	return rest
}

// pagesOf cuts all keys into spans, at least one. In each, some shares have at most so many segments, and one more each.
// Cutting by key keeps the versions of a segment together.
func pagesOf(shares []share, most int) []prolly.Span {
	var anchors [][]byte
	for _, sh := range shares {
		for _, seg := range sh.segments {
			anchors = append(anchors, seg.Anchor)
		}
	}
	slices.SortFunc(anchors, bytes.Compare)
	pages := []prolly.Span{{}}
	for i := most; i < len(anchors); i += most {
		pages[len(pages)-1].Hi = anchors[i]
		pages = append(pages, prolly.Span{Lo: anchors[i]})
	}
	return pages
}

// within returns the parts of some shares whose anchors are among some keys.
func within(shares []share, keys prolly.Span) []share {
	parts := slices.Clone(shares)
	for i, sh := range shares {
		from := sh.segments[sort.Search(len(sh.segments), func(i int) bool { return bytes.Compare(sh.segments[i].Anchor, keys.Lo) >= 0 }):]
		parts[i].segments = from[:sort.Search(len(from), func(i int) bool { return !keys.Contains(from[i].Anchor) })]
	}
	return parts
}

func countSegments(shares []share) (n int) {
	for _, sh := range shares {
		n += len(sh.segments)
	}
	return n
}

func segmentsOf(shares []share) (segments []prolly.Subtree) {
	for _, sh := range shares {
		segments = append(segments, sh.segments...)
	}
	return segments
}
