package scratch

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"
)

func TestScratch(t *testing.T) {
	for name, budget := range map[string]int{"in_memory": DefaultMemory, "in_a_log": 64 << 10, "partly_in_pebble": 8 << 10, "in_pebble": 1} {
		t.Run("agrees_with_a_map/"+name, func(t *testing.T) {
			s, want, rng := NewMap(budget), map[string]string{}, rand.New(rand.NewPCG(1, 2))
			defer s.Close()
			for i := range 60_000 {
				key, value := fmt.Sprint("k", rng.IntN(3000)), strings.Repeat(fmt.Sprint(i), rng.IntN(2+i%50/49*1000))
				switch rng.IntN(4) {
				case 0:
					s.Set(key, value)
					want[key] = value
				case 1:
					s.append(key, value)
					want[key] += value
				default:
					if got := s.Get(key); got != want[key] || s.Err != nil {
						t.Fatalf("at step %d, %s is %.40q and not %.40q, with the error %v", i, key, got, want[key], s.Err)
					}
				}
			}
			if usesPebble := s.Disk != nil; usesPebble != strings.HasSuffix(name, "pebble") {
				t.Errorf("it uses Pebble: %v", usesPebble)
			}
		})
	}
	t.Run("tells_apart_keys_that_hash_alike", func(t *testing.T) {
		const keys = 100_000 // of which some 70 pairs do
		s := NewMap(DefaultMemory)
		defer s.Close()
		for i := range keys {
			s.append(fmt.Sprint(i), "x")
		}
		for i := range keys {
			if got := s.Get(fmt.Sprint(i)) + s.Get(fmt.Sprint(-1-i)); got != "x" {
				t.Fatalf("key %d has %q", i, got)
			}
		}
	})
	for name, spoil := range map[string]func(*testing.T, *Map){
		"no_folder": func(t *testing.T, s *Map) {
			t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "none"))
			s.Set("a", strings.Repeat("x", 5000))
		},
		"cut_file": func(t *testing.T, s *Map) {
			s.Set("a", strings.Repeat("x", 5000))
			if err := s.first.log.File.file.Truncate(3000); err != nil {
				t.Fatal(err)
			}
		},
	} {
		t.Run("fails/"+name, func(t *testing.T) {
			s := NewMap(1000)
			defer s.Close()
			if spoil(t, s); s.Get("a") != "" || s.Err == nil {
				t.Errorf("it gives a value, or no error: %v", s.Err)
			}
		})
	}
}
