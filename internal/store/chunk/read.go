package chunk

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"syscall"
	"time"

	"tidewater/internal/base/wire"
)

const (
	// maxChain bounds the frames behind one chunk when it is written.
	maxChain = 8
	// A chain grows if a lost base comes back as a delta, so reads allow more.
	// The bound is what makes every read end.
	maxReadChain = 4 * maxChain
)

// Why a chunk can't be read; both become a *MissingError.
var (
	errAbsent  = errors.New("absent")
	errDamaged = errors.New("damaged")
)

// chain appends to rows the entries needed to read k: its own first, and a whole frame's last.
func (s *Store) chain(rows []row, k key) ([]row, error) {
	found, err := s.follow(rows, k, false)
	if err == errDamaged && s.revive(k) {
		return s.follow(rows, k, false)
	}
	return found, err
}

// revive reads a chunk that is marked as damaged, and clears the marks if it is right after all:
// a read error may pass, and no other peer has a pending commit. It leaves wrong bytes to the next Scrub.
func (s *Store) revive(k key) bool {
	rows, err := s.follow(nil, k, true)
	if err != nil {
		return false
	}
	buf := borrow()
	defer buf.release()
	errorsBefore := s.readErrors.Load()
	for i, r := range slices.Backward(rows) {
		if i > 0 && !r.damaged { // a delta's hash doesn't vouch for the bytes of its base that it leaves out
			continue
		}
		if _, known := s.wrong.Load(placesOf(rows[i:])); known {
			return false
		}
		if _, c, err := s.decodeChain(buf, rows[i:], nil); err != nil || Sum(c.Data) != c.Hash {
			if (err == nil || err == errDamaged) && s.readErrors.Load() == errorsBefore {
				s.wrong.Store(placesOf(rows[i:]), true)
			}
			return false
		}
	}
	s.out.mu.Lock()
	defer s.out.mu.Unlock()
	for _, r := range rows {
		if e, err := s.index.get(r.key); err == nil && r.damaged && e.damaged && e.location == r.location {
			e.damaged = false
			s.revivals.Add(1)
			s.index.set(r.key, e)
			s.mustSave.Store(true)
		}
	}
	return true
}

// placesOf names the records of a chain, so that a delta is tried again once its base has been repaired.
func placesOf(rows []row) string {
	var b []byte
	for _, r := range rows {
		b = binary.BigEndian.AppendUint64(b, uint64(r.pack)<<32|uint64(r.offset))
	}
	return string(b)
}

// follow is chain, going by the index alone.
func (s *Store) follow(rows []row, k key, evenDamaged bool) ([]row, error) {
	for {
		e, err := s.index.get(k)
		switch absent := !s.packs.has(e.location); {
		case err != nil:
			return nil, err
		case absent && len(rows) == 0:
			return nil, errAbsent
		case absent, e.damaged && !evenDamaged, len(rows) == maxReadChain:
			return nil, errDamaged
		}
		if rows = append(rows, row{k, e}); !e.isDelta() {
			return rows, nil
		}
		k = e.base
	}
}

func isMissing(err error) bool { return err == errAbsent || err == errDamaged }

// Has reports whether the store holds the chunk, going by the index. It
// is false while reads find the chunk damaged, so that a Put repairs it.
func (s *Store) Has(h Hash) bool {
	err := s.shared(func() error {
		var scratch [maxDeltas + 1]row
		_, err := s.chain(scratch[:0], keyOf(h))
		return err
	})
	if err != nil && !isMissing(err) && err != ErrClosed {
		s.outages.Add(1)
	}
	return err == nil
}

// HasAll is Has for many chunks, whose lookups wait together.
func (s *Store) HasAll(hashes []Hash) bool {
	ahead := newReadAhead(s)
	defer ahead.Close()
	_ = s.shared(func() error { return ahead.find(s, hashes) }) // Has will meet the same error
	for i, h := range hashes {
		if (i >= len(ahead.chains) || len(ahead.chains[i]) == 0) && !s.Has(h) {
			return false
		}
	}
	return true
}

// CanRead reports whether some chunks are all held and right. It reads them together, as for rewriting, and marks any damage.
func (s *Store) CanRead(hashes []Hash) bool {
	ahead, room, all := s.NewReadAhead(), NewRoom(), true
	defer ahead.Close()
	defer room.Release()
	ahead.Expect(hashes)
	room.how = reading{ahead: ahead, quick: true}
	for _, h := range hashes {
		_, err := s.lend(h, room)
		all = all && err == nil
	}
	room.how = reading{}
	return all
}

