package main

import (
	"fmt"
	"os/exec"
	"testing"

	"tidewater/test/knownbug"
)

func TestKnownBugStatusFailsOnceAnOldBackupIsCopiedOverAJournal(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "status exits 3", func(t *testing.T) {
		shore := newFolder(t, t.TempDir())
		addr := shore.serve().ready[1]
		copyOver := func(from, to string) {
			if out, err := exec.Command("cp", "-a", from+"/.", to).CombinedOutput(); err != nil {
				t.Fatalf("%v: %s", err, out)
			}
		}
		for i := range 25 { // it shows about every second time
			boat, backup := folder{t, t.TempDir()}, t.TempDir()
			boat.must("", "join", shore.must("", "invite", "--role", "boat"), "--peer", addr)
			copyOver(boat.dir, backup)
			boat.must(puts(records(fmt.Sprint("a", i), 1, 0)), "commit", "-")
			boat.must("", "sync")
			boat.must(puts(records(fmt.Sprint("b", i), 1, 0)), "commit", "-")
			copyOver(backup, boat.dir)
			if _, stderr, status := boat.run("", "status", "--timeout", "3s"); status != exitDone {
				t.Fatalf("status exits %d: %s", status, stderr)
			}
		}
	})
}
