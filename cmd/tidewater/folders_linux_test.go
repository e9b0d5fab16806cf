package main

import (
	"os/exec"
	"testing"

	"tidewater/test/knownbug"
)

func TestKnownBugStatusFailsOnceAnOldBackupIsCopiedOverAJournal(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "status exits 3", func(t *testing.T) {
		shore, boat, backup := newFolder(t, t.TempDir()), folder{t, t.TempDir()}, t.TempDir()
		boat.must("", "join", shore.must("", "invite", "--role", "boat"), "--peer", shore.serve().ready[1])
		copyOver := func(from, to string) {
			if out, err := exec.Command("cp", "-a", from+"/.", to).CombinedOutput(); err != nil {
				t.Fatalf("%v: %s", err, out)
			}
		}
		copyOver(boat.dir, backup)
		boat.must(puts(records("a", 1, 0)), "commit", "-")
		boat.must("", "sync")
		boat.must(puts(records("b", 1, 0)), "commit", "-")
		copyOver(backup, boat.dir)
		if _, stderr, status := boat.run("", "status", "--timeout", "3s"); status != exitDone {
			t.Errorf("status exits %d: %s", status, stderr)
		}
	})
}
