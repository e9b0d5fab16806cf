package atlas

import (
	"bytes"
	"context"
	"errors"

	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

// Diff calls f, in order of id, for each record that shows differently at a
// and at b. The records are JSON, or nil where there is none, and are valid during the call.
func (db *DB) Diff(ctx context.Context, a, b history.Version, f func(id, before, after []byte) error) error {
	views, release, err := openViews(ctx, db, a, b)
	if err != nil {
		return err
	}
	defer release()
	suspects := db.cfg.Space.NewSet()
	defer suspects.Close()
	if err := db.suspects(ctx, views, suspects); err != nil {
		return err
	}
	return EachKeys(suspects, func(keys prolly.Keys) error { return compare(ctx, views, keys, f) })
}

// openViews returns a piecemeal view of each version, and a function that closes them.
func openViews(ctx context.Context, db *DB, versions ...history.Version) (views []*view, release func(), err error) {
	release = func() {
		for _, v := range views {
			v.close()
		}
	}
	for _, version := range versions {
		v, err := db.view(ctx, version)
		if err != nil {
			release()
			return nil, nil, err
		}
		v.piecemeal, v.within, views = true, allButTaxa, append(views, v)
	}
	return views, release, nil
}

// suspects adds to out the keys of the documents that differ in the bases or have pending edits.
func (db *DB) suspects(ctx context.Context, views []*view, out *extsort.Set) error {
	if a, b := views[0].base, views[1].base; a != b {
		err := db.merger.DiffDocuments(ctx, a, b, out, func(w *extsort.Writer, key, _, _ []byte) error {
			if index.TaxaSpan.Contains(key) {
				return nil
			}
			return w.Add(key, nil)
		})
		if err != nil {
			return err
		}
	}
	w := out.NewWriter()
	return errors.Join(views[0].addEdited(w), views[1].addEdited(w), w.Close())
}

func compare(ctx context.Context, views []*view, keys prolly.Keys, f func(id, before, after []byte) error) error {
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
