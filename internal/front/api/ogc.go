package api

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"path"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/front/export"
	"tidewater/internal/model/index"
)

// OGC API - Features, part 1: https://docs.ogc.org/is/17-069r4/17-069r4.html.
const (
	collectionPath = "/ogc/collections/occurrences"
	unplacedPath   = "/ogc/collections/unplaced"
	crs84          = "http://www.opengis.net/def/crs/OGC/1.3/CRS84"
	schemaType     = "application/schema+json"

	defaultPage = 1000
	maxPage     = 10000
)

// A collection is one layer of a GIS. The standard has bbox match every feature that lacks a geometry. No index lists
// those, so they are a collection of their own, and a map of an area reads only that area.
type collection struct{ path, title, description, condition string }

var (
	placed   = collection{collectionPath, "Occurrences", "Records with Darwin Core fields, and a usable position.", index.OnlyPlaced}
	unplaced = collection{unplacedPath, "Occurrences without a position", "Records that have no geometry.", index.OnlyUnplaced}
)

// collectionOf returns the collection that a request is for.
func collectionOf(r *http.Request) collection {
	if strings.HasPrefix(r.URL.Path, unplaced.path) {
		return unplaced
	}
	return placed
}

type link struct {
	Href string `json:"href"`
	Rel  string `json:"rel"`
	Type string `json:"type"`
}

// linkTo links to a path with the request's parameters, so that a root or a
// filter in the address that a GIS was given holds wherever it goes from there.
func linkTo(r *http.Request, path, rel, mediaType string) link {
	return link{address(r, path, paramsWithout(r, "limit", "after", "view")...), rel, mediaType}
}

// paramsWithout returns the request's other parameters, each once, and spelled as
// they came. GDAL appends those of its first address to every link in which it
// doesn't find the same text, so links that respelled them would grow with each page.
func paramsWithout(r *http.Request, names ...string) (params []string) {
	seen := map[string]bool{}
	for _, param := range slices.Backward(strings.Split(r.URL.RawQuery, "&")) { // GDAL's spelling is the last
		meaning, _ := url.QueryUnescape(param) // checkParams has parsed it
		if name, _, _ := strings.Cut(meaning, "="); param != "" && !seen[meaning] && !slices.Contains(names, name) {
			seen[meaning], params = true, append(params, param)
		}
	}
	slices.Reverse(params)
	return params
}

func address(r *http.Request, path string, params ...string) string {
	u := url.URL{Scheme: "http", Host: r.Host, Path: path, RawQuery: strings.Join(params, "&")}
	if path == r.URL.Path {
		u.RawPath = r.URL.RawPath // an id may have slashes, and a path with two together is redirected
	}
	if r.Header.Get("X-Forwarded-Proto") == "https" {
		u.Scheme = "https"
	}
	if prefix := forwardedPrefix(r); prefix != "" {
		u.RawPath = prefix + u.EscapedPath()
		u.Path, _ = url.PathUnescape(u.RawPath) // both parts are well formed
	}
	return u.String()
}

// forwardedPrefix returns, escaped, the path under which proxies serve the API. Each of a chain adds its own to the list.
func forwardedPrefix(r *http.Request) (prefix string) {
	for _, list := range r.Header.Values("X-Forwarded-Prefix") {
		for _, part := range strings.FieldsFunc(list, func(c rune) bool { return c == '/' || c == ',' }) {
			if plain, err := url.PathUnescape(part); err == nil {
				part = plain
			}
			if part = strings.TrimSpace(part); part != "" {
				prefix += "/" + url.PathEscape(part)
			}
		}
	}
	return prefix
}

func (s *server) landing(out *reply, r *http.Request) error {
	return out.json(map[string]any{
		"title":       "Tidewater",
		"description": "Marine occurrence records",
		"links": []link{
			linkTo(r, "/ogc", "self", "application/json"),
			linkTo(r, "/ogc/api", "service-desc", openAPIType),
			linkTo(r, "/ogc/api.html", "service-doc", htmlType),
			linkTo(r, "/ogc/conformance", "conformance", "application/json"),
			linkTo(r, "/ogc/collections", "data", "application/json"),
		},
	})
}

func (s *server) conformance(out *reply, _ *http.Request) error {
	const class = "http://www.opengis.net/spec/ogcapi-features-1/1.0/conf/"
	return out.json(map[string]any{"conformsTo": []string{class + "core", class + "oas30", class + "geojson"}})
}

