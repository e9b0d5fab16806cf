package tidewater

import (
	"context"
	"errors"
	"fmt"
	"io"

	"tidewater/internal/base/op"
	"tidewater/internal/db/importer"
)

// Import implements DB. The only station of an atlas also settles the records,
// so that they are indexed; on any other peer they wait for a sync.
func (p *Peer) Import(ctx context.Context, records io.Reader, o ImportOptions) (ImportResult, error) {
	ctx = op.Begin(ctx)
	if err := p.core.AwaitHead(ctx); err != nil {
		return ImportResult{}, err
	}
	if o.Update || o.Parent != "" || len(o.Edited)+len(o.Untouched) > 0 {
		return p.importUpdate(ctx, records, o)
	}
	options := importer.Options{
		Message: o.Message, Table: o.NamedAfter.table(), IDPrefix: o.NamedAfter.IDPrefix,
		Replace: o.Replace, Corrects: o.Corrects, DryRun: o.DryRun,
	}
	if !p.core.IsStation() {
		options.Newest = p.core.NewestRoot
	}
	w, err := p.core.Importer.Import(askIf(ctx, o.Ask), records, options)
	if err != nil {
		return ImportResult{}, err
	}
	result := ImportResult{
		Root: w.Root.String(), Records: w.Lines, Unchecked: w.Unchecked, Removed: w.Removed, NotRemoved: w.NotRemoved,
		NotMended: w.NotMended, Dropped: listed(w.Dropped), Replaced: listed(w.Replaced), Gone: listed(w.Gone),
		ImportCounts: &ImportCounts{New: w.New, Changed: w.Changed, Unchanged: w.Unchanged, Contested: w.Contested},
		Unjudged: w.MayDouble.Notes("old_ids", "row", "will be there twice if another member imported this file with folder version 10 "+
			"or earlier, which made other ids; if so, revert this import"),
	}
	if !o.Replace && !o.Corrects {
		result.TakenAsCorrected = w.Replaced.Count
	}
	if o.DryRun {
		head, err := p.core.DB.Roots.Resolve(ctx, "")
		result.Root = head.Hash.String()
		return result, err
	}
	result.Breaches = p.core.Rules.BreachesOf(ctx, result.Root)
	return result, p.settleIfAlone(ctx, result.Root)
}

func listed(rows importer.RowList) *RowList {
	if rows.Count == 0 {
		return nil
	}
	return new(RowList(rows))
}

// settleIfAlone follows a command that may have written very many records, and returned root.
func (p *Peer) settleIfAlone(ctx context.Context, root string) error {
	if !p.core.IsOnlyStation() {
		p.core.NoteWrite()
		return nil
	}
	err := p.core.Settle(ctx)
	if errors.Is(err, op.ErrUnreachable) || err != nil && ctx.Err() != nil { // to pass that on would say that nothing was written
		p.core.Log.Warn("the records are saved, but not indexed yet; run sync", "error", err)
		p.core.NoteWrite()
	} else if err != nil {
		return fmt.Errorf("the records are saved as root %s, but not indexed; run sync: %w", root, err)
	}
	return nil
}
