package api

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tidwall/gjson"
)

// throughGDAL serves a record for each value of a field, and returns the features that ogr2ogr reads with some options.
func throughGDAL(t *testing.T, field string, values []string, options ...string) map[string]map[string]string {
	s := newSite(t, stationOf(t, len(values), func(i int) string {
		return fmt.Sprintf(`"decimalLongitude":1,"decimalLatitude":1,%q:%s`, field, values[i])
	}), Options{})
	return features(t, append([]string{"OAPIF:" + s.URL + "/ogc", "occurrences"}, options...)...)
}

func TestGDAL_GetsLongNumbersWhole(t *testing.T) {
	t.Parallel()
	needs(t, "ogr2ogr")
	const barcode = "123456789012345678"
	if got := throughGDAL(t, "barcode", []string{barcode})["r0000"]["barcode"]; got != barcode {
		t.Errorf("the barcode is %q, want %s", got, barcode)
	}
}

func TestGDAL_GetsListsAndMixedColumnsAsStored(t *testing.T) {
	t.Parallel()
	needs(t, "ogr2ogr")
	for name, c := range map[string]struct{ value, garbled string }{
		"list":   {`["Smith, J.","Ng, A."]`, `\(2:Smith`},
		"number": {`1.1`, `1\.10000`},
	} {
		t.Run(name, func(t *testing.T) {
			if got := throughGDAL(t, "x", []string{c.value, `"text"`})["r0000"]["x"]; gjson.Get(got, "@ugly").Raw != c.value {
				t.Errorf("the value is %s, want %s", got, c.value)
			}
		})
	}
}

func TestGDAL_FindsByAFieldNamedID(t *testing.T) {
	t.Parallel()
	needs(t, "ogr2ogr")
	count := func(where string) int { return len(throughGDAL(t, "id", []string{`"u1"`, `"u2"`}, "-where", where)) }
	if equal, like := count("id = 'u1'"), count("id LIKE 'u1'"); equal != 1 || like != 1 {
		t.Errorf("= finds %d features, and LIKE finds %d; want 1", equal, like)
	}
}

func TestGDAL_PassesTheSpeciesOn(t *testing.T) {
	t.Parallel()
	needs(t, "ogr2ogr")
	var filtered atomic.Int64
	handler := Handler(newStation(t, 4), Options{})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.RawQuery, "Gadus") {
			filtered.Add(1)
		}
		handler.ServeHTTP(w, r)
	}))
	defer server.Close()
	cod := features(t, "OAPIF:"+server.URL+"/ogc", "occurrences", "-where", "scientificName = 'Gadus morhua'")
	if len(cod) != 2 || filtered.Load() == 0 {
		t.Errorf("GDAL finds %d cod, and names them in %d requests", len(cod), filtered.Load())
	}
}

func TestGDAL_FindsANameWithAPlus(t *testing.T) {
	t.Parallel()
	needs(t, "ogr2ogr")
	names := []string{`"Paracalanus + Pseudocalanus"`, `"Para+Pseudocalanus"`, `"Paracalanus"`}
	for i, name := range names {
		found := throughGDAL(t, "scientificName", names, "-where", "scientificName = "+strings.ReplaceAll(name, `"`, "'"))
		if len(found) != 1 || found[fmt.Sprintf("r%04d", i)] == nil {
			t.Errorf("%s finds %v", name, found)
		}
	}
}

// The peer's answer to a condition must be GDAL's own, which it works out for one that it can't pass on.
func TestGDAL_FindsANameInAnyCase(t *testing.T) {
	t.Parallel()
	needs(t, "ogr2ogr")
	names := []string{`"Gadus morhua"`, `"GADUS MORHUA"`, `"Gadus Morhua"`, `"Gadus morhua L."`, `"Gadus"`, `""`, `null`,
		`"cf. Abra"`, `"Cf. abra"`, `"Ål"`, `"ål"`, `"A+b"`, `"a+B"`, `"sp A"`, `"Sp a"`, `"de Blainville"`, `"De blainville"`}
	for name, want := range map[string]int{"gadus morhua": 3, "Gadus": 1, "": 1, "CF. ABRA": 2, "ÅL": 1, "a+b": 2, "SP A": 2, "DE BLAINVILLE": 2, "Molva": 0} {
		t.Run(name, func(t *testing.T) {
			count := func(where string) int {
				return len(throughGDAL(t, "scientificName", names, "-oo", "PAGE_SIZE=2", "-where", where))
			}
			own, passedOn := count("NOT (scientificName <> '"+name+"')"+" AND scientificName IS NOT NULL"), count("scientificName = '"+name+"'")
			if own != want || passedOn != want {
				t.Errorf("the peer finds %d features, and GDAL by itself %d; want %d", passedOn, own, want)
			}
		})
	}
}
