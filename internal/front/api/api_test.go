package api

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"tidewater"
	"tidewater/internal/model/tally"
)

func TestDocumentListsTheRoutesAndTheirParameters(t *testing.T) {
	doc, err := served()
	must(t, err)
	must(t, doc.Validate(t.Context()))
	var documented, routed []string
	for path, item := range doc.Paths.Map() {
		for method, operation := range item.Operations() {
			var names []string
			for _, p := range slices.Concat(item.Parameters, operation.Parameters) {
				if p.Value.In == "query" {
					names = append(names, p.Value.Name)
				}
			}
			documented = append(documented, fmt.Sprint(method, " ", path, slices.Compact(slices.Sorted(slices.Values(names)))))
		}
	}
	for _, r := range new(server).routes() {
		pattern := strings.NewReplacer("/{$}", "", "...", "").Replace(r.pattern)
		routed = append(routed, fmt.Sprint(pattern, slices.Sorted(slices.Values(append(r.params, "timeout")))))
	}
	slices.Sort(documented)
	if slices.Sort(routed); !slices.Equal(documented, slices.Compact(routed)) {
		t.Errorf("documented:\n%s\nrouted:\n%s", strings.Join(documented, "\n"), strings.Join(routed, "\n"))
	}
}

// TestAVoyage uses every documented operation, on a boat with a real station.
func TestAVoyage(t *testing.T) {
	t.Parallel()
	station := newStation(t, 100)
	shore, boat := newSite(t, station, Options{}), newSite(t, newBoat(t, station), Options{})

	if size := boat.get("/api/measure?bbox=0,49,0.1,51"); size.Get("records").Int() < 11 || size.Get("bytes").Int() == 0 {
		t.Errorf("measured %s", size.Raw)
	}
	synced := boat.get("/api/status").Get("synced").Time().Format(`"` + time.RFC3339Nano + `"`)
	want(t, boat.post("/api/keep", `{"bbox":"0,49,0.1,51"}`), "records", "11", "stale.synced", synced)
	want(t, boat.get("/api/query?limit=1"), "stale.synced", synced)
	want(t, shore.get("/api/query?limit=1"), "stale", "")
	boat.post("/api/commit", `{"message":"recount","edits":[
		{"op":"patch","id":"r0001","set":{"individualCount":9007199254740993}},
		{"op":"put","doc":{"occurrenceID":"new/1","note":"<&>","weight":1.50}}]}`)
	want(t, boat.get("/api/record?id=new/1"), "doc.note", `"<&>"`, "doc.weight", "1.50")
	want(t, boat.get("/api/status"), "pending", "1", "pending_edits", "2", "kept.0.bbox", `"0,49,0.1,51"`)
	shore.do(200, "POST", "/api/commit", `{"op":"patch","id":"r0001","set":{"individualCount":3}}`, "Content-Type", ndjsonType)
	shore.do(400, "POST", "/api/sync", `{"recompute":true}`)
	shore.post("/api/sync", "{}")
	want(t, boat.post("/api/sync", "{}"), "settled", "true", "conflicts", "1")
	for _, bad := range []string{`{"bbox":"north"}`, `{"bbox":""}`, `{"box":"0,0,1,1"}`, `"0,0,1,1"`} {
		boat.do(400, "POST", "/api/sync", `{"filter":`+bad+`}`)
	}
	want(t, boat.post("/api/sync", `{"filter":{"bbox":"0,49,1,51"},"no_wait":true}`), "handed_over", "true", "settled", "true")

	want(t, boat.get("/api/conflicts"), "count", "1", "conflicts.0.id", `"r0001"`, "conflicts.0.values.#", "2")
	want(t, boat.get("/api/conflicts?id=r0001"), "conflicts.0.before", "1", "conflicts.0.values.#(yours==true).value", "9007199254740993")
	want(t, boat.get("/api/conflicts?id=r0002"), "count", "0")
	boat.post("/api/resolve", `{"id":"r0001","field":"individualCount","value":9007199254740993}`)
	want(t, boat.get("/api/conflicts?limit=1"), "count", "0", "conflicts", "[]")
	want(t, boat.get("/api/history?id=r0001"), "changes.#", "4", `changes.#(message=="recount").edit.op`, `"patch"`)
	want(t, boat.get("/api/query?species=Molva+molva&to=2020-05-03&bbox=0,49,0.1,51&fields=individualCount"),
		"count", "1", "records.0.individualCount", "9007199254740993", "records.0.eventDate", "")
	want(t, boat.get("/api/map?id_to=r0002"), "count", "3", "placed", "2", "extent", "[0,50,0.01,50]", "points.#", "2")
	want(t, boat.get("/api/checklist?id_to=r0003"), "unnamed", "1",
		"checklist", `[{"scientificName":"Gadus morhua","records":2},{"scientificName":"Molva molva","records":1}]`)
	want(t, boat.get("/api/pending?species=Molva+molva"), "count", "1", "pending.0.op", `"patch"`, "pending.0.yours", "true")
	rescued, _ := boat.do(http.StatusOK, "POST", "/api/commit", boat.get("/api/pending/edits").Raw, "Content-Type", ndjsonType)
	want(t, rescued, "edits", "0", "skipped", "1")
	want(t, boat.get("/api/log?limit=1"), "commits.#", "1", "commits.0.yours", "true", "unseen", "")

	settled := boat.post("/api/sync", "{}").Get("root")
	boat.post("/api/tag", `{"name":"paper","share":true}`)
	want(t, shore.get("/api/status"), "shared_tags.paper", settled.Raw)
	var deletes []string
	for i := range 10 {
		deletes = append(deletes, fmt.Sprintf(`{"op":"delete","id":"r005%d"}`, i))
	}
	edits := `"edits":[` + strings.Join(deletes, ",") + `]}`
	refusal, _ := boat.do(409, "POST", "/api/commit", `{"ask":true,`+edits)
	want(t, refusal, "code", `"confirm"`, "description", `"this deletes 10 records that other members have written"`)
	deleted := boat.post("/api/commit", `{`+edits).Get("root")
	want(t, boat.get("/api/diff?from=paper&limit=1"), "count", "10", "changes.#", "1", "changes.0.after", "null")
	want(t, boat.post("/api/revert", `{"ask":true,"root":`+deleted.Raw+`}`), "edits", "10", "left_alone", "[]")
	want(t, boat.get("/api/diff?from=paper"), "count", "0")
	want(t, boat.post("/api/update", `{"filter":{"id_to":"r0002"},"unset":["sex"],"dry_run":true}`), "changed", "0")
	want(t, boat.post("/api/delete", `{"filter":{"id_to":"r0002"},"dry_run":true}`), "changed", "3")
	boat.do(200, "GET", syncFilePath, "")
	boat.do(200, "POST", syncFilePath, handOverFile(t, station), "Content-Type", fileType)

	const secret = "0123456789abcdef"
	operator := newSite(t, station, Options{Token: secret})
	for _, call := range [][2]string{{"/api/invite", `{"role":"boat","name":"Skua"}`}, {"/api/revoke", `{"member":"Skua"}`}} {
		shore.do(403, "POST", call[0], call[1])
		operator.do(200, "POST", call[0], call[1], "Authorization", "Bearer "+secret)
	}
	want(t, boat.get("/api/members"), "members.#", "2", "members.#(yours==true).role", `"boat"`)

	importFile := func(status int, params string) gjson.Result {
		answer, _ := boat.do(status, "POST", "/api/import?name=log.csv&"+params, "species,count\nAbra,-3\n", "Content-Type", fileType)
		return answer
	}
	want(t, importFile(400, "dry_run=true"), "suggested_map", `{"count":"individualCount","species":"scientificName"}`)
	want(t, importFile(200, "dry_run=true&map=species=scientificName"), "new", "1", "summary.sample.0.scientificName", `"Abra"`)
	ticket := boat.post("/api/import/ticket", "").Get("ticket").Str
	want(t, importFile(200, "map=species=scientificName&map=count=individualCount&licence=CC0&ticket="+ticket), "new", "1")
	want(t, boat.post("/api/import/outcome", `{"ticket":"`+ticket+`"}`), "imported", "true", "records", "1")
	spelt, _ := boat.do(200, "POST", "/api/import?name=a.csv&dry_run=true&decimal=comma&date_format=MDY&positions=gps",
		"occurrenceID;eventDate;individualCount;decimalLatitude\nx;03/04/2020;1.200;0030\n", "Content-Type", fileType)
	want(t, spelt, "summary.sample.0.[eventDate,individualCount,decimalLatitude]", `["2020-03-04",1200,0.5]`)
	want(t, boat.get("/api/credits"), "datasets", `[{"licence":"CC0","records":1}]`)
	want(t, boat.get("/api/flaws"), "count", "1", "flaws.0.kind", `"count"`)
	want(t, boat.post("/api/check", `{"edits":[{"op":"put","doc":{"eventDate":"2025-02-30"}}]}`), "flaws.#.field", `["eventDate"]`)
	want(t, boat.get("/api/query?sort=-decimalLongitude&limit=2&absences=exclude"), "records.#.occurrenceID", `["r0099","r0098"]`)
	want(t, boat.get("/api/query?sort=individualCount&limit=1"), "records.0.individualCount", "-3")
	want(t, boat.get("/api/query?absences=only"), "count", "0")
	boat.do(415, "POST", "/api/commit", "{}", "Content-Type", fileType)
	want(t, boat.post("/api/release", `{"bbox":"0,49,0.1,51"}`), "released", "1")
	want(t, boat.get(collectionPath+"/items/new%2F1"), "id", `"new/1"`, "geometry", "null")
	for _, path := range []string{"/api/openapi.json", "/ogc", "/ogc/api", "/ogc/api.html", "/ogc/conformance", "/ogc/collections",
		collectionPath, collectionPath + "/schema", collectionPath + "/items",
		unplacedPath, unplacedPath + "/schema", unplacedPath + "/items", unplacedPath + "/items/new%2F1"} {
		boat.get(path)
	}
	for _, path := range []string{"query?", "query?sort=eventDate&limit=1&", "checklist?", "map?", "summary?by=year&"} {
		want(t, boat.get("/api/"+path+"taxon=Lota"), "unclassified", "true")
		boat.do(http.StatusBadRequest, "GET", "/api/"+path+"taxon=Lotidae", "")
		want(t, boat.get("/api/"+path+"taxon=Lotidae&stated_only=true"), "unclassified", "")
	}
	boat.do(http.StatusBadRequest, "GET", collectionPath+"/items?taxon=Lotidae", "")
	want(t, boat.get(collectionPath+"/items?taxon=Lotidae&stated_only=true"), "features.#", "0")
	taxa := "taxonID,parentNameUsageID,scientificName\n1,,Lotidae\n2,1,Molva\n"
	classified, _ := boat.do(http.StatusOK, "POST", "/api/taxa/import?name=taxa.csv", taxa, "Content-Type", fileType)
	want(t, classified, "taxa", "2")
	want(t, boat.get("/api/summary?by=scientificName,month&taxon=Lotidae&id_to=r0003"), "count", "1",
		"groups", `[{"scientificName":"Molva molva","month":"2020-05","records":1}]`)
	want(t, boat.get("/api/summary?by=year&dataset=a&dataset=b&event=c"), "count", "0", "groups", "[]")

	rules := `{"text":"values: {sex: [male]}"}`
	shore.do(403, "POST", "/api/rules", rules)
	operator.do(400, "POST", "/api/rules", `{"text":"value: {}"}`, "Authorization", "Bearer "+secret)
	operator.do(200, "POST", "/api/rules", rules, "Authorization", "Bearer "+secret)
	boat.post("/api/sync", "{}")
	want(t, boat.get("/api/rules"), "serial", "1", "text", `"values: {sex: [male]}"`)
	breach := `{"edits":[{"op":"put","doc":{"occurrenceID":"z","sex":"M"}}]}`
	want(t, boat.post("/api/check", breach), "flaws.#.kind", `["rule"]`)
	want(t, boat.post("/api/commit", breach), "breaches.count", "1", "breaches.first.0.field", `"sex"`)
	want(t, boat.get("/api/flaws?id_from=z"), "flaws.#.kind", `["rule"]`)
	want(t, boat.get("/api/publications"), "publications", "[]")

	since, me := boat.get("/api/changes").Get("root").Str, boat.get("/api/status").Get("peer").Str
	want(t, boat.get("/api/review?since="+since), "hand_ins.#.added", "[1]", "hand_ins.0.breaches.first.0.id", `"z"`)
	want(t, boat.get("/api/log?author="+me+"&since="+since), "commits.#", "1")
	want(t, boat.get("/api/changes?wait=10ms&since="+since), "changes", "[]", "root", `"`+since+`"`)
	boat.post("/api/sync", "{}")
	want(t, boat.get("/api/changes?wait=30s&missing=eventDate&since="+since), "changes.#.id", `["z"]`)
	want(t, boat.get("/api/summary?sum=n,measurement:x&id_from=z"), "groups.0.sum", `{"n":null,"measurement:x":null}`, "unjudged.#.kind", `["no_values","no_values"]`)
	want(t, boat.post("/api/revert", `{"author":"`+me+`","since":"`+since+`"}`), "commits", "1", "edits", "1")

	doc, _ := served()
	for _, item := range doc.Paths.Map() {
		for _, operation := range item.Operations() {
			if !boat.succeeded[operation.OperationID] && !operator.succeeded[operation.OperationID] {
				t.Errorf("%s was never used", operation.OperationID)
			}
		}
	}
}

