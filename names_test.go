package tidewater

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/store/chunk"

	"tidewater/internal/net/member"
)

func TestNamesAndSharedTagsReachAStationThatWasAway(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 5)
	f.load(20)
	founder, away := f.stations[0], f.stations[2]
	author, rival := f.join("boat"), f.join("boat")
	cited := author.rewrite(20, 1)
	want, later := author.all(cited), author.rewrite(20, 2)
	away.reopen(Options{}, func() {
		check(t, founder.Name(patient, author.self.ID().String(), "Skua"))
		must(author.ShareTag(patient, "paper", cited))
	})
	eventually(t, "the station heard of both", func() bool {
		return away.directory.HasNames() && must(away.Status(patient)).SharedTags["paper"] == cited
	})
	if members := must(away.Members(patient)); len(members) != 5 || members[4].Name != "Skua" || members[4].Called.IsZero() {
		t.Errorf("the members are %+v", members)
	}
	_, moveErr := rival.ShareTag(patient, "paper", later)
	_, pendingErr := rival.ShareTag(patient, "draft", rival.commit(put(30)))
	for _, err := range []error{moveErr, pendingErr, rival.UnshareTag(patient, "paper")} {
		if !errors.Is(err, ErrBadInput) {
			t.Errorf("another boat was not refused: %v", err)
		}
	}
	rival.sync()
	// A member that skips its own checks can neither stop collection nor change what a hash means.
	check(t, rival.directory.Share(patient, cited, chunk.Sum(nil)))
	rival.shows(cited, want)

	// A revoked member's own tags hold nothing.
	check(t, founder.Revoke(patient, "Skua"))
	founder.rewrite(20, 3)
	f.reopen(Options{Retention: brief})
	f.awaitCollected(later)
	rival.shows("paper", want)
	check(t, away.UnshareTag(patient, "paper"))
	f.awaitCollected(cited)
}

func TestRevertLeavesAloneWhatAnotherMemberHasWritten(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 6)
	f.load(20)
	careless, careful, manager := f.join("boat"), f.join("boat"), f.join("boat")
	base := must(manager.Status(patient)).Root
	slip := careless.commit(patch(1, `"count":7,"note":"x"`), patch(2, `"count":7`), remove(3), remove(4), remove(5))
	careful.commit(patch(2, `"count":8`), patch(3, `"count":8`)) // meanwhile
	careless.sync()
	if _, err := manager.Revert(patient, RevertOptions{Root: slip}); !errors.Is(err, ErrBadInput) {
		t.Errorf("reverting what the head lacks: %v", err)
	}
	careful.sync()
	careful.commit(patch(1, `"count":7`)) // the same value is a write too
	careful.sync()
	manager.sync()

	result := must(manager.Revert(patient, RevertOptions{Root: slip}))
	var left []string
	for _, l := range result.LeftAlone {
		left = append(left, fmt.Sprint(l.ID, l.Fields))
	}
	if want := []string{idOf(1) + "[count]", idOf(2) + "[count]", idOf(3) + "[_deleted]"}; !slices.Equal(left, want) || result.Edits != 3 {
		t.Errorf("it made %d edits, and left alone %q", result.Edits, left)
	}
	var diff bytes.Buffer
	check(t, f.stations[0].Diff(patient, base, manager.sync().Root, &diff))
	if strings.Count(diff.String(), "\n") != 3 || strings.Contains(diff.String(), `"note"`) {
		t.Errorf("what still differs is:\n%s", &diff)
	}
}

func TestRevertUndoesNoMoreThanWasNamed(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 6)
	f.load(20)
	editor, deleter := f.join("boat"), f.join("boat")
	slip := editor.commit(patch(1, `"count":7`))
	deleter.commit(remove(1)) // meanwhile
	if _, err := editor.Revert(patient, RevertOptions{Root: editor.sync().Root}); !errors.Is(err, ErrBadInput) {
		t.Errorf("reverting the root of a sync: %v", err)
	}
	deleter.sync()
	editor.sync()
	result := must(editor.Revert(patient, RevertOptions{Root: slip}))
	if result.Edits != 0 || fmt.Sprint(result.LeftAlone) != "[{"+idOf(1)+" [_deleted]}]" {
		t.Errorf("against a deletion it made %d edits, and left alone %q", result.Edits, result.LeftAlone)
	}
}

