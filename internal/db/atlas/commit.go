package atlas

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/db/head"
	"tidewater/internal/db/keep"
	"tidewater/internal/merge/credit"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// Written describes a saved commit.
type Written struct {
	Root  chunk.Hash
	Lines int64 // edits read
	Edits int64 // left after folding
}

// Commit makes one commit of NDJSON edits on parent, or on the head if that is
// nil. It is on disk, and in the head, when Commit returns.
func (db *DB) Commit(ctx context.Context, edits io.Reader, parent *history.Version, message string) (Written, error) {
	l, err := db.ReadLines(ctx, edits, message)
	if err != nil {
		return Written{}, err
	}
	defer l.Close()
	return l.commit(ctx, parent)
}

// Lines is the NDJSON edits and the message of a commit, which have been parsed, but not checked against any root.
type Lines struct {
	folder  editFolder
	message string
	reads   atomic.Bool // a put reads nothing
	release func()

	collected bool // the parent's records are gone
}

// ReadLines parses the edits of a commit. The result must be closed.
func (db *DB) ReadLines(ctx context.Context, edits io.Reader, message string) (*Lines, error) {
	l, err := db.newLines(message)
	if err != nil {
		return nil, err
	}
	err = l.folder.in.read(ctx, edits, func(p *lineParser, line uint64, text []byte) (record.Edit, error) {
		e, err := parseEdit(p, line, text)
		if e.Op != record.Put && !l.reads.Load() {
			l.reads.Store(true)
		}
		return e, err
	})
	if err != nil {
		l.Close()
		return nil, err
	}
	return l, nil
}

func (db *DB) newLines(message string) (*Lines, error) {
	if err := db.MayWrite(message); err != nil {
		return nil, err
	}
	return &Lines{folder: editFolder{db: db, in: newInput(db.cfg.Space)}, message: message, release: func() {}}, nil
}

// AskFirst has a commit of the lines fail as [DB.Confirm] does.
func (l *Lines) AskFirst() { l.folder.ask = true }

// Len returns how many edits there are, before those of one record are folded.
func (l *Lines) Len() int64 { return l.folder.in.byID.Rows() }

// Close frees the lines' scratch space.
func (l *Lines) Close() {
	l.release()
	l.folder.in.close()
}

// Commit commits the lines on the root that ref stands for, or on the head if ref is empty. If that root has been
// collected, as that of a boat that is rescued may be, the edits are checked against the head and that root's commits.
func (l *Lines) Commit(ctx context.Context, ref string) (Written, error) {
	w, err := l.commitOn(ctx, ref)
	refusal, asks := errors.AsType[UnconfirmedError](err)
	if !asks {
		return w, err
	}
	if refusal.Parent = ref; ref == "" {
		named, err := l.folder.db.Roots.Name(ctx, l.folder.parent)
		if err != nil {
			return w, err
		}
		refusal.Parent = named.Hash.String()
	}
	return w, refusal
}

func (l *Lines) commitOn(ctx context.Context, ref string) (Written, error) {
	db := l.folder.db
	if ref == "" {
		return l.commit(ctx, nil)
	}
	named, parent, collected, err := db.Roots.ResolveParent(ctx, ref)
	if err != nil {
		return Written{}, err
	}
	l.collected = collected
	w, err := l.commit(ctx, &parent)
	if err == nil {
		db.Roots.NoteParent(named)
	}
	if err == nil && l.collected {
		db.Roots.NoteOnCollected(ctx, w.Root)
	}
	return w, err
}

// Fold checks the lines as a commit on parent would, and returns their edits, one for each id. collected is said of parent.
func (l *Lines) Fold(ctx context.Context, parent history.Version, collected bool) (head.Edits, error) {
	l.collected = collected
	if err := l.prepare(ctx, &parent); err != nil {
		return nil, err
	}
	return l.folder.in.each, l.folder.foldOn(ctx, parent)
}

// prepare readies the head for a commit on parent, and finds the version that the lines are to be checked against.
func (l *Lines) prepare(ctx context.Context, parent *history.Version) error {
	f, db, reads := &l.folder, l.folder.db, l.reads.Load()
	if parent != nil && reads && !l.collected {
		if err := l.findCollected(ctx, *parent); err != nil {
			return err
		}
	}
	if l.collected || parent == nil && (reads || f.mustConfirm()) {
		if err := db.cfg.AwaitHead(ctx); err != nil {
			return err
		}
	}
	if parent == nil {
		return nil
	}
	err := db.prepareParent(ctx, *parent, sync.OnceValue(func() error {
		if l.collected {
			return nil // its edits are checked against the head
		}
		return f.try(ctx, *parent, reads)
	}))
	var trusted history.Version
	if err == nil && l.collected {
		trusted, l.release = db.HoldHead()
		f.trusted, f.later, f.absent = &trusted, true, map[string]bool{}
	} else if err == nil && !parent.IsSettled() && reads {
		trusted, err = db.Roots.Trusted(ctx, *parent)
		f.trusted = &trusted
	}
	return err
}

