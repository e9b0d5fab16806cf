package chunk

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The store must behave as two maps through any mix of operations, restarts and rebuilds.
func TestStoreMatchesModel(t *testing.T) {
	for seed := range uint64(3) {
		r, disk := seeded(seed), vfs.NewMem()
		s := mustOpen(t, disk, tiny)
		live, meta := []Chunk{testLeaf(r, 8)}, map[string]string{}
		check(t, s.Put(live[0], Chunk{}))
		for step := range 600 {
			name, old := fmt.Sprint("key", r.IntN(12)), live[r.IntN(len(live))]
			switch n := r.IntN(100); {
			case n < 20:
				live = append(live, testLeaf(r, 1+r.IntN(8)))
				check(t, s.Put(live[len(live)-1], Chunk{}))
			case n < 55:
				live = append(live, edited(r, old))
				check(t, s.Put(live[len(live)-1], mustGet(t, s, old)))
			case n < 65:
				check(t, s.Put(old, Chunk{}))
			case n < 82:
				meta[name] = fmt.Sprint(step)
				check(t, setMeta(s, name, meta[name]))
			case n < 92:
				var b Batch
				b.Delete(name)
				delete(meta, name)
				check(t, s.Apply(&b))
			case n < 95:
				live = append(slices.DeleteFunc(live, func(Chunk) bool { return r.IntN(2) == 0 }), old)
				_, err := s.Collect(t.Context(), 0, keepOnly(live...))
				check(t, err)
			default:
				check(t, s.Close())
				if n < 97 {
					dropIndex(t, disk)
				}
				s = mustOpen(t, disk, tiny)
			}
			if got := allMeta(t, s); !maps.Equal(got, meta) {
				t.Fatalf("seed %d, step %d: metadata is %v, want %v", seed, step, got, meta)
			}
		}
		for _, c := range live {
			mustGet(t, s, c)
		}
		if st := s.Stats(); st.Damaged+st.MetaLost > 0 || s.rebuilds > 0 {
			t.Errorf("seed %d: a healthy store reports %+v and %d rebuilds", seed, st, s.rebuilds)
		}
	}
}

func TestSecondOpenIsRefused(t *testing.T) {
	dir := t.TempDir()
	s, err := Open(dir, Options{})
	check(t, err)
	if _, err := Open(dir, Options{}); !errors.Is(err, ErrLocked) {
		t.Errorf("second Open: %v, want ErrLocked", err)
	}
	check(t, s.Close())
	if _, err := s.Get(context.Background(), []Hash{{1}}); !errors.Is(err, ErrClosed) {
		t.Errorf("Get after Close: %v, want ErrClosed", err)
	}
	s, err = Open(dir, Options{})
	check(t, err)
	check(t, s.Close())
}
