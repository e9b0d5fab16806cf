package importer

import (
	"context"
	"slices"

	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/db/view"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// An uncheckedNote lists the commits that [Importer.ContestRemovedFields] is still to look at.
type uncheckedNote struct {
	From []writerSeq // each writer's first
	// Roots are settled, and from before those commits were handed over, if that can be: the head's base, and then the
	// stations' root, as they may have collected that base. They only save work.
	Roots []chunk.Hash
}

func (n *uncheckedNote) add(w record.Writer, from uint64) {
	if i := slices.IndexFunc(n.From, func(f writerSeq) bool { return f.Writer == w }); i >= 0 {
		n.From[i].Seq = min(n.From[i].Seq, from)
	} else {
		n.From = append(n.From, writerSeq{Writer: w, Seq: from})
	}
}

func (n *uncheckedNote) has(d record.Dot) bool {
	return slices.ContainsFunc(n.From, func(f writerSeq) bool { return f.Writer == d.Writer && f.Seq <= d.Seq })
}

func (n *uncheckedNote) addPending(u view.Unsettled) {
	if len(n.Roots) == 0 {
		n.Roots = []chunk.Hash{u.Head.Bases[0]}
	}
	for _, p := range u.Pending {
		n.add(p.Writer, p.From)
	}
}

// noteAtUpgrade has b note the pending commits, and if the old log has flagged rows, the imports of those. A boat
// with an old log gets a note in any case, as it may correct an old row before its first sync.
func noteAtUpgrade(ctx context.Context, db *atlas.DB, b *chunk.Batch, oldLog chunk.Hash) {
	var n uncheckedNote
	u, _ := db.Views.Unsettled(ctx) // a damaged folder must open, and its sync notes what a repair has left
	n.addPending(u)
	if _, flagged, _ := db.Store().Meta(formerUncheckedKey); flagged {
		_ = prolly.Scan(ctx, db.Store(), history.Tree(oldLog), prolly.Spans{{}}, func(_, value []byte) error {
			if e := readOldEntry(value); e.flags&oldUnchecked != 0 {
				if n.add(e.since.Writer, max(e.since.Seq, 1)); e.writer != e.since.Writer {
					n.add(e.writer, 1)
				}
			}
			return nil
		})
	}
	if len(n.From) > 0 || !oldLog.IsZero() && !db.Config().Ashore {
		b.Set(uncheckedKey, history.Marshal(n))
	}
}

func hasOld(u view.Unsettled) bool {
	return slices.ContainsFunc(u.Pending, func(p history.Part) bool { return p.IsOld() })
}

// HasOldPending reports whether the head has commits that need [Importer.ContestRemovedFields] once they have settled.
func (im *Importer) HasOldPending(ctx context.Context) bool {
	defer im.db.Work()()
	u, _ := im.db.Views.Unsettled(core.Offline(ctx))
	return hasOld(u)
}

// NoteUnchecked comes before a port call. It notes the pending commits if any is old, or there is a note already.
// newest returns the stations' root, and is called only until it has succeeded for that note.
func (im *Importer) NoteUnchecked(ctx context.Context, newest func(context.Context) (chunk.Hash, error)) error {
	if im.db.Config().Signer == nil || im.db.Head().IsSettled() {
		return nil
	}
	defer im.db.Work()()
	n, noted, err := history.ReadMeta[uncheckedNote](im.store, uncheckedKey)
	if history.SkipUnreadable(err) != nil {
		return err
	}
	u, err := im.db.Views.Unsettled(core.Offline(ctx))
	if err != nil || !noted && !hasOld(u) {
		return err
	}
	if n.addPending(u); len(n.Roots) == 1 && !im.db.Config().Ashore {
		if root, err := newest(ctx); err == nil {
			n.Roots = append(n.Roots, root)
		}
	}
	var b chunk.Batch
	b.Set(uncheckedKey, history.Marshal(n))
	return im.store.Apply(&b) // the store keeps changes in order, so it is saved before the head moves
}
