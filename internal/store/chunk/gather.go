package chunk

import (
	"cmp"
	"slices"
)

// maxGap is how much that isn't wanted may lie between two records that are read together. A call costs as much as copying it.
const maxGap = 4 << 10

// Gather adds the stored frames of some chunks to a bundle, in order, until that has full bytes. It returns the chunks that are left.
// Only checksums are checked, as by Stored, and stubs will do for hashes.
// A frame in instead takes the place of the stored one.
func (s *Store) Gather(b *Bundle, hashes []Hash, instead map[Hash]*Frame, full int) (left []Hash, err error) {
	buf := borrow()
	defer buf.release()
	add := func(f Frame) {
		if other := instead[f.Hash]; other != nil {
			f = *other
		}
		b.Add(f)
	}
	var rows []row
	for len(hashes) > 0 && b.Len() < full && err == nil {
		var n int
		err = s.shared(func() (err error) {
			if rows, n, err = s.locate(rows[:0], hashes, full-b.Len()); err != nil {
				return err
			}
			return s.readTogether(buf, rows, add)
		})
		if isMissing(err) {
			return nil, &MissingError{Hashes: hashes[:n], Damaged: err == errDamaged}
		}
		hashes = hashes[n:]
	}
	return hashes, err
}

// WithBases returns the stubs of some chunks and of those that they are read from, each once, and each delta after its base.
func (s *Store) WithBases(hashes []Hash) (stubs []Hash, err error) {
	listed := make(map[key]bool, len(hashes))
	for _, h := range hashes {
		err := s.shared(func() error {
			var scratch [maxDeltas + 1]row
			chain, err := s.chain(scratch[:0], keyOf(h))
			for _, r := range slices.Backward(chain) {
				if !listed[r.key] {
					listed[r.key], stubs = true, append(stubs, r.key.stub())
				}
			}
			return err
		})
		if isMissing(err) {
			return nil, &MissingError{Hashes: []Hash{h}, Damaged: err == errDamaged}
		} else if err != nil {
			return nil, err
		}
	}
	return stubs, nil
}

// locate appends the rows of the first n chunks, which take about so many bytes at most.
func (s *Store) locate(rows []row, hashes []Hash, bytes int) (_ []row, n int, err error) {
	var scratch [maxDeltas + 1]row
	found := make([]row, min(len(hashes), maxExpected), maxExpected)
	for i := range found {
		found[i].key = keyOf(hashes[i])
	}
	for err = s.index.getAll(found); err == nil && n < len(found) && bytes > 0; n++ {
		chain := found[n:]
		if r := found[n]; r.damaged || !s.packs.has(r.location) {
			chain, err = s.chain(scratch[:0], r.key)
		}
		if err == nil {
			rows, bytes = append(rows, chain[0]), bytes-int(chain[0].size)
		}
	}
	return rows, n, err
}

// readTogether calls f with the frames of some rows. It reads neighbours in one call: a segment's new nodes are mostly those.
func (s *Store) readTogether(buf *buffer, rows []row, f func(Frame)) error {
	single := borrow()
	defer single.release()
	for len(rows) > 0 {
		n := 1
		for n < len(rows) && rows[n].pack == rows[0].pack && rows[n].offset-rows[n-1].end() <= maxGap {
			n++
		}
		p, start := s.packs.get(rows[0].pack), rows[0].offset
		all := buf.sized(int(rows[n-1].end() - start))
		read := s.out.read(p, all, int64(start)) == nil
		s.bytesRead.Add(int64(len(all)))
		for _, r := range rows[:n] {
			if rec := all[r.offset-start:][:r.size]; read && intact(rec, p.salt, int64(r.offset)) {
				if frame, ok := frameOf(rec); ok && keyOf(frame.Hash) == r.key {
					f(frame)
					continue
				}
			}
			frame, err := s.readFrame(single, r) // which repairs what it can, and tells damage from other failures
			if err == errDamaged {
				return cmp.Or(s.markDamaged(r), err)
			} else if err != nil {
				return err
			}
			f(frame)
		}
		rows = rows[n:]
	}
	return nil
}
