package ask_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	. "tidewater"
	. "tidewater/test/harness"
	"tidewater/test/knownbug"
)

func putOf(id, fields string) string {
	return fmt.Sprintf(`{"op":"put","doc":{"occurrenceID":%q,"decimalLongitude":2,"decimalLatitude":2,%s}}`, id, fields)
}

func ofTaxon(name string) Filter { return Filter{Taxon: []string{name}} }

func TestKeptQueriesAnswerThoseInside(t *testing.T) {
	t.Parallel()
	const (
		records = 12_000 // more than are kept whole for being few
		world   = "POLYGON((-180 -80,180 -80,180 80,-180 80,-180 -80))"
		bay     = "POLYGON((0 0,40 0,20 15,0 0))"
	)
	for _, classified := range []bool{false, true} {
		t.Run(fmt.Sprint("classified_", classified), func(t *testing.T) {
			t.Parallel()
			f := NewFleet(t, 1, 8)
			station := f.Stations[0]
			newSurvey(8).load(f, records)
			station.MustCommit(putOf("cod", `"scientificName":"Gadus morhua","family":"Gadidae","kingdom":"Animalia"`))
			cases := [][]Filter{ // the first is kept
				{ofTaxon("Gadidae"), ofTaxon("Gadus"), ofTaxon("Gadus morhua"), ofTaxon("Gadus nemo"), ofTaxon("Pollachius virens"),
					{Species: []string{"Gadus morhua"}}, {Taxon: []string{"Gadus"}, WKT: bay}},
				{ofTaxon("Mytilus"), ofTaxon("Mytilus edulis"), ofTaxon("mytilus edulis"), ofTaxon("Mytilus nemo")},
				{{Event: "cruise3"}, {Event: "haul31"}, {Event: "haul900"}},
				{{Event: "cruise3", Taxon: []string{"Animalia"}}, {Event: "haul900", Taxon: []string{"Animalia"}}},
				{{WKT: world, Taxon: []string{"Gadus"}}, {WKT: bay, Taxon: []string{"Gadus"}}, {BBox: "0,0,9,9"}},
				{{WKT: world, Dataset: []string{"set3"}}, {WKT: bay, Dataset: []string{"set3"}}},
				{{From: "1990", MaxDepth: "5"}, {From: "2020", To: "2022"}},
			}
			if classified {
				Must(station.ImportTaxa(Patient, taxaOf(withOtherTaxa(20_000)...), TaxaOptions{}))
				cases = append(cases, []Filter{ofTaxon("Mollusca"), ofTaxon("Mytilidae"), ofTaxon("Mytilus edulis"), ofTaxon("Perna ungulina")})
			}
			for c, unlisted := range map[int]bool{0: true, 3: !classified} {
				for i := range cases[c] {
					cases[c][i].StatedOnly = unlisted && cases[c][i].Taxon != nil
				}
			}
			station.MustSync()
			var boats []*TestPeer
			for _, c := range cases {
				boats = append(boats, f.Join("boat"))
				Must(boats[len(boats)-1].Keep(Patient, c[0]))
			}
			station.MustCommit(putOf("r05000x", `"scientificName":"Mytilus edulis","eventID":"haul900"`),
				putOf("saithe", `"scientificName":"Pollachius virens","family":"Gadidae","kingdom":"Animalia","eventID":"haul900","parentEventID":"cruise3"`))
			station.MustSync()
			for _, boat := range boats {
				boat.MustSync()
				dropCache(boat)
			}
			f.CutOff(true)
			for i, c := range cases {
				for _, filter := range c {
					if _, err := boats[i].Ask(Hasty, Query{Filter: filter}); err != nil {
						t.Errorf("%+v is kept, and %+v gives %v", c[0], filter, err)
						continue
					}
					agreesWithScan(t, boats[i], station, Query{Filter: filter})
				}
			}
			Must(boats[0].Keep(Hasty, Filter{Taxon: []string{"Gadidae"}, WKT: bay, StatedOnly: true}))
			if _, err := boats[0].Ask(Hasty, Query{Filter: ofTaxon("Animalia")}); !errors.Is(err, ErrUnreachable) {
				t.Errorf("a taxon above the kept one gives %v", err)
			}
		})
	}
}

func TestAKeptEventLeavesOthersThatShareItsHaulsAshore(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 8)
	var puts []string
	for i := range 15_000 {
		puts = append(puts, putOf(idOf(i), fmt.Sprintf(`"eventID":"1","parentEventID":"cruise%d"`, i/100)))
	}
	f.Stations[0].MustCommit(puts...)
	f.Stations[0].MustSync()
	boat := f.Join("boat")
	Must(boat.Keep(Patient, Filter{Event: "cruise3"}))
	f.CutOff(true)
	if _, err := boat.Ask(Hasty, Query{Filter: Filter{Event: "1"}}); !errors.Is(err, ErrUnreachable) {
		t.Errorf("the haul of every cruise gives %v", err)
	}
}

func TestAHaulThatIsNewToAKeptCruiseIsFoundAtSea(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 6)
	newSurvey(9).load(f, 1500)
	boat := f.Join("boat")
	Must(boat.Keep(Patient, Filter{Event: "cruise3"}))
	f.CutOff(true)
	boat.MustCommit(putOf("new", `"eventID":"haul900","parentEventID":"cruise3"`))
	if lines, err := boat.Ask(Hasty, Query{Filter: Filter{Event: "haul900"}}); err != nil || len(lines) != 1 {
		t.Errorf("the haul has %q, %v", lines, err)
	}
}

