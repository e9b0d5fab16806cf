package dwc

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tidewater"
	"tidewater/internal/front/export"
	"tidewater/internal/front/object"
	"tidewater/internal/front/terms"
)

// A madeSurvey has nested events, and measurements of those and of its occurrences.
type madeSurvey struct {
	*rand.Rand
	given
	ids, owned []string // the second has each measurement as "occurrenceID or eventID, type"
}

func (s *madeSurvey) pick(choices ...string) string { return choices[s.IntN(len(choices))] }

func makeSurvey(seed uint64) *madeSurvey {
	const columns = "eventDate,eventTime,decimalLatitude,decimalLongitude,geodeticDatum,coordinateUncertaintyInMeters," +
		"minimumDepthInMeters,maximumDepthInMeters,habitat\n"
	s := &madeSurvey{Rand: rand.New(rand.NewPCG(seed, 0)), given: givenCSV("occurrenceID,eventID,scientificName,"+columns).
		with("eventID,parentEventID,"+columns, "eventID,occurrenceID,measurementType,measurementValue\n")}
	cells := func() string {
		return strings.Join([]string{
			s.pick("", "2021-03-04", "2021-03-05"), s.pick("", "", "10:30Z"), s.pick(",", ",", "55.5,3.25", "55.6,3.25"), s.pick("", "", "ED50"),
			s.pick("", "", "30"), s.pick(",", ",", "0,10", "0,50", "0,"), s.pick("", "mud", "sand"),
		}, ",")
	}
	var events []string
	for e := range 2 + s.IntN(5) {
		event := fmt.Sprint("e", e)
		s.events += fmt.Sprintf("%s,%s,%s\n", event, s.pick(append(events, "")...), cells())
		if events = append(events, event); e == 0 || s.IntN(2) == 0 {
			s.measurements, s.owned = s.measurements+event+",,weight,1\n", append(s.owned, event+" weight")
		}
		for range max(s.IntN(4), 1-e) {
			id := fmt.Sprint("o", len(s.ids))
			s.ids, s.content = append(s.ids, id), s.content+fmt.Sprintf("%s,%s,Gadus,%s\n", id, event, cells())
			if s.IntN(2) == 0 {
				s.measurements, s.owned = s.measurements+event+","+id+",weight,"+s.pick("1", "2")+"\n", append(s.owned, id+" weight")
			}
		}
	}
	slices.Sort(s.owned)
	return s
}

// into makes records of the events without occurrences too.
func (s *madeSurvey) into(t *testing.T, p *tidewater.Peer) error {
	_, err := attempt{s.name, s.content, Options{
		Events: writeFile(t, "event.csv", s.events), Measurements: writeFile(t, "emof.csv", s.measurements), EventRecords: true,
	}}.into(t, p)
	return err
}

// edit removes fields, and sets odd ones. With exact, some are values that no cell could hold.
func (s *madeSurvey) edit(d desk, exact bool) {
	edits := []string{
		`"decimalLatitude":null,"decimalLongitude":null`, `"decimalLatitude":56.5`, `"decimalLongitude":null`, `"geodeticDatum":null`,
		`"coordinateUncertaintyInMeters":null`, `"eventDate":null`, `"eventTime":null`, `"maximumDepthInMeters":null`, `"habitat":null`,
		`"measurements":null`, `"multimedia":[{"identifier":"1.jpg"},{"identifier":"2, \"b\".jpg"}]`, `"DNADerivedData":[{"dna_sequence":"ACGT"}]`,
		`"permits":[{"number":"7"}]`, `"tags":["a","b"]`, `"formation":"Chalk"`, `"occurrenceRemarks":"5\" mesh,\n=torn; 鱈"`,
		`"dynamicProperties":"[{\"a\":1}]"`, `"catalogNumber":"007"`,
	}
	if exact {
		edits = append(edits, `"recordedBy":"NA"`, `"recordedBy":" J  S "`, `"locality":""`, `"locality":"\\N"`, `"Sex":"f"`, `" x":"y"`,
			`"individualCount":"12"`, `"individualCount":12`, `"individualCount":"many"`, `"ripe":true`, `"ripe":"no"`, `"tags":"[\"a\"]"`, `"tags":[]`,
			`"eventDate":"14/03/2021"`, `"eventDate":null,"year":2020`, `"decimalLatitude":"55°30'N"`, `"gear":{"mesh":5}`, `"geometry":"mine"`)
	}
	lines, _ := d.export(export.NDJSON)
	for range 12 {
		d.patch(object.Parse(nil, s.pick(slices.Collect(strings.Lines(lines))...)).Text(terms.IDField), s.pick(edits...))
	}
}

