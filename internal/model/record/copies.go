package record

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"
)

// A copy and its original may both arrive, and an edit that has seen the copy may be applied before the original is.
// So a copy's source stays even when it is empty, and takes from its kin all that it has lost itself.

// A Kin names the sources that stand for one part of one commit: its own, and those of its copies. A forked writer may have
// made two commits of that name, and a copy's edit may have been changed, so the values must agree too.
type Kin struct {
	Commit Dot // by its origin
	Part   uint32
}

// Kin returns whose kin the source is.
func (s *Source) Kin() Kin {
	switch {
	case s.Copy:
		return Kin{cmp.Or(s.Original, s.Origin), s.Part}
	case s.Part == 0 && s.Mark != MarkWithdrawn:
		return Kin{s.Origin, s.Part}
	}
	return Kin{s.Dot.untwinned(), s.Part}
}

// AppendKey appends bytes of a fixed length that name the kin.
func (k Kin) AppendKey(dst []byte) []byte {
	return binary.BigEndian.AppendUint32(k.Commit.AppendKey(dst), k.Part)
}

// CopyKey returns bytes of a fixed length that start with a copy's kin, and that name what it first had.
func (s Share) CopyKey() []byte {
	return binary.BigEndian.AppendUint64(s.Kin().AppendKey(nil), xxh3.Hash(s.Lost.union(digestsOf(s.Fields))))
}

// digests is a set of the hashes of fields, each with its value. They ascend, and are never changed in place.
type digests []byte

const digestSize = 4

func digestsOf(fields []byte) (d digests) {
	for name, _, rest := CutField(fields); name != nil; name, _, rest = CutField(fields) {
		d, fields = binary.BigEndian.AppendUint32(d, uint32(xxh3.Hash(fields[:len(fields)-len(rest)]))), rest
	}
	return digests{}.union(d)
}

func (d digests) union(o digests) digests {
	if len(o) == 0 {
		return d
	}
	all := slices.SortedFunc(slices.Chunk([]byte(slices.Concat(d, o)), digestSize), bytes.Compare)
	return slices.Concat(slices.CompactFunc(all, bytes.Equal)...)
}

// leaving returns s with only the given ones of its fields.
func (s Share) leaving(fields []byte) Share {
	if s.Copy && len(fields) < len(s.Fields) {
		s.Lost = s.Lost.union(digestsOf(appendNamed(nil, s.Fields, fields, false)))
	}
	return Share{s.Source, fields}
}

// writtenBy notes in a new source, which has its origin, whether its commit is a copy that stays.
func (s *Source) writtenBy(c *Commit) {
	if s.Copy = c.Stays && c.Origin() != c.untwinned(); !s.Copy {
		return
	}
	// The commit that had the credit may never arrive. The copy's message stands in for it.
	if s.Credited, s.Original = false, c.Origin(); s.Original == s.Origin {
		s.Original = Dot{}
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
		s.Source = s.Unstamp()
	}
	s.Hiders, s.Omits, s.Undone = s.Hiders.Union(kin.Hiders), s.Omits && kin.Omits, s.Undone || kin.Undone
	s.Source = s.Answer(kin.Answered)
	s.Named = s.Named && kin.Named
	return s.leaving(appendNamed(nil, s.Fields, kin.Fields, true))
}

// LikeCopies returns a share that is no copy's, made like each copy that has had all its fields.
// each passes on the copies among its kin.
func (s Share) LikeCopies(each func(func(Share) error) error) (_ Share, err error) {
	for size := -1; size != len(s.Fields) && err == nil; { // what it loses to one may be all that another never had
		size = len(s.Fields)
		err = each(func(kin Share) error {
			if had := kin.Lost.union(digestsOf(kin.Fields)); len(had.union(digestsOf(s.Fields))) == len(had) {
				s = s.Like(kin).Clone()
			}
			return nil
		})
	}
	return s, err
}

func (t table) hasCopy() bool {
	return slices.ContainsFunc(t.sources, func(s source) bool { return s.Copy })
}

// hasKin reports whether some copy in the table has kin there.
func (t table) hasKin() bool {
	if !t.hasCopy() {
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
	shares, least, keys := t.shares(), map[string]Share{}, map[Kin][]string{}
	for _, s := range shares {
		if !s.Copy {
			continue
		}
		key := string(s.CopyKey())
		if other, ok := least[key]; ok {
			s = s.Like(other)
		} else {
			keys[s.Kin()] = append(keys[s.Kin()], key)
		}
		least[key] = s
	}
	for i, s := range shares {
		if s.Copy {
			shares[i] = s.Like(least[string(s.CopyKey())])
			continue
		}
		shares[i], _ = s.LikeCopies(func(f func(Share) error) (err error) {
			for _, key := range keys[s.Kin()] {
				err = f(least[key])
			}
			return err
		})
	}
	return tableOf(table{}, shares)
}
