package record

import "bytes"

// Contradicts reports whether a list of fields gives one of them another value than v.
func Contradicts(list []byte, name Name, v Value) bool {
	for it := Iterate(list); it.Next(); {
		if bytes.Equal(it.Name, name) {
			return !bytes.Equal(it.Value.AppendJSON(nil), v.JSON)
		}
	}
	return false
}

// Showing returns a record with no history that shows what s does, but v in one field. It is for tests by a filter.
func (s State) Showing(name Name, v Value) State {
	value := Text{Bytes: v.JSON}
	if content, quoted := bytes.CutPrefix(v.JSON, []byte(`"`)); quoted {
		value = Text{Bytes: content[:len(content)-1], Quoted: true}
	} else if string(v.JSON) == "null" {
		value = Text{}
	}
	return append(appendHead(nil, 0, nil), overlay(s.visible(), AppendField(nil, name, value))...)
}
