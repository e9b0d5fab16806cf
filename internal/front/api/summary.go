package api

import (
	"bytes"
	"encoding/json"
	"net/http"

	"tidewater"
	"tidewater/internal/front/dwc"
)

func (s *server) summary(out *reply, r *http.Request) error {
	p := r.URL.Query()
	q := tidewater.SummaryQuery{Filter: filterOf(p), Root: p.Get("root")}
	for name, list := range map[string]*[]string{"by": &q.By, "sum": &q.Sum, "mean": &q.Mean, "min": &q.Min, "max": &q.Max} {
		var err error
		if *list, err = namesOf(p[name]); err != nil {
			return err
		}
	}
	var lines bytes.Buffer
	res, err := s.db.Summary(r.Context(), q, &lines)
	groups := []json.RawMessage{}
	for line := range bytes.Lines(lines.Bytes()) {
		groups = append(groups, line)
	}
	return out.result(struct {
		about
		Count  int64             `json:"count"`
		Groups []json.RawMessage `json:"groups"`
	}{out.describe(res), res.Records, groups}, err)
}

func (s *server) importTaxa(out *reply, r *http.Request) error {
	p := r.URL.Query()
	how := tidewater.TaxaOptions{Message: p.Get("message")}
	return out.result(dwc.ImportTaxa(r.Context(), s.db, "-", how, dwc.Options{Stdin: r.Body, Name: p.Get("name")}))
}
