package ask_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	. "tidewater"
	"tidewater/internal/db/view"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
	. "tidewater/test/harness"
	"tidewater/test/knownbug"
)

func unjudgedOf(notes []Unjudged) string {
	var all []string
	for _, n := range notes {
		all = append(all, fmt.Sprint(n.Kind, " ", n.Count, " ", n.Names))
	}
	return strings.Join(all, "; ")
}

// leavesUnjudged checks what each kind of answer says of a filter: ashore, counted by the shore, and fetched.
func leavesUnjudged(t *testing.T, f *Fleet, filter Filter, records int64, want string) {
	t.Helper()
	check := func(how string, n int64, notes []Unjudged) {
		t.Helper()
		if got := unjudgedOf(notes); got != want || n != records {
			t.Errorf("%s of %+v has %d records and %q; want %d and %q", how, filter, n, got, records, want)
		}
	}
	for _, p := range []*TestPeer{f.Stations[0], f.Join("boat")} {
		for _, q := range []Query{{Count: true}, {}, {Scan: true}} {
			q.Filter = filter
			r := Must(p.Query(Patient, q, io.Discard))
			check(fmt.Sprintf("a query (count %v, scan %v)", q.Count, q.Scan), r.Records, r.Unjudged)
		}
		o := Must(p.Overview(Patient, OverviewQuery{Filter: filter}))
		check("the map", o.Count, o.Unjudged)
		d := Must(p.Delete(Patient, Selection{Filter: filter, DryRun: true}))
		check("a deletion", d.Records, d.Unjudged)
		s := Must(p.DiffWith(Patient, DiffQuery{From: p.Core().DB.Empty().Hash.String(), Filter: filter, Stat: true}, io.Discard))
		check("a diff", s.Added, slices.DeleteFunc(s.Unjudged, func(n Unjudged) bool { return n.Kind == "unclassified" }))
	}
}

func TestArea_countsUnknownDatumsAtItsEdge(t *testing.T) {
	t.Parallel()
	const chart = "as on the harbour chart"
	f, _ := fleetOffTokyo(t, enters, stays, placed("a", 140.013, 35.5, chart), placed("b", 139.5, 34.995, "EPSG:4314"),
		placed("inside", 139.9, 35.1, chart), placed("far", 140.1, 35.5, chart), placed("corner", 139.1, 35.9, chart))
	leavesUnjudged(t, f, Filter{WKT: tokyoPolygon}, 4, "datum 2 [a b]")
	leavesUnjudged(t, f, Filter{BBox: tokyoBox, Where: []string{"_bbox=WGS84"}}, 4, "datum 2 [a b]")
	leavesUnjudged(t, f, Filter{WKT: tokyoPolygon, Where: []string{"geodeticDatum=EPSG:4314"}}, 0, "datum 1 [b]")
	leavesUnjudged(t, f, Filter{WKT: "POLYGON((139 35,140.012 35,140.012 36,139 35))"}, 3, "datum 2 [a b]")
	leavesUnjudged(t, f, Filter{BBox: tokyoBox}, 4, "datum 2 [a b]")

	var counted int64
	for q, more := (Query{Filter: Filter{WKT: tokyoPolygon}, Limit: 1}), true; more; more = q.After != "" {
		page := Must(f.Stations[0].Query(Patient, q, io.Discard))
		for _, n := range page.Unjudged {
			counted += n.Count
		}
		q.Root, q.After = page.Root, page.Next
	}
	if counted != 2 {
		t.Errorf("the pages count %d, want 2", counted)
	}
}

