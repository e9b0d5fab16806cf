package api

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tidewater"
	"tidewater/test/corpus"
	"tidewater/test/knownbug"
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

func TestLinksStayUnderAProxysPath(t *testing.T) {
	t.Parallel()
	s := newSite(t, newStation(t, 3), Options{})
	view := regexp.MustCompile(`view=\w+`) // each answer has its own
	for header, prefix := range map[string]string{
		"/atlas": "/atlas", "atlas/": "/atlas", "/": "", "/data, /north%20sea": "/data/north%20sea", "//a.example/?#%": "/a.example/%3F%23%25",
	} {
		for path, links := range map[string]string{
			"/ogc": "links.#.href", "/ogc/api": "servers.#.url", collectionPath: "links.#.href",
			collectionPath + "/items?limit=1": "links.#.href", collectionPath + "/items/r0001": "links.#.href",
		} {
			answer, _ := s.do(200, "GET", path, "", "X-Forwarded-Prefix", header)
			got, plain := view.ReplaceAllString(answer.Get(links).Raw, ""), view.ReplaceAllString(s.get(path).Get(links).Raw, "")
			if want := strings.ReplaceAll(plain, s.URL, s.URL+prefix); got != want || !strings.Contains(got, s.URL+prefix+"/ogc") {
				t.Errorf("under %q, %s links to %s, and not to %s", header, path, got, want)
			}
		}
	}
}

func TestStandardParameters(t *testing.T) {
	t.Parallel()
	s := newSite(t, newStation(t, 28), Options{})
	for params, n := range map[string]string{
		"datetime=2020-05-02T00:00:00Z":                      "1",
		"datetime=2020-05-02T02:00:00%2B02:00":               "1",
		"datetime=2020-05-02T00:00:01Z":                      "1",
		"datetime=2020-05-02t00:00:01z":                      "1",
		"datetime=2020-05-02T23:59:60Z":                      "1",
		"datetime=0000-01-01T00:00:00Z/2020-04-30":           "0",
		"datetime=2020-04-30T23:59:59Z":                      "0",
		"datetime=../2020-05-04&from=2020-05-03":             "2",
		"datetime=2020-05-02T00:00:00Z/2020-05-04T00:00:00Z": "3",
		"datetime=../2020-05-04":                             "4",
		"datetime=2020-05-27/9999-12-31":                     "2",
		"bbox=0,49,-100,0.05,51,100":                         "6",
		"bbox=-180,-90,180,90":                               "28",
		"bbox=0.26,49,-170,51":                               "2",
		"scientificName=Molva+molva":                         "14",
		"scientificName=Molva+molva&species=Gadus+morhua":    "0",
	} {
		want(t, s.get(collectionPath+"/items?"+params), "numberMatched", n)
	}
	for _, params := range []string{"datetime=May", "datetime=", "limit=x", "unknown=1",
		"bbox=", "bbox=0,0,9,9&bbox=1,1,2,2", "datetime=2020-05-04/2020-05-02", "limit=99999999999999999999x", "limit=-99999999999999999999",
		"bbox=2,54,x,4,56,y", "bbox=2,54,9,4,56,1", "bbox=2,54,0,4,56,NaN", "bbox=0,-100,5,100", "bbox=0,0,0,5,91,0", "bbox=0x1p0,0,5,5"} {
		s.do(400, "GET", collectionPath+"/items?"+params, "")
		s.do(400, "GET", unplacedPath+"/items?"+params, "")
	}
	s.do(404, "GET", collectionPath+"/items/nobody", "")
}

func TestFeaturesWithoutAPlaceOrDate(t *testing.T) {
	t.Parallel()
	s := newSite(t, newStation(t, 0), Options{})
	s.post("/api/commit", `{"edits":[
		{"op":"put","doc":{"occurrenceID":"trap","decimalLongitude":3,"decimalLatitude":55,"eventDate":"2020-01-01/03-01"}},
		{"op":"put","doc":{"occurrenceID":"undated","decimalLongitude":4,"decimalLatitude":55}},
		{"op":"put","doc":{"occurrenceID":"unplaced","decimalLongitude":400,"decimalLatitude":55,"eventDate":"2020"}}]}`)
	for address, ids := range map[string]string{
		collectionPath + "/items":                                `["trap","undated"]`,
		collectionPath + "/items?datetime=2020-02-01/2020-02-10": `["trap","undated"]`,
		collectionPath + "/items?datetime=2020-03-02/..":         `["undated"]`,
		collectionPath + "/items?bbox=2,54,3,56":                 `["trap"]`,
		unplacedPath + "/items?bbox=0,0,1,1":                     `["unplaced"]`,
		unplacedPath + "/items?datetime=2020-06-01":              `["unplaced"]`,
		unplacedPath + "/items?datetime=2021-06-01":              `[]`,
	} {
		want(t, s.get(address), "features.#.id", ids)
	}
	s.do(400, "GET", unplacedPath+"/items?bbox=1,2,3", "")
	want(t, s.get("/ogc/collections"), "collections.#.id", `["occurrences","unplaced"]`)
	if link := s.get(collectionPath + "/items/unplaced").Get(`links.#(rel=="collection").href`).Str; !strings.HasSuffix(link, unplacedPath) {
		t.Errorf("a record without a place is said to be in %s", link)
	}
}

