package importer

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/head"
	"tidewater/internal/db/view"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/extsort"
)

// A batch has so many rows, or so many bytes of their edits, and so many batches are checked at once.
const (
	batchRows     = 16 << 10
	batchBytes    = 8 << 20
	batchesAtOnce = 8
)

// A plan is what an import is to do with each of its rows. It must be closed.
type plan struct {
	Options
	head         history.Version
	in           atlas.Input
	ledger       *ledger
	reader       *ledgerReader
	records      *records
	currency     currency
	renaming     renaming
	roll         rollCall
	scopes       []Scope
	oldIDsUnread atomic.Bool // some were out of reach
	oldHash      uint32      // of the table, as the old log has it
	probe        []byte      // a buffer of leftOver's

	othersAreLoose, looseUnread, tookLooseIDs bool // see accents.go

	entries  *extsort.Set // id → its entry in the ledger
	removals *extsort.Set // id → the edit that removes a surplus copy
	leftOut  *extsort.Set // id → the digest of a row that is left out with no station to ask
	// replaced maps a line to its id and its record's fields, where those are what an old put left of an old import.
	replaced *extsort.Set

	mu                                               sync.Mutex // guards what follows
	amender                                          atlas.Amender
	newEntries, newRemovals, newReplaced, newLeftOut *extsort.Writer
	entry                                            []byte // a buffer
	result                                           Result
	extent                                           extent // of the new entries
	edits                                            int64
	numbered                                         bool // one of them is of a repeat

	comparisons map[record.Dot]*comparison // by the command that first imported the ids
	columns     columns
	madeIDs     bool // are among those compared
	mended      mendedRows
	occasions   occasions
}

// makePlan amends the input to the edits to commit on head, and gathers their entries for the ledger.
func (im *Importer) makePlan(ctx context.Context, l *ledger, head history.Version, in *input, o Options) (p *plan, err error) {
	db, space := im.db, im.db.Config().Space
	p = &plan{Options: o, head: head, in: in.Input, ledger: l, oldHash: oldTableHash(o.Table), result: Result{Lines: in.Rows().Rows()}}
	p.Table, p.comparisons = o.Table.bounded(), map[record.Dot]*comparison{}
	p.reader = l.at(history.NewPast(ctx, db.Reader(), head), db.Config().Signer)
	p.scopes = in.scopes.list
	for _, s := range p.scopes {
		if err := p.findRevision(ctx, s); err != nil {
			return nil, err
		}
	}
	p.records = openRecords(ctx, db, head, o.Message)
	if outline := in.outline.Load(); outline != nil {
		p.records.outline = *outline
	}
	p.records.input, p.columns.inputFields = &in.fields, &in.fields
	defer p.records.close()
	if in.loose.Load() {
		if p.othersAreLoose, err = p.findLooseRecords(ctx); err != nil {
			return nil, err
		}
	}
	p.currency = im.currencyOf(ctx, p)
	p.entries, p.removals, p.replaced = space.NewSet(), space.NewSet(), space.NewSet()
	p.leftOut = space.NewSet()
	p.amender, p.newLeftOut = in.Amend(db), p.leftOut.NewWriter()
	p.newEntries, p.newRemovals, p.newReplaced = p.entries.NewWriter(), p.removals.NewWriter(), p.replaced.NewWriter()
	p.roll = rollCall{present: space.NewSet(), fresh: space.NewSet(), imports: map[int]bool{}, counts: map[int]int64{}}
	defer p.roll.present.Close()
	defer p.roll.fresh.Close()
	p.roll.writer, p.roll.freshWriter = p.roll.present.NewWriter(), p.roll.fresh.NewWriter()

	checks, checkCtx := errgroup.WithContext(ctx)
	checks.SetLimit(min(op.Workers(), batchesAtOnce))
	err = p.eachBatch(checkCtx, func(rows []row) {
		checks.Go(func() error {
			return view.InPieces(rows, func(rows []row) error { return p.check(checkCtx, rows) })
		})
	})
	if err = cmp.Or(checks.Wait(), err, p.roll.writer.Close(), p.roll.freshWriter.Close()); err == nil {
		err = p.findGone(ctx)
	}
	err = cmp.Or(err, p.amender.Close(), p.newEntries.Close(), p.newRemovals.Close(), p.newReplaced.Close(), p.newLeftOut.Close())
	err = cmp.Or(err, p.columns.check(), p.checkComparisons(), p.columns.checkKnown(), p.checkOldIDsRead())
	for i := 0; i < len(p.scopes) && err == nil && p.renaming.from == nil && !p.tookLooseIDs; i++ {
		err = p.checkDoubles(ctx, p.scopes[i])
	}
	if err == nil && p.replaced.Rows() > 0 {
		err = p.checkRemovedFields()
	}
	if err = cmp.Or(err, p.checkPairs()); err != nil {
		p.close()
		return nil, err
	}
	return p, nil
}

