package api

import (
	"cmp"
	"encoding/json"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/front/dwc"
	"tidewater/internal/model/index"
)

const maxSorted = 10_000

// sorted answers with the first records in the order of a field. No index has that order, so it reads all that match.
func (s *server) sorted(out *reply, r *http.Request, q tidewater.Query) error {
	field, descending := strings.CutPrefix(r.URL.Query().Get("sort"), "-")
	limit := int(q.Limit)
	if limit < 1 || limit > maxSorted || q.After != "" || r.URL.Query().Has("format") || len(q.Fields) > 0 && !slices.Contains(q.Fields, field) {
		return op.BadInput("sort needs a limit of at most %d and its field among any fields, and can't have after or format", maxSorted)
	}
	q.Limit = 0
	a, err := dwc.Ask(r.Context(), s.db, q, dwc.NDJSON)
	if err != nil {
		return err
	}
	defer a.Close()
	type row struct {
		record, text string
		number       float64
		rank         int // numbers or dates, then text, then records without the field
	}
	var rows []row
	trim := func() {
		slices.SortStableFunc(rows, func(a, b row) int {
			order := cmp.Or(cmp.Compare(a.number, b.number), strings.Compare(a.text, b.text))
			if descending {
				order = -order
			}
			return cmp.Or(a.rank-b.rank, order)
		})
		rows = rows[:min(len(rows), limit)]
	}
	path := gjson.Escape(field)
	err = a.Each(func(record string) error {
		text := gjson.Get(record, path).String()
		next := row{record: record, text: strings.ToLower(text), rank: 1}
		if n, ok := index.Magnitude(field, []byte(text)); ok {
			next.number, next.rank = n, 0
		} else if next.text == "" {
			next.rank = 2
		}
		if rows = append(rows, next); len(rows) == 2*limit {
			trim()
		}
		return nil
	})
	trim()
	records := make([]json.RawMessage, len(rows))
	for i, r := range rows {
		records[i] = json.RawMessage(r.record)
	}
	out.header.Set("Tidewater-Root", a.Root)
	out.header.Set("Tidewater-Records", strconv.Itoa(len(rows)))
	return out.result(struct {
		Root    string            `json:"root"`
		Count   int               `json:"count"`
		Stale   *tidewater.Stale  `json:"stale,omitempty"`
		Records []json.RawMessage `json:"records"`
	}{a.Root, len(rows), a.Stale, records}, err)
}