func TestTaxon_countsWhatNothingPlaces(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 4)
	station := f.Stations[0]
	Must(station.ImportTaxa(Patient, taxaOf(gadiformes("5|2||Gadus", "6|3||Molva molva")...), TaxaOptions{}))
	for i, fields := range []string{
		bareCod, `"scientificName":"Micromesistius poutassou","family":"Gadidae"`,
		`"scientificName":"Pollachius virens"`, `"scientificName":"Pollachius pollachius"`, `"scientificName":"Trisopterus","order":"Gadiformes"`,
		`"scientificName":"Molva molva"`, `"scientificName":"Brosme brosme","family":"Lotidae"`, `"scientificName":"Gadiformes"`,
		`"scientificName":"Solea solea","family":"Soleidae"`, `"scientificName":"Mola mola","order":"Tetraodontiformes"`, `"sex":"female"`,
	} {
		station.MustCommit(putOf(fmt.Sprint(i), fields))
	}
	station.MustSync()
	f.AwaitAllCopies()
	leavesUnjudged(t, f, ofTaxon("Gadidae"), 2, "unplaced 3 [Pollachius Trisopterus]")
	leavesUnjudged(t, f, ofTaxon("Gadiformes"), 6, "unplaced 3 [Pollachius Solea]")
	leavesUnjudged(t, f, Filter{Taxon: []string{"Gadidae", "Pollachius", "Trisopterus"}}, 5, "")
	leavesUnjudged(t, f, Filter{Taxon: []string{"Gadidae"}, StatedOnly: true}, 1, "")
	leavesUnjudged(t, f, ofTaxon("Gadus"), 1, "")
}

func TestTaxon_countsUnplacedRecordsWithoutFetchingThem(t *testing.T) {
	t.Parallel()
	const records = 12_000
	f := NewFleet(t, 1, 6)
	Must(f.Stations[0].ImportTaxa(Patient, taxaOf(gadiformes("5|2||Gadus")...), TaxaOptions{}))
	edits := []string{putOf("cod", bareCod)}
	for i := range records {
		edits = append(edits, putOf(fmt.Sprint(i), fmt.Sprintf(`"scientificName":"A%x bus"`, Noise(i, 16))))
	}
	f.Stations[0].MustCommit(edits...)
	f.Stations[0].MustSync()
	boat := f.Join("boat")
	boat.MustSync()
	boat.MustCommit(putOf("own", `"scientificName":"Pollachius virens"`))
	var kept KeepResult
	if n := boat.Received(func() { kept = Must(boat.Keep(Patient, ofTaxon("Gadidae"))) }); n > records*16/2 {
		t.Errorf("the boat has received %d bytes", n)
	}
	if len(kept.Unjudged) != 1 || kept.Unjudged[0].Count != records+1 {
		t.Errorf("keep says %+v", kept.Unjudged)
	}
	f.CutOff(true)
	if r := Must(boat.Query(Hasty, Query{Filter: ofTaxon("Gadidae")}, io.Discard)); r.Records != 1 || unjudgedOf(r.Unjudged) != "unplaced 0 []" {
		t.Errorf("at sea the answer is %+v", r)
	}
}

func TestUnclassifiedTaxon_isToldByKeepAndDiff(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	before := f.Stations[0].MustCommit(putOf("a", `"scientificName":"Arenicola marina"`))
	f.Stations[0].MustCommit(putOf("b", `"scientificName":"Scolecida"`))
	f.Stations[0].MustSync()
	boat, filter := f.Join("boat"), ofTaxon("Scolecida")
	kept, diff := Must(boat.Keep(Patient, filter)), Must(f.Stations[0].DiffWith(Patient, DiffQuery{From: before, Filter: filter}, io.Discard))
	if got := unjudgedOf(slices.Concat(kept.Unjudged, diff.Unjudged)); got != "unclassified 0 []; unclassified 0 []" {
		t.Errorf("they say %q", got)
	}
}

func TestCredits_underPendingRows(t *testing.T) {
	t.Parallel()
	f, credit := NewFleet(t, 1, 3), Credit{Title: "Skua survey", Licence: "CC-BY-NC"}
	Must(f.Stations[0].Import(Patient, Sightings(0, 4000), ImportOptions{Message: credit.Message("")}))
	f.Stations[0].MustSync()
	boat := f.Join("boat")
	boat.MustSync()
	f.CutOff(true)
	Must(boat.Import(Hasty, Sightings(7, 8), ImportOptions{}))
	left := Must(boat.Core().DB.Views.FetchUnderRows(boat.Core().WithReach(Hasty), view.SearchCheck{Version: boat.Core().DB.Head()}))
	if left.N != 1 {
		t.Errorf("at sea %+v are left", left)
	}
	f.CutOff(false)
	r := Must(boat.Query(Patient, Query{Filter: Filter{Species: []string{gjson.Get(Sighting(7), "scientificName").Str}}, Credits: true}, io.Discard))
	if d := r.Credits.Datasets; len(d) != 1 || d[0].Credit != credit || d[0].Records != r.Records || r.Unjudged != nil {
		t.Errorf("of %d records, the credits are %+v, and %+v", r.Records, d, r.Unjudged)
	}
}

