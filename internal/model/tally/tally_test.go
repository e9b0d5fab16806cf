package tally

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/apd/v3"
	"github.com/tidwall/gjson"

	"tidewater/internal/model/record"
)

func stateOf(doc string) record.State {
	type field struct {
		name  record.Name
		value record.Text
	}
	var fields []field
	for name, value := range gjson.Parse(doc).Map() {
		fields = append(fields, field{record.NameOf(name), record.TextOfJSON([]byte(value.Raw))})
	}
	slices.SortFunc(fields, func(a, b field) int { return a.name.Compare(b.name) })
	s := record.State{0}
	for _, f := range fields {
		s = record.AppendField(s, f.name, f.value)
	}
	return s
}

func count(t testing.TB, spec Spec, docs ...string) *Tally {
	t.Helper()
	tally, err := New(spec)
	if err == nil {
		err = tally.InBatches(func() (err error) {
			for i := 0; i < len(docs) && err == nil; i++ {
				err = tally.Add([]byte("id"), stateOf(docs[i]))
			}
			return err
		})
	}
	if err != nil {
		t.Fatal(err)
	}
	return tally
}

// measured returns a record with measurements of the type x, each of which has the given members too.
func measured(fields string, members ...string) string {
	for i := range members {
		members[i] = `{"measurementType":"x","measurementValue":` + members[i] + "}"
	}
	return `{` + fields + `"measurements":[` + strings.Join(members, ",") + `]}`
}

func TestFigures(t *testing.T) {
	const x, haul = "measurement:x", `,"eventID":"haul"`
	for name, c := range map[string]struct {
		field string
		docs  []string
		want  string // the sum, mean, min and max, and the kinds of the notes
	}{
		"tenths":       {"n", []string{`{"n":0.1}`, `{"n":0.20}`, `{}`}, "0.3 0.15 0.1 0.2"},
		"beyond int64": {"n", []string{`{"n":9223372036854775807}`, `{"n":1e30}`, `{"n":-1e30}`, `{"n":1}`}, "9223372036854775808 2305843009213693952 -1" + strings.Repeat("0", 30) + " 1" + strings.Repeat("0", 30)},
		"near ties":    {"n", []string{`{"n":-2.5}`, `{"n":-3}`, `{"n":1e17}`, `{"n":100000000000000001}`}, "199999999999999995.5 49999999999999998.875 -3 100000000000000001"},
		"thirds":       {"n", []string{`{"n":1}`, `{"n":" 1 "}`, `{"n":-0}`}, "2 0.66666666666666666667 0 1"},
		"nothing left": {"n", []string{`{"n":-1.5}`, `{"n":1.5}`}, "0 0 -1.5 1.5"},
		"no numbers":   {"n", []string{`{"n":2}`, `{"n":"<5"}`, `{"n":true}`, `{"n":[1]}`, `{"n":1e999}`}, "2 2 2 2 not_numbers"},
		"blank":        {"n", []string{`{"n":2}`, `{"n":""}`}, "2 2 2 2"},
		"none":         {"n", []string{`{"m":2}`}, "null null null null no_values"},
		"quantities": {"organismQuantity", []string{`{"organismQuantity":1,"organismQuantityType":"kg"}`,
			`{"organismQuantity":2,"organismQuantityType":"individuals"}`}, "null null null null mixed_units"},
		"one unit":        {x, []string{measured("", `1,"measurementUnit":"cm"`), measured("", `2,"measurementUnit":"cm "`)}, "3 1.5 1 2"},
		"a unit and none": {x, []string{measured("", `1,"measurementUnit":"cm"`, `2`)}, "null null null null mixed_units"},
		"units by id":     {x, []string{measured("", `1,"measurementUnitID":"ULCM"`, `2,"measurementUnitID":"UXMM"`)}, "null null null null mixed_units"},
		"a flat table":    {x, []string{`{"measurementType":"x","measurementValue":4}`, `{"measurementType":"y","measurementValue":5}`}, "4 4 4 4"},
		"respelt types":   {x, []string{`{"measurements":[{"measurementType":"\u0078","measurementValue":1}]}`, "{\"measurements\":[{\"measurementType\":\"x\u200b\",\"measurementValue\":2}]}"}, "3 1.5 1 2"},
		"equal fish":      {x, []string{measured("", "7"), measured("", "7")}, "14 7 7 7"},
		"an event's":      {x, []string{measured("", "7"+haul), measured("", "7.0"+haul), measured("", `7,"eventID":"other"`)}, "14 7 7 7"},
		"replicates":      {x, []string{measured("", "7"+haul, "7"+haul, "1"), measured("", "7"+haul, "7"+haul)}, "15 5 1 7"},
		"two data sets":   {x, []string{measured(`"datasetName":"a",`, "7"+haul), measured(`"datasetName":"b",`, "7"+haul)}, "14 7 7 7"},
		"copies differ":   {x, []string{measured("", "7"+haul, "1"+haul), measured("", "7"+haul, "4"+haul)}, "12 4 1 7 split_measurement"},
	} {
		tally := count(t, Spec{Numbers: []string{c.field}}, c.docs...)
		if err := tally.AddEvents(); err != nil {
			t.Fatal(err)
		}
		var got string
		for g := range tally.Groups() {
			f := &g.Figures[0]
			got += fmt.Sprintf("%s %s %s %s", f.AppendSum(nil), f.AppendMean(nil), f.AppendMin(nil), f.AppendMax(nil))
		}
		for _, note := range tally.Unjudged() {
			got += " " + note.Kind
		}
		if got != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}

var mixedSpec = Spec{By: []string{"sex", "measurement:x"}, Numbers: []string{"measurement:x", "n"}}

func randomDocs(dice *rand.Rand) (docs []string) {
	numbers := []string{"0", "1.50", "-1.5", "1e25", "300", `"7"`, `"few"`, "0.001"}
	number := func() string { return numbers[dice.IntN(len(numbers))] }
	for range 60 {
		fields := fmt.Sprintf(`"sex":"%d","n":%s,`, dice.IntN(3), number())
		docs = append(docs, measured(fields, fmt.Sprintf(`%s,"measurementUnit":"u%d"`, number(), dice.IntN(9)/8),
			fmt.Sprintf(`%s,"eventID":"e%d"`, number(), dice.IntN(4))))
	}
	return docs
}

// Two stations sign the same bytes, though each merges its segments as they come.
func TestSumsAreOrderless(t *testing.T) {
	for seed := range uint64(50) {
		dice := rand.New(rand.NewPCG(seed, 0))
		docs, spec := randomDocs(dice), []Spec{mixedSpec, {By: mixedSpec.By}}[seed%2]
		want, merged := count(t, spec, docs...).Sums(0), count(t, spec)
		dice.Shuffle(len(docs), reflect.Swapper(docs))
		for part := range slices.Chunk(docs, 1+dice.IntN(20)) {
			if err := merged.Merge(count(t, spec, part...).Sums(0)); err != nil {
				t.Fatal(err)
			}
		}
		if got := merged.Sums(0); !reflect.DeepEqual(got, want) {
			t.Fatalf("seed %d: got %v, want %v", seed, got, want)
		}
	}
}

// Sums are made in a word while they fit one.
func TestSumsAroundAWord(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 0))
	for range 2000 {
		var f Figure
		var want apd.Decimal
		for range 6 {
			n := apd.New(dice.Int64()>>dice.IntN(64)*int64(1-2*dice.IntN(2)), dice.Int32N(12)-6)
			f.add(n, "")
			if _, err := exactly.Add(&want, &want, n); err != nil || f.sum.CmpTotal(&want) != 0 {
				t.Fatalf("after adding %v: got %v, want %v (%v)", n, &f.sum, &want, err)
			}
		}
	}
}

