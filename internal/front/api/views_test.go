package api

import (
	"context"
	"io"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"tidewater"
	"tidewater/internal/base/op"
)

// linksOf opens the layer as GDAL does.
func linksOf(s *site) (schema, items string) {
	links := s.get("/ogc/collections").Get("collections.0.links")
	return links.Get(`#(rel=="describedBy").href`).Str, links.Get(`#(rel=="items").href`).Str
}

func TestPagesAreOfTheSchemasRoot(t *testing.T) {
	t.Parallel()
	s := newSite(t, newStation(t, 3), Options{})
	schema, items := linksOf(s)
	_, withoutSchema := linksOf(s)
	s.get(schema)
	s.post("/api/commit", `{"edits":[{"op":"put","doc":{"occurrenceID":"z","decimalLatitude":0,"decimalLongitude":0,"occurrenceStatus":"absent"}}]}`)
	want(t, s.get(items), "numberReturned", "3")
	want(t, s.get(withoutSchema), "numberReturned", "4")
}

// outage fails every query while it is down.
type outage struct {
	tidewater.DB
	down atomic.Bool
}

func (o *outage) Query(ctx context.Context, q tidewater.Query, w io.Writer) (tidewater.QueryResult, error) {
	if o.down.Load() {
		return tidewater.QueryResult{}, op.Unreachable("no station is in reach")
	}
	return o.DB.Query(ctx, q, w)
}

func (o *outage) FieldTypes(ctx context.Context, f tidewater.Filter, root string) (tidewater.FieldTypes, error) {
	if _, err := o.Query(ctx, tidewater.Query{Count: true}, io.Discard); err != nil {
		return tidewater.FieldTypes{}, err
	}
	return o.DB.FieldTypes(ctx, f, root)
}

func TestNoPageFollowsAFailedSchema(t *testing.T) {
	t.Parallel()
	db := &outage{DB: newStation(t, 3)}
	s := newSite(t, db, Options{})
	schema, items := linksOf(s)
	db.down.Store(true)
	s.do(503, "GET", schema, "")
	db.down.Store(false)
	nextSchema, nextItems := linksOf(s)
	s.get(nextSchema)
	want(t, s.get(nextItems), "numberReturned", "3")
	s.do(503, "GET", items, "")
}

func TestGDALFindsAFeatureByItsID(t *testing.T) {
	t.Parallel()
	station := newStation(t, defaultPage+1)
	const odd = "z:1+2&3/4"
	_, err := station.Commit(t.Context(), strings.NewReader(`{"op":"put","doc":{"occurrenceID":"`+odd+`","decimalLatitude":0,"decimalLongitude":0}}`), tidewater.CommitOptions{})
	must(t, err)
	server := httptest.NewServer(Handler(station, Options{}))
	defer server.Close()
	for _, address := range []string{"/ogc", "/ogc?id_from=r"} {
		for _, id := range []string{"r1000", odd} {
			if got := features(t, "OAPIF:"+server.URL+address, "occurrences", "-where", "id = '"+id+"'"); len(got) != 1 || got[id] == nil {
				t.Errorf("%s in %s gave %v", id, address, got)
			}
		}
	}
}

// uncredited finds no query's credits.
type uncredited struct{ tidewater.DB }

func (u uncredited) Query(ctx context.Context, q tidewater.Query, w io.Writer) (tidewater.QueryResult, error) {
	res, err := u.DB.Query(ctx, q, w)
	if q.Credits {
		res.Credits = &tidewater.Credits{Incomplete: true}
	}
	return res, err
}

func TestADownloadWithoutItsCreditsMustBeAskedFor(t *testing.T) {
	t.Parallel()
	s := newSite(t, uncredited{newStation(t, 3)}, Options{})
	for _, format := range []string{"csv", "geojson", "geoparquet", "dwca"} {
		s.do(503, "GET", "/api/query?format="+format, "")
		s.get("/api/query?partial=true&format=" + format)
	}
	s.get("/api/query?format=ndjson")
}

