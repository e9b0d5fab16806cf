// Package api serves a peer over HTTP: JSON endpoints under /api, OGC API -
// Features under /ogc, and the web page. openapi.yaml describes them, and the
// tests hold every request and answer against it. The package reaches the
// database only through [tidewater.DB].
//
// No handler writes to the client. Each fills a reply, which is sent with its
// length once the handler has succeeded. So a failure is an error status, or a
// body that is visibly short, and never something that looks like an answer.
package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"tidewater"
	"tidewater/internal/base/memory"
	"tidewater/internal/base/op"
	"tidewater/internal/front/dwc"
	"tidewater/internal/front/scratch"
	"tidewater/web"
)

// Options configure a server.
type Options struct {
	// Token, if set, must come with every request for data. Without one, the
	// server answers only to the names of loopback, and gives data only to the account that runs it.
	Token string
	// Atlas is the id of the atlas that is served. Answers name it, and a request that names another is refused.
	Atlas string
	// Reader says that the peer can't write, so that the body of a commit need not be decoded.
	Reader bool
	// TicketFile, if set, keeps the tickets of imports over a restart.
	TicketFile string
	Log        *slog.Logger
}

const minToken = 16

// CheckAddress refuses an address that other machines could reach, unless there is a token.
func (o Options) CheckAddress(addr string) error {
	if o.Token != "" && len(o.Token) < minToken {
		return op.BadInput("the API token has %d characters, and needs at least %d", len(o.Token), minToken)
	}
	at, err := net.ResolveTCPAddr("tcp", addr)
	host, _, _ := net.SplitHostPort(addr)
	if lookup, ok := errors.AsType[*net.DNSError](err); ok && lookup.Name == host { // as at boot, when it is worth trying again
		return fmt.Errorf("--api: %w", err)
	} else if err != nil {
		return op.BadInput("--api: %w", err)
	}
	if o.Token == "" && !at.IP.IsLoopback() {
		return op.BadInput("--api %s can be reached from other machines, so it needs a token: "+
			"give --api-token-file FILE or set TIDEWATER_API_TOKEN, or listen on 127.0.0.1", addr)
	}
	return nil
}

// Handler serves db. Serve it only at an address that CheckAddress accepts.
func Handler(db tidewater.DB, o Options) http.Handler {
	if o.Log == nil {
		o.Log = slog.New(slog.DiscardHandler)
	}
	s := &server{db: db, Options: o}
	s.tickets.load(o.TicketFile)
	mux := http.NewServeMux()
	for _, r := range s.routes() {
		mux.Handle(r.pattern, s.guard(s.handle(r)))
	}
	mux.Handle("GET /{$}", web.Handler())
	mux.Handle("GET /static/", web.Handler())
	return s.checkHost(moveID(mux))
}

type server struct {
	db tidewater.DB
	Options
	views   views
	tickets tickets
	given   givenAnswers
	exports memory.Share

	correcting sync.Mutex // see unlessOutdated
}

// A route is one operation of openapi.yaml.
type route struct {
	pattern string
	params  []string // of the query string, besides timeout; any other is refused
	handler func(*reply, *http.Request) error
}