func TestSearchesWithinKeptMatchesHaveTheRecordsBesideThem(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 8)
	var puts []string
	for i := range 15_000 {
		puts = append(puts, putOf(idOf(i), fmt.Sprintf(`"eventID":"C%d:st1:haul%d","parentEventID":"C%[1]d","n":1`, i/100, i%3)))
	}
	stray, dated, large := idOf(9000)+"x", idOf(12_000)+"x", idOf(14_000)+"x"
	f.Stations[0].MustCommit(append(puts, putOf(stray, `"eventID":"C3:st2:haul7"`), putOf(dated, `"n":"2020-03-04"`), putOf(large, `"n":1500`))...)
	f.Stations[0].MustSync()
	boat := f.Join("boat")
	Must(boat.Keep(Patient, Filter{Event: "C3"}))
	Must(boat.Keep(Patient, Filter{Where: []string{"n>=50"}}))
	dropCache(boat)
	f.CutOff(true)
	boat.MustCommit(putOf("z", `"eventID":"C3:st2:haul7","parentEventID":"C3"`))
	findsAtSea(t, "for a new haul", boat, Filter{Event: "C3:st2:haul7"}, stray, "z")
	findsAtSea(t, "by a condition", boat, Filter{Where: []string{"eventID=C3:st2:haul7"}}, stray, "z")
	findsAtSea(t, "with a year for a bound", boat, Filter{Where: []string{"n>=1000"}}, dated, large)
	if _, err := boat.Ask(Hasty, Query{Filter: Filter{Event: "C30:st1:haul1"}}); !errors.Is(err, ErrUnreachable) {
		t.Errorf("another cruise's haul gives %v", err)
	}
}

func TestKnownBugAHaulOutsideItsCruisesNumberingIsNotFoundAtSea(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "for the new haul, the kept search is out of reach", func(t *testing.T) {
		f := NewFleet(t, 1, 6)
		f.Load(1500)
		boat := f.Join("boat")
		Must(boat.Keep(Patient, Filter{Event: "cruise3"}))
		f.CutOff(true)
		boat.MustCommit(putOf("new", `"eventID":"night tow","parentEventID":"cruise3"`))
		findsAtSea(t, "for the new haul", boat, Filter{Event: "night tow"}, "new")
	})
}

func otherTaxon(n int) string { return fmt.Sprintf("N%x", Noise(n, otherTaxonBytes)) }

const otherTaxonBytes = 16

// withOtherTaxa returns the animals, and n more molluscs.
func withOtherTaxa(n int) []string {
	rows := slices.Clone(animals)
	for i := range n {
		rows = append(rows, fmt.Sprintf("n%d|2||%s", i, otherTaxon(i)))
	}
	return rows
}

func TestANewNameAtSea(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		taxa int
		kept []Filter
	}{
		"few_taxa":      {5000, []Filter{West}},
		"all_taxa_kept": {20_000, []Filter{West, AllTaxa()}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := NewFleet(t, 1, 8)
			station, boat := f.Stations[0], f.Join("boat")
			for _, filter := range c.kept {
				Must(boat.Keep(Patient, filter))
			}
			station.MustCommit(seen("mussel", "Mytilus edulis", 1))
			Must(station.ImportTaxa(Patient, taxaOf(withOtherTaxa(c.taxa)...), TaxaOptions{}))
			station.MustSync()
			boat.MustSync()
			dropCache(boat)
			f.CutOff(true)
			boat.MustCommit(seen("stranger", otherTaxon(9), 2), seen("unlisted", otherTaxon(c.taxa), 2))
			lines, err := boat.Ask(Hasty, Query{Filter: Filter{BBox: West.BBox, Taxon: []string{"Mollusca"}}})
			if err != nil || !slices.Equal(idsOf(lines), []string{"mussel", "stranger"}) {
				t.Errorf("the molluscs are %q, %v", idsOf(lines), err)
			}
		})
	}
}

func TestTheOriginsOfAKeptAreaWaitForNoStationAtSea(t *testing.T) {
	t.Parallel()
	f, area := NewFleet(t, 1, 4), Filter{BBox: "-180,-90,180,90"}
	Must(f.Stations[0].Import(Patient, Sightings(0, 3000), ImportOptions{Message: Credit{Licence: "CC0"}.Message(""), NamedAfter: FileName{Dataset: "Skua"}}))
	f.Stations[0].MustSync()
	boat := f.Join("boat")
	Must(boat.Keep(Patient, area))
	f.CutOff(true)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute) // which only a wait for the timeout reaches
	defer cancel()
	r, err := boat.Query(WithTimeout(ctx, time.Hour), Query{Filter: area, Credits: true, Origins: true}, io.Discard)
	if err != nil || ctx.Err() != nil || len(r.Origins) != 1 || r.Origins[0].Licence != "CC0" || !r.Origins[0].Partial {
		t.Errorf("the origins are %+v, %v, %v", r.Origins, err, ctx.Err())
	}
}
