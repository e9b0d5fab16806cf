package chunk

// Size returns the stored bytes from which a chunk is read, going by the index: its own, and those of its bases.
func (s *Store) Size(h Hash) (size uint64, held bool) {
	err := s.shared(func() error {
		var scratch [maxDeltas + 1]row
		rows, err := s.chain(scratch[:0], keyOf(h))
		for _, r := range rows {
			size += uint64(r.size)
		}
		return err
	})
	return size, err == nil
}
