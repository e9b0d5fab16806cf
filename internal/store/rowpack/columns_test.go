package rowpack

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tidewater/test/corpus"
)

// eachWay runs f in plain Go, and then as this processor would. The results must be the same.
func eachWay(t *testing.T, f func() []byte) []byte {
	t.Helper()
	was := vector
	vector = false
	plain := f()
	if vector = was; !bytes.Equal(plain, f()) {
		t.Fatalf("two runs differ; the first gave %q", plain)
	}
	return plain
}

func packColumns(t *testing.T, data []byte) []byte {
	return eachWay(t, func() []byte {
		var s Streams
		if s.PackColumns(data) {
			return s.Append(nil)
		} else if s.Len() > 0 {
			t.Fatal("PackColumns declined, but changed the streams")
		}
		return nil
	})
}

// unpackColumns gives each run other bytes in its memory, none of which may show in the result.
func unpackColumns(t *testing.T, packed []byte) []byte {
	s, _ := Parse(packed)
	stale := byte(0)
	return eachWay(t, func() []byte {
		stale += 0x55
		u := columnUnpackers.Get().(*columnUnpacker)
		copy(u.pool[:], bytes.Repeat([]byte{stale}, len(u.pool)))
		columnUnpackers.Put(u)
		data, _ := UnpackColumns(bytes.Repeat([]byte{stale}, 1<<13), s)
		return data
	})
}

func columnsRoundTrip(t *testing.T, data []byte) (packed bool) {
	t.Helper()
	b := packColumns(t, data)
	if b != nil && !bytes.Equal(unpackColumns(t, b), data) {
		t.Fatalf("%q came back changed", data)
	}
	return b != nil
}

func TestColumns(t *testing.T) {
	t.Run("come_back", func(t *testing.T) {
		r := rand.New(rand.NewPCG(1, 1))
		packed := 0
		for i := range 1500 {
			data := oddities(r)
			if i%5 == 0 {
				data = catches(r, 1+r.IntN(100))
			}
			if columnsRoundTrip(t, data) {
				packed++
			}
			data[r.IntN(len(data))] ^= 1 << r.IntN(8)
			columnsRoundTrip(t, data)
		}
		if packed < 500 {
			t.Errorf("only %d were packed", packed)
		}
	})

	t.Run("limits", func(t *testing.T) {
		for name, c := range map[string]struct {
			most int
			data func(n int) []byte
		}{
			"rows": {maxRows, func(n int) []byte { return catches(rand.New(rand.NewPCG(1, 1)), n) }},
			"key": {maxKey, func(n int) []byte {
				return rows(maxRows, func(i int) (string, []byte) { return fmt.Sprintf("%0*d", n, i), nil })
			}},
			"columns": {maxColumns - 1, func(n int) []byte {
				return rows(9, func(row int) (string, []byte) {
					value := []byte{0}
					for i := range n { // each has a pattern of its own
						if (i+1)>>row&1 == 1 {
							value = append(value, field(fmt.Sprintf("\xff\x03%03d", i), fmt.Sprint(row))...)
						}
					}
					return fmt.Sprint(row), value
				})
			}},
			"size": {maxColumnsSize, func(n int) []byte {
				return rows(1, func(int) (string, []byte) { return "k", append([]byte{0}, field("\x01", strings.Repeat("7", n-12))...) })
			}},
		} {
			if !columnsRoundTrip(t, c.data(c.most)) || columnsRoundTrip(t, c.data(c.most+1)) {
				t.Errorf("the limit on %s is not where it should be", name)
			}
		}
	})

	t.Run("damaged", func(t *testing.T) {
		r := rand.New(rand.NewPCG(1, 1))
		for i := range 60 {
			packed := packColumns(t, [][]byte{catches(r, 20), oddities(r)}[i%2])
			for n := 0; n < 100 && packed != nil; n++ {
				damaged := slices.Clone(packed)
				damaged[r.IntN(min(len(damaged), 600))] ^= 1 << r.IntN(8)
				unpackColumns(t, damaged)
			}
		}
	})

	// Stored leaves are in this format, so it can't change.
	t.Run("are_pinned_and_dense", func(t *testing.T) {
		const n = 200
		r := rand.New(rand.NewPCG(1, 1))
		all := packColumns(t, catches(r, n))
		if len(all)/n > 66 {
			t.Errorf("a row takes %d bytes", len(all)/n)
		}
		for range 60 {
			all = append(all, packColumns(t, oddities(r))...)
		}
		if got := fmt.Sprintf("%x", sha256.Sum256(all)); got != "f4ce8cad5e7168694acc24960e87742994a131281a1c76d904b5d238e56c8d21" {
			t.Errorf("the streams have the hash %s", got)
		}
	})
}

func FuzzColumns(f *testing.F) {
	r := rand.New(rand.NewPCG(1, 1))
	ids := rows(5, func(int) (string, []byte) { return uuid(r), append([]byte{0}, field("\x01", "urn:uuid:"+uuid(r))...) })
	texts := rows(5, func(i int) (string, []byte) {
		return fmt.Sprint(i), append([]byte{0}, field("\xff\x01n", strings.Repeat("12", 30+i))...)
	})
	for _, data := range [][]byte{catches(r, 10), ids, texts} {
		var s Streams
		s.PackColumns(data)
		corpus.Add(f, data)
		corpus.Add(f, s.Append(nil))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		columnsRoundTrip(t, b)
		unpackColumns(t, b)
	})
}
