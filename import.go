package tidewater

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"tidewater/internal/base/op"
	"tidewater/internal/db/bulk"
	"tidewater/internal/db/classification"
	"tidewater/internal/db/importer"
)

// This file makes commits of whole tables.

// ImportOptions are the optional parts of an import.
// The switches that the command line has too are explained at their flags, in cmd/tidewater/import.go.
type ImportOptions struct {
	Message string `json:"message,omitempty"`
	// Replace makes every record exactly as it is given, whoever wrote what it holds.
	Replace bool `json:"replace,omitempty"`
	// DryRun returns the counts or the refusal that an import would, and writes nothing.
	DryRun bool `json:"dry_run,omitempty"`
	Ask    bool `json:"ask,omitempty"` // as in CommitOptions
	// Previewed, unless it is nil, has a dry run's counts, each with its Unchecked added. The import is refused with
	// ErrBadInput if any would now be greater. An update has Parent for that.
	Previewed *ImportCounts `json:"previewed,omitempty"`
	// NamedAfter tells apart the tables whose made ids start alike, and the data sets that use the same ids.
	NamedAfter FileName `json:"named_after,omitzero"`
	// Corrects says that the records are corrections, whichever table or data set had their ids before.
	Corrects bool `json:"corrects,omitempty"`
	// Update sets only the fields that each line has, in the record with its id, which must exist. It makes an ordinary
	// commit of the values that differ, as DB.Update does. A line whose first member is "_root" is compared with that
	// root, so that only what was changed since its export is written. The rest go only with Update.
	Update bool   `json:"update,omitempty"`
	Parent string `json:"parent,omitempty"` // as in Selection; the lines are then taken to have seen its values
	// Untyped says that the values were a table's cells, so that "5" stands for the number where the record has one.
	Untyped bool `json:"untyped,omitempty"`
	// Edited and Untouched settle the columns whose cells a program or a person may have changed, as a refusal names them.
	// Such cells are written in the first, and not in the second. Each lists fields as a line of CSV does.
	// In a column that is in both, only the edited cells are written, though a program may have changed those too.
	Edited    string `json:"edited,omitempty"`
	Untouched string `json:"untouched,omitempty"`
}

// A FileName is the version, sheet and data set of a table. Without Replace or Corrects, an import is refused if
// it would replace a record of another data set, or if a line with MadePrefix would replace one from another table.
type FileName struct {
	// Version and Sheet are what made ids leave out of the file's name. A version may be a voyage's number.
	Version string `json:"version,omitempty"`
	Sheet   string `json:"sheet,omitempty"`
	// Dataset is the archive's own name for the data set, or the one that the user gave.
	Dataset string `json:"dataset,omitempty"`
	// Title is the archive's own title. It counts for less than that name, as two data sets may share one.
	Title string `json:"title,omitempty"`
	// File is the file's name, without its version and extension. Under another name, less passes for a correction.
	// An update replaces what an earlier one of the same export has written only if both have this name.
	File string `json:"file,omitempty"`
	// IDPrefix starts all of its ids, and so tells it from other tables of that name.
	IDPrefix string `json:"id_prefix,omitempty"`
}

func (f FileName) table() importer.Table {
	return importer.Table{Version: f.Version, Sheet: f.Sheet, Dataset: f.Dataset, Title: f.Title, File: importer.FileHash(f.File)}
}

// A line to import may start with these, in this order. The first takes the place of its opening brace, and the
// others lose theirs.
const (
	// RepeatPrefix says that an id such as "a#2" only numbers the rows that share the id "a". Each of those rows then
	// keeps the id that it had in this member's last import, wherever it now stands.
	RepeatPrefix = importer.RepeatPrefix
	// MadePrefix says that the line's id was made.
	MadePrefix = importer.MadePrefix
	// WasPrefix, an object and a comma give the fields that an older build read otherwise from the same row, with null
	// for one that it didn't have. A row that it imported so counts as unchanged.
	WasPrefix = importer.WasPrefix
)