func TestFilesAndFeaturesOfAnOldHeadSayThatItIsStale(t *testing.T) {
	t.Parallel()
	station := newStation(t, 1)
	addr := servePeer(t, station)
	_, err := station.Sync(t.Context(), tidewater.SyncOptions{})
	must(t, err)
	token, err := station.Invite(t.Context(), "boat")
	must(t, err)
	boat, err := tidewater.Join(t.Context(), t.TempDir(), token, addr, tidewater.Options{})
	must(t, err)
	t.Cleanup(func() { boat.Close() })
	s := newSite(t, boat, Options{})
	for _, path := range []string{"/api/query?format=csv", collectionPath + "/schema", collectionPath + "/items", collectionPath + "/items/r0000"} {
		if _, response := s.do(200, "GET", path, ""); response.Header.Get("Tidewater-Stale") == "" {
			t.Errorf("%s has the headers %v", path, response.Header)
		}
	}
	for _, path := range []string{"/api/record?id=nobody", collectionPath + "/items/nobody"} {
		if answer, _ := s.do(404, "GET", path, ""); !strings.Contains(answer.Raw, "stale") {
			t.Errorf("%s: %s", path, answer)
		}
	}
}

func TestAFeatureByItsIDIsOneOfTheLayer(t *testing.T) {
	t.Parallel()
	station := newStation(t, 1)
	ids := []string{"a", "a#2", "a#b", "d%20e", "å"}
	edits := `{"op":"put","doc":{"occurrenceID":"sole","scientificName":"Solea"}}`
	for _, id := range ids {
		edits += "\n" + `{"op":"put","doc":{"occurrenceID":"` + id + `","scientificName":"Cod"}}`
	}
	_, err := station.Commit(t.Context(), strings.NewReader(edits), tidewater.CommitOptions{})
	must(t, err)
	s := newSite(t, station, Options{})
	s.get(collectionPath + "/items/sole?species=Solea")
	for _, filter := range []string{"species=Cod", "id_to=b", "id_from=t", "bbox=0,0,1,1"} {
		s.do(404, "GET", collectionPath+"/items/sole?"+filter, "")
	}
	server := httptest.NewServer(Handler(station, Options{}))
	defer server.Close()
	for _, id := range append(ids, "sole") {
		got := features(t, "OAPIF:"+server.URL+"/ogc?species=Cod", "unplaced", "-where", "id = '"+id+"'")
		if id == "sole" && len(got) > 0 || id != "sole" && (len(got) != 1 || got[id] == nil) {
			t.Errorf("%s gave %v", id, got)
		}
	}
}

func TestAForgottenViewHasNoFirstPage(t *testing.T) {
	t.Parallel()
	station := newStation(t, 3)
	s := newSite(t, station, Options{})
	schema, items := linksOf(s)
	s.get(schema)
	items = items[strings.Index(items, collectionPath):]
	restarted := newSite(t, station, Options{})
	linksOf(restarted)
	restarted.do(400, "GET", items, "")
	next := s.get(items + "&limit=1").Get(`links.#(rel=="next").href`).Str
	restarted.do(400, "GET", next[strings.Index(next, collectionPath):], "")

	var v views
	first := v.newName()
	v.set(first, view{root: "r"})
	for range maxViews {
		v.set(v.newName(), view{root: "r"})
	}
	if _, err := v.get(first); err == nil {
		t.Error("a view that was forgotten passes for one without a schema")
	}
	_, err := v.get(v.newName())
	must(t, err)
}

// oldHead says that every answer from the head is stale.
type oldHead struct{ tidewater.DB }

func (o oldHead) Query(ctx context.Context, q tidewater.Query, w io.Writer) (tidewater.QueryResult, error) {
	res, err := o.DB.Query(ctx, q, w)
	if q.Root == "" {
		res.Stale = &tidewater.Stale{}
	}
	return res, err
}

func (o oldHead) FieldTypes(ctx context.Context, f tidewater.Filter, root string) (tidewater.FieldTypes, error) {
	res, err := o.DB.FieldTypes(ctx, f, root)
	if root == "" {
		res.Stale = &tidewater.Stale{}
	}
	return res, err
}

func TestThePagesOfAStaleSchemaSaySo(t *testing.T) {
	t.Parallel()
	s := newSite(t, oldHead{newStation(t, 3)}, Options{})
	schema, items := linksOf(s)
	s.get(schema)
	for _, path := range []string{items, items + "/r0001", s.get(items + "&limit=1").Get(`links.#(rel=="next").href`).Str} {
		if _, response := s.do(200, "GET", path, ""); response.Header.Get("Tidewater-Stale") == "" {
			t.Errorf("%s has the headers %v", path, response.Header)
		}
	}
}
