package main

import (
	"bufio"
	"fmt"
	"strings"
	"testing"

	"tidewater"
)

// A follower leaves its folder to other commands, and outlasts its station.
func TestChangesAreFollowed(t *testing.T) {
	t.Parallel()
	shore, reader := newFolder(t, t.TempDir()), folder{t, t.TempDir()}
	station := shore.serve()
	reader.must("", "join", shore.must("", "invite", "--role", "reader"), "--peer", station.ready[1])
	follower := reader.command("", "changes", "--follow")
	out, err := follower.StdoutPipe()
	if err != nil || follower.Start() != nil {
		t.Fatal("the follower did not start", err)
	}
	defer follower.Wait()
	defer follower.Process.Kill()
	lines := bufio.NewScanner(out)
	expect := func(starts ...string) {
		t.Helper()
		for _, start := range starts {
			if !lines.Scan() || !strings.HasPrefix(lines.Text(), start) {
				t.Fatalf("got the line %q, want %s…", lines.Text(), start)
			}
		}
	}
	expect(`{"root":`)
	shore.must("", "put", `{"occurrenceID":"a"}`)
	shore.must("", "sync")
	expect(`{"id":"a","before":null`, `{"root":`)
	reader.must("", "status")

	if err := station.stop(); err != nil {
		t.Fatal(err)
	}
	shore.must("", "delete", "a")
	shore.must("", "sync")
	shore.serve("--listen", station.ready[1])
	expect(`{"id":"a","before":{"occurrenceID":"a"},"after":null}`, `{"root":`)
}

// To hold a folder for as long as a command waits for it would take half a minute.
func TestFollow_outlastsWhatPasses(t *testing.T) {
	for err, want := range map[error]bool{
		tidewater.ErrUnreachable: true, tidewater.ErrBusy: true, tidewater.ErrBadInput: false, tidewater.ErrCollected: false,
	} {
		if got := mayPass(fmt.Errorf("a batch: %w", err)); got != want {
			t.Errorf("a feed goes on after %q: %v", err, got)
		}
	}
}
