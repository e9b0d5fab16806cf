package settle

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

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
	space  *extsort.Space
	rows   *extsort.Set // from a share's key to its value
	copies bool         // some share is a copy's
}

// newCrowd returns the shares that fill adds, each of them once.
func newCrowd(space *extsort.Space, fill func(add func(record.Share) error) error) (*Crowd, error) {
	c := &Crowd{space: space, rows: space.NewSet()}
	w := c.rows.NewWriter()
	var key, value []byte
	err := fill(func(s record.Share) error {
		if s.Empty() {
			return nil
		}
		key, value, c.copies = s.AppendKey(key[:0]), s.AppendValue(value[:0]), c.copies || s.Copy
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
	return newCrowd(s.Space, func(add func(record.Share) error) error {
		if state.Crowded() {
			return s.EachStoredShare(ctx, root, id, func(_ []byte, share record.Share) error { return add(share) })
		}
		shares, err := state.Shares()
		for _, share := range shares {
			err = cmp.Or(err, add(share))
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

// Each passes f the shares in descending order. Each is valid during its call.
func (c *Crowd) Each(f func(record.Share) error) error {
	return eachLeast(c.rows, func(key, value []byte) error {
		share, err := record.ReadShare(key, value)
		if err != nil {
			return err
		}
		return f(share)
	})
}

// eachLeast passes f each key of a set, with the least of its values.
func eachLeast(set *extsort.Set, f func(key, value []byte) error) error {
	it := set.Read(nil, nil)
	defer it.Close()
	var key, least []byte
	for more := it.Next(); more; {
		key, least = append(key[:0], it.Key()...), append(least[:0], it.Value()...)
		for more = it.Next(); more && bytes.Equal(it.Key(), key); more = it.Next() {
			if bytes.Compare(it.Value(), least) < 0 {
				least = append(least[:0], it.Value()...)
			}
		}
		if err := f(key, least); err != nil {
			return err
		}
	}
	return it.Err()
}

// State returns what the documents range holds for the record: its whole state, or a summary.
func (c *Crowd) State() (record.State, error) { return record.Summarize(c.Each) }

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
				values[i] = it.Value()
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
		writers = map[record.Writer]bool{}
		state, err = record.Summarize(func(f func(record.Share) error) error {
			return after.Each(func(s record.Share) error { writers[s.Dot.Writer] = true; return f(s) })
		})
		if err != nil {
			return err
		}
		if !state.Crowded() {
			after = nil
		} else if state.HasConflict() {
			// The summary takes any displaced value for a conflict.
			if err := after.eachConflict(state, func(string, record.Value) error { return errConflict }); err == nil {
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
