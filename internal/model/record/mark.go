package record

import (
	"encoding/binary"

	"tidewater/internal/base/wire"
)

// A Mark is what a source holds for DeletedField, which every edit but Seen writes.
type Mark byte

const (
	Unmarked Mark = iota // a later edit replaced it
	MarkLive
	MarkDeleted
	markSummary   // stands in a summary's history where a whole state has its first mark
	MarkDisplaced // an old commit's Import replaced it, and the source's values are not shown
	MarkWithdrawn // an Import was taken back; it is not live
	markOmitting  // stands in a mark byte for MarkLive, if the source omits and has no other extras; see also below
	markShort
)

// Names of rows take no room in a plain record, as these marks were free:
//
//	markOmitting with both stamp bits  a byte with the mark and the number of rows follows, and then those
//	markOmitting with neither          MarkLive, and the one row is the state's first origin
//	markShort with neither             Unmarked, likewise
//	markShort with the import bit      markOmitting, and the row is named
//
// Only a state has the last three. The value of a share would pass for an amendment.
const rowsShift = 3

// Stands reports whether the mark is a value of DeletedField.
func (m Mark) Stands() bool { return m == MarkLive || m == MarkDeleted || m == MarkWithdrawn }

// The bits of a source's mark byte.
const (
	markBits      = 0x07
	putBit        = 0x08
	importBit     = 0x10
	originBit     = 0x20 // the origin and the part follow
	pinnedBit     = 0x40
	hidersBit     = 0x80               // the hiders follow
	bothStampBits = putBit | importBit // the extras follow
)

// The bits of the byte that starts the extras.
const (
	stampBits   = byte(Put | Import) // both, for an import that is named
	creditedBit = 0x02
	omitsBit    = 0x08 // the answered fields follow
	undoneBit   = 0x10
	behindBit   = 0x20 // that origin follows
	copyBit     = 0x40 // what it has lost follows
	originalBit = 0x80 // that origin follows
)

func bitIf(set bool, bit byte) byte {
	if set {
		return bit
	}
	return 0
}

// extras returns the bits of what a source has only since there are exact commits.
func (s *Source) extras() byte {
	return bitIf(s.Omits, omitsBit) | bitIf(s.Undone, undoneBit) | bitIf(s.Behind != Dot{}, behindBit) |
		bitIf(s.Copy, copyBit) | bitIf(s.Credited, creditedBit) | bitIf(s.Original != Dot{}, originalBit)
}

func (s *Source) appendExtras(dst []byte) []byte {
	b := s.extras()
	if dst = append(dst, b|byte(s.Stamp)|bitIf(s.Named, stampBits)); s.Omits {
		dst = wire.AppendBytes(dst, s.Answered)
	}
	if b&behindBit != 0 {
		dst = s.Behind.append(dst)
	}
	if b&originalBit != 0 {
		dst = s.Original.append(dst)
	}
	if s.Copy {
		dst = wire.AppendBytes(dst, s.Lost)
	}
	return dst
}

func (s *Source) readExtras(r *wire.Reader) {
	b := r.Byte()
	if s.Stamp, s.Omits, s.Undone, s.Copy = Op(b&stampBits), b&omitsBit != 0, b&undoneBit != 0, b&copyBit != 0; s.Omits {
		s.Answered = r.Bytes()
	}
	if s.Named = b&stampBits == stampBits; s.Named {
		s.Stamp = Import
	}
	if b&behindBit != 0 {
		s.Behind = readOrigin(r)
	}
	if s.Credited = b&creditedBit != 0; b&originalBit != 0 {
		s.Original = readOrigin(r)
	}
	if s.Copy {
		s.Lost = r.Bytes()
	}
	if len(s.Lost)%digestSize != 0 || len(s.Answered) > MaxAnswered || !areNames(s.Answered) ||
		b&originalBit != 0 && s.Copy == s.Credited {
		r.Fail()
	}
}

// areNames reports whether a list has only nulls, in order.
func areNames(list []byte) bool {
	for last := Name(nil); len(list) > 0; {
		name, value, rest := CutField(list)
		if name == nil || last.Compare(name) >= 0 || !value.IsNull() {
			return false
		}
		last, list = name, rest
	}
	return true
}

