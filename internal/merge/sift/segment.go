package sift

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/tally"
	"tidewater/internal/model/taxa"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// sift answers for one segment. It first takes the store to have a sound copy, which is the cheapest to read.
func (r *run) sift(ctx context.Context, segment prolly.Subtree, turn *turn) (Answer, error) {
	a, err := attempt{run: r, turn: turn}.sift(ctx, segment)
	if _, lacked := errors.AsType[*chunk.MissingError](err); lacked {
		return attempt{run: r, turn: turn, fetches: true}.sift(ctx, segment)
	}
	return a, err
}

// An attempt is one try at a segment. If a scan fails, nothing that it has read is remembered.
type attempt struct {
	*run
	turn    *turn
	fetches bool // what the store lacks, or finds damaged
}

// sift answers from memory if it can.
func (r attempt) sift(ctx context.Context, segment prolly.Subtree) (a Answer, err error) {
	m := r.matcher
	var within []string
	if r.Classified && len(r.Select.Filter.Taxon) > 0 && !r.Select.Filter.StatedOnly {
		if r.rulesOut(segment, slices.DeleteFunc(m.Facets(), isOfNames)) {
			return a, nil
		}
		if within, err = r.classify(ctx, segment); err != nil {
			return a, err
		}
		m = m.Including(within)
	}
	if r.rulesOut(segment, m.Facets()) {
		return a, nil
	}
	// The span of a segment's last leaf ends where the next segment starts.
	asked := chunk.Sum(history.Marshal([]any{r.digest, segment.Span, within}))
	key := cacheKey{segment.Hash, string(asked[:])}
	if known, ok := r.answers.get(key); ok {
		return a, history.Unmarshal(known, &a)
	}
	if r.Tally != nil {
		a, err = r.count(ctx, segment, m)
	} else {
		a, err = r.locate(ctx, segment, m, within)
	}
	if err == nil && (a.Sums == nil || len(a.Sums.Groups)+len(a.Sums.Copies) < maxCached) {
		r.answers.put(key, history.Marshal(a))
	}
	return a, err
}

func isOfNames(f index.Facet) bool { return f.Name == index.NamesFacet }

// classify returns names and lineages that lie in the filter's taxa: at least those on which a segment's answer depends.
func (r attempt) classify(ctx context.Context, segment prolly.Subtree) ([]string, error) {
	lookup := func(keys prolly.Keys, f func(int, record.State)) error { return r.lookUp(ctx, keys, f) }
	if s, known := r.summary(segment, index.NamesFacet); known && !s.Various {
		var names []string
		for _, name := range s.Values {
			names = append(names, string(name))
		}
		if within, homonyms, err := taxa.Within(names, r.matcher.TaxonKeys(), lookup); !homonyms { // which only their records can place
			return within, err
		}
	}
	met, facets := taxa.Names{}, r.matcher.Facets()
	facets[slices.IndexFunc(facets, isOfNames)].MayHold = func([]byte) bool { return true }
	err := r.scan(ctx, segment, facets, func(_ *prolly.Subtree, id []byte, s record.State) error {
		if r.matcher.AwaitsClassification(id, s) {
			met.Add(s)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	within, _, err := taxa.Within(met.Sorted(), r.matcher.TaxonKeys(), lookup)
	return within, err
}

const speciesOfASegment = 500

// place comes after a segment's answer is remembered, which thus serves any taxon and classification.
func (r *run) place(ctx context.Context, a Answer) (Answer, error) {
	t, _ := tally.New(*r.Tally) // prepare has checked it
	err := t.Merge(*a.Sums)
	if err == nil {
		err = t.Place(func(keys prolly.Keys, f func(int, record.State)) error { return r.lookUp(ctx, keys, f) })
	}
	return Answer{Sums: new(t.Unsorted(speciesOfASegment))}, err
}

func (r attempt) count(ctx context.Context, segment prolly.Subtree, m *index.Matcher) (Answer, error) {
	if n, ok, err := r.countByValues(ctx, segment, m); ok || err != nil {
		return Answer{Sums: &tally.Sums{Records: n}}, err
	}
	t, _ := tally.New(*r.Tally) // prepare has checked it
	defer t.Release()
	err := t.InBatches(func() error {
		return r.scan(ctx, segment, m.Facets(), func(_ *prolly.Subtree, id []byte, s record.State) error {
			if r.excepted(id) {
				return nil
			}
			return t.AddIfMatch(m, id, s)
		})
	})
	if t.Records+t.AtEdge.N == 0 && len(t.Cut()) == 0 {
		return Answer{}, err
	}
	return Answer{Sums: new(t.Unsorted(speciesOfASegment))}, err
}

func (r attempt) locate(ctx context.Context, segment prolly.Subtree, m *index.Matcher, within []string) (a Answer, err error) {
	var last chunk.Hash
	met := taxa.Names{}
	err = r.scan(ctx, segment, m.Facets(), func(leaf *prolly.Subtree, id []byte, s record.State) error {
		if leaf.Hash == last && len(within) == 0 || !m.MayMatch(id, s) {
			return nil
		}
		if leaf.Hash != last {
			span := prolly.Span{Lo: bytes.Clone(leaf.Span.Lo), Hi: bytes.Clone(leaf.Span.Hi)}
			last, a.Spans, a.Entries = leaf.Hash, a.Spans.Append(span), a.Entries+leaf.Count
		}
		if len(within) > 0 && !r.matcher.Match(id, s) {
			met.Add(s)
		}
		return nil
	})
	a.Names = slices.DeleteFunc(slices.Clone(within), func(name string) bool { _, ok := met[name]; return !ok })
	return a, err
}