// ImportResult describes a finished import.
type ImportResult struct {
	Root    string `json:"root"`
	Records int64  `json:"records"` // read
	// ImportCounts has all but the unchecked records. It is never nil.
	*ImportCounts
	Unchecked int64 `json:"unchecked,omitempty"` // written although what was there could not be reached
	Removed   int64 `json:"removed,omitempty"`   // records of repeated rows, of which there are now fewer copies, and of mended ones
	// NotRemoved counts such records that were out of reach. The next import of the file with a station in reach removes them.
	NotRemoved int64 `json:"not_removed,omitempty"`
	// NotMended counts the unchanged rows that keep an earlier build's reading, as their records have been edited or are
	// out of reach. Corrects writes them too.
	NotMended int64 `json:"not_mended,omitempty"`
	// Preview comes with the dry run of an update.
	Preview *CorrectionResult `json:"preview,omitempty"`
	// Unjudged counts the records in which an update with no root has kept both values, as their past was out of reach.
	Unjudged []Unjudged `json:"unjudged,omitempty"`
	// Unwritten comes with an update that has left such cells.
	Unwritten *Unwritten `json:"unwritten,omitempty"`
	// Numbered has the ids that several lines share. The later ones have become "a#2", "a#3" and so on.
	Numbered *RowList `json:"numbered,omitempty"`
	// Replaced has the rows that take the place of other ones which this member has imported.
	Replaced *RowList `json:"replaced,omitempty"`
	// TakenAsCorrected counts those, unless an option asked for it. If the input is another table, revert it, and give
	// it other ids.
	TakenAsCorrected int64 `json:"taken_as_corrected,omitempty"`
	// Gone has the rows of this member's earlier imports of the table that the input lacks. Their records stay.
	Gone     *RowList  `json:"gone,omitempty"`
	Breaches *Breaches `json:"breaches,omitempty"` // as in CommitResult
}

// A RowList counts the rows of an import that met one fate.
type RowList struct {
	Count int64    `json:"count"`
	IDs   []string `json:"ids"` // the first 500
	// AtMost says that some were out of reach, and are counted although they may have been deleted.
	AtMost bool `json:"at_most,omitempty"`
}

// Unwritten lists the cells of an update that differ from their records, and were not taken for changes.
type Unwritten struct {
	Cells []UnwrittenCells `json:"cells"`
}

// UnwrittenCells counts the cells of one column that were not written for one reason, and shows the first.
type UnwrittenCells struct {
	Field  string `json:"field"`
	Reason string `json:"reason"`
	Count  int64  `json:"count"`
	ID     string `json:"id"`
	Cell   string `json:"cell"`  // the start of its text
	Value  string `json:"value"` // and of the record's
}

// ImportCounts say what an import did with its records.
type ImportCounts struct {
	New       int64 `json:"new"`
	Changed   int64 `json:"changed"`
	Unchanged int64 `json:"unchanged"` // shown already, or as this peer last imported them
	Contested int64 `json:"contested"` // changed where another member has written, or this one has edited: any differences are conflicts
}

