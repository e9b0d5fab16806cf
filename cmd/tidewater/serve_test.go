package main

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"

	"tidewater"
)

func TestMetricsAndProfiles(t *testing.T) {
	t.Parallel()
	s := newFolder(t, t.TempDir()).serve("--metrics", "127.0.0.1:0")
	_, addr, _ := strings.Cut(s.ready[len(s.ready)-1], "metrics=")
	for path, want := range map[string]string{"/metrics": "tidewater_", "/debug/pprof/goroutine?debug=1": "goroutine profile"} {
		response, err := http.Get("http://" + addr + path)
		if err != nil {
			t.Fatal(err)
		}
		body, _ := io.ReadAll(response.Body)
		response.Body.Close()
		if !strings.Contains(string(body), want) {
			t.Errorf("%s has no %q:\n%s", path, want, body)
		}
	}
	if err := s.stop(); err != nil {
		t.Fatal(err)
	}
}

func TestProfilesAreOnlyForTheOperator(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		change func(*http.Request)
		want   int
	}{
		"this account":       {func(*http.Request) {}, http.StatusOK},
		"another machine":    {func(r *http.Request) { r.RemoteAddr = "192.0.2.7:4000" }, http.StatusForbidden},
		"nobody's socket":    {func(r *http.Request) { r.RemoteAddr = "127.0.0.1:1" }, http.StatusForbidden},
		"another site's DNS": {func(r *http.Request) { r.Host = "example.org:9400" }, http.StatusForbidden},
		"another site":       {func(r *http.Request) { r.Header.Set("Sec-Fetch-Site", "cross-site") }, http.StatusForbidden},
	} {
		peer, err := tidewater.Open(newFolder(t, t.TempDir()).dir, tidewater.Options{})
		if err != nil {
			t.Fatal(err)
		}
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			c.change(r)
			metricsHandler(peer).ServeHTTP(w, r)
		}))
		for _, path := range []string{"heap", "symbol", "trace?seconds=0.01"} {
			response, err := http.Get(server.URL + "/debug/pprof/" + path)
			if err != nil {
				t.Fatal(err)
			}
			if response.Body.Close(); response.StatusCode != c.want {
				t.Errorf("%s gets %d for %s, want %d", name, response.StatusCode, path, c.want)
			}
		}
		server.Close()
		peer.Close()
	}
}

func TestFolderHeldByAnotherProcess(t *testing.T) {
	t.Parallel()
	f := newFolder(t, t.TempDir())
	holder, err := tidewater.Open(f.dir, tidewater.Options{})
	if err != nil {
		t.Fatal(err)
	}
	var patient sync.WaitGroup
	patient.Go(func() {
		if _, stderr, status := f.run(puts(records("patient", 1, 0)), "commit", "-", "--timeout", "5m"); status != exitDone {
			t.Errorf("the command that waited: exit status %d: %s", status, stderr)
		}
	})
	_, stderr, status := f.run(puts(records("hasty", 1, 0)), "commit", "-", "--timeout", "200ms")
	if status != exitFailed || !strings.Contains(stderr, "another process") {
		t.Errorf("the command that didn't wait: exit status %d: %s", status, stderr)
	}
	if err := holder.Close(); err != nil {
		t.Error(err)
	}
	patient.Wait()
	if got := f.must("", "query"); strings.Contains(got, "hasty") || !strings.Contains(got, "patient") {
		t.Errorf("the atlas holds %s", got)
	}
}

// The folder's path is also too long for a socket address.
func TestCommandsRaceAStartingPeer(t *testing.T) {
	t.Parallel()
	const commands = 6
	f := newFolder(t, filepath.Join(t.TempDir(), strings.Repeat("long", 40)))
	var racing sync.WaitGroup
	for i := range commands {
		racing.Go(func() {
			if _, stderr, status := f.run(puts(records(strconv.Itoa(i), 1, 0)), "commit", "-", "--timeout", "5m"); status != exitDone {
				t.Errorf("exit status %d: %s", status, stderr)
			}
		})
	}
	f.serve("--timeout", "5m")
	racing.Wait()
	if got := f.must("", "query", "--count"); got != strconv.Itoa(commands) {
		t.Errorf("%s records after %d commits", got, commands)
	}
}

func TestPipeWithinOneFolder(t *testing.T) {
	t.Parallel()
	f := newFolder(t, t.TempDir())
	f.must(records("a", 100, 1000), "import", "-") // more than a pipe holds
	query, again := f.command("", "query"), f.command("", "import", "-", "--json")
	var err error
	if again.Stdin, err = query.StdoutPipe(); err != nil {
		t.Fatal(err)
	}
	if err := query.Start(); err != nil {
		t.Fatal(err)
	}
	report, err := again.CombinedOutput()
	if err != nil || !strings.Contains(string(report), `"records":100,"new":0,"changed":0,"unchanged":100`) {
		t.Errorf("import: %v: %s", err, report)
	}
	if err := query.Wait(); err != nil {
		t.Errorf("query: %v", err)
	}
}

func TestADamagedPeerServesWhileNobodyIsInReach(t *testing.T) {
	shore, boat := newFolder(t, t.TempDir()), folder{t, t.TempDir()}
	shore.must(records("a", 5, 0), "import", "-")
	station := shore.serve()
	boat.must("", "join", shore.must("", "invite", "--role", "boat"), "--peer", station.ready[1])
	var synced tidewater.SyncResult
	shore.must("", "sync")
	if err := json.Unmarshal([]byte(boat.must("", "sync", "--json")), &synced); err != nil {
		t.Fatal(err)
	}
	station.kill()
	boat.must(records("b", 1, 0), "import", "-")

	// The frame of the head's base follows its hash.
	base, _ := hex.DecodeString(synced.Root)
	packs, _ := filepath.Glob(filepath.Join(boat.dir, "store", "*.pack"))
	for _, path := range packs {
		data, _ := os.ReadFile(path)
		if at := bytes.Index(data, base); at >= 0 {
			data[at+len(base)+2] ^= 6 // one bit would be repaired
			os.WriteFile(path, data, 0o600)
		}
	}
	boat.serve()
	if _, _, status := boat.run("", "query", "--timeout", "100ms"); status == exitDone {
		t.Error("the base wasn't damaged")
	}
}
