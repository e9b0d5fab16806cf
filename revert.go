package tidewater

import (
	"context"
	"errors"
	"fmt"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
)

// RevertOptions say what to undo.
// The switches that the command line has too are explained at their flags, in cmd/tidewater/revert.go.
type RevertOptions struct {
	Root    string `json:"root"` // that the commit or import returned
	Message string `json:"message,omitempty"`
	Ask     bool   `json:"ask,omitempty"` // as in CommitOptions
	// Anyway undoes the commit even if a command that wrote nothing has returned its root too.
	Anyway bool `json:"anyway,omitempty"`
}

// RevertResult describes the commit that undoes another. If there was nothing to undo, it has no edits, and names the head.
type RevertResult struct {
	CommitResult
	LeftAlone      []LeftAlone `json:"left_alone"` // the first thousand
	LeftAloneCount int64       `json:"left_alone_count"`
	// Ended is how many of LeftAlone, at its end, are conflicts that the commit had ended. Only the value that was shown comes back,
	// and not even that if an import ended the conflict by agreeing with another edit, which stays. The field is then listed as left alone too.
	Ended int `json:"ended,omitempty"`
}

// LeftAlone is the fields of a record that were not reverted, as they have been written since or hold a conflict, or were reverted without their conflict.
type LeftAlone struct {
	ID     string   `json:"id"`
	Fields []string `json:"fields"` // "_deleted" if it has been deleted or brought back
}

const maxLeftAlone = 1000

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
	result := RevertResult{LeftAlone: []LeftAlone{}}
	var w atlas.Reverted
	target, err := p.core.DB.Resolve(ctx, o.Root)
	if err == nil {
		w, err = atlas.Revert(askIf(ctx, o.Ask), p.core.DB, target, o.Message, func(id string, fields []string) {
			if result.LeftAloneCount++; len(result.LeftAlone) < maxLeftAlone {
				result.LeftAlone = append(result.LeftAlone, LeftAlone{id, fields})
			}
		})
	}
	if errors.Is(err, ErrUnreachable) && atlas.IsOffline(ctx) {
		err = op.Unreachable("no station is in reach, and what the atlas held before %s is not all aboard, so nothing was undone; "+
			"revert it in port, or delete or correct its records, which pending lists", o.Root)
	}
	if errors.Is(err, atlas.ErrCollected) {
		err = fmt.Errorf("what the atlas held before %s %w after the retention period, so nothing was undone; "+
			"history still shows each record's earlier values", o.Root, atlas.ErrCollected)
	}
	if err != nil {
		return RevertResult{}, err
	}
	for _, ended := range w.Ended[:min(len(w.Ended), maxLeftAlone-len(result.LeftAlone))] {
		result.LeftAlone, result.Ended = append(result.LeftAlone, LeftAlone(ended)), result.Ended+1
	}
	if result.LeftAloneCount += w.EndedCount; w.Root.IsZero() {
		head, err := p.core.DB.Resolve(ctx, "")
		result.Root = head.Hash.String()
		return result, err
	}
	p.core.NoteWrite()
	result.CommitResult = CommitResult{Root: w.Root.String(), Edits: w.Edits}
	return result, nil
}
