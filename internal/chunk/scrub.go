package chunk

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"tidewater/internal/wire"
)

// Scrub reads everything in the store. It calls damaged with each chunk that
// can't be read, and writes metadata again if one of its copies has decayed.
// damaged may use the store; a Put mends the chunk.
//
// The index keeps half of each hash. If damage has taken the other half with
// the data, the hash passed is right only in its first 16 bytes. Has is false
// of the true hash in any case.
func (s *Store) Scrub(ctx context.Context, damaged func(Hash)) error {
	s.maintenance.Lock()
	defer s.maintenance.Unlock()
	if _, err := s.saveIndex(); err != nil {
		return err
	}
	buf := borrow()
	defer buf.release()
	err := s.eachPage(ctx, func(rows []row) error {
		for _, r := range rows {
			var h Hash
			err := s.shared(func() (err error) {
				h, err = s.verify(buf, r.key)
				return err
			})
			if err == errDamaged {
				damaged(h)
			} else if err != nil && err != errAbsent {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return s.scrubMeta(ctx)
}

// verify reads a chunk. If it is damaged, verify also works out its hash.
func (s *Store) verify(buf *buffer, k key) (Hash, error) {
	rows, err := s.chain(nil, k)
	if err == nil {
		_, _, err = s.readChain(buf, rows)
	}
	if err != errDamaged {
		return Hash{}, err
	}
	e, err := s.index.get(k)
	if err != nil {
		return Hash{}, err
	}
	return s.salvageHash(row{k, e}), errDamaged
}

// salvageHash returns the hash of a damaged record's data if that is what
// survived, and otherwise completes the key from the hash in the record.
func (s *Store) salvageHash(r row) (h Hash) {
	rec := make([]byte, max(int(r.size), headerSize+2*len(h)))
	_ = s.out.read(s.shelf.get(r.pack), rec[:r.size], int64(r.offset)) // take what there is
	copy(h[:], rec[headerSize:])
	copy(h[:], r.key[:])
	var data []byte
	if !r.isDelta() {
		data, _ = decodeWhole(rec[headerSize+len(h) : max(int(r.size), headerSize+len(h))])
	} else if bases, err := s.chain(nil, r.base); err == nil {
		_, base, _ := s.decodeChain(new(buffer), bases)
		data, _ = applyDelta(base.Data, rec[headerSize+2*len(h):])
	}
	if sum := Sum(data); keyOf(sum) == r.key {
		return sum
	}
	return h
}

// scrubMeta restates the names in every batch that is down to one copy and,
// if a batch has none left, all that the index still knows.
func (s *Store) scrubMeta(ctx context.Context) error {
	names := map[string]bool{}
	for _, p := range s.shelf.all() {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		lost, err := s.weakBatches(p, names)
		if err == nil && lost {
			s.log.Error("both copies of some metadata are damaged; restoring it from the index", "file", p.path)
			err = s.addLiveNames(names)
		}
		if err != nil {
			return err
		}
	}
	if len(names) == 0 {
		return nil
	}
	return cmp.Or(s.restate(names, true), s.Sync())
}

// weakBatches adds the names of p's batches that have one copy, and reports whether any has none.
func (s *Store) weakBatches(p *pack, names map[string]bool) (lost bool, err error) {
	single := map[uint64][]byte{}
	var last uint64
	sc := p.scan(0, p.size.Load())
	for sc.next() {
		if sc.rec == nil {
			continue
		}
		r := wire.NewReader(sc.payload())
		switch n := r.Uvarint(); {
		case sc.kind() == kindSynced:
			lost = lost || r.Uvarint() > last
		case sc.kind() == kindMeta && n == last:
			delete(single, n)
		case sc.kind() == kindMeta:
			lost = lost || n > last+1
			single[n], last = slices.Clone(sc.payload()), n
		}
	}
	for payload := range maps.Values(single) {
		s.damaged.Add(1)
		s.log.Warn("one copy of some metadata is damaged; writing it again", "file", p.path)
		if err := addNames(names, payload); err != nil {
			return false, err
		}
	}
	return lost, sc.err
}
