package main

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"tidewater/test/testnet"
)

// TestMain puts this binary on the PATH as tidewater, so tests run real processes.
func TestMain(m *testing.M) {
	// Or every process would linger for a second under the race detector.
	os.Setenv("GORACE", strings.TrimSpace(os.Getenv("GORACE")+" atexit_sleep_ms=0"))
	testscript.Main(testnet.OwnCache{M: m}, map[string]func(){"tidewater": main})
}

// A folder is one peer, driven through the command line.
type folder struct {
	t   *testing.T
	dir string
}

func newFolder(t *testing.T, dir string) folder {
	f := folder{t, dir}
	f.must("", "init", "--segment-bits", "8")
	return f
}

func (f folder) command(stdin string, args ...string) *exec.Cmd {
	cmd := exec.Command("tidewater", append(args, "--dir", f.dir)...)
	cmd.Stdin = strings.NewReader(stdin)
	return cmd
}

func (f folder) run(stdin string, args ...string) (stdout, stderr string, status int) {
	var out, errs bytes.Buffer
	cmd := f.command(stdin, args...)
	cmd.Stdout, cmd.Stderr = &out, &errs
	if err := cmd.Run(); cmd.ProcessState == nil {
		return "", err.Error(), -1
	}
	return out.String(), errs.String(), cmd.ProcessState.ExitCode()
}

// must returns the trimmed stdout of a command that has to succeed.
func (f folder) must(stdin string, args ...string) string {
	f.t.Helper()
	stdout, stderr, status := f.run(stdin, args...)
	if status != exitDone {
		f.t.Fatalf("%v: exit status %d\n%s%s", args, status, stdout, stderr)
	}
	return strings.TrimSpace(stdout)
}

// A server is a running `tidewater serve`.
type server struct {
	cmd   *exec.Cmd
	log   bytes.Buffer
	ready []string // the words of its ready line
}

func startServer(cmd *exec.Cmd) (*server, error) {
	s := &server{cmd: cmd}
	cmd.Stderr = &s.log
	stdout, err := cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	line, _ := bufio.NewReader(stdout).ReadString('\n')
	if s.ready = strings.Fields(line); len(s.ready) < 2 || s.ready[0] != "ready" {
		s.kill()
		return nil, fmt.Errorf("serve printed %q\n%s", line, &s.log)
	}
	return s, nil
}

func (f folder) serve(args ...string) *server {
	f.t.Helper()
	s, err := startServer(f.command("", append([]string{"serve", "--listen", "127.0.0.1:0"}, args...)...))
	if err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(s.kill)
	return s
}

func (s *server) kill() {
	s.cmd.Process.Kill()
	s.cmd.Wait()
}

// stop fails unless the server ends cleanly on SIGTERM.
func (s *server) stop() error {
	if err := s.cmd.Process.Signal(syscall.SIGTERM); err != nil {
		return err
	}
	if err := s.cmd.Wait(); err != nil {
		return fmt.Errorf("serve: %w\n%s", err, &s.log)
	}
	return nil
}

// records returns n NDJSON records whose ids start with prefix. Each has 2*noise
// random hex digits, so it takes at least noise bytes of disk.
func records(prefix string, n, noise int) string {
	var seed [32]byte
	copy(seed[:], prefix)
	source := rand.NewChaCha8(seed)
	random := rand.New(source)
	var out strings.Builder
	remarks := make([]byte, noise)
	for i := range n {
		io.ReadFull(source, remarks)
		fmt.Fprintf(&out, `{"occurrenceID":"%s/%06d","scientificName":"Species %d","decimalLongitude":%d,"decimalLatitude":%d,"eventDate":"%d-06-01","occurrenceRemarks":"%x"}`+"\n",
			prefix, i, random.IntN(20), random.IntN(360)-180, random.IntN(180)-90, 1950+random.IntN(80), remarks)
	}
	return out.String()
}

// puts turns records into edits.
func puts(records string) string {
	var out strings.Builder
	for line := range strings.Lines(records) {
		fmt.Fprintf(&out, `{"op":"put","doc":%s}`+"\n", strings.TrimSpace(line))
	}
	return out.String()
}
