package ask_test

import (
	"io"
	"strings"
	"testing"

	. "tidewater"
	. "tidewater/test/harness"
)

func TestHomonym_means_one_taxon_in_each_record(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 4)
	f.Load(3000)
	boat := f.Join("boat")
	Must(boat.ImportTaxa(Patient, io.MultiReader(
		taxaOf("1|||Animalia", "3|2||Mnemiopsis leidyi", "4|||Chromista", "5|4||Bacillariophyceae"),
		strings.NewReader(`{"taxonID":"2","parentNameUsageID":"1","scientificName":"Ctenophora","taxonRank":"Phylum"}
			{"taxonID":"6","parentNameUsageID":"5","scientificName":"Ctenophora","taxonRank":"Genus"}`)), TaxaOptions{}))
	put := func(id, names string) string { return `{"op":"put","doc":{"occurrenceID":"` + id + `",` + names + `}}` }
	boat.MustCommit(
		put("diatom-by-epithet", `"scientificName":"Ctenophora pulchella"`),
		put("diatom-by-kingdom", `"scientificName":"Ctenophora","kingdom":"Chromista"`),
		put("jelly-by-kingdom", `"scientificName":"Ctenophora larvae","kingdom":"Animalia"`),
		put("jelly-by-own-rank", `"scientificName":"Ctenophora","phylum":"Ctenophora"`),
		put("jelly-by-rank", `"scientificName":"Beroe ovata","phylum":"Ctenophora"`),
		put("jelly-by-species", `"scientificName":"Mnemiopsis leidyi","phylum":"Ctenophora"`))
	check := func(p *TestPeer) {
		t.Helper()
		for taxon, want := range map[string]int64{"Bacillariophyceae": 2, "Animalia": 4} { // the second finds the stations' summaries
			q := inTaxon(taxon, "")
			if q.Count = true; Must(p.Query(Patient, q, io.Discard)).Records != want {
				t.Errorf("%s doesn't count %d records", taxon, want)
			}
		}
		finds(t, p, inTaxon("Bacillariophyceae", ""), "diatom-by-epithet", "diatom-by-kingdom")
		finds(t, p, inTaxon("Animalia", ""), "jelly-by-kingdom", "jelly-by-own-rank", "jelly-by-rank", "jelly-by-species")
	}
	check(boat)
	boat.MustSync()
	check(f.Join("reader"))
}
