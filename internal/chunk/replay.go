package chunk

import (
	"fmt"

	"tidewater/internal/wire"
)

// A replay reads one pack into the index.
//
// A hole is either damage or a torn write. Damage costs only its own record.
// A torn write ends the pack: what follows was never confirmed, and metadata
// there might name chunks that are gone. A later mark tells the two apart.
type replay struct {
	tail
	store       *Store
	now         int64
	lastData    int64 // the offset of the last record that is not a mark
	lookedAhead bool
}

func (r *replay) run() error {
	var holes []int64
	sc := r.pack.scan(r.synced, r.pack.size.Load())
	for !r.torn && sc.next() {
		if sc.rec != nil {
			if err := r.record(sc); err != nil {
				return fmt.Errorf("the record at offset %d: %w", sc.offset, err)
			}
		} else if err := r.hole(sc); err != nil {
			return err
		} else if !r.torn {
			holes = append(holes, sc.offset)
		}
	}
	for _, offset := range holes {
		if offset >= r.synced {
			r.holes++
		}
	}
	return sc.err
}

func (r *replay) hole(sc *scanner) error {
	if sc.offset >= r.synced && !r.lookedAhead {
		if err := r.lookAhead(sc.offset); err != nil {
			return err
		}
	}
	if sc.offset < r.synced || sc.size <= headerSize+maxPayload && offByOneBit(sc.peek(sc.offset, sc.size), sc.salt, sc.offset) {
		r.store.reportDamage(r.pack.path, sc.offset)
		return nil
	}
	if sc.err == nil {
		r.store.log.Warn("ignoring a write that was cut short", "file", r.pack.path, "offset", sc.offset, "bytes", sc.end-sc.offset)
		r.torn = true
		r.pack.size.Store(sc.offset)
	}
	return sc.err
}

// lookAhead learns from the remaining marks how much of the pack was synced.
func (r *replay) lookAhead(from int64) error {
	r.lookedAhead = true
	sc := r.pack.scan(from, r.pack.size.Load())
	for sc.next() {
		if sc.rec != nil && sc.kind() == kindSynced {
			in := wire.NewReader(sc.payload())
			r.synced = max(r.synced, min(int64(in.Uvarint()), sc.offset))
		}
	}
	return sc.err
}

func (r *replay) record(sc *scanner) error {
	in := wire.NewReader(sc.payload())
	if sc.kind() != kindSynced {
		r.lastData = sc.offset
	}
	switch sc.kind() {
	case kindWhole, kindDelta:
		f, ok := frameOf(sc.rec)
		if !ok {
			return wire.ErrMalformed
		}
		at := location{r.pack.id, uint32(sc.offset), uint32(sc.size)}
		r.store.index.set(keyOf(f.Hash), entry{location: at, putAt: r.now, base: keyOf(f.Base)})
	case kindMeta:
		return r.batch(in.Uvarint(), in.Rest())
	case kindSynced:
		r.synced = max(r.synced, min(int64(in.Uvarint()), sc.offset))
		r.reach(in.Uvarint())
	case kindTouch:
		var k key
		in.Fill(k[:])
		e, err := r.store.index.get(k)
		if e.putAt = r.now; e.pack != 0 {
			r.store.index.set(k, e)
		}
		return err
	default:
		return fmt.Errorf("its kind, %d, is unknown; use a newer version of this program", sc.kind())
	}
	return in.Err()
}

func (r *replay) batch(ordinal uint64, body []byte) error {
	if ordinal <= r.ordinal {
		return nil // the second copy
	}
	r.reach(ordinal - 1)
	changes, err := decodeBatch(body)
	r.store.index.apply(changes)
	r.ordinal = ordinal
	return err
}

// reach notes that the batches up to ordinal should have been seen by now.
func (r *replay) reach(ordinal uint64) {
	if ordinal > r.ordinal {
		r.store.reportLoss(r.pack.path, ordinal-r.ordinal)
		r.ordinal = ordinal
	}
}

func (s *Store) reportDamage(path string, offset int64) {
	s.damaged.Add(1)
	s.log.Warn("found a damaged record; check the disk", "file", path, "offset", offset)
}

func (s *Store) reportLoss(path string, n uint64) {
	s.metaLost.Add(int64(n))
	s.log.Error("metadata is LOST: both of its copies are damaged, so this peer may have gone back to an older state; "+
		"check the disk, and restore the folder from a backup or sync with other peers", "file", path, "records", n)
}
