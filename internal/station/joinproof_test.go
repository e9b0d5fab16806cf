package station

import (
	"slices"
	"testing"

	"tidewater/internal/net/exchange"
	"tidewater/internal/net/member"
	"tidewater/internal/station/custody"
)

func TestReadsOnProof(t *testing.T) {
	s := onlyStation(t)
	now := s.opened
	join := func(role member.Role) (first, second *member.Identity) {
		token := got(s.x.Self.Invite(role))
		return got(member.Redeem(token)), got(member.Redeem(token))
	}
	check := func(what string, want bool, method string, caller *member.Identity, proof []byte) {
		t.Helper()
		if s.readsOnProof(now, method, caller.Member(), proof) != want {
			t.Errorf("%s: reading without the witnesses should be %v", what, want)
		}
	}
	boat, thief := join(member.Boat)
	proof := s.x.JoinProof(boat.Member(), nil)
	check("just after a start", false, "parcel", boat, proof)
	now = now.Add(doubtInterval)

	check("with no proof", false, "parcel", boat, nil)
	check("with its proof", true, "parcel", boat, proof)
	check("later on that connection", true, "walk", boat, nil)
	check("for a call", false, exchange.SyncMethod.Name, boat, proof)
	for _, method := range reads {
		check("with another's proof", false, method, thief, proof)
	}

	stranger, _ := join(member.Station)
	word := (&exchange.Exchange{Self: stranger}).ProveJoin(thief.Member())
	check("on an unlisted station's word", false, "parcel", thief, word)
	check("on a second word alone", false, "parcel", thief, slices.Concat(word, stranger.Credential(), s.x.ProveJoin(thief.Member())))
	check("as a station", false, "parcel", stranger, s.x.JoinProof(stranger.Member(), nil))

	got(s.custody.Redeem(custody.Redemption{Member: boat.Member(), Credential: boat.Credential()}))
	check("when its token is known to be another's", false, "parcel", thief, s.x.JoinProof(thief.Member(), nil))
}