// findsEverywhere is finds for a station, and for a boat that asks the shore.
func findsEverywhere(t *testing.T, f *Fleet, filter Filter, want ...string) {
	t.Helper()
	boat := f.Join("boat")
	if n := Must(boat.Query(Patient, Query{Filter: filter, Count: true}, io.Discard)).Records; n != int64(len(want)) {
		t.Errorf("the shore counts %d for %+q, want %d", n, fmt.Sprint(filter), len(want))
	}
	finds(t, boat, Query{Filter: filter}, want...)
	finds(t, f.Stations[0], Query{Filter: filter}, want...)
}

func fleetWith(t *testing.T, edits ...string) *Fleet {
	f := NewFleet(t, 1, 4)
	f.Load(1000)
	f.Stations[0].MustCommit(edits...)
	f.Stations[0].MustSync()
	return f
}

func TestFilters_compareTextInOneForm(t *testing.T) {
	t.Parallel()
	const joined, loose, pasted = "Iso\u00ebtes lacustris", "Isoe\u0308tes lacustris", "Isoe\u0308tes\u00a0lacus\u00adtris"
	fields := func(text string) string {
		return strings.ReplaceAll(`"scientificName":"@","datasetName":"@","eventID":"@","locality":"@","@":1`, "@", text)
	}
	f := fleetWith(t, putOf("joined", fields(joined)), putOf("loose", fields(loose)), putOf("plain", fields("Isoetes lacustris")))
	for _, text := range []string{joined, loose, pasted} {
		for _, filter := range []Filter{
			{Species: []string{text}}, ofTaxon(text), {Dataset: []string{text}}, {Event: text},
			{Where: []string{"locality=" + text}}, {Where: []string{text + "=1"}},
		} {
			findsEverywhere(t, f, filter, "joined", "loose")
		}
		findsEverywhere(t, f, Filter{Where: []string{"locality!=" + text}, IDFrom: "j", IDTo: "q"}, "plain")
	}
	boat := f.Join("boat")
	Must(boat.Keep(Patient, Filter{Dataset: []string{loose}}))
	f.CutOff(true)
	if lines, err := boat.Ask(Hasty, Query{Filter: Filter{Dataset: []string{joined}}}); len(lines) != 2 {
		t.Errorf("at sea it finds %q, %v", lines, err)
	}
}

func TestConditions_reachMeasurements(t *testing.T) {
	t.Parallel()
	fish := func(length, weight int) string {
		return fmt.Sprintf(`"measurements":[{"measurementType":"length","measurementValue":%d,"eventID":"e","gauge":"board"},`+
			`{"measurementType":"weight","measurementValue":"%d"}]`, length, weight)
	}
	f := fleetWith(t, putOf("long", fish(67, 3)+`,"DNADerivedData":[{"target_gene":"COI"}]`), putOf("heavy", fish(20, 90)),
		putOf("own", fish(1, 1)+`,"measurementType":"age"`))
	for where, want := range map[string]string{
		"measurementType=length":                     "heavy long",
		"measurementType=age":                        "own",
		"measurementValue>50":                        "heavy long",
		"measurementType=length measurementValue>50": "long",
		"measurementType=weight gauge=board":         "",
		"measurementType=weight target_gene=COI":     "long",
		"eventID=e":                                  "",
	} {
		findsEverywhere(t, f, Filter{Where: strings.Fields(where)}, strings.Fields(want)...)
	}
}

