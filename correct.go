package tidewater

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"unicode/utf8"

	"tidewater/internal/base/op"
	"tidewater/internal/db/bulk"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
)

// A Selection is the records that a correction is for.
type Selection struct {
	Filter Filter `json:"filter"` // it must have a condition, and no list that is empty but not nil
	// Parent is the root to read and commit on, if not the head. Give that of a dry run to correct exactly what it saw.
	Parent  string `json:"parent,omitempty"`
	Message string `json:"message,omitempty"`
	DryRun  bool   `json:"dry_run,omitempty"` // count, give a sample, and write nothing
	Ask     bool   `json:"ask,omitempty"`     // as in CommitOptions
}

// An Update sets and removes the same fields in many records.
type Update struct {
	Selection
	Set   map[string]json.RawMessage `json:"set,omitempty"`
	Unset []string                   `json:"unset,omitempty"`
}

// CorrectionResult describes an update, or a deletion by filter.
type CorrectionResult struct {
	Root    string `json:"root"`    // the commit's, which is made even if nothing matches. A dry run gives the one that it read
	Records int64  `json:"records"` // that match
	Changed int64  `json:"changed"` // those of them that show otherwise afterwards
	// Conflicted counts the changes that are in conflict with a value which their record did not show. A record that
	// matches only by one side of a conflict stays until its delete is resolved.
	Conflicted int64 `json:"conflicted,omitempty"`
	// Sample has the first ten changes of a dry run.
	Sample []RecordChange `json:"sample,omitempty"`
	Stale  *Stale         `json:"stale,omitempty"`

	Unclassified bool       `json:"unclassified,omitempty"` // as in QueryResult
	Unjudged     []Unjudged `json:"unjudged,omitempty"`     // as in QueryResult
	Breaches     *Breaches  `json:"breaches,omitempty"`     // as in CommitResult
}

// A RecordChange is one record before and after. One that isn't there is null.
type RecordChange struct {
	ID     string          `json:"id"`
	Before json.RawMessage `json:"before"`
	After  json.RawMessage `json:"after"`
	// Unshown has, by field, up to ten values that are in conflict with that of Before.
	Unshown    map[string][]json.RawMessage `json:"unshown,omitempty"`
	Conflicted bool                         `json:"conflicted,omitempty"` // see CorrectionResult.Conflicted
}

// Update implements DB.
func (p *Peer) Update(ctx context.Context, u Update) (CorrectionResult, error) {
	fields, err := u.fields()
	if err != nil {
		return CorrectionResult{}, err
	}
	return p.correct(ctx, u.Selection, func(ctx context.Context, f index.Filter, o bulk.Options) (bulk.Result, error) {
		return bulk.Update(ctx, p.core.DB, f, fields, o)
	})
}

// Delete implements DB.
func (p *Peer) Delete(ctx context.Context, s Selection) (CorrectionResult, error) {
	return p.correct(ctx, s, func(ctx context.Context, f index.Filter, o bulk.Options) (bulk.Result, error) {
		return bulk.Delete(ctx, p.core.DB, f, o)
	})
}

// fields returns those of the patch that u makes of each record.
func (u Update) fields() ([]byte, error) {
	set := map[string]json.RawMessage{}
	for _, field := range u.Unset {
		if _, both := u.Set[field]; both {
			return nil, op.BadInput("the field %q is both set and removed; choose one", field)
		}
		set[field] = nil
	}
	maps.Copy(set, u.Set)
	if len(set) == 0 {
		return nil, op.BadInput("nothing to change; name a field to set or to remove")
	}
	for field := range set {
		if field == record.IDField || !utf8.ValidString(field) {
			return nil, op.BadInput("%q is no field that an update can change", field)
		}
	}
	var line bytes.Buffer
	if err := newEncoder(&line).Encode(map[string]any{"op": "patch", "id": "each", "set": set}); err != nil {
		return nil, op.BadInput("a value to set is not JSON: %w", err)
	}
	patch, err := new(record.Parser).Edit(bytes.TrimSpace(line.Bytes()))
	return patch.Fields, err
}

