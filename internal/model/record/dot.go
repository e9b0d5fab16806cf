package record

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"

	"tidewater/internal/base/wire"
)

// A Writer names one unbroken sequence of commits.
type Writer [12]byte

func (w Writer) String() string { return hex.EncodeToString(w[:]) }

func (w Writer) compare(o Writer) int { return bytes.Compare(w[:], o[:]) }

// A Dot names the commit that wrote a value.
type Dot struct {
	Time   int64 // Unix milliseconds by the writer's clock, which may be wrong
	Writer Writer
	// Twin tells apart the commits of a writer that has signed several with one
	// number: it counts those in the root that have a lower hash.
	Twin uint32
	Seq  uint64
}

// MaxSeq is the highest number of a commit. A dot's bytes have its twin above that.
const (
	MaxSeq   = 1<<seqBits - 1
	seqBits  = 40
	twinBits = 64 - seqBits
)

// Compare orders dots by time, writer, sequence number and twin.
func (d Dot) Compare(o Dot) int {
	if d.Time != o.Time {
		return cmp.Compare(d.Time, o.Time)
	}
	return cmp.Or(d.Writer.compare(o.Writer), cmp.Compare(d.Seq, o.Seq), cmp.Compare(d.Twin, o.Twin))
}

const (
	minDotSize = len(Writer{}) + 2
	maxDotSize = len(Writer{}) + 2*binary.MaxVarintLen64
)

func (d Dot) append(dst []byte) []byte {
	dst = binary.AppendVarint(dst, d.Time)
	dst = append(dst, d.Writer[:]...)
	return binary.AppendUvarint(dst, uint64(d.Twin)<<seqBits|d.Seq)
}

func readDot(r *wire.Reader) (d Dot) {
	d.Time = r.Varint()
	r.Fill(d.Writer[:])
	number := r.Uvarint()
	d.Seq, d.Twin = number&MaxSeq, uint32(number>>seqBits)
	return d
}

// untwinned returns the dot as an origin. Twins are renumbered when a root learns of a fork, and origins never are.
func (d Dot) untwinned() Dot { return Dot{Time: d.Time, Writer: d.Writer, Seq: d.Seq & MaxSeq} }

func readOrigin(r *wire.Reader) Dot {
	d := readDot(r)
	if d.Twin != 0 {
		r.Fail()
	}
	return d
}

// A Commit is what the merge rule needs to know of the commit that made an edit.
type Commit struct {
	Dot
	// Original is set if the commit is a copy. It is the origin of the commit that was copied.
	Original Dot
	// Old is set if the commit has no header, or is a copy of such a one. Its puts and
	// imports have no stamp, and its imports displace values for good.
	Old bool
	// Exact is set if the commit's header says so. Its stamps omit, its patches leave deletes standing,
	// and its withdraws leave rows undone. A copy is exact if its original is.
	Exact bool
	// Hides is set if the header says so. Its imports then leave withdrawn marks standing, and their rows are named.
	Hides bool
	// Stays is set if the header of a copy says so. Its sources then stay, and act on their kin.
	Stays bool
}

// Origin returns the origin of the values that the commit writes.
func (c Commit) Origin() Dot {
	if c.Original.Seq != 0 {
		return c.Original.untwinned()
	}
	return c.untwinned()
}
