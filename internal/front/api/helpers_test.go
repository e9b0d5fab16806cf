package api

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/gorillamux"
	"github.com/tidwall/gjson"

	"tidewater"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// served is the OpenAPI document as the server hands it out.
var served = sync.OnceValues(func() (*openapi3.T, error) {
	for _, kind := range []string{geoJSONType, schemaType} {
		openapi3filter.RegisterBodyDecoder(kind, openapi3filter.JSONBodyDecoder)
	}
	w := httptest.NewRecorder()
	Handler(nil, Options{}).ServeHTTP(w, httptest.NewRequest("GET", "http://localhost/api/openapi.json", nil))
	return openapi3.NewLoader().LoadFromData(w.Body.Bytes())
})

// A site is a server whose every answer is held against the OpenAPI document,
// whichever client asked, and so is every request that it accepts.
type site struct {
	t   *testing.T
	URL string
	// The default client would lose its connection whenever another test closes its server.
	client *http.Client

	mu        sync.Mutex
	succeeded map[string]bool // by operation id
}

func newSite(t *testing.T, db tidewater.DB, o Options) *site {
	doc, err := served()
	must(t, err)
	router, err := gorillamux.NewRouter(doc)
	must(t, err)
	s, handler := &site{t: t, succeeded: map[string]bool{}}, Handler(db, o)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(body))
		answer := httptest.NewRecorder()
		handler.ServeHTTP(answer, r)
		if r.URL.Path != "/" && answer.Code != http.StatusMethodNotAllowed && r.Method != http.MethodHead {
			r.Body = io.NopCloser(bytes.NewReader(body))
			if err := s.check(router, r, answer); err != nil {
				t.Errorf("%s %s is not as documented: %.600v", r.Method, r.URL, err)
			}
		}
		maps.Copy(w.Header(), answer.Header())
		w.WriteHeader(answer.Code)
		w.Write(answer.Body.Bytes())
	}))
	t.Cleanup(server.Close)
	s.URL, s.client = server.URL, server.Client()
	return s
}

func (s *site) check(router routers.Router, r *http.Request, answer *httptest.ResponseRecorder) error {
	if r.URL.Path == "/ogc/" {
		r.URL.Path = "/ogc"
	}
	route, params, err := router.FindRoute(r)
	if err != nil {
		if answer.Code == http.StatusNotFound {
			return nil
		}
		return err
	}
	options := &openapi3filter.Options{AuthenticationFunc: openapi3filter.NoopAuthenticationFunc, IncludeResponseStatus: true, SkipSettingDefaults: true}
	request := &openapi3filter.RequestValidationInput{Request: r, PathParams: params, Route: route, Options: options}
	if answer.Code == http.StatusOK {
		s.mu.Lock()
		s.succeeded[route.Operation.OperationID] = true
		s.mu.Unlock()
		if err := openapi3filter.ValidateRequest(r.Context(), request); err != nil {
			return err
		}
	}
	return openapi3filter.ValidateResponse(r.Context(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: request, Status: answer.Code, Header: answer.Header(), Options: options,
		Body: io.NopCloser(bytes.NewReader(answer.Body.Bytes())),
	})
}

// do sends a request, with headers as name, value, ..., and checks its status.
func (s *site) do(status int, method, path, body string, headers ...string) (gjson.Result, *http.Response) {
	s.t.Helper()
	r, err := http.NewRequest(method, s.URL+strings.TrimPrefix(path, s.URL), strings.NewReader(body))
	must(s.t, err)
	if method == http.MethodPost {
		r.Header.Set("Content-Type", "application/json")
	}
	for i := 0; i < len(headers); i += 2 {
		r.Header.Set(headers[i], headers[i+1])
	}
	if host := r.Header.Get("Host"); host != "" {
		r.Host = host
	}
	response, err := s.client.Do(r)
	must(s.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	must(s.t, err)
	if response.StatusCode != status {
		s.t.Fatalf("%s %s %q: status %d, want %d: %.300s", method, path, headers, response.StatusCode, status, text)
	}
	return gjson.Result{Type: gjson.JSON, Raw: string(text)}, response
}

func (s *site) get(path string) gjson.Result {
	s.t.Helper()
	answer, _ := s.do(http.StatusOK, "GET", path, "")
	return answer
}

func (s *site) post(path, body string) gjson.Result {
	s.t.Helper()
	answer, _ := s.do(http.StatusOK, "POST", path, body)
	return answer
}

// want checks parts of an answer, given as gjson path, JSON text, ...
func want(t *testing.T, answer gjson.Result, pairs ...string) {
	t.Helper()
	for i := 0; i < len(pairs); i += 2 {
		if got := answer.Get(pairs[i]).Raw; got != pairs[i+1] {
			t.Errorf("%s is %s, want %s, in %.400s", pairs[i], got, pairs[i+1], answer.Raw)
		}
	}
}

func servePeer(t *testing.T, p *tidewater.Peer) (addr string) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	must(t, p.Serve(l, tidewater.ServeOptions{ManualSync: true}))
	return l.Addr().String()
}

// newStation returns a station with n records. Record i has the id r%04d, is at
// 50°N and i/100°E, on day i%28+1 of May 2020, and is cod if i is even.
func newStation(t *testing.T, n int) *tidewater.Peer {
	p, err := tidewater.Init(t.TempDir(), 8, tidewater.Options{})
	must(t, err)
	t.Cleanup(func() { p.Close() })
	var records bytes.Buffer
	for i := range n {
		fmt.Fprintf(&records, `{"occurrenceID":"r%04d","scientificName":%q,"decimalLatitude":50,"decimalLongitude":%v,"eventDate":"2020-05-%02d","individualCount":1}`+"\n",
			i, []string{"Gadus morhua", "Molva molva"}[i%2], float64(i)/100, i%28+1)
	}
	if n > 0 {
		_, err = p.Import(t.Context(), &records, tidewater.ImportOptions{})
		must(t, err)
	}
	return p
}

// newBoat starts the station serving, and returns a boat that has synced with it.
func newBoat(t *testing.T, station *tidewater.Peer) *tidewater.Peer {
	addr := servePeer(t, station)
	_, err := station.Sync(t.Context(), tidewater.SyncOptions{})
	must(t, err)
	token, err := station.Invite(t.Context(), "boat")
	must(t, err)
	boat, err := tidewater.Join(t.Context(), t.TempDir(), token, addr, tidewater.Options{})
	must(t, err)
	t.Cleanup(func() { boat.Close() })
	servePeer(t, boat)
	_, err = boat.Sync(t.Context(), tidewater.SyncOptions{})
	must(t, err)
	return boat
}

// needs skips the test if another project's program isn't installed.
func needs(t *testing.T, program string) {
	t.Helper()
	if _, err := exec.LookPath(program); err != nil {
		t.Skipf("SKIPPED: %s is not installed; `make test-tools` says how to get it", program)
	}
}

// run runs another project's program, and skips the test if it isn't installed.
func run(t *testing.T, env []string, program string, args ...string) string {
	t.Helper()
	needs(t, program)
	cmd := exec.CommandContext(t.Context(), program, args...)
	cmd.Dir = t.TempDir()
	cmd.Env = append(append(cmd.Environ(), "no_proxy=127.0.0.1"), env...)
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil || strings.Contains(stderr.String(), "ERROR") {
		t.Fatalf("%s %q: %v\n%s%s", program, args, err, out, &stderr)
	}
	return string(out)
}