func (s *server) collections(out *reply, r *http.Request) error {
	return out.json(map[string]any{
		"collections": []any{s.describeCollection(r, placed), s.describeCollection(r, unplaced)},
		"links":       []link{linkTo(r, "/ogc/collections", "self", "application/json")},
	})
}

func (s *server) collection(out *reply, r *http.Request) error {
	return out.json(s.describeCollection(r, collectionOf(r)))
}

func (s *server) describeCollection(r *http.Request, c collection) map[string]any {
	params := append(paramsWithout(r, "limit", "after", "view"), "view="+s.views.newName()) // last, for moveID
	schema := address(r, c.path+"/schema", params...)
	return map[string]any{
		"id":          path.Base(c.path),
		"title":       c.title,
		"description": c.description,
		"itemType":    "feature",
		"crs":         []string{crs84},
		"extent":      map[string]any{"spatial": map[string]any{"bbox": [][]int{{-180, -90, 180, 90}}, "crs": crs84}},
		"links": []link{
			linkTo(r, c.path, "self", "application/json"),
			{address(r, c.path+"/items", params...), "items", geoJSONType},
			{schema, "describedby", schemaType},
			{schema, "describedBy", schemaType}, // as GDAL 3.6 spells it
		},
	}
}

// layerQuery returns the query for the features of a request's collection.
func layerQuery(r *http.Request) (tidewater.Query, error) {
	c := collectionOf(r)
	q, err := featureQuery(r, c)
	q.Where = append(q.Where, c.condition)
	return q, err
}

// featureQuery adds the standard's parameters to our own. It leaves scientificName to withNames.
func featureQuery(r *http.Request, c collection) (tidewater.Query, error) {
	p := r.URL.Query()
	if root, after, ok := strings.Cut(p.Get("after"), "."); ok { // as items wrote it
		p.Set("root", root)
		p.Set("after", after)
	}
	if limit := strings.TrimPrefix(p.Get("limit"), "+"); strings.TrimLeft(limit, "0123456789") == "" {
		if n, _ := strconv.ParseUint(limit, 10, 64); n > maxPage { // which is no error, however large
			p.Set("limit", strconv.Itoa(maxPage))
		}
	}
	q, err := queryOf(p, defaultPage)
	if err != nil {
		return q, err
	}
	if p.Has("datetime") {
		from, to, err := parseDatetime(p.Get("datetime"))
		if err != nil {
			return q, err
		}
		q.Where = append(q.Where, index.During(from, to))
	}
	if q.BBox, err = standardBox(q.BBox); err == nil && c == unplaced {
		_, err = index.Compile(index.Filter{BBox: q.BBox})
		q.BBox = ""
	}
	if q.BBox != "" { // a GIS shows no note of a short answer
		q.Where = append(slices.Clip(q.Where), index.OnWGS84)
	}
	return q, err
}

// standardBox drops a box's heights, and respells its edges as the doubles that
// a GIS means by them. GDAL sends 0.1 as 0.100000000000000006, which our exact
// comparison would put east of a record at 0.1.
func standardBox(text string) (string, error) {
	if text == "" {
		return "", nil
	}
	var box []float64
	for part := range strings.SplitSeq(text, ",") {
		n, err := strconv.ParseFloat(strings.TrimSpace(part), 64)
		if err != nil || math.IsNaN(n) || math.IsInf(n, 0) || strings.ContainsAny(part, "xX_") {
			return "", op.BadInput("bbox has %q, which is no number", part)
		}
		box = append(box, n)
	}
	if len(box) == 6 && box[2] <= box[5] {
		box = []float64{box[0], box[1], box[3], box[4]}
	}
	if len(box) != 4 || math.Abs(box[1]) > 90 || math.Abs(box[3]) > 90 {
		return "", op.BadInput("bbox must be west,south,east,north or west,south,bottom,east,north,top, with latitudes from -90 to 90; not %q", text)
	}
	edges := make([]string, len(box))
	for i, n := range box {
		edges[i] = strconv.FormatFloat(n, 'f', -1, 64)
	}
	return strings.Join(edges, ","), nil
}

