package record

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"

	"tidewater/internal/base/wire"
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

// Hide returns s once some Imports of new commits have come after it.
func (s Source) Hide(by Hiders) Source {
	if s.Hiders = s.Hiders.Union(by); s.Mark == MarkWithdrawn {
		s.Mark = Unmarked
	}
	return s
}

// clear removes the mark and the stamp.
func (s *Source) clear() { s.Mark, s.Stamp = Unmarked, 0 }

// common merges what two roots hold of one source: what neither has removed, hidden as far as in either.
func (s Source) common(o *Source) Source {
	unmarked := s.Mark == Unmarked || o.Mark == Unmarked
	if s.Mark = max(s.Mark, o.Mark); unmarked {
		s = s.Unmark()
	}
	s.Stamp, s.Pinned, s.Hiders = min(s.Stamp, o.Stamp), s.Pinned || o.Pinned, s.Hiders.Union(o.Hiders)
	return s
}

// tidy drops the hiders of a source that has nothing to hide. It reports whether anything is left.
func (s *Source) tidy(hasFields bool) bool {
	if hasFields || s.Stamp != 0 {
		return true
	}
	s.Hiders = nil
	return s.Mark.Stands()
}

// A Mark is what a source holds for DeletedField, which every edit but Seen writes.
type Mark byte

const (
	Unmarked Mark = iota // a later edit replaced it
	MarkLive
	MarkDeleted
	markSummary   // stands in a summary's history where a whole state has its first mark
	MarkDisplaced // an old commit's Import replaced it, and the source's values are not shown
	MarkWithdrawn // an Import was taken back; it is not live
)

// Stands reports whether the mark is a value of DeletedField.
func (m Mark) Stands() bool { return m == MarkLive || m == MarkDeleted || m == MarkWithdrawn }

// The bits of a source's mark byte.
const (
	markBits      = 0x07
	putBit        = 0x08
	importBit     = 0x10
	originBit     = 0x20 // the origin and the part follow
	pinnedBit     = 0x40
	hidersBit     = 0x80 // the hiders follow
	bothStampBits = putBit | importBit
)

func (s *Source) markByte() byte {
	b := byte(s.Mark)
	switch s.Stamp {
	case Put:
		b |= putBit
	case Import:
		b |= importBit
	}
	if s.storesOrigin() {
		b |= originBit
	}
	if s.Pinned {
		b |= pinnedBit
	}
	if len(s.Hiders) > 0 {
		b |= hidersBit
	}
	return b
}

// appendMark appends the mark byte and the hiders. The origin is for the caller to store.
func (s *Source) appendMark(dst []byte) []byte {
	if dst = append(dst, s.markByte()); len(s.Hiders) > 0 {
		dst = wire.AppendBytes(dst, s.Hiders)
	}
	return dst
}

// readMark reads what appendMark wrote, and reports whether an origin is stored.
func (s *Source) readMark(r *wire.Reader) (stored bool) {
	b := r.Byte()
	s.Mark, s.Pinned = Mark(b&markBits), b&pinnedBit != 0
	switch b & bothStampBits {
	case putBit:
		s.Stamp = Put
	case importBit:
		s.Stamp = Import
	case bothStampBits:
		r.Fail()
	}
	if b&hidersBit != 0 {
		if s.Hiders = r.Bytes(); !s.Hiders.valid() {
			r.Fail()
		}
	}
	if s.Mark == markSummary || s.Mark > MarkWithdrawn {
		r.Fail()
	}
	return b&originBit != 0
}

// appendAfterDot appends all of the source but its dot, as a state has it.
func (s *Source) appendAfterDot(dst []byte) []byte {
	if dst = s.appendMark(dst); s.storesOrigin() {
		dst = binary.AppendUvarint(s.Origin.append(dst), uint64(s.Part))
	}
	return dst
}

func (s *Source) readAfterDot(r *wire.Reader) {
	if s.Origin = s.Dot.untwinned(); s.readMark(r) {
		s.Origin = readOrigin(r)
		s.Part = uint32(r.Uvarint())
	}
}

// appendLone appends the history of a state that has only this source, and shows all its values.
func (s *Source) appendLone(dst []byte) []byte {
	dst = s.Dot.append(dst)
	switch b := s.markByte(); {
	case Mark(b) == MarkLive, Mark(b) == MarkDeleted: // the state's flags say which
		return dst
	case b&(originBit|hidersBit) == 0:
		return append(dst, b)
	}
	return s.appendAfterDot(dst)
}

// Hiders has, for each writer, the number of its first Import that saw a source, both taken from that Import's
// origin. It is a list of writers and numbers that descends by writer, and is never changed in place.
type Hiders []byte

// MaxHiders is the most writers that a source keeps among its hiders. Without a limit, n imports by as many writers
// would store n² of them. The greatest are kept, which are the newest, as a writer starts with its day. It decides roots.
const MaxHiders = 256

// HiderOf returns the one hider that an Import with this origin is.
func HiderOf(origin Dot) Hiders { return Hiders(nil).append(origin.Writer, origin.Seq) }

func (h Hiders) append(w Writer, seq uint64) Hiders {
	return binary.AppendUvarint(append(h, w[:]...), seq)
}

// cut splits off the first hider. If there is none, or it is malformed, ok is false.
func (h Hiders) cut() (w Writer, seq uint64, rest Hiders, ok bool) {
	if len(h) <= len(w) {
		return w, 0, nil, false
	}
	seq, n := uvarint(h[len(w):])
	return Writer(h), seq, h[len(w)+n:], n > 0
}

// All yields each writer and its number.
func (h Hiders) All() iter.Seq2[Writer, uint64] {
	return func(yield func(Writer, uint64) bool) {
		for w, seq, rest, ok := h.cut(); ok && yield(w, seq); {
			w, seq, rest, ok = rest.cut()
		}
	}
}

func (h Hiders) valid() bool {
	var last Writer
	for n := 0; n < MaxHiders; n++ {
		w, seq, rest, ok := h.cut()
		if !ok || seq > MaxSeq || n > 0 && w.compare(last) >= 0 {
			return false
		} else if len(rest) == 0 {
			return true
		}
		h, last = rest, w
	}
	return false
}

// Union keeps each writer's lower number. The result may alias either.
func (h Hiders) Union(o Hiders) Hiders {
	if len(h) == 0 {
		return o
	} else if len(o) == 0 || bytes.Equal(h, o) {
		return h
	}
	both := make(Hiders, 0, len(h)+len(o))
	for range MaxHiders {
		hw, hSeq, hRest, hOK := h.cut()
		ow, oSeq, oRest, oOK := o.cut()
		switch order := hw.compare(ow); {
		case !hOK && !oOK:
			return both
		case !oOK || hOK && order > 0:
			both, h = both.append(hw, hSeq), hRest
		case !hOK || order < 0:
			both, o = both.append(ow, oSeq), oRest
		default:
			both, h, o = both.append(hw, min(hSeq, oSeq)), hRest, oRest
		}
	}
	return both
}