// findCollected reads the lines' records at a settled root other than the head's. The stations may have collected it,
// while a boat retains it and has none of those records.
func (l *Lines) findCollected(ctx context.Context, parent history.Version) error {
	f := &l.folder
	if !parent.IsSettled() || slices.Contains(f.db.Head().Bases, parent.Bases[0]) {
		return nil
	}
	defer f.db.Work()()
	err := f.db.Views.Doubting(fetch.AsBestEffort(ctx, nil), func(ctx context.Context) error { return f.foldOn(ctx, parent) })
	if f.folded, l.collected = false, errors.Is(err, core.ErrCollected); errors.Is(err, op.ErrUnreachable) {
		return err
	}
	return nil // a bad line is refused later, once the root itself is checked
}

func (l *Lines) commit(ctx context.Context, parent *history.Version) (Written, error) {
	l.folder.lineages = new(Lineages)
	if err := l.prepare(ctx, parent); err != nil {
		return Written{}, err
	}
	f, db, message := &l.folder, l.folder.db, l.message
	defer db.Work()()
	w := Written{Lines: f.in.byID.Rows()}
	if l.collected && l.reads.Load() { // even a search of commits that are all here may be too long to lock out puts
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
	if err := db.RefuseIfRetired(); err != nil {
		return w, err
	}
	dataset, _ := credit.Parse(message)
	switch w.Edits = f.in.edits; {
	case f.in.bytes <= head.SmallCommitBytes && dataset == credit.Credit{}: // a credit is looked for only in a run of one commit
		var edits [][]byte
		if err = f.in.each(func(e record.Edit) error { edits = append(edits, e.Append(nil)); return nil }); err == nil {
			w.Root, err = db.Commits.CommitSmall(ctx, f.parent, history.Header{Kind: history.Edit, Exact: true}, message, edits)
		}
	default:
		w.Root, err = db.commitLarge(ctx, f.parent, message, f.in)
	}
	return w, err
}

// try refuses the edits as a commit on parent would, and changes nothing.
func (f *editFolder) try(ctx context.Context, parent history.Version, reads bool) (err error) {
	defer f.db.Work()()
	defer func() { f.folded = false }() // the head's move may change what is aboard
	if reads && !parent.IsSettled() {
		if parent, err = f.db.Roots.Trusted(ctx, parent); err != nil {
			return err
		}
	}
	if err := f.foldOn(ctx, parent); err != nil || !f.ask {
		return err
	}
	return f.db.Confirm(ctx, parent, f.in.each, f.in.edits)
}

// prepareParent moves the head to those bases of parent that are newer than its own, unless beforeMoving fails.
func (db *DB) prepareParent(ctx context.Context, parent history.Version, beforeMoving func() error) error {
	for _, h := range parent.Bases {
		if err := db.Roots.CheckBase(ctx, h); err != nil {
			return err
		}
		bases := db.Head().Bases
		maximal, err := history.MaximalRoots(ctx, db.reader, append(slices.Clip(bases), h))
		i := slices.IndexFunc(maximal, func(r history.Root) bool { return r.Hash == h })
		if i >= 0 {
			// It is to be one of the head's bases.
			if err = db.Roots.VouchBase(ctx, maximal[i]); err == nil && !slices.Contains(db.Head().Bases, h) {
				if err = beforeMoving(); err == nil {
					err = db.Keeper.Advance(ctx, maximal[i])
				}
			}
		}
		if errors.Is(err, keep.ErrDiverged) && !slices.Equal(bases, db.Head().Bases) { // a sync has moved the head meanwhile
			return db.prepareParent(ctx, parent, beforeMoving)
		}
		if errors.Is(err, core.ErrForked) {
			return op.Unreachable("%w", err) // as errApart is
		}
		// A head can have several bases, but not one that only a fork keeps from holding another.
		if err != nil && (!errors.Is(err, keep.ErrDiverged) || len(maximal) == 1) {
			return err
		}
	}
	return nil
}

// commitLarge writes the edits straight into a run of one commit. The caller holds WriteMu.
func (db *DB) commitLarge(ctx context.Context, parent history.Version, message string, edits *input) (root chunk.Hash, err error) {
	c := head.Command{Parent: parent, Header: history.Header{Kind: history.Edit}, Message: message, Edits: edits.each}
	c.Count = edits.edits
	drafts, stop := db.startDrafts(ctx, c)
	defer stop()
	var commits []core.Logged
	if err = db.Commits.UpdateLocked(ctx, func(ctx context.Context, tx *head.Tx) (err error) {
		commits, err = tx.Write(ctx, c, drafts)
		return err
	}); err != nil {
		return root, err
	}
	return commits[len(commits)-1].Hash, nil
}
