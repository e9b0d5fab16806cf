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
	"tidewater/internal/store/chunk"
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

// Other builds of this protocol read and write such streams, so the layers can't change under this codec byte.
func TestAPinnedStreamIsStillRead(t *testing.T) {
	stream, err := os.ReadFile("testdata/codec-3.batches")
	if err != nil {
		t.Fatal(err)
	}
	var d Decoder
	ranges, in := trawls(t, 700), wire.NewReader(stream)
	for _, r := range []index.Range{index.Documents, index.Species, index.Cell, index.Time, index.Conflicts} {
		if got, err := d.Decode(in.Bytes()); err != nil || !slices.EqualFunc(got, ranges[r], bytes.Equal) {
			t.Fatalf("the %v range is not what was sent (%v); see CONTRIBUTING.md", r, err)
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
	t.Run("gates and sure habits", func(t *testing.T) {
		// Each stretch is long enough to shut a gate or make a habit sure, and the next one breaks it.
		r := rand.New(rand.NewPCG(3, 4))
		kinds := []func(i int) string{
			func(int) string { return "constant" },
			func(i int) string { return fmt.Sprintf("E%d", i/3) },
			func(int) string { return fmt.Sprintf("%016x%016x", r.Uint64(), r.Uint64()) },
			func(int) string { return fmt.Sprintf("%.*f", r.IntN(3), r.NormFloat64()*1e6) },
			func(int) string { return fmt.Sprint("name ", r.IntN(40)) },
			func(i int) string { return fmt.Sprintf("%x", uint64(i/2)*0x9e3779b97f4a7c15) },
		}
		var entries []prolly.Change
		for i := range 24_000 {
			state, value := []byte{0}, ""
			for n, name := range []string{"scientificName", "eventDate", "eventID", fmt.Sprint("own", i/2%(1+i/12_000*300))} {
				value = kinds[(i/(1500+200*n)+n)%len(kinds)](i)
				if state = field(state, name, value); name == "eventID" {
					entries = append(entries, prolly.Change{Key: fmt.Appendf(nil, "d%06d:%s", i/2, value)})
				}
			}
			entries[i].Value = state
		}
		roundTrip(t, slices.Collect(slices.Chunk(leaves(entries), 20))...)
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
	bomb := appendTexts(wire.AppendBytes(wire.AppendBytes([]byte{codecColumns, 1}, s.Finish()), s.lapses), s.texts)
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
			_, _ = new(Decoder).DecodeWalk(packed)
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
		leaf := (&Encoder{stream: stream{batch: batch{budget: maxRowBytes}}}).admit(nodes[0])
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

func TestWalk_leavesOutAParentThatFollowsFromItsLeaves(t *testing.T) {
	var walk []chunk.Chunk
	var refs []prolly.Ref
	huge := prolly.LeafBytes([][]byte{[]byte("z")}, [][]byte{make([]byte, maxLeaf)}) // goes whole
	for _, data := range append(trawls(t, 600)[index.Time], huge) {
		c := chunk.New(data)
		leaf, err := prolly.Decode(c)
		if err != nil {
			t.Fatal(err)
		}
		walk, refs = append(walk, c), append(refs, prolly.Ref{Key: leaf.Key(0), Hash: c.Hash, Count: leaf.Count()})
	}
	sizeOf := func(walk []chunk.Chunk) int {
		var e Encoder
		for _, c := range walk {
			c.Data = bytes.Clone(c.Data)
			e.Add(c)
			clear(c.Data)
		}
		packed := e.Flush()
		got, err := new(Decoder).DecodeWalk(packed)
		if err != nil || !slices.EqualFunc(got, walk, func(a, b chunk.Chunk) bool { return a.Hash == b.Hash && bytes.Equal(a.Data, b.Data) }) {
			t.Fatalf("a walk of %d nodes came back changed: %v", len(walk), err)
		}
		return len(packed)
	}
	walk = slices.Insert(walk, 0, prolly.EncodeInner(1, refs))
	if cost := sizeOf(walk) - sizeOf(walk[1:]); cost > 32 {
		t.Errorf("the parent of %d leaves takes %d bytes", len(refs), cost)
	}
	sizeOf(walk[:len(walk)-1])
	sizeOf(slices.Concat(walk[:2], walk[3:], walk))
	for _, forged := range [][][]byte{{{byte(prolly.Inner), 0, 0}}, {{byte(prolly.Inner), 0, 0}, walk[0].Data}} {
		if _, err := new(Decoder).DecodeWalk(new(Encoder).Encode(forged)); err == nil {
			t.Errorf("a stub was taken with %d nodes behind it that are no leaves", len(forged)-1)
		}
	}
}

func TestNoise_isPackedWithoutZstdOnlyIfThatGainsNothing(t *testing.T) {
	r := rand.New(rand.NewPCG(5, 6))
	for name, c := range map[string]struct {
		word  func() uint64
		noisy bool
	}{
		"random":    {r.Uint64, true},
		"repeating": {func() uint64 { return r.Uint64N(4) * 0x9e3779b97f4a7c15 }, false},
	} {
		texts := make([]tails, 1)
		for range 2 {
			for range 100 {
				texts[0].bytes = fmt.Appendf(texts[0].bytes, "%016x", c.word())
			}
			want := bytes.Clone(texts[0].bytes)
			in := wire.NewReader(appendTexts(nil, texts))
			if got := readTexts(&in); in.Close() != nil || !bytes.Equal(got[0].bytes, want) || texts[0].noisy > 0 != c.noisy {
				t.Errorf("%s letters: changed, or noisy is %d", name, texts[0].noisy)
			}
		}
	}
}
