package view

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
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
func (db *Reader) Classify(ctx context.Context, version history.Version, m *index.Matcher, scan Scan) error {
	if len(m.TaxonKeys()) == 0 {
		return nil
	}
	v, err := db.Open(ctx, version)
	if err != nil {
		return err
	}
	defer v.Close()
	classified, err := v.classify(ctx, m, scan)
	if err == nil {
		*m = *classified
	}
	return err
}

// classify returns m with what the view's classification says of the records that scan passes.
func (v *View) classify(ctx context.Context, m *index.Matcher, scan Scan) (*index.Matcher, error) {
	if len(m.TaxonKeys()) == 0 {
		return m, nil
	}
	lookup, err := v.taxa(ctx)
	if lookup == nil {
		if i := slices.IndexFunc(m.Unsettled(), func(u index.Unsettled) bool { return u.Matters }); i >= 0 && err == nil {
			err = m.Unsettled()[i].Refusal()
		}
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
	within, _, err := taxa.Within(names.Sorted(), m.TaxonKeys(), lookup)
	if err == nil && len(m.Unsettled()) > 0 {
		err = taxa.CheckReadings(names.Sorted(), m, lookup)
	}
	if errors.Is(err, op.ErrBadInput) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnclassified, err)
	}
	return m.Including(within), nil
}

// ErrUnclassified matches a search by taxon that had its records, but not what the classification says of their names.
var ErrUnclassified = errors.New("the classification could not be read")

// LacksTaxa reports whether a version has no classification, or one that the store shows to lack one of a filter's taxa.
// A search for that finds only the records that name it, which is no news if it asks for just those.
// It fetches nothing, as CheckSearch has done that.
func (db *Reader) LacksTaxa(ctx context.Context, version history.Version, f index.Filter) bool {
	if len(f.Taxon) == 0 || f.StatedOnly {
		return false
	}
	lacked := taxonKeys(f)
	err := db.ReadTaxa(core.Offline(ctx), version, func(lookup taxa.Lookup) (err error) {
		lacked, err = taxa.Lacked(lacked, lookup)
		return err
	})
	return err == nil && len(lacked) > 0
}

func taxonKeys(f index.Filter) []string {
	keys := make([]string, len(f.Taxon))
	for i, name := range f.Taxon {
		keys[i] = index.TaxonKey(name)
	}
	return keys
}

// ReadTaxa calls read if a version has a classification.
func (db *Reader) ReadTaxa(ctx context.Context, version history.Version, read func(taxa.Lookup) error) error {
	v, err := db.Open(ctx, version)
	if err != nil {
		return err
	}
	defer v.Close()
	lookup, err := v.taxa(ctx)
	if lookup == nil {
		return err
	}
	return read(lookup)
}

// SameTaxa reports whether two versions are known to have the same classification.
func (db *Reader) SameTaxa(ctx context.Context, a, b history.Version) bool {
	if a.Equal(b) {
		return true
	}
	views, release, err := openViews(ctx, db, core.IsOffline(ctx), a, b)
	if err != nil {
		return false
	}
	defer release()
	classified := false
	for _, v := range views {
		pending, errPending := v.hasPendingTaxa()
		settled, err := v.Base.MayHaveTaxa(ctx, db.reader)
		if classified = classified || settled; pending || err != nil || errPending != nil {
			return false
		}
	}
	differs := func(key, _, _ []byte) error {
		if index.TaxaSpan.Contains(key) {
			return Stop
		}
		return nil
	}
	from, to := history.Tree(views[0].Base.Top), history.Tree(views[1].Base.Top)
	return !classified || prolly.Diff(ctx, db.reader, from, to, prolly.Spans{index.TaxaSpan}, differs) == nil
}

