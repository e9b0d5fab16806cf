package dwc

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidwall/gjson"
	"golang.org/x/text/unicode/norm"

	"tidewater"
	"tidewater/internal/front/terms"
)

func TestMadeIDs_HaveJoinedAccents(t *testing.T) {
	for name, g := range map[string]given{
		"file":     {name: "Bohuslän.csv", content: "scientificName\nCod\n"},
		"data_set": {name: "a.csv", content: "scientificName,datasetName\nCod,Bohuslän\n"},
		"event":    {name: "a.csv", content: "scientificName,eventID\nCod,Måseskär\n"},
		"key":      {name: "a.csv", content: "scientificName,catalogNumber\nCod,Å1\n"},
	} {
		t.Run(name, func(t *testing.T) {
			joined, _ := converted(t, writeFile(t, g.name, g.content), Options{})
			loose, _ := converted(t, writeFile(t, norm.NFD.String(g.name), norm.NFD.String(g.content)), Options{})
			if a, b := gjson.Get(joined[0], terms.IDField).Str, gjson.Get(loose[0], terms.IDField).Str; a != b {
				t.Errorf("the ids are %+q and %+q", a, b)
			}
		})
	}
}

func TestMadeIDs_WithLooseAccentsAreKept(t *testing.T) {
	name, haul := norm.NFD.String("Bohuslän"), norm.NFD.String("Måseskär")
	// old is a row as earlier builds wrote it.
	old := func(event, number string, count int) string {
		return fmt.Sprintf(`"occurrenceID":"%s:%s%s","scientificName":"Cod","eventID":"%s","individualCount":%d}`+"\n",
			name, fingerprint("Cod\x00"+event), number, event, count)
	}
	const made, repeat = tidewater.MadePrefix, tidewater.RepeatPrefix + `"_made":true,`
	for kind, c := range map[string]struct{ before, rows string }{
		"name":      {made + old("h1", "", 1) + repeat + old("h1", "#2", 2), "Cod,h1,1\nCod,h1,2\n"},
		"cells":     {made + old(haul, "", 1) + made + old("h1", "", 2), "Cod," + haul + ",1\nCod,h1,2\n"},
		"both_ways": {made + old(haul, "", 1) + made + old("Måseskär", "", 2), "Cod," + haul + ",1\nCod,Måseskär,2\n"},
	} {
		for _, file := range []string{name, "Bohuslän"} {
			if file != name && kind != "name" {
				continue
			}
			t.Run(kind, func(t *testing.T) {
				p := newPeer(t)
				_, err := p.Import(t.Context(), strings.NewReader(c.before), tidewater.ImportOptions{})
				must(t, err)
				path := writeFile(t, file+".csv", "scientificName,eventID,individualCount\n"+c.rows+"Ling,h2,3\n")
				for _, fresh := range []int64{1, 0} {
					w, err := Import(t.Context(), p, path, tidewater.ImportOptions{}, Options{})
					if must(t, err); w.New != fresh || w.Unchanged != 3-fresh || w.Gone != nil {
						t.Errorf("it gives %+v, and %v gone", w.ImportCounts, w.Gone)
					}
				}
			})
		}
	}
	t.Run("in_no_ledger", func(t *testing.T) {
		p := newPeer(t)
		put := `{"op":"put","doc":{` + strings.TrimSpace(old("h1", "", 1)) + "}"
		_, err := p.Commit(t.Context(), strings.NewReader(put), tidewater.CommitOptions{})
		must(t, err)
		path := writeFile(t, "Bohuslän.csv", "scientificName,eventID,individualCount\nCod,h1,1\n")
		w, err := Import(t.Context(), p, path, tidewater.ImportOptions{}, Options{})
		if must(t, err); w.Unchanged != 1 {
			t.Errorf("it gives %+v", w.ImportCounts)
		}
	})
}
