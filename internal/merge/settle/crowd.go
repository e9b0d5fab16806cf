package settle

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

// A Crowd is the shares of one record, on scratch disk if need be. It is the
// second way to a record's state: slower than record.Apply and record.Merge, with
// the same result, and bounded in memory however many edits and values there are.
type Crowd struct {
	space *extsort.Space
	rows  *extsort.Set // from a share's key, to a rank and the share's value
}

// settledRank is the rank of a share that is not a whole edit. That of an edit is
// its op, so that of several rows with one dot the least is the one that counts.
const settledRank = 0xff

// newCrowd returns the shares that fill adds.
func newCrowd(space *extsort.Space, fill func(add func(rank byte, s record.Share) error) error) (*Crowd, error) {
	c := &Crowd{space: space, rows: space.NewSet()}
	w := c.rows.NewWriter()
	var key, value []byte
	err := fill(func(rank byte, s record.Share) error {
		if s.Empty() {
			return nil
		}
		key, value = s.AppendKey(key[:0]), s.AppendValue(append(value[:0], rank))
		return w.Add(key, value)
	})
	if err = cmp.Or(err, w.Close()); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// Close frees the crowd.
func (c *Crowd) Close() { c.rows.Close() }

// CrowdOf returns the shares of a record whose state in root is given, or is nil.
func (s Merger) CrowdOf(ctx context.Context, root history.Root, id []byte, state record.State) (*Crowd, error) {
	return newCrowd(s.Space, func(add func(byte, record.Share) error) error {
		if state.Crowded() {
			return s.EachStoredShare(ctx, root, id, func(_ []byte, share record.Share) error { return add(settledRank, share) })
		}
		shares, err := state.Shares()
		for _, share := range shares {
			err = cmp.Or(err, add(settledRank, share))
		}
		return err
	})
}

// EachStoredShare passes f the shares of a record that is crowded in root, with their keys there.
func (s Merger) EachStoredShare(ctx context.Context, root history.Root, id []byte, f func(key []byte, s record.Share) error) error {
	span := index.SharesOf(id)
	w := fetch.Want{From: history.Tree(root.Top), Select: index.Selection{Spans: prolly.Spans{span}}}
	return s.Reader.Scan(ctx, w, func(key, value []byte) error {
		if !span.Contains(key) {
			return nil
		}
		share, err := record.ReadShare(key[len(span.Lo):], value)
		if err != nil {
			return fmt.Errorf("record %q: %w", id, err)
		}
		return f(key, share)
	})
}

// Each passes f the shares in descending order of dot. Each is valid during its call.
func (c *Crowd) Each(f func(record.Share) error) error {
	return eachRanked(func(_ byte, s record.Share) error { return f(s) }, c.rows)
}

// eachRanked passes f, for each dot in the sets, the share that counts.
func eachRanked(f func(rank byte, s record.Share) error, sets ...*extsort.Set) error {
	it := extsort.Merge(sets, nil, nil)
	defer it.Close()
	var key, least []byte
	for more := it.Next(); more; {
		key, least = append(key[:0], it.Key()...), append(least[:0], it.Value()...)
		for more = it.Next(); more && bytes.Equal(it.Key(), key); more = it.Next() {
			if bytes.Compare(it.Value(), least) < 0 {
				least = append(least[:0], it.Value()...)
			}
		}
		share, err := record.ReadShare(key, least[1:])
		if err == nil {
			err = f(least[0], share)
		}
		if err != nil {
			return err
		}
	}
	return it.Err()
}

// State returns what the documents range holds for the record: its whole state, or a summary.
func (c *Crowd) State() (record.State, error) {
	var z record.Summarizer
	if err := c.Each(func(s record.Share) error { z.Add(s); return nil }); err != nil {
		return nil, err
	}
	return z.State(), nil
}

// pair passes f the key of each share of a or b, and its values there, or nil. A nil crowd has none.
func pair(a, b *Crowd, f func(key, inA, inB []byte) error) error {
	var its [2]*extsort.Iter
	var more [2]bool
	for i, c := range []*Crowd{a, b} {
		if its[i] = extsort.Merge(nil, nil, nil); c != nil {
			its[i] = c.rows.Read(nil, nil)
		}
		defer its[i].Close()
		more[i] = its[i].Next()
	}
	for more[0] || more[1] {
		least := its[0]
		if !more[0] || more[1] && bytes.Compare(its[1].Key(), least.Key()) < 0 {
			least = its[1]
		}
		var values [2][]byte
		for i, it := range its {
			if more[i] && bytes.Equal(it.Key(), least.Key()) {
				values[i] = it.Value()[1:]
			}
		}
		if err := f(least.Key(), values[0], values[1]); err != nil {
			return err
		}
		for i, it := range its {
			if values[i] != nil {
				more[i] = it.Next()
			}
		}
	}
	return cmp.Or(its[0].Err(), its[1].Err())
}

// Gather returns the shares of the document at key, whose state in base is old,
// once the rule has applied its rows in the sets.
func (s Merger) Gather(ctx context.Context, rule Rule, base history.Root, key []byte, old record.State, sets []*extsort.Set) (*Crowd, error) {
	return s.gather(ctx, rule, base, key, old, sets, func(_, _ *Crowd) error { return nil })
}

// gather is Gather, and lets compare see the shares before and after.
func (s Merger) gather(ctx context.Context, rule Rule, base history.Root, key []byte, old record.State, sets []*extsort.Set,
	compare func(before, after *Crowd) error) (*Crowd, error) {
	before, err := s.CrowdOf(ctx, base, index.ID(key), old)
	if err != nil {
		return nil, err
	}
	defer before.Close()
	rows := extsort.Merge(sets, key, append(bytes.Clone(key), 0))
	defer rows.Close()
	after, err := rule.ApplyToCrowd(ctx, index.ID(key), before, rows)
	if err != nil {
		return nil, err
	}
	if err = cmp.Or(rows.Err(), compare(before, after)); err != nil {
		after.Close()
		return nil, err
	}
	return after, nil
}

var errConflict = errors.New("there is a conflict")

// resettle is Gather for an owner. It returns the document's new state and, unless only its summary
// has a conflict, the writers of its shares. It passes emit the changes to the shares range.
func (s Merger) resettle(ctx context.Context, rule Rule, base history.Root, key []byte, old record.State, sets []*extsort.Set,
	emit func(key, was, is []byte) error) (state record.State, writers map[record.Writer]bool, err error) {
	after, err := s.gather(ctx, rule, base, key, old, sets, func(before, after *Crowd) (err error) {
		var z record.Summarizer
		writers = map[record.Writer]bool{}
		if err = after.Each(func(s record.Share) error { z.Add(s); writers[s.Dot.Writer] = true; return nil }); err != nil {
			return err
		}
		if state = z.State(); !state.Crowded() {
			after = nil
		} else if state.HasConflict() {
			// The summary takes any displaced value for a conflict.
			if err := after.EachConflict(func(string, record.Value) error { return errConflict }); err == nil {
				writers = nil
			} else if err != errConflict {
				return err
			}
		}
		if !old.Crowded() {
			before = nil
		}
		stem := index.SharesOf(index.ID(key)).Lo
		return pair(before, after, func(key, was, is []byte) error {
			if bytes.Equal(was, is) {
				return nil
			}
			return emit(append(bytes.Clone(stem), key...), was, is)
		})
	})
	if err != nil {
		return nil, nil, err
	}
	after.Close()
	return state, writers, nil
}

// EachConflict is State.Conflicts for a crowd, a value at a time: the values of a
// field come together, the one that is shown first. Each is valid during its call.
// In a crowded record, a field that the summary has no room for is a conflict even
// with one value. Its summary takes any displaced value for a conflict, so there may be none.
func (c *Crowd) EachConflict(f func(field string, v record.Value) error) error {
	state, err := c.State()
	if err != nil || !state.HasConflict() {
		return err
	}
	var lastShown record.Name
	_, shown := state.Cut()
	for it := record.Iterate(shown); it.Next(); {
		lastShown = it.Name
	}
	values := c.space.NewSet()
	defer values.Close()
	w := values.NewWriter()
	if err := cmp.Or(c.Each(func(s record.Share) error { return addValues(w, s) }), w.Close()); err != nil {
		return err
	}
	scout, it := values.Read(nil, nil), values.Read(nil, nil)
	defer scout.Close()
	defer it.Close()
	crowded, absent := state.Crowded(), record.Value{JSON: []byte("null")}
	for more := scout.Next(); more; {
		name, first := readValue(scout)
		if name, first.JSON = bytes.Clone(name), bytes.Clone(first.JSON); name == nil {
			absent.Dot = first.Dot
		} else if first.Displaced {
			first = absent
		}
		n, differs := 0, crowded && name != nil && name.Compare(lastShown) > 0
		for ; more; n, more = n+1, scout.Next() {
			next, v := readValue(scout)
			if !bytes.Equal(next, name) {
				break
			}
			differs = differs || !bytes.Equal(v.JSON, first.JSON)
		}
		field := record.DeletedField
		if name != nil {
			field = name.String()
		}
		for i := 0; i < n && it.Next(); i++ {
			_, v := readValue(it)
			if differs && i == 0 && v.Displaced {
				err = f(field, absent)
			}
			if differs && err == nil {
				err = f(field, v)
			}
			if err != nil {
				return err
			}
		}
	}
	return cmp.Or(scout.Err(), it.Err())
}

// A value's key is one of these, then, unless it is a mark, its field's name and
// whether it is displaced, and then its share's key.
const (
	liveMark byte = iota
	deletedMark
	fieldValue
)

// addValues adds a row of JSON for each value of a share.
func addValues(w *extsort.Writer, s record.Share) (err error) {
	if deletes, ok := s.Deletes(); deletes {
		err = w.Add(s.AppendKey([]byte{deletedMark}), []byte("true"))
	} else if ok {
		err = w.Add(s.AppendKey([]byte{liveMark}), []byte("false"))
	}
	displaced := []byte{0}
	if s.Displaced() {
		displaced[0] = 1
	}
	for it := record.Iterate(s.Fields); err == nil && it.Next(); {
		err = w.Add(s.AppendKey(slices.Concat([]byte{fieldValue}, it.Name, displaced)), it.Value.AppendJSON(nil))
	}
	return err
}

// readValue takes apart a row that addValues made. The name of a mark is nil.
func readValue(row *extsort.Iter) (name record.Name, v record.Value) {
	key := row.Key()
	end := len(key) - record.ShareKeySize
	if key[0] == fieldValue {
		name, v.Displaced = key[1:end-1], key[end-1] == 1
	}
	v.JSON, v.Dot = row.Value(), record.ShareDot(key[end:])
	return name, v
}