// taxa returns the way to read the view's classification, or nil if it has none.
func (v *View) taxa(ctx context.Context) (taxa.Lookup, error) {
	switch settled, err := v.Base.MayHaveTaxa(ctx, v.db.reader); {
	case err != nil:
		return nil, err
	case settled:
		return func(keys prolly.Keys, f func(int, record.State)) error { return v.Visit(ctx, keys, f) }, nil
	case !slices.ContainsFunc(v.parts, func(p history.Part) bool { return history.WritesTaxa(p.Writer) }):
		return nil, nil
	}
	return func(keys prolly.Keys, f func(int, record.State)) error {
		_, err := v.visitPending(ctx, keys, f)
		return err
	}, nil
}

// KeptTaxa makes the store hold the entries that place the names in some kept areas, which it holds already, and
// selects them. Those are all entries if they are few enough.
func (db *Reader) KeptTaxa(ctx context.Context, root history.Root, kept ...index.Selection) (index.Selection, error) {
	if held, err := db.holdTaxaIfFew(ctx, root, kept); held || err != nil {
		return AllTaxa, err
	}
	return db.AddedTaxa(ctx, root, chunk.Hash{}, kept)
}

var AllTaxa = index.Selection{Spans: prolly.Spans{index.TaxaSpan}}

// taxaPerRecord bounds a whole classification that is kept unasked, by the records that are kept.
const taxaPerRecord = 10

func AreFewTaxa(names, records uint64) bool { return names <= SmallScope+taxaPerRecord*records }

// holdTaxaIfFew makes the store hold the whole classification, if KeepsAllTaxa.
func (db *Reader) holdTaxaIfFew(ctx context.Context, root history.Root, kept []index.Selection) (held bool, err error) {
	all := []index.Selection{AllTaxa}
	if held, err = db.KeepsAllTaxa(ctx, root, kept); !held || db.HoldsAll(ctx, root, all) {
		return held, err
	}
	return true, db.FetchPieces(ctx, root, all, true)
}

// KeepsAllTaxa reports whether the classification is small beside some kept queries, or one of them needs it. Only the
// whole can place any name that a crew may record.
func (db *Reader) KeepsAllTaxa(ctx context.Context, root history.Root, kept []index.Selection) (bool, error) {
	if len(kept) == 0 {
		return false, nil
	} else if has, err := root.MayHaveTaxa(ctx, db.reader); !has {
		return false, err
	}
	if err := db.reader.Ensure(ctx, fetch.Want{From: history.Tree(root.Top), Select: firstTaxon}); err != nil {
		return false, err
	}
	names, _, errNames := db.AtMost(ctx, root, AllTaxa)
	records, _, err := db.AtMost(ctx, root, db.KeptPieces(root, kept)...)
	err = errors.Join(errNames, err)
	return err == nil && (slices.ContainsFunc(kept, NeedsAllTaxa) || AreFewTaxa(names, records)), err
}

// firstTaxon selects the path on which the records end and the classification begins.
var firstTaxon = index.Selection{Keys: prolly.Keys{index.TaxaSpan.Lo}}

// TaxaOf returns the way to read a root's classification.
func (db *Reader) TaxaOf(ctx context.Context, root history.Root) taxa.Lookup {
	return func(keys prolly.Keys, f func(int, record.State)) error {
		return db.reader.Lookup(ctx, history.Tree(root.Top), keys, func(i int, state []byte) { f(i, state) })
	}
}

// mayBeSynonyms is false if a root is known to have none of some names stand for another.
func (db *Reader) mayBeSynonyms(ctx context.Context, root history.Root, names []string) bool {
	if has, err := root.MayHaveTaxa(ctx, db.reader); !has {
		return err != nil
	}
	return slices.ContainsFunc(names, func(name string) bool {
		key := []string{index.TaxonKey(name)}
		ledBack, inPart, err := taxa.Within(key, key, db.TaxaOf(ctx, root)) // a synonym lies under the name that lists it
		return err != nil || inPart || len(ledBack) > 0
	})
}