func TestTaxon_withAnUnlistedParticle(t *testing.T) {
	t.Parallel()
	f := fleetWith(t, putOf("worm", `"scientificName":"Lanice conchilega"`), putOf("herring", `"scientificName":"Clupea harengus"`),
		putOf("baltic", `"scientificName":"Clupea harengus membras"`),
		putOf("sole", `"scientificName":"Solea solea","scientificNameAuthorship":"bint Ali, 2003"`))
	for _, name := range []string{
		"Lanice conchilega uit de Bos, 1950", "Lanice conchilega bin Ali, 2003", "Lanice conchilega ould Ahmed",
		"Lanice conchilega wuld Ahmed",
		"Lanice conchilega (bin Ali, 2003)", "lanice conchilega bin ali, 2003", "LANICE CONCHILEGA BIN ALI, 2003", "Lanice bin Ali, 2003",
		"Lanice conchilega op het Veld & Smit, 1901", "Lanice conchilega bin A. Ali, 2003", "Lanice conchilega 't Hart, 1999",
		"Lanice conchilega in 't Veld, 1901", "Lanice conchilega abd al-Rahman, 1980", "Lanice conchilega bin Gray, 1950",
		"Lanice conchilega bell hooks, 2003",
	} {
		for _, p := range []*TestPeer{f.Stations[0], f.Join("boat")} {
			if lines, err := p.Ask(Patient, Query{Filter: ofTaxon(name)}); !errors.Is(err, ErrBadInput) && len(lines) != 1 {
				t.Errorf("%q finds %q, %v", name, lines, err)
			}
		}
	}
	findsEverywhere(t, f, ofTaxon("Solea solea bint Ali, 2003"), "sole")
	findsEverywhere(t, f, ofTaxon("Clupea harengus membras Smit, 1901"), "baltic")
	for _, name := range []string{
		"Lanice conchilega minor", "Lanice conchilega subsp. minor Smit, 1901", "Lanice conchilega minor (Smit, 1901)",
		"Lanice arakani Hissmann, 2000", "Abra alba bin Ali, 2003",
	} {
		findsEverywhere(t, f, ofTaxon(name))
	}
	Must(f.Stations[0].ImportTaxa(Patient, taxaOf("1|||Lanice", "2|1||Lanice conchilega", "3|1|2|Lanice conchilega minor"), TaxaOptions{}))
	f.Stations[0].MustSync()
	findsEverywhere(t, f, ofTaxon("Lanice conchilega minor Smit, 1901"), "worm")
	if _, err := f.Stations[0].Ask(Patient, Query{Filter: ofTaxon("Lanice conchilega bin Ali, 2003")}); !errors.Is(err, ErrBadInput) {
		t.Errorf("with a classification it gives %v", err)
	}
}

func TestTaxon_withALongParticleAfterAGenus(t *testing.T) {
	t.Parallel()
	f := fleetWith(t, putOf("worm", `"scientificName":"Lanice conchilega"`))
	for _, author := range []string{"ould Ahmed", "abou Zaid", "bint Ali", "dello Russo", "vande Walle"} {
		findsEverywhere(t, f, ofTaxon("Lanice "+author+", 2003"), "worm")
	}
}

func TestKnownBugALongParticleAfterAGenusPassesForAnEpithet(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, `it finds \[\], <nil>`, func(t *testing.T) {
		station := fleetWith(t, putOf("worm", `"scientificName":"Lanice conchilega"`)).Stations[0]
		if lines, err := station.Ask(Patient, Query{Filter: ofTaxon("Lanice wuld Ahmed, 2003")}); !errors.Is(err, ErrBadInput) && len(lines) != 1 {
			t.Errorf("it finds %q, %v", lines, err)
		}
	})
}

func TestSpecies_findsANameWithSomeAccentsLoose(t *testing.T) {
	t.Parallel()
	f := fleetWith(t, putOf("first", "\"scientificName\":\"Isoe\u0308tes m\u00fclleri\""),
		putOf("second", "\"scientificName\":\"Iso\u00ebtes mu\u0308lleri\""), putOf("plain", `"scientificName":"Isoetes mulleri"`))
	findsEverywhere(t, f, Filter{Species: []string{"Iso\u00ebtes m\u00fclleri"}}, "first", "second")
}

func TestSpecies_findsANameWithNoBreakSpaces(t *testing.T) {
	t.Parallel()
	f := fleetWith(t, putOf("first", "\"scientificName\":\"Mola\u00a0mola tecta\""), putOf("other", `"scientificName":"Mola mola"`),
		putOf("both", "\"scientificName\":\"Mola\u00a0mola\u00a0tecta\""), putOf("plain", `"scientificName":"Mola mola tecta"`))
	findsEverywhere(t, f, Filter{Species: []string{"Mola mola tecta"}}, "both", "first", "plain")
}