// markByte takes the first origin of the source's state, which is zero for its first source, and nil outside a state.
func (s *Source) markByte(first *Dot) byte {
	b, extras := byte(s.Mark), s.extras()
	onlyOmits := extras == omitsBit && s.Mark == MarkLive && len(s.Answered) == 0
	switch {
	case s.Rows.Any() && s.namesOnly(first):
		b = byte(markShort - s.Mark)
	case s.Rows.Any():
		b = byte(markOmitting) | bothStampBits
	case onlyOmits && !s.Named:
		b = byte(markOmitting)
	case onlyOmits && first != nil:
		b = byte(markShort)
	case extras != 0 || s.Named:
		b |= bothStampBits
	}
	switch s.Stamp {
	case Put:
		b |= putBit
	case Import:
		b |= importBit
	}
	return b | bitIf(s.storesOrigin(), originBit) | bitIf(s.Pinned, pinnedBit) | bitIf(len(s.Hiders) > 0, hidersBit)
}

// namesOnly reports whether the source is a plain edit of a state's first origin.
func (s *Source) namesOnly(first *Dot) bool {
	return first != nil && *first != Dot{} && s.Stamp == 0 && s.Mark <= MarkLive && s.extras() == 0 && s.Rows == Rows{RowNameOf(*first)}
}

// appendMark appends the mark byte, the rows, the extras and the hiders. The origin is for the caller to store.
func (s *Source) appendMark(dst []byte, first *Dot) []byte {
	b := s.markByte(first)
	if dst = append(dst, b); b&bothStampBits == bothStampBits {
		if s.Rows.Any() {
			dst = s.Rows.append(append(dst, byte(s.Mark)|byte(len(s.Rows.List())<<rowsShift)))
		}
		dst = s.appendExtras(dst)
	}
	if len(s.Hiders) > 0 {
		dst = wire.AppendBytes(dst, s.Hiders)
	}
	return dst
}

// readMark reads what appendMark wrote, and reports whether an origin is stored.
func (s *Source) readMark(r *wire.Reader, first *Dot) (stored bool) {
	b := r.Byte()
	s.Mark, s.Pinned = Mark(b&markBits), b&pinnedBit != 0
	switch b & bothStampBits {
	case 0:
		if s.Mark >= markOmitting && first != nil {
			s.Mark, s.Rows = markShort-s.Mark, Rows{RowNameOf(*first)}
		}
	case putBit:
		s.Stamp = Put
	case importBit:
		if s.Stamp = Import; s.Mark == markShort && first != nil {
			s.Mark, s.Named = markOmitting, true
		}
	case bothStampBits:
		if s.Mark == markOmitting {
			more := r.Byte()
			s.Mark, s.Rows = Mark(more&markBits), readRows(r, int(more>>rowsShift))
		}
		s.readExtras(r)
	}
	if s.Mark == markOmitting {
		s.Mark, s.Omits = MarkLive, true
	}
	if b&hidersBit != 0 {
		if s.Hiders = r.Bytes(); !s.Hiders.valid() {
			r.Fail()
		}
	}
	if s.Mark == markSummary || s.Mark > MarkWithdrawn || s.Omits && s.Stamp == 0 {
		r.Fail()
	}
	return b&originBit != 0
}

// appendAfterDot appends all of the source but its dot, as a state has it.
func (s *Source) appendAfterDot(dst []byte, first *Dot) []byte {
	if dst = s.appendMark(dst, first); s.storesOrigin() {
		dst = binary.AppendUvarint(s.Origin.append(dst), uint64(s.Part))
	}
	return dst
}

func (s *Source) readAfterDot(r *wire.Reader, first *Dot) {
	if s.Origin = s.Dot.untwinned(); s.readMark(r, first) {
		s.Origin = readOrigin(r)
		s.Part = uint32(r.Uvarint())
	}
}

// appendLone appends the history of a state that has only this source, and shows all its values.
func (s *Source) appendLone(dst []byte) []byte {
	var first Dot
	dst = s.Dot.append(dst)
	switch b := s.markByte(&first); {
	case Mark(b) == MarkLive, Mark(b) == MarkDeleted: // the state's flags say which
		return dst
	case b&(originBit|hidersBit) == 0 && b&bothStampBits != bothStampBits:
		return append(dst, b)
	}
	return s.appendAfterDot(dst, &first)
}
