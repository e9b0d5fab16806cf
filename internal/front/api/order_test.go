package api

import (
	"fmt"
	"net/url"
	"strings"
	"testing"

	"tidewater"
)

func TestSortGoesByWhatFiltersCompare(t *testing.T) {
	s := newSite(t, newStation(t, 0), Options{})
	for id, fields := range map[string]string{
		"a": `"eventDate":"20191230","n":-1`, "b": `"eventDate":"2019-12-31","n":"2"`, "c": `"eventDate":2020,"n":1e1`,
		"d": `"eventDate":"2020-01-02T01:00+14:00","n":"Infinity"`, "e": `"eventDate":"2020-01-01T20:00Z","n":"NaN"`, "f": `"eventDate":"unknown"`,
	} {
		s.post("/api/commit", fmt.Sprintf(`{"edits":[{"op":"put","doc":{"occurrenceID":%q,%s}}]}`, id, fields))
	}
	want(t, s.get("/api/query?sort=eventDate&limit=9"), "records.#.occurrenceID", `["a","b","c","d","e","f"]`)
	want(t, s.get("/api/query?sort=-eventDate&limit=1"), "records.#.occurrenceID", `["e"]`)
	want(t, s.get("/api/query?sort=n&limit=9"), "records.#.occurrenceID", `["a","b","c","d","e","f"]`)
}

func TestSortByDepthGoesByWhicheverFieldARecordHas(t *testing.T) {
	s := newSite(t, newStation(t, 0), Options{})
	for id, fields := range map[string]string{
		"a": `"maximumDepthInMeters":"9.2"`, "b": `"depth":2`, "c": `"minimumDepthInMeters":4,"maximumDepthInMeters":30`,
		"d": `"minimumDepthInMeters":5,"maximumDepthInMeters":4`, "e": `"depth":"deep"`, "f": `"minimumDepthInMeters":12,"depth":1`,
	} {
		s.post("/api/commit", fmt.Sprintf(`{"edits":[{"op":"put","doc":{"occurrenceID":%q,%s}}]}`, id, fields))
	}
	first := s.get("/api/query?sort=_depth&limit=2")
	want(t, first, "records.#.occurrenceID", `["b","d"]`)
	rest := fmt.Sprintf("/api/query?sort=_depth&limit=9&root=%s&after=%s", first.Get("root").Str, first.Get("next").Str)
	want(t, s.get(rest), "records.#.occurrenceID", `["c","a","f","e"]`)
	want(t, s.get("/api/query?sort=-_depth&limit=9"), "records.#.occurrenceID", `["f","a","c","d","b","e"]`)
	s.do(400, "GET", "/api/query?sort=_depth&limit=9&fields=depth", "")
}

func TestSortByAMeasurement(t *testing.T) {
	s := newSite(t, newStation(t, 0), Options{})
	put := func(id, unit string, values ...int) {
		var rows []string
		for _, value := range values {
			rows = append(rows, fmt.Sprintf(`{"measurementType":"length","measurementValue":%d,"measurementUnit":%q}`, value, unit))
		}
		s.post("/api/commit", fmt.Sprintf(`{"edits":[{"op":"put","doc":{"occurrenceID":%q,"measurements":[%s]}}]}`, id, strings.Join(rows, ",")))
	}
	put("a", "cm")
	put("b", "cm", 20)
	put("c", "cm", 9, 100)
	put("d", "cm", 90)
	want(t, s.get("/api/query?sort=measurement:length&limit=9"), "records.#.occurrenceID", `["c","b","d","a"]`)
	const longest = "/api/query?sort=-measurement:length&limit=2&fields=measurement:length"
	first := s.get(longest)
	want(t, first, "records", `[{"measurement:length":[9,100]},{"measurement:length":90}]`)
	want(t, s.get(longest+"&root="+first.Get("root").Str+"&after="+first.Get("next").Str), "records", `[{"measurement:length":20},{}]`)
	put("e", "mm", 120)
	s.do(400, "GET", longest, "")
	want(t, s.get(longest+"&where=measurementUnit:length%3Dmm"), "records", `[{"measurement:length":120}]`)
}

func TestABodyThatNamesAMemberTwiceIsRefused(t *testing.T) {
	s := newSite(t, newStation(t, 0), Options{})
	const edits = `[{"op":"put","doc":{"occurrenceID":"a"}}]`
	s.do(400, "POST", "/api/commit", `{"edits":`+edits+`,"Edits":`+edits+`}`)
	s.do(400, "POST", "/api/keep", `{"bbox":"0,0,1,1","bbox":"2,2,3,3"}`)
	s.do(400, "POST", "/api/sync", `{"filter":{"species":["a"],"species":["b"]}}`)
	want(t, s.get("/api/query"), "count", "0")
}

func TestAFeatureLinksToItself(t *testing.T) {
	s := newSite(t, newStation(t, 0), Options{})
	s.post("/api/commit", `{"edits":[{"op":"put","doc":{"occurrenceID":"a//b"}},{"op":"put","doc":{"occurrenceID":"a/b"}}]}`)
	self := s.get(collectionPath + "/items/" + url.PathEscape("a//b")).Get("links.0.href").String()
	want(t, s.get(strings.TrimPrefix(self, s.URL)), "id", `"a//b"`)
}

func TestEveryAnswerFromAnOldHeadSaysThatItIsStale(t *testing.T) {
	station := newStation(t, 1)
	addr := servePeer(t, station)
	token, err := station.Invite(t.Context(), "boat")
	must(t, err)
	boat, err := tidewater.Join(t.Context(), t.TempDir(), token, addr, tidewater.Options{})
	must(t, err)
	t.Cleanup(func() { boat.Close() })
	s := newSite(t, boat, Options{})
	root := s.get("/api/status").Get("root").String()
	for _, path := range []string{"/api/query", "/api/flaws", "/api/credits", "/api/conflicts?partial=true", "/api/log?partial=true",
		"/api/history?partial=true&id=r0000", "/api/diff?partial=true&from=" + root} {
		if answer := s.get(path); !answer.Get("stale").Exists() {
			t.Errorf("%s of a boat that isn't following the stations: %s", path, answer)
		}
	}
}

func TestSortRefusesAQuantityInSeveralUnits(t *testing.T) {
	s := newSite(t, stationOf(t, 3, func(i int) string {
		return []string{`"organismQuantity":300,"organismQuantityType":"g"`, `"organismQuantity":"many","organismQuantityType":"words"`,
			`"organismQuantity":5,"organismQuantityType":"kg"`}[i]
	}), Options{})
	const sorted = "/api/query?sort=organismQuantity&limit=9&fields=organismQuantity"
	s.do(400, "GET", sorted, "")
	want(t, s.get(sorted+"&id_to=r0002"), "records", `[{"organismQuantity":300},{"organismQuantity":"many"}]`)
}
