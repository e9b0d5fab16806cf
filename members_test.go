package tidewater

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

// lists checks how Members shows one member.
func (p *testPeer) lists(other *testPeer, name string, revoked bool) {
	p.t.Helper()
	members := must(p.Members(patient))
	i := slices.IndexFunc(members, func(m MemberInfo) bool { return m.Peer == other.self.ID().String() })
	if i < 0 || members[i].Name != name || members[i].Revoked != revoked {
		p.t.Errorf("a %s should list %s as %q, with revoked %t: %+v", p.self.Role(), other.self.ID(), name, revoked, members)
	}
}

// newOffice returns a boat that has the atlas key.
func (f *fleet) newOffice() *testPeer {
	office := f.join("boat")
	stop(office)
	check(f.t, os.WriteFile(filepath.Join(office.dir, "atlas.key"), must(os.ReadFile(filepath.Join(f.stations[0].dir, "atlas.key"))), 0o600))
	office.openAtRest()
	return office
}

func TestMembersHasTheNamesAndRevocationsOfTheWitnesses(t *testing.T) {
	t.Parallel()
	f, s := witnesses(t, 3)
	gone, boat, reader := f.join("boat"), f.join("boat"), f.join("reader")
	check(t, s[0].Name(patient, gone.self.ID().String(), "Skua"))
	check(t, s[2].directory.Pull(patient, s[0].self.ID()))
	stop(s[2])
	check(t, s[0].Name(patient, "Skua", "Tern"))
	check(t, s[0].Revoke(patient, "Tern"))
	s[2].openAtRest()
	for _, p := range []*testPeer{s[2], boat, reader} {
		p.lists(gone, "Tern", true)
	}
}

func TestMembersListsAFirstStationThatIsRevoked(t *testing.T) {
	t.Parallel()
	f, s := witnesses(t, 3)
	office := f.newOffice()
	stop(s[0])
	check(t, office.Revoke(patient, s[0].self.ID().String()))
	s[1].lists(s[0], "", true)
	office.lists(s[0], "", true)
}

func TestANameThatIsGivenAgainAfterARevocationMeansTheNewMemberOnABoat(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 6)
	founder, office, gone, heir := f.stations[0], f.newOffice(), f.join("boat"), f.join("boat")
	check(t, founder.Name(patient, gone.self.ID().String(), "Tern"))
	check(t, founder.Revoke(patient, "Tern"))
	check(t, founder.Name(patient, heir.self.ID().String(), "Tern"))
	check(t, office.Revoke(patient, "Tern"))
	founder.lists(heir, "Tern", true)
}
