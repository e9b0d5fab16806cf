package main

import (
	"os"
	"os/signal"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestAnExportThatIsStoppedLeavesNoPartialFile(t *testing.T) {
	t.Parallel()
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	f, out := newFolder(t, t.TempDir()), filepath.Join(t.TempDir(), "cod.ndjson")
	f.must(records("a", 1, 0), "import", "-", "--licence", "CC0")

	// The credits go to a pipe that is full, so the export can't end by itself.
	check(unix.Mkfifo(out+".credits.txt", 0o600))
	pipe, err := unix.Open(out+".credits.txt", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	check(err)
	defer unix.Close(pipe)
	for err == nil || err == unix.EINTR {
		_, err = unix.Write(pipe, make([]byte, 4096))
	}
	left := func() []string {
		names, _ := filepath.Glob(out + ".*.partial")
		return names
	}
	for _, sig := range []unix.Signal{unix.SIGINT, unix.SIGTERM} {
		if signal.Ignored(sig) { // as in a shell's background, and then by the command too
			continue
		}
		cmd, ended := f.command("", "export", out), make(chan error, 1)
		check(cmd.Start())
		go func() { ended <- cmd.Wait() }()
		for left() == nil && len(ended) == 0 {
			time.Sleep(10 * time.Millisecond)
		}
		check(cmd.Process.Signal(sig))
		if err := <-ended; err == nil || err.Error() != "signal: "+sig.String() || left() != nil {
			t.Fatalf("the export ended with %v, and left %q", err, left())
		}
		if _, err := os.Stat(out); err == nil {
			t.Fatal("it saved its file")
		}
	}
}
