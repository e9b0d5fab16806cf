package record_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/model/record"
	"tidewater/test/corpus"
)

func always(record.Dot) bool { return true }
func never(record.Dot) bool  { return false }

func dot(n int) record.Dot {
	return record.Dot{Time: 1_700_000_000_000 + int64(n), Writer: record.Writer{byte(n)}, Seq: 1}
}

func old(d record.Dot) record.Commit { return record.Commit{Dot: d, Old: true} }

// stateOf applies lines by different writers, each of which has seen all before it or none.
func stateOf(t testing.TB, past func(record.Dot) bool, lines ...string) (s record.State) {
	for i, line := range lines {
		var err error
		if s, err = record.Apply(nil, s, mustEdit(t, line), old(dot(i)), past); err != nil {
			t.Fatal(err)
		}
	}
	return s
}

const (
	fishID = "urn:catalog:VLIZ:NSBS:1986-04:783:12"
	fish   = `{"op":"put","doc":{"occurrenceID":"` + fishID + `","eventID":"VLIZ:NSBS:1986-04:783","basisOfRecord":"HumanObservation",` +
		`"samplingProtocol":"Van Veen grab","minimumDepthInMeters":129.6,"maximumDepthInMeters":135.6,"scientificName":"Gadus morhua",` +
		`"scientificNameID":"urn:lsid:marinespecies.org:taxname:126436","phylum":"Chordata","class":"Teleostei","family":"Gadidae",` +
		`"eventDate":"1986-04-16T21:34:38Z","decimalLatitude":56.392316,"decimalLongitude":3.479244,"individualCount":196,` +
		`"organismQuantity":1.239,"lifeStage":"subadult","materialSampleID":"1df3c5fc64353b458492a901bb19a2cb","seaState":4}}`
	recount = `{"op":"patch","id":"a","set":{"individualCount":7},"unset":["lifeStage"]}`
	remove  = `{"op":"delete","id":"a"}`
)

func TestViews(t *testing.T) {
	s := stateOf(t, always, fish, recount)
	species, lon, lat, date := s.Indexed()
	if got := fmt.Sprintf("%s %s %s %s", species.AppendJSON(nil), lon.AppendJSON(nil), lat.AppendJSON(nil), date.Bytes); got != `"Gadus morhua" 3.479244 56.392316 1986-04-16T21:34:38Z` {
		t.Errorf("Indexed gave %s", got)
	}
	names := []string{"lifeStage", "seaState", "occurrenceID", "nothing", "class", "seaState"}
	if got := string(s.AppendFields(nil, []byte("a"), names)); got != `{"seaState":4,"occurrenceID":"a","class":"Teleostei"}` {
		t.Errorf("AppendFields gave %s", got)
	}
	var dots []record.Dot
	if s.Dots(func(d record.Dot) { dots = append(dots, d) }); !slices.Equal(dots, []record.Dot{dot(0), dot(1)}) {
		t.Errorf("Dots gave %v", dots)
	}
	if species, _, _, _ := stateOf(t, always, fish, remove).Indexed(); !species.IsNull() {
		t.Errorf("a deleted record shows %s", species.Bytes)
	}
	if got := (record.Text{Bytes: []byte(`a\u00e9\ud800\n`), Quoted: true}).Unescaped(nil); string(got) != "aé\ufffd\n" {
		t.Errorf("Unescaped gave %q", got)
	}
}

func TestAppendShown(t *testing.T) {
	const unsetY = `{"op":"patch","id":"a","unset":["y"]}`
	for i, c := range []struct {
		state record.State
		want  bool
	}{
		{stateOf(t, always, put(`,"x":1`)), true},
		{stateOf(t, always, put(`,"x":1,"y":2`), unsetY), true},
		{stateOf(t, never, put(`,"x":1`), put(`,"x":1`)), true},
		{stateOf(t, never, put(`,"x":1`), put(`,"x":2`)), false},
		{stateOf(t, never, put(`,"x":2`), put(`,"x":1`)), true}, // though it has a conflict
		{stateOf(t, always, put(`,"x":1`), remove), false},
		{stateOf(t, always, put(`,"x":1.0`)), false},
		{stateOf(t, always, put(`,"x":1,"y":2`)), false},
		{stateOf(t, always, put(``)), false},
		{nil, false},
	} {
		if got := bytes.Equal(c.state.AppendShown(nil), mustEdit(t, put(`,"x":1`)).Fields); got != c.want {
			t.Errorf("case %d: that it shows only x is %v", i, got)
		}
	}
}

