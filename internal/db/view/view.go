package view

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

// A View reads one version: a settled base, and pending edits laid over it.
// It is safe for concurrent use until it is closed.
type View struct {
	db   *Reader
	Base history.Root

	parts    []history.Part
	batch    *settle.Batch
	settled  *history.Past  // of base
	holding  []bool         // for each part, whether its parent holds all of base
	sealed   []*extsort.Set // the edits of the parts' runs, by id
	open     *core.OpenRun  // nil unless one of the parts is in it
	releases []func()
	// Tombstones selects the documents whose fields are wanted even if they are deleted.
	Tombstones []prolly.Selector
	// conflicts is set if conflicts are wanted. Otherwise a state may lack what a pending import displaces.
	conflicts bool
	// UnderRows has what lies under a pending import read if that takes no call from a boat.
	UnderRows bool
	// sought, unless it is nil, is true of every record that a read of all pending edits is after.
	sought recordTest
	// within, unless it is nil, has the only documents whose pending edits are wanted, where none are named.
	within prolly.Spans
	// pieces, unless it is nil, has a read walk only those pieces of its selection that have matches.
	pieces func(ctx context.Context, whole index.Selection, walk func(index.Selection) error) error
	// toTheEnd says that a read is unlikely to be stopped early.
	toTheEnd bool
	// heldOnly has an offline eachPrior leave out the records that the store lacks.
	heldOnly bool
	// Piecemeal has states fail with a tooLarge, for a caller that reads through InPieces.
	Piecemeal bool
	// ForCommit has a coverage say what only a commit needs to know.
	ForCommit bool
	asAboard  bool // see SnapshotOptions
}

func (db *Reader) Open(ctx context.Context, version history.Version) (_ *View, err error) {
	v := &View{db: db, releases: []func(){db.Hold(version.Bases...)}}
	defer func() {
		if err != nil {
			v.Close()
		}
	}()
	s, open := db.commits.State()
	if v.Base, err = db.BaseWithBranches(ctx, version, s.Head, open); err != nil {
		return nil, err
	}
	if v.parts, err = db.Parts(ctx, v.Base, version.Tips, open); err != nil {
		return nil, err
	} else if len(v.parts) == 0 {
		return v, nil
	}
	v.batch = settle.NewBatch(ctx, db.reader, v.Base, history.Plan{Parts: v.parts})
	v.settled = history.NewPast(ctx, db.reader, history.Settled(v.Base.Hash))
	if v.holding, err = v.batch.Holding(v.Base.Hash); err != nil {
		return nil, err
	}
	var runs []history.Info
	for _, p := range v.parts {
		if p.Hash.IsZero() {
			v.open = open
		} else {
			runs = append(runs, p.Info)
		}
	}
	if err := v.sortRuns(ctx, runs); err != nil {
		return nil, err
	}
	return v, nil
}

// Runs of largeRun edits or more, such as the parts of an import, are sorted up to maxSorters at a time.
const LargeRun, maxSorters = 1 << 12, 4

// sortRuns fills in the sealed edits.
func (v *View) sortRuns(ctx context.Context, runs []history.Info) (err error) {
	v.sealed = make([]*extsort.Set, len(runs))
	releases := make([]func(), len(runs))
	sort := func(i int) (err error) {
		v.sealed[i], releases[i], err = v.db.overlays.Acquire(runs[i].Hash, func() (*extsort.Set, error) {
			lot, err := v.db.Merger().Stage(ctx, runs[i:i+1])
			if err != nil {
				return nil, err
			}
			return lot.Rows, nil
		})
		return err
	}
	sorters, going := errgroup.WithContext(context.Background()) // until one fails
	sorters.SetLimit(min(op.Workers(), maxSorters))
	for i := 0; i < len(runs) && err == nil && going.Err() == nil; i++ {
		if runs[i].Edits >= LargeRun {
			sorters.Go(func() error { return sort(i) })
		} else {
			err = sort(i)
		}
	}
	err = cmp.Or(sorters.Wait(), err)
	v.releases = append(v.releases, slices.DeleteFunc(releases, func(release func()) bool { return release == nil })...)
	return err
}

func (v *View) Close() {
	for _, release := range v.releases {
		release()
	}
}

// An Edited is a document with pending edits.
type Edited struct {
	key  []byte
	rows [][]byte       // nil if they are too many to hold
	sets []*extsort.Set // where they came from
	// needsBase is false if what the document shows doesn't depend on its state
	// in the base, which is why a put or an import can be made and read offline.
	needsBase bool
	Coverage
}

