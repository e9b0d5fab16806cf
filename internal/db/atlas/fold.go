package atlas

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/db/roots"
	"tidewater/internal/db/view"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/extsort"
)

// maxCheckers bounds the memory of the lookups that are under way.
const maxCheckers = 8

// A folder amends an input to one edit for each id, on the last of its lines,
// and checks the edits against the parent.
type editFolder struct {
	db     *DB
	in     *input
	parent history.Version
	// trusted, unless it is nil, is read in the place of a parent that the caller has named.
	trusted *history.Version
	// later says that the parent is collected, and that trusted comes after it.
	later bool
	// inBulk says that the edits were worked out from what the records show, and nobody has looked at their conflicts.
	inBulk bool
	// ask is set by [Lines.AskFirst].
	ask bool
	// lineages is nil if the edits were committed before, and so are complete.
	lineages *Lineages

	folded, read bool // on parent; and that took reading it

	view   func() (*view.View, error) // of the parent
	bad    firstBadLine
	unsure []unsureEdit
	size   int // of unsure

	mu     sync.Mutex // guards what follows, and the input's counts
	amends *extsort.Writer
	absent map[string]bool // what is known of a collected parent's records
}

// An unsureEdit waits for the parent's state of its record.
type unsureEdit struct {
	key []byte
	lineEdit
	firstLine uint64
	firstOp   record.Op
	amended   bool // the edit is no longer its line's
}

// foldOn folds the input afresh, unless what it did before still stands. A boat
// always reads again, as it counts on the records being aboard, and may have collected them.
func (f *editFolder) foldOn(ctx context.Context, parent history.Version) error {
	stands := f.folded && (!f.read || f.db.cfg.Ashore && f.parent.Equal(parent))
	if f.parent = parent; stands {
		return nil
	}
	f.in.amends.Close()
	f.in.amends, f.in.edits, f.in.bytes = f.db.cfg.Space.NewSet(), 0, 0
	f.unsure, f.size, f.bad = nil, 0, firstBadLine{}
	err := f.fold(ctx)
	f.folded = err == nil
	return err
}

func (f *editFolder) fold(ctx context.Context) error {
	var opened *view.View
	f.view = sync.OnceValues(func() (_ *view.View, err error) {
		if opened, err = f.db.Views.Open(ctx, *cmp.Or(f.trusted, &f.parent)); err == nil {
			opened.ForCommit, opened.UnderRows = true, true
		}
		return opened, err
	})
	f.amends = f.in.amends.NewWriter()
	checks, checkCtx := errgroup.WithContext(ctx)
	checks.SetLimit(min(op.Workers(), maxCheckers))
	err := f.eachBatch(checkCtx, func(batch []unsureEdit) {
		checks.Go(func() error { return f.check(checkCtx, batch) })
	})
	if err == nil {
		err = f.check(checkCtx, f.unsure)
	}
	err = cmp.Or(checks.Wait(), err, f.amends.Close())
	if f.read = opened != nil; f.read {
		opened.Close()
	}
	if core.NotAboard(ctx, err) {
		return err // an earlier line may turn out bad
	}
	return cmp.Or(f.bad.get(), err)
}

// eachBatch folds every id's lines, and passes on the unsure edits whenever there are enough.
func (f *editFolder) eachBatch(ctx context.Context, check func([]unsureEdit)) error {
	it := f.in.byID.Read(nil, nil)
	defer it.Close()
	groups := settle.NewGroups(it)
	for done := int64(1); ; done++ {
		if _, ok := groups.Peek(); !ok {
			return it.Err()
		}
		if err := f.group(groups.Take()); err != nil {
			return err
		}
		if len(f.unsure) == view.LookupKeys || f.size >= view.LookupBytes {
			check(f.unsure)
			f.unsure, f.size = nil, 0
		}
		if done%view.LookupKeys == 0 {
			op.Report(ctx, op.Progress{Stage: "checking", Unit: "records", Done: done, Total: f.in.byID.Rows()})
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
		}
	}
}

