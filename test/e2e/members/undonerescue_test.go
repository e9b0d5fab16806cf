package members_test

import (
	"bytes"
	"context"
	"errors"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	. "tidewater"
	"tidewater/internal/db/head"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	. "tidewater/test/harness"
)

// rescueAndRevert commits a folder's file, with another text for its list of current members, and reverts that.
func rescueAndRevert(t *testing.T, folder, station *TestPeer, current string) (root string, left []string) {
	t.Helper()
	var file bytes.Buffer
	Check(t, folder.PendingEdits(Patient, Filter{}, &file))
	text := regexp.MustCompile(`,"current":\[.*?\]`).ReplaceAllString(file.String(), current)
	root = Must(station.Commit(Patient, strings.NewReader(text), CommitOptions{})).Root
	for _, l := range Must(station.Revert(Patient, RevertOptions{Root: root})).LeftAlone {
		left = append(left, l.ID+" "+strings.Join(l.Fields, " "))
	}
	return root, left
}

const asPrinted = "$0"

func TestRescue_IsUndoneAfterSwapsBothWays(t *testing.T) {
	t.Parallel()
	put := func(n int, fields string) string {
		return `{"op":"put","doc":{"occurrenceID":"` + IDOf(n) + `",` + fields + `}}`
	}
	start := func() (*Fleet, *TestPeer) {
		f := NewFleet(t, 1, 4)
		for n := range 8 {
			f.Stations[0].MustCommit(put(n, `"a":1,"b":1`))
		}
		f.Stations[0].MustSync()
		return f, f.Stations[0]
	}
	terns := []string{
		Patch(1, `"b":2`), Patch(2, `"a":2`), Patch(3, `"b":2`), Patch(4, `"b":2`), Remove(5), put(6, `"c":2`),
		put(10, `"a":2`), put(11, `"a":2`), Patch(12, `"b":2`), Remove(13),
	}
	_, withoutSkua := start()
	withoutSkua.MustCommit(put(12, `"a":9`), put(13, `"a":9`))
	withoutSkua.MustCommit(terns...)
	want := withoutSkua.All("")

	f, station := start()
	skua, tern := f.Join("boat"), f.Join("boat")
	skua.MustCommit(Patch(0, `"a":9`), Patch(1, `"a":9`), Patch(2, `"a":9,"b":9`), put(3, `"c":9`), Patch(5, `"a":9`),
		Remove(6), Remove(7), put(12, `"a":9`), put(13, `"a":9`), put(14, `"a":9`))
	byFile(skua, tern)
	tern.MustCommit(terns...)
	byFile(tern, skua)
	skua.MustCommit(Patch(1, `"b":9`), Remove(4), Patch(10, `"a":9`), Remove(11))
	revoke(f, skua)
	root, left := rescueAndRevert(t, skua, station, asPrinted)
	if !slices.Equal(left, []string{IDOf(12) + " _carried _rescued"}) {
		t.Errorf("the revert lists %q", left)
	}
	showsWithoutConflict(station, want)
	station.MustSync()
	tern.MustSync()
	showsWithoutConflict(tern, want)
	Must(tern.Revert(Patient, RevertOptions{Root: root}))
	showsWithoutConflict(tern, want)
}

// carrying returns a revoked boat that has added record 2, and has record 1 from another boat.
func carrying(t *testing.T) (f *Fleet, skua, tern *TestPeer) {
	f = NewFleet(t, 1, 4)
	skua, tern = f.Join("boat"), f.Join("boat")
	tern.MustCommit(Put(1))
	byFile(tern, skua)
	skua.MustCommit(Put(2))
	revoke(f, skua)
	return f, skua, tern
}

func TestRescue_IsUndoneWithWhatItCarriedForAnotherRevokedBoat(t *testing.T) {
	t.Parallel()
	f, skua, tern := carrying(t)
	revoke(f, tern)
	rescueAndRevert(t, skua, f.Stations[0], asPrinted)
	showsWithoutConflict(f.Stations[0], nil)
}

