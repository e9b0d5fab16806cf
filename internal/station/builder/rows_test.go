package builder

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/model/record"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
	"tidewater/test/corpus"
)

func TestAPackerThatRestsPacksEachRowOnce(t *testing.T) {
	space, r := extsort.NewSpace(t.TempDir(), 256<<10), rand.New(rand.NewPCG(1, 2))
	spans := prolly.Spans{{Lo: []byte("1"), Hi: []byte("3")}, {Lo: []byte("4"), Hi: []byte("41")}, {Lo: []byte("7")}}
	p := packer{spans: slices.Clone(spans)}
	defer p.close()
	var want, got []string
	for range 3 {
		set := space.NewSet()
		defer set.Close()
		w := set.NewWriter()
		for range 2000 { // of so few keys that blocks often end among the rows of one
			key, value := fmt.Sprint(1000+3*r.IntN(3000)), fmt.Sprintf("%0600d", r.Uint64())
			if r.IntN(8) == 0 {
				key = "7500"
			}
			if err := w.Add([]byte(key), []byte(value)); err != nil {
				t.Fatal(err)
			}
			if spans.Overlaps([]byte(key), []byte(key+"\x00")) {
				want = append(want, key+value)
			}
		}
		if err := w.Close(); err != nil {
			t.Fatal(err)
		}
		p.sets = append(p.sets, set)
	}
	rested := 0
	for {
		block, err := p.next()
		if err != nil {
			t.Fatal(err)
		} else if block == nil {
			break
		}
		if p.rest(); p.rows == nil {
			rested++
		}
		err = eachRow(block, func(key, value []byte) error {
			got = append(got, string(key)+string(value))
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	slices.Sort(want)
	if slices.Sort(got); !slices.Equal(got, want) || rested == 0 {
		t.Fatalf("got %d rows of %d, with %d rests", len(got), len(want), rested)
	}
}

func FuzzABlockGivesBackItsRows(f *testing.F) {
	corpus.Add(f, []byte("d1"), []byte("\x04h\x01\x04ab"), []byte("d12"), []byte{})
	corpus.Add(f, []byte("d1"), []byte("\x00\x01\x7f"), []byte("d1"), []byte("no record"))
	f.Fuzz(func(t *testing.T, key1, value1, key2, value2 []byte) {
		_ = eachRow(value1, func(_, _ []byte) error { return nil })
		if len(key1) == 0 || len(key2) == 0 {
			return
		}
		d := newDraftBlock()
		defer d.release()
		d.add(key1, value1)
		d.add(key2, value2)
		var got []string
		err := eachRow(d.seal(nil), func(key, value []byte) error {
			got = append(got, string(key), string(value))
			return nil
		})
		if want := []string{string(key1), string(value1), string(key2), string(value2)}; err != nil || !slices.Equal(got, want) {
			t.Fatalf("got %q, want %q: %v", got, want, err)
		}
	})
}

func TestABlockWithAFlippedBitGivesNoOtherRows(t *testing.T) {
	d := newDraftBlock()
	defer d.release()
	for i := range 20 {
		d.add(fmt.Appendf(nil, "d%032x", i*i*7919), []byte(fmt.Sprint("\x04h\x01\x08", 1000+i)))
	}
	read := func(block []byte) (rows string, err error) {
		err = eachRow(block, func(key, value []byte) error { rows += string(key) + string(value); return nil })
		return rows, err
	}
	block := d.seal(nil)
	want, err := read(block)
	if err != nil {
		t.Fatal(err)
	}
	for bit := range 8 * len(block) {
		spoiled := slices.Clone(block)
		spoiled[bit/8] ^= 1 << (bit % 8)
		if got, err := read(spoiled); got != want && (err == nil || got != "") {
			t.Fatalf("with bit %d flipped, it gave other rows: %v", bit, err)
		}
	}
}

func TestPackedSpans(t *testing.T) {
	var many prolly.Spans
	size := 0
	for i := range 150 {
		bound := func(n int) []byte {
			return fmt.Appendf(nil, "t%04durn:catalog:XTDI:V003-C4210688:H%03d-05:02", n, n*37%1000)
		}
		many, size = append(many, prolly.Span{Lo: bound(3 * i), Hi: bound(3*i + 1)}), size+2*len(bound(i))
	}
	for name, c := range map[string]struct {
		spans prolly.Spans
		from  []byte
	}{
		"none":       {},
		"everything": {spans: Everything},
		"many":       {spans: many},
		"resumed":    {many, append(slices.Clone(many[70].Lo), 1)},
	} {
		got, err := rowsRequest{Spans: packSpans(c.spans), From: c.from}.spans()
		if want := c.spans.Intersect(prolly.Spans{{Lo: c.from}}); err != nil || fmt.Sprint(got) != fmt.Sprint(want) {
			t.Errorf("%s: got %q, want %q: %v", name, got, want, err)
		}
	}
	if packed := len(packSpans(many)); packed > size/3 {
		t.Errorf("%d bytes of bounds are packed in %d", size, packed)
	}
}

// A piece has few large rows, and its first value has no other to share a prefix with, so it stays text.
func TestLargeBase64ValuesTakeSixBitsALetter(t *testing.T) {
	d, noise, r := newDraftBlock(), make([]byte, 45000), rand.NewChaCha8([32]byte{})
	defer d.release()
	for i := range 4 {
		_, _ = r.Read(noise)
		value := record.Text{Bytes: base64.RawURLEncoding.AppendEncode([]byte("img/"), noise), Quoted: true}
		d.add(fmt.Append(nil, "d", i), record.AppendField([]byte("\x04h"), record.Name{1}, value))
	}
	if size := len(d.seal(nil)); size > 4*len(noise)*102/100 {
		t.Errorf("%d random bytes are packed in %d", 4*len(noise), size)
	}
}

func TestABlockHoldsPiecesOfEveryForm(t *testing.T) {
	d := newDraftBlock()
	defer d.release()
	var want, got []string
	for i := range 5 * maxPieceRows {
		key, value := fmt.Sprintf("d%05d", i), fmt.Sprint("\x04h\x01\x08", 1000+i)
		switch i {
		case 300: // too long for columns
			key += strings.Repeat("k", 300)
		case 600:
			value = "\x7fno record"
		case 900:
			value = string(record.AppendField([]byte("\x04h"), record.Name{1}, record.Text{Bytes: make([]byte, 2*maxPieceBytes)}))
		}
		d.add([]byte(key), []byte(value))
		want = append(want, key, value)
	}
	err := eachRow(d.seal(nil), func(key, value []byte) error { got = append(got, string(key), string(value)); return nil })
	if err != nil || !slices.Equal(got, want) {
		t.Fatalf("got %d keys and values of %d, or other ones: %v", len(got), len(want), err)
	}
}
