package nodebatch

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"pgregory.net/rapid"

	"tidewater/internal/base/coding"
	"tidewater/internal/base/wire"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/prolly"
	"tidewater/test/corpus"
)

// roundTrip sends batches down one stream, and returns its size.
func roundTrip(t interface{ Fatalf(string, ...any) }, batches ...[][]byte) (size int) {
	var e Encoder
	var d Decoder
	var got [][][]byte
	for i, nodes := range batches {
		packed := e.Encode(nodes)
		decoded, err := d.Decode(packed)
		if err != nil {
			t.Fatalf("batch %d: %v", i, err)
		}
		size, got = size+len(packed), append(got, decoded)
	}
	for i := range batches { // at the end, as later batches must leave earlier nodes alone
		if !slices.EqualFunc(got[i], batches[i], bytes.Equal) {
			t.Fatalf("batch %d came back changed", i)
		}
	}
	return size
}

// leaves cuts entries into leaves of 32.
func leaves(entries []prolly.Change) (nodes [][]byte) {
	slices.SortStableFunc(entries, func(a, b prolly.Change) int { return bytes.Compare(a.Key, b.Key) })
	entries = slices.CompactFunc(entries, func(a, b prolly.Change) bool { return bytes.Equal(a.Key, b.Key) })
	for part := range slices.Chunk(entries, 32) {
		var keys, values [][]byte
		for _, e := range part {
			keys, values = append(keys, e.Key), append(values, e.Value)
		}
		nodes = append(nodes, prolly.LeafBytes(keys, values))
	}
	return nodes
}