// maxGotten is how many chunks Get reads ahead.
const maxGotten = 256

// Get implements Source.
func (s *Store) Get(ctx context.Context, hashes []Hash) ([]Chunk, error) {
	buf := borrow()
	defer buf.release()
	chunks := make([]Chunk, len(hashes))
	var missing MissingError
	room, limited := 0, false
	if len(hashes) > 1 {
		room, limited = ctx.Value(batchLimitKey{}).(int)
	}
	var ahead *ReadAhead
	if len(hashes) > 2 {
		ahead = newReadAhead(s)
		defer ahead.Close()
	}
	for i, h := range hashes {
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
		if limited && room < 0 {
			return nil, ErrLargeBatch
		}
		if ahead != nil && i%maxGotten == 0 {
			ahead.Expect(hashes[i:min(i+maxGotten, len(hashes))])
		}
		err := s.shared(func() (err error) {
			own := &Room{how: reading{ahead: ahead}}
			_, chunks[i], err = s.read(buf, h, own)
			own.how = reading{}
			return err
		})
		if isMissing(err) {
			missing.Hashes = append(missing.Hashes, h)
			missing.Damaged = missing.Damaged || err == errDamaged
		} else if err != nil {
			return nil, err
		}
		room -= len(chunks[i].Data)
	}
	if missing.Hashes != nil {
		return nil, &MissingError{Hashes: missing.Hashes, Damaged: missing.Damaged}
	}
	return chunks, nil
}

// Frame returns a chunk, verified, with a self-contained frame of it: the stored one, unless that is a delta.
func (s *Store) Frame(h Hash) (f Frame, c Chunk, err error) {
	buf := borrow()
	defer buf.release()
	err = s.shared(func() (err error) {
		f, c, err = s.read(buf, h, nil)
		return err
	})
	switch {
	case isMissing(err):
		return Frame{}, Chunk{}, &MissingError{Hashes: []Hash{h}, Damaged: err == errDamaged}
	case err != nil:
		return Frame{}, Chunk{}, err
	case !f.Base.IsZero():
		return Pack(c, Chunk{}), c, nil
	}
	f.Body = slices.Clone(f.Body)
	return f, c, nil
}

// Stored returns the frames from which a chunk is read, each delta after its
// base. Only their checksums are checked, which makes it the cheap way to copy
// a chunk to a store that will check it when it reads it.
func (s *Store) Stored(h Hash) (frames []Frame, err error) {
	buf := borrow()
	defer buf.release()
	err = s.shared(func() error {
		var scratch [maxDeltas + 1]row
		rows, err := s.chain(scratch[:0], keyOf(h))
		frames = frames[:0]
		for i := len(rows) - 1; i >= 0 && err == nil; i-- {
			var f Frame
			if f, err = s.readFrame(buf, rows[i]); err == errDamaged {
				err = cmp.Or(s.markDamaged(rows[i]), err)
			}
			f.Body = slices.Clone(f.Body)
			frames = append(frames, f)
		}
		return err
	})
	if isMissing(err) {
		return nil, &MissingError{Hashes: []Hash{h}, Damaged: err == errDamaged}
	}
	return frames, err
}

// read returns a verified chunk and its stored frame, whose body is in buf. room may be nil.
func (s *Store) read(buf *buffer, h Hash, room *Room) (Frame, Chunk, error) {
	var scratch [maxDeltas + 1]row
	seen, ahead := s.sighting(), room.reading().ahead
	if c, ok := ahead.recall(h, seen); ok {
		return Frame{}, room.keep(c), nil
	}
	rows := ahead.chain(keyOf(h), seen)
	if rows == nil {
		var err error
		if rows, err = s.chain(scratch[:0], keyOf(h)); err != nil {
			return Frame{}, Chunk{}, err
		}
	}
	f, c, err := s.readChain(buf, rows, room)
	if err == nil && c.Hash != h {
		return Frame{}, Chunk{}, errAbsent // another chunk with the same key
	}
	if s.chunksRead.Add(1); room.reading().quick {
		c.seen = seen
	}
	return f, c, err
}

// readChain decodes and verifies the chunk at the head of a chain. If it can't,
// it marks the frame that is to blame.
func (s *Store) readChain(buf *buffer, rows []row, room *Room) (Frame, Chunk, error) {
	f, c, err := s.decodeChain(buf, rows, room)
	if err == nil && s.passes(&c, rows[0].entry, room.reading()) {
		return f, c, nil
	}
	if err != nil && err != errDamaged {
		return Frame{}, Chunk{}, err
	}
	if len(rows) > 1 {
		if _, _, err := s.readChain(buf, rows[1:], nil); err != nil {
			return Frame{}, Chunk{}, err
		}
	}
	if err := s.markDamaged(rows[0]); err != nil {
		return Frame{}, Chunk{}, err
	}
	return Frame{}, Chunk{}, errDamaged
}

