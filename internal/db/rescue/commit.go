package rescue

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/head"
	"tidewater/internal/db/recovery"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// Options are those of a commit.
type Options struct {
	// Parent is the root to commit on, or empty for the head. A file of [Write] names its own parents, and
	// this one only stands in for those that no peer knows.
	Parent  string
	Message string
	Ask     bool // fail as [atlas.DB.Confirm] does
	// Newest returns the stations' newest root. It is nil for a peer whose head follows that by itself.
	Newest func(context.Context) (chunk.Hash, error)
	// Revoked, unless it is nil, returns the members whom this peer knows to be revoked. It asks the stations first.
	Revoked func(context.Context) map[[32]byte]bool
}

// A Result describes what Commit has saved.
type Result struct {
	// Root is that of the commit. A rescue has one of its own, even if it has copied nothing.
	Root  chunk.Hash
	Edits int64
	// Replayed says that the input was a rescue. Skipped counts its commits that the head had already, or had copies of.
	Replayed bool
	Skipped  int64
	Undone   Undone
}

// Commit commits NDJSON edits, all or none. It replays a file of [Write], and makes one commit of ordinary lines.
func Commit(ctx context.Context, db *atlas.DB, edits io.Reader, o Options) (Result, error) {
	if err := db.MayWrite(o.Message); err != nil {
		return Result{}, err
	}
	in, err := newLineReader(edits)
	if err != nil {
		return Result{}, err
	}
	c := committer{db: db, options: o}
	if isFile, err := in.startsFile(); err != nil {
		return Result{}, err
	} else if isFile {
		return c.commitFile(ctx, in)
	}
	s := sides{in: in}
	defer s.close()
	take := func(line []byte) error { return s.take(db.Config().Space, line) }
	lines, err := db.ReadLines(ctx, &sifter{in: in, take: take}, o.Message)
	if err != nil {
		return Result{}, err
	}
	defer lines.Close()
	if o.Ask {
		lines.AskFirst()
	}
	if len(s.indexes) > 0 {
		defer db.Work()()
		return c.commitSides(ctx, lines, &s)
	}
	w, err := lines.Commit(ctx, o.Parent)
	return Result{Root: w.Root, Edits: w.Edits}, err
}

// turn lets a process replay one file at a time, as two would not find each other's copies.
var turn op.Lock

// A committer replays one file.
type committer struct {
	db         *atlas.DB
	options    Options
	parents    []history.Version // that the copies build on
	named      []history.Named   // their roots
	newest     history.Version   // the stations', if the file is from a peer that is shut out
	ashore     chunk.Hash        // the stations' newest root, unless the head follows that by itself
	isFile     bool              // a person has given a file of [Write]
	current    map[[32]byte]bool // see begin
	unclear    bool              // the file has several authors, and nothing tells which are current
	onlyCopies bool              // a replay that copies nothing makes no commit
	back       *wayBack          // nil unless the head gives up its base
}

// resolve returns the version of a root, or of the head if ref is empty, and notes it as a parent.
func (c *committer) resolve(ctx context.Context, ref string) (parent history.Version, collected bool, err error) {
	if ref == "" {
		if err := c.db.Config().AwaitHead(ctx); err != nil {
			return parent, false, err
		}
		return c.db.Head(), false, c.db.Commits.Seal()
	}
	named, parent, collected, err := c.db.Roots.ResolveParent(ctx, ref)
	if err == nil {
		c.parents, c.named = append(c.parents, parent), append(c.named, named)
	}
	return parent, collected, err
}

func (c *committer) commitFile(ctx context.Context, in *lineReader) (Result, error) {
	defer c.db.Work()()
	f, err := readFile(ctx, c.db, in, func(own []history.Tip) ([]history.Tip, error) { return c.settledAlready(ctx, own) })
	if err != nil {
		return Result{}, err
	}
	defer f.close()
	if f.script.Len()+f.passed == 0 {
		return Result{}, op.BadInput("the file has no commits left")
	}
	if err := c.db.Config().AwaitHead(ctx); err != nil {
		return Result{}, err
	}
	if err := c.resolveNewest(ctx, f); err != nil {
		return Result{}, err
	}
	c.current, c.isFile = c.stillCurrent(ctx, f), c.back == nil
	c.unclear = c.current == nil && f.hasSeveralAuthors()
	replaced, err := c.resolveBases(ctx, f)
	if err != nil {
		return Result{}, err
	}
	o := recovery.ReplayOptions{LostSettled: f.baseLost || replaced, Reorder: true, Note: c.options.Message}
	if c.back != nil {
		o.Waiting, c.back.copied = c.back.waiting, f.script.Stretches()
	}
	head, err := c.joinedHead(ctx)
	if err == nil {
		err = f.check(ctx, c.db, head, o.LostSettled, o.Waiting)
	}
	if err == nil && c.options.Ask {
		err = c.db.Confirm(ctx, head, f.lastEdits, f.byID.Rows())
	}
	if err != nil {
		return Result{}, err
	}
	return c.replay(ctx, f.script, o)
}

