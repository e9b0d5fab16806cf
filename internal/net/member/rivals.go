package member

import (
	"fmt"
	"maps"
	"slices"
)

// Whoever has seen a station's token can make a rival: another member with the same invite key. Nothing that the two
// sign shows which is the true one, as each says for itself when it came. So a RosterStore keeps the member that it listed first,
// and drops what a rival states. A book that heard of the wrong one first is put right by those who know better: see Defer.

// holder returns the station that a token has made, if the roster lists one.
func (r *Roster) holder(invite ID) (ID, bool) {
	if s := r.statements[slot{kindEntry, invite}]; s != nil {
		return s.member.ID, true
	}
	return ID{}, false
}

// isRival reports whether s is by or about another member than the one that r lists for its token.
// A token that the atlas key has ended has no holder to protect, so that all rosters come to agree on it.
func (r *Roster) isRival(s *statement) bool {
	holder, listed := r.holder(s.key)
	return s.credential != nil && listed && holder != s.member.ID && !r.names(s.key) && !r.has(kindBar, s.key)
}

// withoutRivals merges o into r, less what rivals of r's stations have stated.
func (r *Roster) withoutRivals(o *Roster) *Roster {
	if o.digest == r.digest || o.atlas != r.atlas {
		return r
	}
	next := r.with(slices.DeleteFunc(slices.Collect(maps.Values(o.statements)), func(s *statement) bool { return r.knows(s) || r.isRival(s) }))
	// A rival's leave may have come before the station's entry, and would keep the station's own out.
	return next.without(func(s *statement) bool { return s.kind == kindLeave && next.isRival(s) })
}

// without returns r itself if there is nothing to drop.
func (r *Roster) without(drop func(*statement) bool) *Roster {
	statements := maps.Clone(r.statements)
	maps.DeleteFunc(statements, func(_ slot, s *statement) bool { return drop(s) })
	if len(statements) == len(r.statements) {
		return r
	}
	return r.restated(statements)
}

// Disputes reports whether an encoded roster, or part of one, lists a rival of one of r's stations.
func (r *Roster) Disputes(encoded []byte) bool {
	all, err := parseStatements(encoded)
	return err == nil && slices.ContainsFunc(all, func(s *statement) bool { return s.kind == kindEntry && r.isRival(s) })
}

// Defer takes the encoded rosters of stations that are believed. Where at least
// enough of them list the same rival of one of this book's stations, the rival takes its place.
// Neither of the two has a say in that.
func (b *RosterStore) Defer(rosters map[ID][]byte, enough int) error {
	votes, r := map[Member]int{}, b.Roster()
	var winners []*statement
	for from, encoded := range rosters {
		if voter, listed := r.Station(from); listed && r.Disputes(encoded) {
			all, _ := parseStatements(encoded) // Disputes has parsed it
			for _, s := range all {
				if s.kind != kindEntry || !r.isRival(s) || s.key == voter.Invite {
					continue
				}
				if err := s.verify(r.atlas); err != nil {
					return fmt.Errorf("reading a roster: %w", err)
				}
				if votes[s.member]++; votes[s.member] == enough {
					winners = append(winners, s)
				}
			}
		}
	}
	_, err := b.change(func(r *Roster) *Roster { return r.with(winners) })
	return err
}

// KnowTokens gives the book a function that reports whether a member's token is to be taken for another's.
func (b *RosterStore) KnowTokens(taken func(Member) bool) { b.taken.Store(&taken) }

// MergeFrom is MergeEncoded for a roster from another peer. What a used token can forge counts only if that peer is a listed station.
func (b *RosterStore) MergeFrom(sender ID, encoded []byte) (changed bool, err error) {
	o, err := b.Roster().MergeEncoded(encoded)
	if err != nil {
		return false, err
	}
	return b.change(func(r *Roster) *Roster {
		if _, listed := r.Station(sender); !listed && o.digest != r.digest {
			r = r.withoutRivals(o.without(func(s *statement) bool { return !r.knows(s) && b.isHearsay(s, r, o) }))
		}
		if _, listed := r.Station(sender); listed {
			r = r.withoutRivals(o)
		}
		return r
	})
}

// MergeEntries takes from an encoded roster only the entries of stations that are vouched for.
func (b *RosterStore) MergeEntries(encoded []byte, vouched func(Member) bool) error {
	r := b.Roster()
	o, err := r.MergeEncoded(encoded)
	if err == nil {
		_, err = b.Merge(o.without(func(s *statement) bool { return !r.knows(s) && (s.kind != kindEntry || !vouched(s.member)) }))
	}
	return err
}

// isHearsay reports whether r needs a station's word to take a statement of o.
func (b *RosterStore) isHearsay(s *statement, r, o *Roster) bool {
	if s.kind == kindBar {
		return !o.names(s.key) // an invite key can certify any key, such as one that is revoked
	}
	_, listed := r.holder(s.key)
	taken := b.taken.Load()
	return s.credential != nil && !listed && taken != nil && (*taken)(s.member)
}
