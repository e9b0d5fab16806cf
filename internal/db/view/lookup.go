package view

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"tidewater/internal/db/core"
	"tidewater/internal/db/head"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

// A record's state is in every index as well as in the documents. A boat keeps
// leaves of an index, so it finds a record by id through a locator: the index
// key of each record that it keeps, has fetched or has pinned. The locator is only a hint;
// states are always read from verified leaves of the root asked for.

// A lookup asks for so many records, or the records of so many bytes of edits, at once.
const (
	LookupKeys  = 16 << 10
	LookupBytes = 8 << 20
)

// baseStates returns the states in base of the documents with the given keys, which must ascend.
func (db *Reader) baseStates(ctx context.Context, base history.Root, keys prolly.Keys) ([]record.State, error) {
	states := make([]record.State, len(keys))
	_, err := db.find(ctx, base, keys, func(i int, state []byte) { states[i] = bytes.Clone(state) })
	return states, err
}

// maxHeldStates bounds the states that a stateQueue has in memory. A record may be far larger than an edit of it.
const maxHeldStates = 32 << 20

// A stateQueue is the base's states of some documents, to be taken in order. It must be closed.
type stateQueue struct {
	keys    prolly.Keys
	states  []record.State
	spilled *extsort.Set
	it      *extsort.Iter
}

// queueStates is baseStates in bounded memory.
func (db *Reader) queueStates(ctx context.Context, base history.Root, keys prolly.Keys) (*stateQueue, error) {
	q := &stateQueue{keys: keys, states: make([]record.State, len(keys))}
	var w *extsort.Writer
	var size int
	var spillErr error
	_, err := db.find(ctx, base, keys, func(i int, state []byte) {
		if size += len(state); size <= maxHeldStates {
			q.states[i] = bytes.Clone(state)
			return
		}
		if w == nil {
			q.spilled = db.cfg.Space.NewSet()
			w = q.spilled.NewWriter()
		}
		spillErr = cmp.Or(spillErr, w.Add(keys[i], state))
	})
	if w != nil {
		err = cmp.Or(err, spillErr, w.Close())
		q.it = q.spilled.Read(nil, nil)
	}
	return q, err
}

// take returns the next state, which is valid until the next call.
func (q *stateQueue) take() (record.State, error) {
	key, state := q.keys[0], q.states[0]
	q.keys, q.states = q.keys[1:], q.states[1:]
	if state != nil || q.it == nil {
		return state, nil
	}
	if q.it.Seek(key, append(slices.Clip(key), 0)); q.it.Next() {
		state = q.it.Value()
	}
	return state, q.it.Err()
}

func (q *stateQueue) close() {
	if q.it != nil {
		q.it.Close()
		q.spilled.Close()
	}
}

// find passes f the state of each keys[i] that base has. It returns, in order,
// the keys whose leaves gave the answers.
func (db *Reader) find(ctx context.Context, base history.Root, keys prolly.Keys, f func(i int, state []byte)) (places prolly.Keys, err error) {
	hints, err := db.hints(ctx, base, keys)
	if err != nil {
		return nil, err
	}
	var key []byte
	position := func(place []byte) (int, bool) {
		key = index.DocKey(key[:0], index.ID(place))
		return slices.BinarySearchFunc(keys, key, bytes.Compare)
	}
	found := make([]bool, len(keys))
	err = db.readKeys(ctx, base, hints, func(place, state []byte) {
		if i, ok := position(place); ok && !found[i] {
			found[i], places = true, append(places, bytes.Clone(place))
			f(i, state)
		}
	})
	if err != nil {
		return nil, err
	}
	// A hint that was wrong proves nothing: only the documents can show that a record is absent.
	var rest prolly.Keys
	for i, key := range keys {
		if !found[i] {
			rest = append(rest, key)
		}
	}
	err = db.readKeys(ctx, base, rest, func(place, state []byte) {
		i, _ := position(place)
		f(i, state)
	})
	return settle.SortKeys(append(places, rest...)), err
}

