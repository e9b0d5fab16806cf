package atlas

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/credit"
	"tidewater/internal/model/editblock"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

const (
	// importBlocks bounds each commit of an import.
	importBlocks = 16
	// maxEncoders bounds the memory that blocks take while they are encoded.
	maxEncoders = 8
)

// Written describes a saved commit, or chain of commits.
type Written struct {
	Root  chunk.Hash // of the last commit; zero if an import changed nothing
	Lines int64      // edits or records read
	Edits int64      // left after folding
}

// Commit makes one commit of NDJSON edits on parent, or on the head if that is
// nil. It is on disk, and in the head, when Commit returns.
func (db *DB) Commit(ctx context.Context, edits io.Reader, parent *history.Version, message string) (Written, error) {
	return db.commit(ctx, edits, parent, false, message, nil)
}

// CommitOn is Commit on the root that ref stands for. If that has been collected, as
// the root of a boat that is rescued may be, the edits are checked against the head and that root's commits.
func (db *DB) CommitOn(ctx context.Context, edits io.Reader, ref, message string) (Written, error) {
	named, parent, collected, err := db.ResolveParent(ctx, ref)
	if err == nil && collected {
		err = db.cfg.AwaitHead(ctx)
	}
	if err != nil {
		return Written{}, err
	}
	w, err := db.commit(ctx, edits, &parent, collected, message, nil)
	if err == nil {
		db.NoteParent(named)
	}
	if err == nil && collected {
		db.noteOnCollected(ctx, w.Root)
	}
	return w, err
}

// commit is Commit, or the commit of a revert if r is not nil. collected is said of parent.
func (db *DB) commit(ctx context.Context, edits io.Reader, parent *history.Version, collected bool, message string, r *reverter) (Written, error) {
	if err := db.mayWrite(message); err != nil {
		return Written{}, err
	}
	f := editFolder{db: db, in: newInput(db.cfg.Space), reviving: r != nil}
	defer f.in.close()
	rescue := newRescue(db)
	defer rescue.close()
	f.rescue = rescue
	var reads atomic.Bool // a put reads nothing
	parse := func(p *lineParser, line uint64, text []byte) (record.Edit, error) {
		e, err := rescue.parse(p, line, text)
		if e.Op != record.Put && !reads.Load() {
			reads.Store(true)
		}
		return e, err
	}
	if err := f.in.read(ctx, edits, parse); err != nil {
		return Written{}, err
	}
	if parent == nil && (reads.Load() || ctx.Value(askKey{}) != nil && f.in.byID.Rows() >= manyRecords) {
		if err := db.cfg.AwaitHead(ctx); err != nil {
			return Written{}, err
		}
	}
	beforeMoving := sync.OnceValue(func() error {
		if collected {
			return nil // its edits are checked against the head
		}
		return f.try(ctx, *parent, reads.Load())
	})
	if err := rescue.prepare(ctx, parent, beforeMoving); err != nil {
		return Written{}, err
	}
	if parent != nil {
		if err := db.prepareParent(ctx, *parent, beforeMoving); err != nil {
			return Written{}, err
		}
	}
	if collected {
		head, release := db.holdHead()
		defer release()
		f.trusted, f.later, f.absent = &head, true, map[string]bool{}
	} else if parent != nil && !parent.IsSettled() && reads.Load() {
		trusted, err := db.Trusted(ctx, *parent)
		if f.trusted = &trusted; err != nil {
			return Written{}, err
		}
	}

	defer db.Work()()
	w := Written{Lines: f.in.byID.Rows()}
	if collected && reads.Load() { // even a search of commits that are all here may be too long to lock out puts
		if err := f.foldOn(ctx, *parent); err != nil {
			return w, err
		}
		f.folded = false // only what it has found out stands, or takeTurn would ask about no large commit
	}
	unlock, err := f.takeTurn(ctx, parent)
	if err != nil {
		return w, err
	}
	defer unlock()
	dataset, _ := credit.Parse(message)
	switch w.Edits = f.in.edits; {
	case len(rescue.sides) > 0:
		w.Lines, w.Edits = w.Lines+rescue.edits.Rows(), w.Edits+rescue.edits.Rows()
		if w.Root, err = rescue.commit(ctx, f.parent, message, db.cfg.Now().UnixMilli(), f.in); err == nil {
			for _, named := range rescue.named {
				db.NoteParent(named)
			}
		}
	case r != nil && r.imports.entries.Rows() > 0:
		if r.imports.log, err = db.importLog(); err == nil {
			w.Root, err = db.commitChain(ctx, f.parent, r.credits.Messages, f.in, r.imports)
		}
	case r != nil && dataset != credit.Credit{}:
		w.Root, err = db.commitChain(ctx, f.parent, r.credits.Messages, f.in, nil)
	case f.in.bytes <= smallCommitBytes && dataset == credit.Credit{}: // a credit is looked for only in a run of one commit
		var edits [][]byte
		if err = f.in.each(func(e record.Edit) error { edits = append(edits, e.Append(nil)); return nil }); err == nil {
			w.Root, err = db.commitSmall(ctx, f.parent, message, edits)
		}
	default:
		w.Root, err = db.commitLarge(ctx, f.parent, message, f.in, nil)
	}
	return w, err
}

