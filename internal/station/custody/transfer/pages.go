package transfer

import (
	"bytes"
	"slices"
	"sort"

	"tidewater/internal/station/custody/share"
	"tidewater/internal/store/prolly"
)

// copiedAtOnce bounds the segments for which requests are drawn up together. Each takes about a kilobyte for that.
const copiedAtOnce = 1 << 14

// pagesOf cuts all keys into spans, at least one. In each, some shares have at most so many segments, and one more each.
// Cutting by key keeps the versions of a segment together.
func pagesOf(shares []share.Share, most int) []prolly.Span {
	var anchors [][]byte
	for _, sh := range shares {
		for _, seg := range sh.Segments {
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
func within(shares []share.Share, keys prolly.Span) []share.Share {
	parts := slices.Clone(shares)
	for i, sh := range shares {
		from := sh.Segments[sort.Search(len(sh.Segments), func(i int) bool { return bytes.Compare(sh.Segments[i].Anchor, keys.Lo) >= 0 }):]
		parts[i].Segments = from[:sort.Search(len(from), func(i int) bool { return !keys.Contains(from[i].Anchor) })]
	}
	return parts
}

func countSegments(shares []share.Share) (n int) {
	for _, sh := range shares {
		n += len(sh.Segments)
	}
	return n
}

func segmentsOf(shares []share.Share) (segments []prolly.Subtree) {
	for _, sh := range shares {
		segments = append(segments, sh.Segments...)
	}
	return segments
}
