package station

import (
	"context"
	"errors"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/member"
	"tidewater/internal/store/prolly"
)

const (
	// newsInterval is how often a station looks for news for each boat that waits.
	newsInterval = 10 * time.Second
	// mostSifted bounds the changed entries that one look reads. Beyond it, the boat finds out for itself.
	mostSifted = 10_000
)

// serveNews answers once a boat has reason to sync: its kept records, the roster or the directory may have changed.
// A station that is stale can't tell that they have not.
func (s *Station) serveNews(ctx context.Context, _ member.Member, q exchange.NewsRequest) (bool, error) {
	if named, known, _ := (history.Names{Store: s.store}).Get(q.Base.Hash); !known || named.Collected || !q.Base.Valid() {
		return true, nil
	}
	names, seen, release := s.directory.Digest(), q.Base, s.db.Hold(q.Base.Hash)
	defer func() { release() }()
	for s.roster().Digest() == q.Roster && s.directory.Digest() == names && !s.IsStale() {
		if head := s.Head(); head != seen {
			releaseSeen := release
			release = s.db.Hold(head.Hash) // the next look compares with it
			differs := s.mayDiffer(op.WithTimeout(ctx, newsInterval), q.Kept, history.Tree(seen.Top), history.Tree(head.Top))
			if releaseSeen(); differs {
				break
			}
			seen = head
		}
		if err := op.Sleep(ctx, newsInterval); err != nil {
			return false, err
		}
	}
	return true, nil
}

var errMayDiffer = errors.New("a kept record may have changed")

// mayDiffer reports false only if two trees have the same matches of each selection.
func (s *Station) mayDiffer(ctx context.Context, kept []index.Selection, a, b []prolly.Subtree) bool {
	sifted := 0
	for _, k := range kept {
		sel, selErr := k.Selector()
		m, err := index.Compile(k.Filter)
		if selErr != nil || err != nil || prolly.Diff(ctx, s.merger.Reader, a, b, sel, func(key, av, bv []byte) error {
			matches := func(state []byte) bool {
				return state != nil && (m.Match(index.ID(key), state) || m.AwaitsClassification(index.ID(key), state))
			}
			if sifted++; sifted > mostSifted || k.Range == 0 || matches(av) || matches(bv) {
				return errMayDiffer
			}
			return nil
		}) != nil {
			return true
		}
	}
	return false
}
