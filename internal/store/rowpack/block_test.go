package rowpack

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater/internal/base/wire"
	"tidewater/test/corpus"
)

type blockRow struct {
	key   string
	idAt  int
	value []byte
}

// rowsOf takes a leaf apart. Its keys' stems are as long as stem says.
func rowsOf(data []byte, stem func() int) (all []blockRow) {
	keys, values := entries(data)
	for i, key := range keys {
		all = append(all, blockRow{key, min(stem(), len(key)), values[i]})
	}
	return all
}

// fill adds rows until the block is full, and returns those that it took.
func fill(p *BlockPacker, all []blockRow) []blockRow {
	for i, row := range all {
		if p.Full() {
			return all[:i]
		}
		p.Add([]byte(row.key), row.idAt, row.value)
	}
	return all
}

// blockRoundTrip returns the size of the blocks that the rows take.
func blockRoundTrip(t testing.TB, all []blockRow) (size int) {
	t.Helper()
	var got Rows
	for first := true; first || len(all) > 0; first = false {
		p := NewBlockPacker()
		want, block := fill(p, all), p.Append(nil)
		p.Release()
		if err := got.Unpack(block); err != nil || got.Len() != len(want) {
			t.Fatalf("got %d rows of %d: %v", got.Len(), len(want), err)
		}
		for i, row := range want {
			if key, value := got.Row(i); string(key) != row.key || !bytes.Equal(value, row.value) {
				t.Fatalf("row %d is %q, %q, want %q, %q", i, key, value, row.key, row.value)
			}
		}
		all, size = all[len(want):], size+len(block)
	}
	return size
}

// sightings are like the rows of an index of species: few neighbours are of one event.
func sightings(r *rand.Rand, n int) (all []blockRow) {
	for range n {
		species, cruise, haul := r.IntN(1+r.IntN(500)), r.IntN(20), r.IntN(50)
		name, event := fmt.Sprint("Gadus number ", species), fmt.Sprintf("institute-%d:cruise-%d:haul-%02d", cruise%3, cruise*7919, haul)
		stem := fmt.Sprintf("s%s\x00%c%c", name, cruise, haul)
		all = append(all, blockRow{fmt.Sprintf("%surn:%s:%02d", stem, event, r.IntN(30)), len(stem), slices.Concat([]byte("\x10dot1"), field("\x00", name),
			field("\x01", fmt.Sprintf("-%d.%06d", cruise*3, haul*7919)), field("\x03", fmt.Sprintf("%d-03-%02dT04:10:00Z", 1990+cruise, haul/2)),
			field("\x06", event), field("\x09", fmt.Sprint("family of ", species/7*104729)), field("\x40", letters(r, hex.letters, 32)))})
	}
	slices.SortFunc(all, func(a, b blockRow) int { return bytes.Compare([]byte(a.key), []byte(b.key)) })
	return all
}

func TestBlock(t *testing.T) {
	r := rand.New(rand.NewPCG(5, 6))
	each := func(n int, value func(i int) []byte) []blockRow {
		return rowsOf(rows(n, func(i int) (string, []byte) { return fmt.Sprintf("d%06d", i), value(i) }), func() int { return 1 })
	}
	record := func(fields ...[]byte) []byte { return append([]byte("\x04h"), slices.Concat(fields...)...) }
	for name, all := range map[string][]blockRow{
		"of_no_rows":    nil,
		"of_empty_rows": {{}, {}},
		"of_removals":   each(40_000, func(int) []byte { return nil }),
		"of_far_cells":  each(20_000, func(int) []byte { return record(field("\x00", fmt.Sprint("name ", r.IntN(9000)))) }),
		"of_many_forms": each(3000, func(int) []byte {
			return record(field("\x01", letters(r, "0123456789012345678"+marks, r.IntN(40))))
		}),
		"of_many_plans": each(3000, func(int) (v []byte) {
			for code := range byte(40) {
				v = append(v, field(string([]byte{code}), letters(r, "ab", 3))[:5*r.IntN(2)]...)
			}
			return record(v)
		}),
		"of_too_many_columns": each(2000, func(i int) []byte { return record(field(fmt.Sprintf("\xff\x04%04d", r.IntN(1+i)), "x")) }),
		"that_widens_late": each(16_000, func(i int) (v []byte) {
			for code := range max(i-15_900, 1) {
				v = append(v, field(string([]byte{byte(code)}), fmt.Sprint(r.IntN(300)))...)
			}
			return record(v)
		}),
		"of_large_values": each(3, func(int) []byte { return record(field("\x01", letters(r, base64.letters, MaxSize))) }),
		"of_no_records":   each(500, func(int) []byte { return []byte(letters(r, "\x00\x01\x04\x80\xff", r.IntN(12))) }),
	} {
		t.Run(name, func(t *testing.T) { blockRoundTrip(t, all) })
	}
	t.Run("of_oddities", func(t *testing.T) {
		for range 500 {
			all := rowsOf(oddities(r), func() int { return r.IntN(2) * r.IntN(30) })
			eachWay(t, func() []byte { return fmt.Append(nil, blockRoundTrip(t, all)) })
		}
	})
}