// RefreshKeptTaxa is keptTaxa for a store that has those of an old head. Unless the classification has changed, it
// reads only the segments that have.
func (db *Reader) RefreshKeptTaxa(ctx context.Context, old history.Version, root history.Root, kept []index.Selection) error {
	if has, err := root.MayHaveTaxa(ctx, db.reader); !has {
		return err
	} else if held, err := db.holdTaxaIfFew(ctx, root, kept); held || err != nil {
		return err
	}
	was, err := db.Base(core.Offline(ctx), old)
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
	_, err = db.AddedTaxa(ctx, root, was.Top, kept)
	return err
}

// AddedTaxa is keptTaxa for the segments that are not under oldTop.
func (db *Reader) AddedTaxa(ctx context.Context, root history.Root, oldTop chunk.Hash, kept []index.Selection) (sought index.Selection, err error) {
	if len(kept) == 0 {
		return sought, nil
	} else if has, err := root.MayHaveTaxa(ctx, db.reader); !has {
		return sought, err
	}
	names := db.pendingNames(ctx)
	if err := db.EachKept(ctx, root, oldTop, kept, names.Add); err != nil {
		return sought, err
	}
	sought.Keys = slices.Clone(firstTaxon.Keys)
	_, _, err = taxa.Within(names.Sorted(), nil, func(keys prolly.Keys, f func(int, record.State)) error {
		sought.Keys = append(sought.Keys, keys...)
		return db.TaxaOf(ctx, root)(keys, f)
	})
	sought.Keys = settle.SortKeys(sought.Keys)
	return sought, err
}

// EachKept passes f the records in the leaves of some kept queries. It may leave out those that were kept under oldTop.
func (db *Reader) EachKept(ctx context.Context, root history.Root, oldTop chunk.Hash, kept []index.Selection, f func(record.State)) error {
	for _, piece := range db.KeptPieces(root, kept) {
		old := oldTop
		if IsNarrowed(piece) { // it may have come to need more of an old segment
			old = chunk.Hash{}
		}
		if err := db.eachAdded(ctx, root, old, piece, f); err != nil {
			return err
		}
	}
	return nil
}

// eachAdded passes f the records in the selected leaves that the store holds, but for the segments that are under oldTop too.
func (db *Reader) eachAdded(ctx context.Context, root history.Root, oldTop chunk.Hash, s index.Selection, f func(record.State)) error {
	sel, err := s.Selector()
	if err != nil {
		return err
	}
	isOld := map[chunk.Hash]bool{}
	old, _ := prolly.Segments(ctx, db.store, oldTop, sel) // or all are read
	for _, segment := range old {
		isOld[segment.Hash] = true
	}
	return db.WalkHeld(ctx, root, s, func(at prolly.Subtree, n *prolly.Node) error {
		if isOld[at.Hash] {
			return prolly.SkipChildren
		}
		return fetch.Entries(n, func(_, state []byte) error { f(state); return nil })
	})
}

// RefreshTaxaPaths fetches the nodes above the classification that change with the records beside it. After that,
// keptTaxa has nothing to fetch unless there are new names.
func (db *Reader) RefreshTaxaPaths(ctx context.Context, root history.Root) error {
	if has, err := root.MayHaveTaxa(ctx, db.reader); !has {
		return err
	}
	if err := db.reader.Refresh(ctx, history.Tree(root.Top), prolly.Spans{index.TaxaSpan}, fetch.Top); err != nil {
		return err
	}
	return db.reader.Ensure(ctx, fetch.Want{From: history.Tree(root.Top), Select: firstTaxon})
}

// EachTaxon passes f the entries of a version's classification, in order of id. Each is valid during its call.
func (db *Reader) EachTaxon(ctx context.Context, version history.Version, f func(id []byte, s record.State) error) error {
	v, err := db.Open(ctx, version)
	if err != nil {
		return err
	}
	defer v.Close()
	selection := index.Selection{Spans: prolly.Spans{}}
	if settled, err := v.Base.MayHaveTaxa(ctx, db.reader); err != nil {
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
