package record

import "slices"

// Stamps is what must be known of all of a record's sources before any one value
// can be judged. The zero value is ready. It serves one goroutine.
type Stamps struct {
	written bool              // some source has a stamp or a hider
	latest  map[Writer]uint64 // the highest number among each writer's import stamps, by their origins
	list    []stamp
	sorted  bool // list descends by origin, and has each once
}

type stamp struct {
	origin, dot Dot
	imported    bool
}

// StampsOf returns the stamps of all of a record's shares.
func StampsOf(shares []Share) *Stamps {
	st := new(Stamps)
	for i := range shares {
		st.Add(shares[i].Source)
	}
	return st
}

// Add takes one of the record's sources, in any order.
func (st *Stamps) Add(s Source) {
	if st.written = st.written || s.Stamp != 0 || len(s.Hiders) > 0; s.Stamp == 0 {
		return
	}
	st.list, st.sorted = append(st.list, stamp{s.Origin, s.Dot, s.Stamp == Import}), false
	if s.Stamp == Import {
		if st.latest == nil {
			st.latest = map[Writer]uint64{}
		}
		st.latest[s.Origin.Writer] = max(st.latest[s.Origin.Writer], s.Origin.Seq)
	}
}

// Displaces reports whether an Import keeps the values of s from being shown. A hider does so only while the record
// has a stamp of that import, or of a later one of its writer. So values show again once those are taken back.
func (st *Stamps) Displaces(s Source) bool { return st.displaces(s.Mark, s.Hiders) }

func (st *Stamps) displaces(mark Mark, hiders Hiders) bool {
	for w, seq, rest, ok := hiders.cut(); ok; w, seq, rest, ok = rest.cut() {
		if latest, some := st.latest[w]; some && latest >= seq {
			return true
		}
	}
	return mark == MarkDisplaced
}

// Deletes reports whether the mark of s is in conflict with a live one. A withdrawn mark is so in two cases. If the record
// has no stamp and no hider, it was no more than the row that was taken back, and someone has edited that. If it has a
// stamp of the mark's origin, that row is there by way of a commit which the withdraw had not seen, such as a copy.
func (st *Stamps) Deletes(s *Source) bool {
	return s.Mark == MarkDeleted || s.Mark == MarkWithdrawn && (!st.written || st.imported(s.Origin))
}

func (st *Stamps) byOrigin() []stamp {
	if st.sorted {
		return st.list
	}
	slices.SortFunc(st.list, func(a, b stamp) int {
		if a.origin == b.origin {
			return b.dot.Compare(a.dot)
		}
		return b.origin.Compare(a.origin)
	})
	kept := st.list[:0]
	for _, s := range st.list {
		if last := len(kept) - 1; last >= 0 && kept[last].origin == s.origin {
			kept[last].imported = kept[last].imported || s.imported
		} else {
			kept = append(kept, s)
		}
	}
	st.list, st.sorted = kept, true
	return kept
}

// imported reports whether the record has an import stamp with this origin.
func (st *Stamps) imported(origin Dot) bool {
	list := st.byOrigin()
	i, found := slices.BinarySearchFunc(list, origin, func(s stamp, origin Dot) int { return origin.Compare(s.origin) })
	return found && list[i].imported
}

// mayOmit is false if no field can have an omitter.
func (st *Stamps) mayOmit() bool { return len(st.list) > 1 && st.latest != nil }

// omitter takes the origins of a field's values, and sorts them. If only imports
// have the field, it returns the last whole write that left it out.
func (st *Stamps) omitter(origins []Dot) (_ stamp, ok bool) {
	if !st.mayOmit() || slices.ContainsFunc(origins, func(o Dot) bool { return !st.imported(o) }) {
		return stamp{}, false
	}
	slices.SortFunc(origins, func(a, b Dot) int { return b.Compare(a) })
	for _, s := range st.byOrigin() {
		if len(origins) == 0 || origins[0] != s.origin {
			return s, true
		}
		for len(origins) > 0 && origins[0] == s.origin {
			origins = origins[1:]
		}
	}
	return stamp{}, false
}

// Omission takes the origins of a field's values, and sorts them. If only imports have the field, and another
// whole write left it out, it returns the null that this counts as: an import must not undo a removal in silence.
func (st *Stamps) Omission(origins []Dot) (_ Value, ok bool) {
	s, ok := st.omitter(origins)
	return Value{JSON: []byte("null"), Dot: s.dot, Origin: s.origin, Displaced: true}, ok
}
