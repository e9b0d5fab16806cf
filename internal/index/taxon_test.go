package index

import (
	"strings"
	"testing"

	"tidewater/internal/knownbug"
)

func wantTaxonInAnyCase(t *testing.T, name, want string) {
	for _, spelled := range []string{name, strings.ToLower(name), strings.ToUpper(name)} {
		if got, err := parseTaxon(spelled); err != nil || !strings.EqualFold(strings.Join(got, " "), want) {
			t.Errorf("%s is read as %q, %v", spelled, got, err)
		}
	}
}

func TestAuthorshipIsLeftOutInAnyCase(t *testing.T) {
	for name, want := range map[string]string{
		"Solea solea Linnaeus": "solea solea", "Solea Quensel 1806": "solea", "Gadus Linnaeus": "gadus", "Gadus L.": "gadus",
		"Gadus Quoy & Gaimard": "gadus", "Gadus Quoy et Gaimard": "gadus", "Gadus morhua callarias": "gadus morhua callarias",
		"Solea solea Quensel 1806": "solea solea", "Gadus Morhua": "gadus morhua", "Gadus morhua (Quensel)": "gadus morhua",
	} {
		wantTaxonInAnyCase(t, name, want)
	}
}

func TestKnownBugALittleKnownAuthorWithoutAYearIsTakenForAName(t *testing.T) {
	knownbug.Expect(t, "Solea Quensel is read as", func(t *testing.T) { wantTaxonInAnyCase(t, "Solea Quensel", "solea") })
}

func TestADoubtfulTaxonIsExplained(t *testing.T) {
	for name, want := range map[string]int{"Solea Quensel": 1, "solea solea quensel": 1, "Solea solea Quensel": 0, "gadus morhua": 0, "Gadus morhua callarias": 0} {
		if doubts := TaxonDoubts(Filter{Taxon: []string{name}}); len(doubts) != want {
			t.Errorf("%s raises the doubts %q", name, doubts)
		}
	}
}

func TestAnEpithetThatIsAnAuthorsNameStays(t *testing.T) {
	for name, want := range map[string]string{
		"Galeocerdo cuvier": "galeocerdo cuvier", "Electrona risso (Cocco, 1829)": "electrona risso",
		"Sebastes Cuvier, 1829": "sebastes", "Sebastes mentella Cuvier": "sebastes mentella",
	} {
		wantTaxonInAnyCase(t, name, want)
	}
}
