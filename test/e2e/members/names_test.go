package members_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	. "tidewater"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	. "tidewater/test/harness"
)

func TestNamesAndSharedTagsReachAStationThatWasAway(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 5)
	f.Load(20)
	founder, away := f.Stations[0], f.Stations[2]
	author, rival := f.Join("boat"), f.Join("boat")
	cited := author.Rewrite(20, 1)
	want, later := author.All(cited), author.Rewrite(20, 2)
	away.Reopen(Options{}, func() {
		Check(t, founder.Name(Patient, author.Core().Self.ID().String(), "Skua"))
		Must(author.ShareTag(Patient, "paper", cited))
	})
	Eventually(t, "the station heard of both", func() bool {
		return away.Core().Directory.HasNames() && Must(away.Status(Patient)).SharedTags["paper"] == cited
	})
	if members := Must(away.Members(Patient)); len(members) != 5 || members[4].Name != "Skua" || members[4].Called.IsZero() {
		t.Errorf("the members are %+v", members)
	}
	_, moveErr := rival.ShareTag(Patient, "paper", later)
	_, pendingErr := rival.ShareTag(Patient, "draft", rival.MustCommit(Put(30)))
	for _, err := range []error{moveErr, pendingErr, rival.UnshareTag(Patient, "paper")} {
		if !errors.Is(err, ErrBadInput) {
			t.Errorf("another boat was not refused: %v", err)
		}
	}
	rival.MustSync()
	// A member that skips its own checks can neither stop collection nor change what a hash means.
	Check(t, rival.Core().Directory.Share(Patient, cited, chunk.Sum(nil)))
	rival.Shows(cited, want)

	// A revoked member's own tags hold nothing.
	Check(t, founder.Revoke(Patient, "Skua"))
	founder.Rewrite(20, 3)
	f.Reopen(Options{Retention: Brief})
	f.AwaitCollected(later)
	rival.Shows("paper", want)
	Check(t, away.UnshareTag(Patient, "paper"))
	f.AwaitCollected(cited)
}

func TestANameThatIsGivenFromAnotherFolderKnowsOfThoseBefore(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 6)
	founder, office := f.Stations[0], f.Join("boat")
	Stop(office)
	Check(t, os.WriteFile(filepath.Join(office.Dir, "atlas.key"), Must(os.ReadFile(filepath.Join(founder.Dir, "atlas.key"))), 0o600))
	office.OpenAtRest()
	invite := func() string { return Must(founder.Invite(Patient, "boat")) }
	// The look ashore is brief, so on a busy machine it may take several tries.
	Eventually(t, "a member was renamed", func() bool {
		token, name := invite(), rand.Text()
		Check(t, founder.Name(Patient, token, "old "+name))
		time.Sleep(2 * time.Millisecond) // so that the old entry is the earlier
		Check(t, office.Name(Patient, token, "new "+name))
		Check(t, office.Core().Directory.Refresh(Patient, time.Minute))
		_, renamed := founder.Core().Directory.Find("new " + name)
		return renamed
	})
	Eventually(t, "a name that is taken was refused", func() bool {
		name := rand.Text()
		Check(t, founder.Name(Patient, invite(), name))
		return errors.Is(office.Name(Patient, invite(), name), ErrBadInput)
	})
}

func TestANameThatTwoMembersWereGivenRevokesNeither(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 6)
	founder, office := f.Stations[0], f.Join("boat")
	Stop(office)
	Check(t, os.WriteFile(filepath.Join(office.Dir, "atlas.key"), Must(os.ReadFile(filepath.Join(founder.Dir, "atlas.key"))), 0o600))
	office.OpenAtRest()
	tokens := []string{Must(founder.Invite(Patient, "boat")), Must(founder.Invite(Patient, "boat"))}
	Check(t, founder.Name(Patient, tokens[0], "Skua"))
	Must(office.Core().Directory.SetName(Must(member.Redeem(tokens[1])).Member().Invite, "skua")) // as at sea, or after a restore
	Check(t, office.Core().Directory.Refresh(Patient, time.Minute))
	for _, err := range []error{founder.Revoke(Patient, "Skua"), founder.Name(Patient, "Skua", "Tern")} {
		if !errors.Is(err, ErrBadInput) {
			t.Fatalf("one of the two was picked: %v", err)
		}
	}
	Check(t, founder.Name(Patient, tokens[1], "Tern"))
	Check(t, founder.Revoke(Patient, "Skua"))
	for i, token := range tokens {
		if revoked := founder.Core().Rosters.Roster().Revoked(Must(member.Redeem(token)).Member()); revoked != (i == 0) {
			t.Errorf("member %d is revoked: %t", i, revoked)
		}
	}
}

