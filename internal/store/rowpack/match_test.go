package rowpack

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// match checks the splices of two nodes, and returns how many bytes they leave uncovered.
func match(t *testing.T, old, new []byte) (left int) {
	t.Helper()
	eachWay(t, func() []byte {
		var m Matcher
		if left = len(new); !m.Match(old, new, len(new)) {
			return nil
		}
		end := 0
		for _, s := range m.Splices {
			if s.At < end || !bytes.Equal(slices.Clip(old)[s.From:s.From+s.N], slices.Clip(new)[s.At:s.At+s.N]) {
				t.Fatalf("the splice %v is wrong, from %q to %q", s, old, new)
			}
			end, left = s.At+s.N, left-s.N
		}
		return fmt.Append(nil, m.Splices)
	})
	return left
}

func entries(data []byte) (keys []string, values [][]byte) {
	for r := (matchedRows{data: data, end: 1}); r.next(); {
		keys, values = append(keys, string(r.key())), append(values, data[r.valueAt:r.end])
	}
	return keys, values
}

func TestMatcher(t *testing.T) {
	t.Run("leaves_only_what_is_new", func(t *testing.T) {
		r := rand.New(rand.NewPCG(1, 1))
		old := catches(r, 40)
		keys, values := entries(old)
		_, others := entries(catches(r, 40))
		for name, c := range map[string]struct {
			key   string
			value []byte
			most  int
		}{
			"same":        {keys[20], values[20], 0},
			"added_field": {keys[20], slices.Concat(values[20], field("\xff\x04mesh", "20")), 12},
			"longer_head": {keys[20], slices.Concat([]byte("\x20dot1dot2"), values[20][5:]), 12},
			"other_row":   {keys[20] + "b", others[20], 90},
		} {
			new := rows(len(keys), func(i int) (string, []byte) {
				if i == 20 {
					return c.key, c.value
				}
				return keys[i], values[i]
			})
			if left := match(t, old, new); left > c.most {
				t.Errorf("%s: %d bytes are left", name, left)
			}
		}
	})

	t.Run("odd_and_damaged", func(t *testing.T) {
		r := rand.New(rand.NewPCG(1, 1))
		for i := range 1000 {
			old := [][]byte{catches(r, 20), oddities(r)}[i%2]
			keys, values := entries(old)
			new := rows(len(keys), func(i int) (string, []byte) {
				return keys[i] + letters(r, "a", r.IntN(5)/4), values[(i+r.IntN(3)/2)%len(values)]
			})
			for range 4 {
				match(t, old, new)
				match(t, slices.Clip(new), slices.Clip(old))
				new[r.IntN(len(new))] ^= 1 << r.IntN(8)
			}
		}
	})
}

func FuzzMatcher(f *testing.F) {
	r := rand.New(rand.NewPCG(1, 1))
	f.Add(catches(r, 3), catches(r, 4))
	f.Fuzz(func(t *testing.T, old, new []byte) { match(t, old, new) })
}
