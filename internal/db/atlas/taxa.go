package atlas

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewater/internal/merge/fetch"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/taxa"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// A Scan passes see some records, until it has had enough.
type Scan = func(see func(id []byte, s record.State) (enough bool)) error

// Classify tells m, whose taxa are settled, what a version's classification says of the records that scan passes.
func (db *DB) Classify(ctx context.Context, version history.Version, m *index.Matcher, scan Scan) error {
	if len(m.TaxonKeys()) == 0 {
		return nil
	}
	v, err := db.view(ctx, version)
	if err != nil {
		return err
	}
	defer v.close()
	classified, err := v.classify(ctx, m, scan)
	if err == nil {
		*m = *classified
	}
	return err
}

// classify returns m with what the view's classification says of the records that scan passes.
func (v *view) classify(ctx context.Context, m *index.Matcher, scan Scan) (*index.Matcher, error) {
	if len(m.TaxonKeys()) == 0 {
		return m, nil
	}
	lookup, err := v.taxa(ctx)
	if lookup == nil {
		return m, err
	}
	names := taxa.Names{}
	err = scan(func(id []byte, s record.State) bool {
		if m.AwaitsClassification(id, s) {
			names.Add(s)
		}
		return false
	})
	if err != nil {
		return nil, err
	}
	within, err := taxa.Within(names.Sorted(), m.TaxonKeys(), lookup)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnclassified, err)
	}
	return m.Including(within), nil
}

// ErrUnclassified matches a search by taxon that had its records, but not what the classification says of their names.
var ErrUnclassified = errors.New("the classification could not be read")

// taxa returns the way to read the view's classification, or nil if it has none.
func (v *view) taxa(ctx context.Context) (taxa.Lookup, error) {
	switch settled, err := v.base.MayHaveTaxa(ctx, v.db.reader); {
	case err != nil:
		return nil, err
	case settled:
		return func(keys prolly.Keys, f func(int, record.State)) error { return v.visit(ctx, keys, f) }, nil
	case !slices.ContainsFunc(v.parts, func(p history.Part) bool { return history.WritesTaxa(p.Writer) }):
		return nil, nil
	}
	return func(keys prolly.Keys, f func(int, record.State)) error {
		_, err := v.visitPending(ctx, keys, f)
		return err
	}, nil
}

// keptTaxa makes the store hold the entries that place the names in some kept areas, which it holds already, and
// selects them.
func (db *DB) keptTaxa(ctx context.Context, root history.Root, kept ...index.Selection) (index.Selection, error) {
	return db.addedTaxa(ctx, root, chunk.Hash{}, kept)
}

// refreshKeptTaxa is keptTaxa for a store that has those of an old head. Unless the classification has changed, it
// reads only the segments that have.
func (db *DB) refreshKeptTaxa(ctx context.Context, old history.Version, root history.Root, kept []index.Selection) error {
	if has, err := root.MayHaveTaxa(ctx, db.reader); !has {
		return err
	}
	was, err := db.Base(Offline(ctx), old)
	if err == nil {
		err = prolly.Diff(ctx, db.store, history.Tree(was.Top), history.Tree(root.Top), prolly.Spans{index.TaxaSpan}, func(key, _, _ []byte) error {
			if index.TaxaSpan.Contains(key) {
				return Stop
			}
			return nil
		})
	}
	if err != nil {
		was = db.Empty()
	}
	_, err = db.addedTaxa(ctx, root, was.Top, kept)
	return err
}

// addedTaxa is keptTaxa for the segments that are not under oldTop.
func (db *DB) addedTaxa(ctx context.Context, root history.Root, oldTop chunk.Hash, kept []index.Selection) (sought index.Selection, err error) {
	if len(kept) == 0 {
		return sought, nil
	} else if has, err := root.MayHaveTaxa(ctx, db.reader); !has {
		return sought, err
	}
	names := taxa.Names{}
	for _, k := range db.keptPieces(root, kept) {
		if err := db.addNames(ctx, root, oldTop, k, names); err != nil {
			return sought, err
		}
	}
	_, err = taxa.Within(names.Sorted(), nil, func(keys prolly.Keys, f func(int, record.State)) error {
		sought.Keys = append(sought.Keys, keys...)
		return db.reader.Lookup(ctx, history.Tree(root.Top), keys, func(i int, state []byte) { f(i, state) })
	})
	sought.Keys = settle.SortKeys(sought.Keys)
	return sought, err
}

// addNames adds those in the selected leaves that the store holds, but for the segments that are under oldTop too.
func (db *DB) addNames(ctx context.Context, root history.Root, oldTop chunk.Hash, s index.Selection, names taxa.Names) error {
	sel, err := s.Selector()
	if err != nil {
		return err
	}
	isOld := map[chunk.Hash]bool{}
	old, _ := prolly.Segments(ctx, db.store, oldTop, sel) // or all are read
	for _, segment := range old {
		isOld[segment.Hash] = true
	}
	return db.walkHeld(ctx, root, s, func(at prolly.Subtree, n *prolly.Node) error {
		if isOld[at.Hash] {
			return prolly.SkipChildren
		}
		return fetch.Entries(n, func(_, state []byte) error { names.Add(state); return nil })
	})
}

// refreshTaxaPaths fetches the nodes above the classification that change with the records beside it. After that,
// keptTaxa has nothing to fetch unless there are new names.
func (db *DB) refreshTaxaPaths(ctx context.Context, root history.Root) error {
	if has, err := root.MayHaveTaxa(ctx, db.reader); !has {
		return err
	}
	if err := db.reader.Refresh(ctx, history.Tree(root.Top), prolly.Spans{index.TaxaSpan}, fetch.Top); err != nil {
		return err
	}
	first := index.Selection{Keys: prolly.Keys{index.TaxaSpan.Lo}}
	return db.reader.Ensure(ctx, fetch.Want{From: history.Tree(root.Top), Select: first})
}

// EachTaxon passes f the entries of a version's classification, in order of id. Each is valid during its call.
func (db *DB) EachTaxon(ctx context.Context, version history.Version, f func(id []byte, s record.State) error) error {
	v, err := db.view(ctx, version)
	if err != nil {
		return err
	}
	defer v.close()
	selection := index.Selection{Spans: prolly.Spans{}}
	if settled, err := v.base.MayHaveTaxa(ctx, db.reader); err != nil {
		return err
	} else if settled {
		selection.Spans = prolly.Spans{index.TaxaSpan}
	}
	v.within = prolly.Spans{index.TaxaSpan}
	isEntry := func(key []byte, s record.State) bool { return s.Live() && index.TaxaSpan.Contains(key) }
	_, err = v.read(ctx, index.Documents, selection, isEntry, func(key []byte, s record.State) error { return f(index.ID(key), s) })
	return err
}

// allButTaxa is where the records are.
var allButTaxa = prolly.Spans{{Hi: index.TaxaSpan.Lo}, {Lo: index.TaxaSpan.Hi}}
