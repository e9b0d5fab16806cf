package station

import (
	"context"
	"slices"
	"time"

	"tidewater/internal/chunk"
	"tidewater/internal/exchange"
	"tidewater/internal/history"
	"tidewater/internal/link"
	"tidewater/internal/member"
	"tidewater/internal/op"
)

// Tags are named on each peer, but the trees under them lie ashore. So a member
// claims the roots that it has tagged. A claim is accepted once most witnesses
// have it, and no station lets a root expire without hearing from most witnesses.
var claimsMethod = link.Method{Name: "claims"}

const claimPrefix = "station/claim/"

// A claim is all the roots that one member wants retained.
type claim struct {
	Member  member.Member
	Version int64
	Roots   []chunk.Hash
}

func (s *Station) serveClaim(ctx context.Context, from member.Member, roots []chunk.Hash) (bool, error) {
	old, _, err := history.ReadNote[claim](s.store, claimPrefix+from.ID.Hex())
	if err != nil {
		return false, err
	}
	claims := []claim{{Member: from, Version: max(time.Now().UnixMicro(), old.Version+1), Roots: roots}}
	if err := s.mergeClaims(claims); err != nil {
		return false, err
	}
	ctx, cancel := context.WithTimeout(ctx, exchange.ClaimPatience/2)
	defer cancel()
	answers := askEach[[]claim, bool](ctx, s, s.recordKeepers(), claimsMethod, claims)
	if !s.isMajority(func(id member.ID) bool { return answers[id] }) {
		return false, op.Unreachable("most witnesses don't answer")
	}
	return true, nil
}

func (s *Station) serveClaims(_ context.Context, _ member.Member, claims []claim) (bool, error) {
	return true, s.mergeClaims(claims)
}

// mergeClaims keeps the latest claim of each member, durably.
func (s *Station) mergeClaims(claims []claim) error {
	s.records.Lock()
	defer s.records.Unlock()
	var b chunk.Batch
	for _, c := range claims {
		key := claimPrefix + c.Member.ID.Hex()
		if old, _, err := history.ReadNote[claim](s.store, key); err != nil {
			return err
		} else if old.Version < c.Version {
			b.Set(key, history.Marshal(c))
		}
	}
	return s.persist(&b)
}

func (s *Station) claims() (claims []claim, err error) {
	roster := s.roster()
	err = history.ScanNotes(s.store, claimPrefix, func(_ string, c claim) error {
		claims = append(claims, c)
		return nil
	})
	return slices.DeleteFunc(claims, func(c claim) bool { return roster.Revoked(c.Member) }), err
}

// claimed returns the roots that members have tagged.
func (s *Station) claimed() (roots []chunk.Hash, err error) {
	claims, err := s.claims()
	for _, c := range claims {
		roots = append(roots, c.Roots...)
	}
	return roots, err
}
