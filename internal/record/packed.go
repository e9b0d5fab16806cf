package record

import (
	"encoding/binary"

	"tidewater/internal/wire"
)

// An answer in packed form is a fraction of its NDJSON, and about as quick to make. It is
// never stored, or sent to another build. A record is its id and then its visible fields.
// Each of those is the byte newField and the field as stored, or else the number of a
// slot, which holds the last field that was put there. A field's name decides its slot.
const (
	newField = 0xFF
	// maxSlot is the largest field that goes in a slot, which bounds the memory of both ends.
	maxSlot = 4 << 10
)

func slotOf(name Name) byte {
	if len(name) == 1 {
		return name[0]
	}
	var hash uint32
	for _, c := range name {
		hash = 31*hash + uint32(c)
	}
	return byte(hash % newField)
}

// A Packer packs the records of one answer. The zero value is ready.
type Packer struct{ slots [256][]byte }

// Append appends a live record.
func (p *Packer) Append(dst, id []byte, s State) []byte {
	dst = append(binary.AppendUvarint(dst, uint64(len(id))), id...)
	for list := s.visible(); ; {
		name, value, rest := CutField(list)
		if name == nil {
			return dst
		}
		field, slot := list[:len(list)-len(rest)], slotOf(name)
		switch list = rest; {
		case value.IsNull():
		case string(field) == string(p.slots[slot]):
			dst = append(dst, slot)
		default:
			if dst = append(append(dst, newField), field...); len(field) <= maxSlot {
				p.slots[slot] = append(p.slots[slot][:0], field...)
			}
		}
	}
}

// An Unpacker reads the records of one Packer, in order. The zero value is ready.
type Unpacker struct{ slots [256][]byte } // in JSON

// AppendJSON appends a packed record as State.AppendJSON would.
func (u *Unpacker) AppendJSON(dst, packed []byte) ([]byte, error) {
	r := wire.NewReader(packed)
	dst = appendQuoted(append(dst, `{"`+IDField+`":`...), r.Bytes())
	for list := r.Rest(); len(list) > 0; {
		if slot := list[0]; slot != newField {
			dst, list = append(dst, u.slots[slot]...), list[1:]
			continue
		}
		name, value, rest := CutField(list[1:])
		if name == nil {
			return dst, wire.ErrMalformed
		}
		start := len(dst)
		dst = value.AppendJSON(append(name.appendJSON(append(dst, ',')), ':'))
		if slot := slotOf(name); len(list)-1-len(rest) <= maxSlot {
			u.slots[slot] = append(u.slots[slot][:0], dst[start:]...)
		}
		list = rest
	}
	return append(dst, '}'), r.Err()
}
