package chunk

import (
	"cmp"
	"context"
	"fmt"
	"math"
)

// Scrub reads everything in the store. It calls damaged with each chunk that
// can't be read, and writes metadata again if one of its copies has decayed.
// damaged may use the store; a Put repairs the chunk.
//
// The index keeps half of each hash. If damage has taken the other half with
// the data, the hash passed is right only in its first 16 bytes. Has is false
// of the true hash in any case.
func (s *Store) Scrub(ctx context.Context, damaged func(Hash)) error {
	_, err := s.ScrubPart(ctx, nil, math.MaxInt64, damaged)
	return err
}

// ScrubPart does about limit bytes of a Scrub, so that one can be spread over
// time. from is nil at first, and then what the last part returned, which is
// nil again at the end. The part that gets there also checks the metadata.
func (s *Store) ScrubPart(ctx context.Context, from []byte, limit int64, damaged func(Hash)) (next []byte, err error) {
	s.maintenance.Lock()
	defer s.maintenance.Unlock()
	if err := s.CheckFiles(); err != nil {
		return nil, err
	}
	if len(from) == 0 {
		s.wrong.Clear()
		if err := s.findHidden(); err != nil {
			return nil, err
		}
	}
	rows := make([]row, min(len(from), 1))
	if len(from) > 0 {
		copy(rows[0].key[:], from)
	} else if _, err := s.saveIndex(); err != nil {
		return nil, err
	}
	buf := borrow()
	defer buf.release()
	var found []key
	defer func() { _ = s.shared(func() error { s.keepFound(found); return nil }) }()
	for limit > 0 {
		if rows, err = s.pageAfter(ctx, rows); err != nil {
			return nil, err
		} else if len(rows) == 0 {
			return nil, cmp.Or(s.scrubMeta(ctx), s.CheckFiles())
		}
		for _, r := range rows {
			var h Hash
			err := s.shared(func() (err error) {
				h, err = s.verify(buf, r.key)
				return err
			})
			if limit -= int64(r.size); err == errDamaged {
				if damaged(h); len(found) < maxFound {
					found = append(found, r.key)
				}
			} else if err != nil && err != errAbsent {
				return nil, err
			}
		}
	}
	return rows[len(rows)-1].key[:], nil
}

// verify reads a chunk. If it is damaged, verify also works out its hash.
func (s *Store) verify(buf *buffer, k key) (Hash, error) {
	rows, err := s.chain(nil, k)
	if err == nil {
		_, _, err = s.readChain(buf, rows, nil)
	}
	if err != errDamaged {
		return Hash{}, err
	}
	e, err := s.suspect(k)
	if err != nil {
		return Hash{}, err
	}
	return s.salvageHash(row{k, e}), errDamaged
}

// suspect marks a delta that can't be checked while its base is damaged. It may be damaged
// too, so it must be read before it counts as held again.
func (s *Store) suspect(k key) (entry, error) {
	s.out.mu.Lock()
	defer s.out.mu.Unlock()
	e, err := s.index.get(k)
	if err == nil && e.isDelta() && !e.damaged {
		e.damaged = true
		s.index.set(k, e)
		s.mustSave.Store(true)
	}
	return e, err
}

// salvageHash returns the hash of a damaged record's data if that is what
// survived, and otherwise completes the key from the hash in the record.
func (s *Store) salvageHash(r row) (h Hash) {
	rec := make([]byte, max(int(r.size), headerSize+2*len(h)))
	_ = s.out.read(s.packs.get(r.pack), rec[:r.size], int64(r.offset)) // take what there is
	copy(h[:], rec[headerSize:])
	copy(h[:], r.key[:])
	var data []byte
	if !r.isDelta() {
		data, _ = decodeWhole(nil, rec[headerSize+len(h):max(int(r.size), headerSize+len(h))])
	} else if bases, err := s.chain(nil, r.base); err == nil {
		_, base, _ := s.decodeChain(new(buffer), bases, nil)
		data, _ = applyDelta(nil, base.Data, rec[headerSize+2*len(h):])
	}
	if sum := Sum(data); keyOf(sum) == r.key {
		return sum
	}
	return h
}

