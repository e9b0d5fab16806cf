package fetch

import (
	"context"

	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// Add adds another extent to e.
func (e *Extent) Add(o Extent) {
	e.Entries, e.Segments, e.Bytes = e.Entries+o.Entries, e.Segments+o.Segments, e.Bytes+o.Bytes
}

// Weigh returns the entries and the stored bytes of the selected nodes, apart from those of the subtrees of which the
// store lacks any. It reads no leaves.
func Weigh(ctx context.Context, store *chunk.Store, from []prolly.Subtree, sel prolly.Selector) (all Extent, lacked []prolly.Subtree, err error) {
	for _, subtree := range from {
		var e Extent
		v := survey{store: store, sel: sel}
		v.lacked = func(prolly.Subtree) { v.enough = true }
		v.inner = func(s prolly.Subtree) {
			size, held := store.Size(s.Hash)
			e.Bytes, v.enough = e.Bytes+size, !held
		}
		v.leaf = func(s prolly.Subtree) { v.inner(s); e.Entries += s.Count }
		if err := v.walk(ctx, []prolly.Subtree{subtree}); err != nil {
			return all, nil, err
		} else if v.enough {
			lacked = append(lacked, subtree)
		} else {
			all.Add(e)
		}
	}
	return all, lacked, nil
}