func (p *plan) close() {
	p.entries.Close()
	p.removals.Close()
	p.replaced.Close()
	p.leftOut.Close()
}

// eachEdit is the plan's head.Edits.
func (p *plan) eachEdit(f func(record.Edit) error) error {
	if p.edits > p.removals.Rows() {
		if err := p.in.Each(f); err != nil {
			return err
		}
	}
	return head.EditsIn(p.removals, nil, nil)(f)
}

// eachBatch passes on the rows, each with its id and that id's history.
func (p *plan) eachBatch(ctx context.Context, check func([]row)) error {
	it := p.in.Rows().Read(nil, nil)
	defer it.Close()
	groups := settle.NewGroups(it)
	var group, batch []row
	var size int
	var done int64
	for _, ok := groups.Peek(); ok; _, ok = groups.Peek() {
		key, values := groups.Take()
		var err error
		if group, err = p.readGroup(ctx, group[:0], key, values); err != nil {
			return err
		}
		done += int64(len(values))
		for i := range group {
			if err := p.notePresent(ctx, &group[i]); err != nil {
				return err
			}
			if batch, size = append(batch, group[i]), size+group[i].size; len(batch) < batchRows && size < batchBytes {
				continue
			}
			check(batch)
			batch, size = make([]row, 0, len(batch)), 0
			op.Report(ctx, op.Progress{Stage: "checking", Unit: "records", Done: done, Total: p.in.Rows().Rows()})
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
		}
	}
	check(batch)
	return it.Err()
}

// readGroup appends the like rows that were sorted under one key. Lines with one id are numbered here, unless
// their reader has done so.
func (p *plan) readGroup(ctx context.Context, group []row, key []byte, values [][]byte) (_ []row, err error) {
	slices.SortFunc(values, bytes.Compare)
	if values, err = p.withoutSuperseded(ctx, key, values); err != nil {
		return nil, err
	}
	plain, number := false, 1
	under, renamed := key, false
	for i, value := range values {
		r := readRow(key, value)
		if i == 0 {
			if under, renamed, err = p.earlierKey(ctx, key, r); err == nil && !renamed && r.loose != nil {
				under, renamed, err = p.looseKey(ctx, key, r)
			}
			if err != nil {
				return nil, err
			}
		}
		if r.moved = renamed; renamed {
			r.key = slices.Concat(under, r.key[len(key):])
		}
		if !r.repeat && plain {
			if number, err = p.number(&r, number); err != nil {
				return nil, err
			}
		}
		plain = plain || !r.repeat
		if r.past, err = p.reader.history(ctx, r.id()); err != nil {
			return nil, err
		}
		if err := p.readOldID(ctx, &r); err != nil {
			return nil, err
		}
		group = append(group, r)
	}
	return p.withEarlierIDs(ctx, under, group)
}

// check looks up the records of the rows that need it, and decides each row.
func (p *plan) check(ctx context.Context, rows []row) error {
	var unsure []*row
	for i := range rows {
		if r := &rows[i]; !p.leavesOut(r) || r.past.mayBeBehind || p.records.mayBeUndone(ctx, r) {
			unsure = append(unsure, r)
		}
	}
	if err := p.records.lookUp(ctx, unsure, p.Replace); err != nil {
		return err
	}
	if err := p.checkUnreadIDs(ctx, unsure); err != nil {
		return err
	}
	if err := cmp.Or(p.checkOldIDs(ctx, unsure), p.checkFormerIDs(ctx, unsure), p.checkUnclearRows(ctx, unsure)); err != nil {
		return err
	}
	for _, r := range unsure {
		if err := p.refusal(r); err != nil {
			return err
		}
	}
	if err := cmp.Or(p.checkCurrent(rows), p.checkAgreed(ctx, unsure)); err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for i := range rows {
		if err := p.decide(&rows[i]); err != nil {
			return err
		}
	}
	return nil
}
