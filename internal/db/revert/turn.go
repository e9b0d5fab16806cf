package revert

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/db/view"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

// A turn undoes one command. All that it knows of the turns before is how they will leave each record.
type turn struct {
	*reverter
	target   *target
	reader   *reader
	recopies *recopies
	places   map[place]*occupants
}

// An item is one of a target's records.
type item struct {
	key     []byte
	edit    edit
	read    reading
	isRead  bool
	interim *interim // nil if it is as at the head
}

func (it *item) size() (n int) {
	if it.interim != nil {
		n = len(it.interim.state) + len(it.interim.row) + len(it.interim.atHead)
	}
	return n + len(it.read.stored[before]) + len(it.read.stored[after]) + len(it.read.stored[now])
}

// batchBytes bounds the states of a batch that are not read from a root. A lookup bounds its own.
const batchBytes = 32 << 20

// undo goes through a target's records, as many at a time as one lookup takes.
func (r *reverter) undo(ctx context.Context, of *target) error {
	t := &turn{reverter: r, target: of, recopies: &recopies{db: r.db, target: of}, places: map[place]*occupants{}}
	t.reader = &reader{db: r.db, plan: r.plan, target: of, head: r.head, atHead: r.atHead, prober: &r.prober}
	defer t.recopies.close()
	defer t.reader.close()
	ahead := r.ahead.Read(turnKey(nil, of.turn, nil), turnKey(nil, of.turn+1, nil))
	defer ahead.Close()
	var batch []item
	size := 0
	flush := func() error {
		defer func() { batch, size = nil, 0 }()
		return view.InPieces(batch, func(batch []item) error { return t.undoBatch(ctx, batch) })
	}
	err := r.plan.eachEdit(of, func(key []byte, e edit) error {
		it, err := t.itemOf(key, e, ahead)
		if batch, size = append(batch, it), size+it.size(); err != nil || len(batch) < view.LookupKeys && size < batchBytes {
			return err
		}
		return flush()
	})
	if err != nil || len(batch) == 0 {
		return err
	}
	return flush()
}

// itemOf returns a record with whatever is known of it already.
func (t *turn) itemOf(key []byte, e edit, ahead *extsort.Iter) (it item, err error) {
	if it = (item{key: key, edit: e, isRead: e.op == record.Seen}); it.isRead || t.plan.isOneCommand() {
		return it, nil
	}
	if id := index.ID(key); t.plan.carried[string(id)] {
		t.alsoRescued[string(id)] = true
	}
	it.interim, err = t.overlay.get(key)
	at := turnKey(nil, t.target.turn, key)
	if ahead.Seek(at, append(slices.Clip(at), 0)); ahead.Next() {
		it.read, it.isRead = decodeAhead(ahead.Value())
		it.isRead = it.isRead || it.interim != nil && it.interim.whole
	}
	return it, cmp.Or(err, ahead.Err())
}

func (t *turn) undoBatch(ctx context.Context, batch []item) error {
	if err := t.readNewRows(ctx, batch); err != nil {
		return err
	} else if err := t.readRest(ctx, batch); err != nil {
		return err
	}
	for i := range batch {
		batch[i].overlay()
	}
	verdicts, err := t.decideAll(t.context(ctx), batch)
	for i := 0; i < len(batch) && err == nil; i++ {
		err = t.record(&batch[i], verdicts[i])
	}
	t.done += int64(len(batch))
	op.Report(ctx, op.Progress{Stage: "checking", Unit: "records", Done: t.done, Total: t.plan.edits.Rows()})
	return cmp.Or(err, context.Cause(ctx))
}

// readNewRows reads at the head alone the rows that are to be withdrawn at sea. A voyage may have thousands of imports of one
// row, and to open the roots of each would take quadratic time.
func (t *turn) readNewRows(ctx context.Context, batch []item) error {
	if t.plan.isOneCommand() || !core.IsOffline(ctx) {
		return nil
	}
	var keys prolly.Keys
	var items []*item
	for i := range batch {
		if it := &batch[i]; !it.isRead && it.interim == nil && it.edit.removesNothing {
			keys, items = append(keys, it.key), append(items, it)
		}
	}
	if len(keys) == 0 {
		return nil
	}
	_, whole, err := t.atHead.HeldStates(ctx, keys)
	if err != nil {
		return err
	}
	shown, _, err := t.atHead.With(shownStates).HeldStates(ctx, keys)
	for i, state := range shown {
		if !whole[i] && t.target.mayWithdraw(items[i].edit, state) {
			items[i].read.stored[now], items[i].isRead = state, true
		}
	}
	return err
}

