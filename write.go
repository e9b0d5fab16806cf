package tidewater

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"unicode/utf8"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/bulk"
	"tidewater/internal/db/core"
	"tidewater/internal/db/importer"
	"tidewater/internal/db/rescue"
	"tidewater/internal/db/revert"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/splits"
)

// This file makes commits of edits, corrections and reverts.

// CommitOptions are the optional parts of a commit.
type CommitOptions struct {
	Parent  string `json:"parent,omitempty"`
	Message string `json:"message,omitempty"`
	// Ask refuses, with ErrUnconfirmed, to delete or replace ten or more records that other members have written to.
	// It is off as a script has nobody to ask. Turn it on where a person can confirm. The gain was not measured, and there is no journal
	// entry.
	Ask bool `json:"ask,omitempty"`
	// Add says that the edits are one put, of a record that is new. An id that is known to be taken is refused. If it is
	// taken by a record out of reach, the differences become conflicts, and unlike a put's the commit can be reverted at sea.
	// It is off as a put is meant to replace. Turn it on where a person enters a record. See journal/import-ledger.md.
	Add bool `json:"add,omitempty"`
}

// CommitResult names a saved commit.
type CommitResult struct {
	Root  string `json:"root"`
	Edits int64  `json:"edits"`
	// Skipped counts the commits of a rescue that the head had already, as originals or from an earlier rescue.
	Skipped int64 `json:"skipped,omitempty"`
	// UndoneBy has the roots of the reverts that keep some of a rescue's commits undone. To bring those back, revert each in turn.
	UndoneBy []string `json:"undone_by,omitempty"`
	// UndoneUnknown says that there may be such reverts, as later commits were out of reach.
	UndoneUnknown bool `json:"undone_unknown,omitempty"`
	// Breaches is set if the edits break the atlas's rules. They are saved all the same.
	Breaches *Breaches `json:"breaches,omitempty"`
	// Unjudged says so if Ask could not count the records that are not aboard, as no station is in reach.
	Unjudged []Unjudged `json:"unjudged,omitempty"`
}

// An UnconfirmedError is an ErrUnconfirmed. If it has a Parent, give that with the write that was agreed to, which then
// takes only the records that were counted.
type UnconfirmedError = atlas.UnconfirmedError

// Commit implements DB.
func (p *Peer) Commit(ctx context.Context, edits io.Reader, o CommitOptions) (CommitResult, error) {
	ctx = p.core.WithReach(ctx)
	if o.Parent == "" { // a put reads nothing, but it conflicts with what the head lacks
		p.core.EndIdling(ctx)
	}
	var w rescue.Result
	var err error
	before := p.core.DB.Head()
	switch {
	case o.Add && o.Parent != "":
		err = op.BadInput("a record is added on the head, so give no parent")
	case o.Add:
		w.Edits = 1
		w.Root, err = importer.Add(ctx, p.core.DB, edits, o.Message)
	default:
		w, err = rescue.Commit(ctx, p.core.DB, edits, p.rescueOptions(o))
	}
	if err != nil && o.Parent == "" {
		return CommitResult{}, p.core.ExplainAtHead(ctx, err)
	} else if err != nil {
		return CommitResult{}, err
	}
	if (o.Parent != "" || w.Replayed) && !slices.Equal(before.Bases, p.core.DB.Head().Bases) {
		p.core.NoteKeptCredits(ctx) // the kept areas have moved to the commit's root
	}
	result := CommitResult{Root: w.Root.String(), Edits: w.Edits, Skipped: w.Skipped, UndoneBy: w.Undone.By, UndoneUnknown: w.Undone.Unknown}
	result.Unjudged = noteUnasked(ctx)
	if w.Replayed {
		result.Breaches = p.core.Rules.BreachesSince(ctx, before, result.Root)
	} else {
		result.Breaches = p.core.Rules.BreachesOf(ctx, result.Root)
	}
	p.core.NoteWrite()
	return result, nil
}

// noteUnasked is for a write whose only check that may need a station is the one that Ask turns on.
func noteUnasked(ctx context.Context) []Unjudged {
	if !core.FoundAtSea(ctx) {
		return nil
	}
	return []Unjudged{{Kind: "unchecked", Message: "No station is in reach, so any records of other members that are not aboard " +
		"were deleted or replaced without asking. If that was not meant, revert this."}}
}

func (p *Peer) rescueOptions(o CommitOptions) rescue.Options {
	options := rescue.Options{Parent: o.Parent, Message: o.Message, Ask: o.Ask, Revoked: p.revokedMembers}
	if p.core.WorkingStation() == nil && !p.core.IsOnlyStation() {
		options.Newest = p.core.NewestRoot
	}
	return options
}

