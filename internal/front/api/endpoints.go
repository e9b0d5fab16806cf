package api

import (
	"cmp"
	_ "embed"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"

	"github.com/tidwall/gjson"
	"go.yaml.in/yaml/v3"

	"tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/front/export"
)

const (
	ndjsonType  = "application/x-ndjson"
	geoJSONType = "application/geo+json"
	openAPIType = "application/vnd.oai.openapi+json;version=3.0"
)

//go:embed openapi.yaml
var openAPIDocument []byte

func (s *server) openAPI(out *reply, _ *http.Request) error {
	var doc map[string]any
	err := yaml.Unmarshal(openAPIDocument, &doc)
	return out.result(doc, err)
}

func (s *server) status(out *reply, r *http.Request) error {
	status, err := s.db.Status(r.Context())
	status.Kept, status.Stations = list(status.Kept), list(status.Stations)
	if status.Tags == nil {
		status.Tags = map[string]string{}
	}
	return out.result(status, err)
}

// list makes an empty slice [] in JSON, and not null.
func list[T any](s []T) []T {
	if s == nil {
		return []T{}
	}
	return s
}

func (s *server) query(out *reply, r *http.Request) error {
	q, err := queryOf(r.URL.Query(), 0)
	if err != nil {
		return err
	}
	if r.URL.Query().Has("sort") {
		return s.sorted(out, r, q)
	}
	name, format := cmp.Or(r.URL.Query().Get("format"), "json"), export.NDJSON
	if name != "json" {
		if format, err = export.ParseFormat(name); err != nil {
			return err
		}
	}
	layout := export.Layout{RootColumn: true, Publication: publicationOf(r.URL.Query())}
	if err := layout.Publication.Check(format); err != nil {
		return err
	}
	a, err := export.Ask(r.Context(), s.db, q, format)
	if err != nil {
		return err
	}
	defer a.Close()
	if a.Credits != nil && a.Credits.Incomplete && r.URL.Query().Get("partial") != "true" {
		return part("Some commits are out of reach, so a data set's credit may be missing.")
	}
	if head := out.describePage(a.QueryResult); name == "json" {
		return writeRecords(out, head, a)
	}
	out.header.Set("Content-Type", mediaType(format))
	out.header.Set("Content-Disposition", fmt.Sprintf(`attachment; filename="tidewater-%.12s%s"`, a.Root, format.Extension()))
	hold := s.exports.Hold()
	defer hold.Release()
	layout.Room = func(bytes int64) error { return awaitMemory(r.Context(), hold, bytes) }
	err = a.Write(out, layout)
	for _, lack := range a.LacksForOBIS {
		out.header.Add("Tidewater-Lacks-For-Obis", fmt.Sprintf("%s=%d", lack.Term, lack.Records))
	}
	return err
}

// describePage sets the headers of a page of records, and returns its members but for those.
func (r *reply) describePage(page tidewater.QueryResult) any {
	r.header.Set("Tidewater-Records", strconv.FormatInt(page.Records, 10))
	if page.Next != "" {
		r.header.Set("Tidewater-Next", page.Next)
	}
	return struct {
		about
		Count int64  `json:"count"`
		Next  string `json:"next,omitempty"`
	}{r.describe(page), page.Records, page.Next}
}

func publicationOf(p url.Values) export.Publication {
	return export.Publication{
		Title: p.Get("title"), Abstract: p.Get("abstract"), Creator: p.Get("creator"), Email: p.Get("email"),
		Licence: p.Get("licence"), Citation: p.Get("citation"), Core: p.Get("core"),
	}
}

func mediaType(f export.Format) string {
	return map[export.Format]string{
		export.NDJSON: ndjsonType, export.Table: "text/plain; charset=utf-8", export.CSV: "text/csv; charset=utf-8",
		export.GeoJSON: geoJSONType, export.GeoParquet: "application/vnd.apache.parquet", export.Archive: "application/zip",
	}[f]
}

func writeRecords(out *reply, head any, a *export.Answer) error {
	return out.object("application/json", head, "records", func() error {
		_, err := io.WriteString(out, "[")
		separator := "\n"
		err = cmp.Or(err, a.Each(func(record string) error {
			_, err := io.WriteString(out, separator+record)
			separator = ",\n"
			return err
		}))
		_, end := io.WriteString(out, "\n]")
		return cmp.Or(err, end)
	})
}

