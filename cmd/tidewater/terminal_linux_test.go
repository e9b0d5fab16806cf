package main

import (
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// atTerminal runs a command with a terminal as its stdin and stderr, on which typed is typed.
func (f folder) atTerminal(typed string, args ...string) (stdout, screen string) {
	check := func(err error) {
		if err != nil {
			f.t.Fatal(err)
		}
	}
	keyboard, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	check(err)
	defer keyboard.Close()
	check(unix.IoctlSetPointerInt(int(keyboard.Fd()), unix.TIOCSPTLCK, 0))
	n, err := unix.IoctlGetInt(int(keyboard.Fd()), unix.TIOCGPTN)
	check(err)
	terminal, err := os.OpenFile(fmt.Sprint("/dev/pts/", n), os.O_RDWR|unix.O_NOCTTY, 0)
	check(err)
	var out strings.Builder
	cmd := f.command("", args...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = terminal, &out, terminal
	check(cmd.Start())
	terminal.Close()
	_, err = keyboard.WriteString(typed)
	check(err)
	shown, _ := io.ReadAll(keyboard) // which ends with an error, once the command has gone
	check(cmd.Wait())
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

func TestASearchWithNoIndexSaysSoAtATerminal(t *testing.T) {
	t.Parallel()
	f := newFolder(t, t.TempDir())
	for flag, want := range map[string]bool{"--min-depth=5": true, "--from=2020": false, "--where=occurrenceID=a": false} {
		if _, screen := f.atTerminal("", "query", "--taxon=Gadus", flag); strings.Contains(screen, "whole atlas") != want {
			t.Errorf("with %s, the terminal has %q", flag, screen)
		}
	}
}
