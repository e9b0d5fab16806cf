package chunk

// The mark of a damaged chunk is only in the index, so a crash or a rebuild may lose it, and the scrub doesn't come
// by again for a day. So what a scrub finds is also listed in a file, until it is repaired. The list only has chunks read.

import "slices"

const (
	foundName = "damaged"
	maxFound  = 1 << 14 // the next scrub sees to any more
)

// keepFound adds keys to the list, marks again what has lost its mark, and drops what is sound or gone.
// It does what it can, as a full disk must still open. The caller holds the gate, or is the store's only user.
func (s *Store) keepFound(more []key) {
	path := s.disk.PathJoin(s.dir, foundName)
	listed, whole, err := readWhatIsThere(s.disk, path)
	if err != nil || !whole && len(more) == 0 {
		return
	}
	var keys []key
	for b := listed; len(b) >= len(key{}); b = b[len(key{}):] {
		keys = append(keys, key(b))
	}
	keys = append(keys, more...)
	slices.SortFunc(keys, key.compare)
	buf := borrow()
	defer buf.release()
	var left []byte
	for _, k := range slices.Compact(keys) {
		if len(left) == maxFound*len(k) {
			break
		}
		if e, err := s.index.get(k); err == nil && !e.damaged {
			if _, err := s.verify(buf, k); err == nil || err == errAbsent {
				continue
			}
		}
		left = append(left, k[:]...)
	}
	switch {
	case slices.Equal(left, listed):
	case len(left) == 0:
		_ = s.disk.Remove(path)
	case replaceFile(s.disk, path, left) == nil:
		_ = syncDir(s.disk, s.dir)
	}
}
