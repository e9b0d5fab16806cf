package station

import (
	"context"
	"slices"
	"time"

	"tidewater/internal/net/exchange"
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

// reads are what a query asks of stations beside the boat's own.
var reads = []string{"deliver", "estimate", "inquire", "locate", "parcel", "runs", "sift", "walk", "walk.bulk", "echo"}

// readsOnProof reports whether a boat or reader may read here on the word of the station that it joined at, which could send it the
// same data. Else a crowd of boats, each at a dozen stations, would cost every witness a dozen requests for each.
// A station that has just started asks all the same, as it may have missed a revocation.
func (s *Station) readsOnProof(now time.Time, method string, caller member.Member, proof []byte) bool {
	if caller.Role == member.Station || !slices.Contains(reads, method) || now.Sub(s.opened) < doubtInterval {
		return false
	} else if _, asked := s.holders.Load(caller.Invite); asked || !s.knows() || s.tokenTaken(caller) {
		return false
	}
	if len(proof) > 0 && !s.hasShownProof(caller) {
		s.readers.Store(caller, exchange.JoinedAt(proof, caller))
	}
	return s.hasShownProof(caller)
}

// hasShownProof reports whether m has come to read on the word of a listed station. A boat shows that only at the start of a connection.
func (s *Station) hasShownProof(m member.Member) bool {
	value, _ := s.readers.Load(m)
	signer, _ := value.(member.ID)
	_, listed := s.roster().Station(signer)
	return listed
}