// revokedMembers goes by the list of members, as the roster may name only their tokens. No rescue fails for lack of that.
func (p *Peer) revokedMembers(ctx context.Context) map[[32]byte]bool {
	calls, _ := p.core.Directory.Known()
	more, _ := p.core.Members(op.Afresh(ctx))
	calls = append(calls, more...)
	roster, revoked := p.core.Rosters.Roster(), map[[32]byte]bool{}
	for _, c := range calls {
		revoked[c.Member.ID] = roster.Revoked(c.Member)
	}
	return revoked
}

// newEncoder writes JSON that leaves values as they went in.
func newEncoder(w io.Writer) *json.Encoder {
	e := json.NewEncoder(w)
	e.SetEscapeHTML(false)
	return e
}

// Merge implements DB.
func (p *Peer) Merge(ctx context.Context, roots []string) (string, error) {
	ctx = op.Begin(ctx)
	if len(roots) == 0 {
		return "", op.BadInput("name at least one root to merge")
	} else if err := p.core.DB.RefuseIfRetired(); err != nil {
		return "", err
	}
	versions := make([]history.Version, len(roots))
	for i, root := range roots {
		var err error
		if versions[i], err = p.core.DB.Roots.ResolveToMerge(ctx, root); err != nil {
			return "", err
		}
	}
	root, err := p.core.DB.Roots.Merge(ctx, versions...)
	if err == nil {
		err = p.core.NoteMerge(ctx, root.Hash)
	}
	if err != nil {
		return "", err
	}
	return root.Hash.String(), nil
}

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
	options := bulk.Options{Parent: s.Parent, Message: s.Message, DryRun: s.DryRun, Ask: s.Ask}
	return searching(ctx, p, s.Filter, nil, func(ctx context.Context, _ io.Writer) (CorrectionResult, error) {
		notes, err := p.checkFilterAt(ctx, s.Parent, s.Filter)
		if err != nil {
			return CorrectionResult{}, err
		}
		stale := p.stale(options.Parent)
		done, err := run(ctx, index.Filter(s.Filter), options)
		done.Unjudged = append(notes, done.Unjudged...)
		return p.corrected(ctx, options, stale, done, err)
	})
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

// RevertOptions say what to undo.
// The switches that the command line has too are explained at their flags, in cmd/tidewater/revert.go.
type RevertOptions struct {
	Root string `json:"root"` // that the commit, import or revert returned
	// Author, a member's name or id, and Since, a root, take its place together: all that member's commits which the head has
	// and Since lacks are undone, or none is.
	Author  string `json:"author,omitempty"`
	Since   string `json:"since,omitempty"`
	Message string `json:"message,omitempty"`
	Ask     bool   `json:"ask,omitempty"` // as in CommitOptions
	// Anyway takes a root that another command may have returned too: that of a commit which an older version made,
	// or the settled root of another station's import.
	Anyway bool `json:"anyway,omitempty"`
	// DryRun writes nothing. The result has a Preview, and no Root.
	DryRun bool `json:"dry_run,omitempty"`
	// Previewed, unless it is nil, is a dry run's Preview. The revert is refused with ErrBadInput if that is no longer true.
	Previewed *RevertPreview `json:"previewed,omitempty"`
}

// A RevertPreview counts the records that a revert would change, remove and restore, as a diff does.
type RevertPreview = revert.Preview

// RevertResult describes the commit that undoes another. Edits counts the records that it changed, and may be 0.
type RevertResult struct {
	CommitResult
	Commits        int         `json:"commits,omitempty"` // that were undone, if they were given by their author
	LeftAlone      []LeftAlone `json:"left_alone"`
	LeftAloneCount int64       `json:"left_alone_count"`
	// OutOfReach is how many of those are rows that were added at sea and edited since. If the shore has records with their
	// ids, the same revert in port undoes more of them.
	OutOfReach int64 `json:"out_of_reach,omitempty"`
	// Ended is always 0, as a revert brings back the conflicts that a commit had ended.
	Ended int `json:"ended,omitempty"`
	// Preview comes with a dry run.
	Preview *RevertPreview `json:"preview,omitempty"`
	// Unjudged tells of the events that it has brought records back to, and whose records now give them different parents.
	// It also counts an earlier version's rows that were undone at sea.
	Unjudged []Unjudged `json:"unjudged,omitempty"`
}

// LeftAlone is the fields of a record that were not reverted, as they or the whole record have been written since.
type LeftAlone struct {
	ID string `json:"id"`
	// Fields has "_deleted" if the record has been deleted or brought back, and starts with "_out_of_reach" if it is that.
	// "_undone" follows the latter if the row was taken back before. OutOfReach doesn't count such a record.
	// It has "_crowded" if the record's values and conflicts are too large to bring back.
	// It has "_carried" if the target is a rescue that has a current member's edit of the record, and then "_rescued"
	// if the rescued member's edits of it stand too.
	Fields []string `json:"fields"`
}