// admit refuses an import that has more records of some kind.
func (c ImportCounts) admit(r importer.Result) error {
	if r.New > c.New || r.Changed > c.Changed || r.Unchanged > c.Unchanged || r.Contested > c.Contested {
		return op.BadInput("the records have changed since the preview, so nothing was imported; preview the file again")
	}
	return nil
}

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
		Replace: o.Replace, Corrects: o.Corrects, DryRun: o.DryRun, Ask: o.Ask, Founded: p.core.Rosters.Roster().Founded(),
	}
	if o.Previewed != nil {
		options.Check = o.Previewed.admit
	}
	if !p.core.IsStation() {
		options.Newest = p.core.NewestRoot
	}
	ctx = p.core.WithReach(ctx)
	w, err := p.core.Importer.Import(ctx, records, options)
	if err != nil {
		return ImportResult{}, err
	}
	result := ImportResult{
		Root: w.Root.String(), Records: w.Lines, Unchecked: w.Unchecked, Removed: w.Removed, NotRemoved: w.NotRemoved,
		NotMended: w.NotMended, Numbered: listed(w.Numbered), Replaced: listed(w.Replaced), Gone: listed(w.Gone),
		ImportCounts: &ImportCounts{New: w.New, Changed: w.Changed, Unchanged: w.Unchanged, Contested: w.Contested},
		Unjudged: w.MayDouble.Notes("old_ids", "row", "will be there twice if another member imported this file with folder version 10 "+
			"or earlier, which made other ids; if so, revert this import"),
	}
	if result.Unjudged = append(result.Unjudged, noteUnasked(ctx)...); !o.Replace && !o.Corrects {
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

// importUpdate is Import with Update.
func (p *Peer) importUpdate(ctx context.Context, rows io.Reader, o ImportOptions) (ImportResult, error) {
	if !o.Update && o.Parent == "" {
		return ImportResult{}, op.BadInput("--edited and --untouched go only with --update")
	} else if !o.Update {
		return ImportResult{}, op.BadInput("--root goes only with --update, as any other import is made on the head")
	} else if o.Replace {
		return ImportResult{}, op.BadInput("--update keeps a record's other fields and --replace removes them; choose one")
	} else if o.Previewed != nil {
		return ImportResult{}, op.BadInput("an update is held to its preview by its parent, and takes no previewed counts")
	}
	options := bulk.Options{Parent: o.Parent, Message: o.Message, DryRun: o.DryRun}
	stale := p.stale(o.Parent)
	done, err := bulk.UpdateRows(ctx, p.core.DB, rows, bulk.SheetOptions{
		Options: options, File: o.NamedAfter.File, Corrects: o.Corrects, Untyped: o.Untyped, Edited: o.Edited, Untouched: o.Untouched,
		OfflineIfAtSea: func(ctx context.Context) context.Context { return p.core.OfflineIfAtSea(ctx, "") },
	})
	if errors.Is(err, bulk.ErrExportUnread) { // which says more than Explain would
		return ImportResult{}, err
	}
	r, err := p.corrected(ctx, options, stale, done.Result, err)
	if done.Root.IsZero() {
		r.Root = ""
	}
	result := ImportResult{Root: r.Root, Records: r.Records, Unjudged: r.Unjudged, Breaches: r.Breaches}
	result.ImportCounts = &ImportCounts{Changed: r.Changed, Unchanged: r.Records - r.Changed, Contested: done.Contested}
	for _, u := range done.Unwritten {
		result.Unwritten = cmp.Or(result.Unwritten, new(Unwritten))
		result.Unwritten.Cells = append(result.Unwritten.Cells, UnwrittenCells(u))
	}
	if o.DryRun {
		result.Preview = &r
	}
	return result, err
}

// TaxaOptions are the optional parts of an import of taxa.
type TaxaOptions struct {
	Message string `json:"message,omitempty"`
}

// TaxaResult describes an imported classification.
type TaxaResult struct {
	Root    string `json:"root"`
	Taxa    int64  `json:"taxa"`    // read
	Changed int64  `json:"changed"` // names that are new, gone or changed
}

// ImportTaxa implements DB.
func (p *Peer) ImportTaxa(ctx context.Context, taxa io.Reader, o TaxaOptions) (TaxaResult, error) {
	ctx = op.Begin(ctx)
	if err := p.core.AwaitHead(ctx); err != nil {
		return TaxaResult{}, err
	}
	w, err := classification.Import(ctx, p.core.DB, taxa, o.Message)
	if err != nil {
		return TaxaResult{}, err
	}
	result := TaxaResult{Root: w.Root.String(), Taxa: w.Taxa, Changed: w.Changed}
	return result, p.settleIfAlone(ctx, result.Root)
}
