package index

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/base/op"
	"tidewater/internal/model/record"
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
		"Solea solea Linnaeus": "solea solea", "Solea Quensel, 1806": "solea", "Gadus Linnaeus": "gadus", "Gadus L.": "gadus",
		"Gadus Quoy & Gaimard": "gadus", "Gadus Quoy et Gaimard": "gadus", "Gadus morhua callarias": "gadus morhua callarias",
		"Solea solea Quensel 1806": "solea solea", "Gadus Morhua": "gadus morhua", "Gadus morhua (Quensel)": "gadus morhua",
	} {
		wantTaxonInAnyCase(t, name, want)
	}
}

// inTaxon returns the names that a taxon finds among some, as a query does.
func inTaxon(t *testing.T, taxon string, names []string) (found []string, err error) {
	m := compile(t, Filter{Taxon: []string{taxon}})
	state := func(name string) record.State { return stateOf(t, `"scientificName":"`+name+`"`) }
	err = m.SettleTaxa(func(see func([]byte, record.State) bool) error {
		_ = slices.ContainsFunc(names, func(name string) bool { return see([]byte("a"), state(name)) })
		return nil
	})
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !m.Match([]byte("a"), state(name)) }), err
}

func TestTheRecordsShowWhetherAWordIsAnAuthor(t *testing.T) {
	names := []string{"Solea solea", "Solea solea (Quensel, 1806)", "Solea Quensel, 1806", "Solea senegalensis Kaup", "Solea senegalensis",
		"Gadus morhua", "Gadus Morhua, 1758", "GADUS OGAC", "Molva Lesueur", "Molva molva", "Abra Alba", "Raja clavata, 1758", "Raja montagui"}
	const refused = -1
	for range 2 {
		slices.Reverse(names)
		for taxon, want := range map[string]int{
			"Solea Quensel": 5, "Solea Quensel 1806": 5, "Solea Senegalensis": 2, "Solea senegalensis Kaup": 2, "Gadus Morhua": 2, "Gadus Ogac": 1,
			"Abra Alba": 1, "Lophius Artedi": 0, // either reading gives the same
			"Gadus Artedi": refused, "Molva Lesueur": refused, "Solea solea Artedi": 2, "Solea Solea Artedi": 2, "Raja Clavata": 1,
		} {
			for _, spelled := range []string{taxon, strings.ToLower(taxon), strings.ToUpper(taxon)} {
				want := want
				if strings.EqualFold(taxon, "Solea solea Artedi") && spelled != taxon { // only its capital shows that it is no subspecies
					want = refused
				}
				found, err := inTaxon(t, spelled, names)
				if want == refused && !errors.Is(err, op.ErrBadInput) || want != refused && (err != nil || len(found) != want) {
					t.Errorf("%s finds %q, %v; want %d", spelled, found, err, want)
				}
			}
		}
	}
	if found, err := inTaxon(t, "Gadus macrocephalus", names); len(found) > 0 || err != nil {
		t.Errorf("a species that nobody has recorded finds %q, %v", found, err)
	}
}

func TestTaxonInOneCase(t *testing.T) {
	const refused = -1
	names := []string{"Solea solea", "Gadus morhua", "Auxis rochei", "Fringilla coelebs", "Fringilla"}
	for taxon, want := range map[string]int{
		"solea quensel": refused, "SOLEA QUENSEL": refused, "solea solea kaup": refused, "gadus artedi": refused,
		"solea aegyptiaca": refused, "Solea aegyptiaca": 0, "gadus ogac": refused, "Gadus ogac": 0,
		"solea sp.": 0, "solea x12": 0, "fringilla coelebs": 1, "abra quensel": 0,
	} {
		found, err := inTaxon(t, taxon, names)
		if want == refused && !errors.Is(err, op.ErrBadInput) || want != refused && (err != nil || len(found) != want) {
			t.Errorf("%s finds %q, %v; want %d", taxon, found, err, want)
		}
	}
}

func TestAnAuthorMayBeInAFieldOfItsOwn(t *testing.T) {
	authored := stateOf(t, `"scientificName":"Arnoglossus grohmanni","scientificNameAuthorship":"(Bonaparte, 1837)"`)
	for taxon, want := range map[string]bool{"arnoglossus grohmanni bonaparte": true, "arnoglossus bonaparte": false, "arnoglossus grohmanni minor": false} {
		m := compile(t, Filter{Taxon: []string{taxon}})
		err := m.SettleTaxa(func(see func([]byte, record.State) bool) error { see([]byte("a"), authored); return nil })
		if got := m.Match([]byte("a"), authored); got != want || errors.Is(err, op.ErrBadInput) == want {
			t.Errorf("%s matches: %v, %v", taxon, got, err)
		}
	}
}

func TestSpecIsAPlaceholderInAnyCase(t *testing.T) {
	wantTaxonInAnyCase(t, "Evansula spec.1", "evansula spec.1")
}

func TestAnEpithetThatIsAnAuthorsNameStays(t *testing.T) {
	for name, want := range map[string]string{
		"Galeocerdo cuvier": "galeocerdo cuvier", "Electrona risso (Cocco, 1829)": "electrona risso",
		"Sebastes Cuvier, 1829": "sebastes", "Sebastes mentella Cuvier": "sebastes mentella",
	} {
		wantTaxonInAnyCase(t, name, want)
	}
}

func TestABotanistsSubgenusIsLeftOut(t *testing.T) {
	if found, err := inTaxon(t, "Zostera marina", []string{"Zostera subg. Zostera marina", "Zostera subg. Zosterella noltei"}); len(found) != 1 {
		t.Errorf("found %q, %v", found, err)
	}
}

func TestACapitalisedWordBeforeAnAuthorIsAnEpithet(t *testing.T) {
	for _, name := range []string{"Raja Clavata (Linnaeus, 1758)", "Raja Clavata Linnaeus, 1758", "Raja Clavata L."} {
		if found, err := inTaxon(t, "Raja Clavata", []string{name, "Raja montagui"}); err != nil || len(found) != 1 {
			t.Errorf("beside %s, it finds %q, %v", name, found, err)
		}
	}
	if found, err := inTaxon(t, "Maja Milne Edwards", []string{"Maja Milne Edwards, 1834", "Maja squinado"}); err == nil && len(found) != 2 {
		t.Errorf("an author of two words finds %q", found)
	}
}