func TestBlock_IsDense(t *testing.T) {
	r := rand.New(rand.NewPCG(7, 8))
	for name, c := range map[string]struct {
		rows         []blockRow
		noise, other int // bytes a row
	}{
		"in_order_of_id":      {rowsOf(catches(r, 2500), func() int { return 1 }), 40, 4},
		"in_order_of_species": {sightings(r, 2500), 16, 13},
	} {
		if size := blockRoundTrip(t, c.rows); size > len(c.rows)*(c.noise+c.other) {
			t.Errorf("%s: a row takes %.1f bytes, of which %d are random", name, float64(size)/float64(len(c.rows)), c.noise)
		}
	}
}

func FuzzBlock(f *testing.F) {
	corpus.Add(f, []byte("d1"), []byte("\x04h\x01\x081.25"), []byte("d12"), []byte("\x04h\x00\x04d1\x01\x081.5Z"), uint8(1))
	f.Fuzz(func(t *testing.T, key1, value1, key2, value2 []byte, stem uint8) {
		_ = new(Rows).Unpack(value1)
		a, b := blockRow{string(key1), min(int(stem), len(key1)), value1}, blockRow{string(key2), min(int(stem), len(key2)), value2}
		blockRoundTrip(t, []blockRow{a, b, {b.key, 0, a.value}, b, a})
	})
}

// The streams are spoiled before they are coded, so that the damage reaches the unpacker's loops.
func FuzzSpoiledBlock(f *testing.F) {
	for seed := range uint64(50) {
		corpus.Add(f, seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		r, p := rand.New(rand.NewPCG(seed, 9)), NewBlockPacker()
		defer p.Release()
		want := fill(p, append(sightings(r, r.IntN(30)), rowsOf(oddities(r), func() int { return r.IntN(20) })...))
		for range r.IntN(5) {
			s := &p.streams[r.IntN(blockStreams)]
			if at := r.IntN(len(*s) + 1); s == &p.streams[planStream] && p.Len() > 0 {
				p.plans[r.IntN(p.width/group)][r.IntN(p.Len())] = byte(r.IntN(8))
			} else if s != &p.streams[inHex] && s != &p.streams[inBase64] && s != &p.streams[inUUID] && at < len(*s) {
				*s = slices.Replace(*s, at, at+1, []byte{byte(r.IntN(1 << r.IntN(9))), 0xff, 0xff}[:r.IntN(4)]...)
			}
		}
		block := p.Append(nil)
		if r.IntN(4) == 0 {
			block[r.IntN(len(block))>>r.IntN(8)] ^= 1 << r.IntN(8)
		}
		var got Rows
		if err := got.Unpack(block); err != nil {
			if got.Len() > 0 || err != ErrChecksum && err != wire.ErrMalformed {
				t.Fatalf("%d rows are left after: %v", got.Len(), err)
			}
			return
		}
		for i, row := range want {
			if key, value := got.Row(i); string(key) != row.key || !bytes.Equal(value, row.value) {
				t.Fatalf("row %d is another", i)
			}
		}
	})
}

func BenchmarkBlock(b *testing.B) {
	r := rand.New(rand.NewPCG(7, 8))
	for name, all := range map[string][]blockRow{"by_id": rowsOf(catches(r, 2500), func() int { return 1 }), "by_species": sightings(r, 2500)} {
		b.Run(name, func(b *testing.B) {
			size := 0
			for b.Loop() {
				size = blockRoundTrip(b, all)
			}
			b.ReportMetric(float64(size)/float64(len(all)), "bytes/row")
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(all)), "ns/row")
		})
	}
}