// These bytes are hashed into every root, and docs/format.md explains them.
func TestFormatIsFrozen(t *testing.T) {
	first, patch := put(`,"eventDate":"2020","x":1`), `{"op":"patch","id":"a","set":{"x":2}}`
	stamped := must(record.Apply(nil, nil, mustEdit(t, first), record.Commit{Dot: dot(0)}, never))
	for want, got := range map[string][]byte{
		"0101610b030932303230ff01780231":                                 mustEdit(t, first).Append(nil),
		"4c80a0abfef96200000000000000000000000001030932303230ff01780231": stateOf(t, never, first),
		"ca0180a0abfef96200000000000000000000000001010182a0abfef962010000000000000000000000010102010100ff01780231030932303230ff01780232": stateOf(t, never, first, patch),
		"5080a0abfef9620000000000000000000000000109030932303230ff01780231":                                                               stamped,
		"ca0180a0abfef96200000000000000000000000001090182a0abfef962010000000000000000000000010102010100ff01780231030932303230ff01780232": must(
			record.Apply(nil, stamped, mustEdit(t, patch), record.Commit{Dot: dot(1)}, never)),
	} {
		if fmt.Sprintf("%x", got) != want {
			t.Errorf("got %x, want %s", got, want)
		}
	}
	var terms []string
	for code := range 255 {
		terms = append(terms, record.Name{byte(code)}.String())
	}
	if got := fmt.Sprintf("%.8x", sha256.Sum256([]byte(strings.Join(terms, " ")))); got != "dbefd46769570979" {
		t.Errorf("the table of terms has changed: its hash is %s", got)
	}
}

func TestManyFieldsAndWriters(t *testing.T) {
	var members string
	for i := range 200 {
		members += fmt.Sprintf(`,"f%d":%d`, i, i)
	}
	lines := []string{put(members)}
	for i := range 200 {
		lines = append(lines, fmt.Sprintf(`{"op":"patch","id":"a","set":{"f%d":"new"}}`, i))
	}
	s := stateOf(t, never, lines...)
	merged, err := record.Merge(nil, s, s, always, always)
	if n := len(s.Conflicts()); n != 200 || s.Validate() != nil || err != nil || !bytes.Equal(merged, s) {
		t.Errorf("%d conflicts; %v; merging with itself: %v", n, s.Validate(), err)
	}
}

// hotPaths are what runs once for every record of a port call.
func hotPaths(t testing.TB) map[string]func() {
	var p record.Parser
	line, id, buf := []byte(fish), []byte(fishID), make([]byte, 0, 1024)
	whole, patch := mustEdit(t, fish), mustEdit(t, recount)
	plain, patched := stateOf(t, always, fish), stateOf(t, always, fish, recount)
	name := record.NameOf("maximumDepthInMeters")
	row := must(record.Apply(nil, nil, whole, exactly(1), always))
	named, contested := must(patch.Naming(row, nil)), stateOf(t, never, fish, recount)
	if len(contested.Parties()) != 2 {
		t.Fatal("the contested state has the parties ", contested.Parties())
	}
	return map[string]func(){
		"ValidateNamed": func() { named.Validate() },
		"PatchNamed":    func() { record.Apply(buf, row, named, exactly(2), always) },
		"PatchUnnamed":  func() { record.Apply(buf, row, patch, exactly(2), always) },
		"Parse":         func() { p.Edit(line) },
		"ValidateEdit":  func() { whole.Validate() },
		"PutNew":        func() { record.Apply(buf, nil, whole, record.Commit{Dot: dot(9)}, always) },
		"PutOver":       func() { record.Apply(buf, patched, whole, record.Commit{Dot: dot(9)}, always) },
		"Patch":         func() { record.Apply(buf, plain, patch, record.Commit{Dot: dot(9)}, always) },
		"Merge":         func() { record.Merge(buf, plain, patched, never, always) },
		"AppendJSON":    func() { patched.AppendJSON(buf, id) },
		"Indexed":       func() { patched.Indexed() },
		"Parties":       func() { contested.Parties() },
		"Lookup":        func() { patched.Lookup(name) },
	}
}

