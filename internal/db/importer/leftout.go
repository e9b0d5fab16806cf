package importer

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"tidewater/internal/db/blame"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

// A folder that came back from a disk image can't tell so at sea, and leaves out rows that its member has changed since.
// So it notes which it leaves out. If a sync then shows such a change, the row is read from the commit that first had it, and
// written beside that change: nothing tells which of the two is the later. See journal/bugs/restored-image-leaves-a-row-out.md.

// noteLeftOut takes a row that writes nothing. The caller holds mu.
func (p *plan) noteLeftOut(r *row) error {
	if !p.currency.unasked.Load() {
		return nil
	}
	return p.newLeftOut.Add(r.id(), binary.BigEndian.AppendUint64(nil, r.past.digest))
}

// withLeftOut stores a placeNote.LeftOut with more rows. The same rows again add nothing to it.
func (im *Importer) withLeftOut(ctx context.Context, tree chunk.Hash, rows *extsort.Set) (root chunk.Hash, err error) {
	if rows.Rows() == 0 {
		return tree, nil
	}
	it := rows.Read(nil, nil)
	defer it.Close()
	err = im.store.Steadily(func() error {
		ref, err := prolly.Edit(ctx, im.store, im.store, tree, valueSetter{settle.NewGroups(it)})
		root = ref.Hash
		return cmp.Or(it.Err(), err)
	})
	if _, lost := errors.AsType[*chunk.MissingError](err); lost && !tree.IsZero() { // the sync still names their imports
		return im.withLeftOut(ctx, chunk.Hash{}, rows)
	}
	return root, err
}

type valueSetter struct{ *settle.Groups }

func (s valueSetter) Apply([]byte) ([]byte, error) {
	_, values := s.Take()
	return values[0], nil
}

// writeLeftOut imports those of a tree's rows that a commit has changed which the note with a number didn't know of.
func (im *Importer) writeLeftOut(ctx context.Context, r *ledgerReader, tree chunk.Hash, number int) error {
	unasked, err := r.held(number)
	if err != nil || unasked == nil {
		return err
	}
	wanted := map[*heldCommit]map[string]bool{} // the ids, by the import that has their rows
	left := cursor{store: im.store, root: tree}
	err = left.each(ctx, prolly.Span{}, func(id, digest []byte) error {
		source, err := r.sourceOfMisjudged(ctx, id, fingerprint(digest).digest(), unasked)
		if source != nil {
			if wanted[source] == nil {
				wanted[source] = map[string]bool{}
			}
			wanted[source][string(id)] = true
		}
		return err
	})
	if errors.Is(err, errDamaged) { // the sync still names their imports
		err = nil
	}
	for source, ids := range wanted {
		if err == nil {
			err = im.importAgain(ctx, source, ids)
		}
	}
	return err
}

// sourceOfMisjudged returns the import that has a row, if the row was wrongly left out and its id has not been imported
// here since. Otherwise it returns nil.
func (r *ledgerReader) sourceOfMisjudged(ctx context.Context, id []byte, digest uint64, unasked *heldCommit) (*heldCommit, error) {
	h, err := r.history(ctx, id)
	isUnknown := func(e entry) bool { return e.number > unasked.number && !e.saw(unasked) }
	isLater := func(e entry) bool { return e.number == unasked.number || e.saw(unasked) }
	if err != nil || h.digest == digest || !slices.ContainsFunc(r.entries, isUnknown) || slices.ContainsFunc(r.entries, isLater) {
		return nil, err
	}
	for _, e := range slices.Backward(r.entries) {
		if e.Kind == history.Import && e.op.Whole() && e.print.digest() == digest {
			return e.heldCommit, nil
		}
	}
	return nil, nil
}

// importAgain writes some of an import's rows beside whatever their records have now.
func (im *Importer) importAgain(ctx context.Context, source *heldCommit, ids map[string]bool) error {
	lines, w := io.Pipe()
	done := make(chan struct{})
	go func() {
		defer close(done)
		commits := []history.Stretch{{Writer: source.Writer, From: source.First, To: source.Last}}
		w.CloseWithError(blame.EachEdit(fetch.AsBestEffort(ctx, nil), im.db, commits, func(_ history.Info, _ record.Dot, e record.Edit) (err error) {
			if ids[string(e.ID)] && e.Op.Whole() {
				_, err = w.Write(append(record.AppendJSON(nil, e.ID, e.Plain()), '\n'))
			}
			return err
		}))
	}()
	table := source.label.Table
	table.File = 0 // as the others of its rows are not gone
	_, err := im.Import(ctx, lines, Options{Message: "Rows that an import at sea left out", Table: table, Corrects: true, beside: true})
	lines.Close()
	<-done
	return err
}
