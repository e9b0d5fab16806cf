package extsort

import (
	"bytes"
	"encoding/binary"
	"sort"
)

// Discard gives back the disk of rows below key, as far as the system allows.
// Reading them afterwards may fail with ErrDamaged, but never skips a row.
func (s *Set) Discard(key []byte) {
	sheets, _ := s.hold()
	defer releaseAll(s.space, sheets)
	for _, sh := range sheets {
		if sh.file == nil {
			continue
		}
		index := sh.file.index
		below := sort.Search(len(index), func(i int) bool { return bytes.Compare(index[i].last, key) >= 0 })
		// A group's first value may lie before the index block of the group before it, so that one is spared.
		if below >= 2 {
			punch(sh.file.File, int64(binary.LittleEndian.Uint64(index[below-2].extent)))
		}
	}
}
