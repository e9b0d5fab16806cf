package api

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"

	"tidewater"
)

// A slowDB waits to be cancelled, once it has read an import's last row or once it has saved it.
type slowDB struct {
	tidewater.DB
	afterSaving bool
	waiting     chan struct{}
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

func (db slowDB) Import(ctx context.Context, records io.Reader, o tidewater.ImportOptions) (tidewater.ImportResult, error) {
	wait := func([]byte) (int, error) {
		close(db.waiting)
		<-ctx.Done()
		return 0, io.EOF
	}
	if !db.afterSaving {
		return db.DB.Import(ctx, io.MultiReader(records, readerFunc(wait)), o)
	}
	result, err := db.DB.Import(ctx, records, o)
	wait(nil)
	return result, errors.Join(err, ctx.Err())
}

const oneRow = "occurrenceID,scientificName\na,Abra\n"

func TestTicket(t *testing.T) {
	t.Parallel()
	outcome := func(ticket string) string { return `{"ticket":"` + ticket + `","cancel":true}` }
	for name, c := range map[string]struct {
		afterSaving     bool
		imported, count string
	}{"cancelled_in_time": {false, "false", "0"}, "cancelled_too_late": {true, "true", "1"}} {
		t.Run(name, func(t *testing.T) {
			db := slowDB{newStation(t, 0), c.afterSaving, make(chan struct{})}
			s := newSite(t, db, Options{})
			ticket := s.post("/api/import/ticket", "").Get("ticket").Str
			answered := make(chan struct{})
			go func() {
				defer close(answered)
				if r, err := http.Post(s.URL+"/api/import?name=a.csv&ticket="+ticket, fileType, strings.NewReader(oneRow)); err == nil {
					r.Body.Close()
				}
			}()
			<-db.waiting
			answer := s.post("/api/import/outcome", outcome(ticket))
			<-answered
			want(t, answer, "imported", c.imported)
			want(t, s.get("/api/query"), "count", c.count)
			if c.afterSaving {
				want(t, s.post("/api/revert", `{"root":`+answer.Get("root").Raw+`}`), "edits", "1")
			}
		})
	}
	t.Run("cancelled_before_use", func(t *testing.T) {
		s := newSite(t, newStation(t, 0), Options{})
		ticket := s.post("/api/import/ticket", "").Get("ticket").Str
		want(t, s.post("/api/import/outcome", outcome(ticket)), "imported", "false")
		s.do(400, "POST", "/api/import?name=a.csv&ticket="+ticket, oneRow, "Content-Type", fileType)
		want(t, s.get("/api/query"), "count", "0")
	})
	t.Run("after_a_restart", func(t *testing.T) {
		station, o := newStation(t, 0), Options{TicketFile: filepath.Join(t.TempDir(), "tickets")}
		s := newSite(t, station, o)
		used, unused := s.post("/api/import/ticket", "").Get("ticket").Str, s.post("/api/import/ticket", "").Get("ticket").Str
		s.do(200, "POST", "/api/import?name=a.csv&ticket="+used, oneRow, "Content-Type", fileType)
		db := slowDB{station, true, make(chan struct{})}
		s = newSite(t, db, o)
		want(t, s.post("/api/import/outcome", outcome(used)), "imported", "true", "records", "1")
		s.do(400, "POST", "/api/import?name=a.csv&ticket="+unused, oneRow, "Content-Type", fileType)
		want(t, s.post("/api/import/outcome", outcome(unused)), "imported", "false")
		s.do(410, "POST", "/api/import/outcome", outcome(rand.Text()))

		saving := s.post("/api/import/ticket", "").Get("ticket").Str
		go func() {
			if r, err := http.Post(s.URL+"/api/import?name=a.csv&ticket="+saving, fileType, strings.NewReader(oneRow)); err == nil {
				r.Body.Close()
			}
		}()
		<-db.waiting // as if it were killed now
		newSite(t, station, o).do(410, "POST", "/api/import/outcome", outcome(saving))
		s.post("/api/import/outcome", outcome(saving))
	})
	t.Run("that_is_none", func(t *testing.T) {
		s := newSite(t, newStation(t, 0), Options{})
		s.do(404, "POST", "/api/import/outcome", outcome("other"))
		s.do(404, "POST", "/api/import?name=a.csv&ticket=other", oneRow, "Content-Type", fileType)
	})
}

// A browser that cancels an upload may cut it off at the end of a row.
func TestImportOfACutUploadSavesNothing(t *testing.T) {
	t.Parallel()
	station := newStation(t, 0)
	for name, row := range map[string]string{"a.csv": oneRow, "a.ndjson": `{"occurrenceID":"a"}` + "\n"} {
		for _, rows := range []int{1, 20_000} {
			body := io.MultiReader(strings.NewReader(strings.Repeat(row, rows)), iotest.ErrReader(io.ErrUnexpectedEOF))
			r, w := httptest.NewRequest("POST", "http://localhost/api/import?name="+name, body), httptest.NewRecorder()
			r.Header.Set("Content-Type", fileType)
			if Handler(station, Options{}).ServeHTTP(w, r); w.Code == http.StatusOK {
				t.Errorf("%s, cut after %d rows: %s", name, rows, w.Body)
			}
		}
	}
	want(t, newSite(t, station, Options{}).get("/api/query"), "count", "0")
}
