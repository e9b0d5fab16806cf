package publish

import (
	"cmp"
	"context"
	"slices"

	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// Each of these is followed by the id of a public atlas.
const (
	notePrefix     = "published/"          // its Note
	shortcutPrefix = "published-shortcut/" // which goes with that
)

// reading is raised by a build that publishes some record otherwise, so that its first run reads them all.
const reading = 4

// A Note is what a peer knows of its last publication to one public atlas. No publication depends on it.
type Note struct {
	Atlas  string `cbor:"-"`
	Source string `cbor:",omitempty"` // the root that was published
	Root   string `cbor:",omitempty"` // of the public atlas, after that
	Time   int64  `cbor:",omitempty"` // Unix milliseconds
	Stamp  Stamp  `cbor:",omitzero"`  // the last in the public log at that root

	// While these stay the same, a record is published as it was then, unless it or its occasion has changed.
	Reading   int    `cbor:",omitempty"`
	Signature []byte `cbor:",omitempty"` // of the rules
	Totals    Totals `cbor:",omitzero"`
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

// LastStamp returns that of a public atlas at a root, if this peer's note has it. To read a log takes as long as to read its commits.
func LastStamp(store *chunk.Store, atlas, root string) (Stamp, bool) {
	n, _, err := history.ReadMeta[Note](store, notePrefix+atlas)
	return n.Stamp, err == nil && n.Root == root && n.Reading == reading
}

func (r *run) note(ctx context.Context, last Stamp) error {
	var b chunk.Batch
	b.Set(notePrefix+r.To.Atlas, history.Marshal(Note{
		Source: r.result.Source, Root: r.result.Root, Time: r.db.Config().Now().UnixMilli(), Stamp: last,
		Reading: reading, Signature: r.Edition.Signature, Totals: r.result.Totals,
	}))
	if r.whole {
		b.Delete(shortcutPrefix + r.To.Atlas)
		if s := r.newShortcut(ctx); s != nil {
			b.Set(shortcutPrefix+r.To.Atlas, history.Marshal(s))
		}
	}
	return r.db.Persist(&b)
}
