package api

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/front/dwc"
	"tidewater/internal/model/index"
)

// maxBody bounds a JSON body, which is held in memory. NDJSON streams.
const maxBody = 32 << 20

// parseQuery is stricter than URL.Query, which drops what it can't parse. It also refuses
// an empty value, which would mean no filter, and a second one that would be ignored.
func parseQuery(r *http.Request) (url.Values, error) {
	params, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return nil, op.BadInput("the query string: %w", err)
	}
	for name, values := range params {
		switch isList := slices.Contains([]string{"species", "taxon", "dataset", "where", "fields", "by", "map"}, name); {
		case slices.Contains(values, ""):
			return nil, errEmpty(name)
		case isList || len(slices.Compact(slices.Clone(values))) == 1:
		case name == "bbox":
			return nil, op.BadInput("bbox has two values; a GIS sends its own, so confine a layer with wkt instead")
		default:
			return nil, op.BadInput("%s has the values %q, and can have only one", name, values)
		}
	}
	if _, err = boolOf(params, "stated_only"); err != nil {
		return nil, err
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
		"absences", "stated_only"}
}

func filterOf(p url.Values) tidewater.Filter {
	absences, _ := index.Absences(p.Get("absences")) // parseQuery has checked it
	statedOnly, _ := boolOf(p, "stated_only")
	return tidewater.Filter{
		Species: p["species"], BBox: p.Get("bbox"), WKT: p.Get("wkt"), From: p.Get("from"), To: p.Get("to"),
		MinDepth: p.Get("min_depth"), MaxDepth: p.Get("max_depth"), IDFrom: p.Get("id_from"), IDTo: p.Get("id_to"),
		Where: append(p["where"], absences...), Taxon: p["taxon"], Dataset: p["dataset"], Event: p.Get("event"),
		StatedOnly: statedOnly,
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
		names, err := dwc.ParseFields(list)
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

// readBody decodes one JSON value into v. An empty body leaves v as it is.
func readBody(r *http.Request, v any) error {
	return decode(http.MaxBytesReader(nil, r.Body, maxBody), v)
}

func decode(body io.Reader, v any) error {
	text, err := io.ReadAll(body)
	if err != nil {
		return op.BadInput("the request's body: %w", err)
	}
	if name := repeatedMember(text); name != "" {
		return op.BadInput("the request's body has %q twice; keep one", name)
	}
	if name := emptyRoot(text); name != "" {
		return errEmpty(name)
	}
	d := json.NewDecoder(bytes.NewReader(text))
	d.DisallowUnknownFields()
	err = d.Decode(v)
	if err == nil {
		if _, err = d.Token(); err == nil {
			err = errors.New("more follows the first value")
		}
	}
	if err != io.EOF {
		return op.BadInput("the request's body: %w", err)
	}
	return nil
}

// repeatedMember returns a name that an object has twice, if any. The decoder would keep the last, whatever their case.
// Only the fields of an update's set differ by case.
func repeatedMember(object []byte) (repeated string) {
	var search func(object gjson.Result, isSet bool)
	search = func(object gjson.Result, isSet bool) {
		seen := map[string]bool{}
		object.ForEach(func(name, value gjson.Result) bool {
			key := name.Str
			if !isSet {
				key = strings.ToLower(key)
			}
			if seen[key] {
				repeated = name.Str
			} else if !isSet && key == "set" && value.IsObject() {
				search(value, true)
			}
			seen[key] = true
			return repeated == ""
		})
	}
	search(gjson.ParseBytes(object), false)
	return repeated
}

// emptyRoot returns the name of a member that should be a root and has no value, which would mean the head.
func emptyRoot(object []byte) (empty string) {
	gjson.ParseBytes(object).ForEach(func(name, value gjson.Result) bool {
		if (strings.EqualFold(name.Str, "parent") || strings.EqualFold(name.Str, "root")) && value.String() == "" {
			empty = name.Str
		}
		return empty == ""
	})
	return empty
}
