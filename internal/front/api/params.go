package api

import (
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/front/export"
	"tidewater/internal/model/index"
)

// parseQuery is stricter than URL.Query, which drops what it can't parse. It also refuses
// an empty value, which would mean no filter, and a second one that would be ignored.
func parseQuery(r *http.Request) (url.Values, error) {
	params, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return nil, op.BadInput("the query string: %w", err)
	}
	for name, values := range params {
		switch isList := slices.Contains([]string{"species", "taxon", "dataset", "where", "missing", "fields", "by", "sum", "mean", "min", "max", "map"}, name); {
		case slices.Contains(values, "") && !(name == "scientificName" && params.Has("view")): // a GIS's condition
			return nil, errEmpty(name)
		case isList || len(slices.Compact(slices.Clone(values))) == 1:
		case name == "bbox":
			return nil, op.BadInput("bbox has two values; a GIS sends its own, so confine a layer with wkt instead")
		default:
			return nil, op.BadInput("%s has the values %q, and can have only one", name, values)
		}
	}
	for _, name := range []string{"stated_only", "aboard"} {
		if _, err = boolOf(params, name); err != nil {
			return nil, err
		}
	}
	if _, err = boolOf(params, "partial"); err == nil && params.Has("absences") {
		_, err = index.Absences(params.Get("absences"))
	}
	return params, err
}

func errEmpty(name string) error {
	return op.BadInput("%s is empty; give it a value, or leave it out", name)
}

func filterParams() []string {
	return []string{"species", "taxon", "dataset", "event", "bbox", "wkt", "from", "to", "min_depth", "max_depth", "id_from", "id_to", "where",
		"missing", "absences", "stated_only", "aboard"}
}

func filterOf(p url.Values) tidewater.Filter {
	absences, _ := index.Absences(p.Get("absences")) // parseQuery has checked it
	where := slices.Clone(p["where"])
	for _, field := range p["missing"] {
		where = append(where, tidewater.Missing(field))
	}
	statedOnly, _ := boolOf(p, "stated_only")
	aboard, _ := boolOf(p, "aboard")
	return tidewater.Filter{
		Species: p["species"], BBox: p.Get("bbox"), WKT: p.Get("wkt"), From: p.Get("from"), To: p.Get("to"),
		MinDepth: p.Get("min_depth"), MaxDepth: p.Get("max_depth"), IDFrom: p.Get("id_from"), IDTo: p.Get("id_to"),
		Where: append(where, absences...), Taxon: p["taxon"], Dataset: p["dataset"], Event: p.Get("event"),
		StatedOnly: statedOnly, Aboard: aboard,
	}
}

func queryOf(p url.Values, defaultLimit int64) (tidewater.Query, error) {
	q := tidewater.Query{Filter: filterOf(p), Root: p.Get("root"), After: p.Get("after")}
	if q.After != "" && q.Root == "" {
		return q, op.BadInput("after needs the root of the first page, so that all pages are of one snapshot")
	}
	var err error
	if q.Fields, err = namesOf(p["fields"]); err == nil {
		q.Limit, err = limitOf(p, defaultLimit)
	}
	return q, err
}

// namesOf joins the values of a parameter, each of which is a list of names.
func namesOf(lists []string) (all []string, err error) {
	for _, list := range lists {
		names, err := export.ParseFields(list)
		if err != nil {
			return nil, err
		}
		all = append(all, names...)
	}
	return all, nil
}

func limitOf(p url.Values, otherwise int64) (int64, error) { return numberOf(p, "limit", 1, otherwise) }

func numberOf(p url.Values, name string, least, otherwise int64) (int64, error) {
	if !p.Has(name) {
		return otherwise, nil
	}
	n, err := strconv.ParseInt(p.Get(name), 10, 64)
	if err != nil || n < least {
		return 0, op.BadInput("%s must be a whole number from %d, not %q", name, least, p.Get(name))
	}
	return n, nil
}

// A window is the part of a counted list that a request asks for.
// To count takes the whole list, so no window costs more than the first.
type window struct{ skip, limit int64 }

func windowOf(p url.Values, defaultLimit int64) (w window, err error) {
	if w.limit, err = limitOf(p, defaultLimit); err == nil {
		w.skip, err = numberOf(p, "skip", 0, 0)
	}
	return w, err
}

func (w window) has(index int64) bool { return index >= w.skip && index-w.skip < w.limit }

func boolOf(p url.Values, name string) (bool, error) {
	if text := p.Get(name); text != "" && text != "true" && text != "false" {
		return false, op.BadInput("%s must be true or false, not %q", name, text)
	}
	return p.Get(name) == "true", nil
}
