package record

import (
	"encoding/hex"

	"tidewater/internal/base/wire"
)

// An Import shows what a Put would, whatever the record held, so it can be made
// and read without the old record. But it removes only what the writers that it
// lists wrote first, which are those of its member's earlier imports. Other values in its
// past are displaced: they are not shown, and are conflicts where they differ from what is.
// The Import of an old commit also takes its own origin's writer as listed.

// MaxReplaced is the most writers that an Import may list.
const MaxReplaced = 64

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
	e.Fields = withReserved(e.Fields, digits)
	return e
}

// CutReplaced undoes Replacing for an Import's fields. A malformed list of writers stays among them.
func CutReplaced(list []byte) (fields []byte, writers []Writer) {
	fields, value := cutReserved(list)
	n := len(value.Bytes)
	if !value.Quoted || n == 0 || n%writerDigits != 0 || n > MaxReplaced*writerDigits {
		return list, nil
	}
	writers = make([]Writer, n/writerDigits)
	for i := range writers {
		if _, err := hex.Decode(writers[i][:], value.Bytes[i*writerDigits:][:writerDigits]); err != nil {
			return list, nil
		}
	}
	return fields, writers
}

// NewWithdraw returns the edit that takes back the Import with the given origin.
func NewWithdraw(id []byte, origin Dot) Edit {
	return Edit{Op: Withdraw, ID: id, Fields: withData(nil, origin.untwinned().append(nil))}
}

// Withdrawn returns the origin that a Withdraw names.
func (e Edit) Withdrawn() Dot {
	_, data := cutData(e.Fields)
	r := wire.NewReader(data)
	return readDot(&r).untwinned()
}

// MaxDigest is the longest digest that a Seen may carry, in bytes.
const MaxDigest = 40

// NewSeen returns the edit that says that an import had a row with this digest, and found its record to show it.
func NewSeen(id, digest []byte) Edit { return Edit{Op: Seen, ID: id, Fields: withData(nil, digest)} }

// Digest returns what a Seen carries.
func (e Edit) Digest() []byte {
	_, digest := cutData(e.Fields)
	return digest
}
