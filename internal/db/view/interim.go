package view

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

// A copy that was stopped while it took a feed's lines has each record as it was at some root between the one that it
// saved and the newest. A record that one commit has edited was always as at one of those two. Any other may have been
// otherwise, so the feed lists it even if the ends are alike. journal/what-a-feed-lists.md has the reasons.

// An Interim passes f the edits that come between two versions, each with a name for the command that made it. Unless
// evenOfOne is set, it may leave them out if they are all of one commit.
type Interim func(ctx context.Context, evenOfOne bool, f func(command record.Dot, e record.Edit) error) error

var errReclassified = op.BadInput("the classification has changed more than once since that root, so it is not known which " +
	"records were in this taxon meanwhile; start again with an empty copy and no root")

// unsure adds to out the keys of the documents that a feed lists, whether or not they differ and match at its ends.
func (db *Reader) unsure(ctx context.Context, q DiffQuery, views []*View, out *extsort.Set) error {
	edits := db.cfg.Space.NewSet()
	defer edits.Close()
	classifications, err := q.gather(ctx, edits)
	least := 2
	switch {
	case err != nil:
		return err
	case classifications > 1:
		return errReclassified
	case classifications == 1:
		if least, err = 1, db.differingMatches(ctx, q, out); err != nil {
			return err
		}
	}
	test, err := db.everMatching(ctx, q, views)
	if err != nil {
		return err
	}
	w := out.NewWriter()
	err = eachRewritten(edits, least, func(batch []rewritten) error {
		return InPieces(batch, func(piece []rewritten) error {
			return test(piece, func(key []byte) error { return w.Add(key, nil) })
		})
	})
	return cmp.Or(err, w.Close())
}

// gather adds the interim's edits to a set, by their documents. It counts the changes of a classification that the filter reads.
func (q DiffQuery) gather(ctx context.Context, edits *extsort.Set) (classifications int, err error) {
	classified, commands := isClassified(index.Selection{Filter: q.Filter}), map[record.Dot]bool{}
	w, filtered := edits.NewWriter(), q.filtered()
	var key, value []byte
	err = q.Interim(ctx, classified, func(command record.Dot, e record.Edit) error {
		if record.IsTaxon(e.ID) && classified {
			commands[command] = true
		}
		if record.IsTaxon(e.ID) || e.Op == record.Seen {
			return nil
		} else if key = index.DocKey(key[:0], e.ID); filtered {
			value = e.Append(value[:0])
		}
		return w.Add(key, value)
	})
	return len(commands), cmp.Or(err, w.Close())
}

// A rewritten document has its edits, in no order. Those are empty if there is no filter to test them by.
type rewritten struct {
	key   []byte
	edits [][]byte
}

// eachRewritten passes f batches of the documents that have at least so many edits.
func eachRewritten(edits *extsort.Set, least int, f func([]rewritten) error) error {
	it := edits.Read(nil, nil)
	defer it.Close()
	var batch []rewritten
	groups, size := settle.NewGroups(it), 0
	for _, more := groups.Peek(); more; _, more = groups.Peek() {
		key, values := groups.Take()
		if len(values) < least {
			continue
		}
		r := rewritten{key: bytes.Clone(key)}
		for _, v := range values {
			r.edits, size = append(r.edits, bytes.Clone(v)), size+len(v)
		}
		if batch = append(batch, r); len(batch) >= LookupKeys || size >= LookupBytes {
			if err := f(batch); err != nil {
				return err
			}
			batch, size = nil, 0
		}
	}
	if it.Err() != nil || len(batch) == 0 {
		return it.Err()
	}
	return f(batch)
}

// everMatching returns what passes on the keys of those documents that may have matched the filter at any time.
func (db *Reader) everMatching(ctx context.Context, q DiffQuery, views []*View) (func([]rewritten, func(key []byte) error) error, error) {
	var matchers []*index.Matcher
	for _, version := range []history.Version{q.From, q.To} {
		m, err := db.matcherAt(ctx, version, q.Filter)
		if matchers = append(matchers, m); err != nil {
			return nil, err
		}
	}
	return func(batch []rewritten, list func(key []byte) error) (err error) {
		keys := make(prolly.Keys, len(batch))
		for i, r := range batch {
			keys[i] = r.key
		}
		var ends [2][]record.State
		for side := 0; side < len(views) && err == nil && q.filtered(); side++ {
			ends[side], err = views[side].States(ctx, keys)
		}
		for i := 0; i < len(batch) && err == nil; i++ {
			may := !q.filtered()
			if !may {
				may, err = mayHaveMatched(ctx, views, matchers, batch[i], ends[0][i], ends[1][i])
			}
			if may && err == nil {
				err = list(keys[i])
			}
		}
		return err
	}, nil
}

func mayHaveMatched(ctx context.Context, views []*View, matchers []*index.Matcher, r rewritten, before, after record.State) (bool, error) {
	forms, known := formsOf(r, before, after)
	if !known {
		return true, nil
	}
	id := index.ID(r.key)
	scan := func(see func([]byte, record.State) bool) error {
		for _, s := range forms {
			see(id, s)
		}
		return nil
	}
	for side, v := range views {
		m, err := v.classify(ctx, matchers[side], scan)
		if err != nil {
			return false, err
		} else if slices.ContainsFunc(forms, func(s record.State) bool { return m.Match(id, s) }) {
			return true, nil
		}
	}
	return false, nil
}

// maxForms bounds the work for one record. One that may have had more is listed untested.
const maxForms = 64

// formsOf returns all that a record may have shown: its ends and its puts, under any of its edits in any order.
func formsOf(r rewritten, before, after record.State) (forms []record.State, known bool) {
	var shown, overlays [][]byte
	add := func(fields []byte) {
		if !slices.ContainsFunc(shown, func(s []byte) bool { return bytes.Equal(s, fields) }) {
			shown = append(shown, fields)
		}
	}
	if known = before.Live(); !known && len(before) > 0 { // an edit that is made apart uncovers what its delete had hidden
		return nil, false
	}
	for _, encoded := range r.edits {
		e, err := record.DecodeEdit(encoded)
		if err != nil || e.Op == record.Withdraw && before.Live() || len(r.edits) > maxForms { // a row may have hidden anything
			return nil, false
		} else if e = e.Simplified(); e.Op == record.Put {
			add(record.Patched(nil, e.Fields))
			known = true
		}
		overlays = append(overlays, e.Fields)
	}
	for _, end := range []record.State{before, after} {
		if index.MayBeCut(end) {
			return nil, false
		} else if end.Live() {
			add(end.AppendShown(nil))
		}
	}
	for i := 0; i < len(shown) && known; i++ {
		for _, fields := range overlays {
			add(record.Patched(shown[i], fields))
		}
		put := record.Edit{Op: record.Put, ID: index.ID(r.key), Fields: shown[i]}
		s, err := record.Apply(nil, nil, put, record.Commit{Dot: record.Dot{Seq: 1}}, func(record.Dot) bool { return false })
		forms, known = append(forms, s), err == nil && len(shown) <= maxForms
	}
	return forms, known
}

// hasInOrder returns a test of whether a set has a key, for keys that ascend.
func hasInOrder(it *extsort.Iter) func(key []byte) bool {
	more := it.Next()
	return func(key []byte) bool {
		for more && bytes.Compare(it.Key(), key) < 0 {
			more = it.Next()
		}
		return more && bytes.Equal(it.Key(), key)
	}
}
