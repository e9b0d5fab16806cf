package gc

import (
	"cmp"
	"context"
	"slices"

	"github.com/zeebo/xxh3"

	"tidewater/internal/db/atlas"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// A full disk can't spare all that an unreadable chunk may lead to. But a node's parent says which keys lie under it,
// and each leaf says which it has.

// unseen is what a marking may have missed.
type unseen struct {
	spans []prolly.Span // of the wanted nodes that could not be read

	// An unreadable leaf may have told where the records under pending edits lie.
	edited []uint64 // hashes of their ids, in order
	read   bool
	err    error
}

// mayHave reports whether a chunk may be wanted. Whatever is no leaf takes little room, and is spared.
func (u *unseen) mayHave(ctx context.Context, db *atlas.DB, c chunk.Chunk) bool {
	if !u.read {
		u.read, u.err = true, u.readEdited(ctx, db)
	}
	n, err := prolly.Decode(c)
	if cmp.Or(err, u.err) != nil || n.Kind() != prolly.Leaf {
		return true
	}
	for i := range n.Len() {
		if _, edited := slices.BinarySearch(u.edited, xxh3.Hash(index.ID(n.Key(i)))); edited || index.TaxaSpan.Contains(n.Key(i)) {
			return true
		}
	}
	return slices.ContainsFunc(u.spans, func(s prolly.Span) bool { return s.Contains(n.Key(0)) && s.Contains(n.Key(n.Len()-1)) })
}

func (u *unseen) readEdited(ctx context.Context, db *atlas.DB) error {
	aboard, err := db.Views.Unsettled(ctx)
	for i := 0; i < len(aboard.Pending) && err == nil; i++ {
		_, err = aboard.ReadRun(ctx, aboard.Pending[i].Info, func(_ record.Dot, e record.Edit) error {
			u.edited = append(u.edited, xxh3.Hash(e.ID))
			return nil
		})
	}
	slices.Sort(u.edited)
	return err
}
