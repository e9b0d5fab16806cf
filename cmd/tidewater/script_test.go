package main

import (
	"encoding/json"
	"errors"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"
)

// The scripts in testdata/any must not be able to tell whether a peer is
// serving their folder. Those in testdata/own decide that for themselves.
func TestScripts(t *testing.T) {
	t.Parallel()
	t.Run("opened", func(t *testing.T) { runScripts(t, "testdata/any", false) })
	t.Run("served", func(t *testing.T) { runScripts(t, "testdata/any", true) })
	t.Run("own", func(t *testing.T) { runScripts(t, "testdata/own", false) })
}

func runScripts(t *testing.T, dir string, served bool) {
	t.Parallel()
	testscript.Run(t, testscript.Params{
		Dir: dir,
		Setup: func(env *testscript.Env) error {
			env.Values[serverKey{}] = new(*server)
			env.Setenv("CACHE_DIRECTORY", t.TempDir())
			return nil
		},
		Condition: func(name string) (bool, error) {
			if name != "served" {
				return false, errors.New("unknown condition")
			}
			return served, nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"exits": scriptExits,
			"part":  scriptPart,
			"save":  scriptSave,
			"ids":   scriptIDs,
			"serve": scriptServe,
			"halt":  scriptHalt,
		},
	})
}

// exits STATUS ARG... runs tidewater. It must fail with that status, say why,
// and print nothing on stdout.
func scriptExits(ts *testscript.TestScript, _ bool, args []string) {
	err := ts.Exec("tidewater", args[1:]...)
	var exit *exec.ExitError
	if !errors.As(err, &exit) || strconv.Itoa(exit.ExitCode()) != args[0] {
		ts.Fatalf("want exit status %s, got %v", args[0], err)
	}
	if ts.ReadFile("stdout") != "" || !strings.Contains(ts.ReadFile("stderr"), "tidewater: ") {
		ts.Fatalf("a failure must print an error on stderr, and nothing on stdout")
	}
}

// part ARG... runs tidewater. It may print a part of its answer, but must exit 3 and say what is missing.
func scriptPart(ts *testscript.TestScript, _ bool, args []string) {
	var exit *exec.ExitError
	if err := ts.Exec("tidewater", args...); !errors.As(err, &exit) || exit.ExitCode() != exitUnreachable || ts.ReadFile("stderr") == "" {
		ts.Fatalf("want exit status 3 and a word on stderr, got %v", err)
	}
}

// save VAR [FIELD] sets VAR to stdout, or to a field of the one JSON object there.
func scriptSave(ts *testscript.TestScript, _ bool, args []string) {
	value := strings.TrimSpace(ts.ReadFile("stdout"))
	if len(args) > 1 {
		var report map[string]any
		ts.Check(json.Unmarshal([]byte(value), &report))
		value, _ = report[args[1]].(string)
	}
	if value == "" {
		ts.Fatalf("nothing to save")
	}
	ts.Setenv(args[0], value)
	ts.Setenv(args[0]+"_PREFIX", short(value))
}

// ids ID... checks that stdout is NDJSON of just those records, in any order.
func scriptIDs(ts *testscript.TestScript, _ bool, want []string) {
	var got []string
	for line := range strings.Lines(ts.ReadFile("stdout")) {
		var record struct{ OccurrenceID string }
		ts.Check(json.Unmarshal([]byte(line), &record))
		got = append(got, record.OccurrenceID)
	}
	if !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
		ts.Fatalf("got the records %q", got)
	}
}

type serverKey struct{}

// serve ARG... starts a peer, waits until it is ready, and sets ADDR.
func scriptServe(ts *testscript.TestScript, _ bool, args []string) {
	cmd := exec.Command("tidewater", append([]string{"serve", "--listen", "127.0.0.1:0"}, args...)...)
	cmd.Dir = ts.MkAbs(".")
	cmd.Env = append(cmd.Environ(), "TIDEWATER_DIR="+ts.Getenv("TIDEWATER_DIR"))
	s, err := startServer(cmd)
	ts.Check(err)
	ts.Defer(s.kill)
	*ts.Value(serverKey{}).(**server) = s
	ts.Setenv("ADDR", s.ready[1])
}

// halt stops the latest peer with SIGTERM. Its log becomes stderr.
func scriptHalt(ts *testscript.TestScript, _ bool, _ []string) {
	s := *ts.Value(serverKey{}).(**server)
	ts.Check(s.stop())
	s.log.WriteTo(ts.Stderr())
}
