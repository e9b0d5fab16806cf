package api

import (
	"encoding/csv"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestPagingIsPinnedToOneRoot(t *testing.T) {
	t.Parallel()
	s := newSite(t, newStation(t, 25), Options{})
	var ids []string
	for page, next := 0, collectionPath+"/items?limit=10&bbox=-1,49,1,51"; next != ""; page++ {
		answer := s.get(next)
		for _, id := range answer.Get("features.#.id").Array() {
			ids = append(ids, id.Str)
		}
		next = answer.Get(`links.#(rel=="next").href`).Str
		s.post("/api/commit", fmt.Sprintf(`{"edits":[{"op":"delete","id":"r002%d"},
			{"op":"put","doc":{"occurrenceID":"s%[1]d","decimalLatitude":50,"decimalLongitude":0.24,"eventDate":"2021"}}]}`, page))
	}
	if slices.Sort(ids); len(slices.Compact(slices.Clone(ids))) != 25 || len(ids) != 25 || ids[24] != "r0024" {
		t.Errorf("the pages held %q", ids)
	}
}

func TestStandardParameters(t *testing.T) {
	t.Parallel()
	s := newSite(t, newStation(t, 28), Options{})
	for params, n := range map[string]string{
		"datetime=2020-05-02T00:00:00Z":                      "1",
		"datetime=2020-05-02T02:00:00%2B02:00":               "1",
		"datetime=2020-05-02T00:00:01Z":                      "0",
		"datetime=2020-05-02T00:00:00Z/2020-05-04T00:00:00Z": "3",
		"datetime=../2020-05-04":                             "4",
		"datetime=2020-05-27/9999-12-31":                     "2",
		"bbox=0,49,-100,0.05,51,100":                         "6",
		"bbox=0.26,49,-170,51":                               "2",
		"scientificName=Molva+molva":                         "14",
		"scientificName=Molva+molva&species=Gadus+morhua":    "0",
	} {
		want(t, s.get(collectionPath+"/items?"+params), "numberMatched", n)
	}
	for _, params := range []string{"datetime=May", "datetime=", "datetime=2020-05-02&from=2020", "limit=x", "unknown=1"} {
		s.do(400, "GET", collectionPath+"/items?"+params, "")
	}
	s.do(404, "GET", collectionPath+"/items/nobody", "")
}

func FuzzDatetime(f *testing.F) {
	f.Add("2020-05-02T02:00:00.5+02:00/..")
	f.Fuzz(func(t *testing.T, text string) {
		if from, to, err := parseDatetime(text); err == nil && !strings.Contains(text, "/") && from == to && from != "" {
			t.Errorf("%q became an empty interval at %s", text, from)
		}
	})
}

// features has ogr2ogr read a source, and returns each feature's fields by its occurrenceID.
func features(t *testing.T, args ...string) map[string]map[string]string {
	t.Helper()
	out := run(t, nil, "ogr2ogr", append([]string{"-f", "CSV", "-lco", "GEOMETRY=AS_XY", "/vsistdout/"}, args...)...)
	rows, err := csv.NewReader(strings.NewReader(out)).ReadAll()
	must(t, err)
	byID := map[string]map[string]string{}
	for _, row := range rows[1:] {
		f := map[string]string{}
		for i, name := range rows[0] {
			f[name] = row[i]
		}
		if byID[f["occurrenceID"]] != nil {
			t.Errorf("%s came twice", f["occurrenceID"])
		}
		byID[f["occurrenceID"]] = f
	}
	return byID
}

func TestGDAL(t *testing.T) {
	t.Parallel()
	station := newStation(t, 60)
	s := newSite(t, station, Options{})
	before := s.get("/api/status").Get("root").Str
	// Unlike any record on the first page, which GDAL would otherwise take the fields and types from.
	s.post("/api/commit", `{"edits":[{"op":"put","doc":{"occurrenceID":"z","decimalLatitude":-60.25,"decimalLongitude":179.5,
		"eventDate":"1986-04-01/1986-04-30","locality":"Tromsø"}}]}`)
	source := "OAPIF:" + s.URL + "/ogc"
	export := filepath.Join(t.TempDir(), "a.geojson")
	must(t, os.WriteFile(export, []byte(s.get("/api/query?format=geojson").Raw), 0o600))
	for _, from := range []string{source, export} {
		all := features(t, from)
		if z := all["z"]; len(all) != 61 || z["X"] != "179.5" || z["Y"] != "-60.25" || z["decimalLatitude"] != "-60.25" || z["locality"] != "Tromsø" ||
			from == source && z["eventDate"] != "1986-04-01/1986-04-30" {
			t.Errorf("%s: %d features, and z is %v", from, len(all), z)
		}
	}
	for n, args := range map[int][]string{
		11: {source, "occurrences", "-spat", "0.1", "49", "0.2", "51"},
		30: {source, "-where", "scientificName = 'Molva molva'"},
		60: {source + "?root=" + before},
		61: {"OAPIF:" + newSite(t, station, Options{Token: testToken}).URL + "/ogc", "--config", "GDAL_HTTP_USERPWD", "me:" + testToken},
	} {
		if got := features(t, args...); len(got) != n {
			t.Errorf("%q gave %d features, want %d", args, len(got), n)
		}
	}
}

func TestExamples(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ program, file, want string }{
		{"sh", "curl.sh", `"individualCount":4`},
		{"python3", "query.py", "Gadus morhua: 600"},
		{"Rscript", "query.R", "Gadus morhua: 600"},
		{"/usr/bin/python3", "qgis_layer.py", "1200 features"}, // the system's, which is where QGIS installs its modules
	} {
		t.Run(c.file, func(t *testing.T) {
			if c.file == "qgis_layer.py" && exec.Command(c.program, "-c", "import qgis").Run() != nil {
				t.Skip("SKIPPED: QGIS is not installed (Debian: python3-qgis qgis-providers)")
			}
			script, err := filepath.Abs("../../examples/" + c.file)
			must(t, err)
			s := newSite(t, newStation(t, 1200), Options{Token: testToken})
			env := []string{"TIDEWATER_URL=" + s.URL, "TIDEWATER_API_TOKEN=" + testToken, "QT_QPA_PLATFORM=offscreen", "HOME=" + t.TempDir()}
			if out := run(t, env, c.program, script); !strings.Contains(out, c.want) {
				t.Errorf("no %q in:\n%.2000s", c.want, out)
			}
		})
	}
}
