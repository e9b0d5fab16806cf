package importer_test

import (
	"fmt"
	"strings"
	"testing"

	"tidewater/internal/base/op"
	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/importer"
)

func file(name string) options { return options{Table: importer.Table{File: importer.FileHash(name)}} }

// seals returns six rows, after replacing some texts by others. Each has its number in place of #.
func seals(id string, replaced ...string) (docs []string) {
	const fields = `"scientificName":"Phoca","eventDate":"2024-08-10","day":10,"locality":"Oban","recordedBy":"Munro",` +
		`"individualCount":#0,"gear":"boat","recordNumber":"#"`
	for n := range 6 {
		docs = append(docs, strings.ReplaceAll(Doc(id, strings.NewReplacer(replaced...).Replace(fields)), "#", fmt.Sprint(n+1)))
	}
	return docs
}

func TestSecondTable(t *testing.T) {
	const id, long, unique = "h-#", "https://example.org/seals/#th", "0b5e6a1c-7d0e-4c57-9d53-0d1f6f1a2b3#"
	elsewhere := []string{"Oban", "Mallaig", "Munro", "Ross", "#0", "#7"}
	alike, survey := []string{"#0", "20"}, []string{`"gear"`, `"datasetID"`}
	nextDay := []string{"08-10", "08-11", ":10", ":11"}
	stories := map[string]story{}
	for name, c := range map[string]struct {
		first, second []string
		file          string // of the second; the first is log
		replaces      string // if it is refused
	}{
		"elsewhere":           {seals(id), seals(id, elsewhere...), "other", `"individualCount", "recordedBy", "locality" in 6 of the 6`},
		"under_the_same_name": {seals(id), seals(id, elsewhere...), "log", `"locality"`},
		"from_a_pipe":         {seals(id), seals(id, elsewhere...), "", `"locality"`},
		"of_one_row":          {seals(id), seals(id, elsewhere...)[:1], "log", `"locality"`},
		"with_long_ids":       {seals(long), seals(long, elsewhere...), "log", `"locality"`},
		"of_the_same_survey":  {seals(id, survey...), seals(id, append(survey, elsewhere...)...), "other", `"locality"`},
		"in_unknown_columns":  {seals(id), seals(id, "boat", "drone", "#0", "#7"), "log", `"gear"`},
		"next_day":            {seals(id), seals(id, append(nextDay, "#0", "#7")...), "log", `"eventDate"`},
		"next_day_all_alike":  {seals(id, alike...), seals(id, append(nextDay, alike...)...), "other", `"eventDate"`},
		"next_day_of_one_row": {seals(id)[:1], seals(id, nextDay...)[:1], "other", `"eventDate"`},
		"placed_by_its_name":  {seals(id, "locality", "a"), seals(id, "locality", "a", "#0", "#7"), "other", `"individualCount"`},
		"only_its_counts":     {seals(id), seals(id, "#0", "#7"), "other", `"individualCount"`},
		"a_column_is_alike":   {seals(id), seals(id, nextDay...), "other", `"eventDate"`},
		"counts_mended":       {seals(id), seals(id, "#0", "#7"), "log", `"individualCount"`},
		"date_mended":         {seals(id), seals(id, nextDay...), "log", `"eventDate"`},
		"date_of_like_rows":   {seals(id, alike...), seals(id, append(nextDay, alike...)...), "Log - corrected (2)", `"eventDate"`},
		"of_one_data_set":     {seals(id, survey...), seals(id, append(survey, "#0", "#7")...), "log", `"individualCount" in most of the 6`},

		"half_the_counts_mended": {seals(id), append(seals(id)[3:], seals(id, "#0", "#7")[:3]...), "log", ""},
		"two_rows_mended_wholly": {seals(id), append(seals(id)[2:], seals(id, elsewhere...)[:2]...), "other", ""},
		"only_the_mended_row":    {seals(id), seals(id, "boat", "drone", "#0", "#7")[:1], "log", ""},
		"columns_filled_in":      {seals(id), seals(id, "#0", `#0,"sex":"f","a":1,"b":2`), "log", ""},
		"two_columns_of_a_track": {seals(id, "Oban", "Oban #a"), seals(id, "Oban", "Oban #a", "boat", "drone", "#0", "#7"), "log", `"gear"`},
		"unique_ids":             {seals(unique), seals(unique, elsewhere...), "other", ""},
	} {
		stories[name] = func(h *harbour) {
			h.afterABackup(func() { h.bring(h.a, file("log"), c.first...) }) // so the commit itself must tell
			o := file(c.file)
			if c.replaces != "" {
				h.refuses(h.a, o, op.ErrBadInput, c.replaces, c.second...)
				o.Corrects = true
			}
			if w := h.bring(h.a, o, c.second...); w.Edits == 0 || len(ConflictsAt(h.station)) > 0 {
				h.Errorf("it reports %+v, with the conflicts %q", w, ConflictsAt(h.station))
			}
		}
	}
	inBothPlaces(t, stories)
}