func (f *editFolder) group(key []byte, rows [][]byte) (err error) {
	slices.SortFunc(rows, bytes.Compare)
	id := index.ID(key)
	e := unsureEdit{lineEdit: readLineEdit(id, rows[0])}
	e.firstLine, e.firstOp = e.line, e.Op
	patched := false
	for _, row := range rows[1:] {
		if err := f.amend(e.line, nil); err != nil {
			return err
		}
		then := readLineEdit(id, row)
		if patched = then.Op == record.Patch; e.Op == record.Delete && then.Op != record.Put {
			err = noSuchRecord(id)
		} else if patched {
			then.Edit, err = record.Fold(e.Edit, then.Edit)
			then.size = then.Size()
		}
		if err != nil {
			f.bad.note(then.line, err)
			return nil
		}
		e.lineEdit = then
	}
	if e.amended = patched; e.firstOp == record.Put {
		return f.keep(e)
	}
	e.key, e.Edit = bytes.Clone(key), e.Clone()
	f.unsure, f.size = append(f.unsure, e), f.size+e.size
	return nil
}

func noSuchRecord(id []byte) error {
	return op.BadInput("there is no record %q to patch or delete", id)
}

func (f *editFolder) keep(e unsureEdit) error {
	f.mu.Lock()
	f.in.edits, f.in.bytes = f.in.edits+1, f.in.bytes+int64(e.size)
	if f.mu.Unlock(); !e.amended {
		return nil
	}
	return f.amend(e.line, e.Append(nil))
}

// amend puts an edit in place of a line's own, or drops the line if edit is nil.
func (f *editFolder) amend(line uint64, edit []byte) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.amends.Add(lineKey(line), edit)
}

