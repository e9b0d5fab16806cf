package rescue

import (
	"cmp"
	"context"

	"tidewater/internal/db/atlas"
	"tidewater/internal/db/head"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// The copies keep their own parents, so none of them stands for a rescue of several commands, or of none. Such a rescue
// is a command of two empty commits. The first builds on the head before the copies, and the last on the head with
// them. The last is its root, and a revert of that undoes what lies between the two. With no copies there is only the last.
//
// They also make sure of whatever was skipped: a commit that a member builds on settles, even if its author is revoked.

// bounds are the drafts of those commits.
type bounds []head.Draft

func draftBounds(ctx context.Context, db *atlas.DB, start, message string, copies bool) (b bounds, err error) {
	now, messages := db.Config().Now().UnixMilli(), []string{start, cmp.Or(message, "Rescue")}
	if !copies {
		messages = messages[1:]
	}
	b = make(bounds, len(messages))
	for i, text := range messages {
		h := history.Header{Kind: history.Edit, Before: uint32(i), After: uint32(len(b) - 1 - i)}
		commits := []history.Commit{{Header: h, Time: now, Message: text}}
		if b[i], err = db.Commits.DraftRun(ctx, commits, func(func(record.Edit) error) error { return nil }); err != nil {
			break
		}
	}
	return b, err
}

// around appends the bounds on either side of whatever write appends, and returns the rescue's root.
func (b bounds) around(ctx context.Context, tx *head.Tx, write func() error) (chunk.Hash, error) {
	chain, err := tx.NewChain(ctx, head.NewWriter, tx.Holdings().Head)
	if err == nil && len(b) > 1 {
		_, err = chain.Append(tx.Holdings().Head, b[0])
	}
	if err == nil {
		err = write()
	}
	if err == nil {
		_, err = chain.Append(tx.Holdings().Head, b[len(b)-1])
	}
	if err != nil {
		return chunk.Hash{}, err
	}
	return chain.Last().Hash, nil
}
