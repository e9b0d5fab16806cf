// Package index turns records into index keys, and filters into selections of
// those keys.
//
// A key only has to bring a query near its records: every record that is read
// is checked again by Match. So keys may round positions and times and cut names
// short, but a Selector must never pass over the key of a matching record. Keys
// decide roots, so no floating point goes into them. docs/format.md has the bytes.
package index

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/record"
	"tidewater/internal/store/prolly"
)

// A Range is a part of the tree, named by the first byte of its keys.
type Range byte

// The ranges. Documents holds every record; the others are derived from it.
const (
	Documents Range = 'd'
	Species   Range = 's'
	Cell      Range = 'c'
	Time      Range = 't'
	Conflicts Range = 'x'
	Shares    Range = 'v' // of crowded records, whose documents are only summaries
)

func (r Range) String() string {
	switch r {
	case Documents:
		return "documents"
	case Species:
		return "species"
	case Cell:
		return "cell"
	case Time:
		return "time"
	case Conflicts:
		return "conflicts"
	case Shares:
		return "shares"
	}
	return fmt.Sprintf("range %#02x", byte(r))
}

// An axis is one of the two numbers that locate a record.
type axis int

const (
	where axis = iota // a place on the Hilbert curve: see grid.go
	when              // a day and a tick: see instant.go
)

// A point has a number for each axis.
type point [2]uint64

// missing stands for an absent or unreadable place or time. No real place or
// time has all ones in any leading part, so it sorts after them.
const missing = 1<<64 - 1

// A part is a run of an axis's bits, stored big-endian in whole bytes.
type part struct {
	axis        axis
	shift, bits int
}

func (p part) width() int         { return (p.bits + 7) / 8 }
func (p part) of(n uint64) uint64 { return n >> p.shift & (1<<p.bits - 1) }

// A layout says what lies between a key's range byte and its id. The parts of
// one axis start at its top bit and follow on without a gap. A record that
// lacks the layout's leading field has no key.
type layout struct {
	prefix Range
	named  bool // starts with the scientific name
	parts  []part
}

// cellPart picks a cell of 2^inner microdegrees a side within one of 2^outer.
func cellPart(outer, inner int) part {
	return part{where, 2 * (inner - gridUnit), 2 * (outer - inner)}
}

// Place and time take turns in a key, coarse before fine. A coarse place first
// keeps an area together; a season next puts a boat's new records in a fresh run
// of leaves and lets a query skip other years; and a fine place after that keeps
// the edges of a box tight. journal/index-layout.md has the measurements.
//
// These are constant: changing any of them changes every root.
var (
	seasonPart      = part{when, tickBits + 8, dayBits - 8} // 256 days
	dayInSeasonPart = part{when, tickBits, 8}
	dayPart         = part{when, tickBits, dayBits}
	tickPart        = part{when, 0, tickBits}

	speciesLayout   = layout{Species, true, []part{cellPart(gridSpan, 24), seasonPart, cellPart(24, 18), dayInSeasonPart, tickPart}}
	cellLayout      = layout{Cell, false, []part{cellPart(gridSpan, 21), seasonPart, cellPart(21, 15), dayInSeasonPart, tickPart}}
	timeLayout      = layout{Time, false, []part{dayPart, cellPart(gridSpan, 17), tickPart}}
	documentsLayout = layout{prefix: Documents}
	conflictsLayout = layout{prefix: Conflicts}
)

// layout returns nil if r is not a range.
func (r Range) layout() *layout {
	switch r {
	case Documents:
		return &documentsLayout
	case Species:
		return &speciesLayout
	case Cell:
		return &cellLayout
	case Time:
		return &timeLayout
	case Conflicts:
		return &conflictsLayout
	}
	return nil
}

func (l *layout) holds(f *facts) bool {
	if l.named {
		return len(f.name) > 0
	}
	return f.point[l.parts[0].axis] != missing
}

// appendKey appends the key of a record that l holds.
func (l *layout) appendKey(dst []byte, f *facts, id []byte) []byte {
	dst = append(dst, byte(l.prefix))
	if l.named {
		dst = append(dst, f.name...)
	}
	return append(l.appendParts(dst, f.point), id...)
}

func (l *layout) appendParts(dst []byte, at point) []byte {
	for _, p := range l.parts {
		width := p.width()
		dst = binary.BigEndian.AppendUint64(dst, p.of(at[p.axis])<<(64-8*width))[:len(dst)+width]
	}
	return dst
}

// maxName is how many bytes of a scientific name a key keeps.
const maxName = 64

// appendName appends a name as keys have it: cut short, and ended by the only
// zero byte in it.
func appendName(dst, name []byte) []byte {
	start := len(dst)
	if dst = append(dst, name[:min(len(name), maxName)]...); bytes.IndexByte(dst[start:], 0) >= 0 {
		for i := start; i < len(dst); i++ {
			dst[i] = max(dst[i], 1)
		}
	}
	return append(dst, 0)
}

// DocKey appends the key of a record in the documents range.
func DocKey(dst, id []byte) []byte { return append(append(dst, byte(Documents)), id...) }

// UnnamedKey returns a key for a record that the species index lacks, which sorts after all that it has.
func UnnamedKey(id []byte) []byte {
	return speciesLayout.appendKey(nil, &facts{name: []byte{0xff, 0}}, id) // no name has that byte
}

// UnnamedAfter returns the document key that an UnnamedKey stands for, and nil for any other key.
func UnnamedAfter(key []byte) []byte {
	if id, ok := bytes.CutPrefix(key, UnnamedKey(nil)); ok {
		return DocKey(nil, id)
	}
	return nil
}

// SharesOf returns where a crowded record's shares lie. Each one's key is Lo and then the share's own.
func SharesOf(id []byte) prolly.Span {
	lo := wire.AppendBytes([]byte{byte(Shares)}, id)
	return prolly.Span{Lo: lo, Hi: append(bytes.Clone(lo), bytes.Repeat([]byte{0xff}, record.DotKeySize+1)...)}
}

// ID returns the id that ends a key of any range but Shares, or nil if it is no such key.
// The result aliases key.
func ID(key []byte) []byte {
	if len(key) == 0 {
		return nil
	}
	l, rest := Range(key[0]).layout(), key[1:]
	if l == nil {
		return nil
	}
	if l.named {
		_, rest, _ = bytes.Cut(rest, []byte{0})
	}
	width := 0
	for _, p := range l.parts {
		width += p.width()
	}
	if len(rest) <= width {
		return nil
	}
	return rest[width:]
}