// scrubMeta rewrites every pack in which a batch has lost a copy.
func (s *Store) scrubMeta(ctx context.Context) error {
	if err := s.restateDeletions(ctx); err != nil {
		return err
	}
	for _, p := range s.packs.all() {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		weak, err := s.lacksCopies(p)
		if err == nil && weak {
			s.log.Warn("a copy of some metadata is damaged; writing it again", "file", p.path)
			_, err = s.rewritePack(ctx, p, nil, func() {})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// restateDeletions writes again, if a pack was lost, the deletion of each name that the other packs have and the index lacks.
func (s *Store) restateDeletions(ctx context.Context) error {
	if _, due, err := s.Meta(lostDeletionsKey); !due {
		return err
	}
	var done Batch
	done.Delete(lostDeletionsKey)
	names, losses := map[string]bool{}, s.metaLost.Load()
	for _, p := range s.packs.all() {
		sv := p.survey(0)
		for ctx.Err() == nil && sv.next() {
			if sv.rec != nil && sv.kind() == kindMeta {
				sv.err = addNames(names, sv.payload())
			}
		}
		if err := cmp.Or(sv.err, context.Cause(ctx)); err != nil {
			return err
		}
	}
	err := s.ScanMetaInPages("", "", func(name string, _ []byte) error { delete(names, name); return nil })
	if err = cmp.Or(err, s.restate(names, true)); err != nil || s.metaLost.Load() != losses {
		return err
	}
	return cmp.Or(s.Apply(&done), s.Sync())
}

// lacksCopies reports whether p has fewer than two intact copies of any batch.
func (s *Store) lacksCopies(p *pack) (bool, error) {
	var copies uint64
	confirmed := s.confirmedIn(p)
	sv := p.survey(0)
	for sv.next() && !sv.torn {
		if sv.rec != nil && sv.kind() == kindMeta {
			copies++
		} else if sv.rec != nil && sv.kind() == kindSynced {
			if _, batches := decodeMark(sv.payload()); copies < 2*batches {
				return true, nil
			}
		}
	}
	return copies < 2*confirmed && sv.err == nil, sv.err
}

// confirmedIn returns how many batches the receipt says that a pack has. A pack's own marks go with its end.
func (s *Store) confirmedIn(p *pack) (batches uint64) {
	_ = s.shared(func() error { // it fails only once the store is closed
		s.out.mu.Lock()
		defer s.out.mu.Unlock()
		batches = s.out.receipt.ordinals[p.id]
		return nil
	})
	return batches
}

// CheckCodecs fails if a frame is as it was written, but in a codec that this build doesn't have. It writes nothing.
func (s *Store) CheckCodecs() error {
	s.maintenance.Lock()
	defer s.maintenance.Unlock()
	var data []byte
	for _, p := range s.packs.all() {
		sc := p.scan(0, p.size.Load())
		for sc.next() {
			if sc.rec == nil || sc.kind() != kindWhole {
				continue
			}
			// The first three codecs have always meant the same.
			if f, ok := frameOf(sc.rec); ok && len(f.Body) > 0 && f.Body[0] > codecDelta {
				var err error
				if data, err = decodeWhole(data, f.Body); err != nil || Sum(data) != f.Hash {
					return fmt.Errorf("%s has chunks in an unknown codec", p.path)
				}
			}
		}
		if sc.err != nil {
			return fmt.Errorf("reading %s: %w", p.path, sc.err)
		}
	}
	return nil
}

// DropDamaged forgets those of some chunks, as Scrub has named them, whose bytes are wrong for good. It is for a caller
// that is known to need none of them, so that the next scrub reports only new damage. One that a read error hides stays.
func (s *Store) DropDamaged(hashes []Hash) error {
	s.maintenance.Lock()
	defer s.maintenance.Unlock()
	buf := borrow()
	defer buf.release()
	return s.exclusive(func() error {
		var doomed []key // all are judged before a base goes
		for _, h := range hashes {
			before := s.ReadErrors()
			rows, err := s.follow(nil, keyOf(h), true)
			if err == nil {
				_, _, err = s.readChain(buf, rows, nil)
			}
			if err == errDamaged && s.ReadErrors() == before {
				doomed = append(doomed, keyOf(h))
			} else if err != nil && !isMissing(err) {
				return err
			}
		}
		for _, k := range doomed {
			s.index.set(k, entry{})
			s.mustSave.Store(true)
		}
		return nil
	})
}
