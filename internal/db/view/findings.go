package view

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"tidewater/internal/db/core"
	"tidewater/internal/merge/sift"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/store/chunk"
)

// A Finding notes that this peer knows which leaves of a root have a filter's matches. That is how a boat at sea can
// tell that the leaves which it lacks have none. Its sift.Answer, which may be long, is stored under a key of its own.
type Finding struct {
	Top    chunk.Hash
	Select index.Selection
	Number uint64 // is higher for later ones
	// Wider, unless it is nil, is a filter around Select's whose matches those leaves have too.
	Wider *index.Filter `cbor:",omitempty"`
}

// Covers returns the widest filter whose matches are all in the finding's leaves.
func (f Finding) Covers() index.Filter { return *cmp.Or(f.Wider, &f.Select.Filter) }

// namedTaxa returns the taxa of which the finding has the names of all that it covers.
func (f Finding) namedTaxa() []string {
	if f.Covers().Event != f.Select.Filter.Event || !slices.Equal(f.Covers().Where, f.Select.Filter.Where) {
		return nil
	}
	return f.Select.Filter.Taxon
}

// Name differs between builds that read the filter otherwise, so that neither goes by what the other has found.
func (f Finding) Name() string {
	return f.Top.String() + chunk.Sum(history.Marshal(f.Select)).String() + f.Select.Filter.Revision()
}

// scanFindings passes see those whose names start so, and says whether each is of the way that its filter is read now.
func (db *Reader) scanFindings(start string, see func(name string, f Finding, isCurrent bool)) {
	_ = history.ScanMeta(db.store, FindingPrefix+start, func(key string, f Finding) error { // or the shore is asked again
		name := strings.TrimPrefix(key, FindingPrefix)
		see(name, f, name == f.Name())
		return nil
	})
}

func (db *Reader) LeavesOf(f Finding) (sift.Answer, bool) {
	a, found, err := history.ReadMeta[sift.Answer](db.store, foundLeavesPrefix+f.Name())
	return a, found && err == nil
}

// spareFindings is how many are held besides those of kept queries.
const spareFindings = 32

// findingsAround returns the findings at base whose matches include all of a filter's.
func (db *Reader) findingsAround(ctx context.Context, base history.Root, filter index.Filter) (around []Finding) {
	db.scanFindings(base.Top.String(), func(_ string, f Finding, isCurrent bool) {
		if isCurrent {
			around = append(around, f)
		}
	})
	if len(around) == 0 {
		return nil
	}
	synonyms := db.mayBeSynonyms(core.Offline(ctx), base, filter.Taxon)
	return slices.DeleteFunc(around, func(f Finding) bool { return !filter.Within(f.Covers(), synonyms) })
}

// A recollection has leaves among which are all of a selection's matches.
type recollection struct {
	sift.Answer
	taxa   []string // of which it has the names
	Aboard bool
}

// Recall returns the leaves of a finding around a selection if they are aboard, or else those of its own, or nil.
func (db *Reader) Recall(ctx context.Context, base history.Root, s index.Selection) (best *recollection) {
	for _, f := range db.findingsAround(ctx, base, s.Filter) {
		if f.Select.Range != s.Range {
			continue
		}
		a, found := db.LeavesOf(f)
		r := &recollection{a, f.namedTaxa(), found && db.HoldsAll(ctx, base, PiecesOf(s, a.Spans, len(a.Spans)+1))}
		if r.Aboard && slices.Equal(r.taxa, s.Filter.Taxon) {
			return r
		} else if r.Aboard || found && best == nil && f.Select.Filter.Within(s.Filter, true) {
			best = r
		}
	}
	return best
}

// recalledRange returns a range in which findings show where all of a filter's matches are, or 0. It prefers one in
// which they are aboard.
func (db *Reader) recalledRange(ctx context.Context, base history.Root, filter index.Filter) (known index.Range) {
	for _, f := range db.findingsAround(ctx, base, filter) {
		recalled, aboard := true, true
		for _, part := range PartsOf(index.Selection{Range: f.Select.Range, Filter: filter}) {
			r := db.Recall(ctx, base, part)
			recalled, aboard = recalled && r != nil, aboard && r != nil && r.Aboard
		}
		if aboard {
			return f.Select.Range
		} else if recalled {
			known = f.Select.Range
		}
	}
	return known
}

// Remember saves a finding, and drops old ones. It is durable with the next change of the head or of what is kept.
func (db *Reader) Remember(ctx context.Context, f Finding, a sift.Answer) error {
	db.findingsMu.Lock()
	defer db.findingsMu.Unlock()
	var all []Finding
	var b chunk.Batch
	db.scanFindings("", func(name string, f Finding, isCurrent bool) {
		if isCurrent {
			all = append(all, f)
		} else {
			dropFinding(&b, name)
		}
	})
	slices.SortFunc(all, func(a, b Finding) int { return cmp.Compare(b.Number, a.Number) })
	if len(all) > 0 {
		f.Number = all[0].Number + 1
	}
	for _, old := range db.unneeded(ctx, all[min(len(all), spareFindings):]) {
		dropFinding(&b, old.Name())
	}
	b.Set(FindingPrefix+f.Name(), history.Marshal(f))
	b.Set(foundLeavesPrefix+f.Name(), history.Marshal(a))
	return db.store.Apply(&b)
}

func dropFinding(b *chunk.Batch, name string) {
	b.Delete(FindingPrefix + name)
	b.Delete(foundLeavesPrefix + name)
}

// DropFindings has b forget where the matches of some filters lie.
func (db *Reader) DropFindings(b *chunk.Batch, of func(index.Filter) bool) {
	db.scanFindings("", func(name string, f Finding, _ bool) {
		if of(f.Covers()) {
			dropFinding(b, name)
		}
	})
}

// unneeded leaves out the findings of kept queries at the roots in use, or all if it can't tell which those are.
func (db *Reader) unneeded(ctx context.Context, findings []Finding) []Finding {
	if len(findings) == 0 || db.Keeping.Load() > 0 {
		return nil
	}
	kept, errKept := db.EveryKept()
	inUse, err := db.roots.InUse(core.Offline(ctx))
	if cmp.Or(errKept, err) != nil {
		return nil
	}
	needed := map[string]bool{}
	for _, h := range inUse {
		root, _ := history.LoadRoot(ctx, db.store, h) // one that is not aboard has no findings
		for _, k := range kept {
			for _, part := range NeedsOf(k) {
				needed[Finding{Top: root.Top, Select: part}.Name()] = true
			}
		}
	}
	return slices.DeleteFunc(findings, func(f Finding) bool { return needed[f.Name()] })
}

// Widened returns a selection without spans, and with every reading of its doubtful taxa.
func Widened(s index.Selection) index.Selection {
	s.Spans, s.Filter.Taxon = nil, index.Readings(s.Filter.Taxon)
	return s
}
