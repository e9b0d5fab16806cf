package api

import (
	"net/http"
	"testing"
)

func TestEverySearchHasAllWarnings(t *testing.T) {
	t.Parallel()
	s := newSite(t, newStation(t, 1), Options{})
	s.post("/api/commit", `{"edits":[{"op":"put","doc":{"occurrenceID":"a","scientificName":"Ensis ensis","decimalLatitude":55,`+
		`"decimalLongitude":3,"geodeticDatum":"ED50"}}]}`)
	for _, name := range []string{"query?", "query?sort=sex&limit=1&", "summary?by=year&", "checklist?", "flaws?", "credits?"} {
		body, r := s.do(http.StatusOK, "GET", "/api/"+name+"bbox=2,54,4,56&taxon=Ensis", "")
		if body.Get("other_datums").Int() != 1 || !body.Get("unclassified").Bool() || body.Get("root").Str == "" ||
			r.Header.Get("Tidewater-Other-Datums") != "1" || r.Header.Get("Tidewater-Unclassified") != "true" {
			t.Errorf("%s gives %s, and %v", name, body.Raw, r.Header)
		}
	}
}
