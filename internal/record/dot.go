package record

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"

	"tidewater/internal/wire"
)

// A Writer names one unbroken sequence of commits.
type Writer [12]byte

func (w Writer) String() string { return hex.EncodeToString(w[:]) }

// A Dot names the commit that wrote a value.
type Dot struct {
	Time   int64 // Unix milliseconds by the writer's clock, which may be wrong
	Writer Writer
	Seq    uint64
}

// Compare orders dots by time, writer and sequence number. Of concurrent
// values, the one with the greatest dot is shown.
func (d Dot) Compare(o Dot) int {
	if d.Time != o.Time {
		return cmp.Compare(d.Time, o.Time)
	}
	return cmp.Or(bytes.Compare(d.Writer[:], o.Writer[:]), cmp.Compare(d.Seq, o.Seq))
}

const (
	minDotSize = len(Writer{}) + 2
	maxDotSize = len(Writer{}) + 2*binary.MaxVarintLen64
)

func (d Dot) append(dst []byte) []byte {
	dst = binary.AppendVarint(dst, d.Time)
	dst = append(dst, d.Writer[:]...)
	return binary.AppendUvarint(dst, d.Seq)
}

func readDot(r *wire.Reader) (d Dot) {
	d.Time = r.Varint()
	r.Fill(d.Writer[:])
	d.Seq = r.Uvarint()
	return d
}
