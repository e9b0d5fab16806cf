package record

import (
	"bytes"
	"fmt"
	"math/bits"
	"unicode/utf8"

	"tidewater/internal/base/op"
	"tidewater/internal/base/wire"
)

// Op says what an edit does.
type Op byte

const (
	Put      Op = iota + 1 // create a record, or replace it as a whole
	Patch                  // set or unset some fields
	Delete                 // hide the record under a tombstone
	Import                 // like Put, but what others wrote stays as conflicts
	Restore                // bring back values as they were: see Restoration
	Withdraw               // take back an Import without reading the record
	Seen                   // note a row in the commit, and change nothing
)

// Valid reports whether there is such an op.
func (o Op) Valid() bool { return Put <= o && o <= Seen }

// Whole reports whether the op writes a whole record.
func (o Op) Whole() bool { return o == Put || o == Import }

var opNames = [...]string{
	Put: "put", Patch: "patch", Delete: "delete", Import: "import", Restore: "restore", Withdraw: "withdraw", Seen: "seen",
}

func (o Op) String() string {
	if o.Valid() {
		return opNames[o]
	}
	return fmt.Sprintf("op %d", byte(o))
}

// An Edit is one change to one record. Fields is a list in ascending order of
// name, read with [Iterate] and built with [AppendField]. It never holds the
// id. A null in a Patch unsets, and a Delete has no fields. All ops but Put
// keep what is no value in one reserved field, which [Edit.Plain] leaves out.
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
	if !e.Op.Valid() {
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

// Validate returns an op.ErrBadInput unless a Parser, or this package's constructor for e's op, could have produced e.
func (e Edit) Validate() error {
	if err := checkID(e.ID); err != nil {
		return err
	}
	ok := false
	switch e.Op {
	case Put:
		return e.validateFields()
	case Patch:
		if e.hasValidScope() {
			return e.Simplified().validateFields()
		}
	case Import:
		e.Fields, _ = CutReplaced(e.Fields)
		return e.validateFields()
	case Restore:
		return e.validateRestore()
	case Delete:
		ok = len(e.Plain()) == 0 && e.hasValidScope()
	case Withdraw:
		ok = bytes.Equal(e.Fields, NewWithdraw(e.ID, e.Withdrawn()).Fields)
	case Seen:
		ok = len(e.Digest()) <= MaxDigest && bytes.Equal(e.Fields, NewSeen(e.ID, e.Digest()).Fields)
	}
	if !ok {
		return e.malformed()
	}
	return nil
}

func (e Edit) validateFields() error {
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
// It has no scope. An Import is written as a put, and the ops after it as AppendExactJSON writes them.
func (e Edit) AppendJSON(dst []byte) []byte {
	if e.Op <= Import {
		e = e.Simplified()
	}
	return e.AppendExactJSON(dst)
}

// AppendExactJSON appends the line from which Parser.ExactEdit gives e again, without a newline.
// The reserved field goes under "data".
func (e Edit) AppendExactJSON(dst []byte) []byte {
	var data Text
	e.Fields, data = cutReserved(e.Fields)
	dst = append(append(dst, `{"op":"`...), e.Op.String()...)
	if e.Op.Whole() {
		dst = AppendJSON(append(dst, `","doc":`...), e.ID, e.Fields)
	} else {
		dst = appendQuoted(append(dst, `","id":`...), e.ID)
		dst = e.appendPart(dst, `,"set":{`, '}', false)
		dst = e.appendPart(dst, `,"unset":[`, ']', true)
	}
	if !data.IsNull() {
		dst = data.AppendJSON(append(dst, `,"data":`...))
	}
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
// commit. A patch adds only its fields to the first, and not its scope. The result may alias either. Errors are op.ErrBadInput.
func Fold(first, then Edit) (Edit, error) {
	if then.Op != Patch {
		return then, nil
	}
	if first.Op > Import {
		return Edit{}, op.BadInput("record %q is patched after a %v in the same commit; patch it in another", clip(then.ID), first.Op)
	}
	if first.Op == Delete {
		return Edit{}, op.BadInput("record %q is patched after it was deleted; put it instead", clip(then.ID))
	}
	folded := Edit{Op: first.Op, ID: first.ID, Fields: overlay(first.Fields, then.Plain())}
	if first.Op != Patch {
		folded.Fields = appendSet(folded.Fields[:0], folded.Fields)
	}
	if err := folded.TooLarge(); err != nil {
		return Edit{}, err
	}
	return folded, nil
}

// Unset returns the fields for which the edit has a null.
func (e Edit) Unset() (names []Name) {
	for it := Iterate(e.Fields); it.Next(); {
		if it.Value.IsNull() {
			names = append(names, it.Name)
		}
	}
	return names
}
