package api

import (
	"strings"
	"testing"
)

// Two edits move a record from 50, 0. The second is the one that is shown.
func TestResolvePosition(t *testing.T) {
	t.Parallel()
	const (
		latitude  = `"field":"decimalLatitude","value":`
		longitude = `"field":"decimalLongitude","value":`
	)
	at := func(lat, lon string) string { return `{"decimalLatitude":` + lat + `,"decimalLongitude":` + lon + `}` }
	for name, c := range map[string]struct {
		first, second string
		accepted      []string
		refused       string
		position      string
	}{
		"one_brings_the_other":     {at("51", "1"), at("52", "2"), []string{latitude + "51"}, longitude + "2", at("51", "1")},
		"the_other_may_agree":      {at("51", "1"), at("52", "2"), []string{longitude + "1", latitude + "51"}, "", at("51", "1")},
		"a_new_one_needs_both":     {at("51", "1"), at("52", "2"), nil, latitude + "53", at("52", "2")},
		"both_at_once":             {at("51", "1"), at("52", "2"), []string{`"position":` + at("53", "3")}, `"position":` + at("54", "4"), at("53", "3")},
		"after_a_choice_is_undone": {at("51", "1"), at("52", "2"), []string{longitude + "2"}, "", at("52", "2")},
		"half_of_a_side_undone":    {`{"decimalLatitude":51}`, at("52", "2"), []string{latitude + "51"}, "", at("51", "0")},
		"half_a_position":          {at("51", "1"), at("52", "2"), nil, `"position":{"decimalLatitude":53}`, at("52", "2")},
		"a_side_wrote_only_one":    {`{"decimalLatitude":51}`, at("52", "2"), []string{latitude + "51"}, "", at("51", "0")},
		"both_sides_wrote_one":     {`{"decimalLatitude":51}`, `{"decimalLatitude":52}`, []string{latitude + "51"}, "", at("51", "0")},
		"a_side_has_no_position":   {at("null", "null"), at("52", "2"), []string{latitude + "null"}, "", `{}`},
		"the_latitude_is_the_same": {at("51", "1"), at("51", "2"), []string{longitude + "1"}, "", at("51", "1")},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, newStation(t, 1), Options{})
			base := s.get("/api/status").Get("root").Str
			for _, set := range []string{c.first, c.second} {
				s.post("/api/commit", `{"parent":"`+base+`","edits":[{"op":"patch","id":"r0000","set":`+set+`}]}`)
			}
			want(t, s.get("/api/record?id=r0000"), "conflicted", "true")
			want(t, s.get("/api/conflicts?id=r0000"), "conflicts.0.values.#.position|#", "2")
			if strings.HasSuffix(name, "_undone") { // both sides then have the revert's dot
				resolved := s.post("/api/resolve", `{"id":"r0000","position":`+at("9", "9")+`}`)
				s.post("/api/revert", `{"root":`+resolved.Get("root").Raw+`}`)
				s.get("/api/conflicts")
			}
			for _, choice := range c.accepted {
				s.post("/api/resolve", `{"id":"r0000",`+choice+`}`)
				want(t, s.get("/api/conflicts"), "count", "0")
			}
			if c.refused != "" {
				s.do(400, "POST", "/api/resolve", `{"id":"r0000",`+c.refused+`}`)
			}
			want(t, s.get("/api/query?fields=decimalLatitude,decimalLongitude"), "records.0", c.position)
		})
	}
}

func TestCommitsOfOneCoordinateEachAreAConflict(t *testing.T) {
	s := newSite(t, newStation(t, 1), Options{})
	base := s.get("/api/status").Get("root").Str
	for _, set := range []string{`{"decimalLatitude":51}`, `{"decimalLongitude":1}`} {
		s.post("/api/commit", `{"parent":"`+base+`","edits":[{"op":"patch","id":"r0000","set":`+set+`}]}`)
	}
	if s.get("/api/record?id=r0000").Get("doc.[decimalLatitude,decimalLongitude]").Raw == "[51,1]" {
		t.Error("the record is at 51, 1, which nobody reported")
	}
	want(t, s.get("/api/conflicts"), "count", "2")
}
