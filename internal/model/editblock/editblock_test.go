package editblock

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/record"
	"tidewater/test/corpus"
)

// roundTrip returns the edits' table block. It goes around Encode, whose
// fallback to rows would hide a fault.
func roundTrip(t rapid.TB, edits []record.Edit) []byte {
	t.Helper()
	block, ok := encodeTable(edits)
	if !ok {
		t.Fatalf("%d edits don't fit a table", len(edits))
	}
	checkDecodes(t, block, edits)
	return block
}

func checkDecodes(t rapid.TB, block []byte, edits []record.Edit) {
	t.Helper()
	back, err := Decode(block)
	if err != nil || len(back) != len(edits) {
		t.Fatalf("decoded %d of %d edits: %v", len(back), len(edits), err)
	}
	for i, e := range edits {
		if !equal(e, back[i]) {
			t.Fatalf("edit %d is %q, want %q", i, back[i], e)
		}
	}
}

func TestLogbooksShrink(t *testing.T) {
	// Sizes as a percentage of zstd's for the rows, a little above what was measured.
	most := map[string]int{"observer": 52, "sensor": 42, "museum": 48, "payload": 92}
	for _, book := range logbooks {
		edits := parse(t, book.write(1, 1500))
		block, rows := roundTrip(t, edits), squeeze(appendRows(edits))
		if 100*len(block) > most[book.name]*len(rows) {
			t.Errorf("%s: a table takes %d bytes, and rows %d", book.name, len(block), len(rows))
		}
	}
}

func TestSmallBlocksAreNoLargerThanRows(t *testing.T) {
	for _, book := range logbooks {
		edits := parse(t, book.write(2, 30))
		for _, n := range []int{0, 1, 2, minTableRows - 1, minTableRows, 30} {
			block := Encode(edits[:n])
			checkDecodes(t, block, edits[:n])
			if rows := squeeze(appendRows(edits[:n])); len(block) > len(rows) {
				t.Errorf("%d of %s take %d bytes, and as rows %d", n, book.name, len(block), len(rows))
			}
		}
	}
}

func TestLargeBlocksAreNoLargerThanRows(t *testing.T) {
	var edits []record.Edit
	for i, e := range slices.Repeat(parse(t, logbooks[0].write(3, 20)), 600) { // which zstd makes next to nothing of
		edits = append(edits, record.Edit{Op: e.Op, ID: []byte{'a' + byte(i%20)}, Fields: e.Fields})
	}
	for _, edits := range [][]record.Edit{edits, parse(t, logbooks[0].write(3, 12_000))} {
		block, rows := Encode(edits), appendRows(edits)
		if checkDecodes(t, block, edits); len(rows) < 1<<20 || len(block) > len(squeeze(rows)) {
			t.Errorf("%d bytes take %d, and as rows %d", len(rows), len(block), len(squeeze(rows)))
		}
	}
}

