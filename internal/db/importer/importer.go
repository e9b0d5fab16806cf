// Package importer writes the rows of a file as records.
//
// An import must be safe without the records that it may overwrite, as a boat at sea doesn't have them. Two things
// make it so. The ledger, a local index of this member's own imports, tells which rows it has imported before: those
// are left out, whatever has become of their records. And every other row is written as a [record.Import], which
// removes only what those earlier imports wrote, and turns all other values into conflicts. Looking records up, where
// that can be done, only adds to this: it counts, saves writes, and refuses an id that is another member's.
package importer

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/db/head"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/model/unjudged"
	"tidewater/internal/store/chunk"
)

// An Importer makes the imports of one folder, and keeps its ledger. It is safe for concurrent use.
type Importer struct {
	db    *atlas.DB
	store *chunk.Store
	// importMu has each import decide its rows with the last in the ledger. Take it before ledgerMu.
	importMu op.Lock
	// ledgerMu is held to change the ledger. Take it before any lock of db's but that of a sync.
	ledgerMu op.Lock
}

// New returns the importer of db, whose configuration should have [Importer.CatchUp] and [Trees] as hooks.
func New(db *atlas.DB) *Importer { return &Importer{db: db, store: db.Config().Store} }

// Options are the optional parts of an import.
type Options struct {
	Message  string
	Table    Table
	IDPrefix string // that all the table's ids start with
	Replace  bool   // write puts, over anything that differs
	Corrects bool   // the rows are corrections of whatever table or data set had their ids
	DryRun   bool
	Founded  int  // the folder version with which the atlas was created, or 0 if that is not known
	Ask      bool // fail as [atlas.DB.Confirm] does
	// Newest, unless it is nil, returns the stations' root. It is asked before a row is left out.
	Newest func(context.Context) (chunk.Hash, error)
	// Check, unless it is nil, may refuse the import once its rows are decided.
	Check func(Result) error

	beside bool // the rows replace nothing, not even this member's earlier ones
}

// A Result describes an import. Each id of its input is in one of the first four counts.
type Result struct {
	Root  chunk.Hash // of the last commit; zero for a dry run
	Lines int64      // records read

	New, Changed, Unchanged int64
	Unchecked               int64 // written without reaching the record
	Contested               int64 // changed, and the record has values that no import of this member wrote
	Removed                 int64 // copies that the input no longer has, and rows that it has mended
	NotRemoved              int64 // those that were out of reach
	NotMended               int64 // unchanged rows that keep an earlier build's reading

	Numbered RowList // lines whose id an earlier line has, and that came without a number
	Replaced RowList // written over other rows that this member imported
	Gone     RowList // in an earlier import of this table, and not in the input

	MayDouble unjudged.Count // new rows whose records under an earlier build's ids would be out of reach
}

// Import writes NDJSON records on the head, as a chain of bounded commits that joins it only when whole. It makes a
// commit even if it has no edit to write. A line may start with [RepeatPrefix], [MadePrefix] and [WasPrefix].
func (im *Importer) Import(ctx context.Context, records io.Reader, o Options) (Result, error) {
	if err := im.db.MayWrite(o.Message); err != nil && !o.DryRun {
		return Result{}, err
	}
	in := &input{Input: im.db.NewInput(), replace: o.Replace}
	defer in.Close()
	if err := in.Read(ctx, records, in.parseLine); err != nil {
		return Result{}, err
	}
	ctx, err := im.importMu.Take(ctx)
	if err != nil {
		return Result{}, err
	}
	defer im.importMu.Unlock()
	defer im.db.Work()()
	head, release := im.db.HoldHead()
	defer release()

	p, err := im.planOnLedger(withLookupTimeout(ctx), head, in, o)
	if err != nil {
		return Result{}, err
	}
	defer p.close()
	if in.Rows().Close(); o.DryRun {
		return p.result, nil
	}
	if o.Check != nil {
		err = o.Check(p.result)
	}
	if o.Ask && err == nil {
		err = im.db.Confirm(ctx, head, p.eachEdit, p.edits)
	}
	if err == nil {
		p.result.Root, err = im.commit(ctx, p)
	}
	return p.result, err
}

func withLookupTimeout(ctx context.Context) context.Context {
	if op.Timeout(ctx) == 0 {
		return op.WithTimeout(ctx, atlas.LookupTimeout)
	}
	return ctx
}

