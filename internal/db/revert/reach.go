package revert

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/db/view"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// In port every record is read whole. At sea, one that is not aboard may still show a pending import's row, as that
// hides whatever the shore has under its id. If the import removed nothing it can be withdrawn, and then whatever it hid
// shows again. An edit of such a row has touched nothing else, so it is undone within that row.

// errAtSea is the error of a revert that undoes nothing, as some of what it needs is not aboard.
var errAtSea = op.Unreachable("it is not aboard")

// The roots at which a record is read.
const (
	before = iota
	after
	now
	roots
)

// A reading is one record at those roots. Even one that is out of reach has what it shows now, if that is known.
type reading struct {
	stored [roots]record.State
	whole  bool // all of it was read
	// withdrawn is set if it is out of reach, but a pending revert has taken the target's row back.
	withdrawn bool
	// rows has, if it is out of reach, what its pending edits alone make of it. See atlas.Snapshot.Rows.
	rows [roots]record.State
	// overlaid is set if an earlier turn has changed it, so that it is now as no root has it.
	overlaid bool
}

var (
	wholeStates = view.SnapshotOptions{Conflicts: true, Tombstones: true}
	shownStates = view.SnapshotOptions{Tombstones: true}
)

// A reader reads a target's records. It opens the roots only once there is a record to read. It must be closed.
type reader struct {
	db     *atlas.DB
	plan   *plan
	target *target
	head   history.Version
	atHead *view.Snapshot // unless it is nil, that is open already
	*prober

	snapshots [roots]*view.Snapshot // at sea, before and after may be nil
	inTurn    bool                  // reading them side by side has failed
}

func (r *reader) close() {
	for i, s := range r.snapshots {
		if r.snapshots[i] = nil; s != nil {
			s.Close()
		}
	}
}

// A prober finds out whether the peer is at sea, once that must be known.
type prober struct {
	probe  func(context.Context) context.Context // nil once it has been called
	probed context.Context                       // what it returned
}

// context returns what the revert is to go on under.
func (r *prober) context(ctx context.Context) context.Context { return cmp.Or(r.probed, ctx) }

// afterProbe is context, once it is known whether the peer is at sea.
func (r *prober) afterProbe(ctx context.Context) context.Context {
	if r.probe != nil {
		r.probed, r.probe = r.probe(ctx), nil
	}
	return r.context(ctx)
}

// read returns a reading for each key.
func (r *reader) read(ctx context.Context, keys prolly.Keys, edits []edit) ([]reading, error) {
	readings := make([]reading, len(keys))
	places := make([]int, len(keys))
	for i := range places {
		places[i] = i
	}
	if len(places) == 0 {
		return readings, nil
	}
	if r.probe != nil {
		if err := r.readWhole(core.Offline(ctx), keys, places, readings); !errors.Is(err, op.ErrUnreachable) {
			return readings, err
		}
	}
	if ctx = r.afterProbe(ctx); core.IsOffline(ctx) {
		return readings, r.readAboard(ctx, keys, edits, places, readings)
	}
	return readings, r.readWhole(ctx, keys, places, readings)
}

// open opens the roots that are not open yet, the head first.
func (r *reader) open(ctx context.Context) (err error) {
	if r.snapshots[now] == nil && r.atHead != nil {
		r.snapshots[now] = r.atHead.With(wholeStates)
	} else if r.snapshots[now] == nil {
		r.snapshots[now], err = r.db.Views.Snapshot(ctx, r.head, wholeStates)
	}
	for _, root := range []int{before, after} {
		if err == nil && r.snapshots[root] == nil {
			r.snapshots[root], err = r.plan.open(ctx, r.db, r.target, root)
		}
	}
	return err
}

func keysAt(keys prolly.Keys, places []int) prolly.Keys {
	some := make(prolly.Keys, len(places))
	for n, i := range places {
		some[n] = keys[i]
	}
	return some
}

// readWhole fills in the readings at the given places, or fails.
func (r *reader) readWhole(ctx context.Context, keys prolly.Keys, places []int, readings []reading) error {
	if err := r.open(ctx); err != nil {
		return err
	}
	var states [roots][]record.State
	err := r.eachRoot(ctx, func(ctx context.Context, root int) (err error) {
		if root == now { // that the earlier ones are collected says nothing of the head
			ctx = fetch.AsBestEffort(ctx, nil)
		}
		states[root], err = r.snapshots[root].States(ctx, keysAt(keys, places))
		return err
	})
	if err != nil {
		return err
	}
	for n, i := range places {
		readings[i] = reading{stored: [roots]record.State{states[before][n], states[after][n], states[now][n]}, whole: true}
	}
	return nil
}

// eachRoot reads the roots side by side, for as long as the store alone can answer. Reads that fetch take turns, as they
// mostly lack the same leaves.
func (r *reader) eachRoot(ctx context.Context, read func(ctx context.Context, root int) error) (err error) {
	if !r.inTurn {
		var g errgroup.Group
		aboard := core.Offline(fetch.AsBestEffort(ctx, nil)) // so that a failure leaves no trace in ctx
		for root := range roots {
			g.Go(func() error { return read(aboard, root) })
		}
		r.inTurn = g.Wait() != nil
	}
	for root := 0; root < roots && r.inTurn && err == nil; root++ {
		err = read(ctx, root)
	}
	return err
}

// readAboard is readWhole at sea, where each record is read as far as it can be.
func (r *reader) readAboard(ctx context.Context, keys prolly.Keys, edits []edit, places []int, readings []reading) error {
	if err := r.open(ctx); err != nil && (r.snapshots[now] == nil || !errors.Is(err, op.ErrUnreachable)) {
		return err
	}
	places, err := r.readHeld(ctx, wholeStates, keys, places, readings)
	if err != nil || len(places) == 0 {
		return err
	}
	if _, err = r.readHeld(ctx, shownStates, keys, places, readings); err != nil {
		return err
	}
	return cmp.Or(r.findWithdrawn(keys, edits, places, readings), r.readRows(keys, places, readings))
}

