package main

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

const (
	killRounds = 6
	batchSize  = 150
)

// A ledger records what a peer confirmed, and checks it after the crashes.
type ledger struct {
	folder
	batches []string          // id prefixes of all writes that were started
	roots   map[string]string // of those, the ones that returned a root
}

// start begins a write of the next batch, by commit or by import.
func (l *ledger) start(verb string) (cmd *exec.Cmd, wait func()) {
	batch := fmt.Sprintf("batch%d", len(l.batches))
	l.batches = append(l.batches, batch)
	input := records(batch, batchSize, 20)
	if verb == "commit" {
		input = puts(input)
	}
	var stdout bytes.Buffer
	cmd = l.command(input, verb, "-")
	cmd.Stdout = &stdout
	if err := cmd.Start(); err != nil {
		l.t.Fatal(err)
	}
	return cmd, func() {
		cmd.Wait() // a root that was printed counts, however the process then ended
		if root := strings.TrimSpace(stdout.String()); root != "" {
			l.roots[batch] = root
		}
	}
}

// write makes a write that nothing interrupts, and returns how long it took.
func (l *ledger) write(verb string) time.Duration {
	began, confirmed := time.Now(), len(l.roots)
	_, wait := l.start(verb)
	wait()
	if len(l.roots) == confirmed {
		l.t.Fatalf("an undisturbed %s failed", verb)
	}
	return time.Since(began)
}

func (l *ledger) check() {
	head := l.must("", "query")
	for _, batch := range l.batches {
		n := strings.Count(head, `"`+batch+`/`)
		root, confirmed := l.roots[batch]
		if n != batchSize && (confirmed || n != 0) {
			l.t.Errorf("the head has %d records of %s (confirmed: %v)", n, batch, confirmed)
		}
		if !confirmed {
			continue
		}
		if got := l.must("", "query", "--root", root, "--count", "--id-from", batch+"/", "--id-to", batch+"0"); got != strconv.Itoa(batchSize) {
			l.t.Errorf("root %s has %s records of %s", root, got, batch)
		}
	}
	l.must("", "verify")
}

// Kills are spread over the time that an undisturbed write takes. Where they
// land varies from run to run, and what is checked holds wherever they do.
func TestKillMidWrite(t *testing.T) {
	t.Parallel()
	for _, verb := range []string{"commit", "import"} {
		for _, victim := range []string{"command", "server"} {
			t.Run(verb+"/"+victim, func(t *testing.T) {
				t.Parallel()
				l := &ledger{folder: newFolder(t, t.TempDir()), roots: map[string]string{}}
				var usual time.Duration
				for round := range killRounds {
					var s *server
					if victim == "server" {
						s = l.serve()
					}
					if round == 0 {
						usual = l.write(verb)
					}
					cmd, wait := l.start(verb)
					time.Sleep(usual * time.Duration(killRounds+2*round) / (3 * killRounds))
					if s != nil {
						s.kill()
					} else {
						cmd.Process.Kill()
					}
					wait()
				}
				l.write(verb)
				l.check()
			})
		}
	}
}

// Here the victim is sure to be in the middle: its input has yet to end.
func TestKillMidInput(t *testing.T) {
	t.Parallel()
	f := newFolder(t, t.TempDir())
	root := f.must(records("before", 3, 0), "import", "-")
	lines := records("cut", 300, 2000) // more than the pipe and the socket hold
	for _, victim := range []string{"command", "server"} {
		s := f.serve()
		for verb, input := range map[string]string{"import": lines, "commit": puts(lines)} {
			cmd := f.command("", verb, "-")
			cmd.Stdin = nil
			stdin, err := cmd.StdinPipe()
			if err != nil || cmd.Start() != nil {
				t.Fatal("can't start", verb)
			}
			if _, err := io.WriteString(stdin, input); err != nil {
				t.Fatal(err)
			}
			if victim == "server" {
				s.kill()
				s = f.serve()
			} else {
				cmd.Process.Kill()
			}
			if cmd.Wait() == nil {
				t.Errorf("%s succeeded although the %s was killed", verb, victim)
			}
		}
		if err := s.stop(); err != nil {
			t.Fatal(err)
		}
		if got := f.must("", "query"); strings.Count(got, "occurrenceID") != 3 || got != f.must("", "query", "--root", root) {
			t.Errorf("after killing the %s, the head has %d records", victim, strings.Count(got, "occurrenceID"))
		}
	}
}

func TestFlippedBitsAreReportedAndNeverServed(t *testing.T) {
	t.Parallel()
	f := newFolder(t, t.TempDir())
	settled := f.must("", "merge", f.must(records("a", 300, 100), "import", "-"))
	queries := [][]string{
		{"query"},
		{"query", "--root", settled},
		{"query", "--root", settled, "--from", "1900"},
		{"query", "--root", settled, "--species", "Species 3"},
	}
	var answers [][]string
	for _, q := range queries {
		answers = append(answers, slices.Sorted(strings.Lines(f.must("", q...)+"\n")))
	}

	flipBits(t, largestFile(t, f.dir), 5000)
	for i, q := range queries {
		stdout, stderr, status := f.run("", append(q, "--timeout", "1s")...)
		if status == exitDone && !slices.Equal(slices.Sorted(strings.Lines(stdout)), answers[i]) {
			t.Errorf("%v gave a wrong answer", q)
		}
		if status != exitDone && (stdout != "" || status == exitBadInput || !strings.Contains(stderr, "tidewater: ")) {
			t.Errorf("%v: exit status %d after %d bytes of answer: %s", q, status, len(stdout), stderr)
		}
	}
	stdout, stderr, status := f.run("", "verify", "--root", settled, "--timeout", "1s")
	if status == exitDone || !strings.Contains(stdout+stderr, "damaged") {
		t.Errorf("verify: exit status %d: %s%s", status, stdout, stderr)
	}
}

func largestFile(t *testing.T, dir string) (largest string) {
	var most int64
	err := filepath.WalkDir(dir, func(path string, d fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		info, err := d.Info()
		if err == nil && info.Mode().IsRegular() && info.Size() > most && d.Name() != "ballast" { // which nothing reads
			largest, most = path, info.Size()
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return largest
}

// flipBits flips two bits, which is too many to repair, in every stride bytes of a file.
func flipBits(t *testing.T, path string, stride int) {
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for i := stride; i < len(data); i += stride {
		data[i] ^= 0x30
	}
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
}
