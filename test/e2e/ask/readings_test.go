package ask_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	. "tidewater"
	"tidewater/internal/db/view"
	"tidewater/internal/merge/sift"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
	. "tidewater/test/harness"
)

func measuredAs(kind, value, unit string) string {
	return fmt.Sprintf(`"measurements":[{"measurementType":%q,"measurementValue":%s,"measurementUnit":%q}]`, kind, value, unit)
}

// boatWithout returns a boat that has none of the records of its station, whose ids are 0, 1 and so on.
func boatWithout(t *testing.T, records ...string) (boat, station *TestPeer) {
	f := NewFleet(t, 1, 4)
	var edits []string
	for i, fields := range records {
		edits = append(edits, fmt.Sprintf(`{"op":"put","doc":{"occurrenceID":"%d",%s}}`, i, fields))
	}
	f.Stations[0].MustCommit(strings.Join(edits, "\n"))
	f.Stations[0].MustSync()
	boat = f.Join("boat")
	boat.MustSync()
	return boat, f.Stations[0]
}

const aRefusal = "refused"

// idsOrRefusal checks that a count agrees with its search.
func idsOrRefusal(t *testing.T, p *TestPeer, filter Filter) string {
	t.Helper()
	count, errCount := p.Query(Patient, Query{Filter: filter, Count: true}, new(bytes.Buffer))
	lines, err := p.Ask(Patient, Query{Filter: filter})
	if errors.Is(err, ErrBadInput) && errors.Is(errCount, ErrBadInput) {
		return aRefusal
	}
	var ids []string
	for _, line := range Must(lines, errors.Join(err, errCount)) {
		ids = append(ids, gjson.Get(line, "occurrenceID").Str)
	}
	if slices.Sort(ids); count.Records != int64(len(ids)) {
		t.Errorf("%+v counts %d, and finds %v", filter, count.Records, ids)
	}
	return strings.Join(ids, " ")
}

func wantFound(t *testing.T, records []string, filterOf func(string) Filter, want map[string]string) {
	t.Helper()
	t.Parallel()
	boat, station := boatWithout(t, records...)
	for text, ids := range want {
		for _, p := range []*TestPeer{boat, station} {
			if got := idsOrRefusal(t, p, filterOf(text)); got != ids {
				t.Errorf("%s gives %q, want %q", text, got, ids)
			}
		}
	}
}

func TestABoxFindsWhatItsPolygonDoes(t *testing.T) {
	at := func(lon, lat float64, datum string) string {
		return fmt.Sprintf(`"decimalLongitude":%v,"decimalLatitude":%v,"geodeticDatum":%q`, lon, lat, datum)
	}
	wantFound(t, []string{ // ED50 lies about 90 m east of WGS 84 there
		at(3.0005, 54.5, "ED50"), at(2.0005, 54.5, "ED50"), at(2.5, 54.5, "ED50"), at(3.0005, 54.5, "WGS84"),
		at(-180, 5, "WGS84"), at(180, 5, "WGS84"), at(-179.999, 5, "WGS84"),
	}, func(box string) Filter { return Filter{BBox: box} }, map[string]string{
		"2,54,3,55": "0 2", "2,54,3,90": "0 2", "170,0,180,10": "4 5", "-180,0,-170,10": "4 5 6", "180,0,180,10": "4 5", "170,0,179.9999,10": "",
	})
}

func TestAConditionComparesOnlyValuesOfOneUnit(t *testing.T) {
	const cod = `,"sex":"male"`
	wantFound(t, []string{
		measuredAs("length", "120", "mm"), measuredAs("length", "62", "cm") + cod, measuredAs("Length", "0.9", "m"), measuredAs("LENGTH", "31", "cm") + cod,
		`"organismQuantity":9,"organismQuantityType":"individuals"`, `"organismQuantity":2,"organismQuantityType":"kg"`, `"individualCount":"120 "`,
	}, func(where string) Filter { return Filter{Where: strings.Split(where, ",")} }, map[string]string{
		"measurement:length>50": aRefusal, "measurement:length>100": aRefusal, "measurement:length=62": aRefusal, "organismQuantity>5": aRefusal,
		"measurementType=length,measurementValue>50":      aRefusal,
		"measurement:length>50,measurementUnit:length=cm": "1", "measurement:length>30,measurementUnit:Length=cm": "1 3",
		"measurement:length>50,sex=male": "1", "measurement:length>0": "0 1 2 3", "organismQuantity>5,organismQuantityType=individuals": "4",
		"individualCount>=100": "6",
	})
}

func TestACorrectionComparesOnlyValuesOfOneUnit(t *testing.T) {
	t.Parallel()
	boat, _ := boatWithout(t, measuredAs("length", "120", "mm"), measuredAs("length", "0.9", "m"))
	if _, err := boat.Delete(Patient, Selection{Filter: Filter{Where: []string{"measurement:length>50"}}}); !errors.Is(err, ErrBadInput) {
		t.Errorf("the delete gives %v", err)
	}
}

