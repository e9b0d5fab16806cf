package api

import (
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"tidewater"
)

func TestCorrections(t *testing.T) {
	s := newSite(t, newStation(t, 10), Options{})
	const first = `"filter":{"id_to":"r0004"}`
	preview := s.post("/api/update", `{`+first+`,"set":{"sex":"male"},"dry_run":true}`)
	want(t, preview, "records", "4", "sample.3.after.sex", `"male"`)
	diff := "/api/diff?from=" + preview.Get("root").Str
	want(t, s.get(diff), "count", "0")
	for _, body := range []string{`{}`, `{"filter":{}}`, `{"filter":{"from":"2020","species":[]}}`, `{` + first + `,"set":{"n":1}}`} {
		s.do(400, "POST", "/api/delete", body)
	}
	want(t, s.post("/api/update", `{`+first+`,"set":{"sex":"male"}}`), "changed", "4")
	want(t, s.post("/api/delete", `{"filter":{"id_from":"r0009"}}`), "records", "1")
	want(t, s.get(diff+"&stat=true"), "removed", "1", "changed", "4", "fields", `{"sex":4}`)
	want(t, s.get(diff+"&date_from=2020-05-04"), "changes.#.id", `["r0003","r0009"]`)
}

func TestCorrectionsThatAreSentAtOnceMakeOneCommit(t *testing.T) {
	s := newSite(t, newStation(t, 10), Options{})
	for _, c := range []struct{ path, members string }{{"update", `"set":{"sex":"male"},`}, {"delete", ""}} {
		body := `{` + c.members + `"filter":{"id_to":"r0004"},"at_least":4,"parent":` + s.get("/api/status").Get("root").Raw + `}`
		statuses := make([]int, 4)
		var sent sync.WaitGroup
		for i := range statuses {
			sent.Go(func() {
				if answer, err := http.Post(s.URL+"/api/"+c.path, "application/json", strings.NewReader(body)); err == nil {
					statuses[i] = answer.StatusCode
					answer.Body.Close()
				}
			})
		}
		sent.Wait()
		if slices.Sort(statuses); !slices.Equal(statuses, []int{200, 409, 409, 409}) {
			t.Errorf("%s is answered with %v", c.path, statuses)
		}
	}
}

func TestASlipInABodyChangesNothing(t *testing.T) {
	s := newSite(t, newStation(t, 10), Options{})
	root := s.get("/api/status").Get("root").Raw
	const first = `"filter":{"id_to":"r0004"}`
	for _, c := range []struct{ path, members, complaint string }{
		{"delete", first + `,"parent":""`, "parent is empty"},
		{"delete", first + `,"Parent":null`, "Parent is empty"},
		{"update", first + `,"set":{"n":1},"parent":""`, "parent is empty"},
		{"commit", `"edits":[{"op":"delete","id":"r0001"}],"parent":""`, "parent is empty"},
		{"resolve", `"id":"r0001","field":"n","value":1,"root":""`, "root is empty"},
		{"tag", `"name":"season","root":""`, "root is empty"},
		{"update", first + `,"set":{"sex":"female","sex":"male"}`, `"sex" twice`},
	} {
		if answer, _ := s.do(400, "POST", "/api/"+c.path, "{"+c.members+"}"); !strings.Contains(answer.Get("description").Str, c.complaint) {
			t.Errorf("%s of %s says %s", c.path, c.members, answer)
		}
	}
	want(t, s.get("/api/status"), "root", root)
	want(t, s.post("/api/update", `{`+first+`,"set":{"ph":7,"pH":8,"root":""}}`), "changed", "4")
}

func TestSyncFile(t *testing.T) {
	station := newStation(t, 1)
	boat := newBoat(t, station)
	ashore, aboard := newSite(t, station, Options{}), newSite(t, boat, Options{})
	aboard.post("/api/commit", `{"edits":[{"op":"put","doc":{"occurrenceID":"a","n":1}}]}`)
	if _, answer := aboard.do(200, "GET", syncFilePath, ""); answer.Header.Get("Tidewater-Commits") != "1" {
		t.Fatal(answer.Header)
	}
	file := handOverFile(t, boat)
	ashore.do(400, "POST", syncFilePath, file[:200], "Content-Type", fileType)
	ashore.do(200, "POST", syncFilePath, file, "Content-Type", fileType)
	want(t, ashore.get("/api/record?id=a"), "doc.n", "1")
}

func handOverFile(t *testing.T, p *tidewater.Peer) string {
	var file strings.Builder
	_, err := p.SyncToFile(t.Context(), &file)
	must(t, err)
	return file.String()
}
