package restore_test

import (
	"bytes"
	"errors"
	"os"
	"strings"
	"testing"

	. "tidewater"
	"tidewater/internal/db/head"
	"tidewater/internal/model/history"
	. "tidewater/test/harness"
)

func TestGoBack_keepsOwnCommitsThatStandOnTheRoot(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 1)
	f.Load(1)
	office, boat := s[0], f.Join("boat")
	office.MustCommit(Put(1))
	settleFresh(office, 2)
	settleFresh(boat, 3)
	Stop(office)
	if result := Must(goBack(office, f.Loaded, false)); result.Kept != 2 || result.Forgotten != 2 {
		t.Errorf("going back gives %+v", result)
	}
	Start(office)
	if root := office.MustSync().Root; len(office.All(root)) != 3 || office.Has(IDOf(3)) {
		t.Errorf("the records are %q", office.All(root))
	}
}

func TestGoBack_hasOwnCommitsOnALaterRootSavedFirst(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 1)
	f.Load(1)
	office, boat := s[0], f.Join("boat")
	settleFresh(boat, 3)
	office.MustSync()
	settleFresh(office, 1)
	office.MustCommit(Put(2), Remove(0))
	office.MustSync()
	Stop(office)
	for range 2 {
		if _, err := goBack(office, f.Loaded, false); !errors.Is(err, ErrBadInput) {
			t.Fatalf("going back gives %v", err)
		}
	}
	var file bytes.Buffer
	office.OpenAtRest()
	Check(t, office.PendingEdits(Hasty, Filter{}, &file))
	Stop(office)
	Must(goBack(office, f.Loaded, true))
	Start(office)
	Must(office.Commit(Patient, &file, CommitOptions{}))
	if root := office.MustSync().Root; len(office.All(root)) != 2 || !office.Has(IDOf(1)) || !office.Has(IDOf(2)) {
		t.Errorf("the records are %q", office.All(root))
	}
}

func TestGoBack_tellsOfOwnCommitsThatWereDroppedAsSurplus(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 1)
	f.Load(1)
	office := s[0]
	office.MustCommit(Put(1))
	surplus := office.LastRun()
	office.MustSync()
	Check(t, os.Remove(head.NotePath(surplus.LastTip()))) // as a reboot does, which ends that writer
	settleFresh(office, 2)
	Stop(office)
	office.OpenAtRest()
	Check(t, office.Core().DB.Unshelve([]history.Info{surplus}))
	_, refusal := office.GoBack(Patient, f.Loaded, false)
	var file bytes.Buffer
	Check(t, office.PendingEdits(Hasty, Filter{}, &file))
	if !strings.Contains(file.String(), IDOf(1)) && !strings.Contains(refusal.Error(), "must be made again") {
		t.Error("a commit is neither saved nor told of")
	}
}

func TestGoBack_toATag(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 1)
	f.Load(1)
	office := s[0]
	Must(office.Tag(Patient, "own", f.Loaded))
	Must(office.ShareTag(Patient, "shared", f.Loaded))
	settleFresh(f.Join("boat"), 1)
	Stop(office)
	if _, err := goBack(office, "unknown", false); !errors.Is(err, ErrBadInput) {
		t.Errorf("going back to no tag gives %v", err)
	}
	for _, name := range []string{"own", "shared"} {
		if result := Must(goBack(office, name, false)); result.Root != f.Loaded {
			t.Errorf("going back to %s gives %+v", name, result)
		}
	}
}
