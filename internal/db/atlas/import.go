package atlas

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/credit"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

// An import must be safe without the records that it may overwrite, as a boat at
// sea doesn't have them. Two things make it so. The import log tells which rows
// this folder has imported before: those are left out, whatever has become of
// their records. And every other row is written as a record.Import, which turns
// other members' values into conflicts. Looking records up, where that can be
// done, only adds to this: it counts, saves writes, and refuses an id that is taken.
//
// A record.Import replaces values by their writer. So imports have a writer that makes
// nothing else, and the member's own edits become conflicts just as another's do.

// importTimeout is how long an import waits for records before it goes on without them.
const importTimeout = 3 * time.Second

// ImportOptions are the optional parts of an import.
type ImportOptions struct {
	Message string
	Replace bool // write puts, over anything that differs
	DryRun  bool

	NamedAfter FileName
	Corrects   bool // the input is a correction of whatever had its ids
}

// A FileName has what made ids leave out of the name of their table.
type FileName struct {
	Version string `json:"version,omitempty"` // which may be a voyage's number
	Sheet   string `json:"sheet,omitempty"`
	Chosen  bool   `json:"chosen,omitempty"` // the sheet was asked for, and not just the first
}

// variantOf returns the variant for a row's entry in the log.
func (f FileName) variantOf(r *importRow) uint32 {
	switch {
	case r.marks&markShort != 0:
		return shortVariant
	case r.marks&markMade == 0 || f.Version+f.Sheet == "":
		return 0
	}
	return uint32(xxh3.HashString(f.Version+"/"+f.Sheet))&maxVariant | 1
}

// Imported describes an import. Each id of its input is in one of the first four counts.
type Imported struct {
	Written
	New, Changed, Unchanged int64
	Unchecked               int64 // written without reaching the record
	Contested               int64 // changed, and the record has values that no import of this member wrote
	Removed                 int64 // copies that the input no longer has
	NotRemoved              int64 // those that were out of reach
}

// Import writes NDJSON records on the head. It makes a chain of bounded commits,
// which joins the head only when whole. A line may start with RepeatPrefix, MadePrefix or ShortPrefix.
func (db *DB) Import(ctx context.Context, records io.Reader, o ImportOptions) (Imported, error) {
	if err := db.MayWrite(o.Message); err != nil && !o.DryRun {
		return Imported{}, err
	}
	m := db.newImporter(o)
	defer m.close()
	if err := m.in.read(ctx, records, m.parse); err != nil {
		return Imported{}, err
	}
	if !o.DryRun {
		_ = db.CatchUpImportLog(Offline(ctx)) // with what a swap has brought; a sync does the rest
	}
	return m.run(ctx, m.eachBatch)
}

// RemoveSpareCopies deletes the records of those copies of rows that earlier imports
// had to leave, as far as they are in reach now and nobody has edited them.
func (db *DB) RemoveSpareCopies(ctx context.Context) (Imported, error) {
	if _, some, err := db.store.Meta(spareCopiesKey); err != nil || !some {
		return Imported{}, err
	}
	m := db.newImporter(ImportOptions{Message: "Remove the copies of rows that an import at sea no longer had"})
	defer m.close()
	m.sweeping = true
	return m.run(ctx, m.eachSpare)
}

// A rowSource passes batches of rows to check.
type rowSource func(ctx context.Context, check func([]importRow)) error

func (db *DB) newImporter(o ImportOptions) *importer {
	m := &importer{db: db, ImportOptions: o, in: newInput(db.cfg.Space), entries: db.cfg.Space.NewSet(), replaced: db.cfg.Space.NewSet()}
	m.credit, _ = credit.Parse(o.Message)
	return m
}

func (m *importer) close() {
	m.in.close()
	m.entries.Close()
	m.replaced.Close()
}

// lastCommit returns the commit whose writer is to go on. A revert restores
// values that no later import may replace unasked, so it has a writer of its own.
func (m *importer) lastCommit() own {
	if m.undoing {
		return own{}
	}
	return m.db.state.Imports
}