// object replies with the members of head, and one more whose value is too
// large to hold in memory, which write adds.
func (r *reply) object(contentType string, head any, name string, write func() error) error {
	text, err := json.Marshal(head)
	if err != nil {
		return err
	}
	r.header.Set("Content-Type", contentType)
	fmt.Fprintf(r, "%s,%q:", text[:len(text)-1], name) // a spool's failure sticks
	err = write()
	_, end := io.WriteString(r, "}\n")
	return cmp.Or(err, end)
}

func (s *server) checklist(out *reply, r *http.Request) error {
	p := r.URL.Query()
	byYear, err := boolOf(p, "by_year")
	if err != nil {
		return err
	}
	c, err := export.AskChecklist(r.Context(), s.db, filterOf(p), p.Get("root"), byYear)
	return out.result(struct {
		about
		Checklist []export.NameCount `json:"checklist"`
		Unnamed   int64              `json:"unnamed"`
	}{out.describe(c.QueryResult), list(c.Names), c.Unnamed}, err)
}

func idOf(r *http.Request) (id, root string, err error) {
	p := r.URL.Query()
	if p.Get("id") == "" {
		err = op.BadInput("%s needs the parameter id", r.URL.Path)
	}
	return p.Get("id"), p.Get("root"), err
}

func (s *server) record(out *reply, r *http.Request) error {
	id, root, err := idOf(r)
	if err != nil {
		return err
	}
	return out.result(s.get(r, id, root))
}

func (s *server) measure(out *reply, r *http.Request) error {
	return out.result(s.db.Measure(r.Context(), filterOf(r.URL.Query())))
}

func (s *server) commit(out *reply, r *http.Request) error {
	if contentType(r) == ndjsonType {
		return out.result(s.db.Commit(r.Context(), r.Body, tidewater.CommitOptions{}))
	}
	var body struct {
		Edits editLines `json:"edits"`
		tidewater.CommitOptions
	}
	if err := readBody(r, &body); err != nil {
		return err
	}
	if body.Edits.Len() == 0 {
		return op.BadInput(`a commit needs edits: {"edits":[{"op":"put","doc":{"occurrenceID":"a"}}]}`)
	}
	return out.result(s.db.Commit(r.Context(), &body.Edits.Buffer, body.CommitOptions))
}

func (s *server) resolve(out *reply, r *http.Request) error {
	var res tidewater.Resolution
	if err := readBody(r, &res); err != nil {
		return err
	}
	if res.ID == "" || res.Position == nil && (res.Field == "" || res.Value == nil) {
		return op.BadInput("a resolution needs id, and either position, or field and value; a value of null unsets the field")
	}
	return out.result(s.db.Resolve(op.WithUser(r.Context(), anyClient), res))
}

func (s *server) sync(out *reply, r *http.Request) error {
	var body struct {
		tidewater.SyncOptions
		Filter json.RawMessage `json:"filter"`
	}
	err := readBody(r, &body)
	o := body.SyncOptions
	if err == nil && body.Filter != nil {
		o.Filter, err = parseFilter(body.Filter, "the filter of a sync must be an object")
	}
	if err != nil {
		return err
	}
	if o.Recompute {
		return op.BadInput("the API can't have the root recomputed; run `tidewater recompute` on a station")
	}
	return out.result(s.db.Sync(r.Context(), o))
}

// readFilter insists on a body, as keeping everything is no default.
func readFilter(r *http.Request) (*tidewater.Filter, error) {
	var body json.RawMessage
	if err := readBody(r, &body); err != nil {
		return nil, err
	}
	return parseFilter(body, r.URL.Path+" needs a filter as its body")
}

// parseFilter insists on a value for each part. need is the complaint if body is no object.
func parseFilter(body json.RawMessage, need string) (f *tidewater.Filter, err error) {
	parts := gjson.ParseBytes(body)
	if !parts.IsObject() {
		return nil, op.BadInput(`%s, such as {"bbox":"0,50,10,60"}`, need)
	}
	for name, value := range parts.Map() {
		if value.String() == "" || value.IsArray() && !value.Get("0").Exists() {
			return nil, errEmpty(name)
		}
	}
	err = decode(body, &f)
	return f, err
}

func (s *server) keep(out *reply, r *http.Request) error {
	f, err := readFilter(r)
	if err != nil {
		return err
	}
	return out.result(s.db.Keep(r.Context(), *f))
}

func (s *server) release(out *reply, r *http.Request) error {
	f, err := readFilter(r)
	if err != nil {
		return err
	}
	n, err := s.db.Release(r.Context(), f)
	return out.result(map[string]int{"released": n}, err)
}