func TestHotPathsDoNotAllocate(t *testing.T) {
	for name, f := range hotPaths(t) {
		// A row that omits has to note the fields that a patch answers.
		if n := testing.AllocsPerRun(10, f); n > map[string]float64{"PatchNamed": 2, "PatchUnnamed": 2, "Parties": 2}[name] {
			t.Errorf("%s allocates %v times", name, n)
		}
	}
}

func BenchmarkRecord(b *testing.B) {
	b.Logf("line %d bytes, edit %d, state %d, patched %d", len(fish), mustEdit(b, fish).Size(), len(stateOf(b, always, fish)), len(stateOf(b, always, fish, recount)))
	for name, f := range hotPaths(b) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				f()
			}
		})
	}
}

// FuzzState checks that no bytes cause a panic, and that valid states stay valid.
func FuzzState(f *testing.F) {
	corpus.Add(f, []byte(stateOf(f, always, fish, recount, remove)), []byte(stateOf(f, never, put(`,"x":1`), recount, put(`,"x":[]`), remove)))
	corpus.Add(f, []byte(stateOf(f, always, put(`,"sex":"f"`))), []byte(nil))
	w := newWorld(2)
	for range 12 {
		w.add(false)
		corpus.Add(f, []byte(w.build(w.all(), 0)), []byte(w.build(w.some(w.all()), 0)))
	}
	patch := mustEdit(f, recount)
	even := func(d record.Dot) bool { return d.Time%2 == 0 }
	f.Fuzz(func(t *testing.T, x, y []byte) {
		a, b := record.State(x), record.State(y)
		a.Indexed()
		a.Conflicts()
		a.AppendShown(nil)
		a.AppendFields(a.AppendJSON(nil, nil), nil, []string{"sex", "x"})
		applied, applyErr := record.Apply(nil, a, patch, old(dot(2)), even)
		ab, mergeErr := record.Merge(nil, a, b, even, never)
		ba, _ := record.Merge(nil, b, a, never, even)
		if a.Validate() != nil || b.Validate() != nil {
			return
		}
		if applyErr != nil || mergeErr != nil || applied.Validate() != nil || ab.Validate() != nil || !bytes.Equal(ab, ba) {
			t.Fatalf("applying gave %x, %v; merging gave %x and %x, %v", applied, applyErr, ab, ba, mergeErr)
		}
	})
}

// These bytes are hashed into roots too.
func TestDisplacedValuesAreFrozen(t *testing.T) {
	imported := mustEdit(t, put(`,"x":2`))
	imported.Op = record.Import
	seen := func(record.Dot) bool { return true }
	before, _ := record.Apply(nil, nil, mustEdit(t, put(`,"eventDate":"2020","x":1`)), old(record.Dot{Time: 2, Writer: record.Writer{1}, Seq: 1}), seen)
	got, err := record.Apply(nil, before, imported, old(record.Dot{Time: 1, Writer: record.Writer{2}, Seq: 1}), seen)
	const want = "b601" + "0202000000000000000000000001" + "01" + "01" + "0401000000000000000000000001" + "04" + "00" +
		"01030932303230" + "01ff01780231" + "ff01780232"
	if err != nil || hex.EncodeToString(got) != want {
		t.Errorf("the state is %x: %v", got, err)
	}
}
