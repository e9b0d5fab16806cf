package chunk

import (
	"encoding/binary"
	"errors"
	"syscall"

	"tidewater/internal/base/wire"
)

// A survey scans a pack and tells its holes apart: each is damage, or a torn write.
//
// Damage costs only its own record. A torn write ends the pack: what follows
// was never confirmed, and metadata there might name chunks that are gone.
// A hole is damage if a later mark says that an fsync had covered it, or if it
// is one bit away from being a record.
type survey struct {
	*scanner
	unread      bool  // it has taken a bad sector for zeros
	synced      int64 // the most that any mark has claimed
	torn        bool  // the current record or hole is at or after a torn write
	lookedAhead bool
}

// survey starts at an offset that is known to be durable.
func (p *pack) survey(from int64) *survey {
	sv := &survey{synced: from}
	sv.scanner = newScanner(pastBadSectors{p, &sv.unread}, p.salt, from, p.size.Load())
	return sv
}

func (sv *survey) next() bool {
	if !sv.scanner.next() {
		return false
	}
	if sv.rec != nil {
		sv.noteMark(sv.scanner)
	} else if decayed := sv.decayed(); !sv.torn && !sv.confirmed() {
		sv.torn = !decayed
	}
	return sv.err == nil
}

// confirmed reports whether an fsync had covered the current hole.
func (sv *survey) confirmed() bool {
	if sv.offset >= sv.synced && !sv.lookedAhead {
		sv.lookedAhead = true
		ahead := newScanner(sv.file, sv.salt, sv.offset, sv.end)
		for ahead.next() {
			sv.noteMark(ahead)
		}
		sv.err = ahead.err
	}
	return sv.offset < sv.synced
}

func (sv *survey) noteMark(sc *scanner) {
	if sc.rec != nil && sc.kind() == kindSynced {
		offset, _ := decodeMark(sc.payload())
		sv.synced = max(sv.synced, min(offset, sc.offset))
	}
}

// newMark returns an unsealed mark.
func newMark(offset int64, ordinal uint64) []byte {
	return appendRecord(nil, kindSynced, binary.AppendUvarint(binary.AppendUvarint(nil, uint64(offset)), ordinal))
}

// decodeMark returns the offset that was synced, and the ordinal of the last batch before the mark.
func decodeMark(payload []byte) (offset int64, ordinal uint64) {
	r := wire.NewReader(payload)
	return int64(r.Uvarint()), r.Uvarint()
}

// pastBadSectors reads a pack with zeros for its bad sectors.
type pastBadSectors struct {
	*pack
	met *bool
}

func (p pastBadSectors) ReadAt(b []byte, offset int64) (int, error) {
	if n, err := p.pack.ReadAt(b, offset); !errors.Is(err, syscall.EIO) {
		return n, err
	}
	for n := 0; n < len(b); {
		at := offset + int64(n)
		part := b[n:min(len(b), n+int(sectorSize-at%sectorSize))]
		if err := p.readSector(part, at); err != nil {
			return n, err
		}
		n += len(part)
	}
	return len(b), nil
}

// readSector takes a sector for bad only if it keeps failing while another can be read in between.
// Otherwise the whole disk may be away for a moment, and zeros would lose what is intact.
func (p pastBadSectors) readSector(part []byte, at int64) error {
	for range 3 {
		err := readFull(p.pack, part, at)
		if !errors.Is(err, syscall.EIO) {
			return err
		}
		answers := false
		for other := int64(0); other < p.size.Load() && !answers; other += sectorSize {
			answers = other/sectorSize != at/sectorSize && readFull(p.pack, make([]byte, 1), other) == nil
		}
		if !answers {
			return err
		}
	}
	clear(part)
	*p.met = true
	return nil
}