// readRest reads the records that were not read ahead.
func (t *turn) readRest(ctx context.Context, batch []item) error {
	var keys prolly.Keys
	var edits []edit
	for _, it := range batch {
		if !it.isRead {
			keys, edits = append(keys, it.key), append(edits, it.edit)
		}
	}
	readings, err := t.read(ctx, keys, edits)
	for i := 0; i < len(batch) && err == nil; i++ {
		if !batch[i].isRead {
			batch[i].read, readings = readings[0], readings[1:]
		}
	}
	return err
}

// read tries what may stand in for a parent that is collected. For one command, the caller of Run does that.
func (t *turn) read(ctx context.Context, keys prolly.Keys, edits []edit) ([]reading, error) {
	if t.plan.isOneCommand() {
		return t.reader.read(ctx, keys, edits)
	}
	readings, err := t.reader.read(fetch.AsBestEffort(ctx, nil), keys, edits)
	if errors.Is(err, core.ErrCollected) && t.plan.rescued == nil && t.target.standIn(ctx, t.db) {
		t.reader.close()
		return t.reader.read(fetch.AsBestEffort(ctx, nil), keys, edits)
	}
	return readings, err
}

// overlay puts in place of the record at the head what the earlier turns will make of it.
func (it *item) overlay() {
	switch m := it.interim; {
	case m == nil:
	case it.read.whole && !m.whole:
		it.read = reading{}
	case m.changed:
		it.read.stored[now], it.read.rows[now], it.read.overlaid = m.state, m.row, true
	default:
		it.read.stored[now] = m.state
	}
}

// record adds a verdict to the commits and to the result, and leaves the record for the next turn.
func (t *turn) record(it *item, v verdict) (err error) {
	id := index.ID(it.key)
	if err := t.note(id, v); err != nil {
		return err
	}
	var by record.Commit
	if v.edit.Op != 0 {
		if by, err = t.out.add(t.target, v); err != nil {
			return err
		}
	}
	if !v.changesRecord() && (it.interim != nil || !it.isRead || !it.read.whole) {
		return nil
	}
	m := cmp.Or(it.interim, &interim{wasLive: it.read.stored[now].Live()})
	m.state, m.row, m.whole = it.read.stored[now], it.read.rows[now], it.read.whole
	if v.changesRecord() {
		if err := t.preview(m, v.edit, by); err != nil {
			return err
		}
		t.count(m, v)
	}
	if t.target.turn == len(t.plan.targets)-1 {
		return nil
	} else if v.changesRecord() {
		err = m.apply(v.edit, by)
	}
	return cmp.Or(err, t.overlay.put(it.key, *m))
}

func (m *interim) apply(e record.Edit, by record.Commit) (err error) {
	if !m.state.Crowded() {
		m.state, err = record.Apply(nil, m.state, e, by, seesAll)
	}
	if err == nil && m.row != nil {
		m.row, err = record.Apply(nil, m.row, e, by, seesAll)
	}
	return err
}

// count counts a record once, however many turns change it.
func (r *reverter) count(m *interim, v verdict) {
	if !m.changed {
		r.result.Records++
	}
	ended := m.wasLive && v.deletesOthers || m.ended && !v.revives
	r.deleted += compareBools(ended, m.ended)
	m.changed, m.ended = true, ended
}

// note adds what a verdict has to report. A revert is whole, so it fails if it finds that it must leave something for port.
func (r *reverter) note(id []byte, v verdict) error {
	if v.waits() {
		if len(v.left) == 1 || !r.plan.isOneCommand() || record.IsTaxon(id) {
			return errAtSea
		}
		r.result.OutOfReach++
	}
	if v.left != nil {
		r.list(string(id), v.left...)
		r.result.Preview.Partial = r.result.Preview.Partial || !v.onlyOthers
	}
	if v.mayTouchBase && v.changesRecord() {
		r.result.OldRows.Add(1, string(id))
	}
	r.result.Regained.Ask(v.regained)
	return nil
}

func (r *reverter) list(id string, fields ...string) {
	left := r.left[id]
	fields = slices.DeleteFunc(slices.Clone(fields), func(field string) bool { return slices.Contains(left, field) })
	r.left[id] = append(append([]string{}, left...), fields...)
}
