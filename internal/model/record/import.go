package record

import (
	"bytes"
	"encoding/hex"
	"slices"
)

// An Import shows what a Put would, whatever the record held, so it can be made
// and read without the old record. But it removes only what its own member
// wrote. Other values in its past are displaced: they are no longer shown, and
// are conflicts where they differ from what is.
//
// A dot doesn't tell which member it belongs to. So an Import takes its own
// writer for its member's, and those that it lists in a reserved field.

// MaxReplaced is the most writers that an Import may list.
const MaxReplaced = 64

// replacesName is the field that lists them, in hex. It is never part of a state.
var replacesName = NameOf("_")

const writerDigits = 2 * len(Writer{})

// Replacing returns an Import that also replaces the values of up to MaxReplaced
// writers. e must list none yet.
func (e Edit) Replacing(writers ...Writer) Edit {
	if len(writers) == 0 {
		return e
	}
	var digits []byte
	for _, w := range writers {
		digits = hex.AppendEncode(digits, w[:])
	}
	before, after := splitAtReplaces(e.Fields)
	e.Fields = append(AppendField(slices.Clip(before), replacesName, Text{digits, true}), after...)
	return e
}

// splitAtReplaces cuts a list of fields where replacesName is, or would be.
func splitAtReplaces(list []byte) (before, after []byte) {
	for after = list; ; {
		name, _, rest := CutField(after)
		if name == nil || name.Compare(replacesName) >= 0 {
			return list[:len(list)-len(after)], after
		}
		after = rest
	}
}

// CutReplaced undoes Replacing for an Import's fields. A malformed list of writers stays among them.
func CutReplaced(list []byte) (fields []byte, writers []Writer) {
	if !bytes.Contains(list, replacesName) {
		return list, nil
	}
	before, after := splitAtReplaces(list)
	name, value, after := CutField(after)
	n := len(value.Bytes)
	if name.Compare(replacesName) != 0 || !value.Quoted || n == 0 || n%writerDigits != 0 || n > MaxReplaced*writerDigits {
		return list, nil
	}
	writers = make([]Writer, n/writerDigits)
	for i := range writers {
		if _, err := hex.Decode(writers[i][:], value.Bytes[i*writerDigits:][:writerDigits]); err != nil {
			return list, nil
		}
	}
	return slices.Concat(before, after), writers
}
