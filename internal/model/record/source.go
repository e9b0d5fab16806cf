package record

import (
	"cmp"
	"slices"
)

// A Source is what one commit still holds of a record, less its fields. A Restore makes several.
type Source struct {
	// Dot decides which later commits have seen the source, and who is credited.
	Dot Dot
	// Origin is the dot, less its twin, of the commit that first wrote the values. It decides which are shown.
	// A mark that takes a commit back has that commit's origin.
	Origin Dot
	// Part numbers the sources of a Restore from 1. It is 0 for any other edit.
	Part uint32
	Mark Mark
	// Stamp is Put or Import if the source is a whole write, which has left out the fields that it lacks.
	Stamp Op
	// Pinned keeps an Import or a Withdraw from removing the source.
	Pinned bool
	Hiders Hiders

	// Omits is set if the stamp is an exact commit's. The source then has a null for every field that it lacks,
	// but for those in Answered: a list of nulls, for the fields that later edits have written.
	Omits    bool
	Answered []byte
	// Undone is set if the source is of a row that was taken back. It is idle, unless someone has edited that row.
	Undone bool
	// Rows are those of an edit. A restored row has the commits that it answers for: rows whose place it has taken, undos
	// that it has overruled, and itself if it yields. A restored mark may have the commit that first wrote it.
	Rows Rows
	// Named is set for an imported row, until an edit that names no row has seen it. The ranks pass it over.
	Named bool
	// Behind, unless it is zero, is the origin of a rival. The source is idle until that is undone.
	Behind Dot
	// Copy is set if the commit is a copy that stays. Original is then that commit's origin, unless Origin is.
	Copy bool
	// Lost has the digests of the fields that a copy no longer has.
	Lost digests
	// Credited is set if any other Restore has kept the values' credit. It is that of Original, or else of Origin.
	Credited bool
	Original Dot
}

// MaxAnswered is the most bytes in Source.Answered. One that would have more no longer omits. It decides roots.
const MaxAnswered = 8 << 10

// Answer returns s once an edit that has seen it has written a list of fields.
func (s Source) Answer(fields []byte) Source {
	if !s.Omits || len(fields) == 0 {
		return s
	}
	var buf [64]byte
	if s.Answered = overlay(s.Answered, appendNulls(buf[:0], fields)); len(s.Answered) > MaxAnswered {
		s.Omits, s.Answered = false, nil
	}
	return s
}

// appendNulls appends a null for each of some fields, until that makes more than MaxAnswered bytes.
func appendNulls(dst, fields []byte) []byte {
	for it := Iterate(fields); len(dst) <= MaxAnswered && it.Next(); {
		dst = AppendField(dst, it.Name, Text{})
	}
	return dst
}

// storesOrigin reports whether the origin doesn't follow from the dot.
func (s *Source) storesOrigin() bool {
	return s.Part > 0 || s.Origin.Time != s.Dot.Time || s.Origin.Seq != s.Dot.Seq || s.Origin.Writer != s.Dot.Writer
}

// compare gives the order of a record's sources. Of a field's values, the last that is not displaced is shown.
func (s *Source) compare(o *Source) int {
	if order := s.Origin.Compare(o.Origin); order != 0 {
		return order
	}
	if stored := s.storesOrigin(); stored != o.storesOrigin() {
		if stored {
			return 1
		}
		return -1
	}
	return cmp.Or(s.Dot.Compare(o.Dot), cmp.Compare(s.Part, o.Part))
}

// Unmark returns s once a patch, a delete or a restore has come after it.
func (s Source) Unmark() Source {
	if s.Mark != MarkDisplaced {
		s.Mark = Unmarked
	}
	return s
}

// Displace returns s once an old commit's Import has come after it. A delete stands, and is then a conflict.
func (s Source) Displace() Source {
	switch s.Mark {
	case MarkWithdrawn:
		s.Mark = Unmarked
	case Unmarked, MarkLive:
		s.Mark = MarkDisplaced
	}
	return s
}

// Hide returns s once the Import of a commit that isn't old has come after it. onlyHides is said of that commit.
func (s Source) Hide(by Dot, onlyHides bool) Source {
	if s.Hiders = s.Hiders.Union(HiderOf(by)); s.Mark == MarkWithdrawn && !onlyHides {
		s.Mark = Unmarked
	}
	return s
}

// Unstamp returns s without its stamp, and so without what that answered for.
func (s Source) Unstamp() Source {
	if s.Stamp != 0 && s.Yields() {
		s.Rows = Rows{RowNameOf(s.Origin)}
	} else if s.Stamp != 0 {
		s.Rows = Rows{}
	}
	s.Stamp = 0
	return s
}

// clear removes the mark and the stamp.
func (s *Source) clear() {
	if s.Mark = Unmarked; s.Stamp != 0 {
		*s = s.Unstamp()
	}
}

// common merges what two roots hold of one source: what neither has removed, hidden as far as in either.
func (s Source) common(o *Source) Source {
	unmarked := s.Mark == Unmarked || o.Mark == Unmarked
	if s.Mark = max(s.Mark, o.Mark); unmarked {
		s = s.Unmark()
	}
	// Rows go with the stamp. Otherwise these differ only if a root is made up, and even then the order must not matter.
	if cmp.Or(cmp.Compare(o.Stamp, s.Stamp), slices.Compare(o.Rows[:], s.Rows[:]), o.Behind.Compare(s.Behind)) < 0 {
		s.Rows, s.Behind = o.Rows, o.Behind
	}
	s.Stamp, s.Pinned, s.Hiders = min(s.Stamp, o.Stamp), s.Pinned || o.Pinned, s.Hiders.Union(o.Hiders)
	s.Omits, s.Undone, s.Lost = s.Omits && o.Omits, s.Undone || o.Undone, s.Lost.union(o.Lost)
	s.Named = s.Named && o.Named
	return s.Answer(o.Answered)
}

// tidy drops what a source says of values that it no longer has. It reports whether a state lists the source.
func (s *Source) tidy(hasFields bool) bool {
	if s.Omits, s.Named = s.Omits && s.Stamp != 0, s.Named && s.Stamp == Import; !s.Omits {
		s.Answered = nil
	}
	if hasFields || s.Stamp != 0 {
		return true
	}
	if s.Hiders, s.Undone = nil, false; s.Mark.Stands() {
		return true
	}
	s.Mark, s.Behind, s.Rows = Unmarked, Dot{}, Rows{}
	return s.Copy
}
