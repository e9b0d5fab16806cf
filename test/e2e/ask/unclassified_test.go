package ask_test

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	. "tidewater"
	. "tidewater/test/harness"
	"tidewater/test/knownbug"
)

const (
	bareCod   = `"scientificName":"Gadus morhua"`
	placedCod = bareCod + `,"family":"Gadidae","phylum":"Chordata"`
	staleRank = `,"taxonRank":"family"`
)

func refusesAPart(err error) bool {
	return errors.Is(err, ErrBadInput) && strings.Contains(err.Error(), "--stated-only")
}

func TestUnclassifiedTaxon_isWholeOrRefused(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		taxon   string
		want    int
		records []string
	}{
		"species":             {"Gadus morhua", 2, []string{placedCod, bareCod}},
		"genus":               {"gadus", 2, []string{placedCod, bareCod}},
		"absent_genus":        {"Molva", 0, []string{bareCod}},
		"genus_like_a_class":  {"Ctenophora", 1, []string{bareCod, `"scientificName":"Ctenophora pulchella"`}},
		"all_state_a_family":  {"Gadidae", 1, []string{placedCod, `"scientificName":"Solea solea","family":"Soleidae"`, `"sex":"f"`}},
		"kin_state_another":   {"Gadidae", 1, []string{placedCod, `"scientificName":"Solea solea"`, `"genus":"Solea","family":"Soleidae"`}},
		"another_phylum":      {"Gadidae", 1, []string{placedCod, `"scientificName":"Abra alba","phylum":"Mollusca"`}},
		"coarser_records":     {"Gadidae", 1, []string{placedCod, `"scientificName":"Soleidae"`, `"scientificName":"Aus","taxonRank":"Suborder"`}},
		"same_species":        {"Gadidae", refused, []string{placedCod, bareCod}},
		"with_an_author":      {"gadidae rafinesque, 1810", refused, []string{placedCod, bareCod}},
		"empty_family":        {"Gadidae", refused, []string{placedCod, bareCod + `,"family":" "`}},
		"unknown_family":      {"Gadidae", refused, []string{placedCod, bareCod + `,"family":"NA"`}},
		"another_genus":       {"Gadidae", refused, []string{placedCod, `"scientificName":"Pollachius virens"`}},
		"nobody_names_it":     {"Gadiformes", refused, []string{placedCod}},
		"rank_without_field":  {"Crustacea", refused, []string{`"scientificName":"Crustacea"`, `"scientificName":"Cancer pagurus"`}},
		"stage_of_life":       {"Gadidae", refused, []string{`"scientificName":"Gadidae larvae"`, bareCod}},
		"failed_lookup":       {"Gadidae", refused, []string{placedCod, bareCod + `,"family":"#N/A"`}},
		"foreign_placeholder": {"Gadidae", refused, []string{placedCod, `"scientificName":"Pollachius virens","family":"ukjent"`}},
		"placeholder_phylum":  {"Chordata", refused, []string{placedCod, bareCod + `,"phylum":"NaN"`}},
		"genus_like_an_order": {"Pimephales", 2, []string{bareCod, `"scientificName":"Pimephales promelas"`, `"scientificName":"Pimephales sp."`}},
		"genus_and_subphylum": {"Vertebrata", refused, []string{bareCod, `"scientificName":"Vertebrata lanosa"`}},
		"stale_rank_genus":    {"Gadus", 2, []string{bareCod + staleRank, `"scientificName":"Gadus"` + staleRank, `"scientificName":"Solea solea"`}},
		"stale_rank_family":   {"Gadidae", refused, []string{placedCod, bareCod + staleRank}},
		"ranked_larvae":       {"Natantia", refused, []string{bareCod, `"scientificName":"Natantia larvae","taxonRank":"suborder"`}},
		"ranked_adults":       {"Scolecida", refused, []string{bareCod, `"scientificName":"Scolecida adults","taxonRank":"infraclass"`}},
		"survey_group":        {"Natantia", refused, []string{`"scientificName":"Natantia"`, `"scientificName":"Crangon crangon"`}},
		"bare_genus":          {"Ensis", 1, []string{`"scientificName":"Ensis"`, `"scientificName":"Arenicola marina"`}},
		"rank_by_field":       {"Mytilida", refused, []string{`"order":"Mytilida"`, `"scientificName":"Mytilus edulis"`}},
		"rank_shown_outside":  {"Mytilida", refused, []string{`"order":"Mytilida","occurrenceStatus":"absent"`, `"scientificName":"Mytilus edulis"`}},
	} {
		t.Run(name, func(t *testing.T) {
			checkWholeOrRefused(t, NewFleet(t, 1, 4), c.taxon, c.want, c.records)
		})
	}
}

