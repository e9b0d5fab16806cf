package view

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"iter"
	"math"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/db/core"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/unjudged"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

// A DiffQuery asks for the records that show differently at two versions, and match a filter at either.
type DiffQuery struct {
	From, To history.Version
	Filter   index.Filter
	// Unjudged, unless it is nil, gets the largest note of each kind that the filter gives at either version.
	Unjudged map[string]unjudged.Note
	// Unshown adds the records that differ only in their conflicts, in their commits, or in how a value is written.
	Unshown bool
	// Aboard asks no other peer. It gives the differences that are aboard, and ErrPartial if there may be others.
	Aboard bool
	// Interim, unless it is nil, adds the records that may have shown otherwise, or matched, between the two versions.
	Interim Interim
}

func (q DiffQuery) note(notes []unjudged.Note) {
	for _, n := range notes {
		if q.Unjudged != nil && n.Count >= q.Unjudged[n.Kind].Count {
			q.Unjudged[n.Kind] = n
		}
	}
}

// A Difference is one record at two versions. A state that isn't live stands for no record.
type Difference struct {
	ID            []byte
	Before, After record.State
	Unseen        string // "before" or "after", if that side is not aboard
	Outside       bool   // After is live, and doesn't match the filter
	unsure        bool   // see Reader.unsure
}

// Fields yields the names of those whose values differ, other than in how they are written.
func (d Difference) Fields() iter.Seq[record.Name] {
	return func(yield func(record.Name) bool) {
		before, after := record.Iterate(d.Before.AppendShown(nil)), record.Iterate(d.After.AppendShown(nil))
		for name := range d.Before.Differing(d.After) {
			if !index.SameValue(seekField(&before, name), seekField(&after, name)) && !yield(name) {
				return
			}
		}
	}
}

// seekField moves on to a field, and returns its value.
func seekField(it *record.FieldIter, name record.Name) record.Text {
	for (it.Name == nil || it.Name.Compare(name) < 0) && it.Next() {
	}
	if !bytes.Equal(it.Name, name) {
		return record.Text{}
	}
	return it.Value
}

// Diff calls f for each difference, in order of id. It is valid during the call.
func (db *Reader) Diff(ctx context.Context, q DiffQuery, f func(Difference) error) error {
	if q.Aboard {
		ctx = core.Offline(ctx)
	}
	views, release, err := openViews(ctx, db, q.Aboard, q.From, q.To)
	if err != nil {
		return err
	}
	defer release()
	for _, v := range views {
		v.UnderRows = q.Unshown
	}
	suspects := db.cfg.Space.NewSet()
	defer suspects.Close()
	if q.Aboard && q.Interim != nil {
		return core.ErrPartial
	} else if q.Aboard {
		return db.heldDiff(ctx, q, views, suspects, f)
	}
	limit := int64(math.MaxInt64)
	if q.filtered() {
		limit = fewChanges
	}
	if err = db.suspects(ctx, views, limit, suspects); errors.Is(err, errManyChanges) {
		err = db.differingMatches(ctx, q, suspects)
	}
	unsure := db.cfg.Space.NewSet()
	defer unsure.Close()
	if err == nil && q.Interim != nil {
		if err = db.unsure(ctx, q, views, unsure); err == nil {
			err = addKeys(suspects, unsure)
		}
	}
	if err == nil {
		f, err = db.onlyMatching(ctx, q, views, suspects, f)
	}
	if err != nil {
		return err
	}
	it := unsure.Read(nil, nil)
	defer it.Close()
	isUnsure := hasInOrder(it)
	err = EachKeys(suspects, func(keys prolly.Keys) error { return q.compare(ctx, views, keys, isUnsure, f) })
	return cmp.Or(err, it.Err())
}

func addKeys(to, from *extsort.Set) error {
	it, w := from.Read(nil, nil), to.NewWriter()
	defer it.Close()
	var err error
	for err == nil && it.Next() {
		err = w.Add(it.Key(), nil)
	}
	return cmp.Or(err, it.Err(), w.Close())
}

// openViews returns a piecemeal view of each version, and a function that closes them.
func openViews(ctx context.Context, db *Reader, asAboard bool, versions ...history.Version) (views []*View, release func(), err error) {
	release = func() {
		for _, v := range views {
			v.Close()
		}
	}
	for _, version := range versions {
		v, err := db.Open(ctx, version)
		if err != nil {
			release()
			return nil, nil, err
		}
		v.Piecemeal, v.asAboard, v.within, views = true, asAboard, allButTaxa, append(views, v)
	}
	return views, release, nil
}

// suspects adds to out the keys of the documents that differ in the bases or have pending edits.
// It stops with errManyChanges once the bases differ in more than limit.
func (db *Reader) suspects(ctx context.Context, views []*View, limit int64, out *extsort.Set) error {
	if a, b := views[0].Base, views[1].Base; a != b {
		var found atomic.Int64
		err := db.Merger().DiffDocuments(ctx, a, b, out, func(w *extsort.Writer, key, _, _ []byte) error {
			if index.TaxaSpan.Contains(key) {
				return nil
			} else if found.Add(1) > limit {
				return errManyChanges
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

func (q DiffQuery) compare(ctx context.Context, views []*View, keys prolly.Keys, isUnsure func([]byte) bool, f func(Difference) error) error {
	var states [2][]record.State
	var sides errgroup.Group
	for side, v := range views {
		sides.Go(func() (err error) { states[side], err = v.States(ctx, keys); return err })
	}
	if err := sides.Wait(); err != nil {
		return err
	}
	for i, key := range keys {
		d := Difference{ID: index.ID(key), Before: states[0][i], After: states[1][i], unsure: isUnsure(key)}
		if err := q.uncut(ctx, views[0].db, &d); err != nil {
			return err
		}
		if d.unsure || q.Unshown && !bytes.Equal(d.Before, d.After) || !ShowSame(d.Before, d.After) {
			if err := f(d); err != nil {
				return err
			}
		}
	}
	return nil
}

// uncut gives both sides of a difference the fields that their entries had no room for, or else neither.
func (q DiffQuery) uncut(ctx context.Context, db *Reader, d *Difference) error {
	before, errBefore := db.Uncut(ctx, q.From, d.ID, d.Before)
	after, err := db.Uncut(ctx, q.To, d.ID, d.After)
	if err = cmp.Or(errBefore, err); err == nil {
		d.Before, d.After = before, after
	}
	return err
}

// ShowSame reports whether a diff finds no difference between two states.
func ShowSame(a, b record.State) bool {
	if !a.Live() || !b.Live() {
		return a.Live() == b.Live()
	}
	for range (Difference{Before: a, After: b}).Fields() {
		return false
	}
	return true
}