func TestATaxonIsNeverWidenedToItsGenus(t *testing.T) {
	var records []string
	for _, name := range []string{"Gadus morhua", "Gadus ogac", "Acartia (Acartiura) clausi", "Acartia tonsa", "Solea Quensel, 1806", "Solea solea"} {
		records = append(records, fmt.Sprintf(`"scientificName":%q`, name))
	}
	wantFound(t, records, func(name string) Filter { return Filter{Taxon: []string{name}} }, map[string]string{
		"Acartia (Acartiura)": aRefusal, "Acartia (Acartiura) Steuer, 1915": aRefusal, "acartia (acartiura)": aRefusal, "Acartia subg. Acartiura": aRefusal,
		"Gadus Morhua, 1758": aRefusal, "Gadus Ogac Richardson, 1836": "1",
		"Gadus Linnaeus, 1758": "0 1", "Solea Quensel, 1806": "4 5", "Acartia (Acartiura) clausi": "2", "gadus ogac": "1", "GADUS MORHUA": "0",
		"solea quensel, 1806": "4 5",
	})
}

func TestACountByADoubtfulNameFetchesNoRecords(t *testing.T) {
	t.Parallel()
	records := slices.Repeat([]string{`"scientificName":"Gadus morhua"`}, 20_000)
	records[7] = `"scientificName":"Gadus ogac"`
	boat, _ := boatWithout(t, records...)
	for name, want := range map[string]int64{"gadus ogac": 1, "GADUS MORHUA": 19_999, "Gadus Ogac": 1} {
		r := Must(boat.Query(Patient, Query{Filter: Filter{Taxon: []string{name}}, Count: true}, new(bytes.Buffer)))
		if r.Records != want || r.Plan.Entries > 0 {
			t.Errorf("%s counts %d, of %d entries that the boat has read", name, r.Records, r.Plan.Entries)
		}
	}
}

func TestASumTakesEveryCaseOfATypeAndNoFlaw(t *testing.T) {
	t.Parallel()
	boat, _ := boatWithout(t,
		measuredAs("weight", "1600", "g")+`,"individualCount":20,"maximumDepthInMeters":30.5`,
		measuredAs("Weight", "900", "g")+`,"individualCount":-9,"maximumDepthInMeters":9999`,
		`"individualCount":"4.0","maximumDepthInMeters":11000,"organismQuantity":-999`, `"organismQuantity":0.25`)
	want := map[string]string{"measurement:weight": "2500 0", "individualCount": "24 1", "maximumDepthInMeters": "11030.5 1", "organismQuantity": "0.25 1"}
	for field, figures := range want {
		var out bytes.Buffer
		Must(boat.Summary(Patient, SummaryQuery{Sum: []string{field}}, &out))
		if got := fmt.Sprint(gjson.Get(out.String(), "sum."+field), gjson.Get(out.String(), "_not_numbers."+field).Int()); got != figures {
			t.Errorf("the summary is %s, want a sum and the values left out of %s", &out, figures)
		}
	}
}

func TestFieldsMayBeMeasurements(t *testing.T) {
	t.Parallel()
	_, station := boatWithout(t, measuredAs("length", "62", "cm")+`,"sex":"male"`, `"n":1`,
		`"measurements":[{"measurementType":"length","measurementValue":1},{"measurementType":"Length","measurementValue":"<2"}]`)
	got := Must(station.Ask(Patient, Query{Fields: []string{"occurrenceID", "measurement:length", "measurementUnit:length", "sex"}}))
	want := []string{
		`{"occurrenceID":"0","measurement:length":62,"measurementUnit:length":"cm","sex":"male"}`,
		`{"occurrenceID":"1"}`, `{"occurrenceID":"2","measurement:length":[1,"<2"]}`,
	}
	if slices.Sort(got); strings.Join(got, "") != strings.Join(want, "\n")+"\n" {
		t.Errorf("got %q, want %q", got, want)
	}
}

func measuredAll(rows ...string) string {
	for i, row := range rows {
		parts := strings.Split(row, "|")
		rows[i] = fmt.Sprintf(`{"measurementType":%q,"measurementValue":%s,"measurementUnit":%q}`, parts[0], parts[1], parts[2])
	}
	return `"measurements":[` + strings.Join(rows, ",") + "]"
}

func whereAll(where string) Filter { return Filter{Where: strings.Split(where, ",")} }

