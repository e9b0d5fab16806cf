package record

import (
	"bytes"
	"encoding/base64"
	"slices"
)

// An edit keeps what is no value, such as the writers that an Import lists, as a string in one reserved field.
// So every edit is a list of fields, and is packed by column like any other. The field is never part of a state.

var reservedName = NameOf("_")

// Plain returns the edit's fields without the reserved one.
func (e Edit) Plain() []byte {
	if e.Op == Put {
		return e.Fields
	}
	plain, _ := cutReserved(e.Fields)
	return plain
}

// withReserved adds the reserved field to a list that lacks it.
func withReserved(list, text []byte) []byte {
	before, after := splitAtReserved(list)
	return append(AppendField(slices.Clip(before), reservedName, Text{text, true}), after...)
}

// splitAtReserved cuts a list of fields where the reserved one is, or would be.
func splitAtReserved(list []byte) (before, after []byte) {
	for after = list; ; {
		name, _, rest := CutField(after)
		if name == nil || name.Compare(reservedName) >= 0 {
			return list[:len(list)-len(after)], after
		}
		after = rest
	}
}

// cutReserved undoes withReserved. The value is null if the list has no such field.
func cutReserved(list []byte) (plain []byte, value Text) {
	if !bytes.Contains(list, reservedName) {
		return list, Text{}
	}
	before, after := splitAtReserved(list)
	name, value, after := CutField(after)
	if name.Compare(reservedName) != 0 {
		return list, Text{}
	} else if len(after) == 0 {
		return slices.Clip(before), value
	}
	return slices.Concat(before, after), value
}

// Bytes go into the reserved field as base64, as the columns of a block hold no zeros.
var dataEncoding, strictData = base64.RawStdEncoding, base64.RawStdEncoding.Strict()

func withData(list, data []byte) []byte {
	if len(data) == 0 {
		return list
	}
	return withReserved(list, dataEncoding.AppendEncode(nil, data))
}

// cutData undoes withData. Malformed data counts as none.
func cutData(list []byte) (plain, data []byte) {
	plain, value := cutReserved(list)
	return plain, decodeData(value)
}

func decodeData(value Text) []byte {
	data, err := dataEncoding.AppendDecode(nil, value.Bytes)
	if err != nil {
		return nil
	}
	return data
}