func (db *DB) mayWrite(message string) error {
	if db.cfg.Signer == nil {
		return op.BadInput("this peer is a reader, and can't write")
	}
	if len(message) > history.MaxMessage {
		return op.BadInput("the message is longer than %d bytes", history.MaxMessage)
	}
	return nil
}

// try refuses the edits as a commit on parent would, and changes nothing.
func (f *editFolder) try(ctx context.Context, parent history.Version, reads bool) (err error) {
	defer f.db.Work()()
	defer func() { f.folded = false }() // the head's move may change what is aboard
	if reads && !parent.IsSettled() {
		if parent, err = f.db.Trusted(ctx, parent); err != nil {
			return err
		}
	}
	if err := f.foldOn(ctx, parent); err != nil {
		return err
	}
	return askFirst(ctx, f.db, parent, f.in)
}

// prepareParent moves the head to those bases of parent that are newer than its own, unless beforeMoving fails.
func (db *DB) prepareParent(ctx context.Context, parent history.Version, beforeMoving func() error) error {
	for _, h := range parent.Bases {
		if err := db.CheckBase(ctx, h); err != nil {
			return err
		}
		maximal, err := history.MaximalRoots(ctx, db.reader, append(slices.Clip(db.Head().Bases), h))
		i := slices.IndexFunc(maximal, func(r history.Root) bool { return r.Hash == h })
		if i >= 0 {
			// It is to be one of the head's bases.
			if err = db.vouchBase(ctx, maximal[i]); err == nil && !slices.Contains(db.Head().Bases, h) {
				err = beforeMoving()
			}
			if err == nil {
				err = db.Advance(ctx, maximal[i])
			}
		}
		if errors.Is(err, ErrForked) {
			return op.Unreachable("%w", err) // as errApart is
		}
		// A head can have several bases, but not one that only a fork keeps from holding another.
		if err != nil && (!errors.Is(err, ErrDiverged) || len(maximal) == 1) {
			return err
		}
	}
	return nil
}

// commitLarge writes the edits straight into runs of one commit each: a single
// one, or for an import, whose log it saves too, as many as it takes.
// The caller holds writeMu.
func (db *DB) commitLarge(ctx context.Context, parent history.Version, message string, edits *input, m *importer) (chunk.Hash, error) {
	return db.commitChain(ctx, parent, func(record.Writer, uint64) []string { return []string{message} }, edits, m)
}

