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
	markOmitting  // stands in a mark byte for MarkLive, if the source omits and has no other extras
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
	hidersBit     = 0x80               // the hiders follow
	bothStampBits = putBit | importBit // the extras follow
)

// The bits of the byte that starts the extras.
const (
	stampBits   = byte(Put | Import)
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
	if dst = append(dst, b|byte(s.Stamp)); s.Omits {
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
		b&originalBit != 0 && s.Copy == s.Credited || s.Stamp != 0 && !s.Stamp.Whole() {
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

func (s *Source) markByte() byte {
	b := byte(s.Mark)
	if extras := s.extras(); extras == omitsBit && s.Mark == MarkLive && len(s.Answered) == 0 {
		b = byte(markOmitting)
	} else if extras != 0 {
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

// appendMark appends the mark byte, the extras and the hiders. The origin is for the caller to store.
func (s *Source) appendMark(dst []byte) []byte {
	b := s.markByte()
	if dst = append(dst, b); b&bothStampBits == bothStampBits {
		dst = s.appendExtras(dst)
	}
	if len(s.Hiders) > 0 {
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
	case b&(originBit|hidersBit) == 0 && b&bothStampBits != bothStampBits:
		return append(dst, b)
	}
	return s.appendAfterDot(dst)
}