// everyCount has a way to count a filter's matches by each command. They must all be pending, and newer than a root.
func everyCount(boat *TestPeer, before string) map[string]func(Filter) (int64, error) {
	return map[string]func(Filter) (int64, error){
		"query": func(f Filter) (int64, error) {
			r, err := boat.Query(Patient, Query{Filter: f}, io.Discard)
			return r.Records, err
		},
		"summary": func(f Filter) (int64, error) {
			r, err := boat.Summary(Patient, SummaryQuery{Filter: f, By: []string{"year"}}, io.Discard)
			return r.Records, err
		},
		"keep": func(f Filter) (int64, error) {
			r, err := boat.Keep(Patient, f)
			return r.Records, err
		},
		"delete": func(f Filter) (int64, error) {
			r, err := boat.Delete(Patient, Selection{Filter: f, DryRun: true})
			return r.Records, err
		},
		"diff": func(f Filter) (int64, error) {
			r, err := boat.DiffWith(Patient, DiffQuery{From: before, Filter: f, Stat: true}, io.Discard)
			return r.Added, err
		},
		"pending": func(f Filter) (int64, error) {
			var lines strings.Builder
			err := boat.Pending(Patient, f, &lines)
			return int64(strings.Count(lines.String(), "\n")), err
		},
	}
}

func TestUnclassifiedTaxon_inEveryCommand(t *testing.T) {
	t.Parallel()
	boat := NewFleet(t, 1, 4).Join("boat")
	before := boat.MustSync().Root
	boat.MustCommit(putOf("bare", bareCod), putOf("placed", placedCod))
	for name, count := range everyCount(boat, before) {
		if n, err := count(ofTaxon("Gadidae")); !refusesAPart(err) {
			t.Errorf("%s has %d cod, %v; want a refusal", name, n, err)
		}
		if n, err := count(Filter{Taxon: []string{"Gadidae"}, StatedOnly: true}); n != 1 || err != nil {
			t.Errorf("%s has %d cod that state their family, %v", name, n, err)
		}
	}
}

func TestUnclassifiedTaxon_besideAClassification(t *testing.T) {
	t.Parallel()
	station := NewFleet(t, 1, 4).Stations[0]
	Must(station.ImportTaxa(Patient, taxaOf(animals...), TaxaOptions{}))
	station.MustCommit(putOf("cod", placedCod), seen("mussel", "Mytilus edulis", 1), putOf("stated", `"family":"Mytilidae"`))
	station.MustSync()
	finds(t, station, inTaxon("Gadidae", ""), "cod") // as that has the mussel in another family
	finds(t, station, Query{Filter: Filter{Taxon: []string{"Mytilidae"}, StatedOnly: true}}, "stated")
}

func TestUnclassifiedTaxon_keptWorksAtSea(t *testing.T) {
	t.Parallel()
	for name, kept := range map[string]Filter{"alone": ofTaxon("Gadidae"), "in_an_area": {Taxon: []string{"Gadidae"}, BBox: "0,0,9,9"}} {
		t.Run(name, func(t *testing.T) {
			f := NewFleet(t, 1, 4)
			f.Stations[0].MustCommit(putOf("placed", placedCod))
			f.Stations[0].MustSync()
			boat := f.Join("boat")
			boat.MustSync()
			Must(boat.Keep(Patient, kept))
			boat.MustCommit(seen("sole", "Solea solea", 1))
			if _, err := boat.Ask(Patient, Query{Filter: kept}); !refusesAPart(err) {
				t.Errorf("in port it gives %v", err)
			}
			f.CutOff(true)
			if lines, err := boat.Ask(Hasty, Query{Filter: kept}); err != nil || !slices.Equal(idsOf(lines), []string{"placed"}) {
				t.Errorf("at sea it finds %q, %v", idsOf(lines), err)
			}
		})
	}
}