// pieces are what the tokenizer looks for, and near misses of those.
var pieces = []string{
	"", " ", "-", ".", ":", "/", "T", "Z", "\x00", "\x01", "\x06", "\xff", "é", `\n`, `\`, "word", "Word ", "0", "00", "1", "03", "3", "10", "007", "-0", "-0.0", "-0.50", "1e5",
	"999999999999999999", "-999999999999999999", "9223372036854775808", "0.000000000000000001", "123456789.123456789",
	"0000-01-01", "9999-12-31T23:59:59", "1969-12-31 23:59", "2023-02-29", "2024-02-29T00:00:00", "2024-03-10T24:00:00", "2016-12-31T23:59:60",
	"0123456789abcdef", "0123ABCD", "1b4e28ba-2fa1-41d2-883f-0016d3cca427", "1B4E28BA-2FA1-11D2-083F-0016D3CCA427", strings.Repeat("ACGT", 70),
}

func awkwardValue() *rapid.Generator[[]byte] {
	return rapid.Map(rapid.SliceOfN(rapid.SampledFrom(pieces), 0, 5), func(p []string) []byte { return []byte(strings.Join(p, "")) })
}

func awkwardEdits(t *rapid.T) []record.Edit {
	names := []record.Name{record.NameOf("eventDate"), record.NameOf("eventID"), record.NameOf(""), record.NameOf("a\x00b")}
	pool := rapid.SliceOfN(awkwardValue(), 1, 12).Draw(t, "pool")
	value := rapid.OneOf(rapid.SampledFrom(pool), awkwardValue())
	last := rapid.SampledFrom([]record.Op{record.Import, record.Seen}).Draw(t, "last op")
	return rapid.SliceOfN(rapid.Custom(func(t *rapid.T) record.Edit {
		e := record.Edit{Op: record.Op(rapid.IntRange(1, int(last)).Draw(t, "op")), ID: slices.Concat(value.Draw(t, "id"), []byte("0"))}
		for _, name := range names {
			if form := rapid.IntRange(0, 5).Draw(t, "form"); form < 5 {
				e.Fields = record.AppendField(e.Fields, name, record.Text{Bytes: value.Draw(t, "value"), Quoted: form < 4})
			}
		}
		return e
	}), 1, 40).Draw(t, "edits")
}

// Any plan must round-trip, not just those that the encoder finds best today.
func TestEveryPlanRoundTrips(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		edits := awkwardEdits(t)
		roundTrip(t, edits)
		table, _ := buildTable(edits)
		order := rapid.Permutation(append([]*column{table.keys}, table.fields...)).Draw(t, "order")
		for i, col := range order {
			flag := func() bool { return rapid.Bool().Draw(t, "flag") }
			earlier := func() *column { return append([]*column{nil}, order...)[rapid.IntRange(0, i).Draw(t, "column")] }
			noise := noiseKind{uint8(rapid.IntRange(0, len(alphabets)-1).Draw(t, "alphabet")), shortNoise}
			col.plan = plan{parent: earlier(), source: earlier(), cyclic: flag(), runs: flag(), counted: flag(), byWord: flag(), style: style{numeric: flag(), noise: noise}}
		}
		checkDecodes(t, table.encode(order), edits)
	})
}

func TestEditsBeyondATableTravelAsRows(t *testing.T) {
	var wide []record.Edit
	for i := range maxColumns + 1 {
		wide = append(wide, record.Edit{Op: record.Put, ID: []byte("a"), Fields: record.AppendField(nil, record.NameOf(fmt.Sprint(i)), record.Text{Quoted: true})})
	}
	if block := roundTrip(t, wide[:maxColumns]); block[0] != codecTable {
		t.Fatal("the widest table was refused")
	}
	long := record.Edit{Op: record.Put, ID: []byte("a"), Fields: record.AppendField(nil, record.NameOf(strings.Repeat("n", maxNameSize)), record.Text{Quoted: true})}
	for _, edits := range [][]record.Edit{wide, slices.Repeat([]record.Edit{long}, minTableRows)} {
		if _, ok := encodeTable(edits); ok {
			t.Error("a table took edits beyond its limits")
		}
		checkDecodes(t, Encode(edits), edits)
	}
}

func TestDecodeStopsAtMaxRaw(t *testing.T) {
	e := record.Edit{Op: record.Put, ID: []byte("a")}
	for n := MaxRaw/512 - 16; e.Size() < MaxRaw/512; n++ {
		e.Fields = record.AppendField(nil, record.NameOf("sex"), record.Text{Bytes: bytes.Repeat([]byte("x"), n), Quoted: true})
	}
	full := slices.Repeat([]record.Edit{e}, 512)
	roundTrip(t, full)
	over := append(full, record.Edit{Op: record.Delete, ID: []byte("a")})
	table, _ := encodeTable(over)
	for _, block := range [][]byte{table, squeeze(appendRows(over))} {
		if _, err := Decode(block); !errors.Is(err, wire.ErrMalformed) {
			t.Errorf("codec %d decoded more than MaxRaw: %v", block[0], err)
		}
	}
}

// undoEdits returns restores of an observer's rows, and a few withdraws and seens among them.
func undoEdits(t testing.TB, rows int) []record.Edit {
	edits, by := parse(t, logbooks[0].write(3, rows)), record.Commit{Dot: record.Dot{Time: 1_700_000_000_000, Writer: record.Writer{1}, Seq: 7}}
	for i, e := range edits {
		switch digest := sha256.Sum256(e.Fields); i % 20 {
		case 0:
			edits[i] = record.NewWithdraw(e.ID, by.Dot)
		case 1:
			edits[i] = record.NewSeen(e.ID, digest[:8])
		default:
			var err error
			if edits[i], err = (record.Restoration{Shares: record.Written(by, e)}).Edit(e.ID); err != nil {
				t.Fatal(err)
			}
		}
	}
	return edits
}

func TestRestoresPackAsTheirRowsDo(t *testing.T) {
	puts, undone := Encode(parse(t, logbooks[0].write(3, 1500))), Encode(undoEdits(t, 1500))
	if puts[0] != codecTable || undone[0] != codecAnyOps || 10*len(undone) > 11*len(puts) {
		t.Errorf("puts take %d bytes with codec %d, and restores of them %d with codec %d", len(puts), puts[0], len(undone), undone[0])
	}
}

// Off, or no change could fail the test. Turn it on for a new codec byte (journal/edit-blocks.md). It has no gain to measure.
var update = flag.Bool("update", false, "write the golden blocks that are missing; only for a new codec byte")

// Blocks are stored for ever, so old ones must decode whatever the encoder now
// does. A golden file is the SHA-256 of the canonical edits, then their block.
func TestGoldenBlocksDecode(t *testing.T) {
	blocks := map[string][]record.Edit{"undo": undoEdits(t, 300)}
	for book, rows := range map[int]int{0: 300, 1: 300, 2: 300, 3: 10} {
		blocks[logbooks[book].name] = parse(t, logbooks[book].write(3, rows))
	}
	for book, edits := range blocks {
		name, rows := "testdata/"+book+".block", len(edits)
		if _, err := os.Stat(name); *update && err != nil {
			sum := sha256.Sum256(appendRows(edits))
			if err := os.WriteFile(name, append(sum[:], roundTrip(t, edits)...), 0o644); err != nil {
				t.Fatal(err)
			}
		}
		golden, err := os.ReadFile(name)
		if err != nil {
			t.Fatal(err)
		}
		edits, err := Decode(golden[sha256.Size:])
		if sum := sha256.Sum256(appendRows(edits)); err != nil || len(edits) != rows || !bytes.HasPrefix(golden, sum[:]) {
			t.Errorf("%s no longer decodes to its %d edits: %v", name, rows, err)
		}
	}
}

func checkBounded(t *testing.T, block []byte) {
	edits, err := Decode(block)
	if err == nil && len(appendRows(edits)) > MaxRaw || err != nil && !errors.Is(err, wire.ErrMalformed) {
		t.Fatalf("%x gave %d edits: %v", block, len(edits), err)
	}
}

func TestDamagedBlocks(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for _, book := range logbooks {
		block := roundTrip(t, parse(t, book.write(4, 20)))
		for range 300 {
			damaged := bytes.Clone(block)
			damaged[r.IntN(len(damaged))] ^= 1 << r.IntN(8)
			checkBounded(t, damaged)
			checkBounded(t, block[:r.IntN(len(block))])
		}
	}
}

func FuzzDecode(f *testing.F) {
	for _, book := range logbooks {
		edits := parse(f, book.write(5, 6))
		corpus.Add(f, roundTrip(f, edits))
		corpus.Add(f, squeeze(appendRows(edits)))
	}
	corpus.Add(f, roundTrip(f, undoEdits(f, 6)))
	f.Fuzz(checkBounded)
}

// FuzzRoundTrip makes a row of each line, and a field of each of its tabs.
func FuzzRoundTrip(f *testing.F) {
	corpus.Add(f, []byte(strings.Join(pieces, "\n")))
	corpus.Add(f, []byte("a:01\t2024-03-01\t3\na:02\t2024-10-02\t10\nb:01\t2024-10-02\t10\n"))
	f.Fuzz(func(t *testing.T, text []byte) {
		var edits []record.Edit
		for line := range bytes.SplitSeq(text, []byte("\n")) {
			values := bytes.SplitN(line, []byte("\t"), 8)
			e := record.Edit{Op: record.Op(1 + len(line)%2), ID: slices.Concat([]byte("#"), values[0])}
			for i, value := range values[1:] {
				e.Fields = record.AppendField(e.Fields, record.Name{byte(i)}, record.Text{Bytes: value, Quoted: true})
			}
			edits = append(edits, e)
		}
		roundTrip(t, edits)
	})
}