// EachEdited passes f the documents with pending edits, in order, in batches.
// If only is not nil, it leaves out all other documents.
func (v *View) EachEdited(only prolly.Keys, f func([]Edited) error) error {
	if len(v.parts) == 0 {
		return nil
	}
	recent, err := v.openRows(only)
	if err != nil {
		return err
	}
	defer recent.Close()
	sets := append(v.sealedWith(only), recent)
	spans := []prolly.Span{{}}
	if only != nil {
		spans = spans[:0]
		for _, key := range only {
			spans = append(spans, prolly.Span{Lo: key, Hi: append(slices.Clip(key), 0)})
		}
	} else if v.within != nil {
		spans = v.within
	}
	it := extsort.Merge(sets, spans[0].Lo, spans[0].Hi)
	defer it.Close()
	groups := settle.NewGroups(it)
	var batch []Edited
	var size int
	for i, span := range spans {
		if i > 0 {
			groups.Seek(span)
		}
		for _, ok := groups.Peek(); ok; _, ok = groups.Peek() {
			e, n, err := v.edited(groups, sets)
			if err != nil {
				return err
			} else if n == 0 {
				continue
			}
			e.needsBase = e.needsBase || only != nil && !v.asAboard && e.mayUncoverBase()
			if batch, size = append(batch, e), size+n; len(batch) == LookupKeys || size >= LookupBytes {
				if err := f(batch); err != nil {
					return err
				}
				batch, size = nil, 0
			}
		}
		if err := it.Err(); err != nil {
			return err
		}
	}
	if len(batch) == 0 {
		return nil
	}
	return f(batch)
}

// fewKeys is the most for which it pays to ask each run's sieve.
const fewKeys = 32

// sealedWith lists the sealed edits, less some that have none of the given
// documents. A long script of commits leaves many runs, and few edit any one record.
func (v *View) sealedWith(only prolly.Keys) []*extsort.Set {
	if only == nil || len(only) > fewKeys {
		return slices.Clip(v.sealed)
	}
	return slices.DeleteFunc(slices.Clone(v.sealed), func(s *extsort.Set) bool { return !slices.ContainsFunc(only, s.MayHave) })
}

// openRows sorts the journal's edits, or just those of the given documents.
func (v *View) openRows(only prolly.Keys) (*extsort.Set, error) {
	lot := v.db.Merger().NewLot()
	if v.open == nil {
		return lot.Rows, nil
	}
	w := v.db.Merger().NewLotWriter(lot)
	var err error
	for i, e := range v.open.Edits {
		_, wanted := slices.BinarySearchFunc(only, e.ID, func(key, id []byte) int { return bytes.Compare(key[1:], id) })
		if err == nil && (wanted || only == nil) {
			err = w.Add(v.open.Dots[i], e)
		}
	}
	if err = errors.Join(err, w.Close()); err != nil {
		lot.Rows.Close()
		return nil, err
	}
	return lot.Rows, nil
}

// edited takes the next document's rows, and returns their size: 0 if none counts in this version.
func (v *View) edited(groups *settle.Groups, sets []*extsort.Set) (e Edited, size int, err error) {
	var key []byte
	var rows [][]byte
	var few [2]settle.Step
	pieces, undone := 0, false
	for more := true; more; pieces++ {
		key, rows, more = groups.TakeEdits()
		steps, err := v.batch.Steps(few[:0], index.ID(key), rows)
		if err != nil {
			return e, 0, err
		}
		undone = v.cover(&e.Coverage, steps, pieces == 0 && !more) || undone
	}
	if !e.edited {
		return e, 0, nil
	}
	onlyDeleted := !e.writes
	if onlyDeleted && len(v.Tombstones) > 0 {
		next := append(slices.Clip(key), 0)
		onlyDeleted = !slices.ContainsFunc(v.Tombstones, func(sel prolly.Selector) bool { return sel.Overlaps(key, next) })
	}
	e.imported = e.imported && !(undone && pieces > 1) // the pieces are in no order
	e.key, e.sets, e.needsBase = bytes.Clone(key), sets, !e.put && !e.imported && !onlyDeleted
	if pieces > 1 {
		return e, LookupBytes, nil
	}
	for _, row := range rows {
		e.rows, size = append(e.rows, bytes.Clone(row)), size+len(row)
	}
	return e, size, nil
}

func KeysNeedingBase(batch []Edited) (keys prolly.Keys) {
	for _, e := range batch {
		if e.needsBase {
			keys = append(keys, e.key)
		}
	}
	return keys
}

// Overlay passes f the state of each document with pending edits, in order. The
// state is valid during the call. A deleted one may lack its fields.
func (v *View) Overlay(ctx context.Context, only prolly.Keys, f func(key []byte, state record.State) error) error {
	return v.eachState(ctx, only, func(e Edited, state record.State) error {
		if only == nil && !e.needsBase && e.deleted == rowUndone {
			return nil // the row is gone, and the base's record shows as it did
		}
		return f(e.key, state)
	})
}