func (p *Peer) correct(ctx context.Context, s Selection,
	run func(context.Context, index.Filter, bulk.Options) (bulk.Result, error)) (CorrectionResult, error) {
	if s.Filter.IDFrom == "\x00" { // the least id, as an empty variable in a script gives
		s.Filter.IDFrom = ""
	}
	if conditions, _ := json.Marshal(s.Filter); string(conditions) == "{}" || string(conditions) == `{"aboard":true}` {
		return CorrectionResult{}, op.BadInput("no filter was given, and that would mean every record; say which are meant")
	}
	if name := emptyList(s.Filter); name != "" {
		return CorrectionResult{}, op.BadInput("the filter's list %s is empty, so nothing was changed; "+
			"leave it nil if it is to be no condition", name)
	}
	options := bulk.Options{Parent: s.Parent, Message: s.Message, DryRun: s.DryRun}
	ctx = p.forSearch(op.Begin(ctx), s.Filter)
	notes, err := p.checkFilterAt(ctx, s.Parent, s.Filter)
	if err != nil {
		return CorrectionResult{}, err
	}
	stale := p.stale(options.Parent)
	done, err := run(askIf(ctx, s.Ask), index.Filter(s.Filter), options)
	done.Unjudged = append(notes, done.Unjudged...)
	result, err := p.corrected(ctx, options, stale, done, err)
	return result, offerAboard(err, s.Filter)
}

// emptyList names a list of a filter that has come out empty. To take that for no condition would select more than was meant.
func emptyList(f Filter) string {
	for i, list := range [][]string{f.Species, f.Taxon, f.Dataset, f.Where} {
		if list != nil && len(list) == 0 {
			return []string{"Species", "Taxon", "Dataset", "Where"}[i]
		}
	}
	return ""
}

// importUpdate is Import with Update.
func (p *Peer) importUpdate(ctx context.Context, rows io.Reader, o ImportOptions) (ImportResult, error) {
	if !o.Update && o.Parent == "" {
		return ImportResult{}, op.BadInput("--edited and --untouched go only with --update")
	} else if !o.Update {
		return ImportResult{}, op.BadInput("--root goes only with --update, as any other import is made on the head")
	} else if o.Replace {
		return ImportResult{}, op.BadInput("--update keeps a record's other fields and --replace removes them; choose one")
	}
	options := bulk.Options{Parent: o.Parent, Message: o.Message, DryRun: o.DryRun}
	stale := p.stale(o.Parent)
	done, err := bulk.UpdateRows(ctx, p.core.DB, rows, bulk.SheetOptions{
		Options: options, Untyped: o.Untyped, Edited: o.Edited, Untouched: o.Untouched,
		OfflineIfAtSea: func(ctx context.Context) context.Context { return p.core.OfflineIfAtSea(ctx, "") },
	})
	if errors.Is(err, bulk.ErrExportUnread) { // which says more than Explain would
		return ImportResult{}, err
	}
	r, err := p.corrected(ctx, options, stale, done.Result, err)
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

// corrected follows a correction that has ended with err. stale is of the head at its start.
func (p *Peer) corrected(ctx context.Context, o bulk.Options, stale *Stale, done bulk.Result, err error) (CorrectionResult, error) {
	if o.Parent == "" {
		err = p.core.ExplainAtHead(ctx, err)
	}
	if err != nil {
		return CorrectionResult{}, p.core.Explain(ctx, err)
	}
	result := CorrectionResult{Root: done.Root.String(), Records: done.Records, Changed: done.Changed, Stale: stale}
	result.Conflicted, result.Unclassified, result.Unjudged = done.Conflicted, done.Unclassified, done.Unjudged
	for _, c := range done.Sample {
		result.Sample = append(result.Sample, RecordChange{c.ID, c.Before, c.After, c.Unshown, c.Conflicted})
	}
	if o.DryRun {
		return result, nil
	}
	result.Breaches = p.core.Rules.BreachesOf(ctx, result.Root)
	return result, p.settleIfAlone(ctx, result.Root)
}
