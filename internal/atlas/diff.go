package atlas

import (
	"bytes"
	"context"
	"errors"

	"tidewater/internal/history"
	"tidewater/internal/index"
	"tidewater/internal/prolly"
	"tidewater/internal/record"
	"tidewater/internal/settle"
	"tidewater/internal/sheet"
)

// Diff calls f, in order of id, for each record that shows differently at a
// and at b. The records are JSON, or nil where there is none, and are valid during the call.
func (db *DB) Diff(ctx context.Context, a, b history.Version, f func(id, before, after []byte) error) error {
	var views [2]*view
	for i, version := range []history.Version{a, b} {
		v, err := db.view(ctx, version)
		if err != nil {
			return err
		}
		defer v.close()
		views[i] = v
	}
	suspects := db.cfg.Space.NewSet()
	defer suspects.Close()
	if err := db.suspects(ctx, views, suspects); err != nil {
		return err
	}
	it := suspects.Read(nil, nil)
	defer it.Close()
	groups := settle.NewGroups(it)
	for {
		var keys prolly.Keys
		for key, ok := groups.Peek(); ok && len(keys) < lookupKeys; key, ok = groups.Peek() {
			keys = append(keys, bytes.Clone(key))
			groups.Take()
		}
		if it.Err() != nil || len(keys) == 0 {
			return it.Err()
		}
		if err := compare(ctx, views, keys, f); err != nil {
			return err
		}
	}
}

// suspects adds to out the keys of the documents that differ in the bases or have pending edits.
func (db *DB) suspects(ctx context.Context, views [2]*view, out *sheet.Set) error {
	if a, b := views[0].base, views[1].base; a != b {
		err := db.shop.DiffDocuments(ctx, a, b, out, func(w *sheet.Writer, key, _, _ []byte) error { return w.Add(key, nil) })
		if err != nil {
			return err
		}
	}
	w := out.NewWriter()
	add := func(batch []edited) error {
		for _, e := range batch {
			if err := w.Add(e.key, nil); err != nil {
				return err
			}
		}
		return nil
	}
	return errors.Join(views[0].eachEdited(nil, add), views[1].eachEdited(nil, add), w.Close())
}

func compare(ctx context.Context, views [2]*view, keys prolly.Keys, f func(id, before, after []byte) error) error {
	var states [2][]record.State
	for side, v := range views {
		var err error
		if states[side], err = v.states(ctx, keys); err != nil {
			return err
		}
	}
	var bufs [2][]byte
	for i, key := range keys {
		var docs [2][]byte
		for side := range docs {
			if s := states[side][i]; s.Live() {
				bufs[side] = s.AppendJSON(bufs[side][:0], index.ID(key))
				docs[side] = bufs[side]
			}
		}
		if !bytes.Equal(docs[0], docs[1]) {
			if err := f(index.ID(key), docs[0], docs[1]); err != nil {
				return err
			}
		}
	}
	return nil
}
