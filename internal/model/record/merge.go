package record

import (
	"bytes"
	"slices"
)

// Apply returns the state after commit c made the valid edit e. A commit acts on the values
// that its parent root held, and no others: past reports whether that root's log covers a dot.
//
// The result is appended to dst[:0], which must not overlap old or e. Only a
// malformed old state is an error, or a summary: that is ErrCrowded.
func Apply(dst []byte, old State, e Edit, c Commit, past func(Dot) bool) (State, error) {
	switch {
	case e.Op == Seen && len(old) == 0:
		return nil, nil
	case e.Op == Seen:
		return append(dst[:0], old...), nil
	case e.Op == Restore:
		return applyToShares(dst, old, e, c, past)
	case len(old) > 0 && (e.Op != Put || !old.within(past)):
		return applyOver(dst, old, e, c, past)
	}
	// Nothing old survives, so the edit's fields are the state's.
	var own Source
	var flags byte
	effect := Effect{Op: Put, Fields: e.Fields}
	if e.Op != Put || LackingCoordinate(e.Fields) != nil {
		effect = EffectOf(c, e)
	}
	if own.set(&c, &effect); own.Mark != MarkLive {
		flags = flagDeleted
	}
	var buf [2*maxDotSize + 2]byte
	history, fields := own.appendLone(buf[:0]), effect.Fields
	dst = slices.Grow(dst[:0], 2+len(history)+len(fields))
	return append(appendHead(dst, flags, history), fields...), nil
}

// within reports whether s is a whole state with no copy, and a log covers all its dots.
func (s State) within(covers func(Dot) bool) bool {
	_, history, _ := s.split()
	r := readSources(history, 0)
	for src := (Source{}); r.next(&src); {
		if src.Copy || !covers(src.Dot) {
			return false
		}
	}
	return r.Err() == nil
}

// applyOver is Apply for an edit that writes one source.
func applyOver(dst []byte, old State, e Edit, c Commit, past func(Dot) bool) (State, error) {
	var space tableSpace
	t, ok := decodeTable(space.table(), old)
	if !ok {
		return nil, old.whyUndecoded()
	}
	effect := EffectOf(c, e)
	if t.hasCopy() || len(effect.Spared) > 0 {
		return applyToShares(dst, old, e, c, past)
	}
	var own Source
	own.set(&c, &effect)
	t, self := t.withSource(&own)
	var buf [fewDots]loss
	losses := buf[:0]
	for i := range t.sources {
		src, lost := &t.sources[i].Source, losesNothing
		if i == self {
			*src, lost = own, losesAll
		} else if past(src.Dot) {
			lost = effect.on(src)
		}
		losses = append(losses, lost)
	}
	if effect.Op != Patch {
		t.cells = slices.DeleteFunc(t.cells, func(c cell) bool { return losses[c.source] == losesAll })
	}
	var out [fewCells]cell
	t.cells = writeFields(out[:0], t.cells, effect.Fields, self, losses)
	return t.encode(dst), nil
}

// applyToShares is Apply for any edit and any state, and is slower.
func applyToShares(dst []byte, old State, e Edit, c Commit, past func(Dot) bool) (State, error) {
	shares, err := old.Shares()
	if err != nil {
		return nil, err
	}
	effect := EffectOf(c, e)
	shares = slices.DeleteFunc(shares, func(s Share) bool { return s.Dot == c.Dot })
	for i := range shares {
		if past(shares[i].Dot) {
			shares[i] = effect.On(shares[i])
		}
	}
	shares = append(shares, Written(c, e)...)
	slices.SortFunc(shares, func(a, b Share) int { return a.compare(&b.Source) })
	return union(dst, shares), nil
}

// withSource adds src to the table's sources unless it is there, and returns its index.
func (t table) withSource(src *Source) (table, int) {
	at := len(t.sources)
	for ; at > 0; at-- {
		if order := t.sources[at-1].compare(src); order == 0 {
			return t, at - 1
		} else if order < 0 {
			break
		}
	}
	t.sources = append(t.sources, source{})
	copy(t.sources[at+1:], t.sources[at:])
	t.sources[at] = source{Source: *src}
	for i := range t.cells {
		if t.cells[i].source >= at {
			t.cells[i].source++
		}
	}
	return t, at
}