// Revert implements DB.
func (p *Peer) Revert(ctx context.Context, o RevertOptions) (RevertResult, error) {
	ctx = op.Begin(ctx)
	if byAuthor := o.Author != "" && o.Since != ""; byAuthor == (o.Root != "") || !byAuthor && o.Author+o.Since != "" {
		return RevertResult{}, op.BadInput("name the root of the commit or import to undo, or else both an author and the root since which to undo its commits")
	}
	if err := p.core.AwaitHead(ctx); err != nil {
		return RevertResult{}, err
	}
	if ctx = p.core.OfflineIfAtSea(ctx, o.Root); o.Author != "" {
		return p.revertAll(ctx, o)
	}
	options := revert.Options{Message: o.Message, Ask: o.Ask, Anyway: o.Anyway, DryRun: o.DryRun, Previewed: o.Previewed}
	if op.Timeout(ctx) > 0 && !p.core.IsStation() { // to find out takes the whole timeout, so it waits until it must know
		options.Probe = func(reading context.Context) context.Context {
			ctx = p.core.OfflineIfAtSea(reading, "")
			return ctx
		}
	}
	var done revert.Result
	root, err := p.core.DB.Roots.Resolve(ctx, o.Root)
	if err == nil {
		done, err = revert.Run(ctx, p.core.DB, root, options)
	}
	if errors.Is(err, core.ErrCollected) {
		if base, ok := p.core.DB.Roots.BaseFromCommits(ctx, root); ok {
			options.Base = &base
			done, err = revert.Run(ctx, p.core.DB, root, options)
		}
	}
	if err != nil {
		return RevertResult{}, p.core.ExplainAtHead(ctx, explainRevert(err, o.Root, core.IsOffline(ctx)))
	}
	return p.reverted(ctx, done), nil
}

func (p *Peer) revertAll(ctx context.Context, o RevertOptions) (RevertResult, error) {
	var done revert.Result
	commits, err := p.selectCommits(ctx, p.core.DB.Head(), LogQuery{Author: o.Author, Since: o.Since})
	if err == nil && len(commits) == 0 {
		return RevertResult{}, op.BadInput("this peer's head has no commit of %q that %s lacks, so nothing was undone; sync first, or give an earlier root", o.Author, o.Since)
	} else if err == nil {
		text := cmp.Or(o.Message, fmt.Sprintf("Undo the commits of %s since %s", o.Author, o.Since))
		done, err = revert.RunAll(ctx, p.core.DB, commits, revert.Options{Message: text, Ask: o.Ask, DryRun: o.DryRun, Previewed: o.Previewed})
	}
	if core.IsOffline(ctx) && (errors.Is(err, ErrUnreachable) || errors.Is(err, ErrPartial)) {
		return RevertResult{}, op.Unreachable("no station is in reach, and those commits and their records are not all aboard, so nothing was undone; " +
			"give the same command in port")
	} else if err != nil {
		return RevertResult{}, p.core.ExplainAtHead(ctx, explainRevert(err, "those commits", false))
	}
	result := p.reverted(ctx, done)
	result.Commits = len(commits)
	return result, nil
}

func (p *Peer) reverted(ctx context.Context, done revert.Result) RevertResult {
	result := RevertResult{
		CommitResult: CommitResult{Root: done.Root.String(), Edits: done.Records},
		LeftAlone:    []LeftAlone{}, LeftAloneCount: done.LeftCount, OutOfReach: done.OutOfReach,
	}
	for _, left := range done.Left {
		result.LeftAlone = append(result.LeftAlone, LeftAlone(left))
	}
	if done.Root.IsZero() { // a dry run
		result.Root, result.Preview = "", &done.Preview
		return result
	}
	p.core.NoteWrite()
	result.Breaches = p.core.Rules.BreachesSince(ctx, done.Parent, result.Root)
	if named, err := p.core.DB.Roots.Resolve(ctx, result.Root); err == nil { // it is saved, so nothing may fail it now
		counting := op.Within(fetch.ForTrees(p.core.WithReach(ctx)), atlas.LookupTimeout)
		_, _ = p.core.DB.Views.CompleteCensus(counting, searchOf(named.Version, Filter{}), done.Regained) // a search counts again
		result.Unjudged = splits.Notes(done.Regained.Splits())
	}
	result.Unjudged = append(result.Unjudged, done.OldRows.Notes("old_rows", "row", "of an earlier version's import may have lain over "+
		"other records, which are out of reach and may change too; after the next sync, `tidewater history ID` shows any")...)
	return result
}

func explainRevert(err error, root string, atSea bool) error {
	switch {
	case errors.Is(err, ErrUnreachable) && atSea:
		return op.Unreachable("no station is in reach, and what the atlas held before %s is not all aboard, so nothing was undone; "+
			"unless it was undone before, revert it in port, or delete or correct its records, which pending lists", root)
	case errors.Is(err, core.ErrCollected):
		return fmt.Errorf("what the atlas held before %s %w after the retention period, so nothing was undone; "+
			"history still shows each record's earlier values", root, core.ErrCollected)
	}
	return err
}
