package member

import (
	"crypto/ed25519"
	"encoding/base64"
	"testing"
)

func TestARivalCannotDisplaceRetireOrBarAStation(t *testing.T) {
	founder := found(t)
	token := must(founder.Invite(Station))
	honest, rival, outcast := must(Redeem(token)), must(Redeem(token)), invited(founder, Boat)
	rival.redeemed = 1
	empty := NewRoster(founder.Atlas())
	listed := must(empty.WithStation(rival, "rival:1", "", at(0)))
	revoked := must(empty.WithRevoked(founder, outcast.ID()))
	for name, attack := range map[string]*Roster{
		"entry": listed,
		"leave": must(empty.state(signStatement(empty.atlas, rival.key, kindLeave, rival.credential))),
		// An invite key can certify any key, such as one that is revoked.
		"bar": revoked.WithBarred(certify(honest.credential[:grantSize], inviteKeyIn(token), outcast.ID())),
	} {
		rosters := must(OpenRosterStore(t.TempDir(), founder.Atlas()))
		must(rosters.Merge(must(empty.WithStation(honest, "honest:1", "", at(1)))))
		must(rosters.MergeEncoded(attack.Encode()))
		if r := rosters.Roster(); len(r.Stations()) != 1 || r.Stations()[0].ID != honest.ID() || r.Admit(rival.Member()) == nil {
			t.Errorf("after a rival's %s the stations are %v", name, r.Stations())
		}
	}
}

func inviteKeyIn(token string) ed25519.PrivateKey {
	b := must(base64.RawURLEncoding.DecodeString(token[len(tokenPrefix):]))
	return ed25519.NewKeyFromSeed(b[len(b)-ed25519.SeedSize:])
}

func TestABookThatHeardOfARivalFirstIsPutRight(t *testing.T) {
	founder := found(t)
	token := must(founder.Invite(Station))
	honest, rival, other := must(Redeem(token)), must(Redeem(token)), invited(founder, Station)
	rival.redeemed = 1
	both := listing(NewRoster(founder.Atlas()), founder, other)
	right := listing(both, honest)
	misled := func() *RosterStore { return storeOf(t, listing(both, rival)) }
	for want, voters := range map[bool][]*Identity{true: {founder, other}, false: {founder, honest}} {
		book, vouched := misled(), warranting(right, voters...)
		must(book.MergeFrom(founder.ID(), vouched.Encode()))
		if (book.Roster().Digest() == vouched.Digest()) != want || book.IsProved(honest.Member()) != want {
			t.Errorf("the stations are %v, and should be right: %v", book.Roster().Stations(), want)
		}
	}

	// Revoking the token ends the dispute without a vote.
	ended, a, b := must(both.WithRevoked(founder, honest.Member().Invite)), misled(), storeOf(t, right)
	must(a.Merge(ended))
	must(b.Merge(ended))
	must(a.MergeFrom(ID{}, b.Roster().Encode()))
	must(b.MergeFrom(ID{}, a.Roster().Encode()))
	if a.Roster().Digest() != b.Roster().Digest() {
		t.Error("the rosters still differ")
	}
}

func TestABarCountsOnlyOnAStationsWord(t *testing.T) {
	founder := found(t)
	token := must(founder.Invite(Boat))
	honest, outcast := must(Redeem(token)), invited(founder, Boat)
	listed := listing(NewRoster(founder.Atlas()), founder)
	revoked, rosters := must(listed.WithRevoked(founder, outcast.ID())), storeOf(t, listed)
	must(rosters.MergeFrom(invited(founder, Station).ID(), revoked.WithBarred(certify(honest.credential[:grantSize], inviteKeyIn(token), outcast.ID())).Encode()))
	if r := rosters.Roster(); r.Digest() != revoked.Digest() {
		t.Errorf("more or less than the revocation was taken in; of the honest boat the roster says: %v", r.Admit(honest.Member()))
	}
	must(rosters.MergeFrom(founder.ID(), revoked.WithBarred(outcast.Credential()).Encode()))
	if !rosters.Roster().Revoked(Member{Invite: outcast.Member().Invite}) {
		t.Error("a station's bar was dropped")
	}
}