func TestOneClientsListOfConflictsShowsNothingToAnother(t *testing.T) {
	s := newSite(t, newStation(t, 2), Options{})
	base := s.get("/api/status").Get("root").String()
	set := func(n string) {
		s.post("/api/commit", `{"parent":"`+base+`","edits":[{"op":"patch","id":"r0001","set":{"n":`+n+`}}]}`)
	}
	set("1")
	set("2")
	s.get("/api/conflicts?limit=1")
	set("3")
	s.do(400, "POST", "/api/resolve", `{"id":"r0001","field":"n","value":1}`)
	root := s.get("/api/conflicts").Get("conflicts.0.root").String()
	s.do(400, "POST", "/api/resolve", `{"id":"r0001","field":"n","value":1}`)
	s.post("/api/resolve", `{"id":"r0001","field":"n","value":1,"root":"`+root+`"}`)
	want(t, s.get("/api/conflicts"), "count", "0")
}

func TestQueries(t *testing.T) {
	t.Parallel()
	s := newSite(t, newStation(t, tally.MaxPoints+1), Options{})
	for _, format := range []string{"ndjson", "csv", "geojson", "geoparquet", "dwca", "table"} {
		body, r := s.do(200, "GET", "/api/query?id_to=r0005&format="+format, "")
		if r.Header.Get("Tidewater-Records") != "5" || r.ContentLength != int64(len(body.Raw)) || len(body.Raw) < 200 {
			t.Errorf("%s: %d bytes, with %v", format, len(body.Raw), r.Header)
		}
	}
	first := s.get("/api/query?id_to=r0003&limit=2")
	want(t, s.get("/api/query?id_to=r0003&limit=2&root="+first.Get("root").Str+"&after="+first.Get("next").Str),
		"records.#.occurrenceID", `["r0002"]`, "next", "")
	want(t, s.get("/api/query?where=decimalLongitude>=0.1&where=decimalLongitude%3C0.2&where=scientificName!=Molva+molva"), "count", "5")
	want(t, s.get("/api/query?id_to=r0005&taxon=molva&taxon=Abra"), "count", "2")
	want(t, s.get("/api/map?cell=10"), "points", "[]", "cells", "[[0,50,1000],[10,50,1000],[20,50,1]]", "species", `["Gadus morhua","Molva molva"]`)

	for _, path := range []string{"query?specie=Cod", "query?limit=0", "query?bbox=1,2,3", "query?format=xls", "query?after=x",
		"query?timeout=soon", "query?species=a;b", "map?cell=NaN", "record",
		"query?bbox=", "query?bbox", "map?wkt=", "measure?from=", "query?id_to=", "query?root=", "query?fields=,", "query?from=2019&from=2020",
		"query?from=2021&to=2020", "measure?from=2021&to=2020", "query?where=individualCount==1", "query?where=individualCount>many"} {
		s.do(400, "GET", "/api/"+path, "")
	}
	s.do(404, "GET", "/api/record?id=nobody", "")
	for _, c := range [][2]string{
		{"commit", `{"edits":[{"op":"put","doc":{"occurrenceID":"x"}},{"op":"delete","id":"nobody"}]}`},
		{"commit", `{"edits":[{"op":"put","doc":{"occurrenceID":"x"}}]} {}`},
		{"commit", `{}`}, {"keep", ``}, {"keep", `{"box":"0,0,1,1"}`}, {"release", `null`},
		{"keep", `{"bbox":""}`}, {"keep", `{"bbox":null}`}, {"keep", `{"species":[ ]}`}, {"keep", `{"from":"2021","to":"2020"}`},
		{"resolve", `{"id":"r0001","field":"sex"}`},
	} {
		s.do(400, "POST", "/api/"+c[0], c[1])
	}
	want(t, s.get("/api/status"), "root", first.Get("root").Raw, "kept", "[]")
}