// run decides the rows, and commits those that count.
func (m *importer) run(ctx context.Context, rows rowSource) (Imported, error) {
	db := m.db
	ctx, err := db.importMu.Take(ctx)
	if err != nil {
		return Imported{}, err
	}
	defer db.importMu.Unlock()
	m.was, m.open = db.snapshot()
	defer db.Hold(m.was.Head.Bases...)()
	defer db.Work()()
	if m.log, err = db.importLog(); err != nil {
		return Imported{}, err
	}
	m.sum.Lines = m.in.byID.Rows()
	switch err = m.plan(ctx, rows); {
	case err != nil || m.DryRun:
	case m.sum.Edits > 0:
		m.in.edits = m.sum.Edits
		if err = db.Confirm(ctx, m.was.Head, m.in.each, m.in.edits); err == nil {
			err = m.save(ctx, func() (err error) {
				m.sum.Root, err = db.commitLarge(ctx, m.was.Head, m.Message, m.in, m)
				return err
			})
		}
	case m.entries.Rows() > 0:
		err = m.save(ctx, func() error {
			var b chunk.Batch
			last := m.was.Imports.Tip
			if err := m.updateLog(ctx, &b, record.Dot{Writer: last.Writer, Seq: last.Seq + 1}); err != nil {
				return err
			}
			return db.persist(&b)
		})
	}
	if err == nil && m.sweeping && m.sum.NotRemoved == 0 {
		var b chunk.Batch
		b.Delete(spareCopiesKey)
		_ = db.store.Apply(&b) // else the log is merely read once more
	}
	return m.sum, err
}

// save calls write under writeMu. The rows were decided without it, as that may wait for
// peers. So the import's parent is the head that it read, and whatever came since is concurrent with it.
func (m *importer) save(ctx context.Context, write func() error) error {
	f := editFolder{db: m.db, in: m.in, folded: true}
	unlock, err := f.takeTurn(ctx, &m.was.Head)
	if err != nil {
		return err
	}
	defer unlock()
	if log, err := m.db.importLog(); err != nil {
		return err
	} else if log.root != m.log.root {
		return errors.New("an earlier import was undone meanwhile, so nothing was imported; import again")
	}
	return write()
}

// An importer decides what to do with each row of one import.
type importer struct {
	ImportOptions
	db      *DB
	in      *input
	log     importLog
	was     state    // when the import began to decide its rows
	open    *openRun // likewise
	credit  credit.Credit
	entries *extsort.Set // id → its new entry in the log
	// replaced maps a line to its id and its record's fields, where those are what a put left of the earlier import.
	replaced *extsort.Set
	sweeping bool // its rows are the log's spare copies
	undoing  bool // it only brings the log's new entries to the revert of an import

	unbroken bool // no other copy of the folder has gone on from its last import

	inHead  *history.Past         // as far as it is aboard
	view    func() (*view, error) // of the head
	blind   atomic.Bool           // records are out of reach
	large   sync.Map              // line → the error of a record that is more than one edit may write
	authors sync.Map              // writer → func() (own bool, err error)
	imports sync.Map              // dot → func() (isImport bool, err error)
	undone  sync.Map              // the dot of a revert, and a writer → func() ([]history.Info, error), the import that it undid
	rowsOf  sync.Map              // dot → func() ([]importedRow, error)
	made    sync.Map              // writer → the number of its last commit here, or 0
	reverts sync.Map              // dot → func() (isRevert bool, err error)
	credits sync.Map              // dot → func() bool, which says whether its commit has the import's credit

	runsMu sync.Mutex
	runs   map[record.Writer][]history.Info // of this member's, as far as they were needed
	pasts  map[chunk.Hash]*history.Past     // of those, by their tips

	mu                           sync.Mutex // guards what follows, and the input's size
	amends, removals, newEntries *extsort.Writer
	correctedUnchecked           bool
	newReplaced                  *extsort.Writer
	sum                          Imported
}