// decodeChain checks checksums but no hash: the result's hash vouches for all that went into it.
func (s *Store) decodeChain(buf *buffer, rows []row, room *Room) (f Frame, c Chunk, err error) {
	var between *buffer // takes turns with the result's memory to hold the versions on the way
	if len(rows) > 2 {
		between = borrow()
		defer between.release()
	}
	if room == nil {
		room = new(Room)
	}
	for i, r := range slices.Backward(rows) {
		var ok bool
		if f, ok = room.how.ahead.frame(s, r); !ok {
			if f, err = s.readFrame(buf, r); err != nil {
				return Frame{}, Chunk{}, err
			}
		}
		into := &room.edited
		if !r.isDelta() {
			into, c.wholeSize = &room.whole, len(f.Body)
			*into, err = decodeWhole(*into, f.Body)
		} else {
			if c.base == nil {
				room.base, c.base = Chunk{Hash: c.Hash, Data: c.Data, wholeSize: c.wholeSize}, &room.base
			}
			if i%2 == 1 {
				into = &between.b
			}
			c.deltas, c.deltaSize = c.deltas+1, c.deltaSize+len(f.Body)
			*into, err = applyDelta(*into, c.Data, f.Body)
		}
		if c.Hash, c.Data = f.Hash, slices.Clip(*into); err != nil {
			return Frame{}, Chunk{}, errDamaged
		}
	}
	return f, c, nil
}

// readFrame leaves the record in buf, even if it is damaged.
func (s *Store) readFrame(buf *buffer, r row) (Frame, error) {
	p, rec := s.packs.get(r.pack), buf.sized(int(r.size))
	s.bytesRead.Add(int64(r.size))
	err := s.readRecord(p, rec, int64(r.offset))
	if errors.Is(err, fs.ErrNotExist) {
		return Frame{}, fmt.Errorf("%s: %w", p.path, errDeleted)
	} else if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, syscall.EIO) {
		return Frame{}, err // says nothing about the record
	}
	if err != nil {
		if s.readErrors.Add(1); errors.Is(err, syscall.EIO) {
			s.ioErrors.Add(1)
			s.misread.Store(placeName(r.pack, int64(r.offset)), true)
		}
		s.misreadAt.Store(new(time.Now()))
		return Frame{}, errDamaged
	}
	flipped := !intact(rec, p.salt, int64(r.offset))
	if flipped {
		repaired := repairOneBit(rec, p.salt, int64(r.offset))
		if len(repaired) != len(rec) {
			return Frame{}, errDamaged
		}
		copy(rec, repaired)
	}
	f, ok := frameOf(rec)
	if !ok || keyOf(f.Hash) != r.key {
		return Frame{}, errDamaged
	}
	if flipped {
		s.writeAgain(r, rec)
	}
	return f, nil
}

// writeAgain replaces a decayed record with its repaired copy. If it can't, the next read repairs it again.
func (s *Store) writeAgain(r row, rec []byte) {
	if s.out.lockFor(len(rec), true) != nil {
		return
	}
	defer s.out.mu.Unlock()
	if e, err := s.index.get(r.key); err == nil && e.location == r.location {
		s.reportDamage(s.packs.get(r.pack).path, int64(r.offset))
		e.location, e.damaged = s.out.add(rec), false
		s.index.set(r.key, e)
	}
}

// frameOf returns the frame in a record, if it holds one.
func frameOf(rec []byte) (f Frame, ok bool) {
	r := wire.NewReader(rec[headerSize:])
	r.Fill(f.Hash[:])
	if kind(rec[0]) == kindDelta {
		r.Fill(f.Base[:])
	} else if kind(rec[0]) != kindWhole {
		return Frame{}, false
	}
	f.Body = r.Rest()
	return f, r.Err() == nil
}

func (s *Store) markDamaged(r row) error {
	s.out.mu.Lock()
	defer s.out.mu.Unlock()
	e, err := s.index.get(r.key)
	if err != nil || e.location != r.location || e.damaged {
		return err // repaired or marked meanwhile
	}
	e.damaged = true
	s.index.set(r.key, e)
	s.mustSave.Store(true)
	s.reportDamage(s.packs.get(r.pack).path, int64(r.offset))
	return nil
}
