package chunk

// Two copies of a folder that have each begun a pack give it the same number. If their files are then put together, the
// store goes on as the copy whose receipt it has, and the other's packs become strays.

import (
	"cmp"
	"maps"
	"slices"
)

// displaceRivals leaves one pack of each number. It runs before the packs are opened.
func (s *Store) displaceRivals() error {
	names, err := s.disk.List(s.dir)
	byID, mixed := map[uint32][]string{}, false
	for _, name := range slices.Sorted(slices.Values(names)) {
		if id, _, ok := parsePackName(name); ok {
			byID[id] = append(byID[id], s.disk.PathJoin(s.dir, name))
			mixed = mixed || len(byID[id]) > 1
		}
	}
	if err != nil || !mixed {
		return err
	}
	// The index may be of either copy, and its checkpoint vouches for only one pack.
	if err := cmp.Or(s.disk.RemoveAll(s.disk.PathJoin(s.dir, "index")), syncDir(s.disk, s.dir)); err != nil {
		return err
	}
	s.reportMixture()
	rc := loadReceipt(s.disk, s.dir)
	for _, id := range slices.Backward(slices.Sorted(maps.Keys(byID))) { // after a crash, two of one number are still there
		paths := byID[id]
		slices.SortStableFunc(paths, func(a, b string) int { return cmp.Compare(s.surplus(a, rc.sizes[id]), s.surplus(b, rc.sizes[id])) })
		if rc.ceiling == 0 || id <= rc.ceiling {
			paths = paths[1:]
		}
		for _, path := range paths {
			if err := s.displace(path); err != nil {
				return err
			}
		}
	}
	return nil
}

// surplus returns how much longer a file is than the receipt says. It is enormous if the file is shorter.
func (s *Store) surplus(path string, recorded uint64) uint64 {
	var size uint64
	if info, err := s.disk.Stat(path); err == nil {
		size = uint64(info.Size())
	}
	return size - recorded
}
