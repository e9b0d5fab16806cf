package api

import (
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"

	"tidewater"
	"tidewater/internal/base/op"
)

// The endpoints in this file correct many records at once, and show what has changed.

func (s *server) update(out *reply, r *http.Request) error {
	var body struct {
		tidewater.Update
		AtLeast int64 `json:"at_least"`
	}
	if err := readCorrection(r, &body); err != nil {
		return err
	}
	return out.result(s.unlessOutdated(body.Selection, body.AtLeast, func(of tidewater.Selection) (tidewater.CorrectionResult, error) {
		body.Selection = of
		return s.db.Update(r.Context(), body.Update)
	}))
}

func (s *server) delete(out *reply, r *http.Request) error {
	var body struct {
		tidewater.Selection
		AtLeast int64 `json:"at_least"`
	}
	if err := readCorrection(r, &body); err != nil {
		return err
	}
	return out.result(s.unlessOutdated(body.Selection, body.AtLeast, func(of tidewater.Selection) (tidewater.CorrectionResult, error) {
		return s.db.Delete(r.Context(), of)
	}))
}

var errOutdated = errors.New("the records have changed since the preview, so nothing was written; preview again to see what is left")

// unlessOutdated makes a correction if it would still change so many records at the head. Those that say so take turns,
// so of two that are alike, the second sees the first's commit.
func (s *server) unlessOutdated(of tidewater.Selection, atLeast int64,
	correct func(tidewater.Selection) (tidewater.CorrectionResult, error)) (tidewater.CorrectionResult, error) {
	if atLeast > 0 && !of.DryRun {
		s.correcting.Lock()
		defer s.correcting.Unlock()
		if now, err := correct(tidewater.Selection{Filter: of.Filter, DryRun: true}); err != nil || now.Changed < atLeast {
			return tidewater.CorrectionResult{}, cmp.Or(err, errOutdated)
		}
	}
	return correct(of)
}

// readCorrection is readBody, but refuses a filter with an empty part, which would select more than was meant.
func readCorrection(r *http.Request, v any) error {
	var body json.RawMessage
	if err := readBody(r, &body); err != nil {
		return err
	}
	var only struct{ Filter json.RawMessage }
	_ = json.Unmarshal(body, &only) // what isn't an object has no filter
	if _, err := parseFilter(only.Filter, r.URL.Path+" needs the member filter"); err != nil {
		return err
	}
	return decode(body, v)
}

// diffParams has from and to for the roots, so the filter's dates go by other names.
func diffParams() []string {
	return slices.Concat(filterParams(), []string{"date_from", "date_to", "stat", "limit", "skip", "partial"})
}

func (s *server) diff(out *reply, r *http.Request) (err error) {
	p := r.URL.Query()
	if !p.Has("from") {
		return op.BadInput("%s needs the parameter from, a root", r.URL.Path)
	}
	q, stale := tidewater.DiffQuery{From: p.Get("from"), To: p.Get("to"), Filter: filterOf(p)}, s.stale(r, "to")
	q.Filter.From, q.Filter.To = p.Get("date_from"), p.Get("date_to")
	if q.Stat, err = boolOf(p, "stat"); err != nil {
		return err
	} else if !q.Stat {
		more := withStale(map[string]any{}, stale)
		return out.linesWith(r, "changes", more, nil, func(w io.Writer) error {
			stat, err := s.db.DiffWith(r.Context(), q, w)
			out.addUnjudged(more, stat.Unjudged)
			return err
		})
	}
	stat, err := s.db.DiffWith(r.Context(), q, io.Discard)
	answer := map[string]any{"added": stat.Added, "removed": stat.Removed, "changed": stat.Changed, "fields": stat.Fields}
	out.addUnjudged(answer, stat.Unjudged)
	return out.perhapsPartial(r, withStale(answer, stale), err)
}