func TestAtSeaTheConflictsAboardAreListedAndTheRestAreSaidToBeMissing(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 4)
	f.load(400)
	station, boat, other := f.stations[0], f.join("boat"), f.join("boat")
	must(boat.Keep(patient, west))
	for i, p := range []*testPeer{station, other} {
		var edits []string
		for n := range 400 {
			edits = append(edits, patch(n, fmt.Sprint(`"count":`, -i)))
		}
		p.commit(edits...)
	}
	station.sync()
	other.sync()
	boat.sync()
	boat.commit(patch(1, `"count":5`))
	f.cutOff(true)

	var aboard bytes.Buffer
	if err := boat.Conflicts(t.Context(), "", &aboard); !errors.Is(err, ErrPartial) || !errors.Is(err, ErrUnreachable) {
		t.Fatalf("it says %v", err)
	}
	for n := range 400 {
		if listed := strings.Contains(aboard.String(), idOf(n)); n%20 < 5 && listed != (n != 1) {
			t.Errorf("record %d is in the kept area; listed: %v", n, listed)
		}
	}
}

func TestRevertSaysWhenWhatCameBeforeWasCollected(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 6)
	f.load(20)
	boat := f.join("boat")
	base := must(boat.Status(patient)).Root
	slip := boat.commit(patch(1, `"note":"x"`))
	boat.sync()
	f.stations[0].rewrite(20, 3)
	f.reopen(Options{Retention: brief})
	station := f.stations[0]
	eventually(t, "the old root was collected", func() bool { station.collect(); return station.isCollected(base) })
	if _, err := station.Revert(patient, RevertOptions{Root: slip}); err == nil || !strings.Contains(err.Error(), "was collected after the retention period, so nothing was undone") {
		t.Errorf("got %v", err)
	}
}

func TestNobodyJoinsInACutOffHarbour(t *testing.T) {
	t.Parallel()
	f, s := witnesses(t, 3)
	token := must(s[0].Invite(patient, "boat"))
	s[0].markerPath()
	stop(s[:2]...)
	if boat, err := Join(aWhile, t.TempDir(), token, s[2].addr(), Options{}); err == nil {
		t.Fatalf("a boat has joined where the others won't find it listed: %v", boat.Close())
	} else if !errors.Is(err, ErrUnreachable) {
		t.Fatal(err)
	}
	start(s[1])
	check(t, must(Join(patient, t.TempDir(), token, s[2].addr(), Options{})).Close())
	stop(s[2])
	start(s[0])
	if members := must(f.stations[0].Members(patient)); len(members) != 4 {
		t.Errorf("a station lists %d of 4 members, as if they were all", len(members))
	}
}

func TestANameThatIsGivenFromAnotherFolderKnowsOfThoseBefore(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 6)
	founder, office := f.stations[0], f.join("boat")
	stop(office)
	check(t, os.WriteFile(filepath.Join(office.dir, "atlas.key"), must(os.ReadFile(filepath.Join(founder.dir, "atlas.key"))), 0o600))
	office.openAtRest()
	invite := func() string { return must(founder.Invite(patient, "boat")) }
	// The look ashore is brief, so on a busy machine it may take several tries.
	eventually(t, "a member was renamed", func() bool {
		token, name := invite(), rand.Text()
		check(t, founder.Name(patient, token, "old "+name))
		time.Sleep(2 * time.Millisecond) // so that the old entry is the earlier
		check(t, office.Name(patient, token, "new "+name))
		check(t, office.directory.Refresh(patient, time.Minute))
		_, renamed := founder.directory.Find("new " + name)
		return renamed
	})
	eventually(t, "a name that is taken was refused", func() bool {
		name := rand.Text()
		check(t, founder.Name(patient, invite(), name))
		return errors.Is(office.Name(patient, invite(), name), ErrBadInput)
	})
}

func TestANameThatTwoMembersWereGivenRevokesNeither(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 6)
	founder, office := f.stations[0], f.join("boat")
	stop(office)
	check(t, os.WriteFile(filepath.Join(office.dir, "atlas.key"), must(os.ReadFile(filepath.Join(founder.dir, "atlas.key"))), 0o600))
	office.openAtRest()
	tokens := []string{must(founder.Invite(patient, "boat")), must(founder.Invite(patient, "boat"))}
	check(t, founder.Name(patient, tokens[0], "Skua"))
	must(office.directory.SetName(must(member.Redeem(tokens[1])).Member().Invite, "skua")) // as at sea, or after a restore
	check(t, office.directory.Refresh(patient, time.Minute))
	for _, err := range []error{founder.Revoke(patient, "Skua"), founder.Name(patient, "Skua", "Tern")} {
		if !errors.Is(err, ErrBadInput) {
			t.Fatalf("one of the two was picked: %v", err)
		}
	}
	check(t, founder.Name(patient, tokens[1], "Tern"))
	check(t, founder.Revoke(patient, "Skua"))
	for i, token := range tokens {
		if revoked := founder.rosters.Roster().Revoked(must(member.Redeem(token)).Member()); revoked != (i == 0) {
			t.Errorf("member %d is revoked: %t", i, revoked)
		}
	}
}

