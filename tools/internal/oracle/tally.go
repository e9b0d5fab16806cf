package oracle

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// A Tally stands for a set of records that is too large to send or keep. The order of records,
// and of a record's fields, doesn't change it, and tallies add up.
type Tally struct {
	Records int64  `json:"records"`
	Sum     uint64 `json:"sum"`
}

// TallyOf returns the tally of one record, as JSON.
func TallyOf(record []byte) Tally {
	// A digest is itself a sum. Hashed again, fields can't trade records unnoticed.
	var b [8]byte
	binary.LittleEndian.PutUint64(b[:], digest(record))
	return Tally{1, xxh3.Hash(b[:])}
}

// Plus returns the tally of both sets.
func (t Tally) Plus(o Tally) Tally { return Tally{t.Records + o.Records, t.Sum + o.Sum} }

// Removed returns what taking the set away adds.
func (t Tally) Removed() Tally { return Tally{-t.Records, -t.Sum} }
