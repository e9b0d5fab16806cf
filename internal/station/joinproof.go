package station

import (
	"context"
	"slices"
	"time"

	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/peers"
)

// secondMethod takes a member, and returns the station's word on its join if it has noted that member for its token.
var secondMethod = link.Method{Name: "join.second"}

const secondTimeout = time.Second

// proveJoin returns the proof for a member that most witnesses have noted, with the word of the oldest other witness in reach.
func (s *Station) proveJoin(ctx context.Context, m member.Member) []byte {
	ctx, cancel := context.WithTimeout(ctx, secondTimeout)
	defer cancel()
	others := slices.DeleteFunc(s.roster().Witnesses(), func(id member.ID) bool { return id == s.self })
	words := peers.AskEach[member.Member, []byte](ctx, s.x, peers.Up(s.x, others), secondMethod, m)
	for _, e := range s.roster().Stations() {
		if word := words[e.ID]; word != nil && s.x.ProvesJoin(word, m) {
			if proof := s.x.JoinProof(m, word); s.x.ProvesJoin(proof, m) { // or else it is too long
				return proof
			}
		}
	}
	return s.x.JoinProof(m, nil)
}

func (s *Station) serveSecond(_ context.Context, _, m member.Member) ([]byte, error) {
	noted, known, err := s.custody.Redeemed(m.Invite)
	if !known || noted.Member != m {
		return nil, err
	}
	return s.x.ProveJoin(m), nil
}
