package chunk

import (
	"fmt"
	"slices"

	"tidewater/internal/base/wire"
)

// A replay reads one pack into the index, and learns the state of its tail.
type replay struct {
	tail
	store    *Store
	now      int64
	lastData int64 // the offset of the last record that is not a mark
	lost     bool  // a batch has no intact copy
}

func (r *replay) run() error {
	var holes []int64
	sv := r.pack.survey(r.synced)
	for sv.next() && !sv.torn {
		if sv.rec == nil {
			r.store.reportDamage(r.pack.path, sv.offset)
			if holes = append(holes, sv.offset); !sv.takeRepaired() {
				if sv.unread {
					r.store.hide(r.pack, span{sv.offset, sv.offset + sv.size})
				}
				continue
			}
		}
		if err := r.record(sv.scanner); err != nil {
			return fmt.Errorf("the record at offset %d: %w", sv.offset, err)
		}
	}
	if sv.err != nil {
		return sv.err
	}
	if r.synced, r.torn = sv.synced, sv.torn; r.torn {
		r.store.log.Warn("ignoring a write that was cut short", "file", r.pack.path, "offset", sv.offset, "bytes", sv.end-sv.offset)
		if r.pack.size.Store(sv.offset); sv.unread { // the mark that confirms it may be in the bad sector
			r.store.hide(r.pack, span{sv.offset, sv.end})
		}
	}
	confirmed, _ := slices.BinarySearch(holes, r.synced)
	r.holes = len(holes) - confirmed
	return nil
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
		_, ordinal := decodeMark(sc.payload())
		r.reach(ordinal)
	case kindGap:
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
	if floor := r.store.out.receipt.floor; r.pack.id >= floor || r.store.packs.newest.Load() < floor {
		r.store.index.apply(changes)
	}
	r.ordinal = ordinal
	return err
}

// reach notes that the batches up to ordinal should have been seen by now.
func (r *replay) reach(ordinal uint64) {
	if ordinal > r.ordinal {
		r.store.reportLoss(r.pack.path, ordinal-r.ordinal)
		r.ordinal, r.lost = ordinal, true
	}
}

func (s *Store) reportDamage(path string, offset int64) {
	s.VoidAudit()
	s.damaged.Add(1)
	s.log.Warn("found a damaged record; check the disk", "file", path, "offset", offset)
}

func (s *Store) reportLoss(path string, n uint64) {
	s.VoidAudit()
	s.metaLost.Add(int64(n))
	s.mustSave.Store(true) // so that the next replay starts after it
	s.NoteLoss(fmt.Sprintf("this disk has lost notes (%d in %s): the peer may have gone back to an older state, "+
		"without its latest commits, tags or kept queries", n, s.disk.PathBase(path)))
	s.log.Error("metadata is LOST: no copy of it is intact, so this peer may have gone back to an older state; "+
		"check the disk, and restore the folder from a backup or sync with other peers", "file", path, "records", n)
}
