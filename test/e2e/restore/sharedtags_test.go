package restore_test

import (
	"errors"
	"strings"
	"testing"

	. "tidewater"
	. "tidewater/test/harness"
)

func TestSharedTag_ThatARestoreHasMovedIsRefused(t *testing.T) {
	t.Parallel()
	f, _ := Witnesses(t, 3)
	f.Load(5)
	first, second := f.Loaded, f.Stations[0].Rewrite(5, 1)
	sharer, user, other := f.Join("boat"), f.Join("boat"), f.Join("boat")
	restoreAll := backUpAll(f)
	Must(sharer.ShareTag(Patient, "paper", first))
	user.MustSync()
	user.Shows("paper", user.All(first))
	Stop(sharer, user)
	restoreAll()
	freshOnlyOnceAccepted(other, f.Stations[0])
	Must(other.ShareTag(Patient, "paper", second))

	user.OpenAtRest()
	Eventually(t, "the boat had heard of the new tag", func() bool {
		user.MustSync()
		return Must(user.Status(Patient)).SharedTags["paper"] == second
	})
	if _, err := user.Ask(Patient, Query{Root: "paper"}); !errors.Is(err, ErrBadInput) || !strings.Contains(err.Error(), first) {
		t.Errorf("a read at the name ends with: %v", err)
	}
	if waiting := Must(user.Status(Patient)).Waiting; !strings.Contains(strings.Join(waiting, "\n"), `"paper"`) {
		t.Errorf("its status says only %q", waiting)
	}
	Check(t, user.Untag(Patient, "paper"))
	user.Shows("paper", user.All(second))
	other.Shows("paper", user.All(second))
}

func TestAwaitCaughtUp_BringsTheSharedTags(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 3)
	f.Load(5)
	Must(s[0].ShareTag(Patient, "paper", f.Loaded))
	f.AwaitAllCopies()
	Stop(s...)
	s[2].Wipe()
	Start(s[2])
	if err := s[2].AwaitCaughtUp(Hasty); !errors.Is(err, ErrUnreachable) {
		t.Errorf("alone with an empty disk: %v", err)
	}
	Start(s[:2]...)
	Check(t, s[2].AwaitCaughtUp(Patient))
	if tags := Must(s[2].OwnStatus(Patient)).SharedTags; tags["paper"] != f.Loaded {
		t.Errorf("it has caught up, and lists %v", tags)
	}
}