// trawls returns the leaves of each range for n records, some of them patched,
// in conflict or deleted.
func trawls(t testing.TB, n int) map[index.Range][][]byte {
	r := rand.New(rand.NewPCG(1, 2))
	entries := map[index.Range][]prolly.Change{}
	add := func(key, value []byte) error {
		entries[index.Range(key[0])] = append(entries[index.Range(key[0])], prolly.Change{Key: bytes.Clone(key), Value: value})
		return nil
	}
	var p record.Parser
	var deriver index.Deriver
	for i := range n {
		haul, taxon := i/10, r.IntN(1+r.IntN(80))
		id := fmt.Sprintf("urn:trawl:T%04d:%d", haul, i%10)
		lines := []string{fmt.Sprintf(`{"op":"put","doc":{"occurrenceID":%q,"eventID":"T%04d","scientificName":"Gadus %c%c","taxonID":%d,`+
			`"decimalLongitude":%.4f,"decimalLatitude":%g,"eventDate":"2021-03-%02dT%02d:10Z","individualCount":%d,"tag":"%08x"}}`,
			id, haul, 'a'+taxon/9, 'a'+taxon%9, taxon*taxon*7919%100003, float64(haul*haul%977)/100-4, 50+float64(haul)/80, 1+haul/24%28, haul%24, r.IntN(20), r.Uint32())}
		for range r.IntN(30) / 14 {
			lines = append(lines, fmt.Sprintf(`{"op":"patch","id":%q,"set":{"sex":"%c"}}`, id, 'a'+r.IntN(5)))
		}
		if i%50 == 0 {
			lines = append(lines[:1], fmt.Sprintf(`{"op":"delete","id":%q}`, id))
		}
		var state record.State
		for j, line := range lines {
			e, err := p.Edit([]byte(line))
			if err == nil {
				state, err = record.Apply(nil, state, e, record.Commit{Dot: record.Dot{Time: int64(j), Writer: record.Writer{byte(j)}, Seq: 1}, Old: true}, func(d record.Dot) bool { return d.Time == 0 })
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		_ = add(index.DocKey(nil, []byte(id)), state)
		_ = deriver.Changes([]byte(id), nil, state, add)
	}
	nodes := map[index.Range][][]byte{}
	for r, all := range entries {
		nodes[r] = leaves(all)
	}
	return nodes
}

func TestEveryRangeIsFarSmallerThanUnderZstd(t *testing.T) {
	w, _ := zstd.NewWriter(nil)
	ranges := trawls(t, 3000)
	for _, r := range []index.Range{index.Documents, index.Species, index.Cell, index.Time} {
		size, rows := roundTrip(t, slices.Collect(slices.Chunk(ranges[r], 20))...), len(w.EncodeAll(bytes.Join(ranges[r], nil), nil))
		if size > rows*6/10 {
			t.Errorf("the %v range takes %d bytes, and %d under zstd", r, size, rows)
		}
	}
	roundTrip(t, ranges[index.Conflicts], ranges[index.Time], ranges[index.Documents])
}

// Boats of protocol 1 read and stations write such streams, so the layers can't change under this codec byte.
func TestAStreamOfProtocol1IsStillRead(t *testing.T) {
	stream, err := os.ReadFile("testdata/protocol-1.batches")
	if err != nil {
		t.Fatal(err)
	}
	var d Decoder
	ranges, in := trawls(t, 300), wire.NewReader(stream)
	for _, r := range []index.Range{index.Documents, index.Species, index.Cell, index.Time, index.Conflicts} {
		if got, err := d.Decode(in.Bytes()); err != nil || !slices.EqualFunc(got, ranges[r], bytes.Equal) {
			t.Fatalf("the %v range is not what was sent (%v); see docs/versions.md", r, err)
		}
	}
}

// oddValue draws text at the edges of what templates and ids can hold.
var oddValue = rapid.Custom(func(t *rapid.T) []byte {
	pieces := rapid.SampledFrom([]string{"", "0", "00", "7", "099", "100", ".", "-", "1.50", "\x00", "\x01", "\x02", "abcd", "T",
		"999999999999999999", "0.00000000000000001", "2020-01-02", "123e4567-e89b-12d3-a456-426614174000",
		"123E4567-e89b-12d3-a456-426614174000", strings.Repeat("x", 250)})
	return []byte(strings.Join(rapid.SliceOfN(pieces, 0, 5).Draw(t, "pieces"), ""))
})

var oddEntry = rapid.Custom(func(t *rapid.T) prolly.Change {
	names := rapid.SampledFrom([]record.Name{{0}, {1}, {2}, {3}, {6}, {40}, record.NameOf("own"), record.Name("\xff\x07eventID")})
	list := rapid.SliceOfN(names, 0, 5).Draw(t, "names")
	if rapid.IntRange(0, 9).Draw(t, "sorted") > 0 {
		slices.SortFunc(list, record.Name.Compare)
		list = slices.CompactFunc(list, func(a, b record.Name) bool { return a.Compare(b) == 0 })
	}
	value := []byte(rapid.SampledFrom([]string{"\x00", "\x04a", "\x05b", "\x7f", ""}).Draw(t, "head"))
	for _, name := range list {
		value = record.AppendField(value, name, record.Text{Bytes: oddValue.Draw(t, "value"), Quoted: rapid.Bool().Draw(t, "quoted")})
	}
	key := append([]byte{rapid.SampledFrom([]byte("dsctxl")).Draw(t, "range")}, oddValue.Draw(t, "key")...)
	return prolly.Change{Key: key, Value: append(value, rapid.SampledFrom([]string{"", "", "", "\xff"}).Draw(t, "tail")...)}
})

func TestAnyChunksComeBack(t *testing.T) {
	batch := rapid.Custom(func(t *rapid.T) [][]byte {
		others := rapid.SliceOfN(rapid.SliceOf(rapid.Byte()), 1, 3).Draw(t, "others")
		return rapid.Permutation(append(others, leaves(rapid.SliceOfN(oddEntry, 0, 70).Draw(t, "entries"))...)).Draw(t, "nodes")
	})
	rapid.Check(t, func(t *rapid.T) { roundTrip(t, rapid.SliceOfN(batch, 1, 4).Draw(t, "batches")...) })
}

// rowsOf returns leaves of n states with the given fields.
func rowsOf(n int, fields func(i int, state []byte) []byte) [][]byte {
	entries := make([]prolly.Change, n)
	for i := range entries {
		entries[i] = prolly.Change{Key: fmt.Appendf(nil, "d%07d", i), Value: fields(i, []byte{0})}
	}
	return leaves(entries)
}

func TestLimitsAreCrossedSafely(t *testing.T) {
	field := func(state []byte, name, value string) []byte {
		return record.AppendField(state, record.NameOf(name), record.Text{Bytes: []byte(value)})
	}
	t.Run("columns", func(t *testing.T) {
		nodes := rowsOf(3*maxColumns, func(i int, s []byte) []byte { return field(s, fmt.Sprint("f", i), "1") })
		roundTrip(t, nodes, nodes[:3], nodes)
	})
	t.Run("entries", func(t *testing.T) {
		roundTrip(t, rowsOf(2*maxEntries+999, func(i int, s []byte) []byte {
			taxon := i/4*2 + i%2 // each comes again, so it is worth keeping
			return field(field(s, "scientificName", fmt.Sprint("A long enough name ", taxon)), "genus", fmt.Sprint(taxon))
		}))
	})
	t.Run("rows", func(t *testing.T) {
		big := strings.Repeat("x", maxLeaf)
		large := rowsOf(1, func(_ int, s []byte) []byte { return field(s, "sex", big[:maxLeaf-99]) })
		huge := rowsOf(1, func(_ int, s []byte) []byte { return field(s, "sex", big) })
		roundTrip(t, append(slices.Repeat(large, maxRowBytes/maxLeaf+1), huge...))
	})
}

func TestAStreamsMemoryIsBounded(t *testing.T) {
	var e Encoder
	var d Decoder
	const batches, rows, size = 40, 10, 32 << 10
	for n := range batches {
		nodes := rowsOf(rows, func(i int, s []byte) []byte {
			value := append(bytes.Repeat([]byte("x"), size), byte(n))
			return record.AppendField(s, record.Name{byte(i + n/20*rows)}, record.Text{Bytes: value})
		})
		if got, err := d.Decode(e.Encode(nodes)); err != nil || !slices.EqualFunc(got, nodes, bytes.Equal) {
			t.Fatalf("batch %d came back changed: %v", n, err)
		}
		held := 0
		for _, col := range e.model.columns {
			held += len(col.values.known.Data)
		}
		if held > maxMemory+rows*size {
			t.Fatalf("after batch %d the dictionaries hold %d bytes", n, held)
		}
	}
}

func TestABombIsRefused(t *testing.T) {
	var s stream
	s.start(coding.NewEncoder(), nil)
	s.Flag(&s.model.isLeaf, true)
	const rows = 2 * maxRowBytes / (64 << 10)
	s.model.rows.Code(&s.Coder, rows)
	value := make([]byte, 64<<10)
	for range rows {
		s.model.encodeRow(&s.batch, []byte("d1"), value)
	}
	bomb := appendTexts(wire.AppendBytes([]byte{codecColumns, 1}, s.Finish()), s.texts)
	if _, err := new(Decoder).Decode(bomb); err == nil {
		t.Errorf("%d bytes were allowed to become %d", len(bomb), rows*len(value))
	}
}

func FuzzDecode(f *testing.F) {
	for _, nodes := range trawls(f, 40) {
		corpus.Add(f, new(Encoder).Encode(append(nodes, nil, []byte("other"))))
	}
	f.Fuzz(func(t *testing.T, packed []byte) {
		var d Decoder
		for range 2 { // the second time, with what the first taught it
			nodes, err := d.Decode(packed)
			if err != nil {
				return
			}
			roundTrip(t, nodes)
		}
	})
}

// FuzzRoundTrip cuts its input into the keys and values of leaves.
func FuzzRoundTrip(f *testing.F) {
	for _, nodes := range trawls(f, 4) {
		var seed []byte
		leaf := (&Encoder{stream{batch: batch{budget: maxRowBytes}}}).admit(nodes[0])
		for i := range leaf.Len() {
			seed = wire.AppendBytes(wire.AppendBytes(seed, leaf.Key(i)), leaf.Value(i))
		}
		corpus.Add(f, seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var entries []prolly.Change
		for in := wire.NewReader(data); in.Len() > 0; {
			entries = append(entries, prolly.Change{Key: in.Bytes(), Value: in.Bytes()})
		}
		nodes := append(leaves(entries), data)
		roundTrip(t, nodes, nodes)
	})
}