// eachState is overlay for a caller that wants the edits too.
func (v *View) eachState(ctx context.Context, only prolly.Keys, f func(Edited, record.State) error) error {
	if len(v.parts) == 0 {
		return nil
	}
	update := v.batch.NewUpdater()
	err := v.EachEdited(only, func(batch []Edited) error {
		v.needBaseIfSought(batch, v.sought)
		if err := v.readBaseIfHeld(ctx, batch, v.wantsHeldBase); err != nil {
			return err
		}
		priors, err := v.db.queueStates(ctx, v.Base, KeysNeedingBase(batch))
		defer priors.close()
		if err != nil {
			return err
		}
		for _, e := range batch {
			var prior record.State
			if e.needsBase {
				if prior, err = priors.take(); err != nil {
					return err
				}
			}
			state, err := v.apply(ctx, update, e, prior)
			if err == nil {
				err = f(e, state)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return v.batch.Err()
}

// apply returns a document's state after its pending edits.
func (v *View) apply(ctx context.Context, update settle.Updater, e Edited, prior record.State) (record.State, error) {
	if e.rows != nil {
		if state, err := update(index.ID(e.key), prior, e.rows); !errors.Is(err, record.ErrCrowded) {
			return state, err
		}
	}
	crowd, err := v.db.Merger().Gather(ctx, v.batch, v.Base, e.key, prior, e.sets)
	if err != nil {
		return nil, err
	}
	defer crowd.Close()
	return crowd.State()
}

// States returns the states of the documents with the given keys, which must ascend.
func (v *View) States(ctx context.Context, keys prolly.Keys) ([]record.State, error) {
	states := make([]record.State, len(keys))
	size, bounded := 0, v.Piecemeal && len(keys) > 1
	err := v.Visit(ctx, keys, func(i int, state record.State) {
		if size += len(state); size <= maxHeldStates || !bounded {
			states[i] = bytes.Clone(state)
		}
	})
	if err == nil && size > maxHeldStates && bounded {
		err = tooLarge(size)
	}
	if err != nil {
		return nil, err
	}
	return states, nil
}

// A tooLarge is the bytes of some states, which are too many to hold at once.
type tooLarge int

func (tooLarge) Error() string { return "the records are too large to read at once" }

// InPieces passes f a batch, and pieces of it if f fails with a tooLarge. By then f must have done nothing else.
func InPieces[S ~[]E, E any](batch S, f func(S) error) error {
	err := f(batch)
	size, ok := errors.AsType[tooLarge](err)
	if !ok || len(batch) < 2 {
		return err
	}
	for piece := range slices.Chunk(batch, max(len(batch)/(int(size)/(maxHeldStates/2)+1), 1)) {
		if err := InPieces(piece, f); err != nil {
			return err
		}
	}
	return nil
}

// Visit passes f, in no order, the state of each keys[i] that was ever written. It is valid during the call.
func (v *View) Visit(ctx context.Context, keys prolly.Keys, f func(i int, state record.State)) error {
	if len(keys) == 0 {
		return nil
	}
	pending, err := v.visitPending(ctx, keys, f)
	if err != nil {
		return err
	}
	var rest prolly.Keys
	var places []int
	for i, key := range keys {
		if !pending[i] {
			rest, places = append(rest, key), append(places, i)
		}
	}
	_, err = v.db.find(ctx, v.Base, rest, func(i int, state []byte) { f(places[i], state) })
	return err
}

// visitPending is visit for the documents that have pending edits, and reports which those are.
func (v *View) visitPending(ctx context.Context, keys prolly.Keys, f func(i int, state record.State)) ([]bool, error) {
	pending := make([]bool, len(keys))
	return pending, v.Overlay(ctx, keys, func(key []byte, state record.State) error {
		if i, _ := slices.BinarySearchFunc(keys, key, bytes.Compare); state != nil {
			pending[i] = true
			f(i, state)
		}
		return nil
	})
}

// Get returns a record's state at a version: nil if it was never written.
// It may lack the conflicts of a pending import.
func (db *Reader) Get(ctx context.Context, version history.Version, id string) (record.State, error) {
	v, err := db.Open(ctx, version)
	if err != nil {
		return nil, err
	}
	defer v.Close()
	states, err := v.States(ctx, prolly.Keys{index.DocKey(nil, []byte(id))})
	if err != nil {
		return nil, err
	}
	return states[0], nil
}

// OpenStaged opens a version, some of whose runs a transaction has written, and not saved.
func (db *Reader) OpenStaged(ctx context.Context, version history.Version, runs []history.Info) (*View, error) {
	defer db.Stage(runs)()
	return db.Open(ctx, version)
}
