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

// serveClaim returns those of the roots that some station has collected already.
// Each collects in its own time, so all that are up are asked.
func (s *Station) serveClaim(ctx context.Context, from member.Member, roots []chunk.Hash) ([]chunk.Hash, error) {
	old, _, err := history.ReadNote[claim](s.store, claimPrefix+from.ID.Hex())
	if err != nil {
		return nil, err
	}
	claims := []claim{{Member: from, Version: max(time.Now().UnixMicro(), old.Version+1), Roots: roots}}
	late, err := s.serveClaims(ctx, from, claims)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, exchange.ClaimPatience/2)
	defer cancel()
	to := append(slices.DeleteFunc(slices.Clone(s.others()), s.x.Health.Down), s.recordKeepers()...)
	slices.SortFunc(to, member.ID.Compare)
	answers := askEach[[]claim, []chunk.Hash](ctx, s, slices.Compact(to), claimsMethod, claims)
	if !s.isMajority(func(id member.ID) bool { _, ok := answers[id]; return ok }) {
		return nil, op.Unreachable("most witnesses don't answer")
	}
	for _, collected := range answers {
		late = append(late, collected...)
	}
	slices.SortFunc(late, chunk.Hash.Compare)
	return slices.Compact(late), nil
}

// serveClaims saves claims, and returns those of their roots that this station has collected. It will collect no others.
func (s *Station) serveClaims(_ context.Context, _ member.Member, claims []claim) (late []chunk.Hash, err error) {
	if err := s.mergeClaims(claims); err != nil {
		return nil, err
	}
	for _, c := range claims {
		for _, root := range c.Roots {
			if named, _, err := (history.Names{Store: s.store}).Get(root); err != nil {
				return nil, err
			} else if named.Collected {
				late = append(late, root)
			}
		}
	}
	return late, nil
}

// expire gives up the old roots that are neither wanted nor claimed. No claim
// can be saved meanwhile, so each is either in time or is told that it was not.
func (s *Station) expire(ctx context.Context, retention time.Duration, wanted []chunk.Hash) error {
	s.records.Lock()
	defer s.records.Unlock()
	claimed, err := s.claimed()
	if err == nil {
		_, err = s.db.Expire(ctx, retention, append(claimed, wanted...))
	}
	return err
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
