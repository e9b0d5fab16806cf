package tidewater

import (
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
	Root    string `json:"root"` // that the commit, import or revert returned
	Message string `json:"message,omitempty"`
	Ask     bool   `json:"ask,omitempty"` // as in CommitOptions
	// Anyway takes a root that another command may have returned too: that of a commit which an older version made,
	// or the settled root of another station's import.
	Anyway bool `json:"anyway,omitempty"`
}

// RevertResult describes the commit that undoes another. Edits counts the records that it changed, and may be 0.
type RevertResult struct {
	CommitResult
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
	if o.Root == "" {
		return RevertResult{}, op.BadInput("name the root of the commit or import to undo")
	}
	if err := p.core.AwaitHead(ctx); err != nil {
		return RevertResult{}, err
	}
	ctx = p.core.OfflineIfAtSea(ctx, o.Root)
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
	return result, nil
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
