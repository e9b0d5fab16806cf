package view

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
)

// Boats keep an area in one range. So once the stations have collected a root, the
// range that a query would read may be nowhere, while another has all of its matches.

// doubtAfter is how long a step of such a query takes before a boat or reader asks whether its root is collected.
const doubtAfter = time.Second

func (db *Reader) Doubting(ctx context.Context, step func(context.Context) error) error {
	if db.cfg.Ashore || core.IsOffline(ctx) {
		return step(ctx)
	}
	return fetch.Doubting(ctx, op.Share(ctx, doubtAfter), step)
}

// readAny is read, but takes from one of the other ranges what nobody has of r. The keys and their order are still those of r.
func (v *View) readAny(ctx context.Context, r index.Range, others []index.Range, selection index.Selection,
	match func(key []byte, state record.State) bool, f func(key []byte, state record.State) error) (reading Reading, err error) {
	if len(others) == 0 {
		return v.read(ctx, r, selection, match, f)
	}
	var last []byte
	var ended error // by f
	isDue := func(key []byte, state record.State) bool { return bytes.Compare(key, last) > 0 && match(key, state) }
	pass := func(key []byte, state record.State) error {
		last, ended = append(last[:0], key...), f(key, state)
		return ended
	}
	err = v.db.Doubting(ctx, func(ctx context.Context) (err error) {
		if ended == nil {
			reading, err = v.read(ctx, r, selection, isDue, pass)
		}
		return cmp.Or(ended, err)
	})
	for _, other := range others {
		if other != r && ended == nil && errors.Is(err, core.ErrCollected) {
			reading, err = v.readBy(ctx, r, index.Selection{Range: other, Filter: selection.Filter}, isDue, pass)
		}
	}
	return reading, err
}

// readBy works out the entries of r from the selected records of another range. It calls f only once it has them all.
func (v *View) readBy(ctx context.Context, r index.Range, by index.Selection,
	match func(key []byte, state record.State) bool, f func(key []byte, state record.State) error) (Reading, error) {
	entries := v.db.cfg.Space.NewSet()
	defer entries.Close()
	w := entries.NewWriter()
	add := func(key, state []byte) error {
		if key[0] != byte(r) || !match(key, state) {
			return nil
		}
		return w.Add(key, state)
	}
	var deriver index.Deriver
	reading, err := v.read(ctx, by.Range, by, func([]byte, record.State) bool { return true }, func(key []byte, state record.State) error {
		if r == index.Documents {
			return add(index.DocKey(nil, index.ID(key)), state)
		}
		return deriver.Changes(index.ID(key), nil, state, add)
	})
	reading.Range = r
	if err = cmp.Or(err, w.Close()); err != nil {
		return reading, err
	}
	it := entries.Read(nil, nil)
	defer it.Close()
	for err == nil && it.Next() {
		err = f(it.Key(), it.Value())
	}
	return reading, cmp.Or(err, it.Err())
}