// Whatever a station sends, the asker prints it or fails.
func FuzzMerge(f *testing.F) {
	sums := count(f, mixedSpec, randomDocs(rand.New(rand.NewPCG(1, 0)))[:5]...).Sums(0)
	f.Add(sums.Groups, sums.Copies)
	report, _ := NewReport(mixedSpec.By, mixedSpec.Numbers, mixedSpec.Numbers, nil, nil)
	f.Fuzz(func(t *testing.T, groups, copies []byte) {
		tally := count(t, mixedSpec)
		if tally.Merge(Sums{Groups: groups, Copies: copies}) != nil || tally.AddEvents() != nil {
			return
		}
		if lines := slices.Collect(report.Lines(tally)); len(lines) != tally.Len() {
			t.Errorf("%d groups have %d lines", tally.Len(), len(lines))
		}
		tally.Unjudged()
	})
}

// Any list of measurements gives lines of JSON, be it stored as a string.
func FuzzMeasurements(f *testing.F) {
	f.Add(`[{"measurementType":"x","measurementValue":"1e3","eventID":7},{"measurementType":"\u0078","measurementValue":[2]},3]`)
	report, _ := NewReport(mixedSpec.By, mixedSpec.Numbers, mixedSpec.Numbers, nil, nil)
	f.Fuzz(func(t *testing.T, list string) {
		tally := count(t, mixedSpec, `{"measurements":`+string(record.AppendString(nil, []byte(list)))+`}`)
		if err := tally.AddEvents(); err != nil {
			t.Fatal(err)
		}
		for line := range report.Lines(tally) {
			if !gjson.ValidBytes(line) {
				t.Errorf("the line is %s", line)
			}
		}
	})
}

func TestATallyOfLongValuesAsksForRoomAsItGrows(t *testing.T) {
	const size = 200_000
	tally, err := New(Spec{By: []string{"remarks"}})
	if err != nil {
		t.Fatal(err)
	}
	var room int64
	tally.Meter(func(bytes int64) error { room = bytes; return nil })
	err = tally.InBatches(func() (err error) {
		for n := 0; n < 40 && err == nil; n++ {
			err = tally.Add([]byte("a"), stateOf(fmt.Sprintf(`{"remarks":"%d %s"}`, n, strings.Repeat("x", size))))
			if room < int64(n*size) {
				t.Fatalf("it has asked for %d bytes, and holds %d values of %d", room, n+1, size)
			}
		}
		return err
	})
	if err != nil || tally.Len() != 40 {
		t.Errorf("there are %d groups: %v", tally.Len(), err)
	}
}