// commitChain is commitLarge with messages that depend on the first commit's writer and number.
// The edits get the last. Each of the others goes before them, in a commit of no edits.
func (db *DB) commitChain(ctx context.Context, parent history.Version, messagesFrom func(record.Writer, uint64) []string, edits *input, m *importer) (chunk.Hash, error) {
	if err := db.seal(); err != nil {
		return chunk.Hash{}, err
	}
	last := db.state.Own
	if m != nil {
		if last = m.lastCommit(); m.undoing {
			db.continuity.claim(db.state.Imports.Tip) // or a backup's log would pass for current
		}
	}
	run, err := db.startRunAfter(ctx, parent, last)
	if err != nil {
		return chunk.Hash{}, err
	}
	if m != nil && run.First == 1 {
		run.Nonce = withMark(run.Nonce, run.Author)
	}
	var b chunk.Batch
	var drafts []*draft
	now := db.cfg.Now().UnixMilli() // the same for all, by which Revert knows them for one import
	g, workCtx := errgroup.WithContext(ctx)
	g.Go(func() (err error) { drafts, err = db.putBlocks(workCtx, edits, m != nil && !m.undoing); return err })
	if m != nil {
		g.Go(func() error {
			return m.updateLog(workCtx, &b, record.Dot{Time: now, Writer: run.Writer(), Seq: run.First})
		})
	}
	if err := g.Wait(); err != nil {
		return chunk.Hash{}, err
	}
	var tip history.Tip
	messages := messagesFrom(run.Writer(), run.First)
	for range messages[1:] {
		drafts = slices.Insert(drafts, 0, new(draft))
	}
	for i, d := range drafts {
		run.Commits = []history.Commit{{Time: now, Message: messages[min(i, len(messages)-1)], Edits: d.edits}}
		run.Blocks = nil
		for _, h := range d.blocks {
			run.Blocks = append(run.Blocks, *h)
		}
		run.Tip = run.CommitHash(run.Writer(), 0, run.Prev, d.digest.Sum())
		if err := db.putRun(&b, &run, []chunk.Hash{run.Tip}); err != nil {
			return chunk.Hash{}, err
		}
		tip = history.Tip{Writer: run.Writer(), Seq: run.First, Hash: run.Tip}
		run.First, run.Prev, run.Parent = tip.Seq+1, tip.Hash, parent.With(tip)
	}
	next, err := db.withCommit(ctx, parent, run.Nonce, tip)
	if m != nil {
		if !m.undoing {
			next.Imports = next.Own
		}
		next.Own = db.state.Own
	}
	if err == nil {
		err = db.save(&b, next)
	}
	if err != nil {
		return chunk.Hash{}, err
	}
	db.continuity.note(tip)
	return tip.Hash, nil
}

// A draft is the stored edits of one commit.
type draft struct {
	blocks []*chunk.Hash // filled in as they are encoded
	edits  uint64
	digest history.EditDigest
}

// putBlocks encodes and stores the edits, as one draft unless they are an import.
func (db *DB) putBlocks(ctx context.Context, in *input, importing bool) ([]*draft, error) {
	encode := editblock.Encode
	if importing && db.cfg.Ashore {
		encode = editblock.EncodeFast
	}
	g, workCtx := errgroup.WithContext(ctx)
	g.SetLimit(min(op.Workers(), maxEncoders))
	var drafts []*draft
	var block []record.Edit
	var arena []byte
	var done int64
	var apart bool // the block must start a commit
	flush := func() {
		if len(drafts) == 0 || apart || importing && len(drafts[len(drafts)-1].blocks) == importBlocks {
			drafts, apart = append(drafts, new(draft)), false
		}
		d, hash, full := drafts[len(drafts)-1], new(chunk.Hash), block
		d.blocks, d.edits = append(d.blocks, hash), d.edits+uint64(len(full))
		for _, e := range full {
			d.digest.Add(e)
		}
		g.Go(func() (err error) { *hash, err = db.putBlock(encode(full)); return err })
		block, arena, done = make([]record.Edit, 0, len(full)), nil, done+int64(len(full))
		op.Report(ctx, op.Progress{Stage: "saving", Unit: "records", Done: done, Total: in.edits})
	}
	add := func(e record.Edit) error {
		if len(arena)+e.Size() > blockBytes && len(block) > 0 {
			if flush(); workCtx.Err() != nil {
				return context.Cause(workCtx)
			}
		}
		if arena == nil {
			arena = make([]byte, 0, min(blockBytes, in.bytes))
		}
		start := len(arena)
		arena = e.Append(arena)
		e, err := record.DecodeEdit(arena[start:])
		block = append(block, e)
		return err
	}
	err := in.each(func(e record.Edit) error {
		if !importing || e.TooLarge() == nil {
			return add(e)
		}
		for i, part := range e.Split() {
			if i > 0 { // a commit has one edit of a record
				flush()
				apart = true
			}
			if err := add(part); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil {
		flush()
	}
	if workErr := g.Wait(); workErr != nil {
		return nil, workErr
	}
	return drafts, err
}
