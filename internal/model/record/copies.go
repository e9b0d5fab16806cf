package record

import (
	"encoding/binary"
	"slices"
)

// A copy and its original may both arrive, and an edit that has seen the copy may be applied before the original is.
// So a copy's source stays even when it is empty, and takes from its kin all that it has lost itself.

// Kin names the sources that stand for one part of one commit: its own, and those of its copies.
type Kin struct {
	Commit Dot // by its origin
	Part   uint32
}

// Kin returns whose kin the source is.
func (s *Source) Kin() Kin {
	switch {
	case s.Original != Dot{}:
		return Kin{s.Original, s.Part}
	case s.Copy, s.Part == 0 && s.Mark != MarkWithdrawn:
		return Kin{s.Origin, s.Part}
	}
	return Kin{s.Dot.untwinned(), s.Part}
}

// AppendKey appends KinKeySize bytes that name the kin.
func (k Kin) AppendKey(dst []byte) []byte {
	return binary.BigEndian.AppendUint32(k.Commit.AppendKey(dst), k.Part)
}

// KinKeySize is the length of what Kin.AppendKey appends.
const KinKeySize = DotKeySize + 4

// writtenBy notes in a new source, which has its origin, whether its commit is an exact copy.
func (s *Source) writtenBy(c *Commit) {
	if s.Copy = c.Exact && c.Origin() != c.untwinned(); s.Copy && s.Origin != c.Origin() {
		s.Original = c.Origin()
	}
}

// Like returns s without what a copy among its kin has lost, and hidden as far as that is.
func (s Share) Like(kin Share) Share {
	if !kin.Mark.Stands() {
		s.Source = s.Unmark()
	}
	if kin.Mark == MarkDisplaced {
		s.Source = s.Displace()
	}
	if kin.Stamp == 0 {
		s.Stamp = 0
	}
	s.Hiders, s.Omits, s.Undone = s.Hiders.Union(kin.Hiders), s.Omits && kin.Omits, s.Undone || kin.Undone
	return Share{s.Answer(kin.Answered), appendNamed(nil, s.Fields, kin.Fields, true)}
}

// hasKin reports whether some copy in the table has kin there.
func (t table) hasKin() bool {
	if !slices.ContainsFunc(t.sources, func(s source) bool { return s.Copy }) {
		return false
	}
	copied := map[Kin]bool{}
	for i := range t.sources {
		s := &t.sources[i]
		if isCopy, met := copied[s.Kin()]; met && (isCopy || s.Copy) {
			return true
		}
		copied[s.Kin()] = s.Copy
	}
	return false
}

// alike returns the table with each source made like the copies among its kin.
func (t table) alike() table {
	shares, least := t.shares(), map[Kin]Share{}
	for _, s := range shares {
		if other, ok := least[s.Kin()]; s.Copy && ok {
			least[s.Kin()] = s.Like(other)
		} else if s.Copy {
			least[s.Kin()] = s
		}
	}
	for i, s := range shares {
		if kin, ok := least[s.Kin()]; ok {
			shares[i] = s.Like(kin)
		}
	}
	return tableOf(table{}, shares)
}
