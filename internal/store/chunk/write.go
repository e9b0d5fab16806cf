package chunk

import (
	"errors"
	"fmt"
	"math"
	"slices"
)

// Put implements Sink. The chunk can be read at once, and is durable after Sync.
// Putting a chunk that the store holds only renews its grace with Collect.
func (s *Store) Put(c, like Chunk) error {
	if len(c.Data) > MaxSize {
		return fmt.Errorf("chunk %s is larger than the limit of %d bytes", c.Hash.Short(), MaxSize)
	}
	buf := borrow()
	defer buf.release()
	return s.shared(func() error {
		if held, err := s.renew(keyOf(c.Hash)); held || err != nil {
			return err
		}
		err := s.store(buf.pack(c, like), nil)
		if isMissing(err) {
			err = s.store(buf.pack(c, Chunk{}), nil)
		}
		return err
	})
}

// PutFrame is like Put, but stores f without decoding it, so a wrong frame is
// found only when it is read. The error is a *MissingError if f's base is not held.
func (s *Store) PutFrame(f Frame) error { return s.putFrame(f, nil) }

// putFrame takes what may have read a shortcut's base ahead, or nil.
func (s *Store) putFrame(f Frame, ahead *ReadAhead) error {
	if err := f.check(); err != nil {
		return err
	}
	err := s.shared(func() error {
		if held, err := s.renew(keyOf(f.Hash)); held || err != nil {
			return err
		}
		return s.store(f, ahead)
	})
	if isMissing(err) {
		return &MissingError{Hashes: []Hash{f.Base}, Damaged: err == errDamaged}
	}
	return err
}

// PutFrames is PutFrame for many, in order. It returns those whose base is not held.
func (s *Store) PutFrames(frames []Frame) (orphans []Frame, err error) {
	ahead := newReadAhead(s)
	defer ahead.Close()
	bases := s.expectBases(frames)
	defer bases.Close()
	for batch := range slices.Chunk(frames, maxExpected/2) {
		ahead.findFor(s, batch)
		for _, f := range batch {
			if chain := ahead.chain(keyOf(f.Base), ahead.seen); chain != nil && len(chain) < maxChain {
				f.baseSeen = ahead.seen
			}
			if err := s.putFrame(f, bases); lacksBase(err) {
				orphans = append(orphans, f)
			} else if err != nil {
				return nil, err
			}
		}
	}
	return orphans, nil
}

// expectBases starts to read the bases of the shortcuts among some frames. They are old, and seldom in the page cache.
func (s *Store) expectBases(frames []Frame) *ReadAhead {
	var bases []Hash
	for _, f := range frames {
		if f.shortcut {
			bases = append(bases, f.Base)
		}
	}
	ahead := s.NewReadAhead()
	ahead.Expect(bases)
	return ahead
}

func lacksBase(err error) bool {
	_, missing := errors.AsType[*MissingError](err)
	return missing
}

// PutInReserve is Put for the few small chunks without which a peer could neither
// make room on a full disk nor hand over its commits. Like metadata, they may use the reserve.
func (s *Store) PutInReserve(c Chunk) error {
	f := Raw(c)
	if err := f.check(); err != nil {
		return err
	}
	return s.shared(func() error {
		if held, err := s.renew(keyOf(c.Hash)); held || err != nil {
			return err
		}
		return s.appendUsing(f, nil, true)
	})
}

// InMemory runs f, whose few writes then work on a disk with no byte free. They wait in memory for a Sync that has room.
func (s *Store) InMemory(f func() error) error {
	s.out.deferring.Add(1)
	defer s.out.deferring.Add(-1)
	return f()
}

// WithSomeReserve runs f, for a read that can't do without writing a few chunks. If the disk is full it runs f again,
// and meanwhile lends a small part of the reserve. With next to none left the chunks wait in memory, but no more of
// them than the ballast will have room for.
func (s *Store) WithSomeReserve(f func() error) error {
	const most, leastLeft = 4 << 20, 512 << 10
	if err := f(); !errors.Is(err, ErrDiskFull) {
		return err
	}
	lend := func(bytes int64) {
		s.out.mu.Lock()
		defer s.out.mu.Unlock()
		s.out.headroom = max(int(bytes)-max(len(s.out.buf)-writeSize, 0), 0)
	}
	defer lend(0)
	if free := s.Free(); free >= leastLeft {
		lend(min(free/4, most))
		return f()
	}
	lend(s.fullBallast() / 4)
	return s.InMemory(f)
}

// EndSector sees that what is put next shares no sector with what was put before.
func (s *Store) EndSector() error {
	return s.shared(func() error {
		if err := s.out.lockFor(0, true); err != nil {
			return err
		}
		defer s.out.mu.Unlock()
		s.out.endSector()
		return nil
	})
}

// Renew is Has, but saves the chunk from Collect as a Put would.
func (s *Store) Renew(h Hash) (held bool, err error) {
	err = s.shared(func() (err error) {
		held, err = s.renew(keyOf(h))
		return err
	})
	return held, err
}

