package version_test

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"tidewater"
)

// buildCommand compiles the command, with flags for go build.
func buildCommand(dir string, flags ...string) (string, error) {
	binary := filepath.Join(dir, "tidewater")
	if out, err := exec.Command("go", slices.Concat([]string{"build", "-o", binary}, flags, []string{"tidewater/cmd/tidewater"})...).CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w\n%s", err, out)
	}
	return binary, nil
}

var buildOnce = sync.OnceValues(func() (string, error) { return buildCommand(buildDir) })

// thisBuild returns the command as it is in this source.
func thisBuild(t *testing.T) string {
	binary, err := buildOnce()
	check(t, err)
	return binary
}

// A peer is a folder, and the build that is installed on its machine.
type peer struct {
	t           *testing.T
	binary, dir string
	addr        string
	server      *exec.Cmd
}

func (p *peer) run(stdin string, args ...string) (stdout, stderr string, status int) {
	var out, errs bytes.Buffer
	cmd := exec.Command(p.binary, slices.Concat([]string{"--dir", p.dir, "--timeout", "2m"}, args)...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = strings.NewReader(stdin), &out, &errs
	if err := cmd.Run(); cmd.ProcessState == nil {
		p.t.Fatal(err)
	}
	return strings.TrimSpace(out.String()), errs.String(), cmd.ProcessState.ExitCode()
}

func (p *peer) feed(stdin string, args ...string) string {
	p.t.Helper()
	stdout, stderr, status := p.run(stdin, args...)
	if status != 0 {
		p.t.Fatalf("%s: %v: exit status %d\n%s", filepath.Base(p.dir), args, status, stderr)
	}
	return stdout
}

func (p *peer) must(args ...string) string { p.t.Helper(); return p.feed("", args...) }

// answer returns a digest of a query's lines, in any order.
func (p *peer) answer(filters ...string) string {
	p.t.Helper()
	lines := strings.Split(p.must(append([]string{"query"}, filters...)...), "\n")
	slices.Sort(lines)
	return fmt.Sprintf("%d lines, %x", len(lines), sha256.Sum256([]byte(strings.Join(lines, "\n"))))
}

func (p *peer) status() (s tidewater.Status) {
	p.t.Helper()
	check(p.t, json.Unmarshal([]byte(p.must("status", "--json")), &s))
	return s
}

// serve starts the peer on a new port.
func (p *peer) serve(args ...string) {
	p.t.Helper()
	cmd := exec.Command(p.binary, append([]string{"serve", "--dir", p.dir, "--listen", "127.0.0.1:0", "--sync", "manual", "--log-level", "warn"}, args...)...)
	cmd.Stderr = p.t.Output()
	stdout := must(cmd.StdoutPipe())
	check(p.t, cmd.Start())
	p.t.Cleanup(func() { cmd.Process.Kill(); cmd.Wait() })
	line, _ := bufio.NewReader(stdout).ReadString('\n')
	if !strings.HasPrefix(line, "ready ") {
		p.t.Fatalf("serve printed %q", line)
	}
	p.server, p.addr = cmd, strings.Fields(line)[1]
}

// restart stops the peer if it is serving, and starts another build at the same address.
func (p *peer) restart(binary string) {
	p.stop()
	p.binary = binary
	p.serve("--listen", p.addr)
}

func (p *peer) stop() {
	if p.server.ProcessState == nil {
		check(p.t, p.server.Process.Signal(syscall.SIGTERM))
		check(p.t, p.server.Wait())
	}
}

// files returns the hash of every file in the folder.
func (p *peer) files() map[string][32]byte {
	sums := map[string][32]byte{}
	check(p.t, filepath.WalkDir(p.dir, func(path string, d fs.DirEntry, err error) error {
		if err == nil && d.Type().IsRegular() {
			sums[path] = sha256.Sum256(must(os.ReadFile(path)))
		}
		return err
	}))
	return sums
}

// A fleet is three stations and a boat, in folders under one.
type fleet struct {
	t        *testing.T
	stations []*peer
	boat     *peer
}

func fleetIn(t *testing.T, binary, dir string) fleet {
	at := func(name string) *peer { return &peer{t: t, binary: binary, dir: filepath.Join(dir, name)} }
	return fleet{t, []*peer{at("station1"), at("station2"), at("station3")}, at("boat")}
}

// setUp creates the atlas, and leaves its stations serving.
func (f fleet) setUp() {
	first := f.stations[0]
	first.must("init", "--segment-bits", "7")
	first.serve()
	for _, s := range f.stations[1:] {
		s.must("join", first.must("invite", "--role", "station"), "--peer", first.addr)
		s.serve()
	}
	f.awaitCopies()
	f.boat.must("join", first.must("invite", "--role", "boat"), "--peer", first.addr)
}

func (f fleet) awaitCopies() {
	f.t.Helper()
	for _, s := range f.stations {
		eventually(f.t, "everything had all its copies", func() bool {
			st := s.status()
			return st.AllCopies && len(st.Stations) == len(f.stations)
		})
	}
}

// eventually waits for what happens in the background. The limit only ends a test that hangs.
func eventually(t *testing.T, what string, happened func() bool) {
	t.Helper()
	for start := time.Now(); !happened(); time.Sleep(100 * time.Millisecond) {
		if time.Since(start) > 3*time.Minute {
			t.Fatal("it never happened that " + what)
		}
	}
}

// west selects the records whose number ends in 0 to 4.
const west = "--bbox=0,0,5,90"

func puts(from, to int) string {
	var b strings.Builder
	for n := from; n < to; n++ {
		fmt.Fprintf(&b, `{"op":"put","doc":{"occurrenceID":"r%05d","scientificName":"Species %d","decimalLongitude":%d.5,"decimalLatitude":%d.25,"eventDate":"%d-06-01","individualCount":%d}}`+"\n",
			n, n%7, n%10, n/10%80, 1950+n%70, n*n%97)
	}
	return b.String()
}
