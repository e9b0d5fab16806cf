package head

import (
	"cmp"
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/op"
	"tidewater/internal/model/editblock"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
)

const (
	// PartBlocks bounds each commit of a command that is written in parts.
	PartBlocks = 16
	// maxEncoders bounds the memory that blocks take while they are encoded.
	maxEncoders = 8
)

// Edits passes f some edits in order, each valid during the call. It may be called several times, and concurrently.
type Edits func(f func(record.Edit) error) error

// EditsIn returns the edits that are a set's values, from the key first up to end. Either may be nil.
func EditsIn(set *extsort.Set, first, end []byte) Edits {
	return func(f func(record.Edit) error) error {
		it := set.Read(first, end)
		defer it.Close()
		for it.Next() {
			e, err := record.DecodeEdit(it.Value())
			if err == nil {
				err = f(e)
			}
			if err != nil {
				return err
			}
		}
		return it.Err()
	}
}

// A Draft is the stored edits of a run that has no writer or parent yet. A collection takes it unless
// it is made and appended during one [core.Core.Work].
type Draft struct {
	Commits []history.Commit // the caller may set all of each but its number of edits

	blocks  []*chunk.Hash // filled in as they are encoded
	digests []chunk.Hash  // of each commit's edits
	imports bool          // some edit is an import
}

// DraftOptions say how a command's edits are stored.
type DraftOptions struct {
	// InParts cuts them into as many commits as it takes to bound each, and splits an edit that is too large.
	InParts bool
	// Count is how many there are, if that is known. It is for progress reports.
	Count int64
}

// Draft encodes and stores the edits of one command. It returns at least one draft, each of one commit.
func (db *Commits) Draft(ctx context.Context, edits Edits, o DraftOptions) ([]Draft, error) {
	w := db.newDrafter(ctx, o)
	return w.finish(edits(func(e record.Edit) error {
		if !o.InParts || e.TooLarge() == nil {
			return w.add(e)
		}
		for i, part := range e.Split() {
			if i > 0 { // a commit has one edit of a record
				w.endDraft()
			}
			if err := w.add(part); err != nil {
				return err
			}
		}
		return nil
	}))
}

// DraftRun is Draft for the given commits, which are to be one run. Each says how many of the edits are its own.
func (db *Commits) DraftRun(ctx context.Context, commits []history.Commit, edits Edits) (Draft, error) {
	w := db.newDrafter(ctx, DraftOptions{})
	endCommits := func() {
		for n := len(w.draft.Commits); n < len(commits)-1 && w.edits == commits[n].Edits; n++ {
			w.endCommit()
		}
	}
	err := edits(func(e record.Edit) error { endCommits(); return w.add(e) })
	endCommits()
	drafts, err := w.finish(err)
	if err != nil {
		return Draft{}, err
	}
	d := drafts[0]
	if n := len(commits); len(d.Commits) != n || d.Commits[n-1].Edits != commits[n-1].Edits {
		return Draft{}, errors.New("the commits of a draft don't have as many edits as they say")
	}
	copy(d.Commits, commits)
	return db.withOutline(ctx, d)
}

// withOutline gives the copy of an import its original's outline, if the store has that.
func (db *Commits) withOutline(ctx context.Context, d Draft) (Draft, error) {
	if d.Commits[0].Outline.IsZero() {
		return d, nil
	}
	block, err := chunk.GetOne(ctx, db.store, d.Commits[0].Outline)
	if _, isAnnex := editblock.CutAnnex(block.Data); err != nil || !isAnnex {
		return d, nil
	}
	h, err := db.PutBlock(block.Data)
	d.blocks = append(d.blocks, &h)
	return d, err
}

// A drafter cuts edits into blocks, which it encodes in parallel.
type drafter struct {
	db       *Commits
	ctx      context.Context
	options  DraftOptions
	encoders *errgroup.Group

	drafts []Draft
	draft  Draft
	digest history.EditDigest // of the current commit
	edits  uint64             // in the current commit
	block  []record.Edit
	arena  []byte // has the block's edits
	size   int    // of those
	done   int64
}

func (db *Commits) newDrafter(ctx context.Context, o DraftOptions) *drafter {
	w := &drafter{db: db, options: o}
	w.encoders, w.ctx = errgroup.WithContext(ctx)
	w.encoders.SetLimit(min(op.Workers(), maxEncoders))
	return w
}

func (w *drafter) add(e record.Edit) error {
	size := e.Size()
	if w.size+size > BlockBytes && len(w.block) > 0 {
		if w.endBlock(); w.options.InParts && len(w.draft.blocks) == PartBlocks {
			w.endDraft()
		}
		if w.ctx.Err() != nil {
			return context.Cause(w.ctx)
		}
	}
	if cap(w.arena)-len(w.arena) < size { // the edits so far stay where they are
		w.arena = make([]byte, 0, max(size, min(BlockBytes-w.size, max(4<<10, 4*w.size))))
	}
	start := len(w.arena)
	w.arena = e.Append(w.arena)
	e, err := record.DecodeEdit(w.arena[start:])
	w.digest.Add(e)
	w.draft.imports = w.draft.imports || e.Op == record.Import
	w.block, w.edits, w.size = append(w.block, e), w.edits+1, w.size+len(w.arena)-start
	return err
}

func (w *drafter) endBlock() {
	if len(w.block) == 0 {
		return
	}
	encode, hash, full := editblock.Encode, new(chunk.Hash), w.block
	if w.options.InParts && w.db.cfg.Ashore { // it crosses no slow link
		encode = editblock.EncodeFast
	}
	w.encoders.Go(func() (err error) { *hash, err = w.db.PutBlock(encode(full)); return err })
	w.draft.blocks, w.done = append(w.draft.blocks, hash), w.done+int64(len(full))
	w.block, w.arena, w.size = make([]record.Edit, 0, len(full)), nil, 0
	op.Report(w.ctx, op.Progress{Stage: "saving", Unit: "records", Done: w.done, Total: w.options.Count})
}

func (w *drafter) endCommit() {
	w.draft.Commits = append(w.draft.Commits, history.Commit{Edits: w.edits})
	w.draft.digests, w.edits = append(w.draft.digests, w.digest.Sum()), 0
}

func (w *drafter) endDraft() {
	w.endBlock()
	w.endCommit()
	w.drafts, w.draft = append(w.drafts, w.draft), Draft{}
}

// finish waits for the encoders. err is how adding the edits ended.
func (w *drafter) finish(err error) ([]Draft, error) {
	if err == nil {
		w.endDraft()
	}
	return w.drafts, cmp.Or(w.encoders.Wait(), err)
}

// emptyDraft returns that of a commit without edits.
func emptyDraft() Draft {
	return Draft{Commits: make([]history.Commit, 1), digests: []chunk.Hash{new(history.EditDigest).Sum()}}
}