func TestSpecies_ofAKeptGenusIsSearchedWholeAtSea(t *testing.T) {
	t.Parallel()
	edits := []string{putOf("plain", `"scientificName":"Mola mola"`), putOf("slip", "\"scientificName\":\"M\u00adola mola\"")}
	for i := range 2000 {
		edits = append(edits, putOf(fmt.Sprint(i), `"scientificName":"`+[]string{"Molva molva", "Mya arenaria", "Zeus faber"}[i%3]+`"`))
	}
	f := fleetWith(t, edits...)
	boat := f.Join("boat")
	Must(boat.Keep(Patient, ofTaxon("Mola")))
	f.CutOff(true)
	if r, err := boat.Query(Hasty, Query{Filter: Filter{Species: []string{"Mola mola"}}}, io.Discard); err != nil || r.Records != 2 || r.Unjudged != nil {
		t.Errorf("it finds %+v, %v", r, err)
	}
}

func TestSpecies_keptByAnEarlierBuildIsSearchedAtSea(t *testing.T) {
	t.Parallel()
	edits := []string{putOf("plain", `"scientificName":"Mola mola"`), putOf("slip", "\"scientificName\":\"Mola\u00a0mola\"")}
	for i := range 2000 { // which lie between those two
		edits = append(edits, putOf(fmt.Sprint(i), `"scientificName":"Mola tecta"`))
	}
	f, mola := fleetWith(t, edits...), Filter{Species: []string{"Mola mola"}}
	boat := f.Join("boat")
	holdAsTyped(boat, "Mola mola")
	f.CutOff(true)
	if r, err := boat.Query(WithTimeout(Patient, 3*time.Second), Query{Filter: mola}, io.Discard); !errors.Is(err, ErrUnreachable) {
		t.Errorf("a species that is not kept gives %+v, %v", r, err)
	}
	noteAsKept(boat, mola.Species)
	for _, count := range []bool{false, true} {
		if r, err := boat.Query(Hasty, Query{Filter: mola, Count: count}, io.Discard); err != nil || r.Records != 1 || unjudgedOf(r.Unjudged) != "spaces 0 []" {
			t.Errorf("at sea it finds %+v, %v", r, err)
		}
	}
	f.CutOff(false)
	sailed := Must(boat.Tag(Patient, "sailed", ""))
	f.Stations[0].MustCommit(putOf("slip", "\"scientificName\":\"Mola\u00a0mola\",\"sex\":\"male\""))
	f.Stations[0].MustSync()
	boat.MustSync()
	f.CutOff(true)
	if r, err := boat.Query(Hasty, Query{Filter: mola, Root: sailed}, io.Discard); err != nil || r.Records != 1 || unjudgedOf(r.Unjudged) != "spaces 0 []" {
		t.Errorf("at the root that it sailed on it finds %+v, %v", r, err)
	}
	if r, err := boat.Query(Hasty, Query{Filter: mola}, io.Discard); err != nil || r.Records != 2 || r.Unjudged != nil {
		t.Errorf("after a sync it finds %+v, %v", r, err)
	}
}

// holdAsTyped fetches what the first builds did for a species.
func holdAsTyped(boat *TestPeer, name string) {
	boat.MustSync()
	views := boat.Core().DB.Views
	keys := prolly.Spans{{Lo: []byte("s" + name + "\x00"), Hi: []byte("s" + name + "\x01")}}
	Check(boat.T, views.FetchPieces(Patient, Must(views.Base(Patient, views.Head())), []index.Selection{{Spans: keys}}, false))
}

func noteAsKept(boat *TestPeer, species []string) {
	var b chunk.Batch
	b.Set(view.KeepPrefix+"earlier", history.Marshal(index.Selection{Range: index.Species, Filter: index.Filter{Species: species}}))
	Check(boat.T, boat.Core().Store.Apply(&b))
}

func TestSpecies_withAnAccentThatAnEarlierBuildKeptIsSearchedAtSea(t *testing.T) {
	t.Parallel()
	edits := []string{putOf("joined", "\"scientificName\":\"Alo\u00eb vera\""), putOf("next", `"scientificName":"Alp"`)}
	for i := range 2000 { // which lie between that name and its loose form
		edits = append(edits, putOf(fmt.Sprint(i), `"scientificName":"Alof"`))
	}
	f, aloe := fleetWith(t, edits...), Filter{Species: []string{"Alo\u00eb vera"}}
	boat := f.Join("boat")
	holdAsTyped(boat, aloe.Species[0])
	noteAsKept(boat, aloe.Species)
	f.CutOff(true)
	if r, err := boat.Query(Hasty, Query{Filter: aloe}, io.Discard); err != nil || r.Records != 1 || unjudgedOf(r.Unjudged) != "spaces 0 []" {
		t.Errorf("at sea it finds %+v, %v", r, err)
	}
}

