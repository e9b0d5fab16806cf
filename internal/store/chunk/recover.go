package chunk

import (
	"encoding/binary"
	"errors"
	"fmt"

	"tidewater/internal/base/wire"
)

// A checkpoint is the position up to which the table reflects the packs. Its
// fingerprint of the bytes before that position exposes a table that was made
// from other packs, such as those of a copy of the folder.

func (s *Store) encodeCheckpoint(at position) ([]byte, error) {
	sum, err := s.fingerprint(at)
	b := []byte{}
	for _, v := range [...]uint64{uint64(at.pack), uint64(at.offset), at.ordinal, uint64(sum)} {
		b = binary.AppendUvarint(b, v)
	}
	return b, err
}

func (s *Store) fingerprint(at position) (uint32, error) {
	p := s.packs.get(at.pack)
	if p == nil || at.offset < 0 || at.offset > p.size.Load() {
		return 0, fmt.Errorf("%w: it refers to records that are not in the packs", errIndex)
	}
	b := make([]byte, min(at.offset, 256))
	err := readFull(p, b, at.offset-int64(len(b)))
	return checksum(p.salt, b), err
}

// loadCheckpoint also finds the lists. It returns the zero position if the table is empty.
func (s *Store) loadCheckpoint() (at position, err error) {
	err = s.index.table.get([]byte{checkpointKey}, func(value []byte) error {
		r := wire.NewReader(value)
		at = position{pack: uint32(r.Uvarint()), offset: int64(r.Uvarint()), ordinal: r.Uvarint()}
		sum, err := s.fingerprint(at)
		if err != nil {
			return err
		} else if r.Uvarint() != uint64(sum) {
			return errors.New("it was made from other packs")
		}
		return s.index.lists.load(&r)
	})
	return at, err
}

// checkpoint moves the index's changes from memory to the table. The caller
// holds saving, or is the store's only user.
func (s *Store) checkpoint() error {
	s.out.mu.Lock()
	at := s.out.end()
	s.index.freeze()
	s.out.mu.Unlock()
	if at.pack == 0 {
		return nil
	}
	if err := s.out.sync(); err != nil {
		return err
	}
	// Marks don't count as unsynced records, so stop short of one that may yet be lost.
	s.out.mu.Lock()
	if at.pack == s.out.pack.id {
		at.offset = min(at.offset, s.out.synced)
	}
	s.out.mu.Unlock()
	return s.save(at)
}

func (s *Store) save(at position) error {
	b, err := s.encodeCheckpoint(at)
	if err == nil {
		err = s.index.save(b)
	}
	if err == nil {
		s.savedIn.Store(at.pack)
		s.savedAt = at.offset
	}
	return err
}

// checkpointIfDue bounds the index's memory and the work of a restart. One
// writer makes the checkpoint; the others carry on, unless it falls far behind.
func (s *Store) checkpointIfDue() error {
	const maxPacksBehind = 4
	due := func() bool {
		return s.index.backlog() >= s.limits.backlog || s.packs.newest.Load() > s.savedIn.Load()+maxPacksBehind
	}
	if !due() || s.out.deferring.Load() > 0 {
		return nil
	}
	if !s.saving.TryLock() {
		if s.index.backlog() < 2*s.limits.backlog {
			return nil
		}
		s.saving.Lock()
	}
	defer s.saving.Unlock()
	if !due() {
		return nil
	}
	return s.checkpoint()
}

