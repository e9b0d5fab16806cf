package chunk

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"

	"tidewater/internal/base/wire"
)

// A generation tells a journal's entries from those of any earlier one, whose blocks some file systems show at the
// end of a file after a power cut. Entry 0 of a file is its header, which is durable before any other is added.
//
// Each entry spells its generation out, so that the rest can be read if the header is lost. It is 0 in the journals
// of folders 0 to 7, which have no header, and in an empty file.
type generation uint64

func newGeneration() generation { return generation(rand.Uint64() | 1) }

// maxEntries is far more than any journal has.
const maxEntries = 1 << 24

func countLost(entries [][]byte) (n uint64) {
	for _, entry := range entries {
		if entry == nil {
			n++
		}
	}
	return n
}

func scanJournal(data []byte) *scanner {
	return newScanner(bytes.NewReader(data), 0, 0, int64(len(data)))
}

// entry returns the journal entry that the scanner is at, if it is at one.
func (sc *scanner) entry() (g generation, ordinal uint64, entry []byte, ok bool) {
	if sc.rec == nil || sc.kind() != kindEntry && sc.kind() != kindOldEntry {
		return 0, 0, nil, false
	}
	r := wire.NewReader(sc.payload())
	if sc.kind() == kindEntry {
		var b [8]byte
		r.Fill(b[:])
		g = generation(binary.LittleEndian.Uint64(b[:]))
	}
	return g, r.Uvarint(), r.Rest(), r.Err() == nil
}

// generationOf returns that of a file's header or, if that is lost, of its twin's, or else of the first entry of either.
func generationOf(file, twin []byte) (g generation) {
	found := false
	for _, data := range [][]byte{file, twin} {
		for sc := scanJournal(data); sc.next(); {
			if first, ordinal, _, ok := sc.entry(); ok && (ordinal == 0 || sc.offset == 0) {
				return first
			} else if ok {
				if !found {
					g, found = first, true
				}
				break
			}
		}
	}
	return g
}

// decode returns a file's entries of this generation, and the offsets of damaged records. An entry without an intact
// copy is nil. Holes in the last entry may be a torn Append, so they count only if they look like decay.
func (g generation) decode(data []byte) (entries [][]byte, damage []int64) {
	var holes []int64
	decayed := 0
	for sc := scanJournal(data); sc.next(); {
		flipped := sc.rec == nil && sc.decayed()
		if flipped {
			sc.rec = sc.repaired
		}
		switch of, ordinal, entry, ok := sc.entry(); {
		case !ok || of != g:
			holes = append(holes, sc.offset)
		case flipped:
			if damage = append(damage, sc.offset); ordinal > 0 {
				decayed++
			}
		case ordinal > uint64(len(entries)) && ordinal <= maxEntries:
			damage, holes, decayed = append(damage, holes...), nil, 0
			entries = append(entries, make([][]byte, int(ordinal)-len(entries))...)
			entries[ordinal-1] = append([]byte{}, entry...)
		default:
			decayed = 0
		}
	}
	return append(entries, make([][]byte, decayed/2)...), damage
}

// encode keeps the number of each entry, and so the gaps.
func (g generation) encode(entries [][]byte) (b []byte) {
	if g != 0 {
		b = g.appendEntry(b, 0, 0, nil)
	}
	for i, entry := range entries {
		if entry != nil {
			b = g.appendEntry(b, 0, uint64(i+1), entry)
		}
	}
	return b
}

// appendEntry appends both copies of an entry to dst, which will be written at offset.
func (g generation) appendEntry(dst []byte, offset int64, ordinal uint64, entry []byte) []byte {
	kind, prefix := kindOldEntry, []byte(nil)
	if g != 0 {
		kind, prefix = kindEntry, binary.LittleEndian.AppendUint64(nil, uint64(g))
	}
	prefix = binary.AppendUvarint(prefix, ordinal)
	for range 2 {
		start := len(dst)
		dst = appendRecord(dst, kind, prefix, entry)
		seal(dst[start:], 0, offset+int64(start))
	}
	return dst
}
