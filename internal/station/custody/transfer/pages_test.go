package transfer

import (
	"fmt"
	"reflect"
	"testing"

	"tidewater/internal/station/custody/share"
	"tidewater/internal/store/prolly"
)

func TestPagesOf(t *testing.T) {
	const most = 50
	shareOf := func(from, to, step int) (sh share.Share) {
		for i := from; i < to; i += step {
			sh.Segments = append(sh.Segments, prolly.Subtree{Anchor: fmt.Appendf(nil, "%04d", i)})
		}
		return sh
	}
	for name, c := range map[string]struct {
		shares    []share.Share
		mostPages int
	}{
		"none":       {nil, 1},
		"just_fits":  {[]share.Share{shareOf(0, 40, 1), {}, shareOf(0, 40, 4)}, 1},
		"one_root":   {[]share.Share{shareOf(0, 1000, 1)}, 20},
		"versions":   {[]share.Share{shareOf(0, 1000, 1), shareOf(0, 1000, 2), shareOf(500, 502, 1)}, 31},
		"other_keys": {[]share.Share{shareOf(1000, 2000, 1), shareOf(0, 1000, 1)}, 40},
	} {
		t.Run(name, func(t *testing.T) {
			joined, pages := make([]share.Share, len(c.shares)), 0
			for _, keys := range pagesOf(c.shares, most) {
				parts := within(c.shares, keys)
				if pages++; len(segmentsOf(parts)) > most+len(parts) || pages > c.mostPages {
					t.Fatalf("page %d has %d segments", pages, len(segmentsOf(parts)))
				}
				for i, part := range parts {
					joined[i].Segments = append(joined[i].Segments, part.Segments...)
				}
			}
			if pages == 0 || !reflect.DeepEqual(segmentsOf(joined), segmentsOf(c.shares)) {
				t.Errorf("the %d pages don't add up to the shares", pages)
			}
		})
	}
}