func TestTheLandingPageLinksToAManual(t *testing.T) {
	t.Parallel()
	s := newSite(t, newStation(t, 0), Options{})
	link := s.get("/ogc").Get(`links.#(rel=="service-doc")`)
	want(t, link, "type", `"text/html"`)
	response, err := http.Get(link.Get("href").Str)
	must(t, err)
	defer response.Body.Close()
	page, err := io.ReadAll(response.Body)
	must(t, err)
	for _, text := range []string{"<h2>GET /collections/occurrences/items</h2>", "<code>limit</code>", "<code>bbox</code></dt><dd>West"} {
		if !strings.Contains(string(page), text) || !strings.HasPrefix(response.Header.Get("Content-Type"), "text/html") {
			t.Errorf("no %q in the %s:\n%s", text, response.Header.Get("Content-Type"), page)
		}
	}
}

// It asks no site, as the validator of those has only 64 bits.
func TestALimitOfAnySizeIsTheMaximum(t *testing.T) {
	t.Parallel()
	for _, limit := range []string{"10001", "99999999999999999999"} {
		q, err := featureQuery(httptest.NewRequest("GET", collectionPath+"/items?limit="+limit, nil), placed)
		if err != nil || q.Limit != maxPage {
			t.Errorf("%s gives %d, %v", limit, q.Limit, err)
		}
	}
}

func FuzzStandardBox(f *testing.F) {
	corpus.Add(f, "0.100000000000000006,-90,-5,1e2,90,5")
	f.Fuzz(func(t *testing.T, text string) {
		if box, err := standardBox(text); err == nil {
			if again, err := standardBox(box); err != nil || again != box || text != "" && strings.Count(box, ",") != 3 {
				t.Errorf("%q became %q, and then %q, %v", text, box, again, err)
			}
		}
	})
}

func TestGDALClampsAWideBox(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(Handler(newStation(t, 3), Options{}))
	defer server.Close()
	if got := features(t, "OAPIF:"+server.URL+"/ogc", "occurrences", "-spat", "-100", "-120", "100", "120"); len(got) != 3 {
		t.Errorf("it gave %v", got)
	}
}

func FuzzDatetime(f *testing.F) {
	corpus.Add(f, "2020-05-02T02:00:00.5+02:00/..")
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
	for from, args := range map[string][]string{source: {source, "occurrences"}, export: {export}} {
		all := features(t, args...)
		if z := all["z"]; len(all) != 61 || z["X"] != "179.5" || z["Y"] != "-60.25" || z["decimalLatitude"] != "-60.25" || z["locality"] != "Tromsø" ||
			from == source && z["eventDate"] != "1986-04-01/1986-04-30" {
			t.Errorf("%s: %d features, and z is %v", from, len(all), z)
		}
	}
	for n, args := range map[int][]string{
		11: {source, "occurrences", "-spat", "0.1", "49", "0.2", "51"},
		30: {source, "occurrences", "-where", "scientificName = 'Molva molva'"},
		60: {source + "?root=" + before, "occurrences"},
		61: {"OAPIF:" + newSite(t, station, Options{Token: testToken}).URL + "/ogc", "occurrences", "--config", "GDAL_HTTP_USERPWD", "me:" + testToken},
	} {
		if got := features(t, args...); len(got) != n {
			t.Errorf("%q gave %d features, want %d", args, len(got), n)
		}
	}
}