func (s *server) routes() []route {
	with := func(more ...string) []string { return append(filterParams(), more...) }
	// GIS programs repeat the parameters of the address they were given on every request.
	ogc := func(more ...string) []string {
		return append(with("root", "f", "scientificName", "datetime", "view"), more...)
	}
	routes := []route{
		{"GET /api/openapi.json", nil, s.openAPI},
		{"GET /api/status", nil, s.status},
		{"GET /api/query", with("root", "fields", "limit", "after", "format", "sort", "partial",
			"title", "abstract", "creator", "email", "licence", "citation", "core"), s.query},
		{"GET /api/map", with("root", "cell"), s.overview},
		{"GET /api/checklist", with("root", "by_year"), s.checklist},
		{"GET /api/summary", with("root", "by", "sum", "mean", "min", "max"), s.summary},
		{"POST /api/taxa/import", []string{"name", "message"}, s.importTaxa},
		{"GET /api/credits", with("root", "partial"), s.credits},
		{"GET /api/flaws", with("root", "limit", "skip"), s.flaws},
		{"GET /api/rules", nil, s.rules},
		{"POST /api/rules", nil, s.setRules},
		{"GET /api/publications", nil, s.publications},
		{"POST /api/check", nil, s.check},
		{"POST /api/import", append(slices.Clip(importParams), "ticket"), s.importOnTicket},
		{"POST /api/import/ticket", nil, s.newTicket},
		{"POST /api/import/outcome", nil, s.importOutcome},
		{"GET /api/record", []string{"id", "root"}, s.record},
		{"GET /api/history", []string{"id", "root", "partial"}, s.history},
		{"GET /api/conflicts", []string{"root", "limit", "skip", "id", "partial", "choices"}, s.conflicts},
		{"GET /api/pending", with("limit", "after"), s.pending},
		{"GET /api/pending/edits", with(), s.pendingEdits},
		{"GET /api/log", []string{"root", "author", "since", "limit", "partial"}, s.commits},
		{"GET /api/diff", diffParams(), s.diff},
		{"GET /api/review", []string{"since"}, s.review},
		{"GET /api/changes", with("since", "wait"), s.changes},
		{"GET /api/members", []string{"partial"}, s.members},
		{"GET /api/measure", with(), s.measure},
		{"POST /api/commit", nil, s.commit},
		{"POST /api/resolve", nil, s.resolve},
		{"POST /api/revert", nil, s.revert},
		{"POST /api/update", nil, s.update},
		{"POST /api/delete", nil, s.delete},
		{"GET " + syncFilePath, nil, s.syncToFile},
		{"POST " + syncFilePath, nil, s.syncFromFile},
		{"POST /api/tag", nil, s.tag},
		{"POST /api/invite", nil, s.invite},
		{"POST /api/revoke", nil, s.revoke},
		{"POST /api/sync", nil, s.sync},
		{"POST /api/keep", nil, s.keep},
		{"POST /api/release", nil, s.release},

		{"GET /ogc", ogc(), s.landing},
		{"GET /ogc/{$}", ogc(), s.landing},
		{"GET /ogc/api", ogc(), s.ogcAPI},
		{"GET /ogc/api.html", ogc(), s.ogcManual},
		{"GET /ogc/conformance", ogc(), s.conformance},
		{"GET /ogc/collections", ogc(), s.collections},
	}
	for _, c := range []collection{placed, unplaced} {
		routes = append(routes,
			route{"GET " + c.path, ogc(), s.collection},
			route{"GET " + c.path + "/schema", ogc(), s.schema},
			route{"GET " + c.path + "/items", ogc("limit", "after"), s.items},
			route{"GET " + c.path + "/items/{featureId...}", ogc(), s.item})
	}
	return routes
}

// A reply is an answer that hasn't been sent yet.
type reply struct {
	scratch.Spool
	header http.Header
}

func (r *reply) json(v any) error { return r.jsonAs("application/json", v) }

func (r *reply) jsonAs(contentType string, v any) error {
	r.header.Set("Content-Type", contentType)
	e := json.NewEncoder(r)
	e.SetEscapeHTML(false) // values go back as they came in
	return e.Encode(v)
}

// result replies with what a call of the database returned.
func (r *reply) result(v any, err error) error {
	if err != nil {
		return err
	}
	return r.json(v)
}

func (s *server) handle(rt route) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if s.serveHeld(w, r, rt.params) {
			return
		}
		out := &reply{header: http.Header{}}
		ctx, err := checkParams(r, rt.params)
		if err == nil {
			err = rt.handler(out, r.WithContext(ctx))
		}
		var body *io.SectionReader
		if err == nil {
			body, err = out.Reader()
		}
		if err == nil && r.URL.Path == "/api/query" {
			err = s.serveAnswer(w, r, out, body)
		} else {
			if err == nil {
				s.send(w, r, out, body)
			}
			out.Close()
		}
		if err != nil {
			s.fail(w, r, err)
		}
	})
}