// writeFields appends to dst the old cells and the fields that source self
// wrote, leaving out those old values of the written fields that it replaced.
func writeFields(dst, old []cell, fields []byte, self int, losses []loss) []cell {
	for {
		written := cell{source: self}
		if written.name, written.value, fields = CutField(fields); written.name == nil {
			return append(dst, old...)
		}
		for ; len(old) > 0 && old[0].compare(&written) < 0; old = old[1:] {
			if losses[old[0].source] == losesNothing || old[0].name.Compare(written.name) != 0 {
				dst = append(dst, old[0])
			}
		}
		dst = append(dst, written)
		for ; len(old) > 0 && old[0].name.Compare(written.name) == 0; old = old[1:] {
			if losses[old[0].source] == losesNothing {
				dst = append(dst, old[0])
			}
		}
	}
}

// Merge joins a record's states under two roots, whose logs cover the dots for
// which aHas and bHas are true. A value survives unless the other root has its
// commit and no longer holds it. Either state may be nil, and so may the result.
//
// The result is appended to dst[:0], which must not overlap a or b. Only a
// malformed state is an error, or a summary: that is ErrCrowded.
func Merge(dst []byte, a, b State, aHas, bHas func(Dot) bool) (State, error) {
	var aSpace, bSpace, space tableSpace
	ta, aOK := decodeTable(aSpace.table(), a)
	tb, bOK := decodeTable(bSpace.table(), b)
	if !aOK {
		return nil, a.whyUndecoded()
	} else if !bOK {
		return nil, b.whyUndecoded()
	}
	t := space.table()
	var aBuf, bBuf [fewDots]fate
	var aFates, bFates []fate
	t.sources, aFates, bFates = mergeSources(t.sources, aBuf[:0], bBuf[:0], ta.sources, tb.sources, aHas, bHas)
	t.cells = mergeCells(t.cells, ta.cells, tb.cells, aFates, bFates)
	return t.encode(dst), nil
}

// A fate says what a merge does with one side's source.
type fate struct {
	index int  // among the merged sources
	known bool // to the other root, so that a value which that root lacks was replaced
}

func mergeSources(dst []source, aFates, bFates []fate, a, b []source, aHas, bHas func(Dot) bool) ([]source, []fate, []fate) {
	for len(a) > 0 || len(b) > 0 {
		order := len(b) - len(a) // if one side has run out, the other is next
		if len(a) > 0 && len(b) > 0 {
			order = a[0].compare(&b[0].Source)
		}
		var merged Source
		var known bool
		if order <= 0 {
			merged, known = a[0].Source, bHas(a[0].Dot)
			aFates, a = append(aFates, fate{len(dst), known}), a[1:]
		}
		if order >= 0 {
			if known = aHas(b[0].Dot); order == 0 {
				merged = merged.common(&b[0].Source)
			} else {
				merged = b[0].Source
			}
			bFates, b = append(bFates, fate{len(dst), known}), b[1:]
		}
		if order != 0 && known {
			merged.clear()
		}
		dst = append(dst, source{Source: merged})
	}
	return dst, aFates, bFates
}

func mergeCells(dst, a, b []cell, aFates, bFates []fate) []cell {
	for len(a) > 0 || len(b) > 0 {
		order := len(b) - len(a) // if one side has run out, the other is next
		if len(a) > 0 && len(b) > 0 {
			if order = a[0].name.Compare(b[0].name); order == 0 {
				order = aFates[a[0].source].index - bFates[b[0].source].index
			}
		}
		var c cell
		var f fate
		switch {
		case order < 0:
			c, f, a = a[0], aFates[a[0].source], a[1:]
		case order > 0:
			c, f, b = b[0], bFates[b[0].source], b[1:]
		default:
			c = cell{name: a[0].name, value: greater(a[0].value, b[0].value)}
			f, a, b = fate{index: aFates[a[0].source].index}, a[1:], b[1:]
		}
		if !f.known {
			dst = append(dst, cell{name: c.name, value: c.value, source: f.index})
		}
	}
	return dst
}

// greater picks between two copies of what one dot wrote. They differ only if
// a root is made up; even then, the order of a merge's
// arguments must not matter.
func greater(a, b Text) Text {
	if order := bytes.Compare(a.Bytes, b.Bytes); order > 0 || order == 0 && a.Quoted {
		return a
	}
	return b
}
