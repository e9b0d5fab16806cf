package record

import (
	"fmt"
	"math/bits"
	"unicode/utf8"

	"tidewater/internal/base/op"
	"tidewater/internal/base/wire"
)

// Op says what an edit does.
type Op byte

const (
	Put    Op = iota + 1 // create a record, or replace it as a whole
	Patch                // set or unset some fields
	Delete               // hide the record under a tombstone
	Import               // like Put, but what other members wrote stays as conflicts
)

// OpBits is the width of an Op's code.
const OpBits = 2

// Code returns the op in OpBits bits.
func (o Op) Code() byte { return byte(o) & (1<<OpBits - 1) }

// OpOf returns the op whose code is in the low bits of b.
func OpOf(b byte) Op { return Op(Op(b-1).Code()) + 1 }

// Whole reports whether the op writes a whole record.
func (o Op) Whole() bool { return o == Put || o == Import }

func (o Op) String() string {
	switch o {
	case Put:
		return "put"
	case Patch:
		return "patch"
	case Delete:
		return "delete"
	case Import:
		return "import"
	}
	return fmt.Sprintf("op %d", byte(o))
}

// An Edit is one change to one record. Fields is a list in ascending order of
// name, read with [Iterate] and built with [AppendField]. It never holds the
// id. Only a Patch has null values, which unset; a Delete has no fields.
type Edit struct {
	Op         Op
	ID, Fields []byte
}

// Append appends the edit's canonical bytes. They say where they end, so edits
// can be concatenated.
func (e Edit) Append(dst []byte) []byte {
	return wire.AppendBytes(wire.AppendBytes(append(dst, byte(e.Op)), e.ID), e.Fields)
}

// Size is the number of bytes that Append appends.
func (e Edit) Size() int { return 1 + prefixedSize(e.ID) + prefixedSize(e.Fields) }

func prefixedSize(b []byte) int { return (bits.Len(uint(len(b))|1)+6)/7 + len(b) }

// Clone returns a copy that shares no memory with e.
func (e Edit) Clone() Edit {
	b := append(append(make([]byte, 0, len(e.ID)+len(e.Fields)), e.ID...), e.Fields...)
	return Edit{e.Op, b[:len(e.ID):len(e.ID)], b[len(e.ID):]}
}

// ReadEdit reads what Append wrote, without copying. It checks only the
// framing: edits from other peers also need Validate.
func ReadEdit(r *wire.Reader) Edit {
	e := Edit{Op: Op(r.Byte()), ID: r.Bytes(), Fields: r.Bytes()}
	if e.Op < Put || e.Op > Import {
		r.Fail()
	}
	return e
}

// DecodeEdit is ReadEdit for bytes that hold exactly one edit.
func DecodeEdit(b []byte) (Edit, error) {
	r := wire.NewReader(b)
	e := ReadEdit(&r)
	if err := r.Close(); err != nil {
		return Edit{}, fmt.Errorf("decoding an edit: %w", err)
	}
	return e, nil
}

// Validate returns an op.ErrBadInput unless a Parser, and for an Import then Replacing, could have produced e.
func (e Edit) Validate() error {
	if err := checkID(e.ID); err != nil {
		return err
	}
	if e.Op < Put || e.Op > Import || e.Op == Delete && len(e.Fields) > 0 {
		return e.malformed()
	}
	if e.Op == Import {
		e.Fields, _ = CutReplaced(e.Fields)
	}
	var last Name
	for list := e.Fields; len(list) > 0; {
		name, value, rest := CutField(list)
		if name == nil || last.Compare(name) >= 0 || e.Op.Whole() && value.IsNull() {
			return e.malformed()
		}
		if err := checkField(name, value); err != nil {
			return err
		}
		last, list = name, rest
	}
	return e.checkSize()
}

func (e Edit) malformed() error {
	return op.BadInput("%v of record %q: %w", e.Op, clip(e.ID), wire.ErrMalformed)
}

func checkID(id []byte) error {
	if len(id) == 0 || len(id) > MaxID {
		return op.BadInput("id %q is %d bytes long; it must be 1 to %d", clip(id), len(id), MaxID)
	}
	if !utf8.Valid(id) {
		return op.BadInput("id %q is not UTF-8", clip(id))
	}
	return nil
}

// No stored byte grows to this many in JSON, so most edits need no count.
const maxGrowth = 32

// checkSize measures the edit as a compact record, with unset fields as null.
func (e Edit) checkSize() error {
	if (len(e.ID)+len(e.Fields))*maxGrowth < MaxSize {
		return nil
	}
	size := len(`{"":}`) + len(IDField) + quotedSize(e.ID)
	for it := Iterate(e.Fields); it.Next(); {
		size += len(",:") + it.Name.jsonSize() + it.Value.jsonSize()
	}
	if size > MaxSize {
		return op.BadInput("record %q is %d bytes of JSON; the most is %d", clip(e.ID), size, MaxSize)
	}
	return nil
}

// AppendJSON appends the line that Parser.Edit reads, without a newline.
// An Import, which has no line of its own, is written as a put.
func (e Edit) AppendJSON(dst []byte) []byte {
	if e.Op.Whole() {
		fields, _ := CutReplaced(e.Fields)
		return append(AppendJSON(append(dst, `{"op":"put","doc":`...), e.ID, fields), '}')
	}
	dst = append(append(dst, `{"op":"`...), e.Op.String()...)
	dst = appendQuoted(append(dst, `","id":`...), e.ID)
	dst = e.appendPart(dst, `,"set":{`, '}', false)
	dst = e.appendPart(dst, `,"unset":[`, ']', true)
	return append(dst, '}')
}

// appendPart appends a patch's unset names or its set fields, if it has any.
func (e Edit) appendPart(dst []byte, opener string, closer byte, unset bool) []byte {
	start := len(dst)
	for it := Iterate(e.Fields); it.Next(); {
		if it.Value.IsNull() != unset {
			continue
		}
		dst, opener = it.Name.appendJSON(append(dst, opener...)), ","
		if !unset {
			dst = it.Value.AppendJSON(append(dst, ':'))
		}
	}
	if len(dst) > start {
		dst = append(dst, closer)
	}
	return dst
}

// Fold returns the one edit that stands for two edits to the same id in one
// commit. The result may alias either. Errors are op.ErrBadInput.
func Fold(first, then Edit) (Edit, error) {
	if then.Op != Patch {
		return then, nil
	}
	if first.Op == Delete {
		return Edit{}, op.BadInput("record %q is patched after it was deleted; put it instead", clip(then.ID))
	}
	fields := make([]byte, 0, len(first.Fields)+len(then.Fields))
	older := Iterate(first.Fields)
	older.Next()
	for newer := Iterate(then.Fields); newer.Next(); {
		for ; older.Name != nil && older.Name.Compare(newer.Name) <= 0; older.Next() {
			if older.Name.Compare(newer.Name) < 0 {
				fields = AppendField(fields, older.Name, older.Value)
			}
		}
		if first.Op == Patch || !newer.Value.IsNull() {
			fields = AppendField(fields, newer.Name, newer.Value)
		}
	}
	for ; older.Name != nil; older.Next() {
		fields = AppendField(fields, older.Name, older.Value)
	}
	folded := Edit{Op: first.Op, ID: first.ID, Fields: fields}
	if err := folded.checkSize(); err != nil {
		return Edit{}, err
	}
	return folded, nil
}
