package main

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"tidewater/test/harness"
)

// atTerminal runs a command with a terminal as its stdin and stderr, on which typed is typed.
func (f folder) atTerminal(typed string, args ...string) (stdout, screen string) {
	return f.answering(nil, typed, args...)
}

// answering is atTerminal, but calls meanwhile, unless that is nil, while the first question is on the screen.
func (f folder) answering(meanwhile func(), typed string, args ...string) (stdout, screen string) {
	check := func(err error) {
		if err != nil {
			f.t.Fatal(err)
		}
	}
	keyboard, terminal := openTerminal(f.t)
	var err error
	var out strings.Builder
	cmd := f.command("", args...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = terminal, &out, terminal
	cmd.SysProcAttr = &unix.SysProcAttr{Setsid: true, Setctty: true}
	check(cmd.Start())
	terminal.Close()
	var shown []byte
	display := bufio.NewReader(keyboard)
	if meanwhile != nil {
		shown, err = display.ReadBytes('?')
		check(err)
		meanwhile()
	}
	_, err = keyboard.WriteString(typed)
	check(err)
	rest, _ := io.ReadAll(display) // which ends with an error, once the command has gone
	shown = append(shown, rest...)
	if err := cmd.Wait(); !strings.Contains(string(shown), "nothing was written") {
		check(err)
	}
	return out.String(), string(shown)
}

func TestKeepOffersToSyncAtATerminal(t *testing.T) {
	t.Parallel()
	shore, boat := newFolder(t, t.TempDir()), folder{t, t.TempDir()}
	station := shore.serve()
	boat.must("", "join", shore.must("", "invite", "--role", "boat"), "--peer", station.ready[1])
	shore.must(records("a", 5, 0), "import", "-")
	shore.must("", "sync")
	for _, c := range []struct{ typed, want string }{{"n\n", "Keeping 0 records"}, {"\x04", "Keeping 0 records"}, {"y\n", "Keeping 5 records"}} {
		if stdout, screen := boat.atTerminal(c.typed, "keep"); !strings.HasPrefix(stdout, c.want) || !strings.Contains(screen, "Sync first?") {
			t.Errorf("after %q, stdout has %q, and the terminal %q", c.typed, stdout, screen)
		}
	}
}

func TestALargeSearchAsksFirstAtATerminal(t *testing.T) {
	t.Parallel()
	shore, boat := newFolder(t, t.TempDir()), folder{t, t.TempDir()}
	shore.must(records("a", askAbove+1, 0), "import", "-")
	boat.must("", "join", shore.must("", "invite", "--role", "boat"), "--peer", shore.serve().ready[1])
	boat.must("", "sync")
	for flag, want := range map[string]string{"--count": "100001\n", "--min-depth=5": ""} { // which download nothing
		if stdout, screen := boat.atTerminal("", "query", flag); stdout != want || strings.Contains(screen, "may download") {
			t.Errorf("with %s, stdout has %q, and the terminal %q", flag, stdout, screen)
		}
	}
	question := regexp.MustCompile(`reads up to 100,001 records, and may download [2-4](\.\d)? MB`)
	for _, asks := range []bool{true, false} { // the second time, it is all aboard
		stdout, screen := boat.atTerminal("y\n", "query")
		if lines := strings.Count(stdout, "\n"); lines != 100001 || question.MatchString(screen) != asks {
			t.Errorf("stdout has %d lines, and the terminal %q", lines, screen)
		}
	}
}

func TestReplacingOthersRecordsAsksFirstAtATerminal(t *testing.T) {
	t.Parallel()
	shore, boat := newFolder(t, t.TempDir()), folder{t, t.TempDir()}
	imported := shore.must(records("a", 12, 0), "import", "-")
	boat.must("", "join", shore.must("", "invite", "--role", "boat"), "--peer", shore.serve().ready[1])
	write := func(text string) string {
		path := filepath.Join(t.TempDir(), "file.ndjson")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	checked := func(prefix string) string {
		return strings.ReplaceAll(records(prefix, 12, 0), "}\n", `,"checked":true}`+"\n")
	}
	for question, args := range map[string][]string{
		"this replaces 12 records": {"commit", write(puts(checked("a")))},
		"replaces 12 records that": {"import", write(checked("a")), "--replace"},
		"this deletes 12 records":  {"revert", imported},
	} {
		if _, screen := boat.atTerminal("\n", args...); !strings.Contains(screen, question) || boat.must("", "pending") != "" {
			t.Errorf("%s wrote without consent, and the terminal has %q", args[0], screen)
		}
	}
	boat.must(puts(records("own", 12, 0)), "commit", "-")
	harmless := records("a", 12, 0) + records("new", 12, 0) + checked("own")
	if _, screen := boat.atTerminal("", "commit", write(puts(harmless))); strings.Contains(screen, "Go on?") {
		t.Errorf("unchanged, new and its own records made the boat ask: %q", screen)
	}
	shore.must(records("b", 12, 0), "import", "-")
	boat.must("", "sync")
	boat.atTerminal("y\n", "commit", write(puts(checked("b"))))
	if n := boat.must("", "query", "--where=checked=true", "--count"); n != "24" {
		t.Errorf("after consent, %s records are replaced", n)
	}
}

func TestAListInAnotherTerminalShowsNothingInThisOne(t *testing.T) {
	t.Parallel()
	for _, served := range []bool{false, true} {
		f := newFolder(t, t.TempDir())
		if served {
			f.serve()
		}
		base := f.must(`{"op":"put","doc":{"occurrenceID":"a"}}`, "commit", "-")
		set := func(x string) { f.must(`{"op":"patch","id":"a","set":{"x":`+x+`}}`, "commit", "-", "--root", base) }
		set("1")
		set("2")
		f.must("", "conflicts")
		set("3")
		f.atTerminal("", "conflicts")
		if _, stderr, status := f.run("", "resolve", "a", "x=2"); status != 2 {
			t.Fatalf("resolve exits %d: %s", status, stderr)
		}
		f.must("", "conflicts")
		f.must("", "resolve", "a", "x=2")
	}
}

// The second reading of a pipe finds nothing, so the records would lose their places and dates.
func TestAnImportThatAskedDoesNotReadItsEventsFromAPipeAgain(t *testing.T) {
	t.Parallel()
	shore, boat := newFolder(t, t.TempDir()), folder{t, t.TempDir()}
	shore.must(records("a", 12, 0), "import", "-")
	boat.must("", "join", shore.must("", "invite", "--role", "boat"), "--peer", shore.serve().ready[1])
	path := filepath.Join(t.TempDir(), "file.ndjson")
	if err := os.WriteFile(path, []byte(strings.ReplaceAll(records("a", 12, 0), "}\n", `,"checked":true}`+"\n")), 0o600); err != nil {
		t.Fatal(err)
	}
	_, screen := boat.atTerminal("y\n", "import", path, "--replace", "--events", os.DevNull)
	if !strings.Contains(screen, "can't be read again") || boat.must("", "pending") != "" {
		t.Errorf("the terminal has %q", screen)
	}
}

func TestCommitsAndConflictsOfAnOldHeadSaySoAtATerminal(t *testing.T) {
	t.Parallel()
	shore, boat := newFolder(t, t.TempDir()), folder{t, t.TempDir()}
	root := shore.must(records("a", 1, 0), "import", "-")
	boat.must("", "join", shore.must("", "invite", "--role", "boat"), "--peer", shore.serve().ready[1])
	boat.must(`{"occurrenceID":"b"}`, "put", "-")
	boat.must("", "sync")
	for _, args := range [][]string{{"conflicts"}, {"log"}, {"history", "b"}, {"diff", root}, {"log", "--root", root}} {
		_, screen := boat.atTerminal("", append(args, "--timeout", "1m")...)
		if strings.Contains(screen, "from the last sync") != (len(args) < 3) {
			t.Errorf("after %q, the terminal has %q", args, screen)
		}
	}
}

func openTerminal(t *testing.T) (keyboard, terminal *os.File) {
	keyboard, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	harness.Check(t, err)
	t.Cleanup(func() { keyboard.Close() })
	harness.Check(t, unix.IoctlSetPointerInt(int(keyboard.Fd()), unix.TIOCSPTLCK, 0))
	n, err := unix.IoctlGetInt(int(keyboard.Fd()), unix.TIOCGPTN)
	harness.Check(t, err)
	terminal, err = os.OpenFile(fmt.Sprint("/dev/pts/", n), os.O_RDWR|unix.O_NOCTTY, 0)
	harness.Check(t, err)
	return keyboard, terminal
}

func TestTerminal_GetsNoControlCharacters(t *testing.T) {
	t.Parallel()
	f := newFolder(t, t.TempDir())
	f.must("", "put", `{"occurrenceID":"a","scientificName":"Ål\u001b]0;x\u0007 `+"\u009b2J"+`"}`)
	for _, command := range []string{"query --format csv", "query --format ndjson", "get a", "history a", "checklist"} {
		keyboard, terminal := openTerminal(t)
		cmd := f.command("", strings.Fields(command)...)
		cmd.Stdout = terminal
		harness.Check(t, cmd.Run())
		terminal.Close()
		shown, _ := io.ReadAll(keyboard) // which ends with an error
		if strings.ContainsAny(string(shown), "\x1b\a\u009b") || !strings.Contains(string(shown), `\u009b2J`) || !strings.Contains(string(shown), "Ål") {
			t.Errorf("%s shows %q", command, shown)
		}
	}
	if piped := f.must("", "query", "--format", "csv"); !strings.Contains(piped, "Ål\x1b]0;x\a \u009b2J") {
		t.Errorf("a pipe gets %q", piped)
	}
}