// parseDatetime turns the standard's instant or closed interval into our
// half-open one. A date stands for its whole day.
func parseDatetime(text string) (from, to string, err error) {
	first, last, interval := strings.Cut(text, "/")
	if !interval {
		last = first
	}
	bound := func(text string, after bool) string {
		if interval && (text == "" || text == "..") {
			return ""
		}
		t, length, ok := parseInstant(text)
		if after {
			t = t.Add(length)
		}
		if year := t.UTC().Year(); ok && (year > 9999 || year < 1 && !after) {
			return "" // "9999-12-31" and "0000-01-01" are common ways to say "no end"
		} else if ok {
			return t.UTC().Format(time.RFC3339Nano)
		}
		err = op.BadInput("datetime must be a time such as 2020-01-31T12:00:00Z, or two joined by /, with .. for an open end; not %q", text)
		return ""
	}
	from, to = bound(first, false), bound(last, true)
	return from, to, err
}

var leapSecond = regexp.MustCompile(`(T\d\d:\d\d):60(\.\d+)?`)

// parseInstant reads a time or a date, and says how long it lasts. RFC 3339 allows small letters and leap seconds,
// which Go doesn't.
func parseInstant(text string) (t time.Time, length time.Duration, ok bool) {
	text = leapSecond.ReplaceAllString(strings.ToUpper(text), "$1:59.999999999")
	for layout, length := range map[string]time.Duration{
		time.RFC3339Nano: 1, "2006-01-02T15:04:05.999999999": 1, time.DateOnly: 24 * time.Hour,
	} {
		if t, err := time.Parse(layout, text); err == nil {
			return t, length, true
		}
	}
	return t, 0, false
}

// items answers one page. Its next link names the root that this page was read
// at, so commits that arrive meanwhile can't repeat or drop a record. That root
// is part of after, as GDAL puts back the parameter root, and a tag can move.
func (s *server) items(out *reply, r *http.Request) error {
	q, err := layerQuery(r)
	if err != nil {
		return err
	}
	v, err := s.views.get(r.URL.Query().Get("view"))
	if err != nil { // on a later page too, whose values must fit the same schema
		return err
	} else if q.Total = q.After == ""; q.Total { // later pages name their root
		q.Root = cmp.Or(v.root, q.Root)
	}
	if v.root == "" && strings.Contains(r.UserAgent(), " QGIS/") { // which asks for no schema
		v.layer = export.GuessedLayer
	}
	names := wantedNames(r.URL.RawQuery)
	if names != nil && v.root != "" && !v.ofOneName {
		if names, err = s.spellingsIn(r.Context(), r.URL.Query().Get("view"), v, q.Filter, names); err != nil {
			return err
		}
	}
	q.Filter = withNames(q.Filter, names)
	if id, ok := r.Context().Value(wantedID{}).(string); ok {
		if q, err = s.aroundID(r, q, id); err != nil {
			return err
		}
	}
	a, err := export.Ask(r.Context(), s.db, q, export.GeoJSON)
	if err != nil {
		return err
	}
	defer a.Close()
	if a.Total == nil && q.Total && v.root == a.Root && v.filter == digestOf(q.Filter) {
		a.Total = &v.records // or a GIS would read the whole layer to count it
	}
	links := []link{{address(r, r.URL.Path, append(paramsWithout(r, "root"), "root="+a.Root)...), "self", geoJSONType}}
	if a.Next != "" {
		next := address(r, r.URL.Path, append(paramsWithout(r, "after"), "after="+a.Root+"."+a.Next)...)
		links = append(links, link{next, "next", geoJSONType})
	}
	head := struct {
		Type     string `json:"type"`
		Root     string `json:"root"`
		Matched  *int64 `json:"numberMatched,omitempty"`
		Returned int64  `json:"numberReturned"`
	}{"FeatureCollection", a.Root, a.Total, a.Records}
	a.Stale = cmp.Or(a.Stale, v.stale)
	out.describe(a.QueryResult)
	// The links come last: GDAL takes a page for empty unless it sees GeoJSON in the first few kilobytes.
	return out.object(geoJSONType, head, "features", func() error {
		err := a.WriteFeatures(out, v.layer)
		fmt.Fprint(out, `,"links":`) // a spool's failure sticks
		return cmp.Or(err, json.NewEncoder(out).Encode(links))
	})
}

// withinIDs narrows a query to the ids from one up to another.
func withinIDs(q tidewater.Query, from, to string) tidewater.Query {
	if q.IDTo != "" {
		to = min(to, q.IDTo)
	}
	q.IDFrom, q.IDTo = min(max(from, q.IDFrom), to), to
	return q
}

