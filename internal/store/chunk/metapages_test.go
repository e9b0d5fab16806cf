package chunk

import (
	"fmt"
	"slices"
	"testing"
)

func TestScanMetaInPages(t *testing.T) {
	s, err := Open(t.TempDir(), Options{})
	check(t, err)
	defer s.Close()
	for round := range 2 { // the second has changes in memory, over those in the table
		var b Batch
		for i := round; i < 8*metaPage; i += 2 + 31*round {
			b.Set(fmt.Sprintf("k/%04d", i), fmt.Append(nil, round))
			b.Delete(fmt.Sprintf("k/%04d", i+1))
		}
		var whole, paged []string
		into := func(list *[]string) func(string, []byte) error {
			return func(key string, value []byte) error { *list = append(*list, key+string(value)); return nil }
		}
		if s.Apply(&b) != nil || s.ScanMeta("k/", into(&whole)) != nil || s.ScanMetaInPages("k/", "", into(&paged)) != nil {
			t.Fatal("the store fails")
		}
		if len(whole) < 3*metaPage || !slices.Equal(whole, paged) {
			t.Errorf("the pages have %d of %d names", len(paged), len(whole))
		}
		if page, _, _ := s.index.metaUnder("k/", "", metaPage); round == 1 && len(page) > 2*metaPage {
			t.Errorf("a page has %d names", len(page))
		}
		check(t, s.checkpoint())
	}
}