func TestExport_ComesBackAsItLeft(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s, d, formats := makeSurvey(seed), desk{newPeer(t), t}, []export.Format{export.NDJSON, export.GeoJSON, export.GeoParquet, export.CSV, export.Archive}
			must(t, s.into(t, d.Peer))
			if s.edit(d, seed%2 == 0); seed%2 == 0 {
				formats = formats[:3]
			}
			want, _ := d.export(export.NDJSON)
			for _, f := range formats {
				t.Run(string(f), func(t *testing.T) {
					content, _ := d.export(f)
					other := desk{newPeer(t), t}
					must(t, given{name: "out" + f.Extension(), content: content}.into(t, other.Peer))
					got, _ := other.export(export.NDJSON)
					wantRecords(t, slices.Collect(strings.Lines(got)), slices.Collect(strings.Lines(want))...)
					if r := (desk{d.Peer, t}).update("out"+f.Extension(), content); r.Changed != 0 {
						t.Errorf("as an update, it changes %d records", r.Changed)
					}
				})
			}
		})
	}
}

// rowsOfTable returns those of an exported archive's file.
func rowsOfTable(t *testing.T, p *tidewater.Peer, file string) (rows []map[string]string) {
	content, _ := exported(t, p, tidewater.Query{}, export.Archive, export.Layout{})
	lines, err := csv.NewReader(strings.NewReader(given{content: content}.unzipped(t, file))).ReadAll()
	must(t, err)
	for _, cells := range lines[1:] {
		row := map[string]string{}
		for i, cell := range cells {
			if cell != "" {
				row[lines[0][i]] = cell
			}
		}
		rows = append(rows, row)
	}
	return rows
}

func TestArchiveExport_EventsHaveWholes(t *testing.T) {
	const events = "eventID,decimalLatitude,decimalLongitude,geodeticDatum,minimumDepthInMeters,maximumDepthInMeters,eventDate\nh1,55.5,3.25,ED50,0,10,2021\n"
	const place, depth = "decimalLatitude:55.5 decimalLongitude:3.25 ", " maximumDepthInMeters:10 minimumDepthInMeters:0"
	for set, want := range map[string]string{
		`"decimalLatitude":55.6`:    "eventDate:2021 eventID:h1" + depth,
		`"geodeticDatum":"WGS84"`:   "eventDate:2021 eventID:h1" + depth,
		`"maximumDepthInMeters":50`: place + "eventDate:2021 eventID:h1 geodeticDatum:ED50",
		`"eventTime":"10:00"`:       place + "eventDate:2021 eventID:h1 geodeticDatum:ED50" + depth,
	} {
		for _, id := range []string{"a", "b"} {
			d := desk{newPeer(t), t}
			must(t, givenCSV(twoFish).with(events, "").into(t, d.Peer))
			d.patch(id, set)
			if got := fmt.Sprint(rowsOfTable(t, d.Peer, "event.txt")); got != "[map["+want+"]]" {
				t.Errorf("after %s in %s, the events are %s", set, id, got)
			}
		}
	}
}

func TestArchiveExport_HasTheStandardsAddresses(t *testing.T) {
	meta := givenCSV("occurrenceID,formation,causeOfDeath,Group\na,Chalk,net,pod 4\n").exportedAs(t, export.Archive, "").unzipped(t, terms.MetaFile)
	for _, term := range []string{terms.DwcSpace + "formation", terms.DwcSpace + "causeOfDeath", terms.OwnSpace + "Group"} {
		if !strings.Contains(meta, `"`+term+`"`) {
			t.Errorf("meta.xml lacks %s", term)
		}
	}
}

func TestArchiveExport_MeasurementsKeepTheirOwners(t *testing.T) {
	const columns = "eventID,occurrenceID,measurementType,measurementValue\n"
	surveys := []*madeSurvey{
		{given: givenCSV(twoFish).with(oneHaul, columns+"h1,,catch,120\nh1,a,length,41\nh1,b,length,61\n"), owned: []string{"a length", "b length", "h1 catch"}},
		{given: givenCSV(twoFish).with(oneHaul, columns+"h1,a,count,1\nh1,b,count,1\n"), owned: []string{"a count", "b count"}},
	}
	for seed := range uint64(10) {
		surveys = append(surveys, makeSurvey(seed))
	}
	for i, s := range surveys {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			t.Parallel()
			p := newPeer(t)
			must(t, s.into(t, p))
			var got []string
			for _, row := range rowsOfTable(t, p, terms.MeasurementsType.File+".txt") {
				got = append(got, cmp.Or(row[terms.IDField], row[terms.LinkColumn])+" "+row["measurementType"])
			}
			if slices.Sort(got); !slices.Equal(got, s.owned) {
				t.Errorf("%q went in, and %q came out", s.owned, got)
			}
		})
	}
}

func TestArchiveExport_AnEventsMeasurementNamesNoOccurrence(t *testing.T) {
	for occurrences, want := range map[string]string{twoFish: "h1: h1:a", twoFish + "c,,Abra alba\n": "a: a:a b:"} {
		p := newPeer(t)
		must(t, givenCSV(occurrences).with("", "eventID,occurrenceID,measurementType\nh1,,catch\nh1,a,length\n").into(t, p))
		var got []string
		for _, row := range rowsOfTable(t, p, terms.MeasurementsType.File+".txt") {
			got = append(got, row[terms.LinkColumn]+":"+row[terms.IDField])
		}
		if slices.Sort(got); strings.Join(got, " ") != want {
			t.Errorf("the links and ids are %q, want %s", got, want)
		}
	}
}