// awaitMemory resizes a hold, and waits for that no longer than the request's timeout.
func awaitMemory(ctx context.Context, hold *memory.Hold, bytes int64) error {
	if timeout := op.Timeout(ctx); timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, timeout, op.Unreachable("other requests have the peer's memory; try again"))
		defer cancel()
	}
	return hold.Resize(ctx, bytes)
}

func (s *server) send(w http.ResponseWriter, r *http.Request, out *reply, body *io.SectionReader) {
	maps.Copy(w.Header(), out.header)
	w.Header().Set("Content-Length", strconv.FormatInt(body.Size(), 10))
	if _, err := io.Copy(w, body); err != nil {
		s.Log.Debug("an HTTP answer was cut short", "path", r.URL.Path, "error", err)
	}
}

// checkParams refuses unknown parameters, as a misspelt filter would otherwise
// match everything. It returns the request's context with its timeout.
func checkParams(r *http.Request, known []string) (context.Context, error) {
	params, err := parseQuery(r)
	if err != nil {
		return nil, err
	}
	for name := range params {
		if name != "timeout" && !slices.Contains(known, name) {
			return nil, op.BadInput("%s has no parameter %q; see /api/openapi.json", r.URL.Path, name)
		}
	}
	if !params.Has("timeout") {
		return r.Context(), nil
	}
	d, err := time.ParseDuration(params.Get("timeout"))
	if err != nil || d <= 0 {
		return nil, op.BadInput("timeout must be a duration such as 30s, not %q", params.Get("timeout"))
	}
	return tidewater.WithTimeout(r.Context(), d), nil
}

func (s *server) fail(w http.ResponseWriter, r *http.Request, err error) {
	var tooLarge *http.MaxBytesError
	var headings *dwc.HeadingError
	var refusal tidewater.UnconfirmedError
	switch {
	case errors.As(err, &headings):
		writeError(w, http.StatusBadRequest, map[string]any{"code": "bad_input", "description": err.Error(), "suggested_map": headings.SuggestedMap})
	case errors.As(err, &tooLarge):
		refuse(w, http.StatusRequestEntityTooLarge, "too_large", "the JSON body is too large; send a large commit as application/x-ndjson")
	case errors.Is(err, errTicketForgotten):
		refuse(w, http.StatusGone, "forgotten", err.Error())
	case errors.Is(err, tidewater.ErrNotFound):
		refuse(w, http.StatusNotFound, "not_found", err.Error())
	case errors.As(err, &refusal) && refusal.Parent != "":
		writeError(w, http.StatusConflict, map[string]any{"code": "confirm", "description": err.Error(), "parent": refusal.Parent})
	case errors.Is(err, tidewater.ErrUnconfirmed):
		refuse(w, http.StatusConflict, "confirm", err.Error())
	case errors.Is(err, errOutdated), errors.Is(err, errOtherAnswer):
		refuse(w, http.StatusConflict, "outdated", err.Error())
	case errors.Is(err, errNeedsToken):
		refuse(w, http.StatusForbidden, "forbidden", err.Error())
	case errors.Is(err, tidewater.ErrBadInput):
		refuse(w, http.StatusBadRequest, "bad_input", err.Error())
	case errors.Is(err, tidewater.ErrUnreachable):
		refuse(w, http.StatusServiceUnavailable, "unreachable", err.Error())
	default:
		if r.Context().Err() == nil {
			s.Log.Error("an HTTP request failed", "path", r.URL.Path, "error", err)
		}
		refuse(w, http.StatusInternalServerError, "failed", err.Error())
	}
}

// refuse sends an error in the form that OGC API prescribes.
func refuse(w http.ResponseWriter, status int, code, description string) {
	writeError(w, status, map[string]any{"code": code, "description": description})
}

func writeError(w http.ResponseWriter, status int, body map[string]any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(body) // the client has gone
}
