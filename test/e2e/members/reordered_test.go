package members_test

import (
	"fmt"
	"slices"
	"testing"

	. "tidewater"
	"tidewater/internal/model/history"
	. "tidewater/test/harness"
)

func TestRevert_LeavesWhatASecondCopyHasReplaced(t *testing.T) {
	t.Parallel()
	tern, skua, there, heal := lostBase(t)
	skua.MustCommit(PutA(`"locality":"bay"`))
	skua.SyncWith(there)
	tern.SyncWith(there)
	tern.MustCommit(PutA(`"n":1`))
	here := heal().Addr()
	var known []history.Tip
	copyBy := func(p *TestPeer) RevertOptions {
		p.SyncWith(here)
		db := p.Core().DB
		made := slices.DeleteFunc(Must(db.LogTips(Patient, db.Head())), func(tip history.Tip) bool { return slices.Contains(known, tip) })
		if known = append(known, made...); len(made) != 1 {
			t.Fatalf("the call has made %d commits", len(made))
		}
		return RevertOptions{Root: made[0].Hash.String()}
	}
	first, _, second := copyBy(tern), copyBy(skua), copyBy(tern)
	if r := Must(tern.Revert(Patient, first)); r.Edits != 0 || fmt.Sprint(r.LeftAlone) != "[{a [locality]}]" {
		t.Errorf("the revert of the first copy reports %+v", r)
	}
	Must(tern.Revert(Patient, second))
	Must(tern.Revert(Patient, first))
	showsWithoutConflict(tern, []string{DocA(`"locality":"bay"`) + "\n"})
}