func TestClassification_withoutGenera(t *testing.T) {
	t.Parallel()
	const sole = `"scientificName":"Solea solea"`
	for name, c := range map[string]struct {
		taxon   string
		want    int
		records []string
	}{
		"family":             {"Gadidae", refused, []string{placedCod, bareCod}},
		"order":              {"Gadiformes", refused, []string{bareCod}},
		"all_state_a_family": {"Gadiformes", 1, []string{placedCod, sole + `,"family":"Soleidae"`, `"scientificName":"Pisces"`}},
		"states_the_order":   {"Gadiformes", 2, []string{placedCod, bareCod + `,"order":"Gadiformes"`}},
		"kin_state_another":  {"Gadiformes", 1, []string{placedCod, sole, sole + `,"family":"Soleidae"`}},
		"genus":              {"Gadus", 2, []string{placedCod, bareCod, sole}},
	} {
		t.Run(name, func(t *testing.T) {
			f := NewFleet(t, 1, 4)
			Must(f.Stations[0].ImportTaxa(Patient, taxaOf(gadiformes()...), TaxaOptions{}))
			checkWholeOrRefused(t, f, c.taxon, c.want, c.records)
		})
	}
}

func TestClassification_withoutGeneraMayEndInAnyRank(t *testing.T) {
	t.Parallel()
	for _, rank := range []string{"infraorder", "Section", "unranked"} {
		t.Run(rank, func(t *testing.T) {
			f := NewFleet(t, 1, 4)
			leaf := strings.NewReader(`{"taxonID":"9","parentNameUsageID":"1","scientificName":"Astacidea","taxonRank":"` + rank + `"}`)
			Must(f.Stations[0].ImportTaxa(Patient, io.MultiReader(taxaOf(gadiformes()...), leaf), TaxaOptions{}))
			checkWholeOrRefused(t, f, "Gadidae", refused, []string{placedCod, bareCod})
		})
	}
}

func TestKnownBugAHigherNameWithNoSignOfItsRankPassesForAGenus(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "it finds 1 records, <nil>", func(t *testing.T) {
		checkWholeOrRefused(t, NewFleet(t, 1, 4), "Scolecida", refused, []string{`"scientificName":"Scolecida"`, `"scientificName":"Arenicola marina"`})
	})
}

const refused = -1

// checkWholeOrRefused settles some records, and has a new boat search them for a taxon.
func checkWholeOrRefused(t *testing.T, f *Fleet, taxon string, want int, records []string) {
	for i, fields := range records {
		f.Stations[0].MustCommit(putOf(fmt.Sprint(i), fields))
	}
	f.Stations[0].MustSync()
	boat := f.Join("boat")
	boat.MustSync()
	lines, err := boat.Ask(Patient, Query{Filter: Filter{Taxon: []string{taxon}, Where: []string{"_absent=false"}}})
	if want == refused && !refusesAPart(err) || want != refused && (err != nil || len(lines) != want) {
		t.Errorf("it finds %d records, %v; want %d", len(lines), err, want)
	}
}