func leavesCarriedWork(t *testing.T, current string) {
	f, skua, tern := carrying(t)
	want := tern.All("")
	rescueAndRevert(t, skua, f.Stations[0], current)
	f.Stations[0].MustSync()
	tern.MustSync()
	if got := tern.All(""); !slices.Equal(got, want) {
		t.Errorf("the current member has %q, want %q", got, want)
	}
}

func TestRescue_OfAnEarlierBuildsFileIsUndoneWithoutCarriedCommits(t *testing.T) {
	t.Parallel()
	leavesCarriedWork(t, "")
}

// rescueAsEarlierBuild commits a folder's file between two more bounds, which don't tell of carried writers.
func rescueAsEarlierBuild(t *testing.T, folder, station *TestPeer) (root string) {
	db := station.Core().DB
	parents := []history.Version{db.Head()}
	station.MustCommit(wreck{TestPeer: folder, t: t}.print())
	parents = append(parents, db.Head())
	Check(t, db.Commits.Update(Patient, func(ctx context.Context, tx *head.Tx) error {
		chain := Must(tx.NewChain(ctx, head.NewWriter, parents[0]))
		for i, message := range []string{"Start of a rescue", "Rescue"} {
			h := history.Header{Kind: history.Edit, Before: uint32(i), After: uint32(1 - i)}
			commits := []history.Commit{{Header: h, Time: time.Now().UnixMilli(), Message: message}}
			Must(chain.Append(parents[i], Must(db.Commits.DraftRun(ctx, commits, func(func(record.Edit) error) error { return nil }))))
		}
		root = chain.Last().Hash.String()
		return nil
	}, nil))
	return root
}

func TestRescue_ThatDoesNotTellOfCarriedCommitsIsUndoneOnlyAnyway(t *testing.T) {
	for name, rescue := range map[string]func(t *testing.T) (root string, station, current *TestPeer){
		"by_an_earlier_build": func(t *testing.T) (string, *TestPeer, *TestPeer) {
			f, skua, tern := carrying(t)
			return rescueAsEarlierBuild(t, skua, f.Stations[0]), f.Stations[0], tern
		},
		"whose_originals_have_arrived": func(t *testing.T) (string, *TestPeer, *TestPeer) {
			f, skua, tern := carrying(t)
			root := rescueAsEarlierBuild(t, skua, f.Stations[0])
			tern.MustSync()
			return root, f.Stations[0], tern
		},
		"of_an_earlier_builds_file_with_no_revoked_author": func(t *testing.T) (string, *TestPeer, *TestPeer) {
			f := NewFleet(t, 1, 4)
			skua, tern := f.Join("boat"), f.Join("boat")
			tern.MustCommit(Put(1))
			skua.MustCommit(Put(2))
			byFile(tern, skua)
			file := regexp.MustCompile(`,"current":\[.*?]`).ReplaceAllString(wreck{TestPeer: skua, t: t}.print(), "")
			return f.Stations[0].MustCommit(file), f.Stations[0], tern
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			root, station, current := rescue(t)
			want := station.All("")
			if len(want) != 2 || !slices.Contains(want, current.All("")[0]) {
				t.Fatalf("the rescue has brought %q, and the current member has %q", want, current.All(""))
			}
			if _, err := station.Revert(Patient, RevertOptions{Root: root}); !errors.Is(err, ErrBadInput) || !strings.Contains(err.Error(), "--anyway") {
				t.Fatalf("the revert gives %v", err)
			}
			station.MustSync()
			current.MustSync()
			showsWithoutConflict(current, want)
			Must(station.Revert(Patient, RevertOptions{Root: root, Anyway: true}))
			showsWithoutConflict(station, nil)
		})
	}
}

func TestRescue_FromAFolderThatHasNotHeardOfTheRevocation(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	skua, tern, office := f.Join("boat"), f.Join("boat"), f.Join("boat")
	tern.MustCommit(Put(1))
	want := tern.All("")
	skua.MustCommit(Put(2))
	byFile(skua, tern)
	revoke(f, skua)
	rescueAndRevert(t, tern, office, asPrinted)
	office.MustSync()
	tern.MustSync()
	showsWithoutConflict(tern, want)
}
