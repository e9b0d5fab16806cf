package sift

import (
	"context"
	"slices"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/tally"
	"tidewater/internal/model/taxa"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// sift answers for one segment, from memory if it can.
func (r *run) sift(ctx context.Context, segment prolly.Subtree) (a Answer, err error) {
	m := r.matcher
	var within []string
	if r.Classified && len(r.Select.Filter.Taxon) > 0 {
		others := slices.DeleteFunc(m.Facets(), func(f index.Facet) bool { return f.Name == index.NamesFacet })
		if r.rulesOut(segment, others) {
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
	if err == nil {
		r.answers.put(key, history.Marshal(a))
	}
	return a, err
}

// classify returns, in order, names that lie in the filter's taxa: at least those on which a segment's answer depends.
func (r *run) classify(ctx context.Context, segment prolly.Subtree) ([]string, error) {
	var names []string
	if s, known := r.summary(segment, index.NamesFacet); known && !s.Various {
		for _, name := range s.Values {
			names = append(names, string(name))
		}
	} else {
		met := taxa.Names{}
		err := r.scan(ctx, segment, func(_ *prolly.Subtree, id []byte, s record.State) error {
			if r.matcher.AwaitsClassification(id, s) {
				met.Add(s)
			}
			return nil
		})
		if names = met.Sorted(); err != nil {
			return nil, err
		}
	}
	return taxa.Within(names, r.matcher.TaxonKeys(), func(keys prolly.Keys, f func(int, record.State)) error { return r.lookUp(ctx, keys, f) })
}

func (r *run) count(ctx context.Context, segment prolly.Subtree, m *index.Matcher) (Answer, error) {
	t, _ := tally.New(*r.Tally) // prepare has checked it
	err := r.scan(ctx, segment, func(_ *prolly.Subtree, id []byte, s record.State) error {
		if !m.Match(id, s) || r.excepted(id) {
			return nil
		}
		return t.Add(id, s)
	})
	if t.Records == 0 {
		return Answer{}, err
	}
	const speciesOfASegment = 500
	return Answer{Sums: new(t.Sums(speciesOfASegment))}, err
}

func (r *run) locate(ctx context.Context, segment prolly.Subtree, m *index.Matcher, within []string) (a Answer, err error) {
	var last chunk.Hash
	met := taxa.Names{}
	err = r.scan(ctx, segment, func(leaf *prolly.Subtree, id []byte, s record.State) error {
		if leaf.Hash == last && len(within) == 0 || !m.Match(id, s) {
			return nil
		}
		if leaf.Hash != last {
			last, a.Spans, a.Entries = leaf.Hash, a.Spans.Append(leaf.Span), a.Entries+leaf.Count
		}
		if len(within) > 0 && !r.matcher.Match(id, s) {
			met.Add(s)
		}
		return nil
	})
	a.Names = slices.DeleteFunc(slices.Clone(within), func(name string) bool { _, ok := met[name]; return !ok })
	return a, err
}

// While there is more urgent work, a scan rests after each stintLeaves, for restFactor times as long as those took.
const (
	stintLeaves = 32
	restFactor  = 4
	longestRest = 50 * time.Millisecond
)

// scan passes f the selected records of a segment. If that is all of them, it makes the summaries that are lacking.
func (r *run) scan(ctx context.Context, segment prolly.Subtree, f func(leaf *prolly.Subtree, id []byte, s record.State) error) error {
	facets := r.matcher.Facets()
	if r.Select.Range == index.Documents { // it costs next to nothing, and saves the first search by taxon a scan
		facets = append(facets, index.UnnamedFacet())
	}
	drafts := r.lackedSummaries(segment, facets)
	var leaves, entries uint64
	began := time.Now()
	_, err := r.reader.Walk(ctx, fetch.Want{From: []prolly.Subtree{segment}, Select: r.Select}, func(leaf prolly.Subtree, n *prolly.Node) error {
		if n.Kind() != prolly.Leaf {
			return context.Cause(ctx)
		}
		if leaves, entries = leaves+1, entries+n.Count(); leaves%stintLeaves == 0 {
			if r.busy != nil && r.busy() {
				_ = op.Sleep(ctx, min(restFactor*time.Since(began), longestRest)) // the walk notices an end
			}
			began = time.Now()
		}
		return fetch.Entries(n, func(key, state []byte) error {
			for _, d := range drafts {
				d.add(state)
			}
			return f(&leaf, index.ID(key), state)
		})
	})
	if err == nil && entries == segment.Count {
		for _, d := range drafts {
			r.summaries.put(cacheKey{segment.Hash, d.facet.Name}, d.encode())
		}
	}
	return err
}