func TestARestoredStationRevokesNobodyByANameThatHasChangedHands(t *testing.T) {
	t.Parallel()
	for _, serving := range []bool{true, false} {
		t.Run(fmt.Sprint("serving ", serving), func(t *testing.T) {
			t.Parallel()
			f, s := Witnesses(t, 2)
			tokens := []string{Must(s[0].Invite(Patient, "boat")), Must(s[0].Invite(Patient, "boat"))}
			revoked := func(i int) bool { return s[0].Core().Rosters.Roster().Revoked(Must(member.Redeem(tokens[i])).Member()) }
			Check(t, s[0].Name(Patient, tokens[0], "Skua"))
			Stop(s[0])
			restore := s[0].BackUp()
			Start(s[0])
			Check(t, s[0].Name(Patient, tokens[0], "Tern"))
			Check(t, s[0].Name(Patient, tokens[1], "Skua"))
			f.AwaitAllCopies()
			Stop(s...)
			if restore(); serving {
				Start(s[0])
			} else {
				s[0].OpenAtRest()
			}
			if err := s[0].Revoke(Hasty, "Skua"); !errors.Is(err, ErrUnreachable) || revoked(0) {
				t.Fatalf("it says %v, and has revoked the member that used to have the name: %t", err, revoked(0))
			}
			Start(s[1])
			if Check(t, s[0].Revoke(Patient, "Skua")); revoked(0) || !revoked(1) {
				t.Error("it has revoked the wrong member")
			}
		})
	}
}

func TestAFolderThatHasNotHeardTheWitnessesRevokesNobodyByName(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 6)
	founder, office := f.Stations[0], f.Join("boat")
	Stop(office)
	Check(t, os.WriteFile(filepath.Join(office.Dir, "atlas.key"), Must(os.ReadFile(filepath.Join(founder.Dir, "atlas.key"))), 0o600))
	office.OpenAtRest()
	tokens := []string{Must(founder.Invite(Patient, "boat")), Must(founder.Invite(Patient, "boat"))}
	revoked := func(i int) bool {
		return office.Core().Rosters.Roster().Revoked(Must(member.Redeem(tokens[i])).Member())
	}
	Check(t, founder.Name(Patient, tokens[0], "Skua"))
	Check(t, office.Core().Directory.Refresh(Patient, time.Minute))
	Check(t, founder.Name(Patient, tokens[0], "Tern"))
	Check(t, founder.Name(Patient, tokens[1], "Skua"))
	Stop(founder)
	if err := office.Revoke(Hasty, "Skua"); !errors.Is(err, ErrUnreachable) || revoked(0) {
		t.Fatalf("it says %v, and has revoked the member that used to have the name: %t", err, revoked(0))
	}
	if err := office.Name(Hasty, "Skua", "Gull"); !errors.Is(err, ErrUnreachable) {
		t.Fatalf("renaming the member that used to have the name gives %v", err)
	}
	Start(founder)
	if Check(t, office.Revoke(Patient, "Skua")); revoked(0) || !revoked(1) {
		t.Error("it has revoked the wrong member")
	}
}

