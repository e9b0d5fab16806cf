package tidewater

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/db/revert"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/splits"
)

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
}

// RevertResult describes the commit that undoes another. Edits counts the records that it changed, and may be 0.
type RevertResult struct {
	CommitResult
	Commits        int         `json:"commits,omitempty"` // that were undone, if they were given by their author
	LeftAlone      []LeftAlone `json:"left_alone"`
	LeftAloneCount int64       `json:"left_alone_count"`
	// OutOfReach is how many of those were left because no station is in reach. The same revert in port undoes them.
	OutOfReach int64 `json:"out_of_reach,omitempty"`
	// Ended is always 0, as a revert brings back the conflicts that a commit had ended.
	Ended int `json:"ended,omitempty"`
	// Unjudged tells of the events that it has brought records back to, and whose records now give them different parents.
	Unjudged []Unjudged `json:"unjudged,omitempty"`
}

// LeftAlone is the fields of a record that were not reverted, as they or the whole record have been written since.
type LeftAlone struct {
	ID string `json:"id"`
	// Fields has "_deleted" if the record has been deleted or brought back, and only "_out_of_reach" if it is that.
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
	options := revert.Options{Message: o.Message, Ask: o.Ask, Anyway: o.Anyway}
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
		done, err = revert.RunAll(ctx, p.core.DB, commits, revert.Options{Message: text, Ask: o.Ask})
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
	p.core.NoteWrite()
	result := RevertResult{
		CommitResult: CommitResult{Root: done.Root.String(), Edits: done.Records, Breaches: p.core.Rules.BreachesOf(ctx, done.Root.String())},
		LeftAlone:    []LeftAlone{}, LeftAloneCount: done.LeftCount, OutOfReach: done.OutOfReach,
	}
	for _, left := range done.Left {
		result.LeftAlone = append(result.LeftAlone, LeftAlone(left))
	}
	if named, err := p.core.DB.Roots.Resolve(ctx, result.Root); err == nil { // it is saved, so nothing may fail it now
		check := p.searchCheck(ctx, named.Version, Filter{}, nil)
		result.Unjudged = splits.Notes(p.core.DB.Views.SplitsOf(fetch.ForTrees(ctx), check, done.Regained))
	}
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