// check looks up the records of edits, and keeps or refuses each.
func (f *editFolder) check(ctx context.Context, edits []unsureEdit) error {
	if len(edits) == 0 {
		return nil
	}
	v, err := f.view()
	if err != nil {
		return err
	}
	keys := make([][]byte, len(edits))
	for i, e := range edits {
		keys[i] = e.key
	}
	rows, err := v.RowsAlone(ctx, keys)
	if err == nil {
		err = f.findLineages(ctx, v, edits)
	}
	if err != nil {
		return err
	}
	var failed error
	isKept := f.db.Views.MayBeKept()
	// No state is kept, as it may be far larger than its edit.
	priors := make([]struct {
		live, doubted, crowded, deleted bool
		bad                             error
	}, len(edits))
	past, ledger := history.NewPast(ctx, f.db.reader, f.parent), history.NewLedger(ctx, f.db.reader, v.Base)
	var collected *history.Past
	if f.later {
		collected = past
	}
	err = v.Visit(ctx, keys, func(i int, state record.State) {
		priors[i].live, priors[i].crowded = state.Live(), state.Crowded()
		doubted := f.later && !roots.TellsOfPast(state, past)
		if f.later {
			state.Dots(func(d record.Dot) { doubted = doubted || roots.MayBeTwig(ledger, d) })
		}
		if doubted {
			priors[i].live, priors[i].doubted, priors[i].deleted = true, true, !state.Live()
		}
		e, bad := complete(edits[i].Edit, state, collected)
		if bad == nil && f.lineages != nil {
			e, bad = f.lineages.complete(e, state, state)
		}
		if row, alone := rows[string(keys[i])]; alone && e.Op != record.Put && failed == nil {
			e, failed = f.withinRow(v, e, row, isKept(e.ID, state), v.EachShareOf(ctx, keys[i], state))
		}
		if failed == nil && state.HasConflict() {
			e, failed = v.Sparing(ctx, e, f.chosen(edits[i].Edit), state)
		}
		if failed == nil && e.Op == record.Patch && !f.later { // a later state may have other rows
			e, failed = e.Naming(state, v.EachShareOf(ctx, keys[i], state))
		}
		if !bytes.Equal(e.Fields, edits[i].Fields) {
			edits[i].Edit, edits[i].size, edits[i].amended = e, e.Size(), true
		}
		if priors[i].bad = bad; bad == nil && e.Op == record.Patch {
			priors[i].bad = cmp.Or(CheckGrowth(state, e), e.TooLarge(), index.CheckOwnFields(state, e))
		}
	})
	err = cmp.Or(err, failed)
	doubted := map[string]bool{}
	for i, prior := range priors {
		if err == nil && prior.crowded && prior.deleted {
			prior.doubted, err = v.CrowdChangedSince(ctx, keys[i], past, ledger)
			priors[i].live = prior.doubted
		}
		if prior.doubted {
			doubted[string(edits[i].ID)] = true
		}
	}
	var absent map[string]bool
	if err = cmp.Or(err, past.Err()); err == nil && len(doubted) > 0 {
		absent, err = f.absentFromParent(ctx, doubted)
	}
	if err != nil {
		return err
	}
	for i, e := range edits {
		switch prior := priors[i]; {
		case e.firstOp != record.Put && (!prior.live || absent[string(e.ID)]):
			f.bad.note(e.firstLine, noSuchRecord(e.ID))
		case prior.bad != nil:
			f.bad.note(e.line, prior.bad)
		case e.Op == record.Patch && prior.crowded:
			err = cmp.Or(f.holdShares(ctx, e.key), f.keep(e))
		default:
			err = f.keep(e)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// absentFromParent is Config.AbsentFrom, but asks only once about each id. Only other peers can
// list a boat's settled commits, so it could not find out again while it holds WriteMu.
func (f *editFolder) absentFromParent(ctx context.Context, ids map[string]bool) (map[string]bool, error) {
	absent, unknown := map[string]bool{}, map[string]bool{}
	f.mu.Lock()
	for id := range ids {
		var known bool
		if absent[id], known = f.absent[id]; !known {
			unknown[id] = true
		}
	}
	f.mu.Unlock()
	if len(unknown) == 0 {
		return absent, nil
	}
	found, err := f.db.Hooks.AbsentFrom(ctx, f.db, f.parent, unknown, roots.MaxSearched)
	if err != nil {
		return nil, err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for id := range unknown {
		absent[id], f.absent[id] = found[id], found[id]
	}
	return absent, nil
}

// holdShares fetches a crowded record's shares, without which the root of a patch to it could not be read.
func (f *editFolder) holdShares(ctx context.Context, key []byte) error {
	v, err := f.view()
	if err != nil {
		return err
	}
	return v.WithCrowd(ctx, key, func(*settle.Crowd) error { return nil })
}

// correctionSlack is how much a patch may lengthen a record that merges have taken past the size limit. It leaves room
// for any correction of a name or a remark, so that one such record doesn't block an update of thousands.
const correctionSlack = 4 << 10

// outgrows reports whether a patch would take a record past the size limit, or much further past it. A choice
// among the record's own values never does.
func outgrows(state record.State, patch record.Edit) bool {
	if len(state)+len(patch.Fields) < record.MaxSize/8 {
		return false
	}
	limit := record.MaxSize
	if size := len(state.AppendJSON(nil, patch.ID)); size > limit {
		limit = max(size, min(size+correctionSlack, record.MaxShown))
	}
	patched, err := record.Apply(nil, state, patch.Within(record.Scope{}), record.Commit{Dot: record.Dot{Seq: 1}}, func(record.Dot) bool { return true })
	return err == nil && len(patched.AppendJSON(nil, patch.ID)) > limit && !state.HoldsAll(patch.Plain())
}

// CheckGrowth refuses a patch for its record's size, as a commit would.
func CheckGrowth(state record.State, patch record.Edit) error {
	if outgrows(state, patch) {
		return op.BadInput("record %q would be larger than %d MiB", patch.ID, record.MaxSize>>20)
	}
	return nil
}

// chosen returns the fields in which the author of a line has chosen to end any conflict.
func (f *editFolder) chosen(line record.Edit) []byte {
	if f.inBulk {
		return nil
	}
	return line.Plain()
}
