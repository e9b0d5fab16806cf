package survey

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
)

func eachProfile(t *testing.T, records int64, f func(*testing.T, *World)) {
	for _, p := range []Profile{Survey, Scattered} {
		t.Run(string(p), func(t *testing.T) { f(t, newWorld(t, Config{Seed: 1, Profile: p, Records: records})) })
	}
}

func newWorld(t testing.TB, c Config) *World {
	w, err := New(c)
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func ndjson(t *testing.T, w *World, lo, hi int64) []byte {
	var b bytes.Buffer
	if err := w.WriteRecords(&b, lo, hi); err != nil {
		t.Fatal(err)
	}
	return b.Bytes()
}

func TestSlicesJoinUp(t *testing.T) {
	eachProfile(t, 5000, func(t *testing.T, w *World) {
		pieces := slices.Concat(ndjson(t, w, 0, 37), ndjson(t, w, 37, 4099), ndjson(t, w, 4099, 5000))
		if !bytes.Equal(pieces, ndjson(t, w, 0, 5000)) {
			t.Error("slices differ from the whole")
		}
	})
}

// Recorded benchmark figures are comparable only while the data stays the same.
func TestDataIsPinned(t *testing.T) {
	want := map[Profile]string{Survey: "4a892fa11ed494ac", Scattered: "f64cd2cd5e1724e2"}
	eachProfile(t, 5000, func(t *testing.T, w *World) {
		v, err := w.Voyage(Plan{Voyage: 1, Edits: 1000, Corrections: w.Profile.Corrections()})
		if err != nil {
			t.Fatal(err)
		}
		h := sha256.New()
		h.Write(ndjson(t, w, 0, 1000))
		if err := w.WriteEdits(h, v.Edits); err != nil {
			t.Fatal(err)
		}
		if got := fmt.Sprintf("%x", h.Sum(nil)[:8]); got != want[w.Profile] {
			t.Errorf("data hashes to %s, want %s", got, want[w.Profile])
		}
	})
}

func TestSizeAndCompression(t *testing.T) {
	eachProfile(t, 12_000, func(t *testing.T, w *World) {
		raw := ndjson(t, w, 0, w.Records)
		enc, _ := zstd.NewWriter(nil)
		size, ratio := int64(len(raw))/w.Records, float64(len(raw))/float64(len(enc.EncodeAll(raw, nil)))
		if size < 650 || size > 690 || ratio > 8 {
			t.Errorf("%d bytes a record, compressing %.1fx; want about 670 and at most 8x", size, ratio)
		}
	})
}

// matchText applies a filter to a record's JSON, by the rules of the command line.
func matchText(f Filter, doc map[string]any) bool {
	id := doc["occurrenceID"].(string)
	if f.Species != "" && doc["scientificName"] != f.Species || id < f.IDFrom || f.IDTo != "" && id >= f.IDTo {
		return false
	}
	if b := f.Box; b != nil {
		lon, _ := doc["decimalLongitude"].(float64)
		lat, ok := doc["decimalLatitude"].(float64)
		west, east := lon >= float64(b.West)/1e6, lon <= float64(b.East)/1e6
		if !ok || lat < float64(b.South)/1e6 || lat > float64(b.North)/1e6 || !(west && east || b.West > b.East && (west || east)) {
			return false
		}
	}
	if f.Period == nil {
		return true
	}
	text, _ := doc["eventDate"].(string)
	text, _, _ = strings.Cut(text, "/")
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05", time.DateOnly, "2006-01"} {
		if at, err := time.Parse(layout, text); err == nil {
			return at.Unix() >= f.Period.From && at.Unix() < f.Period.To
		}
	}
	return false
}

func TestScanAgreesWithTheText(t *testing.T) {
	w := newWorld(t, Config{Seed: 1, Profile: Survey, Records: 3 * cruiseRecords})
	var docs []map[string]any
	for line := range bytes.Lines(ndjson(t, w, 0, w.Records)) {
		var doc map[string]any
		if err := json.Unmarshal(line, &doc); err != nil {
			t.Fatalf("%v in %s", err, line)
		}
		docs = append(docs, doc)
	}
	for n, shape := range Shapes() {
		f, err := w.Query(shape, uint64(n), 150)
		if err != nil {
			t.Fatal(err)
		}
		var got, want []int64
		w.Scan(0, w.Records, f, func(r *Record) { got = append(got, r.Serial) })
		for i, doc := range docs {
			if matchText(f, doc) {
				want = append(want, int64(i))
			}
		}
		if !slices.Equal(got, want) || len(got) < 75 || len(got) > 300 {
			t.Errorf("%v: scan finds %d records, the text has %d; asked for about 150", f.Args(), len(got), len(want))
		}
	}
}

func TestVoyagesCanBeCommittedOffline(t *testing.T) {
	eachProfile(t, 10_000, func(t *testing.T, w *World) {
		for n, p := range []Plan{{}, {Moves: true}, {Contested: true}, {Avoid: func(s int64) bool { return s%4 != 0 }}} {
			p.Voyage, p.Edits, p.Corrections = uint64(n), 1000, 40
			v, err := w.Voyage(p)
			if err != nil {
				t.Fatal(err)
			}
			ids, corrections := map[string]bool{}, 0
			for _, e := range v.Edits {
				ids[w.ID(&e.Record)] = true
				line := w.AppendEdit(nil, &e)
				if !json.Valid(line) {
					t.Fatalf("not JSON: %s", line)
				}
				if e.Record.Serial >= w.Records {
					continue
				}
				corrections++
				base := w.Record(e.Record.Serial)
				if !slices.ContainsFunc(v.Keep, func(f Filter) bool { return w.Match(f, &base) }) || p.Avoid != nil && p.Avoid(base.Serial) {
					t.Fatalf("plan %d edits a record that it may not: %s", n, line)
				}
			}
			if len(ids) != 1000 || corrections != 400 {
				t.Errorf("plan %d: %d ids and %d corrections, want 1000 and 400", n, len(ids), corrections)
			}
		}
	})
}

func TestHotVariantsHoldAThird(t *testing.T) {
	w := newWorld(t, Config{Seed: 1, Profile: Survey, Records: 6 * cruiseRecords, HotSpecies: true, HotSpot: true})
	for _, f := range []Filter{{Species: w.taxa[0].name}, {Box: &Box{hotLon, hotLat, hotLon, hotLat}}} {
		var n int64
		w.Scan(0, w.Records, f, func(*Record) { n++ })
		if percent := n * 100 / w.Records; percent < 31 || percent > 38 {
			t.Errorf("%v holds %d%%", f.Args(), percent)
		}
	}
}

func BenchmarkWriteRecords(b *testing.B) {
	w := newWorld(b, Config{Seed: 1, Profile: Survey})
	b.ResetTimer()
	if err := w.WriteRecords(io.Discard, 0, int64(b.N)); err != nil {
		b.Fatal(err)
	}
}