func TestClassification_withSomeGenera(t *testing.T) {
	t.Parallel()
	const saithe, ling, inGadidae = `"scientificName":"Pollachius virens"`, `"scientificName":"Molva molva"`, `,"family":"Gadidae"`
	const pollock, hake = `"scientificName":"Theragra chalcogramma"`, `"family":"Merlucciidae"`
	for name, c := range map[string]struct {
		taxon   string
		want    int
		records []string
	}{
		"family":          {"Gadidae", refused, []string{bareCod, saithe, `"scientificName":"Pollachius pollachius"` + inGadidae}},
		"order":           {"Gadiformes", refused, []string{`"scientificName":"Pollachius"`, saithe + inGadidae}},
		"lacked_family":   {"Gadiformes", refused, []string{hake, hake + `,"order":"Gadiformes"`}},
		"slip_elsewhere":  {"Gadidae", refused, []string{saithe, saithe + inGadidae, saithe + inGadidae, saithe + "," + hake}},
		"slip_inside":     {"Gadidae", 1, []string{saithe, saithe + inGadidae, saithe + "," + hake, saithe + "," + hake}},
		"all_state_it":    {"Gadidae", 2, []string{bareCod, saithe + inGadidae, `"scientificName":"Solea solea"`}},
		"another_family":  {"Lotidae", 1, []string{ling, saithe, saithe + inGadidae}},
		"homonym":         {"Gadidae", 1, []string{saithe + inGadidae + `,"kingdom":"Animalia"`, saithe + `,"kingdom":"Plantae"`}},
		"listed_outside":  {"Gadidae", 1, []string{ling, ling + inGadidae}},
		"listed_species":  {"Gadidae", 2, []string{pollock, pollock + inGadidae}},
		"shortened_genus": {"Gadidae", 1, []string{`"scientificName":"G. morhua"` + inGadidae, `"scientificName":"G. niger"`}},
		"no_names":        {"Gadidae", 1, []string{`"scientificName":"Fish larvae"` + inGadidae, `"scientificName":"Fish eggs"`}},
	} {
		t.Run(name, func(t *testing.T) {
			f := NewFleet(t, 1, 4)
			table := gadiformes("5|2||Gadus", "6|3||Molva", "7|2||Theragra chalcogramma")
			Must(f.Stations[0].ImportTaxa(Patient, taxaOf(table...), TaxaOptions{}))
			checkWholeOrRefused(t, f, c.taxon, c.want, c.records)
		})
	}
	t.Run("beside_another_kept_taxon", func(t *testing.T) {
		f := NewFleet(t, 1, 4)
		station := f.Stations[0]
		Must(station.ImportTaxa(Patient, taxaOf(gadiformes("5|3||Molva")...), TaxaOptions{}))
		edits := []string{putOf("bare", saithe), putOf("placed", saithe+inGadidae)}
		for i := range 3000 {
			edits = append(edits, putOf(fmt.Sprint("m", i), `"scientificName":"Mytilus edulis"`))
		}
		station.MustCommit(edits...)
		station.MustSync()
		boat := f.Join("boat")
		boat.MustSync()
		Must(boat.Keep(Patient, ofTaxon("Lotidae")))
		if lines, err := boat.Ask(Patient, Query{Filter: ofTaxon("Gadidae")}); !refusesAPart(err) {
			t.Errorf("it finds %q, %v; want a refusal", idsOf(lines), err)
		}
	})
	t.Run("in_every_command", func(t *testing.T) {
		f := NewFleet(t, 1, 4)
		boat := f.Join("boat")
		Must(boat.ImportTaxa(Patient, taxaOf(gadiformes("5|2||Gadus")...), TaxaOptions{}))
		before := boat.MustSync().Root
		Must(boat.Keep(Patient, ofTaxon("Gadidae")))
		boat.MustCommit(putOf("cod", bareCod), putOf("bare", saithe), putOf("placed", saithe+inGadidae))
		for name, count := range everyCount(boat, before) {
			if n, err := count(ofTaxon("Gadidae")); !refusesAPart(err) || !strings.Contains(err.Error(), `"Pollachius"`) {
				t.Errorf("%s has %d records, %v; want a refusal", name, n, err)
			}
			if n, err := count(Filter{Taxon: []string{"Gadidae", "Pollachius"}}); n != 3 || err != nil {
				t.Errorf("%s has %d records with the genus too, %v", name, n, err)
			}
		}
		f.CutOff(true)
		if _, err := boat.Ask(Hasty, Query{Filter: ofTaxon("Gadidae")}); err != nil {
			t.Errorf("at sea the kept search gives %v", err)
		}
	})
}
