package history

import (
	"encoding/binary"
	"math"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// A Kind is the command that made a commit.
type Kind byte

const (
	// Old is the kind of a commit that was made before commits had headers, and of its copies.
	// Such a commit is applied by the rule of its time, so that the roots that hold it keep their bytes.
	Old Kind = iota
	Edit
	Import
	Revert
)

func (k Kind) String() string { return [...]string{"", "edit", "import", "revert"}[k&kindMask] }

// MaxTable and MaxOutline bound the table and the outline of an import, in bytes.
const MaxTable, MaxOutline = 1024, 512 << 10

// A Header says what a commit is, so that no later command has to guess. It is hashed and signed with the commit.
// An old commit has the zero header.
type Header struct {
	Kind Kind
	// Exact is set for every commit with a header that is made today, but for a copy of one that lacks it.
	// Stays is set for every copy that is made today.
	// Hides is set for every such commit that has an import op, and is no copy. See record.Commit.
	Exact, Stays, Hides bool
	// Before and After count the commits of the same command on either side of this one. They are one writer's, in a row.
	Before, After uint32
	// Table is what the ids that an import makes leave out of its file's name, in a form that the importer chooses.
	Table string
	// Outline names what an imported file's tables had that its records don't show, in a form that its reader chooses.
	// That is an editblock.Annex among the run's blocks, so that to read the run alone stays cheap. A copy's run may lack it.
	Outline chunk.Hash
	// Target is the origin of the last commit of the command that a revert undoes.
	Target record.Dot
	// Original is the origin of a copy, however often its edits have been copied. It has the copy's time.
	Original record.Dot
}

// IsCopy reports whether the commit stands for another, which was stranded or never handed over.
func (h Header) IsCopy() bool { return h.Original != record.Dot{} }

// Origin returns the dot, without its twin, of the commit that first had the edits of the one with this header and dot.
func (h Header) Origin(d record.Dot) record.Dot {
	if d.Twin = 0; h.IsCopy() {
		return h.Original
	}
	return d
}

// A header's first byte has its kind, and flags for what follows. What follows from the kind has no flag.
const (
	kindMask = 0x03
	hasParts = 0x04
	isCopy   = 0x08
	isExact  = 0x10
	stays    = 0x20
	outlined = 0x40
	hides    = 0x80
)

// Append adds the header's canonical bytes to dst.
func (h Header) Append(dst []byte) []byte {
	at := len(dst)
	dst = append(dst, byte(h.Kind))
	if h.Exact {
		dst[at] |= isExact
	}
	if h.Stays {
		dst[at] |= stays
	}
	if h.Hides {
		dst[at] |= hides
	}
	if h.Before > 0 || h.After > 0 {
		dst[at] |= hasParts
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(h.Before)), uint64(h.After))
	}
	switch h.Kind {
	case Import:
		dst = wire.AppendBytes(dst, h.Table)
	case Revert:
		dst = appendOrigin(dst, h.Target)
	}
	if h.IsCopy() {
		dst[at] |= isCopy
		dst = appendOrigin(dst, h.Original)
	}
	if !h.Outline.IsZero() {
		dst[at] |= outlined
		dst = append(dst, h.Outline[:]...)
	}
	return dst
}

func appendOrigin(dst []byte, d record.Dot) []byte {
	return binary.AppendUvarint(append(binary.AppendVarint(dst, d.Time), d.Writer[:]...), d.Seq)
}

// ReadHeader reads what Append wrote. It fails in unless the header is well formed.
func ReadHeader(in *wire.Reader) Header {
	first := in.Byte()
	h := Header{Kind: Kind(first & kindMask), Exact: first&isExact != 0, Stays: first&stays != 0, Hides: first&hides != 0}
	if first&hasParts != 0 {
		before, after := in.Uvarint(), in.Uvarint()
		if h.Before, h.After = uint32(before), uint32(after); before|after == 0 || before|after > math.MaxUint32 {
			in.Fail()
		}
	}
	switch h.Kind {
	case Import:
		h.Table = string(in.Bytes())
	case Revert:
		h.Target = readOrigin(in)
	}
	if first&isCopy != 0 {
		h.Original = readOrigin(in)
	}
	if first&outlined != 0 {
		if in.Fill(h.Outline[:]); h.Outline.IsZero() {
			in.Fail()
		}
	}
	if h.IsCopy() != (first&isCopy != 0) || !h.WellFormed() {
		in.Fail()
	}
	return h
}

func readOrigin(in *wire.Reader) (d record.Dot) {
	d.Time = in.Varint()
	in.Fill(d.Writer[:])
	d.Seq = in.Uvarint()
	return d
}

// WellFormed reports whether the header has what its kind calls for, and nothing else.
func (h Header) WellFormed() bool {
	switch {
	case h.Kind > Revert, h.Kind == Old && (h.Before|h.After != 0 || h.Exact), h.Stays && !h.IsCopy(), h.Hides && !h.Exact:
		return false
	case h.Kind != Import && (h.Table != "" || !h.Outline.IsZero()), len(h.Table) > MaxTable:
		return false
	case h.Kind == Revert && !isOrigin(h.Target), h.Kind != Revert && h.Target != record.Dot{}:
		return false
	}
	return !h.IsCopy() || isOrigin(h.Original)
}

func isOrigin(d record.Dot) bool { return d.Seq > 0 && d.Seq <= record.MaxSeq && d.Twin == 0 }

// A Lineage is what the merge rule needs of the headers of a run's commits. They all have the same.
type Lineage struct {
	// Headed is false for old commits and their copies.
	Headed bool `cbor:"1,keyasint,omitempty"`
	// Copies stand for consecutive commits of OriginWriter, from number OriginFirst on. That is 0 for other commits.
	OriginWriter record.Writer `cbor:"2,keyasint,omitzero"`
	OriginFirst  uint64        `cbor:"3,keyasint,omitempty"`
	Exact        bool          `cbor:"4,keyasint,omitempty"`
	Stays        bool          `cbor:"5,keyasint,omitempty"`
	Hides        bool          `cbor:"6,keyasint,omitempty"`
}

// lineage returns that of a run which has c after so many other commits.
func (c Commit) lineage(after int) Lineage {
	l := Lineage{Headed: c.Kind != Old, Exact: c.Exact, Stays: c.Stays, Hides: c.Hides}
	if c.IsCopy() {
		l.OriginWriter, l.OriginFirst = c.Original.Writer, c.Original.Seq-uint64(after)
	}
	return l
}

// MayFollow reports whether c can be the next commit of a run that has the given ones. Only the first may have an outline.
func (c Commit) MayFollow(earlier []Commit) bool {
	return len(earlier) == 0 ||
		len(earlier) < MaxCommits && c.Outline.IsZero() && c.IsCopy() == earlier[0].IsCopy() && c.lineage(len(earlier)) == earlier[0].lineage(0)
}

// IsOld reports whether the run's commits are applied by the rule of commits without headers.
func (i Info) IsOld() bool { return !i.Headed }

// Origin returns the dot, without its twin, of the commit that first had the edits of the run's commit d.
func (i Info) Origin(d record.Dot) record.Dot {
	if d.Twin = 0; i.OriginFirst > 0 {
		d.Writer, d.Seq = i.OriginWriter, i.OriginFirst+d.Seq-i.First
	}
	return d
}