func TestAStationThatWasAwayRevokesNobodyByANameThatAnotherFolderHasMoved(t *testing.T) {
	t.Parallel()
	_, s := Witnesses(t, 3)
	founder, office := s[0], s[2]
	tokens := []string{Must(founder.Invite(Patient, "boat")), Must(founder.Invite(Patient, "boat"))}
	revoked := func(i int) bool {
		return office.Core().Rosters.Roster().Revoked(Must(member.Redeem(tokens[i])).Member())
	}
	Check(t, founder.Name(Patient, tokens[0], "Skua"))
	Check(t, office.Core().Directory.Pull(Patient, founder.Core().Self.ID()))
	Stop(office)
	Check(t, os.WriteFile(filepath.Join(office.Dir, "atlas.key"), Must(os.ReadFile(filepath.Join(founder.Dir, "atlas.key"))), 0o600))
	Check(t, founder.Name(Patient, tokens[0], "Tern"))
	Check(t, founder.Name(Patient, tokens[1], "Skua"))
	Stop(s[0], s[1])
	office.OpenAtRest()
	for range 2 { // at rest, and then serving
		if err := office.Revoke(Hasty, "Skua"); !errors.Is(err, ErrUnreachable) || revoked(0) {
			t.Fatalf("it says %v, and has revoked the member that used to have the name: %t", err, revoked(0))
		}
		Stop(office)
		Start(office)
	}
	Stop(office)
	Start(s[0], s[1])
	office.OpenAtRest()
	if Check(t, office.Revoke(Patient, "Skua")); revoked(0) || !revoked(1) {
		t.Error("it has revoked the wrong member")
	}
}

// lists checks how Members shows one member.
func lists(p *TestPeer, other *TestPeer, name string, revoked bool) {
	p.T.Helper()
	members := Must(p.Members(Patient))
	i := slices.IndexFunc(members, func(m MemberInfo) bool { return m.Peer == other.Core().Self.ID().String() })
	if i < 0 || members[i].Name != name || members[i].Revoked != revoked {
		p.T.Errorf("a %s should list %s as %q, with revoked %t: %+v", p.Core().Self.Role(), other.Core().Self.ID(), name, revoked, members)
	}
}

// newOffice returns a boat that has the atlas key.
func newOffice(f *Fleet) *TestPeer {
	office := f.Join("boat")
	Stop(office)
	Check(f.T, os.WriteFile(filepath.Join(office.Dir, "atlas.key"), Must(os.ReadFile(filepath.Join(f.Stations[0].Dir, "atlas.key"))), 0o600))
	office.OpenAtRest()
	return office
}

func TestMembersHasTheNamesAndRevocationsOfTheWitnesses(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 3)
	gone, boat, reader := f.Join("boat"), f.Join("boat"), f.Join("reader")
	Check(t, s[0].Name(Patient, gone.Core().Self.ID().String(), "Skua"))
	Check(t, s[2].Core().Directory.Pull(Patient, s[0].Core().Self.ID()))
	Stop(s[2])
	Check(t, s[0].Name(Patient, "Skua", "Tern"))
	Check(t, s[0].Revoke(Patient, "Tern"))
	s[2].OpenAtRest()
	for _, p := range []*TestPeer{s[2], boat, reader} {
		lists(p, gone, "Tern", true)
	}
}

func TestMembersListsAFirstStationThatIsRevoked(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 3)
	office := newOffice(f)
	Stop(s[0])
	Check(t, office.Revoke(Patient, s[0].Core().Self.ID().String()))
	lists(s[1], s[0], "", true)
	lists(office, s[0], "", true)
}

func TestANameThatIsGivenAgainAfterARevocationMeansTheNewMemberOnABoat(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 6)
	founder, office, gone, heir := f.Stations[0], newOffice(f), f.Join("boat"), f.Join("boat")
	Check(t, founder.Name(Patient, gone.Core().Self.ID().String(), "Tern"))
	Check(t, founder.Revoke(Patient, "Tern"))
	Check(t, founder.Name(Patient, heir.Core().Self.ID().String(), "Tern"))
	Check(t, office.Revoke(Patient, "Tern"))
	lists(founder, heir, "Tern", true)
}