func TestAShortWordOfATypeMayStartWithACapital(t *testing.T) {
	wantFound(t, []string{
		measuredAll("wet wt|1|g", "no. of eggs|9|", "NO|1|nmol"), measuredAll("Wet Wt|2|g", "No. of eggs|9|"), measuredAll("WET WT|3|g", "No|1|"),
		measuredAll("NO. OF EGGS|9|", "WT|12|"), measuredAll("Wt|300|", "Co.conc|3|", "CO.conc|40|"),
	}, whereAll, map[string]string{
		"measurement:wet wt>0": "0 1 2", "measurement:no. of eggs>5": "0 1 3", "measurement:NO>0": "0", "measurement:wt>0": "4",
		"measurement:Co.conc>10": "", "measurement:CO.conc>10": "4",
	})
}

func TestASumGoesByTheUnitInAColumnOfItsOwn(t *testing.T) {
	t.Parallel()
	boat, station := boatWithout(t, `"measurement:length":60,"measurementUnit:length":"cm"`,
		`"measurement:length":120,"measurementUnit:length":"mm"`)
	for _, p := range []*TestPeer{boat, station} {
		var out bytes.Buffer
		Must(p.Summary(Patient, SummaryQuery{Sum: []string{"measurement:length"}}, &out))
		if got := gjson.Get(out.String(), "[sum.*,_unit.*]").Raw; got != `[null,["cm","mm"]]` {
			t.Errorf("the summary is %s", &out)
		}
	}
}

func TestASymbolInATypeKeepsItsCase(t *testing.T) {
	wantFound(t, []string{
		measuredAll("Co|3|nmol", "CO|40|nmol"), measuredAll("Dissolved CO|40|nmol", "n|30|"), measuredAll("Chlorophyll A|2|mg", "PH|8|", "AGE|3|y"),
	}, whereAll, map[string]string{
		"measurement:Co>10": "", "measurement:CO>10": "0", "measurement:Co<10,measurement:CO>10": "0", "measurement:N>0": "",
		"measurement:dissolved Co>0": "", "measurement:dissolved CO>0": "1", "measurement:chlorophyll a>1,measurement:pH>7,measurement:age=3": "2",
	})
}

func TestUnitsAreCheckedAmongJustTheValuesThatAreCompared(t *testing.T) {
	wantFound(t, []string{
		measuredAll("length|60|cm", "weight|2000|g"), measuredAll("length|0.9|m", "weight|7|kg"),
		measuredAll("age|3|y", "age|36|months", "stress|5|mPa"), measuredAll("stress|5|MPa"),
		`"organismQuantity":5,"organismQuantityType":"individuals"`, `"organismQuantity":7,"organismQuantityType":"Individuals"`,
		`"organismQuantity":"many","organismQuantityType":"DAFOR"`, measuredAll(`age|"NA"|weeks`),
	}, whereAll, map[string]string{
		"measurement:length>50,measurement:weight>1000": aRefusal, "measurement:length>50,measurement:weight>1000,measurementUnit:length=cm": "0",
		"measurement:age>2,measurementUnit:age!=months": "2", "measurement:age>2,measurementUnit:age!=days": aRefusal,
		"organismQuantity>1": "4 5", "organismQuantity=7": "5", "measurement:stress>1": aRefusal,
	})
}

func TestABoatForgetsWhereAnEarlierBuildFoundWhatNowMatchesMore(t *testing.T) {
	t.Parallel()
	records := slices.Repeat([]string{`"decimalLongitude":2.5,"decimalLatitude":54.5,"sex":"female"`}, 20_000)
	records[7] = measuredAs("Length", "70", "cm") + `,"individualCount":" 60","sex":"male",` +
		`"decimalLongitude":3.0005,"decimalLatitude":54.5,"geodeticDatum":"ED50"`
	boat, _ := boatWithout(t, records...)
	for _, filter := range []Filter{whereAll("measurement:length>50"), whereAll("individualCount>50"), {BBox: "2,54,3,55", Where: []string{"sex=male"}}} {
		Must(boat.Ask(Patient, Query{Filter: filter}))
		var earlier chunk.Batch // which found nothing
		store, rewritten := boat.Core().Store, 0
		err := history.ScanMeta(store, view.FindingPrefix, func(key string, f view.Finding) error {
			name := f.Top.String() + chunk.Sum(history.Marshal(f.Select)).String()
			earlier.Delete(key)
			earlier.Delete("found-leaves/" + f.Name())
			earlier.Set(view.FindingPrefix+name, history.Marshal(f))
			earlier.Set("found-leaves/"+name, history.Marshal(sift.Answer{}))
			rewritten++
			return nil
		})
		if err = errors.Join(err, store.Apply(&earlier)); err != nil || rewritten == 0 {
			t.Fatalf("%+v has %d findings: %v", filter, rewritten, err)
		}
		if got := idsOrRefusal(t, boat, filter); got != "7" {
			t.Errorf("%+v gives %q", filter, got)
		}
	}
}
