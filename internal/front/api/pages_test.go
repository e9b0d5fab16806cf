package api

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"

	"tidewater"
	"tidewater/internal/front/export"
	"tidewater/test/harness"
)

// stationOf returns a station with n records, whose ids are r%04d.
func stationOf(t *testing.T, n int, fieldsOf func(i int) string) *tidewater.Peer {
	var records strings.Builder
	for i := range n {
		fmt.Fprintf(&records, `{"occurrenceID":"r%04d",%s}`+"\n", i, fieldsOf(i))
	}
	station := newStation(t, 0)
	_, err := station.Import(t.Context(), strings.NewReader(records.String()), tidewater.ImportOptions{})
	must(t, err)
	return station
}

func TestSortedPage_withoutIDs(t *testing.T) {
	t.Parallel()
	const query = "/api/query?sort=n&limit=2&fields=n,x"
	s := newSite(t, stationOf(t, 3, func(i int) string { return fmt.Sprintf(`"n":%d,"x":%d.50`, 1-i/2, i) }), Options{})
	first := s.get(query)
	want(t, first, "records", `[{"n":0,"x":2.50},{"n":1,"x":0.50}]`)
	want(t, s.get(query+"&root="+first.Get("root").Str+"&after="+first.Get("next").Str), "records", `[{"n":1,"x":1.50}]`, "next", "")
}

func TestSortedPage_hasItsNotes(t *testing.T) {
	t.Parallel()
	s := newSite(t, newBoat(t, stationOf(t, 1, func(int) string {
		return `"family":"Gadidae","decimalLongitude":139.5,"decimalLatitude":35.5,"geodeticDatum":"Tokyo"`
	})), Options{})
	const query = "/api/query?bbox=139,35,140,36&taxon=Gadidae&limit=5"
	_, plain := s.do(http.StatusOK, "GET", query, "")
	_, sorted := s.do(http.StatusOK, "GET", query+"&sort=family", "")
	for _, name := range []string{"Tidewater-Other-Datums", "Tidewater-Unclassified", "Tidewater-Stale"} {
		if want, got := plain.Header.Get(name), sorted.Header.Get(name); want == "" || got != want {
			t.Errorf("%s is %q, and %q with sort", name, want, got)
		}
	}
}

func TestAnswers_tellWhatIsUnjudged(t *testing.T) {
	t.Parallel()
	s := newSite(t, stationOf(t, 2, func(int) string {
		return `"decimalLongitude":8,"decimalLatitude":54.0005,"geodeticDatum":"EPSG:4314"`
	}), Options{})
	const area = "bbox=7,53,9,54&where=_bbox%3DWGS84"
	for _, path := range []string{"query?", "query?sort=n&limit=1&", "checklist?", "summary?by=year&", "map?", "flaws?", "credits?"} {
		want(t, s.get("/api/"+path+area), "unjudged.0.kind", `"datum"`, "unjudged.0.count", "2")
	}
	if _, r := s.do(http.StatusOK, "GET", "/api/query?format=csv&"+area, ""); r.Header.Get("Tidewater-Unjudged") != "datum=2" {
		t.Errorf("the headers are %v", r.Header)
	}
}

func TestPagesOfFlaws_HaveOneOrder(t *testing.T) {
	t.Parallel()
	const flawed, species, area = 40, "species=Gadus+morhua&species=Solea+solea", "bbox=2,55,4,57"
	s := newSite(t, newBoat(t, stationOf(t, 4000, func(i int) string {
		name := []string{"Gadus morhua", "Solea solea"}[i%2]
		const fields = `"scientificName":%q,"eventDate":"2020-01-01","decimalLongitude":%v,"decimalLatitude":%v,"individualCount":%d`
		if i < flawed {
			return fmt.Sprintf(fields, name, 2+float64(i)/20, 56, -1)
		}
		return fmt.Sprintf(fields, name, -30+i%20, 40+i%7, 1)
	})), Options{})
	flaws := "/api/flaws?limit=20&" + species + "&" + area + "&root=" + s.get("/api/query?"+species).Get("root").Str
	listed := s.get(flaws).Get("flaws.#.id").Array()
	s.get("/api/query?" + area) // brings the other index aboard
	listed = append(listed, s.get(flaws+"&skip=20").Get("flaws.#.id").Array()...)
	records := map[string]bool{}
	for _, id := range listed {
		records[id.Str] = true
	}
	if len(listed) != flawed || len(records) != flawed {
		t.Errorf("two pages list %d flaws, of %d records; want %d of each", len(listed), len(records), flawed)
	}
}

func heapInUse() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC() // the second empties the pools
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}

// A heapGauge discards an answer, and notes how much memory is in use when its first bytes come.
type heapGauge struct {
	http.ResponseWriter
	heap, written int64
}

func (g *heapGauge) Write(p []byte) (int, error) {
	if g.written == 0 {
		g.heap = heapInUse()
	}
	g.written += int64(len(p))
	runtime.KeepAlive(p)
	return len(p), nil
}

// It is not parallel, as it measures the whole process.
func TestSortedPage_HoldsNoWholeRecords(t *testing.T) {
	const records, each = 500, 80_000
	empty := heapInUse()
	station := stationOf(t, records, func(i int) string {
		return fmt.Sprintf(`"n":%d,"sequence":%q`, i, strings.Repeat("A", each))
	})
	handler := Handler(station, Options{})
	// It holds them for a second. If that ended between two measurements, their difference would be the whole page.
	harness.Eventually(t, "the station let go of the import's edits", func() bool { return heapInUse()-empty < records*each/4 })
	heapOf := func(params string) int64 {
		g := &heapGauge{ResponseWriter: httptest.NewRecorder()}
		if handler.ServeHTTP(g, httptest.NewRequest("GET", "http://localhost/api/query?limit=500"+params, nil)); g.written < records*each {
			t.Fatalf("the page has only %d bytes", g.written)
		}
		return g.heap
	}
	plain := heapOf("")
	if more := heapOf("&sort=n") - min(plain, heapOf("")); more > records*each/4 {
		t.Errorf("sorting a page of %d MB holds %d MB more", records*each/1_000_000, more/1_000_000)
	}

	// The rows are garbage by the time that the first bytes come, so they are weighed apart.
	answer, err := export.Ask(t.Context(), station, tidewater.Query{}, export.NDJSON)
	must(t, err)
	defer answer.Close()
	before := heapInUse()
	rows, err := order{field: "n"}.first(records, answer, nil)
	must(t, err)
	if more := heapInUse() - before; len(rows) != records || more > records*each/4 {
		t.Errorf("%d rows of a page hold %d MB", len(rows), more/1_000_000)
	}
	runtime.KeepAlive(rows)
}

func TestASplitEventIsToldOf(t *testing.T) {
	t.Parallel()
	s := newSite(t, stationOf(t, 2, func(int) string { return `"eventID":"H1","parentEventID":"S1"` }), Options{})
	deleted := s.post("/api/delete", `{"filter":{"id_to":"r0001"}}`).Get("root").Str
	s.post("/api/update", `{"filter":{"event":"H1"},"set":{"parentEventID":"S2"}}`)
	want(t, s.post("/api/revert", `{"root":"`+deleted+`"}`), "unjudged.0.[kind,names]", `["split_event",["H1"]]`)
	s.do(http.StatusServiceUnavailable, "GET", "/api/query?event=S2", "")
	want(t, s.get("/api/query?event=H1"), "count", "2", "unjudged.0.names", `["H1"]`)
	want(t, s.get("/api/flaws"), "flaws.#.kind", `["event","event"]`, "flaws.#.value", `["S1","S2"]`)
}
