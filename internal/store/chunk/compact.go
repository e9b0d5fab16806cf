package chunk

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"slices"
	"sync"
)

// rewritePack moves what is current in p to the newest pack, removes p, and
// returns the bytes of chunks moved. It leaves p if a bad sector hides one of its chunks. The caller holds maintenance.
// dropped, if not nil, saves looking up frames that are known not to be current.
func (s *Store) rewritePack(ctx context.Context, p *pack, dropped func(key, location) bool, pause func()) (moved int64, err error) {
	// Neither the appender nor the checkpoint may be left in a pack that is removed.
	var rebuilds int
	if err := s.shared(func() error { rebuilds = s.rebuilds; return s.out.roll(p) }); err != nil {
		return 0, err
	}
	if s.savedIn.Load() <= p.id {
		if _, err := s.saveIndex(); err != nil {
			return 0, err
		}
	}
	sc := p.survey(0) // and on past a torn write, in case the index knows better
	if moved, err = s.evacuate(ctx, p, sc, dropped, pause); err != nil {
		return 0, err
	}
	if len(p.hidden()) > 0 {
		s.log.Warn("keeping a pack, as a part of it has never been read; check the disk, or stop the peer and delete this file to give that part up", "file", p.path+hiddenSuffix)
		return moved, nil
	}
	if sc.unread { // it may yet be read, and no other peer has a pending commit
		if left, err := s.hasChunksIn(ctx, p); err != nil {
			return 0, err
		} else if left {
			s.log.Warn("keeping a pack, as a chunk in it can't be read just now; check the disk", "file", p.path)
			return moved, nil
		}
	}
	return moved, s.removePack(p, rebuilds)
}

// hasChunksIn reports whether the index refers to a pack. It goes through all rows.
func (s *Store) hasChunksIn(ctx context.Context, p *pack) (bool, error) {
	_, err := s.saveIndex()
	for rows := []row(nil); err == nil; {
		if rows, err = s.pageAfter(ctx, rows); len(rows) == 0 {
			break
		} else if slices.ContainsFunc(rows, func(r row) bool { return r.pack == p.id }) {
			return true, nil
		}
	}
	return false, err
}

// evacuate appends again all that is current in the surveyed part of a finished pack, and returns the bytes of chunks moved.
func (s *Store) evacuate(ctx context.Context, p *pack, sc *survey, dropped func(key, location) bool, pause func()) (moved int64, err error) {
	names, holes, oldest := map[string]bool{}, false, p == s.packs.all()[0] && sc.offset == 0
	lastMoved := false // the record before this one
	last, confirmed := uint64(0), uint64(0)
	if sc.offset == 0 {
		confirmed = s.confirmedIn(p)
	}
	beforeMoving := sync.OnceValue(func() error { return s.forgetSpared(p) })
	for err == nil && sc.next() {
		if sc.rec == nil && !sc.torn {
			s.reportDamage(p.path, sc.offset)
		}
		afterMoved := lastMoved
		lastMoved = false
		switch pause(); {
		case ctx.Err() != nil:
			err = context.Cause(ctx)
		case sc.rec == nil && !sc.takeRepaired():
			holes = true
		case sc.kind() == kindMeta:
			last, _ = binary.Uvarint(sc.payload())
			err = addNames(names, sc.payload())
		case sc.kind() == kindGap && afterMoved: // a spare must stay apart from what it stands in for
			err = s.EndSector()
		default:
			var n int64
			n, err = s.move(p, sc.scanner, dropped, beforeMoving)
			moved, lastMoved = moved+n, n > 0
		}
	}
	if err = cmp.Or(err, sc.err); err == nil && (holes || last < confirmed) {
		err = s.addLiveNames(names) // the index may have the last copy of what a hole or a lost end held
	}
	if err != nil {
		return 0, err
	}
	return moved, s.restate(names, !oldest)
}

// move appends the scanner's record again, if it is a frame that the index refers to.
func (s *Store) move(p *pack, sc *scanner, dropped func(key, location) bool, before func() error) (moved int64, err error) {
	f, ok := frameOf(sc.rec)
	if !ok {
		return 0, nil
	}
	k, here := keyOf(f.Hash), location{p.id, uint32(sc.offset), uint32(sc.size)}
	err = s.shared(func() error {
		if dropped != nil && dropped(k, here) {
			return nil
		}
		if e, err := s.index.get(k); err != nil || e.location != here {
			return err
		}
		if err := cmp.Or(before(), s.checkpointIfDue()); err != nil {
			return err
		}
		if err := s.out.lockFor(len(sc.rec), true); err != nil {
			return err
		}
		defer s.out.mu.Unlock()
		e, err := s.index.get(k) // it may have been renewed or repaired meanwhile
		// One that is marked as damaged goes along, as the mark may be from a read error.
		if err == nil && e.location == here {
			e.location, moved = s.out.add(sc.rec), sc.size
			s.index.set(k, e)
		}
		return err
	})
	return moved, err
}

// removePack deletes a pack once all that was moved out of it is durable. It leaves the pack if the
// index has been rebuilt meanwhile: that brings back dropped chunks there, which a Put then takes for held.
func (s *Store) removePack(p *pack, rebuilds int) error {
	if err := s.Sync(); err != nil {
		return err
	}
	err := s.exclusive(func() error {
		if s.rebuilds != rebuilds {
			return nil
		}
		if p == s.packs.all()[0] {
			s.out.receipt.floor = max(s.out.receipt.floor, p.id+1)
		}
		if err := s.out.receipt.unlist(p.id); err != nil {
			return err
		}
		p.close()
		if err := s.disk.Remove(p.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		s.packs.set(p.id, nil)
		return nil
	})
	if err != nil {
		return err
	}
	return writeError(s.dir, syncDir(s.disk, s.dir))
}
