package member

import "testing"

func TestProvesRevocation_OnlyByTheAtlasKeyAndOfThatMember(t *testing.T) {
	founder, stranger := must(Create(t.TempDir(), 6)), must(Create(t.TempDir(), 6))
	boat, other := must(Redeem(must(founder.Invite(Boat)))).Member(), must(Redeem(must(founder.Invite(Boat)))).Member()
	proofBy := func(i *Identity, id ID) []byte {
		return must(NewRoster(i.Atlas()).WithRevoked(i, id)).ProofOfRevocation(boat)
	}
	proof := proofBy(founder, boat.ID)
	for name, c := range map[string]struct {
		proof []byte
		of    Member
		want  bool
	}{
		"of the member":    {proof, boat, true},
		"of its token":     {proofBy(founder, boat.Invite), boat, true},
		"of another":       {proof, other, false},
		"by another atlas": {proofBy(stranger, boat.ID), boat, false},
		"cut short":        {proof[:len(proof)-1], boat, false},
		"none":             {nil, boat, false},
	} {
		if got := ProvesRevocation(founder.Atlas(), c.proof, c.of); got != c.want {
			t.Errorf("a revocation %s counts: %v", name, got)
		}
	}
}
