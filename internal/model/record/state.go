package record

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"tidewater/internal/base/wire"
)

// A State is all that is stored about a record, but for its id. Nil means
// never written. Equal content has equal bytes.
//
// It is a head (the history's length and two flags), the history, and the list
// of shown fields in the form of Edit.Fields. Readers skip the history, so
// queries and indexing pay nothing for dots and concurrent values.
//
// Only Validate reports malformed bytes; other methods just don't panic on them.
type State []byte

// Flags in the low bits of a state's head.
const (
	flagDeleted = 1 << iota
	flagConflict
	flagBits = iota
)

func appendHead(dst []byte, flags byte, history []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(history))<<flagBits|uint64(flags)), history...)
}

// split takes a state apart. An empty or malformed one counts as deleted.
func (s State) split() (flags byte, history, shown []byte) {
	head, n := uvarint(s)
	if n == 0 || head>>flagBits > uint64(len(s)-n) {
		return flagDeleted, nil, nil
	}
	end := n + int(head>>flagBits)
	return byte(head) & (1<<flagBits - 1), s[n:end], s[end:]
}

// Cut returns the two parts that s is, end to end: its head with the history,
// and its list of fields. A malformed state may be all head.
func (s State) Cut() (head, fields []byte) {
	_, _, fields = s.split()
	return s[:len(s)-len(fields)], fields
}

// Live reports whether queries show the record.
func (s State) Live() bool { return len(s) > 0 && s[0]&flagDeleted == 0 }

// HasConflict reports whether Conflicts would return any.
func (s State) HasConflict() bool { return len(s) > 0 && s[0]&flagConflict != 0 }

// visible lists the fields of a live record. Unset ones are there as null.
func (s State) visible() []byte {
	if flags, _, shown := s.split(); flags&flagDeleted == 0 {
		return shown
	}
	return nil
}

// Lookup returns a field's visible value without copying; null if the field is
// absent or the record is not live.
func (s State) Lookup(name Name) Text { return lookup(s.visible(), name) }

// Field returns a field's visible value as JSON text, or nil. It allocates for
// a string: loops should use Lookup.
func (s State) Field(name string) []byte {
	var buf [64]byte
	value := s.Lookup(appendName(buf[:0], name))
	if value.Quoted {
		return value.AppendJSON(make([]byte, 0, value.jsonSize()))
	}
	if value.IsNull() {
		return nil
	}
	return value.Bytes
}

// Indexed is Lookup of scientificName, decimalLongitude, decimalLatitude and
// eventDate, which are the first four terms, in one short pass.
func (s State) Indexed() (species, lon, lat, date Text) {
	var found [4]Text
	for list := s.visible(); len(list) > 0 && int(list[0]) < len(found); {
		name, value, rest := CutField(list)
		if name == nil {
			break
		}
		found[name[0]], list = value, rest
	}
	return found[0], found[1], found[2], found[3]
}

// AppendJSON appends a live record as a JSON object, its id first.
func (s State) AppendJSON(dst, id []byte) []byte { return AppendJSON(dst, id, s.visible()) }

// AppendJSON appends an id and a list such as Edit.Fields as a JSON object, without the unset fields.
func AppendJSON(dst, id, list []byte) []byte {
	dst = appendQuoted(append(dst, `{"`+IDField+`":`...), id)
	for {
		name, value, rest := CutField(list)
		switch list = rest; {
		case name == nil:
			return append(dst, '}')
		case value.IsNull():
		case len(name) == 1:
			dst = value.AppendJSON(append(dst, termKeys[name[0]]...))
		default:
			dst = value.AppendJSON(append(name.appendJSON(append(dst, ',')), ':'))
		}
	}
}

// AppendFields appends a JSON object of those named fields that the record
// has, in the order given. The id is among them only if it is named.
func (s State) AppendFields(dst, id []byte, names []string) []byte {
	var buf [64]byte
	dst = append(dst, '{')
	start, list := len(dst), s.visible()
	for i, spelling := range names {
		name := Name(appendName(buf[:0], spelling))
		value := lookup(list, name)
		if value.IsNull() && spelling != IDField || slices.Contains(names[:i], spelling) {
			continue
		}
		if len(dst) > start {
			dst = append(dst, ',')
		}
		if dst = append(name.appendJSON(dst), ':'); spelling == IDField {
			dst = appendQuoted(dst, id)
		} else {
			dst = value.AppendJSON(dst)
		}
	}
	return append(dst, '}')
}

// AppendShown appends the fields that a live record shows, as a Put of it would have them.
func (s State) AppendShown(dst []byte) []byte { return appendSet(dst, s.visible()) }

// AppendKept is AppendShown, but for a deleted record it appends the fields that would be shown if it came back.
func (s State) AppendKept(dst []byte) []byte {
	_, _, shown := s.split()
	return appendSet(dst, shown)
}

func appendSet(dst, fields []byte) []byte {
	return appendIf(dst, fields, func(_ Name, v Text) bool { return !v.IsNull() })
}

// Dots calls f with each distinct dot, in ascending order. A summary has only the greatest.
func (s State) Dots(f func(Dot)) {
	var buf [fewDots]Dot
	dots := buf[:0]
	_, history, _ := s.split()
	for r, src := readSources(history, 0), (Source{}); r.next(&src); {
		dots = append(dots, src.Dot)
	}
	if len(dots) > 1 {
		slices.SortFunc(dots, Dot.Compare)
		dots = slices.Compact(dots)
	}
	for _, d := range dots {
		f(d)
	}
}

// Sources calls f with each source, in their order. A summary has one, of which only the dot counts.
func (s State) Sources(f func(Source)) {
	flags, history, _ := s.split()
	for r, src := readSources(history, flags), (Source{}); r.next(&src); {
		f(src)
	}
}

// Validate checks that s is in the one form that Apply and Merge give its content.
// A summary can only be checked against its shares.
func (s State) Validate() error {
	var space tableSpace
	t, ok := decodeTable(space.table(), s)
	if !ok || !t.sorted() {
		return errMalformedState()
	}
	for _, c := range t.cells {
		if checkField(c.name, c.value) != nil {
			return errMalformedState()
		}
	}
	var buf [1024]byte
	if !bytes.Equal(t.encode(buf[:0]), s) {
		return errMalformedState()
	}
	return nil
}

func errMalformedState() error { return fmt.Errorf("a record's stored state: %w", wire.ErrMalformed) }
