package rescue

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"

	"tidewater/internal/db/atlas"
	"tidewater/internal/db/head"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// Revoked stations that are cut off from the others can't know it, and may give a boat a root with commits that will
// never settle. Such a boat rescues itself: it prints its file, and commits that on the current stations' root, which
// takes the place of its base in the same transaction. Nothing is unlisted, so every original stays aboard.

// A wayBack is a move of the head to a root that lacks part of its base.
type wayBack struct {
	from          head.Holdings
	to            history.Root
	lacks, copied []history.Stretch
	waiting       map[string]bool // the patched records that have yet to arrive
	revoked       []history.Tip   // the last commits aboard of revoked members that only the lost base has
}

var errWrittenMeanwhile = errors.New("the head has changed since its commits were read")

// LeaveLostBase moves a head whose base is noted as lost to the stations' newest root. It takes along copies of the
// pending commits, and of those aboard that only the lost base has, unless their author is revoked: it
// sets those aside.
func LeaveLostBase(ctx context.Context, db *atlas.DB, newest chunk.Hash) error {
	defer db.Work()()
	for {
		if err := leaveOnce(ctx, db, newest); !errors.Is(err, errWrittenMeanwhile) {
			return err
		}
	}
}

func leaveOnce(ctx context.Context, db *atlas.DB, newest chunk.Hash) error {
	to, err := history.LoadRoot(ctx, db.Reader(), newest)
	if err == nil {
		_, err = db.Commits.SetAside(ctx)
	}
	if err != nil {
		return err
	}
	back := &wayBack{from: db.Commits.Holdings(), to: to, waiting: map[string]bool{}}
	if back.lacks, err = db.Commits.LostBase(back.from.Head); err != nil {
		return err
	}
	revoked, err := partsOf(db, back.lacks, func(run history.Info) bool { return !db.IsRevoked(ctx, run) })
	if back.revoked = history.LastTips(history.RunsOf(revoked)); err != nil {
		return err
	}
	// A copy whose own parent is unknown ashore builds on nothing, so that it replaces no value unseen.
	c := committer{db: db, options: Options{Parent: db.Empty().Hash.String()}, back: back}
	if _, err := c.resolveBase(ctx, newest); err != nil {
		return err
	}
	var printing sync.WaitGroup
	defer printing.Wait()
	file, w := io.Pipe()
	defer file.Close()
	printing.Go(func() { w.CloseWithError(write(ctx, db, nil, forWayBack, w)) })
	in, err := newLineReader(file)
	if err != nil {
		return err
	}
	if hasCommits, err := in.startsFile(); err != nil {
		return err
	} else if hasCommits {
		if _, err = c.commitFile(ctx, in); err == nil && len(back.waiting) > 0 {
			db.Store().NoteLoss(fmt.Sprintf("this peer has patched records that only revoked stations had (%d, such as %q); "+
				"a sync commits those patches if the records arrive within a year", len(back.waiting), slices.Min(slices.Collect(maps.Keys(back.waiting)))))
		}
		return err
	}
	return c.moveBack(ctx)
}

// moveBack takes the way back with no commits.
func (c *committer) moveBack(ctx context.Context) error {
	hold := func(ctx context.Context) error {
		return c.db.Keeper.HoldRecords(ctx, history.Settled(c.back.to.Hash), nil)
	}
	return c.db.Commits.Update(ctx, func(ctx context.Context, tx *head.Tx) error {
		if err := c.back.take(c.db, tx); err != nil {
			return err
		}
		return hold(ctx)
	}, hold)
}

// take leaves a transaction's head with only the new root.
func (w *wayBack) take(db *atlas.DB, tx *head.Tx) error {
	was := tx.Holdings()
	if !was.Head.Equal(w.from.Head) || !slices.Equal(was.Carried, w.from.Carried) {
		return errWrittenMeanwhile
	}
	if err := tx.Reset(w.to); err != nil {
		return err
	}
	tx.SetHoldings(head.Holdings{Head: history.Settled(w.to.Hash), Carried: was.Carried})
	if tx.KeepAside(w.revoked); len(w.copied) > 0 {
		left := leftBase{Lacks: w.lacks, Copied: w.copied, Waiting: slices.Sorted(maps.Keys(w.waiting)), Time: db.Config().Now().Unix()}
		tx.Batch.Set(leftPrefix+was.Head.Bases[0].String(), history.Marshal(left))
	}
	history.Names{Store: db.Store()}.AddRoot(tx.Batch, w.to.Hash)
	return nil
}
