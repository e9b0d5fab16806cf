package tally

import (
	"bytes"
	"strconv"

	"tidewater/internal/model/record"
)

// A tally of fields has a group for each field and type. Its values are the type's first letter, and the stored name.

var typeNames = map[byte]string{'n': "number", 'b': "boolean", 's': "string"}

func (t *Tally) addFields(s record.State) error {
	_, fields := s.Cut()
	for it := record.Iterate(fields); it.Next(); {
		if it.Value.IsNull() {
			continue
		}
		t.scratch = append(append(t.scratch[:0], typeOf(it.Value)), it.Name...)
		if err := t.addToGroup(t.scratch, 1); err != nil {
			return err
		}
	}
	return nil
}

// typeOf takes lists, objects, and numbers that a double would garble for strings.
func typeOf(value record.Text) byte {
	const doubleBits = 54 // of the whole numbers that it holds, with their sign
	const surelyFits = 15 // digits
	var err error
	switch text := value.Bytes; {
	case value.Quoted || text[0] == '[' || text[0] == '{':
		return 's'
	case text[0] == 't' || text[0] == 'f':
		return 'b'
	case len(text) <= surelyFits && !bytes.ContainsAny(text, "eE"):
	case bytes.ContainsAny(text, ".eE"):
		_, err = strconv.ParseFloat(string(text), 64)
	default:
		_, err = strconv.ParseInt(string(text), 10, doubleBits)
	}
	if err != nil {
		return 's'
	}
	return 'n'
}

// Fields returns, for each field but the id, the JSON Schema type that holds all its values.
func (t *Tally) Fields() map[string]string {
	types := map[string]string{}
	for group := range t.counts() {
		if len(group) < 2 {
			continue
		}
		name, kind := record.Name(group[1:]).String(), group[0]
		if types[name] != "" {
			kind = 's'
		}
		types[name] = typeNames[kind]
	}
	return types
}
