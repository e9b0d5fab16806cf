package main

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"
)

func TestStatusOnceAnOldBackupIsCopiedOverAJournal(t *testing.T) {
	t.Parallel()
	shore := newFolder(t, t.TempDir())
	server := shore.serve()
	copyOver := func(from, to string) {
		if out, err := exec.Command("cp", "-a", from+"/.", to).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
	}
	boats := make([]folder, 26) // each head has two bases, in the order of their hashes
	for i := range boats {
		boat, backup := folder{t, t.TempDir()}, t.TempDir()
		boat.must("", "join", shore.must("", "invite", "--role", "boat"), "--peer", server.ready[1])
		copyOver(boat.dir, backup)
		boat.must(puts(records(fmt.Sprint("a", i), 1, 0)), "commit", "-")
		boat.must("", "sync")
		boat.must(puts(records(fmt.Sprint("b", i), 1, 0)), "commit", "-")
		copyOver(backup, boat.dir)
		boats[i] = boat
	}
	for i, boat := range boats {
		if i == len(boats)/2 {
			server.kill() // the rest are at sea
		}
		if out, stderr, status := boat.run("", "status", "--timeout", "3s"); status != exitDone || !strings.Contains(out, "1 commit with 1 edit") {
			t.Errorf("on boat %d, status exits %d: %s%s", i, status, out, stderr)
		}
		if i < len(boats)/2 {
			boat.must("", "sync")
			shore.must("", "get", fmt.Sprintf("b%d/000000", i))
		}
	}
}