func TestSpecies_findsANameWithOddCharactersAnywhere(t *testing.T) {
	t.Parallel()
	var edits, want []string
	for i, name := range []string{"\ufeffMola tecta", "M\u00adola tecta", "Mola\u202ftecta", "Mola tec\u00adta\u200e", "Mola tecta\u200b"} {
		want = append(want, fmt.Sprint("slip", i))
		edits = append(edits, putOf(want[i], `"scientificName":"`+name+`"`))
	}
	others := []string{"Mola tecta alba", "Mola tect\u00ade", "Mola tex", "Molva molva", "Mya arenaria", "Zeus faber"}
	for i := range 300 * len(others) { // which set those apart
		edits = append(edits, putOf(fmt.Sprint(i), `"scientificName":"`+others[i%len(others)]+`"`))
	}
	findsEverywhere(t, fleetWith(t, edits...), Filter{Species: []string{"Mola tecta"}}, want...)
}

func TestCorrections_takeNoWiderReadingUnasked(t *testing.T) {
	t.Parallel()
	const clean, slip, refusal = "Mola tecta", "Mola\u00a0tecta", -1
	fields := func(text string) string {
		return strings.ReplaceAll(`"scientificName":"@","datasetName":"@","eventID":"@","locality":"@"`, "@", text)
	}
	f := fleetWith(t, putOf("fish", fields(clean)+`,"measurements":[{"measurementType":"length","qc":"bad"},{"measurementType":"age"}]`),
		putOf("slip", fields(slip)+`,"qc":"bad"`))
	where := func(conditions ...string) Filter { return Filter{Where: conditions} }
	for _, p := range []*TestPeer{f.Stations[0], f.Join("boat")} {
		for _, c := range []struct {
			filter Filter
			want   int64
		}{
			{where("qc=bad"), refusal}, {where("measurementType!=length"), refusal},
			{where("qc=bad", "_lists=true"), 2}, {where("qc=bad", "_lists=false"), 1},
			{where("_lists=true"), refusal}, {where("qc=bad", "_lists=true", "_lists=false"), refusal},
			{Filter{Species: []string{slip}}, refusal}, {Filter{Dataset: []string{slip}}, refusal},
			{Filter{Event: slip}, refusal}, {where("locality=" + slip), refusal},
			{where("locality=" + clean), 2}, {Filter{Species: []string{slip}, IDFrom: "s"}, 1},
		} {
			if r, err := p.Delete(Patient, Selection{Filter: c.filter, DryRun: true}); errors.Is(err, ErrBadInput) != (c.want == refusal) ||
				c.want != refusal && r.Changed != c.want {
				t.Errorf("%+q deletes %d records, %v; want %d", fmt.Sprint(c.filter), r.Changed, err, c.want)
			}
		}
	}
	findsEverywhere(t, f, where("qc=bad", "_lists=false"), "slip")
	findsEverywhere(t, f, where("qc=bad"), "fish", "slip")
	update := func(name string) (CorrectionResult, error) {
		set := map[string]json.RawMessage{"scientificName": json.RawMessage(`"` + name + `"`)}
		return f.Stations[0].Update(Patient, Update{Selection: Selection{Filter: Filter{Species: []string{slip}}}, Set: set})
	}
	if _, err := update("Mola mola"); !errors.Is(err, ErrBadInput) {
		t.Errorf("to rename the slip gives %v", err)
	}
	if r := Must(update(clean)); r.Changed != 1 {
		t.Errorf("to mend the slip gives %+v", r)
	}
}

func TestPending_saysWhatItCannotJudge(t *testing.T) {
	t.Parallel()
	boat := NewFleet(t, 1, 4).Join("boat")
	boat.MustCommit(placed("a", 140.013, 35.5, "as on the harbour chart"), placed("far", 141, 35.5, "as on the harbour chart"))
	for want, filter := range map[string]Filter{"datum 1 [a]": {WKT: tokyoPolygon}, "unclassified 0 []": ofTaxon("Scolecida"), "": {BBox: "139,35,139.9,36"}} {
		if got := unjudgedOf(Must(boat.PendingUnjudged(Patient, filter))); got != want {
			t.Errorf("of %+v it says %q, want %q", filter, got, want)
		}
	}
}