func TestARestoredStationRevokesNobodyByANameThatHasChangedHands(t *testing.T) {
	t.Parallel()
	for _, serving := range []bool{true, false} {
		t.Run(fmt.Sprint("serving ", serving), func(t *testing.T) {
			t.Parallel()
			f, s := witnesses(t, 2)
			tokens := []string{must(s[0].Invite(patient, "boat")), must(s[0].Invite(patient, "boat"))}
			revoked := func(i int) bool { return s[0].rosters.Roster().Revoked(must(member.Redeem(tokens[i])).Member()) }
			check(t, s[0].Name(patient, tokens[0], "Skua"))
			stop(s[0])
			restore := s[0].backUp()
			start(s[0])
			check(t, s[0].Name(patient, tokens[0], "Tern"))
			check(t, s[0].Name(patient, tokens[1], "Skua"))
			f.awaitAllCopies()
			stop(s...)
			if restore(); serving {
				start(s[0])
			} else {
				s[0].openAtRest()
			}
			if err := s[0].Revoke(hasty, "Skua"); !errors.Is(err, ErrUnreachable) || revoked(0) {
				t.Fatalf("it says %v, and has revoked the member that used to have the name: %t", err, revoked(0))
			}
			start(s[1])
			if check(t, s[0].Revoke(patient, "Skua")); revoked(0) || !revoked(1) {
				t.Error("it has revoked the wrong member")
			}
		})
	}
}

func TestAFolderThatHasNotHeardTheWitnessesRevokesNobodyByName(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 6)
	founder, office := f.stations[0], f.join("boat")
	stop(office)
	check(t, os.WriteFile(filepath.Join(office.dir, "atlas.key"), must(os.ReadFile(filepath.Join(founder.dir, "atlas.key"))), 0o600))
	office.openAtRest()
	tokens := []string{must(founder.Invite(patient, "boat")), must(founder.Invite(patient, "boat"))}
	revoked := func(i int) bool { return office.rosters.Roster().Revoked(must(member.Redeem(tokens[i])).Member()) }
	check(t, founder.Name(patient, tokens[0], "Skua"))
	check(t, office.directory.Refresh(patient, time.Minute))
	check(t, founder.Name(patient, tokens[0], "Tern"))
	check(t, founder.Name(patient, tokens[1], "Skua"))
	stop(founder)
	if err := office.Revoke(hasty, "Skua"); !errors.Is(err, ErrUnreachable) || revoked(0) {
		t.Fatalf("it says %v, and has revoked the member that used to have the name: %t", err, revoked(0))
	}
	if err := office.Name(hasty, "Skua", "Gull"); !errors.Is(err, ErrUnreachable) {
		t.Fatalf("renaming the member that used to have the name gives %v", err)
	}
	start(founder)
	if check(t, office.Revoke(patient, "Skua")); revoked(0) || !revoked(1) {
		t.Error("it has revoked the wrong member")
	}
}

func TestAStationThatWasAwayRevokesNobodyByANameThatAnotherFolderHasMoved(t *testing.T) {
	t.Parallel()
	_, s := witnesses(t, 3)
	founder, office := s[0], s[2]
	tokens := []string{must(founder.Invite(patient, "boat")), must(founder.Invite(patient, "boat"))}
	revoked := func(i int) bool { return office.rosters.Roster().Revoked(must(member.Redeem(tokens[i])).Member()) }
	check(t, founder.Name(patient, tokens[0], "Skua"))
	check(t, office.directory.Pull(patient, founder.self.ID()))
	stop(office)
	check(t, os.WriteFile(filepath.Join(office.dir, "atlas.key"), must(os.ReadFile(filepath.Join(founder.dir, "atlas.key"))), 0o600))
	check(t, founder.Name(patient, tokens[0], "Tern"))
	check(t, founder.Name(patient, tokens[1], "Skua"))
	stop(s[0], s[1])
	office.openAtRest()
	for range 2 { // at rest, and then serving
		if err := office.Revoke(hasty, "Skua"); !errors.Is(err, ErrUnreachable) || revoked(0) {
			t.Fatalf("it says %v, and has revoked the member that used to have the name: %t", err, revoked(0))
		}
		stop(office)
		start(office)
	}
	stop(office)
	start(s[0], s[1])
	office.openAtRest()
	if check(t, office.Revoke(patient, "Skua")); revoked(0) || !revoked(1) {
		t.Error("it has revoked the wrong member")
	}
}