// resolveNewest has the head take in the stations' newest root, if the file needs that. A replay skips only what the head
// holds, and a second copy of a commit would bring back whatever has been corrected since the first.
func (c *committer) resolveNewest(ctx context.Context, f *file) error {
	if c.options.Newest == nil {
		return nil
	}
	root, err := c.options.Newest(ctx)
	needed := f.baseLost
	c.ashore = root
	if err == nil && !needed {
		needed, err = recovery.Bears(ctx, c.db, f.script, history.Settled(root))
	}
	if err == nil && needed {
		_, err = c.resolveBase(ctx, root)
	}
	return explainNoStation(err)
}

func explainNoStation(err error) error {
	if errors.Is(err, op.ErrUnreachable) {
		return op.Unreachable("only a station can tell whether the file's commits have settled, or been rescued before, "+
			"so nothing was committed; commit it in port, when the stations can settle a sync: %w", err)
	}
	return err
}

// head returns what stays of the head. A commit that a station would refuse doesn't, and so is no reason to skip its copy.
func (c *committer) head(ctx context.Context) (history.Version, error) {
	if c.back != nil {
		return history.Settled(c.back.to.Hash), nil
	}
	return c.db.Commits.HeadWithoutRevoked(ctx)
}

// joinedHead returns that with the parents.
func (c *committer) joinedHead(ctx context.Context) (history.Version, error) {
	head, err := c.head(ctx)
	if err != nil {
		return head, err
	}
	return history.Join(ctx, c.db.Reader(), append(slices.Clip(c.parents), head)...)
}

// replay saves the copies of a sealed script.
func (c *committer) replay(ctx context.Context, script *recovery.Script, o recovery.ReplayOptions) (Result, error) {
	for i := 0; i < len(c.parents) && c.back == nil; i++ {
		if err := c.db.PrepareParent(ctx, c.parents[i]); err != nil {
			return Result{}, err
		}
	}
	ctx, err := turn.Take(ctx)
	if err != nil {
		return Result{}, err
	}
	defer turn.Unlock()
	head, err := c.joinedHead(ctx)
	if err != nil {
		return Result{}, err
	}
	replay, err := recovery.NewReplay(ctx, c.db, script, head, o)
	if err != nil || c.onlyCopies && replay.Copies() == 0 {
		return Result{}, err
	}
	undone, err := c.findUndone(ctx, replay, head)
	if err != nil {
		return Result{}, err
	}
	result, err := c.save(ctx, replay, head)
	if err != nil {
		return Result{}, err
	}
	result.Undone = undone
	for _, named := range c.named {
		c.db.Roots.NoteParent(named)
	}
	return result, nil
}

// prepare gives a transaction's head the parents, and all of the head for which a replay was planned.
func (c *committer) prepare(ctx context.Context, tx *head.Tx, planned history.Version) error {
	if err := c.db.RefuseIfRetired(); err != nil {
		return err
	}
	if c.back != nil {
		if err := c.back.take(c.db, tx); err != nil {
			return err
		}
	}
	if err := tx.SetAside(ctx); err != nil {
		return err
	}
	for _, parent := range c.parents {
		if err := tx.Join(ctx, parent); err != nil {
			return err
		}
	}
	past := history.NewPast(ctx, c.db.Reader(), tx.Holdings().Head)
	if has, err := past.HasVersion(history.Version{Tips: planned.Tips}); has || err != nil {
		return err
	}
	return tx.Join(ctx, planned) // news of a revocation has come meanwhile
}

// save appends a replay that was planned for a head.
func (c *committer) save(ctx context.Context, replay *recovery.Replay, planned history.Version) (Result, error) {
	carried := c.carriedWriters(replay)
	start := history.StartOfRescue(carried)
	if c.unclear {
		start = history.StartOfUnclearRescue
	}
	bounds, err := draftBounds(ctx, c.db, start, c.options.Message, replay.Copies() > 0)
	if err != nil {
		return Result{}, err
	}
	var next history.Version
	var done recovery.Replayed
	var root chunk.Hash
	step := func(ctx context.Context, tx *head.Tx) (err error) {
		next = history.Version{}
		if err := c.prepare(ctx, tx, planned); err != nil {
			return err
		}
		appendCopies := func() (err error) {
			if done, err = replay.Append(ctx, tx); err != nil {
				return err
			}
			next = next.With(history.LastTips(done.Runs)...)
			return c.db.Keeper.HoldRecords(ctx, next, done.Runs)
		}
		if next, done = tx.Holdings().Head, (recovery.Replayed{}); !replay.IsOneCommand() || len(carried) > 0 {
			root, err = bounds.around(ctx, tx, appendCopies)
		} else if err = appendCopies(); err == nil {
			root = done.Runs[len(done.Runs)-1].Tip
		}
		return err
	}
	fetch := func(ctx context.Context) (err error) {
		if next.Bases != nil {
			return explainLack(c.db.Keeper.HoldRecords(ctx, next, done.Runs))
		}
		head, err := c.head(ctx)
		for _, parent := range c.parents {
			err = cmp.Or(err, c.db.HoldPriors(ctx, head, parent, func(func(record.Edit) error) error { return nil }))
		}
		return err
	}
	err = c.db.Commits.Update(ctx, step, fetch)
	return Result{Root: root, Edits: done.Edits, Replayed: true, Skipped: replay.Skipped}, err
}

func explainLack(err error) error {
	if !errors.Is(err, op.ErrUnreachable) {
		return err
	}
	return op.Unreachable("the file's commits need records that are not aboard; commit it on a station, or in port: %w", err)
}
