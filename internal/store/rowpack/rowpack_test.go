package rowpack

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater/internal/base/wire"
	"tidewater/test/corpus"
)

func letters(r *rand.Rand, from string, n int) string {
	b := make([]byte, n)
	for i := range b {
		b[i] = from[r.IntN(len(from))]
	}
	return string(b)
}

func uuid(r *rand.Rand) string {
	s := letters(r, hex.letters, 32)
	return s[:8] + "-" + s[8:12] + "-" + s[12:16] + "-" + s[16:20] + "-" + s[20:]
}

func field(name, value string) []byte {
	return append(binary.AppendUvarint([]byte(name), uint64(2*len(value)+len(value)%2)), value...)
}

// rows joins keys and values as a leaf does.
func rows(n int, row func(i int) (key string, value []byte)) []byte {
	data, last := []byte{1}, ""
	for i := range n {
		key, value := row(i)
		shared := wire.CommonPrefix([]byte(last), []byte(key))
		data, last = wire.AppendBytes(wire.AppendBytes(binary.AppendUvarint(data, uint64(shared)), key[shared:]), value), key
	}
	return data
}

// catches are like a survey's: 40 bytes of each are random.
func catches(r *rand.Rand, n int) []byte {
	return rows(n, func(i int) (string, []byte) {
		event := fmt.Sprintf("cruise-7:haul-%04d", i/8)
		return fmt.Sprintf("d%s:%02d", event, i%8), slices.Concat([]byte("\x10dot1"), field("\x00", fmt.Sprint("Gadus number ", r.IntN(9))),
			field("\x03", fmt.Sprintf("2019-03-04T%02d:10:00Z", i/8%24)), field("\x06", event), field("\x0b", fmt.Sprint(r.IntN(900))),
			field("\x30", "img/"+letters(r, base64.letters, 32)), field("\x40", letters(r, hex.letters, 32)), field("\xff\x04gear", "otter trawl"))
	})
}

// oddities have every kind of key and value, in fields that come and go, and not always in order.
func oddities(r *rand.Rand) []byte {
	var seen []string
	text := func() string {
		n := []int{0, 1, 2, 7, 15, 16, 17, 31, 33, 70, 200}[r.IntN(11)]
		s := []string{letters(r, decimal.letters, n), letters(r, hex.letters, n), letters(r, base64.letters, n),
			letters(r, "ab \x00\xff", n), uuid(r)[r.IntN(12):], string(make([]byte, n*r.IntN(2)*r.IntN(100)))}[r.IntN(6)]
		if len(seen) > 0 && r.IntN(2) == 0 {
			old := seen[len(seen)-1-r.IntN(min(len(seen), 30))]
			s = []string{old, old[:r.IntN(len(old)+1)] + s, "x" + old[min(1, len(old)):], old[r.IntN(len(old)+1):]}[r.IntN(4)]
		}
		seen = append(seen, s)
		return s
	}
	cells, changes := make([][]byte, 1+r.IntN(40)), 1+r.IntN(20)
	return rows(1+r.IntN(60), func(int) (string, []byte) {
		key, head := "k"+text(), letters(r, "ab", r.IntN(2)*r.IntN(40))
		value := append(binary.AppendUvarint(nil, uint64(4*len(head)+r.IntN(2))), head...)
		for i := range cells {
			if name := []string{string([]byte{byte(i)}), "\xff\x02n" + string([]byte{byte(i)})}[i/30]; r.IntN(changes) == 0 {
				cells[i] = field(name, text())
			}
			if r.IntN(2*changes) > 0 {
				value = append(value, cells[i]...)
			}
		}
		return key, [][]byte{value, value, value, value, nil, append(value, cells[0]...)}[r.IntN(6)]
	})
}

func roundTrip(t *testing.T, data []byte) (packed bool) {
	t.Helper()
	var s, opened Streams
	if !s.Pack(data) {
		if s.Len() > 0 {
			t.Fatal("Pack declined, but changed the streams")
		}
		return false
	}
	parsed, err := Parse(s.Append(nil))
	if err == nil {
		err = opened.Decompress(parsed.Compress(nil))
	}
	if err != nil {
		t.Fatal(err)
	}
	if got, err := Unpack(bytes.Repeat([]byte{0xEE}, len(data)%7*len(data)), opened); err != nil || !bytes.Equal(got, data) {
		t.Fatalf("%q came back as %q: %v", data, got, err)
	}
	return true
}

func TestRowsComeBack(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for range 400 {
		data := oddities(r)
		if !roundTrip(t, data) && len(data) <= MaxSize {
			t.Fatalf("declined %q", data[:100])
		}
		data[r.IntN(len(data))] ^= 1 << r.IntN(8)
		roundTrip(t, data)
	}
}

func TestPackDeclinesWhatIsTooLarge(t *testing.T) {
	wide := func(fields int) []byte {
		value := []byte{0}
		for i := range fields {
			value = append(value, field(fmt.Sprintf("\xff\x03%03d", i), "x")...)
		}
		return rows(2, func(i int) (string, []byte) { return fmt.Sprint(i), value })
	}
	long := func(n int) []byte {
		return rows(1, func(int) (string, []byte) {
			return "k", append([]byte{0}, field("\x01", string(make([]byte, n-11)))...)
		})
	}
	if !roundTrip(t, wide(maxColumns-1)) || roundTrip(t, wide(maxColumns)) || !roundTrip(t, long(MaxSize-1)) || roundTrip(t, long(MaxSize+1)) {
		t.Fatal("a limit is not where it should be")
	}
}

// Stored leaves are in this format, so it can't change.
func TestTheFormatIsPinnedAndDense(t *testing.T) {
	const n = 1000
	r := rand.New(rand.NewPCG(1, 1))
	var s Streams
	s.Pack(catches(r, n))
	if stored, sent := s.Len()/n, len(s.Compress(nil))/n; stored > 66 || sent > 50 {
		t.Errorf("a row takes %d bytes as stored, and %d compressed", stored, sent)
	}
	for range 20 {
		s.Pack(oddities(r))
	}
	if got := fmt.Sprintf("%x", sha256.Sum256(s.Append(nil))); got != "eaf2b04c1898c6724bb0fca5754d0ff60448c029bb39a5946dbb165114006b16" {
		t.Errorf("the streams have the hash %s", got)
	}
}

func FuzzPack(f *testing.F) {
	r := rand.New(rand.NewPCG(1, 1))
	corpus.Add(f, catches(r, 4))
	corpus.Add(f, rows(3, func(int) (string, []byte) { return uuid(r), append([]byte{0}, field("\x01", uuid(r))...) }))
	f.Fuzz(func(t *testing.T, data []byte) { roundTrip(t, data) })
}

func FuzzUnpack(f *testing.F) {
	r := rand.New(rand.NewPCG(1, 1))
	for _, data := range [][]byte{catches(r, 10), oddities(r), oddities(r)} {
		var s Streams
		s.Pack(data)
		corpus.Add(f, s.Steps, s.Text, s.Noise)
	}
	f.Fuzz(func(t *testing.T, steps, text, noise []byte) {
		_ = new(Streams).Decompress(steps)
		_ = new(Streams).Unsqueeze(steps)
		// Nothing of the memory that it was given may show in the result.
		a, errA := Unpack(bytes.Repeat([]byte{1}, 1<<15), Streams{steps, text, noise})
		b, errB := Unpack(nil, Streams{steps, text, noise})
		if (errA == nil) != (errB == nil) || !bytes.Equal(a, b) {
			t.Fatalf("got %q (%v), and then %q (%v)", a, errA, b, errB)
		}
	})
}