// recover brings the index up to date with the packs, and finds where to append. It returns the packs that are gone.
func (s *Store) recover() (gone []uint32, err error) {
	s.index.table.open()
	from, err := s.loadCheckpoint()
	if len(s.out.receipt.ordinals) == 0 || from.pack == 0 { // either may have been the only sign of a pack that is gone
		s.VoidAudit()
	}
	var r *replay
	if err == nil {
		r, err = s.replayFrom(from, position{})
	}
	if errors.Is(err, errIndex) {
		r, err = s.rebuild(err, from)
	}
	if err != nil {
		return nil, err
	}
	if gone = s.checkReceipt(); r.pack == nil {
		return gone, nil
	}
	s.out.tail = r.tail
	s.out.suspect, s.out.torn = true, r.torn || IsLinked(r.pack.path)
	if s.savedIn.Load() == 0 {
		s.out.unindexed.Store(true) // it may have been deleted by hand
	}
	if r.lastData >= r.synced {
		s.out.added = 1 // what was replayed is visible, so the next Sync must cover it
	}
	return gone, r.pack.open()
}

// rebuild makes the index anew. reached is a position that the packs once had, if one is known.
func (s *Store) rebuild(cause error, reached position) (*replay, error) {
	s.log.Warn("rebuilding the index from the packs", "dir", s.dir, "reason", cause)
	s.VoidAudit()
	s.rebuilds++
	s.watch.loseTrack()
	s.out.unindexed.Store(true)
	if err := s.index.discard(); err != nil {
		return nil, err
	}
	r, err := s.replayFrom(position{}, reached)
	if err != nil {
		s.index.abandon(err) // half an index would give wrong answers
	}
	return r, err
}

// rebuildAfter rebuilds the index of an open store, unless that has been done since cause was met.
func (s *Store) rebuildAfter(rebuilds int, cause error) error {
	s.gate.Lock()
	defer s.gate.Unlock()
	if s.closed || s.rebuilds != rebuilds {
		return nil
	}
	if _, err := s.writeBackPacks(); err != nil {
		return err
	}
	if err := s.out.sync(); err != nil {
		return err
	}
	r, err := s.rebuild(cause, s.out.end())
	if err != nil {
		return fmt.Errorf("rebuilding the index of %s: %w", s.dir, err)
	}
	if r.torn { // the pack's end can't be read just now, and must not be written over
		s.out.mu.Lock()
		s.out.tail, s.out.buf = r.tail, nil
		s.out.mu.Unlock()
	}
	s.keepFound(nil)
	if err := s.checkpoint(); err != nil {
		s.log.Warn("the rebuilt index stays in memory for now", "err", err)
	}
	return nil
}

// replayFrom indexes the records after a checkpoint, and returns the replay of the newest pack.
// It reports the loss of any metadata between the end of the packs and reached.
func (s *Store) replayFrom(from, reached position) (*replay, error) {
	s.savedIn.Store(from.pack)
	s.savedAt = from.offset
	r := &replay{}
	for _, p := range s.packs.all() {
		if p.id < from.pack {
			continue
		}
		// A pack that has a successor is durable, so the table may refer to it.
		if r.pack != nil && s.index.backlog() >= s.limits.backlog {
			s.index.freeze()
			if err := s.save(position{r.pack.id, r.pack.size.Load(), r.ordinal}); errors.Is(err, errIndex) {
				return nil, err
			} else if err != nil {
				s.log.Warn("the index stays in memory for now", "err", err)
			}
		}
		r = &replay{store: s, tail: tail{pack: p}, now: s.now(), lastData: -1}
		if p.id == from.pack {
			r.synced, r.ordinal = from.offset, from.ordinal
		}
		if err := r.run(); err != nil {
			return nil, fmt.Errorf("reading %s: %w", p.path, err)
		}
		if p.id == reached.pack {
			r.reach(reached.ordinal)
		}
		if confirmed := s.out.receipt.ordinals[p.id]; confirmed > 0 {
			if r.reach(confirmed); r.lost {
				s.out.receipt.ordinals[p.id] = 0 // it has been said
			}
		}
	}
	if _, listed := s.out.receipt.ordinals[reached.pack]; !listed && reached.pack > s.packs.newest.Load() && reached.ordinal > 0 {
		s.reportLoss(s.dir, reached.ordinal)
	}
	return r, nil
}