// Room returns ErrDiskFull while chunks would be refused for lack of space.
func (s *Store) Room() error { return checkReserve(s.disk, s.dir, writeSize) }

// Free returns the room left on the disk, which is taken to be endless if it can't be known.
func (s *Store) Free() int64 {
	usage, err := s.disk.GetDiskUsage(s.dir)
	if err != nil {
		return math.MaxInt64
	}
	return int64(min(usage.AvailBytes, math.MaxInt64))
}

// renew restarts the grace of k, if it is held.
func (s *Store) renew(k key) (held bool, err error) {
	if err := s.checkpointIfDue(); err != nil {
		return false, err
	}
	var scratch [maxDeltas + 1]row
	rows, err := s.chain(scratch[:0], k)
	if isMissing(err) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if err := s.out.lockFor(0, true); err != nil {
		return false, err
	}
	defer s.out.mu.Unlock()
	e, err := s.index.get(k) // it may have been moved or marked meanwhile
	if err != nil || e.damaged {
		return false, err
	}
	// A replay renews every chunk that it meets, so one record since the checkpoint is enough.
	if !s.index.isRecent(k) {
		s.out.add(appendRecord(nil, kindTouch, k[:]))
	}
	e.putAt = s.now()
	s.index.set(k, e)
	s.pin(rows[1:])
	return true, nil
}

// store appends a frame whose chunk was not held a moment ago.
func (s *Store) store(f Frame, ahead *ReadAhead) (err error) {
	if f.Base.IsZero() || f.baseSeen == s.sighting() && s.pinned == nil && !f.shortcut {
		return s.append(f, nil)
	}
	var scratch [maxDeltas + 1]row
	var bases []row
	if f.shortcut {
		bases = ahead.chain(keyOf(f.Base), s.sighting())
	}
	if bases == nil {
		if bases, err = s.chain(scratch[:0], keyOf(f.Base)); err != nil {
			return err
		}
	}
	if f.shortcut || len(bases) >= maxChain || inChain(f.Hash, bases) {
		return s.storeWhole(f, bases, ahead)
	}
	return s.append(f, bases)
}

// inChain reports whether a chunk is among its own bases, as it can be only if someone has just put it.
func inChain(h Hash, bases []row) bool {
	return slices.ContainsFunc(bases, func(r row) bool { return r.key == keyOf(h) })
}

// storeWhole stores the chunk that a delta describes, self-contained.
func (s *Store) storeWhole(f Frame, bases []row, ahead *ReadAhead) error {
	buf, data, room := borrow(), borrow(), NewRoom()
	defer buf.release()
	defer data.release()
	defer room.Release()
	room.how.ahead = ahead
	_, base, err := s.decodeChain(buf, bases, room)
	if room.how.ahead = nil; err == nil {
		data.b, err = applyDelta(data.b, base.Data, f.Body)
	}
	if err == nil && Sum(data.b) == f.Hash {
		return s.append(buf.packMade(Chunk{Hash: f.Hash, Data: data.b}, Chunk{}), nil)
	}
	if _, _, err := s.read(buf, f.Base, nil); err != nil { // which marks the base, if that is to blame
		return err
	}
	return fmt.Errorf("the delta for chunk %s does not match its hash", f.Hash.Short())
}

func (s *Store) append(f Frame, bases []row) error { return s.appendUsing(f, bases, false) }

func (s *Store) appendUsing(f Frame, bases []row, reserve bool) error {
	buf := borrow()
	defer buf.release()
	if f.Base.IsZero() {
		buf.b = appendRecord(buf.b[:0], kindWhole, f.Hash[:], f.Body)
	} else {
		buf.b = appendRecord(buf.b[:0], kindDelta, f.Hash[:], f.Base[:], f.Body)
	}
	e := entry{putAt: s.now(), base: keyOf(f.Base), fingerprint: f.fingerprint}
	s.syncEarly()
	if err := s.out.lockFor(len(buf.b), reserve); err != nil {
		return err
	}
	defer s.out.mu.Unlock()
	e.location = s.out.add(buf.b)
	s.index.set(keyOf(f.Hash), e)
	s.pin(bases)
	s.chunksWritten.Add(1)
	return nil
}

// earlySyncBytes is how much may be written before the disk is set to work on it.
const earlySyncBytes = 8 << 20

// syncEarly has the disk write while the writers go on computing. Otherwise it
// would start only when a pack is full, or an epoch ends, with everyone waiting.
func (s *Store) syncEarly() {
	a := s.out
	if written := a.written.Load(); written-a.earlyAt.Load() >= earlySyncBytes && a.early.CompareAndSwap(false, true) {
		a.earlyAt.Store(written)
		go func() {
			defer a.early.Store(false)
			_ = s.Sync() // after a failure, the next Sync writes everything again, or fails too
		}()
	}
}

// pin keeps a running Collect from dropping bases. The caller holds out.mu.
func (s *Store) pin(bases []row) {
	if s.pinned != nil {
		for _, r := range bases {
			s.pinned[r.key] = true
		}
	}
}