// plan amends the input to the edits to commit, and gathers the log's new entries.
func (m *importer) plan(ctx context.Context, each rowSource) error {
	if op.Timeout(ctx) == 0 {
		ctx = op.WithTimeout(ctx, importTimeout)
	}
	m.inHead = history.NewPast(Offline(ctx), m.db.reader, m.was.Head)
	m.runs, m.pasts = map[record.Writer][]history.Info{}, map[chunk.Hash]*history.Past{}
	last := m.was.Imports.Tip
	m.unbroken = m.db.continuity.holds(last) && m.inHead.Seq(last.Writer) == last.Seq
	var opened *view
	m.view = sync.OnceValues(func() (_ *view, err error) {
		if opened, err = m.db.view(ctx, m.was.Head); err == nil {
			opened.conflicts, opened.piecemeal = true, true
		}
		return opened, err
	})
	m.amends, m.removals, m.newEntries = m.in.amends.NewWriter(), m.in.pieces.NewWriter(), m.entries.NewWriter()
	m.newReplaced = m.replaced.NewWriter()
	checks, checkCtx := errgroup.WithContext(ctx)
	checks.SetLimit(min(op.Workers(), maxCheckers))
	err := each(checkCtx, func(rows []importRow) {
		checks.Go(func() error {
			return InPieces(rows, func(rows []importRow) error { return m.check(checkCtx, rows) })
		})
	})
	err = cmp.Or(checks.Wait(), err, m.amends.Close(), m.removals.Close(), m.newEntries.Close(), m.newReplaced.Close())
	if m.in.byID.Close(); opened != nil {
		opened.close()
	}
	if err != nil || m.replaced.Rows() == 0 {
		return err
	}
	return m.checkRemovedFields()
}

// checkRemovedFields refuses a row that may bring back a field which a put has removed.
// A put stores nothing for such a field, so there is nothing for the row to conflict with.
func (m *importer) checkRemovedFields() error {
	it := m.replaced.Read(nil, nil)
	defer it.Close()
	more := it.Next()
	err := m.in.each(func(e record.Edit) error {
		if !more {
			return nil
		}
		now, err := record.DecodeEdit(it.Value())
		if err != nil || !bytes.Equal(now.ID, e.ID) {
			return err
		}
		has := map[string]bool{}
		for field := record.Iterate(now.Fields); field.Next(); {
			has[string(field.Name)] = true
		}
		fields, _ := record.CutReplaced(e.Fields)
		for field := record.Iterate(fields); field.Next(); {
			if !has[string(field.Name)] {
				return op.BadInput("record %q has been replaced since you imported it, by one without %q, so nothing was imported; "+
					"patch that field to set or unset it, and import again; to overwrite all edits, give --replace", e.ID, field.Name.String())
			}
		}
		more = it.Next()
		return nil
	})
	return cmp.Or(err, it.Err())
}

// eachSpare passes on the log's spare copies, as surplus rows.
func (m *importer) eachSpare(ctx context.Context, check func([]importRow)) error {
	var batch []importRow
	err := m.log.each(ctx, entrySpare, func(id []byte, e importEntry) error {
		if e.flags&entryHeld == 0 {
			return nil
		}
		batch = append(batch, importRow{key: index.DocKey(nil, id), digest: e.digest, before: e, repeat: e.flags&entryRepeat != 0, surplus: true})
		if len(batch) == lookupKeys {
			check(batch)
			batch = nil
		}
		return nil
	})
	check(batch)
	return err
}

// eachBatch passes on the rows that count, each with its id and its entry in the log.
func (m *importer) eachBatch(ctx context.Context, check func([]importRow)) error {
	it := m.in.byID.Read(nil, nil)
	defer it.Close()
	groups := settle.NewGroups(it)
	var group, batch []importRow
	var size int
	var done int64
	for _, ok := groups.Peek(); ok; _, ok = groups.Peek() {
		key, rows := groups.Take()
		var err error
		if group, err = m.group(ctx, group[:0], key, rows); err != nil {
			return err
		}
		done += int64(len(rows))
		for _, r := range group {
			if batch, size = append(batch, r), size+r.size; len(batch) < lookupKeys && size < lookupBytes {
				continue
			}
			check(batch)
			batch, size = make([]importRow, 0, len(batch)), 0
			op.Report(ctx, op.Progress{Stage: "checking", Unit: "records", Done: done, Total: m.sum.Lines})
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
		}
	}
	check(batch)
	return it.Err()
}

