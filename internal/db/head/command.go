package head

import (
	"cmp"
	"context"
	"slices"

	"tidewater/internal/db/core"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// A Command is edits that are ready to be committed as they are: at most one for each id, and maybe none at all.
type Command struct {
	// Parent is what the edits were decided on. Whatever the head has gained since is concurrent with them.
	Parent  history.Version
	Writer  WriterChoice
	Header  history.Header // its parts are counted here
	Outline []byte         // of an import, for the header to name
	Time    int64          // in Unix milliseconds; 0 for the clock's
	// Messages returns the commits' messages, given the first one's writer and number. The edits get the last.
	// Each of the others goes before them, in a commit of no edits. If it is nil, all have Message.
	Messages func(w record.Writer, first uint64) []string
	Message  string
	Edits    Edits // nil for none
	// Inner, unless it is nil, appends those edits as commands of their own, on the given parent, and returns the version
	// with them. This command is then a bracket around them: its commits are empty, and only the last has seen them.
	Inner func(tx *Tx, parent history.Version) (history.Version, error)
	DraftOptions
	// Beside and Also, unless they are nil, add to the batch that saves the commits. They run under the write lock:
	// Beside while the edits are still being encoded, with the dot of the first commit, and Also last of all.
	Beside func(ctx context.Context, b *chunk.Batch, first record.Dot) error
	Also   func(ctx context.Context, b *chunk.Batch, commits []core.Logged) error
}

// DraftCommand is Draft for a command's edits.
func (db *Commits) DraftCommand(ctx context.Context, c Command) ([]Draft, error) {
	if c.Inner != nil {
		return []Draft{emptyDraft(), emptyDraft()}, nil
	}
	return db.Draft(ctx, c.Edits, c.DraftOptions)
}

// Write appends a command's commits. Each draft is a run of its own.
func (tx *Tx) Write(ctx context.Context, c Command, drafted func() ([]Draft, error)) (commits []core.Logged, err error) {
	if err := tx.Join(ctx, c.Parent); err != nil {
		return nil, err
	}
	chain, err := tx.NewChain(ctx, c.Writer, c.Parent)
	if err != nil {
		return nil, err
	}
	first := record.Dot{Time: tx.db.cfg.Now().UnixMilli(), Writer: chain.Last().Writer, Seq: chain.Last().Seq + 1}
	first.Time = cmp.Or(c.Time, first.Time)
	if c.Beside != nil {
		if err := c.Beside(ctx, tx.Batch, first); err != nil {
			return nil, err
		}
	}
	drafts, err := drafted()
	if err != nil {
		return nil, err
	}
	messages := []string{c.Message}
	if c.Messages != nil {
		messages = c.Messages(first.Writer, first.Seq)
	}
	for range messages[1:] {
		drafts = slices.Insert(slices.Clip(drafts), 0, emptyDraft())
	}
	for i, d := range drafts {
		commit := &d.Commits[0]
		commit.Header, commit.Time, commit.Message = c.Header, first.Time, messages[min(i, len(messages)-1)]
		commit.Before, commit.After = uint32(i), uint32(len(drafts)-1-i)
		if err := tx.db.MayWrite(commit.Message); err != nil {
			return nil, err
		}
		if len(c.Outline) > 0 {
			d.blocks = append(slices.Clip(d.blocks), &c.Header.Outline)
		}
		if c.Inner != nil && commit.After == 0 {
			if c.Parent, err = c.Inner(tx, c.Parent.With(chain.Last())); err != nil {
				return nil, err
			}
		}
		written, err := chain.Append(c.Parent, d)
		if err != nil {
			return nil, err
		}
		commits = append(commits, written...)
	}
	if c.Also != nil {
		err = c.Also(ctx, tx.Batch, commits)
	}
	return commits, err
}
