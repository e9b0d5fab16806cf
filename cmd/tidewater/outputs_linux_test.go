package main

import (
	"bufio"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"tidewater/test/harness"
)

func TestACrashIsNotTakenForBadInput(t *testing.T) {
	t.Parallel()
	s := newFolder(t, t.TempDir()).serve()
	harness.Check(t, unix.Prlimit(s.cmd.Process.Pid, unix.RLIMIT_CORE, &unix.Rlimit{}, nil))
	harness.Check(t, s.cmd.Process.Signal(syscall.SIGQUIT)) // which the runtime ends as it does a fatal error
	if err := s.cmd.Wait(); err == nil || s.cmd.ProcessState.ExitCode() == exitBadInput || !strings.Contains(s.log.String(), "goroutine") {
		t.Errorf("it ended with %v, and the log has %.200s", err, &s.log)
	}
}

func TestACoreFileWouldHaveNoMemory(t *testing.T) {
	t.Parallel()
	s := newFolder(t, t.TempDir()).serve()
	if kinds := harness.Must(os.ReadFile(fmt.Sprintf("/proc/%d/coredump_filter", s.cmd.Process.Pid))); string(kinds) != "00000000\n" {
		t.Errorf("the kinds of memory that would be dumped are %s", kinds)
	}
}

func TestServeOutlivesTheReaderOfItsLog(t *testing.T) {
	t.Parallel()
	cmd := newFolder(t, t.TempDir()).command("", "serve", "--listen", "127.0.0.1:0")
	log, stdout := harness.Must(cmd.StderrPipe()), harness.Must(cmd.StdoutPipe())
	harness.Check(t, cmd.Start())
	s := &server{cmd: cmd}
	t.Cleanup(s.kill)
	harness.Must(bufio.NewReader(stdout).ReadString('\n'))
	harness.Check(t, log.Close())
	harness.Check(t, s.stop()) // which it logs
}

func TestAWriteWhoseRootCannotBePrintedSaysThatItIsSaved(t *testing.T) {
	t.Parallel()
	f := newFolder(t, t.TempDir())
	full := harness.Must(os.OpenFile("/dev/full", os.O_WRONLY, 0))
	defer full.Close()
	var stderr strings.Builder
	put := f.command("", "put", `{"occurrenceID":"a"}`)
	put.Stdout, put.Stderr = full, &stderr
	if err := put.Run(); err != nil || f.must("", "query") == "" || !strings.Contains(stderr.String(), f.field("root", "status")[:12]) {
		t.Errorf("the put ended with %v: %s", err, &stderr)
	}
}

func TestAWriteOutlivesTheReaderOfItsNotes(t *testing.T) {
	t.Parallel()
	r, w, err := os.Pipe()
	harness.Check(t, err)
	defer w.Close()
	harness.Check(t, r.Close())
	cmd := newFolder(t, t.TempDir()).command(`{"occurrenceID":"a"}`, "import", "-")
	cmd.Stdout, cmd.Stderr = w, w
	harness.Check(t, cmd.Run())
}
