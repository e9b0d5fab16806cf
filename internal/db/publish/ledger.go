package publish

import (
	"cmp"
	"slices"

	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// notePrefix and the id of a public atlas hold its Note.
const notePrefix = "published/"

// A Note is what a peer knows of its last publication to one public atlas.
type Note struct {
	Atlas  string `cbor:"-"`
	Source string `cbor:",omitempty"` // the root that was published
	Root   string `cbor:",omitempty"` // of the public atlas, after that
	Time   int64  `cbor:",omitempty"` // Unix milliseconds
}

// Notes lists a peer's publications, the latest first.
func Notes(store *chunk.Store) (notes []Note, err error) {
	err = history.ScanMeta(store, notePrefix, func(key string, n Note) error {
		if n.Atlas = key[len(notePrefix):]; n.Source != "" {
			notes = append(notes, n)
		}
		return nil
	})
	slices.SortFunc(notes, func(a, b Note) int { return cmp.Compare(b.Time, a.Time) })
	return notes, history.SkipUnreadable(err)
}