// readKeys calls f for each of the keys that base has.
func (db *Reader) readKeys(ctx context.Context, base history.Root, keys prolly.Keys, f func(key, value []byte)) error {
	return db.reader.Lookup(ctx, history.Tree(base.Top), keys, func(i int, value []byte) { f(keys[i], value) })
}

// hints returns, in order, index keys in leaves that the store holds, under
// which those of the given documents may lie whose own leaves it lacks.
func (db *Reader) hints(ctx context.Context, base history.Root, keys prolly.Keys) (prolly.Keys, error) {
	if len(keys) == 0 || index.TaxaSpan.Contains(keys[0]) && index.TaxaSpan.Contains(keys[len(keys)-1]) { // no index has taxa
		return nil, nil
	}
	_, lacked, err := db.splitHeld(ctx, base, keys)
	if err != nil || len(lacked) == 0 {
		return nil, err
	}
	hints, err := db.located(ctx, base, lacked)
	if err != nil {
		return nil, err
	}
	hints, _, err = db.splitHeld(ctx, base, settle.SortKeys(hints))
	return hints, err
}

// located returns the index keys of those of the documents that are kept, fetched or pinned.
// If a full disk has no room for the locator, it searches for them.
func (db *Reader) located(ctx context.Context, base history.Root, keys prolly.Keys) (places prolly.Keys, err error) {
	kept, err := db.Kept()
	if err != nil {
		return nil, err
	}
	kept = append(kept, db.Fetched()...)
	pins, err := db.pinsAt(base)
	if err != nil {
		return nil, err
	}
	locator, release, err := db.locator(ctx, base, kept, pins)
	if err != nil && (chunk.IsNoSpace(err) || db.store.Room() != nil) {
		err = db.eachPlace(ctx, base, kept, pins, func(docKey, place []byte) error {
			if _, wanted := slices.BinarySearchFunc(keys, docKey, bytes.Compare); wanted {
				places = append(places, bytes.Clone(place))
			}
			return nil
		})
		return places, err
	} else if err != nil {
		return nil, err
	}
	defer release()
	it := locator.Read(nil, nil)
	defer it.Close()
	for _, key := range keys {
		for it.Seek(key, append(slices.Clip(key), 0)); it.Next(); {
			places = append(places, bytes.Clone(it.Value()))
		}
	}
	return places, it.Err()
}

// splitHeld separates the keys that the store alone can look up in base from the others.
func (db *Reader) splitHeld(ctx context.Context, base history.Root, keys prolly.Keys) (held, lacked prolly.Keys, err error) {
	missing, err := fetch.Missing(ctx, db.store, history.Tree(base.Top), keys, fetch.Leaves)
	for _, key := range keys {
		for len(missing) > 0 && missing[0].Span.Hi != nil && bytes.Compare(missing[0].Span.Hi, key) <= 0 {
			missing = missing[1:]
		}
		if len(missing) > 0 && missing[0].Span.Contains(key) {
			lacked = append(lacked, key)
		} else {
			held = append(held, key)
		}
	}
	return held, lacked, err
}

// locator returns rows from document key to index key, for what is kept or pinned in base.
func (db *Reader) locator(ctx context.Context, base history.Root, kept []index.Selection, pins []chunk.Hash) (*extsort.Set, func(), error) {
	return db.locators.Acquire(chunk.Sum(history.Marshal([]any{base.Hash, kept, pins, db.Refreshes.Load(), db.store.Revivals()})), func() (*extsort.Set, error) {
		set := db.cfg.Space.NewSet()
		w := set.NewWriter()
		err := db.store.Steadily(func() error { return db.eachPlace(ctx, base, kept, pins, w.Add) })
		if err := errors.Join(err, w.Close()); err != nil {
			set.Close()
			return nil, err
		}
		return set, nil
	})
}