// check looks up the records of the rows that need it, and decides each row.
func (m *importer) check(ctx context.Context, rows []importRow) error {
	slices.SortFunc(rows, func(a, b importRow) int { return bytes.Compare(a.key, b.key) })
	keys := make(prolly.Keys, 0, len(rows))
	for _, r := range rows {
		if !m.known(r) {
			keys = append(keys, r.key)
		}
	}
	states, reached, err := m.states(ctx, keys)
	if err != nil {
		return err
	}
	for i := range rows {
		r := &rows[i]
		if m.known(*r) {
			r.same = true
			continue
		}
		state, outdated := states[0], true
		r.unchecked, states, reached = !reached[0], states[1:], reached[1:]
		if m.logged(*r) {
			outdated, err = m.isOutdated(ctx, r, state)
		}
		if !outdated {
			r.same, r.unchecked = true, false
		} else if !r.unchecked {
			err = m.compare(ctx, r, state)
		}
		if err != nil {
			return err
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for i := range rows {
		if err := m.decide(&rows[i]); err != nil {
			return err
		}
	}
	return nil
}

// known reports whether the log alone says that a row is to be left out.
func (m *importer) known(r importRow) bool {
	return m.logged(r) && m.unbroken && r.before.writer == m.was.Imports.Tip.Writer
}

// logged reports whether a row is as the log has it, and so to be left out unless that is outdated.
func (m *importer) logged(r importRow) bool {
	return !m.Replace && !r.surplus && r.before.standing() == r.digest
}

// states looks up records, and says which it could reach. Once peers have failed it, it makes do with what is aboard.
func (m *importer) states(ctx context.Context, keys prolly.Keys) (states []record.State, reached []bool, err error) {
	states, reached = make([]record.State, len(keys)), slices.Repeat([]bool{true}, len(keys))
	if len(keys) == 0 || m.was.Head.Equal(history.Settled(m.db.Empty().Hash)) {
		return states, reached, nil
	}
	v, err := m.view()
	if err == nil && !m.blind.Load() {
		if states, err = v.states(ctx, keys); !errors.Is(err, op.ErrUnreachable) {
			return states, reached, err
		}
		m.blind.Store(true)
	}
	if v != nil {
		states, reached, err = v.heldStates(ctx, keys)
	}
	if errors.Is(err, op.ErrUnreachable) {
		return make([]record.State, len(keys)), make([]bool, len(keys)), nil
	}
	return states, reached, err
}

// compare notes what a row's record shows, and who wrote it.
func (m *importer) compare(ctx context.Context, r *importRow, state record.State) (err error) {
	if r.live = state.Live(); r.live && !r.surplus {
		var buf [1024]byte
		r.same = xxh3.Hash(state.AppendShown(buf[:0])) == r.digest && !(m.Replace && (state.HasConflict() || m.lacksCredit(ctx, state)))
	}
	if r.same {
		r.borrowed, r.lenders = lendersIn(m.was.Head, state)
	}
	if state == nil || r.same || m.Replace {
		return nil
	}
	var dots []record.Dot
	state.Dots(func(d record.Dot) { dots = append(dots, d) })
	held, standing := r.before.flags&entryHeld != 0, r.before.standing()
	// No edit can be lost if the record is still the row that was last imported, or if a revert has deleted it.
	unedited := (held || r.surplus) && r.live && !state.HasConflict() && xxh3.Hash(state.AppendShown(nil)) == standing ||
		r.before.exists() && !held && !r.live && !r.before.restores && m.isReverted(ctx, state, r.before.replaceableUndoer())
	if m.sweeping && slices.ContainsFunc(dots, func(d record.Dot) bool { return !r.before.wasThere(d) }) {
		r.edited = true
		return nil
	}
	r.others = state.Crowded() // a summary lists only one of its dots
	replaceable := append(r.before.replaceable(), m.was.Imports.Tip.Writer)
	for _, d := range dots {
		own := slices.Contains(replaceable, d.Writer)
		if !own {
			if own, err = m.isOwn(ctx, d); err != nil {
				break
			}
			imported := unedited && !(own && r.live && !r.surplus && m.mayRestore(ctx, d))
			if own && !r.before.exists() && len(dots) == 1 { // the log may have been lost
				if imported, err = m.isImport(ctx, d); err != nil {
					break
				}
			}
			r.others, r.edited = r.others || !own, r.edited || own && !imported
			own = own && imported
		}
		if own && !slices.Contains(r.own, d.Writer) && len(r.own) < record.MaxReplaced-2 {
			r.own = append(r.own, d.Writer)
		}
	}
	// A delete has removed all fields, and becomes a conflict with the whole row.
	if standing != 0 && r.live && !unedited && (r.others || r.edited) && !r.before.remainsAmong(dots) {
		_, fields := state.Cut()
		r.fields = append([]byte{}, fields...)
	}
	if errors.Is(err, op.ErrUnreachable) {
		m.blind.Store(true)
		r.unchecked = true
		return nil
	}
	if err == nil && r.others && (!r.before.exists() || r.before.takenBack()) {
		return op.BadInput("another member has written a record %q that differs from this one, so nothing was imported; "+
			"if they are different records, give --id-prefix; to overwrite theirs, give --replace", index.ID(r.key))
	}
	return err
}

// lacksCredit reports whether a record is known not to have the import's credit, which only writing it again can give it.
func (m *importer) lacksCredit(ctx context.Context, state record.State) bool {
	has := m.credit == credit.Credit{}
	state.Dots(func(d record.Dot) {
		// The journal's commits have no credit. To look them up would seal it, and so wait for the turn that the import holds.
		if open := m.open; has || open != nil && d.Writer == open.info.Writer && d.Seq >= open.info.First {
			return
		}
		answer, _ := m.credits.LoadOrStore(d, sync.OnceValue(func() bool {
			if m.blind.Load() {
				ctx = Offline(ctx)
			}
			c, err := credit.Finder{Reader: m.db.reader, FindRuns: m.db.FindRuns}.Find(ctx, credit.Tally{d.Writer: {d.Seq: 1}})
			if err != nil || c.Incomplete {
				m.blind.Store(true)
				return true
			}
			return c.Joined() == m.credit
		}))
		has = answer.(func() bool)()
	})
	return !has
}

// isOwn reports whether a dot's writer is one of this member's, as the run of its commit tells.
func (m *importer) isOwn(ctx context.Context, d record.Dot) (bool, error) {
	db := m.db
	if db.cfg.Signer == nil || d.Writer == m.was.Own.Tip.Writer { // whose commits may not be in a run yet
		return db.cfg.Signer != nil, nil
	}
	answer, ok := m.authors.Load(d.Writer)
	if !ok {
		answer, _ = m.authors.LoadOrStore(d.Writer, sync.OnceValues(func() (bool, error) {
			if m.blind.Load() {
				ctx = Offline(ctx)
			}
			run, _, err := db.RunOf(ctx, d)
			return err == nil && run.Author == db.cfg.Signer.PublicKey(), err
		}))
	}
	return answer.(func() (bool, error))()
}

// isImport reports whether a dot of this member's is that of an import without --replace, which looks like any other put.
func (m *importer) isImport(ctx context.Context, d record.Dot) (bool, error) {
	if d.Writer == m.was.Own.Tip.Writer && m.open != nil && d.Seq >= m.open.info.First {
		return false, nil // it is in the journal
	}
	answer, ok := m.imports.Load(d)
	if !ok {
		answer, _ = m.imports.LoadOrStore(d, sync.OnceValues(func() (is bool, err error) {
			if m.blind.Load() {
				ctx = Offline(ctx)
			}
			err = m.db.eachEditOf(ctx, d, func(e record.Edit) { is = is || e.Op == record.Import })
			return is, err
		}))
	}
	return answer.(func() (bool, error))()
}

// isReverted reports whether a deleted record is known to be so by a revert. Folders of version 1 noted no undoer, so only the message tells.
func (m *importer) isReverted(ctx context.Context, state record.State, undoer record.Writer) bool {
	marks := valuesOf(state)[record.DeletedField]
	if len(marks) != 1 {
		return false
	}
	d := marks[0].Dot
	if undoer != (record.Writer{}) { // another revert may have put back another member's delete
		return d.Writer == undoer
	}
	is, _ := m.isRevert(ctx, d)
	return is
}

// isRevert reports whether the message of a dot's commit is that of a revert.
func (m *importer) isRevert(ctx context.Context, d record.Dot) (bool, error) {
	answer, _ := m.reverts.LoadOrStore(d, sync.OnceValues(func() (bool, error) {
		if m.blind.Load() {
			ctx = Offline(ctx)
		}
		run, _, err := m.db.RunOf(ctx, d)
		return err == nil && revertedBy(run.Commits[d.Seq-run.First].Message) != "", err
	}))
	return answer.(func() (bool, error))()
}

// mayRestore reports whether a dot of this member's may be that of the revert of an import.
// Such a revert writes over the values that the import had displaced, so its own may stand for another member's.
func (m *importer) mayRestore(ctx context.Context, d record.Dot) bool {
	if d.Writer == m.was.Own.Tip.Writer || !HasMark(d.Writer, m.db.cfg.Signer.PublicKey()) {
		return false
	}
	is, err := m.isRevert(ctx, d)
	return is || err != nil
}

// eachEditOf passes f the edits of a dot's commit.
func (db *DB) eachEditOf(ctx context.Context, dot record.Dot, f func(record.Edit)) error {
	_, info, err := db.RunOf(ctx, dot)
	if err == nil {
		_, err = db.ReadRun(ctx, info, func(d record.Dot, e record.Edit) error {
			if d.Seq == dot.Seq && d.Time == dot.Time {
				f(e)
			}
			return nil
		})
	}
	return err
}

// decide counts a row, amends its line, and notes its entry in the log. The caller holds mu.
func (m *importer) decide(r *importRow) (err error) {
	if err := m.checkLarge(r); err != nil {
		return err
	}
	id, entry := index.ID(r.key), r.before
	if err := m.checkVariant(r); err != nil {
		return err
	}
	if r.same && m.logged(*r) && entry.flags&entryHeld == 0 { // it stands by a revert, which may yet be undone
		m.count(r)
		return m.amend(r)
	}
	variant := m.NamedAfter.variantOf(r)
	if r.surplus {
		entry.earlier = 0
	} else if !r.same || !r.before.holds(r.digest) {
		entry.earlier, entry.borrowed, entry.lenders = r.before.standing(), r.borrowed, r.lenders
		entry.variant, entry.earlierVariant = variant, r.before.standingVariant()
		if entry.earlier == 0 && (r.same || !r.live) {
			entry.earlierVariant = variant
		}
	} else if m.Corrects || m.Replace {
		entry.variant = variant
	}
	entry.flags, entry.digest = entry.flags&(entryApart|entryUnchecked)|entryHeld, r.digest
	if r.repeat {
		entry.flags |= entryRepeat
	}
	written := !r.same
	switch {
	case !r.surplus:
		m.count(r)
		if err = m.amend(r); written {
			entry.flags |= entryWritten
		}
		if m.Replace {
			entry.flags &^= entryUnchecked
		} else if written && r.unchecked && r.before.standing() != 0 {
			entry.flags, m.correctedUnchecked = entry.flags|entryUnchecked, true
		}
	case r.unchecked && !m.Replace: // a delete leaves no conflict, so it must be sure to hide nobody's edit
		written, entry.flags, m.sum.NotRemoved = false, entry.flags|entrySpare, m.sum.NotRemoved+1
	case !r.unchecked && (r.others || r.edited || !r.live):
		written = false
	default:
		e := record.Edit{Op: record.Delete, ID: id}
		entry.flags, r.size, m.sum.Removed = entry.flags&^entryHeld|entryUndone, e.Size(), m.sum.Removed+1
		if entry.restores = false; m.sweeping {
			entry.flags |= entrySpare // for a revert of the import that it was left by
		}
		err = m.removals.Add(lineKey(afterLastLine+uint64(m.sum.Removed)), e.Append([]byte{0}))
	}
	if written {
		m.sum.Edits, m.in.bytes = m.sum.Edits+1, m.in.bytes+int64(r.size)
	}
	if err != nil || entry == r.before {
		return err
	}
	if entry.flags&^r.before.flags&(entrySpare|entryUnchecked) != 0 {
		entry.flags |= entryDeferred
	}
	var buf [fullEntrySize + earlierSize + variantSize]byte
	return m.newEntries.Add(id, entry.append(buf[:0]))
}

// checkVariant refuses a row that would change a record, and may be no correction of it.
func (m *importer) checkVariant(r *importRow) error {
	before, name := r.before, m.NamedAfter
	fits := func(logged uint32) bool {
		// Older builds noted no variant. A name that shows none is taken for theirs.
		return logged == name.variantOf(r) || logged == 0 && r.marks&markMade != 0 && name.Version == "" && !name.Chosen
	}
	switch {
	case m.Replace || m.Corrects || r.same:
	case fits(before.standingVariant()) && (before.standing() > unknownRow || fits(before.variant)): // else either row may stand
	case r.marks&markMade != 0 && (r.live || before.standing() != 0):
		return op.BadInput("record %q may be from another file or sheet, whose ids start alike, so nothing was imported; "+
			"if this is another table, give --dataset a new name; if it corrects that one, give --corrects", index.ID(r.key))
	case r.marks&markShort != 0 && before.standing() != 0:
		return op.BadInput("record %q may lose measurements or other rows that it was imported with, as their eventID is another's, so nothing was imported; "+
			"mend their eventID, or give --corrects to leave them out", index.ID(r.key))
	}
	return nil
}

// checkLarge lets a record that merges have made too large for one edit be restored, where there is none.
// Patches write most of it, and those would replace others' values without a conflict.
func (m *importer) checkLarge(r *importRow) error {
	large, ok := m.large.Load(r.line)
	switch {
	case !ok || r.surplus || r.same || m.Replace:
		return nil
	case r.unchecked:
		return op.Unreachable("line %d: %v, unless it is known to be new; import it with a station in reach", r.line, large)
	case r.live || r.others || r.edited && r.before.flags&entryUndone == 0:
		return op.BadInput("line %d: %w, unless it is new or you give --replace", r.line, large.(error))
	}
	return nil
}

func (m *importer) count(r *importRow) {
	switch {
	case r.same:
		m.sum.Unchanged++
	case r.unchecked:
		m.sum.Unchecked++
	case r.others || r.edited:
		m.sum.Changed, m.sum.Contested = m.sum.Changed+1, m.sum.Contested+1
	case r.live:
		m.sum.Changed++
	default:
		m.sum.New++
	}
}

// amend drops a row's line, or gives its edit another id and the writers to replace. The caller holds mu.
func (m *importer) amend(r *importRow) error {
	if r.same {
		return m.amends.Add(lineKey(r.line), nil)
	}
	if r.fields != nil {
		if err := m.newReplaced.Add(lineKey(r.line), record.Edit{Op: record.Patch, ID: index.ID(r.key), Fields: r.fields}.Append(nil)); err != nil {
			return err
		}
	}
	for _, w := range r.before.replaceable() {
		if !m.Replace && !slices.Contains(r.own, w) {
			r.own = append(r.own, w)
		}
	}
	if len(r.own) == 0 && !r.moved {
		return nil
	}
	return m.amends.Add(lineKey(r.line), record.Edit{Op: record.Import, ID: index.ID(r.key)}.Replacing(r.own...).Append(nil))
}
