package index

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"tidewater/internal/base/op"
	"tidewater/internal/model/record"
	"tidewater/test/corpus"
)

// edited returns old after a line of edits by the given writer, who has seen
// all earlier writes or none.
func edited(t rapid.TB, old record.State, line string, writer byte, seen bool) record.State {
	t.Helper()
	e, err := new(record.Parser).Edit([]byte(line))
	if err != nil {
		t.Fatal(err)
	}
	dot := record.Dot{Time: int64(writer), Writer: record.Writer{writer}, Seq: 1}
	s, err := record.Apply(nil, old, e, record.Commit{Dot: dot}, func(record.Dot) bool { return seen })
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// stateOf returns a record with the given JSON members.
func stateOf(t rapid.TB, members ...string) record.State {
	t.Helper()
	members = slices.DeleteFunc(append(members, `"occurrenceID":"a"`), func(m string) bool { return m == "" })
	return edited(t, nil, `{"op":"put","doc":{`+strings.Join(members, ",")+`}}`, 1, true)
}

func compile(t rapid.TB, f Filter) *Matcher {
	t.Helper()
	m, err := Compile(f)
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func at(longitude, latitude string) string {
	return `"decimalLongitude":` + longitude + `,"decimalLatitude":` + latitude
}
func on(date string) string    { return `"eventDate":"` + date + `"` }
func named(name string) string { return `"scientificName":"` + name + `"` }

func having(conditions ...string) Filter { return Filter{Where: conditions} }

func TestFilterMeaning(t *testing.T) {
	long := strings.Repeat("x", 200)
	for _, c := range []struct {
		filter  Filter
		yes, no []string
	}{
		{Filter{}, []string{``, at(`"x"`, `1`)}, nil},
		{Filter{Species: []string{"Gadus morhua", `é/"😀`, "12", long + "a"}},
			[]string{named("Gadus morhua"), named(`Gadus\u0020morhua`), named(`\u00e9\/\"\ud83d\ude00`), named(long + `\u0061`)},
			[]string{``, named("gadus morhua"), named("Gadus morhua "), named(long + "b"), `"scientificName":12`}},
		{Filter{BBox: "-10,0,10.5,20"},
			[]string{at("-10", "-0"), at("1.05e1", "2E+1"), at(`"3"`, `"\u0034"`), at("0", "1e-400"), at("10.500000000000000000000", "0.0")},
			[]string{``, `"decimalLatitude":1`, at("10.50000000000000000000001", "1"), at("0", "-1e-99999999999999999999"), at(`""`, "1"), at("true", "1"), at("[1]", "1"), at(`"NaN"`, "1"), at(`"0x1"`, "1")}},
		{Filter{BBox: "170, -90, -170, 90"},
			[]string{at("170", "90"), at("180", "-90"), at("-180", "0"), at("-170", "0")},
			[]string{at("0", "0"), at("-169.9999999", "0"), at("180.0000001", "0"), at("190", "0"), at("175", "90.0000000001")}},
		{Filter{BBox: "-180,-90,-180,90"}, []string{at("-180", "0"), at("180", "0")}, []string{at("179.9999999", "0"), at("-180.0000001", "0")}},
		{Filter{BBox: "-1e4,-1e4,1e4,1e4"}, []string{at("180", "90")}, []string{at("181", "0"), at("0", "-91"), at("1e400", "0")}},
		{Filter{BBox: "5.0000002,0,5.0000001,1"}, []string{at("-100", "0"), at("5.0000001", "0")}, []string{at("5.00000015", "0")}},
		{Filter{From: "2020", To: "2021"},
			[]string{on("2020"), on("2020-12-31T23:59:60Z"), on("2021-01-01T00:30+01:00"), on(`2020-05\/2030`), `"eventDate":2020`},
			[]string{``, on("2021"), on("2020-01-01T00:30+01:00"), on("2019/2020-06"), on("2020-02-30"), `"eventDate":20200101`}},
		{Filter{From: "2020-01-01T00:00:00.5", To: "2020-01-01T00:00:00.5000000000001"},
			[]string{on("2020-01-01T00:00:00.50Z")},
			[]string{on("2020-01-01T00:00:00.49999999999999999"), on("2020-01-01T00:00:00.5000000000001")}},
		{Filter{From: "2016-12-31T23:59:59.5", To: "2016-12-31T23:59:60.5"},
			[]string{on("2016-12-31T23:59:59.9"), on("2016-12-31T23:59:60")}, []string{on("2016-12-31T23:59:60.5"), on("2017")}},
		{Filter{WKT: "MULTIPOLYGON(" + strings.Repeat("((0 0,1 0,1 1,0 0)),", maxRectangles) + "((8 8,9 8,9 9,8 8)))"},
			[]string{at("1", "0"), at("9", "9")}, []string{at("5", "5")}},
		{Filter{To: "0001-01-01"}, []string{on("0001-01-01T00:00+14:00")}, []string{on("0001"), on("0000")}},
		{Filter{From: "9999-12-31T23:59:59"}, []string{on("9999-12-31T23:00-12:00")}, []string{on("soon")}},
		{Filter{From: "2020", To: "2020"}, nil, []string{on("2020")}},
		{Filter{IDFrom: "a", IDTo: "a\x00"}, []string{``}, nil},
		{Filter{Where: []string{"measurement:length=1"}}, []string{measuredBeside(100)}, []string{measuredBeside(1000)}},
		{Filter{IDTo: "a"}, nil, []string{``}},
		{Filter{WKT: "POLYGON ((0 0, 10 0, 0 10, 0 0),\n (1 1, 2 1, 1 2, 1 1))"},
			[]string{at("0", "0"), at("5", "5"), at("3", `"3"`)}, []string{``, at("6", "6"), at("1.1", "1.1"), at("-1e-30", "1")}},
		{Filter{WKT: "multipolygon(((170 0,180 0,180 9,170 0)),((-180 0,-170 0,-180 9,-180 0)))", BBox: "-180,0,180,2"},
			[]string{at("179", "1"), at("-179", "1")}, []string{at("0", "1"), at("179", "3")}},
		{Filter{MinDepth: "10", MaxDepth: "20"},
			[]string{`"depth":10`, `"minimumDepthInMeters":0,"maximumDepthInMeters":99`, `"minimumDepthInMeters":99,"maximumDepthInMeters":"20"`, `"maximumDepthInMeters":15`},
			[]string{``, `"depth":20.01`, `"minimumDepthInMeters":0,"depth":15`, `"depth":"deep"`}},
		{Filter{MaxDepth: "0"}, []string{`"depth":-1`}, []string{`"depth":1`}},
		{Filter{Where: []string{"n=7", "occurrenceID=a"}}, []string{`"n":7.0`, `"n":"7"`}, []string{``, `"n":"07"`, `"n":8`}},
		{Filter{Where: []string{"x=a=b", "y=true", "z="}}, []string{`"x":"a\u003db","y":true,"z":""`}, []string{`"x":"a=b","y":true`}},
		{Filter{Where: []string{"occurrenceID=ab"}}, nil, []string{``}},
		{having("n>=0"), []string{`"n":0`, `"n":-0.0`, `"n":1e-400`, `"n":"12"`}, []string{``, `"n":-1e-400`, `"n":"many"`, `"n":true`, `"n":[1]`, `"n":""`}},
		{having(" n > 9 "), []string{`"n":10`, `"n":"10"`, `"n":9.00000000000000000001`}, []string{`"n":9`, `"n":"9.0"`, `"n":8.9`}},
		{having("n<9007199254740993"), []string{`"n":9007199254740992`}, []string{`"n":9007199254740993`}},
		{having("n<=-1.5", "n>-2"), []string{`"n":-15e-1`, `"n":-1.9`}, []string{`"n":-1.4`, `"n":-2`}},
		{having("n!=7"), []string{`"n":8`, `"n":"07"`, `"n":false`, `"n":""`}, []string{``, `"n":7.0`, `"n":"7"`}},
		{having("x != y", "z!=null"), []string{`"x":"Y","z":1`}, []string{`"x":"\u0079","z":1`, `"x":"Y"`, `"z":1`}},
		{having("d>2020"), []string{`"d":2021`, `"d":"2020-05-01"`}, []string{`"d":"2020"`, `"d":"2020-01-01"`, `"d":"soon"`}},
		{having("d<2020-03-01"), []string{`"d":2020`, `"d":"2020-03-01T00:30+01:00"`}, []string{`"d":"2020-03"`, `"d":5`, `"d":"05/02/2020"`}},
		{having(`x>="10"`, `x<'é'`), []string{`"x":"9"`, `"x":"z"`}, []string{`"x":"09"`, `"x":11`, `"x":"\u00e9"`}},
		{having(`"n<5mm"="<5"`, `'Sex'='a or b=c'`), []string{`"n<5mm":"<5","Sex":"a or b=c"`}, []string{`"n<5mm":4,"Sex":"a or b=c"`}},
		{having(`occurrenceID = "a"`, "occurrenceID = a", "occurrenceID!=b", `occurrenceID<"b"`), []string{``}, nil},
		{Filter{Taxon: []string{"gadus", "CRUSTACEA"}},
			[]string{named("Gadus"), named(" GADUS morhua"), named(`Gadus\u00a0sp.`), `"genus":"Gadus"`, `"class":"Crustacea Brünnich, 1772"`},
			[]string{``, named("Gadusia"), named("Micro gadus"), `"genus":["Gadus"]`, `"locality":"Gadus"`}},
		{Filter{Taxon: []string{"Abra alba (W. Wood, 1802)"}},
			[]string{named("Abra alba"), named("Abra  Alba Wood"), named("Abra (Abra) alba"), named("Abra alba(Wood)"), named("Abra alba var. curta")},
			[]string{named("Abra"), named("Abra albana"), named("Abra nitida (W. Wood, 1802)"), `"genus":"Abra"`}},
		{Filter{Taxon: []string{"X"}}, []string{`"family":"x"`, `"order":"x"`, `"phylum":"x"`, `"kingdom":"x"`}, nil},
		{having("occurrenceID!=a"), nil, []string{``}},
	} {
		m := compile(t, c.filter)
		for _, members := range append(c.yes, c.no...) {
			s, want := stateOf(t, members), slices.Contains(c.yes, members)
			if m.Match([]byte("a"), s) != want {
				t.Errorf("%+v on {%s}: want %v", c.filter, members, want)
			}
			if want {
				requireSelected(t, m, "a", s)
			}
			if m.Match([]byte("a"), edited(t, s, `{"op":"delete","id":"a"}`, 2, true)) {
				t.Errorf("%+v matches a deleted record", c.filter)
			}
		}
	}
}

func TestBadFilters(t *testing.T) {
	for _, f := range []Filter{
		{BBox: "1,2,3"}, {BBox: "1,2,3,x"}, {BBox: "0,2,1,1"}, {BBox: "0,0,NaN,1"}, {BBox: "0,0,1e-9999999999,1"},
		{Taxon: []string{" "}}, {From: "yesterday"}, {To: "2021-02-29"}, {MinDepth: "5m"}, {MinDepth: "2", MaxDepth: "1"},
		{From: "2021", To: "2020"}, {From: "2020-01-01T00:00:00.2", To: "2020-01-01T00:00:00.1"}, {IDFrom: "9", IDTo: "10"},
		having(""), having("x"), having("=1"), having("!=1"), having("x==1"), having("x=>1"), having("x<>1"), having("x>"), having("x>5m"), having("x>2,5"),
		having("x<many"), having("1<x<5"), having("x=a AND y=b"), having("x=null"), having("individualcount>0"), having("_root=a"),
		having(`occurrenceID="a"`),
		{WKT: "POINT(1 2)"}, {WKT: "POLYGON EMPTY"}, {WKT: "POLYGON((0 0,1 0,1 1,0 1))"}, {WKT: "POLYGON((0 0,NaN 0,1 1,0 0))"}, {WKT: "POLYGON(("},
	} {
		if _, err := Compile(f); !errors.Is(err, op.ErrBadInput) {
			t.Errorf("%+v gave %v", f, err)
		}
	}
}

func TestAMistypedStandardFieldIsRefused(t *testing.T) {
	for _, field := range []string{"indivdualCount", "individaulCount", "eventDaate", "scientificMame", "ocurrencestatus"} {
		if _, err := Compile(having(field + "=1")); !errors.Is(err, op.ErrBadInput) {
			t.Errorf("%s gave %v", field, err)
		}
		compile(t, having(`"`+field+`"=1`))
	}
	for _, field := range []string{"eventDate2", "individualCounts", "sea", "count", "minimumDepthInMeters", "verbatimSRS", "scientific_name", "event_date", "water body"} {
		compile(t, having(field+"=1"))
	}
}

func TestAuthorshipIsLeftOut(t *testing.T) {
	for want, names := range map[string][]string{
		"gadus": {"Gadus L.", "Gadus Linnaeus, 1758", "gadus linnaeus, 1758", "Gadus (Linnaeus, 1758)", "Gadus Quoy & Gaimard", "Gadus de Blainville"},
		"gadus morhua": {"Gadus Morhua", "GADUS MORHUA", "Gadus morhua Linnaeus", "gadus morhua l.", "GADUS MORHUA LINNAEUS, 1758", "gadus morhua linnaeus 1758",
			"Gadus morhua 1758", "Gadus (Gadus) morhua (O.F. Müller, 1776)", "Gadus morhua van Beneden", "Gadus morhua d'Orbigny", "Gadus morhua Ørsted"},
		"gadus morhua callarias": {"Gadus morhua subsp. callarias L.", "GADUS MORHUA CALLARIAS"},
		"gadus sp. 2":            {"Gadus sp. 2"},
		"cletodidae gen.1 sp.1":  {"CLETODIDAE Gen.1 sp.1"},
		"gadus cf. morhua":       {"Gadus cf. morhua"},
	} {
		for _, name := range names {
			if got, err := parseTaxon(name); err != nil || !strings.EqualFold(strings.Join(got, " "), want) {
				t.Errorf("%s became %q, %v", name, got, err)
			}
		}
	}
}

func TestRanges(t *testing.T) {
	for want, f := range map[string]Filter{
		"[documents]":                   {IDFrom: "a", MinDepth: "1"},
		"[cell documents]":              {WKT: "POLYGON((0 0,1 0,1 1,0 0))"},
		"[time cell documents]":         {BBox: "0,0,1,1", From: "2020-01-01", To: "2020-01-02"},
		"[species cell time documents]": {BBox: "0,0,1,1", From: "2020", Species: []string{"a"}},
	} {
		if got := fmt.Sprint(compile(t, f).Ranges()); got != want {
			t.Errorf("%+v: got %s, want %s", f, got, want)
		}
	}
}

func typicalRecord(t testing.TB) record.State {
	return stateOf(t, named(`Gadus\u0020morhua`), at("4.123456", `"58.654321"`), on("2021-06-05T10:20:30.25+02:00"), `"depth":12.5,"sex":"female"`)
}

func everyCondition() Filter {
	return Filter{
		Species: []string{"Gadus morhua"}, BBox: "3,57,5,59", From: "2021", To: "2022", MinDepth: "10",
		WKT: "POLYGON((0 50,10 50,5 70,0 50))", Where: []string{"sex=female", "depth>10", "eventDate<2022-01"},
	}
}

func TestHotPathsDoNotAllocate(t *testing.T) {
	s, id, m := typicalRecord(t), []byte("a"), compile(t, everyCondition())
	selectors := []*selector{{&speciesLayout, &m.scope}, {&cellLayout, &m.scope}, {&timeLayout, &m.scope}, {&speciesLayout, &scope{}}}
	var d Deriver
	seek := func(key, _ []byte) error {
		for _, sel := range selectors {
			sel.Overlaps(key, key)
		}
		return nil
	}
	allocations := testing.AllocsPerRun(100, func() {
		if !m.Match(id, s) || d.Changes(id, nil, s, seek) != nil {
			t.Fatal("the record doesn't match")
		}
	})
	if allocations > 0 {
		t.Errorf("%v allocations for each record", allocations)
	}
}

func BenchmarkMatch(b *testing.B) {
	for name, f := range map[string]Filter{"box": {BBox: "3,57,5,59"}, "everything": everyCondition()} {
		s, id, m := typicalRecord(b), []byte("a"), compile(b, f)
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				m.Match(id, s)
			}
		})
	}
}

func FuzzCompile(f *testing.F) {
	corpus.Add(f, "3,57,5,59", "2021", "POLYGON((0 50,10 50,5 70,0 50))")
	corpus.Add(f, "5,-90,4.5,90", "2021-06-05T08:20:30.25Z", "MULTIPOLYGON(((0 50,10 50,5 70,0 50),(1 1,2 2,3 1,1 1)))")
	s := typicalRecord(f)
	f.Fuzz(func(t *testing.T, bbox, from, wkt string) {
		for _, filter := range []Filter{{BBox: bbox}, {From: from}, {To: from}, {WKT: wkt}, {Taxon: []string{from}}, having(from), having("depth<" + from)} {
			m, err := Compile(filter)
			if err != nil && !errors.Is(err, op.ErrBadInput) {
				t.Fatal(err)
			}
			if err == nil && m.Match([]byte("a"), s) {
				requireSelected(t, m, "a", s)
			}
		}
	})
}

// measuredBeside returns a list of measurements in a text, which also nests so deep.
func measuredBeside(depth int) string {
	return `"measurements":"[{\"measurementType\":\"length\",\"measurementValue\":1},` + strings.Repeat("[", depth) + strings.Repeat("]", depth) + `]"`
}
