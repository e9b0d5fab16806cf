package api

import (
	"fmt"
	"strings"
	"testing"
)

func TestConflicts_choicesCountAPositionOnce(t *testing.T) {
	t.Parallel()
	s := newSite(t, newStation(t, 2), Options{})
	base := s.get("/api/status").Get("root").Str
	for _, n := range []int{11, 12} {
		s.post("/api/commit", fmt.Sprintf(`{"parent":%q,"edits":[
			{"op":"patch","id":"r0000","set":{"decimalLatitude":%[2]d,"decimalLongitude":%[2]d,"sex":"%[2]d"}},
			{"op":"patch","id":"r0001","set":{"decimalLongitude":%[2]d}}]}`, base, n))
	}
	want(t, s.get("/api/conflicts"), "count", "4")
	want(t, s.get("/api/conflicts?choices=true&skip=1"), "conflicts.#.id", `["r0000","r0001"]`, "count", "3")
}

func TestPages(t *testing.T) {
	t.Parallel()
	s := newSite(t, newStation(t, 5), Options{})
	base := s.get("/api/status").Get("root").Str
	for _, n := range []int{-1, -2} {
		var edits []string
		for i := range 4 {
			edits = append(edits, fmt.Sprintf(`{"op":"patch","id":"r%04d","set":{"individualCount":%d}}`, i, n))
		}
		s.post("/api/commit", `{"parent":"`+base+`","edits":[`+strings.Join(edits, ",")+`]}`)
	}
	for list, path := range map[string]string{"conflicts": "conflicts?", "flaws": "flaws?", "changes": "diff?from=" + base + "&"} {
		t.Run(list, func(t *testing.T) {
			want(t, s.get("/api/"+path+"skip=1&limit=2"), list+".#.id", `["r0001","r0002"]`, "count", "4")
			want(t, s.get("/api/"+path+"skip=9"), list, `[]`, "count", "4")
			s.do(400, "GET", "/api/"+path+"skip=-1", "")
		})
	}
	t.Run("pending", func(t *testing.T) {
		want(t, s.get("/api/pending?after=r0000&limit=2"), "pending.#.id", `["r0001","r0002"]`, "count", "3")
	})
	t.Run("sorted", func(t *testing.T) {
		const path = "/api/query?sort=-scientificName&limit=2"
		page := s.get(path)
		for _, ids := range []string{`["r0001","r0003"]`, `["r0000","r0002"]`} {
			want(t, page, "records.#.occurrenceID", ids)
			page = s.get(path + "&root=" + page.Get("root").Str + "&after=" + page.Get("next").Str)
		}
		want(t, page, "records.#.occurrenceID", `["r0004"]`, "next", "")
	})
}
