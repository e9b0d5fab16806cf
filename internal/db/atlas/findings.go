package atlas

import (
	"cmp"
	"context"
	"slices"

	"tidewater/internal/merge/sift"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/store/chunk"
)

// A finding notes that this peer knows which leaves of a root have a filter's matches. That is how a boat at sea can
// tell that the leaves which it lacks have none. Its sift.Answer, which may be long, is stored under a key of its own.
type finding struct {
	Top    chunk.Hash
	Select index.Selection
	Number uint64 // is higher for later ones
	// Wider, unless it is nil, is a filter around Select's whose matches those leaves have too.
	Wider *index.Filter `cbor:",omitempty"`
}

// covers returns the widest filter whose matches are all in the finding's leaves.
func (f finding) covers() index.Filter { return *cmp.Or(f.Wider, &f.Select.Filter) }

// namedTaxa returns the taxa of which the finding has the names of all that it covers.
func (f finding) namedTaxa() []string {
	if f.covers().Event != f.Select.Filter.Event || !slices.Equal(f.covers().Where, f.Select.Filter.Where) {
		return nil
	}
	return f.Select.Filter.Taxon
}

func (f finding) name() string { return f.Top.String() + chunk.Sum(history.Marshal(f.Select)).String() }

func (db *DB) leavesOf(f finding) (sift.Answer, bool) {
	a, found, err := history.ReadMeta[sift.Answer](db.store, foundLeavesPrefix+f.name())
	return a, found && err == nil
}

// spareFindings is how many are held besides those of kept queries.
const spareFindings = 32

// findingsAround returns the findings at base whose matches include all of a filter's.
func (db *DB) findingsAround(ctx context.Context, base history.Root, filter index.Filter) (around []finding) {
	_ = history.ScanMeta(db.store, findingPrefix+base.Top.String(), func(_ string, f finding) error { // or the shore is asked again
		around = append(around, f)
		return nil
	})
	if len(around) == 0 {
		return nil
	}
	synonyms := db.mayBeSynonyms(Offline(ctx), base, filter.Taxon)
	return slices.DeleteFunc(around, func(f finding) bool { return !filter.Within(f.covers(), synonyms) })
}

// A recollection has leaves among which are all of a selection's matches.
type recollection struct {
	sift.Answer
	taxa   []string // of which it has the names
	aboard bool
}

// recall returns the leaves of a finding around a selection if they are aboard, or else those of its own, or nil.
func (db *DB) recall(ctx context.Context, base history.Root, s index.Selection) (best *recollection) {
	for _, f := range db.findingsAround(ctx, base, s.Filter) {
		if f.Select.Range != s.Range {
			continue
		}
		a, found := db.leavesOf(f)
		r := &recollection{a, f.namedTaxa(), found && db.holdsAll(ctx, base, piecesOf(s, a.Spans, len(a.Spans)+1))}
		if r.aboard && slices.Equal(r.taxa, s.Filter.Taxon) {
			return r
		} else if r.aboard || found && best == nil && f.Select.Filter.Within(s.Filter, true) {
			best = r
		}
	}
	return best
}

// recalledRange returns a range in which findings show where all of a filter's matches are, or 0. It prefers one in
// which they are aboard.
func (db *DB) recalledRange(ctx context.Context, base history.Root, filter index.Filter) (known index.Range) {
	for _, f := range db.findingsAround(ctx, base, filter) {
		recalled, aboard := true, true
		for _, part := range partsOf(index.Selection{Range: f.Select.Range, Filter: filter}) {
			r := db.recall(ctx, base, part)
			recalled, aboard = recalled && r != nil, aboard && r != nil && r.aboard
		}
		if aboard {
			return f.Select.Range
		} else if recalled {
			known = f.Select.Range
		}
	}
	return known
}

// remember saves a finding, and drops old ones. It is durable with the next change of the head or of what is kept.
func (db *DB) remember(ctx context.Context, f finding, a sift.Answer) error {
	db.findingsMu.Lock()
	defer db.findingsMu.Unlock()
	var all []finding
	_ = history.ScanMeta(db.store, findingPrefix, func(_ string, f finding) error { all = append(all, f); return nil })
	slices.SortFunc(all, func(a, b finding) int { return cmp.Compare(b.Number, a.Number) })
	if len(all) > 0 {
		f.Number = all[0].Number + 1
	}
	var b chunk.Batch
	for _, old := range db.unneeded(ctx, all[min(len(all), spareFindings):]) {
		old.drop(&b)
	}
	b.Set(findingPrefix+f.name(), history.Marshal(f))
	b.Set(foundLeavesPrefix+f.name(), history.Marshal(a))
	return db.store.Apply(&b)
}

func (f finding) drop(b *chunk.Batch) {
	b.Delete(findingPrefix + f.name())
	b.Delete(foundLeavesPrefix + f.name())
}

// DropFindings has b forget where the matches of some filters lie.
func (db *DB) DropFindings(b *chunk.Batch, of func(index.Filter) bool) {
	_ = history.ScanMeta(db.store, findingPrefix, func(_ string, f finding) error { // one that can't be read is not used
		if of(f.covers()) {
			f.drop(b)
		}
		return nil
	})
}

// unneeded leaves out the findings of kept queries at the roots in use, or all if it can't tell which those are.
func (db *DB) unneeded(ctx context.Context, findings []finding) []finding {
	if len(findings) == 0 || db.keeping.Load() > 0 {
		return nil
	}
	kept, errKept := db.everyKept()
	inUse, err := db.InUse(Offline(ctx))
	if cmp.Or(errKept, err) != nil {
		return nil
	}
	needed := map[string]bool{}
	for _, h := range inUse {
		root, _ := history.LoadRoot(ctx, db.store, h) // one that is not aboard has no findings
		for _, k := range kept {
			for _, part := range needsOf(k) {
				needed[finding{Top: root.Top, Select: part}.name()] = true
			}
		}
	}
	return slices.DeleteFunc(findings, func(f finding) bool { return needed[f.name()] })
}

// widened returns a selection without spans, and with every reading of its doubtful taxa.
func widened(s index.Selection) index.Selection {
	s.Spans, s.Filter.Taxon = nil, index.Readings(s.Filter.Taxon)
	return s
}