// readRows fills in the rows of the readings at the given places.
func (r *reader) readRows(keys prolly.Keys, places []int, readings []reading) error {
	if slices.ContainsFunc(r.snapshots[:], func(s *view.Snapshot) bool { return s == nil || !s.SharesBase(r.snapshots[now]) }) {
		return nil
	}
	for root, s := range r.snapshots {
		rows, err := s.Rows(keysAt(keys, places))
		if err != nil {
			return err
		}
		for n, i := range places {
			readings[i].rows[root] = rows[n]
		}
	}
	return nil
}

// isRow reports whether the target has made or edited a pending row, which has removed nothing from under it.
func (r reading) isRow(e edit, own bool) bool {
	sources := 0
	r.rows[after].Sources(func(record.Source) { sources++ })
	isNew := own && e.removesNothing && sources == 1
	return (r.rows[before] != nil || isNew) && r.rows[after] != nil && r.rows[now] != nil
}

// findWithdrawn marks those of the readings at the given places whose rows are undone already.
func (r *reader) findWithdrawn(keys prolly.Keys, edits []edit, places []int, readings []reading) error {
	origins := make([]record.Dot, len(places))
	for n, i := range places {
		origins[n] = r.target.origin(edits[i])
	}
	withdrawn, err := r.snapshots[now].Withdrawn(keysAt(keys, places), origins)
	for n, is := range withdrawn {
		readings[places[n]].withdrawn = is
	}
	return err
}

// readHeld reads what is aboard, and returns the places of the records that some root lacks.
func (r *reader) readHeld(ctx context.Context, o view.SnapshotOptions, keys prolly.Keys, places []int, readings []reading) (lacked []int, err error) {
	found := make([]int, len(places))
	for root, s := range r.snapshots {
		if s == nil {
			continue
		}
		states, held, err := s.With(o).HeldStates(ctx, keysAt(keys, places))
		if err != nil {
			return nil, err
		}
		for n, i := range places {
			if readings[i].stored[root] = states[n]; held[n] {
				found[n]++
			}
		}
	}
	for n, i := range places {
		if found[n] == roots {
			readings[i].whole = o == wholeStates
		} else {
			lacked = append(lacked, i)
		}
	}
	return lacked, nil
}

// A cellRoom is memory for the cells of one record at a time.
type cellRoom [roots][]cell

// states takes a reading apart. If the record is crowded at any root, it is compared as a crowd at all three.
func (r *reader) states(ctx context.Context, key []byte, read reading, room *cellRoom) (undoing, error) {
	var states [roots]state
	crowded := slices.ContainsFunc(read.stored[:], record.State.Crowded)
	for root, stored := range read.stored {
		var err error
		switch {
		case crowded:
			states[root], err = readCrowd(stored, func(f func(record.Share) error) error {
				return r.snapshots[root].EachShare(ctx, key, f)
			})
		case root == now && string(stored) == string(read.stored[after]):
			states[now] = states[after]
		default:
			states[root], err = readState(stored, room[root])
			room[root] = states[root].cells
		}
		if err != nil {
			return undoing{}, err
		}
	}
	return undoing{before: states[before], after: states[after], now: states[now], crowded: crowded}, nil
}

// mayWithdraw reports whether an edit is this member's import that removed nothing, and no later commit has edited
// the record. Any such commit would have replaced the import's mark, or hidden its stamp.
func (t *target) mayWithdraw(e edit, shown record.State) bool {
	c := t.commits[e.part]
	if !t.own || !e.removesNothing || c.Kind == history.Old {
		return false
	}
	shares, _ := shown.ActiveShares() // a crowded record has none to give
	return slices.ContainsFunc(shares, func(s record.Share) bool {
		for range s.Hiders.All() {
			return false
		}
		return s.Origin == c.Origin() && s.Mark == record.MarkLive && s.Stamp == record.Import
	})
}

// keepReadable leaves for port the records that the boat could not read once they were undone. That is so of a row
// whose import is settled, or hides an earlier patch of a record that is no longer aboard.
func (r *reader) keepReadable(ctx context.Context, verdicts []verdict) error {
	var edits []view.NextEdit
	var places []int
	for i, v := range verdicts {
		if v.changesRecord() {
			edits, places = append(edits, view.NextEdit{Edit: v.edit}), append(places, i)
		}
	}
	if len(edits) == 0 {
		return nil
	}
	readable, err := r.snapshots[now].ReadableAfter(ctx, edits)
	for n, is := range readable {
		if !is {
			verdicts[places[n]] = waitsForPort
		}
	}
	return err
}

// errOvertaken has a revert start again, on the new head.
var errOvertaken = errors.New("a record was edited or collected during its revert")

// checkStillReadable runs under the write lock, as an edit or a collection may have come since keepReadable. The edits of
// many turns are checked only here, as a record is readable or not after all of them.
func (r *reverter) checkStillReadable(ctx context.Context, _ *chunk.Batch, _ []core.Logged) error {
	if r.result.Records == 0 {
		return nil
	}
	head, err := r.db.Views.Snapshot(ctx, r.db.Head(), shownStates)
	if err != nil {
		return err
	}
	defer head.Close()
	return r.out.eachByID(func(edits []view.NextEdit) error {
		readable, err := head.ReadableAfter(ctx, edits)
		if err != nil || !slices.Contains(readable, false) {
			return err
		} else if r.plan.isOneCommand() {
			return errOvertaken
		}
		return errAtSea
	})
}