// newSurvey returns a station with 400 records at 55°N, tagged cod-paper-2025, and one later cod. Record i
// is at i/50°E, is cod if i is even, counts i individuals, and is of 1984 if i < 100 and otherwise of 1986.
func newSurvey(t *testing.T) *tidewater.Peer {
	station := newStation(t, 0)
	var records bytes.Buffer
	for i := range 400 {
		fmt.Fprintf(&records, `{"occurrenceID":"r%03d","scientificName":%q,"decimalLatitude":55,"decimalLongitude":%v,"eventDate":%q,"individualCount":%[1]d}`+"\n",
			i, []string{"Gadus morhua", "Molva molva"}[i%2], float64(i)/50, []string{"1984-04-25", "1986-04-25"}[min(i/100, 1)])
	}
	_, err := station.Import(t.Context(), &records, tidewater.ImportOptions{})
	must(t, err)
	servePeer(t, station)
	_, err = station.Sync(t.Context(), tidewater.SyncOptions{})
	must(t, err)
	_, err = station.Tag(t.Context(), "cod-paper-2025", "")
	must(t, err)
	_, err = station.Commit(t.Context(), strings.NewReader(`{"op":"put","doc":{"occurrenceID":"later","decimalLatitude":0,"decimalLongitude":0,"scientificName":"Gadus morhua"}}`), tidewater.CommitOptions{})
	must(t, err)
	return station
}

// Each address is read two records at a time, which makes at least a hundred pages.
func TestGDALReadsEveryDocumentedAddressToItsEnd(t *testing.T) {
	t.Parallel()
	s := newSite(t, newSurvey(t), Options{})
	text, err := os.ReadFile("../../../docs/http.md")
	must(t, err)
	records := map[string]int{
		"/ogc": 401,
		"/ogc?root=cod-paper-2025&species=Gadus+morhua": 200,
		"/ogc?from=1985-01-01T00:00:00Z":                300,
		"/ogc?wkt=POLYGON((2+54,6+54,6+57,2+57,2+54))":  201,
	}
	documented := regexp.MustCompile("/ogc(\\?[^\\s`]+)?").FindAllString(string(text), -1)
	if slices.Sort(documented); !slices.Equal(slices.Compact(documented), slices.Sorted(maps.Keys(records))) {
		t.Fatalf("the documented addresses are %q", slices.Compact(documented))
	}
	records["/ogc?wkt=POLYGON(("+strings.Repeat("2+54,", 1000)+"6+54,6+57,2+57,2+54))"] = 201 // as long as a coastline's
	for address, n := range records {
		if got := features(t, "OAPIF:"+s.URL+address, "occurrences", "-oo", "PAGE_SIZE=2"); len(got) != n {
			t.Errorf("%.60s gave %d features, want %d", address, len(got), n)
		}
	}
	if got := features(t, "OAPIF:"+s.URL+"/ogc?wkt=POLYGON((2+54,6+54,6+57,2+57,2+54))", "occurrences", "-spat", "4", "50", "9", "60"); len(got) != 101 {
		t.Errorf("a polygon and a box gave %d features", len(got))
	}

	command := strings.Fields(strings.Replace(regexp.MustCompile(`ogr2ogr .*`).FindString(string(text)), "http://127.0.0.1:8080", s.URL, 1))
	file := filepath.Join(t.TempDir(), command[1])
	run(t, nil, command[0], append([]string{file}, command[2:]...)...)
	if got := features(t, file); len(got) != 400 || got["r000"]["eventDate"] != "1984-04-25" {
		t.Errorf("the documented command saved %d features, and the first is %v", len(got), got["r000"])
	}
}

// GDAL adds the parameters of its first address to each link, unless it finds them there.
func TestNextLinksNeitherGrowNorFollowATagThatMoves(t *testing.T) {
	t.Parallel()
	station := newSurvey(t)
	s := newSite(t, station, Options{})
	const params = "root=cod-paper-2025&species=Gadus%20morhua&from=1985-01-01T00:00:00Z"
	page := s.get(collectionPath + "/items?limit=50&" + params)
	want(t, page, "numberMatched", "150", "numberReturned", "50")
	s.post("/api/commit", `{"edits":[{"op":"delete","id":"r398"}]}`)
	_, err := station.Tag(t.Context(), "cod-paper-2025", "")
	must(t, err)
	root := page.Get("root").Raw
	for range 2 {
		next := page.Get(`links.#(rel=="next").href`).Str
		if strings.Count(next, "species") != 1 || !strings.Contains(next, params) {
			t.Errorf("the next link is %s", next)
		}
		page = s.get(next + "&" + params)
		want(t, page, "root", root, "numberReturned", "50")
	}
	want(t, page, `links.#(rel=="next")`, "")
}

