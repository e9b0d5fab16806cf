package api

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"tidewater"
)

type countedQueries struct {
	tidewater.DB
	n atomic.Int64
}

func (c *countedQueries) Query(ctx context.Context, q tidewater.Query, w io.Writer) (tidewater.QueryResult, error) {
	c.n.Add(1)
	return c.DB.Query(ctx, q, w)
}

// DuckDB asks so, and refuses a range of another length, or with another ETag than the HEAD had.
func TestRangesAfterAHeadAreOfOneAnswer(t *testing.T) {
	t.Parallel()
	const path = "/api/query?format=geoparquet"
	db := &countedQueries{DB: newStation(t, 3000)}
	s := newSite(t, db, Options{})
	whole, _ := s.do(http.StatusOK, "GET", path, "", "Range", "bytes=0-9") // nothing is held yet
	_, head := s.do(http.StatusOK, "HEAD", path, "")
	s.post("/api/commit", `{"edits":[{"op":"delete","id":"r0000"}]}`)
	queries, tag := db.n.Load(), head.Header.Get("ETag")
	var joined strings.Builder
	for at := int64(0); at < head.ContentLength; at += 4096 {
		part, response := s.do(http.StatusPartialContent, "GET", path, "", "Range", fmt.Sprintf("bytes=%d-%d", at, at+4095))
		if joined.WriteString(part.Raw); tag == "" || response.Header.Get("ETag") != tag {
			t.Fatalf("the ETag was %q, and is %q", tag, response.Header.Get("ETag"))
		}
	}
	if joined.String() != whole.Raw || db.n.Load() != queries {
		t.Errorf("the ranges have %d of %d bytes, and took %d queries", joined.Len(), len(whole.Raw), db.n.Load()-queries)
	}
	for _, method := range []string{"GET", "HEAD"} {
		if _, later := s.do(http.StatusOK, method, path, ""); later.Header.Get("Tidewater-Records") != "2999" || later.Header.Get("ETag") == tag {
			t.Errorf("a later %s has the headers %v", method, later.Header)
		}
	}
	for i := range 2 * alwaysHeld {
		s.do(http.StatusOK, "HEAD", fmt.Sprint(path, "&limit=", i+1), "")
	}
	s.do(http.StatusPartialContent, "GET", path+"&limit=1", "", "Range", "bytes=-4")
	for i := range maxHeld {
		s.do(http.StatusOK, "HEAD", fmt.Sprint("/api/query?id_to=a", i), "")
	}
	s.do(http.StatusOK, "GET", path, "", "Range", "bytes=0-9")
}

func TestRanges_areOfTheAnswerThatTheirAskerBeganWith(t *testing.T) {
	t.Parallel()
	db := newStation(t, 30)
	h := Handler(db, Options{})
	// ask returns the status and the number of records. Each program has a connection of its own.
	ask := func(program int, method, path string, headers ...string) string {
		r, w := httptest.NewRequest(method, "http://localhost/api/query?format="+path, nil), httptest.NewRecorder()
		r.RemoteAddr = fmt.Sprint("127.0.0.1:", 1000+program)
		for i := 0; i < len(headers); i += 2 {
			r.Header.Set(headers[i], headers[i+1])
		}
		h.ServeHTTP(w, r)
		return fmt.Sprint(w.Code, " ", w.Header().Get("Tidewater-Records"))
	}
	ask(1, "HEAD", "csv")
	ask(1, "HEAD", "table")
	ask(1, "GET", "ndjson")
	_, err := db.Commit(t.Context(), strings.NewReader(`{"op":"delete","id":"r0029"}`), tidewater.CommitOptions{})
	must(t, err)
	for _, c := range []struct{ what, got, want string }{
		{"another thread of the only reader", ask(2, "GET", "csv", "Range", "bytes=9-"), "206 30"},
		{"a second reader", ask(3, "HEAD", "csv"), "200 29"},
		{"its range", ask(3, "GET", "csv", "Range", "bytes=9-"), "206 29"},
		{"the first reader's", ask(1, "GET", "csv", "Range", "bytes=9-"), "206 30"},
		{"one through a proxy", ask(1, "GET", "csv", "Range", "bytes=9-", "X-Forwarded-For", "::1"), "409 "},
		{"one of either reader", ask(4, "GET", "csv", "Range", "bytes=9-"), "409 "},
		{"one of an unknown answer", ask(5, "GET", "csv", "Range", "bytes=9-", "If-Range", `"1"`), "200 29"},
		{"a first range", ask(6, "GET", "table", "Range", "bytes=0-"), "200 29"},
		{"a resumed download", ask(7, "GET", "ndjson", "Range", "bytes=9-"), "409 "},
	} {
		if c.got != c.want {
			t.Errorf("%s gets %q, want %q", c.what, c.got, c.want)
		}
	}
}

// wholeQueries counts those that have no limit.
type wholeQueries struct{ countedQueries }

func (c *wholeQueries) Query(ctx context.Context, q tidewater.Query, w io.Writer) (tidewater.QueryResult, error) {
	if q.Limit == 1 {
		return c.DB.Query(ctx, q, w)
	}
	return c.countedQueries.Query(ctx, q, w)
}

// DuckDB sends seventeen for one statement, if it reads through fsspec.
func TestHeadsShareAnAnswerWhileItIsCurrent(t *testing.T) {
	t.Parallel()
	db := &wholeQueries{countedQueries{DB: newStation(t, 30)}}
	s := newSite(t, db, Options{})
	head := func(params, records string, queries int64) {
		t.Helper()
		before := db.n.Load()
		_, r := s.do(http.StatusOK, "HEAD", "/api/query?format=csv"+params, "")
		if got, n := r.Header.Get("Tidewater-Records"), db.n.Load()-before; got != records || int64(n) != queries {
			t.Errorf("%q has %s records after %d queries, want %s after %d", params, got, n, records, queries)
		}
	}
	tag := func() {
		_, err := db.Tag(t.Context(), "paper", "")
		must(t, err)
	}
	tag()
	for _, params := range []string{"", "&root=paper"} {
		head(params, "30", 1)
		head(params, "30", 0)
	}
	s.post("/api/commit", `{"edits":[{"op":"delete","id":"r0029"}]}`)
	head("", "29", 1)
	head("&root=paper", "30", 0)
	must(t, db.Untag(t.Context(), "paper"))
	s.do(http.StatusBadRequest, "HEAD", "/api/query?format=csv&root=paper", "")
	tag()
	head("&root=paper", "29", 1)
	for _, params := range []string{"&aboard=true", "&partial=true"} {
		head(params, "29", 1)
		head(params, "29", 1)
	}
}
