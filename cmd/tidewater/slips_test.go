package main

import (
	"context"
	"os"
	"strings"
	"testing"
	"time"

	"tidewater"
)

func TestANewTagCannotHideTheStartOfARoot(t *testing.T) {
	t.Parallel()
	f := newFolder(t, t.TempDir())
	first, second := f.must(`{"occurrenceID":"a"}`, "put", "-"), f.must(`{"occurrenceID":"b"}`, "put", "-")
	for _, name := range []string{first[:4], first[:5], first[:8]} {
		if len(name) == 4 && name >= "1900" && name <= "2099" && strings.Trim(name, "0123456789") == "" {
			continue
		}
		if _, stderr, status := f.run("", "tag", name); status != exitBadInput || !strings.Contains(stderr, "start of root") {
			t.Errorf("tag %s exits %d: %s", name, status, stderr)
		}
	}
	f.must("", "tag", "2025")
	f.must("", "tag", second[:11])
}

// oldHead returns a boat that isn't following its station, and the commands that tell of its head's commits and conflicts.
func oldHead(t *testing.T) (boat folder, commands [][]string) {
	shore, boat := newFolder(t, t.TempDir()), folder{t, t.TempDir()}
	root := shore.must(records("a", 1, 0), "import", "-")
	boat.must("", "join", shore.must("", "invite", "--role", "boat"), "--peer", shore.serve().ready[1])
	boat.must(`{"occurrenceID":"b"}`, "put", "-")
	boat.must("", "sync")
	return boat, [][]string{{"conflicts"}, {"log"}, {"history", "b"}, {"diff", root}, {"log", "--writers"}}
}

func TestCommitsAndConflictsOfAnOldHeadSaySoWithJSON(t *testing.T) {
	t.Parallel()
	boat, commands := oldHead(t)
	for _, args := range commands {
		stdout, stderr, _ := boat.run("", append(args, "--json", "--timeout", "1m")...)
		isList := args[0] == "conflicts" || args[0] == "diff"
		if isList && !strings.Contains(stderr, "from the last sync") || !isList && !strings.Contains(stdout, `"stale":{"synced":`) {
			t.Errorf("%q prints %q, and says %q", args, stdout, stderr)
		}
	}
}

func TestInAScriptCommitsAndConflictsSayThatTheHeadIsOld(t *testing.T) {
	t.Parallel()
	boat, commands := oldHead(t)
	for _, args := range commands {
		if _, stderr, _ := boat.run("", append(args, "--timeout", "1m")...); !strings.Contains(stderr, "from the last sync") {
			t.Errorf("%q says nothing of its head's age", args)
		}
	}
}

type fixedStatus struct {
	tidewater.DB
	status tidewater.Status
}

func (f fixedStatus) OwnStatus(context.Context) (tidewater.Status, error) { return f.status, nil }

func TestAScriptIsToldOfAServingPeersHeadUnlessThatHasJustSynced(t *testing.T) {
	file, err := os.Create(t.TempDir() + "/stderr")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	for age, told := range map[time.Duration]bool{0: false, 2 * time.Minute: true, -time.Hour: true} {
		a, synced := &app{stderr: file}, time.Now().Add(-age)
		a.checkStale(t.Context(), fixedStatus{status: tidewater.Status{Serving: true, Synced: synced, Stale: &tidewater.Stale{Synced: synced}}}, "")
		if (a.stale != nil) != told {
			t.Errorf("%v after a sync, the head is called stale: %v", age, !told)
		}
	}
}
