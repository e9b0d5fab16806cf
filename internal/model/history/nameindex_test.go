package history_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

func TestNameIndex(t *testing.T) {
	for _, roots := range []int{1000, 40000} {
		t.Run(fmt.Sprint(roots, "_roots"), func(t *testing.T) {
			check := func(err error) {
				if t.Helper(); err != nil {
					t.Fatal(err)
				}
			}
			store, err := chunk.Open(t.TempDir(), chunk.Options{})
			check(err)
			defer store.Close()
			names, reads := history.Names{Store: store}, 0
			x := history.NameIndex{Store: store, Read: func(history.Named) { reads++ }}
			hash := func(i int) chunk.Hash { return chunk.Sum(fmt.Append(nil, i)) }
			set := func(i int, collected bool) {
				var b chunk.Batch
				names.Set(&b, history.Named{Hash: hash(i), Version: history.Settled(hash(i)), Collected: collected})
				check(store.Apply(&b))
			}
			wantLive := func(want ...int) {
				t.Helper()
				var live []chunk.Hash
				check(x.EachLive(func(n history.Named) error { live = append(live, n.Hash); return nil }))
				if len(live) != len(want) || slices.ContainsFunc(want, func(i int) bool { return !slices.Contains(live, hash(i)) }) {
					t.Fatalf("%d roots are live, which are not %v", len(live), want)
				}
			}
			wantLive()
			for i := range roots { // the larger number is more changes than the store remembers
				set(i, i >= 3)
			}
			wantLive(0, 1, 2)
			before, err := x.CollectedSums()
			check(err)

			reads = 0
			set(0, true)
			set(3, false)
			var b chunk.Batch
			names.Delete(&b, hash(1))
			check(store.Apply(&b))
			wantLive(2, 3)
			var listed []chunk.Hash
			after, err := x.EachCollected(before, func(n history.Named) error { listed = append(listed, n.Hash); return nil })
			if check(err); !slices.Contains(listed, hash(0)) || slices.Contains(listed, hash(3)) || len(listed) > 50 || reads > 50 {
				t.Errorf("three changes had %d names read, and %d listed", reads, len(listed))
			}

			set(4, false)
			set(4, true)
			set(2, true)
			fresh, err := (&history.NameIndex{Store: store}).CollectedSums() // which takes those changes
			check(err)
			wantLive(3)
			if again, _ := x.CollectedSums(); !maps.Equal(again, fresh) || maps.Equal(again, after) {
				t.Error("the sums don't follow the names")
			}
		})
	}
}
