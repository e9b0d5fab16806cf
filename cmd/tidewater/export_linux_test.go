package main

import (
	"cmp"
	"errors"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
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

// This process catches the signal too, so it outlives the moment between the tidying and the end of a command.
func TestAnExportThatIsBeingStoppedBeginsNoOtherFile(t *testing.T) {
	out, caught := filepath.Join(t.TempDir(), "cod.csv"), make(chan os.Signal, 2)
	signal.Notify(caught, unix.SIGTERM)
	defer signal.Stop(caught)
	tidyIfStopped([]string{out})
	if err := unix.Kill(os.Getpid(), unix.SIGTERM); err != nil {
		t.Fatal(err)
	}
	<-caught
	<-caught // the one that follows the tidying

	ended := make(chan error)
	go func() { ended <- replaceFile(out, func(*os.File) error { return nil }) }()
	select {
	case err := <-ended:
		t.Errorf("a file was begun after the tidying, with the error %v", err)
	case <-time.After(300 * time.Millisecond): // it would wait for ever
		beginning.TryLock()
		beginning.Unlock()
		<-ended
	}
}

// A closed folder stands in for the system's refusal of another user's link, which a test can't switch on.
func TestAnExportFollowsNoLinkThatTheSystemWouldNot(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	link, target := filepath.Join(dir, "link"), filepath.Join(dir, "closed", "cod.csv")
	if err := cmp.Or(os.Mkdir(filepath.Dir(target), 0), os.Symlink(target, link)); err != nil {
		t.Fatal(err)
	}
	defer os.Remove(filepath.Dir(target))
	got := make(chan string)
	go func() {
		runtime.LockOSThread() // for good, as the thread gives up what lets root into any folder
		if err := unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &new([2]unix.CapUserData)[0]); err != nil && os.Geteuid() == 0 {
			t.Error(err)
		}
		got <- followLinks(link)
	}()
	if name := <-got; name != link {
		t.Errorf("the export would go to %s", name)
	}
}

func TestReplaceFile_KeepsItsPermissions(t *testing.T) {
	for _, mode := range []os.FileMode{0o600, 0o664} {
		path := filepath.Join(t.TempDir(), "out.csv")
		err := errors.Join(os.WriteFile(path, nil, mode), os.Chmod(path, mode), replaceFile(path, func(*os.File) error { return nil }))
		if info, _ := os.Stat(path); err != nil || info.Mode() != mode {
			t.Errorf("a file of mode %v has become %+v, %v", mode, info, err)
		}
	}
}