// matches reports whether a query finds any record.
func (s *server) matches(r *http.Request, q tidewater.Query) (bool, error) {
	q.Count, q.Total = true, false
	found, err := s.db.Query(r.Context(), q, io.Discard)
	return found.Records > 0, err
}

// aroundID narrows a query to what GDAL may mean by an id. It escapes none, so "a#2" arrives as "a".
// It picks the right record from the page, and reads no second one.
func (s *server) aroundID(r *http.Request, q tidewater.Query, id string) (tidewater.Query, error) {
	const afterHash = "$"
	q.Limit = 0
	if unescaped, err := url.PathUnescape(id); err == nil && unescaped != id { // as its HTTP library may have done
		if asItIs, err := s.matches(r, withinIDs(q, id, id+afterHash)); err != nil {
			return q, err
		} else if !asItIs {
			id = unescaped
		}
	}
	return withinIDs(q, id, id+afterHash), nil
}

// item finds a record under either collection, so that a link to it outlasts a correction of its position.
func (s *server) item(out *reply, r *http.Request) error {
	q, err := featureQuery(r, collectionOf(r))
	if err != nil {
		return err
	}
	v, err := s.views.get(r.URL.Query().Get("view"))
	if err != nil {
		return err
	}
	q.Filter = withNames(q.Filter, wantedNames(r.URL.RawQuery))
	id := r.PathValue("featureId")
	record, err := s.get(r, id, cmp.Or(v.root, q.Root))
	if err != nil {
		return err
	}
	if q.Root = record.Root; !reflect.ValueOf(q.Filter).IsZero() {
		if found, err := s.matches(r, withinIDs(q, id, id+"\x00")); err != nil || !found {
			return cmp.Or(err, fmt.Errorf("%q with this filter: %w", id, tidewater.ErrNotFound))
		}
	}
	var feature map[string]json.RawMessage
	if err := json.Unmarshal(export.Feature(string(record.Doc)), &feature); err != nil {
		return err
	}
	within := placed
	if _, _, ok := export.Position(string(record.Doc)); !ok {
		within = unplaced
	}
	feature["links"], err = json.Marshal([]link{
		{address(r, r.URL.Path, "root="+record.Root), "self", geoJSONType},
		linkTo(r, within.path, "collection", "application/json"),
	})
	if err != nil {
		return err
	}
	out.readAt(record.Root, cmp.Or(record.Stale, v.stale))
	return out.jsonAs(geoJSONType, feature)
}

// schema describes the features' properties. Without it GDAL guesses them from
// the first ten records, and silently drops or rounds whatever differs later.
// So it is drawn from all of them: one data set follows another, and each has fields of its own.
func (s *server) schema(out *reply, r *http.Request) (err error) {
	var fields tidewater.FieldTypes
	name := r.URL.Query().Get("view")
	s.views.set(name, view{err: op.Unreachable("they are still being read")})
	q, err := layerQuery(r)
	names := wantedNames(r.URL.RawQuery)
	q.Filter = withNames(q.Filter, names)
	defer func() {
		s.views.set(name, view{root: fields.Root, stale: fields.Stale, filter: digestOf(q.Filter), records: fields.Records,
			layer: export.LayerOf(fields), err: err, ofOneName: names != nil})
	}()
	if err != nil {
		return err
	}
	if fields, err = s.db.FieldTypes(r.Context(), q.Filter, q.Root); err != nil {
		return err
	}
	out.readAt(fields.Root, fields.Stale)
	out.header.Set("Content-Type", schemaType)
	_, err = out.Write(featureSchema(export.Columns(fields)))
	return err
}

func featureSchema(names, types []string) []byte {
	properties := make([]string, len(names)) // in order, which a map wouldn't keep
	for i, name := range names {
		quoted, _ := json.Marshal(name) // a string can't fail
		properties[i] = fmt.Sprintf(`%s:{"type":%q}`, quoted, types[i])
	}
	return fmt.Appendf(nil, `{"$schema":"https://json-schema.org/draft/2019-09/schema","type":"object","properties":{`+
		`"type":{"type":"string","enum":["Feature"]},"properties":{"type":"object","properties":{%s}}}}`+"\n",
		strings.Join(properties, ","))
}