// eachPlace passes f the rows of a locator, in no order.
func (db *Reader) eachPlace(ctx context.Context, base history.Root, kept []index.Selection, pins []chunk.Hash, f func(docKey, place []byte) error) error {
	var docKey []byte
	add := func(key, _ []byte) error {
		docKey = index.DocKey(docKey[:0], index.ID(key))
		return f(docKey, key)
	}
	err := db.eachPin(ctx, pins, func(key []byte) error { return add(key, nil) })
	for _, k := range kept {
		if err == nil && k.Range != index.Documents {
			err = db.scanHeld(ctx, base, k, add)
		}
	}
	return err
}

// WalkHeld walks those of the selected nodes that the store holds.
func (db *Reader) WalkHeld(ctx context.Context, base history.Root, s index.Selection, visit func(prolly.Subtree, *prolly.Node) error) error {
	sel, err := s.Selector()
	if err != nil {
		return err
	}
	held := func(s prolly.Subtree) bool { return db.store.Has(s.Hash) }
	return prolly.Walk(ctx, db.reader, history.Tree(base.Top), sel, held, visit)
}

func (db *Reader) scanHeld(ctx context.Context, base history.Root, s index.Selection, f func(key, value []byte) error) error {
	return db.WalkHeld(ctx, base, s, func(_ prolly.Subtree, n *prolly.Node) error { return fetch.Entries(n, f) })
}