func TestNumberMatchedFetchesNothing(t *testing.T) {
	t.Parallel()
	station := newStation(t, 3000)
	s := newSite(t, newBoat(t, station), Options{})
	s.post("/api/keep", `{"id_to":"r0500"}`)
	s.post("/api/commit", `{"edits":[{"op":"delete","id":"r0400"}]}`)
	must(t, station.Close())
	want(t, s.get(collectionPath+"/items?limit=10&id_to=r0500"), "numberReturned", "10", "numberMatched", "499")
	want(t, s.get(collectionPath+"/items?limit=10"), "numberReturned", "10", "numberMatched", "")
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
			script, err := filepath.Abs("../../../examples/" + c.file)
			must(t, err)
			s := newSite(t, newStation(t, 1200), Options{Token: testToken})
			env := []string{"TIDEWATER_URL=" + s.URL, "TIDEWATER_API_TOKEN=" + testToken, "QT_QPA_PLATFORM=offscreen", "HOME=" + t.TempDir()}
			if out := run(t, env, c.program, script); !strings.Contains(out, c.want) {
				t.Errorf("no %q in:\n%.2000s", c.want, out)
			}
		})
	}
}

func TestQGISGetsWholeNumbersWithAPoint(t *testing.T) {
	t.Parallel()
	s := newSite(t, stationOf(t, 1, func(int) string {
		return `"decimalLatitude":55,"decimalLongitude":3.5,"minimumDepthInMeters":12,"catalogNumber":"7"`
	}), Options{})
	const values = "features.0.properties.[minimumDepthInMeters,decimalLongitude,catalogNumber]"
	page, _ := s.do(http.StatusOK, "GET", collectionPath+"/items?limit=10", "", "User-Agent", "Mozilla/5.0 QGIS/32216/Debian")
	want(t, page, values, `[12.0,3.5,"7"]`)
	want(t, s.get(collectionPath+"/items?limit=10"), values, `[12,3.5,"7"]`)
}

func TestKnownBugQGISCutsATimeAfterTenPlainDays(t *testing.T) {
	t.Parallel()
	if exec.Command("/usr/bin/python3", "-c", "import qgis").Run() != nil {
		t.Skip("SKIPPED: QGIS is not installed (Debian: python3-qgis qgis-providers)")
	}
	knownbug.Expect(t, "QGIS shows", func(t *testing.T) {
		s := newSite(t, stationOf(t, 11, func(i int) string {
			return `"decimalLatitude":55,"decimalLongitude":3,"eventDate":"2026-05-01` + strings.Repeat("T14:37:00Z", i/10) + `"`
		}), Options{})
		const script = `import os
from qgis.core import QgsApplication, QgsVectorLayer
app = QgsApplication([], False)
app.initQgis()
layer = QgsVectorLayer("url='" + os.environ["URL"] + "/ogc' typename='occurrences'", "", "OAPIF")
print([f["eventDate"] for f in layer.getFeatures()], flush=True)
os._exit(0)`
		out := run(t, []string{"URL=" + s.URL, "QT_QPA_PLATFORM=offscreen", "HOME=" + t.TempDir()}, "/usr/bin/python3", "-c", script)
		if strings.Count(out, "QDate(2026, 5, 1)") == 11 {
			t.Errorf("QGIS shows %s", out)
		}
	})
}

func TestTheSchemaHasFieldsThatComeLate(t *testing.T) {
	t.Parallel()
	station := newStation(t, 100_000)
	var placed strings.Builder
	for i := range 100_000 {
		fmt.Fprintf(&placed, `{"occurrenceID":"s%d","decimalLatitude":0,"decimalLongitude":0}`+"\n", i)
	}
	last := `{"occurrenceID":"z","decimalLatitude":0,"decimalLongitude":0,"occurrenceStatus":"absent"}`
	_, err := station.Import(t.Context(), strings.NewReader(placed.String()+last), tidewater.ImportOptions{})
	must(t, err)
	s := newSite(t, newBoat(t, station), Options{})
	schema, items := linksOf(s)
	want(t, s.get(schema), "properties.properties.properties.occurrenceStatus.type", `"string"`)
	want(t, s.get(items+"&limit=1"), "numberMatched", "118002") // which are placed; a GIS would else read them to count them
	want(t, s.get("/api/measure"), "aboard", "")
}