func TestDensityStaysSmallAndCountsEveryRecord(t *testing.T) {
	const side = 100
	var records strings.Builder
	for i := range side * side {
		fmt.Fprintf(&records, `{"occurrenceID":"%d","decimalLongitude":%d,"decimalLatitude":%d}`+"\n", i, i%side-50, i/side-50)
	}
	station := newStation(t, 1)
	_, err := station.Import(t.Context(), strings.NewReader(records.String()), tidewater.ImportOptions{})
	must(t, err)
	o, err := newBoat(t, station).Overview(t.Context(), tidewater.OverviewQuery{Filter: tidewater.Filter{IDTo: "a"}, Cell: 0.01})
	must(t, err)
	total := 0.0
	for _, c := range o.Cells {
		total += c[2]
	}
	if len(o.Cells) > tally.MaxCells || total != side*side || o.Cells[0][0] > -50 || o.Cells[0][0]+o.Cell <= -50 {
		t.Errorf("%d cells of %v°, from %v, hold %v records", len(o.Cells), o.Cell, o.Cells[0], total)
	}
}

// lateFailure is a peer whose reads fail after they have written all but the end.
type lateFailure struct{ tidewater.DB }

func (db lateFailure) Query(ctx context.Context, q tidewater.Query, w io.Writer) (tidewater.QueryResult, error) {
	res, err := db.DB.Query(ctx, q, w)
	return res, errors.Join(err, tidewater.ErrUnreachable)
}

