package migrate

import (
	"errors"
	"testing"

	"tidewater/internal/db/stamp"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

func TestMarkUnstamped(t *testing.T) {
	for name, c := range map[string]struct {
		notes    map[string]int
		restored bool
	}{
		"a_new_store":               {nil, false},
		"folder_5":                  {map[string]int{"head": 0}, true},
		"folder_7":                  {map[string]int{"head": 0, doneKey: 7}, true},
		"folder_8_with_a_full_disk": {map[string]int{"head": 0, doneKey: 8}, false},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			store, err := chunk.Open(dir, chunk.Options{})
			if err != nil {
				t.Fatal(err)
			}
			defer store.Close()
			var b chunk.Batch
			for key, value := range c.notes {
				b.Set(key, history.Marshal(value))
			}
			err = store.Apply(&b)
			for _, want := range []bool{c.restored, false} { // it counts so only until it has a stamp
				markErr := MarkUnstamped(store)
				s, openErr := stamp.Open(dir, store)
				if err = errors.Join(err, markErr, openErr, s.Renew()); err != nil || s.Foreign != want {
					t.Errorf("it counts as restored: %v, want %v: %v", s.Foreign, want, err)
				}
			}
		})
	}
}