// planOnLedger decides the rows with a ledger that has all of head's imports. It rebuilds one that it finds damaged.
func (im *Importer) planOnLedger(ctx context.Context, head history.Version, in *input, o Options) (*plan, error) {
	for damaged := false; ; {
		l, err := im.catchUp(ctx, head, damaged)
		if errors.Is(err, op.ErrUnreachable) {
			return nil, op.Unreachable("this folder must first read what its member has imported before, so nothing was "+
				"imported; run sync with a station in reach, and import again: %w", err)
		} else if err != nil {
			return nil, err
		}
		p, err := im.makePlan(ctx, l, head, in, o)
		switch {
		case l.wasEmptied(): // by a sync, while the plan read its notes
			if err == nil {
				p.close()
			}
		case damaged || !errors.Is(err, errDamaged):
			return p, err
		default:
			damaged = true
		}
	}
}

// commit saves a plan's edits together with their entries in the ledger. The rows were decided without a lock, as that
// may wait for peers. So the parent is the head that was read, and whatever came since is concurrent with the import.
func (im *Importer) commit(ctx context.Context, p *plan) (chunk.Hash, error) {
	ctx, err := im.ledgerMu.Take(ctx)
	if err != nil {
		return chunk.Hash{}, err
	}
	defer im.ledgerMu.Unlock()
	// If the ledger can't take the import now, it reads the commits when it next catches up.
	l, err := openLedger(im.store)
	indexed := err == nil && l.Epoch == p.ledger.Epoch
	var tree chunk.Hash
	table := p.label().encode()
	place := im.readPlace(p.ledger) // while the writer still has its note
	if p.currency.unasked.Load() && place.Unasked.After == 0 {
		place.Unasked = noteRef{Epoch: p.ledger.Epoch, After: p.ledger.count() + 1}
	}
	var outline []byte
	if p.edits > 0 { // or no record would lead to it
		outline = []byte(p.records.outline)
	}
	commits, err := im.db.Write(ctx, head.Command{
		Parent: p.head, Writer: head.ImportWriter, Message: p.Message, Edits: p.eachEdit, Outline: outline,
		Header:       history.Header{Kind: history.Import, Table: table},
		DraftOptions: head.DraftOptions{InParts: true, Count: p.edits},
		Beside: func(ctx context.Context, _ *chunk.Batch, _ record.Dot) (err error) {
			if indexed {
				tree, err = l.treeWith(ctx, p.entries, []int{l.count()})
			}
			if errors.Is(err, errDamaged) {
				indexed, err = false, nil
			}
			if err == nil {
				place.LeftOut, err = im.withLeftOut(ctx, place.LeftOut, p.leftOut)
			}
			return err
		},
		Also: func(ctx context.Context, b *chunk.Batch, commits []core.Logged) error {
			b.Set(placeKey, history.Marshal(place))
			if err := cmp.Or(context.Cause(ctx), im.checkStillHeld(ctx, p.head)); err != nil || !indexed {
				return err
			}
			return im.saveNote(b, commits, history.NewPast(ctx, im.db.Reader(), p.head), tree, p)
		},
	})
	if err != nil {
		return chunk.Hash{}, err
	}
	return commits[len(commits)-1].Hash, nil
}

// saveNote has b store the note of an import's commits, and the tree that has their entries.
func (im *Importer) saveNote(b *chunk.Batch, commits []core.Logged, past *history.Past, tree chunk.Hash, p *plan) error {
	c := noteOf(commits[len(commits)-1])
	c.First, c.fields = commits[0].Dot.Seq, p.columns.filled.list()
	l, err := openLedger(im.store)
	if err == nil {
		err = l.add(c, past)
	}
	if l.Tree = tree; err == nil { // or else the next catching up reads the commits
		l.save(b)
		b.Set(extentKey(l.count()-1), history.Marshal(p.extent))
	}
	return past.Err()
}

// checkStillHeld refuses a parent of which a repair has meanwhile given up a commit.
func (im *Importer) checkStillHeld(ctx context.Context, parent history.Version) error {
	inHead := history.NewPast(ctx, im.db.Reader(), im.db.Head())
	lost := slices.ContainsFunc(parent.Tips, func(t history.Tip) bool { return inHead.Seq(t.Writer) < t.Seq })
	if err := inHead.Err(); err != nil || !lost {
		return err
	}
	return errors.New("a pending commit was given up meanwhile, so nothing was imported; import again")
}
