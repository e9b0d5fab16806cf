package taxa

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/base/op"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/prolly"
)

// tableOf reads rows of "id|parent|accepted|name", and maybe "|rank".
func tableOf(t *testing.T, rows ...string) (*Table, error) {
	var lines strings.Builder
	for _, row := range rows {
		c := strings.Split(row+"|", "|")
		fmt.Fprintf(&lines, `{"taxonID":%q,"parentNameUsageID":%q,"acceptedNameUsageID":%q,"scientificName":%q,"taxonRank":%q}`+"\n",
			c[0], c[1], c[2], c[3], c[4])
	}
	return Read(t.Context(), strings.NewReader(lines.String()))
}

func TestReadRefuses(t *testing.T) {
	for name, c := range map[string]struct {
		rows []string
		says string
	}{
		"nothing":              {nil, "no taxa"},
		"unknown_parent":       {[]string{"1|9||Aus"}, `parentNameUsageID "9"`},
		"unknown_accepted":     {[]string{"1||9|Aus"}, `acceptedNameUsageID "9"`},
		"own_parent":           {[]string{"1|1||Aus"}, "cycle"},
		"parents":              {[]string{"0|||Top", "1|3||Aus", "2|1||Bus", "3|2||Cus"}, "cycle"},
		"synonyms":             {[]string{"0|||Top", "1|0|2|Aus", "2|0|1|Bus"}, "cycle"},
		"both_links":           {[]string{"1|2||Aus", "2||1|Bus"}, "cycle"},
		"repeated_id":          {[]string{"1|||Aus", "1|||Bus"}, "taxon number 2"},
		"no_links":             {[]string{"1|||Aus", "2|||Aus bus"}, "no taxon has a parentNameUsageID"},
		"only_synonyms_linked": {[]string{"1|||Gadidae", "2|||Aus bus", "3||2|Aus cus"}, "no taxon has a parentNameUsageID"},
		"no_name":              {[]string{"1|||"}, "scientificName"},
	} {
		t.Run(name, func(t *testing.T) {
			if _, err := tableOf(t, c.rows...); !errors.Is(err, op.ErrBadInput) || !strings.Contains(err.Error(), c.says) {
				t.Errorf("got %v, want bad input that says %q", err, c.says)
			}
		})
	}
}

func lookupIn(t *testing.T, table *Table) Lookup {
	states := map[string]record.State{}
	err := table.Entries(NewEdition(), func(e record.Edit) (err error) {
		states[string(e.ID)], err = record.Apply(nil, nil, e, record.Commit{}, func(record.Dot) bool { return true })
		return errors.Join(err, e.Validate())
	})
	if err != nil {
		t.Fatal(err)
	}
	return func(keys prolly.Keys, f func(int, record.State)) error {
		for i, key := range keys {
			if s := states[string(index.ID(key))]; s != nil {
				f(i, s)
			}
		}
		return nil
	}
}

func TestWithin(t *testing.T) {
	table, err := tableOf(t,
		"5|4|5|Gadus morhua Linnaeus, 1758", "4|3||Gadus", "3|1||Gadidae", "1|||Animalia", // children may come first
		"6|4|5|Gadus callarias", "7||6|Morhua vulgaris", // a synonym of a synonym
		"8|1||Lotidae", "9|8||Molva molva", "10|4|9|Gadus molva", // which lies where its accepted name does
		"11|||Plantae", "12|11||Morus", "13|1||Morus", "14|12||Morus alba", "15|13||Morus bassanus", // homonyms
		"16|4|8|Gadus (Lota)|Subgenus",
		"17|8|18|Lota lota", "18|17||Lota lota lota", // accepted as its own subspecies
		"19|11|99|Ficus", // WoRMS leaves out some accepted names
	)
	if err != nil {
		t.Fatal(err)
	}
	lookup := lookupIn(t, table)
	names := []string{"GADUS MORHUA L.", "Gadus", "Gadus sp.", "Morhua vulgaris", "Gadus molva", "Morus alba", "Morus bassanus", "Lota lota lota", "Aus", "", "Ficus"}
	for taxon, want := range map[string][]string{
		"gadidae":         {"GADUS MORHUA L.", "Gadus", "Gadus sp.", "Morhua vulgaris"},
		"lotidae":         {"Gadus molva", "Lota lota lota"},
		"plantae":         {"Morus alba", "Ficus"},
		"gadus callarias": {"GADUS MORHUA L.", "Morhua vulgaris"},
		"gad":             nil,
	} {
		if got, _, err := Within(names, []string{taxon}, lookup); err != nil || !slices.Equal(got, want) {
			t.Errorf("%s has %q, %v; want %q", taxon, got, err, want)
		}
	}
}

func TestWithin_author_of_a_genus(t *testing.T) {
	table, err := tableOf(t, "1|||Oweniidae|Family", "2|1||Owenia Delle Chiaje, 1844|Genus", "3|1||Halophila Thouars|genus", "4|1||Candidatus Aus|genus")
	if err != nil {
		t.Fatal(err)
	}
	names := []string{"Owenia borealis", "Halophila ovalis", "Candidatus Bus"}
	if got, _, err := Within(names, []string{"oweniidae"}, lookupIn(t, table)); err != nil || !slices.Equal(got, names[:2]) {
		t.Errorf("the family has %q, %v", got, err)
	}
}

func TestRead_rows_without_parents(t *testing.T) {
	for taxon, lines := range map[string]string{
		"gadiformes": `{"taxonID":"1","scientificName":"Gadiformes","order":"Gadiformes","class":"Teleostei"}
			{"taxonID":"2","scientificName":"Gadus","genus":"Gadus","family":"Gadidae","order":"Gadiformes"}
			{"taxonID":"3","scientificName":"Gadus morhua","parentNameUsageID":"2"}`,
		"biota": `{"taxonID":"1","scientificName":"Biota","kingdom":"Animalia"}
			{"taxonID":"2","scientificName":"Animalia","parentNameUsageID":"1","kingdom":"Animalia"}
			{"taxonID":"3","scientificName":"Gadus","parentNameUsageID":"2","kingdom":"Animalia"}`,
		"gadus callarias": `{"taxonID":"1","scientificName":"Gadus morhua"}
			{"taxonID":"2","scientificName":"Gadus callarias","acceptedNameUsageID":"1"}`,
	} {
		table, err := Read(t.Context(), strings.NewReader(lines))
		if err != nil {
			t.Fatal(err)
		}
		if got, _, err := Within([]string{"Gadus morhua"}, []string{taxon}, lookupIn(t, table)); err != nil || len(got) != 1 {
			t.Errorf("%s has %q, %v", taxon, got, err)
		}
	}
}