func (db lateFailure) Summary(ctx context.Context, q tidewater.SummaryQuery, w io.Writer) (tidewater.QueryResult, error) {
	res, err := db.DB.Summary(ctx, q, w)
	return res, errors.Join(err, tidewater.ErrUnreachable)
}

func (db lateFailure) Overview(ctx context.Context, q tidewater.OverviewQuery) (tidewater.Overview, error) {
	res, err := db.DB.Overview(ctx, q)
	return res, errors.Join(err, tidewater.ErrUnreachable)
}

func (db lateFailure) ExplainConflicts(_ context.Context, _ tidewater.ConflictQuery, w io.Writer) error {
	fmt.Fprintln(w, `{"id":"r0001"}`)
	return tidewater.ErrUnreachable
}

func TestAFailureNeverLooksLikeAnAnswer(t *testing.T) {
	t.Parallel()
	station := newStation(t, 1000)
	s := newSite(t, lateFailure{station}, Options{})
	for _, path := range []string{"/api/query", "/api/query?format=ndjson", "/api/query?format=csv", "/api/map", "/api/checklist",
		"/api/summary?by=year", "/api/conflicts", collectionPath + "/items"} {
		if body, r := s.do(503, "GET", path, ""); strings.Contains(body.Raw, "r0001") || r.Header.Get("Tidewater-Root") != "" {
			t.Errorf("%s: %v %s", path, r.Header, body.Raw)
		}
	}

	// The same with a real outage: the boat holds the west of the area, and the station has gone.
	boat := newSite(t, newBoat(t, station), Options{})
	boat.post("/api/keep", `{"bbox":"0,49,1,51"}`)
	must(t, station.Close())
	for _, path := range []string{"/api/log?", "/api/history?id=r0001&", "/api/members?"} {
		boat.do(503, "GET", path, "")
		if answer := boat.get(path + "partial=true"); !strings.HasPrefix(answer.Get("unseen").Str, "No station is in reach") {
			t.Errorf("at sea, %s gave %s", path, answer.Raw)
		}
	}
	want(t, boat.get("/api/query?bbox=0,49,0.5,51"), "count", "51")
	want(t, boat.get(collectionPath+"/items?wkt=POLYGON((0+49,1+49,1+51,0+51,0+49))&bbox=-180,-90,180,90"), "numberReturned", "101")
	boat.do(503, "GET", "/api/query?bbox=0,49,10,51&format=csv&timeout=200ms", "")
	boat.do(503, "POST", "/api/sync?timeout=200ms", "")
}

// A client can tell a cut connection from the end only by the length, and this
// answer is too long for net/http to have worked that out itself.
func TestAnswersStateTheirLength(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(Handler(newStation(t, 200), Options{}))
	defer server.Close()
	r, err := http.Get(server.URL + "/api/query?format=csv")
	must(t, err)
	defer r.Body.Close()
	if n, err := io.Copy(io.Discard, r.Body); err != nil || n < 10000 || n != r.ContentLength {
		t.Errorf("%d bytes, stated as %d: %v", n, r.ContentLength, err)
	}
}