// eachPin calls f for each key in the given lists. A list that is lost only
// means that its records must be fetched by id.
func (db *Reader) eachPin(ctx context.Context, lists []chunk.Hash, f func(key []byte) error) error {
	for _, h := range lists {
		var keys [][]byte
		c, err := chunk.GetOne(ctx, db.store, h)
		if err != nil || history.UnmarshalReceived(c.Data, &keys) != nil {
			continue
		}
		for _, key := range keys {
			if len(key) > 1 {
				if err := f(key); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// EachPrior passes f, in batches, the keys under which this peer reads the
// base's state of the records that the view's pending edits depend on. It
// fetches those that the store lacks.
func (v *View) EachPrior(ctx context.Context, f func(places prolly.Keys) error) error {
	isKept := v.db.MayBeKept()
	return v.EachEdited(nil, func(batch []Edited) error {
		v.needBaseIfSought(batch, isKept)
		return v.passPlaces(ctx, KeysNeedingBase(batch), f)
	})
}

// passPlaces is eachPrior for one batch of documents.
func (v *View) passPlaces(ctx context.Context, keys prolly.Keys, f func(places prolly.Keys) error) error {
	places, err := v.priorPlaces(ctx, keys)
	if v.heldOnly && core.NotAboard(ctx, err) {
		if keys, _, err = v.db.HeldKeys(ctx, v.Base, keys); err == nil {
			places, err = v.priorPlaces(ctx, settle.SortKeys(keys))
		}
	}
	if err != nil || len(places) == 0 {
		return err
	}
	return f(places)
}

// eachHeldPrior is eachPrior for the head, less the records that the store lacks. A full disk has
// no room to sort the edits. It then goes through them as they come, and may pass on more than is needed.
func (db *Reader) eachHeldPrior(ctx context.Context, f func(places prolly.Keys) error) error {
	s, open := db.commits.State()
	if db.store.Room() == nil {
		v, err := db.Open(ctx, s.Head)
		if err == nil {
			v.heldOnly = true
			err = v.EachPrior(ctx, f)
			v.Close()
		}
		if !chunk.IsNoSpace(err) {
			return err
		}
	}
	v, err := db.Open(ctx, history.Version{Bases: s.Head.Bases})
	if err != nil {
		return err
	}
	defer v.Close()
	v.heldOnly = true
	parts, err := db.Cover(ctx, v.Base, s.Head.Tips, open)
	if err != nil {
		return err
	}
	var keys prolly.Keys
	flush := func() error {
		batch := settle.SortKeys(keys)
		keys = nil
		return v.passPlaces(ctx, batch, f)
	}
	for _, p := range parts {
		add := func(_ record.Dot, e record.Edit) error {
			if ReadsBase(e) || !slices.Equal(p.Parent.Bases, s.Head.Bases) {
				if keys = append(keys, index.DocKey(nil, e.ID)); len(keys) == LookupKeys {
					return flush()
				}
			}
			return nil
		}
		if p.Hash.IsZero() {
			for i, e := range open.Edits {
				err = cmp.Or(err, add(open.Dots[i], e))
			}
		} else {
			_, _, err = db.Merger().ReadRun(ctx, p.Info, add)
		}
		if err != nil {
			return err
		}
	}
	return flush()
}

// priorPlaces reads the base's state of some documents, with the shares of those that are crowded. It returns the keys that it read.
func (v *View) priorPlaces(ctx context.Context, keys prolly.Keys) (prolly.Keys, error) {
	var crowded prolly.Keys
	places, err := v.db.find(ctx, v.Base, keys, func(i int, state []byte) {
		if record.State(state).Crowded() {
			crowded = append(crowded, keys[i])
		}
	})
	if err != nil || len(crowded) == 0 {
		return places, err
	}
	for _, key := range crowded {
		err := v.db.Merger().EachStoredShare(ctx, v.Base, index.ID(key), func(place []byte, _ record.Share) error {
			places = append(places, bytes.Clone(place))
			return nil
		})
		if err != nil && !(v.heldOnly && core.NotAboard(ctx, err)) {
			return nil, err
		}
	}
	return settle.SortKeys(places), nil
}

// HeldKeys returns, in no order, the documents that the store alone can look up in base. lacked has those whose own leaves it lacks.
func (db *Reader) HeldKeys(ctx context.Context, base history.Root, keys prolly.Keys) (readable, lacked prolly.Keys, err error) {
	if readable, lacked, err = db.splitHeld(ctx, base, keys); err != nil {
		return nil, nil, err
	}
	hints, err := db.hints(ctx, base, lacked)
	if err == nil {
		err = db.readKeys(ctx, base, hints, func(place, _ []byte) { readable = append(readable, index.DocKey(nil, index.ID(place))) })
	}
	return readable, lacked, err
}

// PutPins stores a list of keys, and returns its chunk.
func (db *Reader) PutPins(keys prolly.Keys) (chunk.Chunk, error) {
	c := chunk.New(history.Marshal(keys))
	return c, db.store.PutInReserve(c)
}

// Pin notes, as part of b, where the records under the head's pending edits lie.
func (db *Reader) Pin(ctx context.Context, b *chunk.Batch) error {
	lists, err := db.putHeldPriors(ctx)
	b.Set(head.PinsKey, history.Marshal(lists))
	return err
}

func (db *Reader) putHeldPriors(ctx context.Context) (lists []chunk.Hash, err error) {
	err = db.eachHeldPrior(ctx, func(places prolly.Keys) error {
		c, err := db.PutPins(places)
		lists = append(lists, c.Hash)
		return err
	})
	return lists, err
}

// EachPrior passes f, in batches, the keys of the head's base that its pending edits need, as far as the store holds
// them, and those of tagged roots' bases. It passes pinned the chunks that list some of those.
func (db *Reader) EachPrior(ctx context.Context, pinned func(chunk.Hash), f func(history.Root, prolly.Keys) error) error {
	pins, _, err := history.ReadMeta[[]chunk.Hash](db.store, head.PinsKey)
	if err != nil {
		return err
	}
	base, err := db.Base(ctx, db.Head())
	if err != nil {
		return err
	}
	if err := cmp.Or(db.passPins(ctx, base, pins, pinned, f), db.eachTagPin(ctx, pinned, f)); err != nil {
		return err
	}
	return db.eachHeldPrior(ctx, func(keys prolly.Keys) error { return f(base, keys) })
}
