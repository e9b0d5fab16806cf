package member

import (
	"maps"
	"slices"
)

// Whoever has seen a station's token can make a rival: another member with the same invite key. Nothing that the two
// sign shows which is the true one, as each says for itself when it came. So a RosterStore keeps the member that it listed first,
// and drops what a rival states. Which one it lists first is decided by warrants: see chain.go.

// holder returns the station that a token has made, if the roster lists one.
func (r *Roster) holder(invite ID) (ID, bool) {
	if s := r.statements[slot{kindEntry, invite}]; s != nil {
		return s.member.ID, true
	}
	return ID{}, false
}

// isRival reports whether s is by or about another member than the one that r lists for its token.
// A token that has been ended has no holder to protect, so that all rosters come to agree on it.
func (r *Roster) isRival(s *statement) bool {
	holder, listed := r.holder(s.key)
	return s.credential != nil && listed && holder != s.member.ID && !r.isEnded(s.key)
}

func (r *Roster) isEnded(invite ID) bool { return r.names(invite) || r.has(kindBar, invite) }

// withoutRivals merges o into r, less what rivals of r's stations have stated.
func (r *Roster) withoutRivals(o *Roster) *Roster {
	if o.digest == r.digest || o.atlas != r.atlas {
		return r
	}
	next := r.withAll(slices.Collect(maps.Values(o.statements)), func(*statement) bool { return true })
	// A rival's leave may have come before the station's entry, and would keep the station's own out.
	return next.without(func(s *statement) bool { return s.kind == kindLeave && next.isRival(s) })
}

// withAll adds those of some statements, of distinct slots, that are wanted, and that are news and no rival's.
func (r *Roster) withAll(all []*statement, wanted func(*statement) bool) *Roster {
	return r.with(slices.DeleteFunc(slices.Clone(all), func(s *statement) bool { return r.knows(s) || r.isRival(s) || !wanted(s) }))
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

// withTrueHolders puts right a roster that lists a thief, as one from before there were warrants may. A rival takes a
// station's place if most of the other witnesses, and two at least, vouch for it, and fewer for that station.
func (r *Roster) withTrueHolders(j jury, news []*statement) *Roster {
	for _, s := range news {
		if s.kind != kindEntry || !r.isRival(s) {
			continue
		}
		holder := r.statements[s.slot].member
		others := slices.DeleteFunc(slices.Clone(r.witnesses), func(id ID) bool { return id == holder.ID })
		votes := func(m Member) int {
			return len(slices.DeleteFunc(j.vouchers(m), func(id ID) bool { return !slices.Contains(others, id) }))
		}
		if n := votes(s.member); n >= 2 && 2*n > len(others) && n > votes(holder) {
			r = r.without(func(old *statement) bool { return old.member == holder }).with([]*statement{s})
		}
	}
	return r
}

// mergeEntries takes from a roster that is believed only some stations' entries.
func (b *RosterStore) mergeEntries(o *Roster, wanted func(Member) bool) error {
	_, err := b.change(func(r *Roster) *Roster {
		return r.withAll(o.ofKind(kindEntry), func(s *statement) bool { return wanted(s.member) })
	})
	return err
}
