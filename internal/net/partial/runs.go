package partial

import (
	"slices"
	"strings"

	"tidewater/internal/store/chunk"
)

// The whole chunks of an upload that has broken off are in the receiver's store, where nothing names them. So the list of
// its runs is kept here, within the same bounds as a start.

const runsOwner = "runs."

// NoteRuns lists the runs of a member's upload that has broken off, in place of any earlier one. With none, it only forgets that.
func (s *Store) NoteRuns(member string, runs []chunk.Hash) {
	key := Key{Owner: runsOwner + member}
	var list []byte
	for _, h := range runs {
		list = append(list, h[:]...)
	}
	if len(list) == 0 {
		s.Drop(key)
	} else {
		s.Save(key, 0, list)
	}
}

// Runs returns those of all members.
func (s *Store) Runs() (runs []chunk.Hash) {
	var keys []Key
	s.locked(func() {
		s.collect()
		keys = slices.DeleteFunc(s.newestFirst(), func(k Key) bool { return !strings.HasPrefix(k.Owner, runsOwner) })
	})
	for _, key := range keys {
		for h := range slices.Chunk(s.Load(key), len(chunk.Hash{})) {
			if len(h) == len(chunk.Hash{}) {
				runs = append(runs, chunk.Hash(h))
			}
		}
	}
	return runs
}
