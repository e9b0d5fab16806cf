package credit

import (
	"context"
	"errors"
	"slices"
	"strconv"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
)

// An Origin is what a record has by the imports that wrote it, and not by its fields.
type Origin struct {
	Credit
	Events bool     `json:"events,omitempty"` // it came under a table of events
	Names  []string `json:"names,omitempty"`  // that it was imported under
	// Partial says that some of those were out of reach.
	Partial bool `json:"partial,omitempty"`
}

// A Span is some consecutive records of an answer that have one origin.
type Span struct {
	Records int64
	Origin  int
}

// Origins notes the commits of each of an answer's records, in order. The zero value is ready for use.
type Origins struct {
	commits []commit
	numbers map[commit]int
	sets    [][]int // each distinct list of those numbers
	setOf   map[string]int
	spans   []Span // of sets
	scratch []int
	key     []byte
}

type commit struct{ dot, origin record.Dot }

// Add takes the next record.
func (o *Origins) Add(s record.State) {
	if o.numbers == nil {
		o.numbers, o.setOf = map[commit]int{}, map[string]int{}
	}
	o.scratch, o.key = o.scratch[:0], o.key[:0]
	s.CreditsByOrigin(func(d, origin record.Dot) {
		c := commit{record.Dot{Writer: d.Writer, Seq: d.Seq}, origin}
		n, known := o.numbers[c]
		if !known {
			n, o.numbers[c], o.commits = len(o.commits), len(o.commits), append(o.commits, c)
		}
		o.scratch, o.key = append(o.scratch, n), append(strconv.AppendInt(o.key, int64(n), 36), ' ')
	})
	set, known := o.setOf[string(o.key)]
	if !known {
		set, o.setOf[string(o.key)], o.sets = len(o.sets), len(o.sets), append(o.sets, slices.Clone(o.scratch))
	}
	o.spans = extend(o.spans, Span{1, set})
}

func extend(spans []Span, s Span) []Span {
	if last := len(spans) - 1; last >= 0 && spans[last].Origin == s.Origin {
		spans[last].Records += s.Records
		return spans
	}
	return append(spans, s)
}

// A NameFunc returns, for each commit of a run, the names of the data set that it has imported.
type NameFunc func(context.Context, history.Info) ([][]string, error)

// Find returns the distinct origins, and which of them each record has.
func (o *Origins) Find(ctx context.Context, f Finder, namesOf NameFunc) (origins []Origin, spans []Span, err error) {
	f.Outlines = false
	found := make([]commitOrigin, len(o.commits))
	if err := f.findEach(ctx, o.commits, found); err != nil {
		return nil, nil, err
	} else if err := f.nameEach(ctx, o.commits, found, namesOf); err != nil {
		return nil, nil, err
	}
	places, placeOf := make([]int, len(o.sets)), map[string]int{}
	for i, set := range o.sets {
		origin := joinOrigins(set, found)
		key := string(history.Marshal(origin))
		if _, known := placeOf[key]; !known {
			placeOf[key], origins = len(origins), append(origins, origin)
		}
		places[i] = placeOf[key]
	}
	for _, s := range o.spans {
		spans = extend(spans, Span{s.Records, places[s.Origin]})
	}
	return origins, spans, nil
}

type commitOrigin struct {
	Credits
	names []string
}

func joinOrigins(set []int, found []commitOrigin) (o Origin) {
	var all Credits
	for _, n := range set {
		c := &found[n]
		all.Datasets, o.Names = append(all.Datasets, c.Datasets...), append(o.Names, c.names...)
		o.Events, o.Partial = o.Events || c.Events, o.Partial || c.Incomplete
	}
	slices.Sort(o.Names)
	o.Credit, o.Names = all.Joined(), slices.Compact(o.Names)
	return o
}

// findEach halves the commits until it has those with credits one by one. Most have none.
func (f Finder) findEach(ctx context.Context, commits []commit, found []commitOrigin) error {
	tally := Tally{}
	for _, c := range commits {
		tally.add(c.dot, c.origin)
	}
	all, err := f.Find(ctx, tally)
	if err != nil || len(all.Datasets) == 0 && !all.Events {
		return err
	} else if half := len(commits) / 2; half > 0 {
		if err := f.findEach(ctx, commits[:half], found[:half]); err != nil {
			return err
		}
		return f.findEach(ctx, commits[half:], found[half:])
	}
	found[0].Credits = *all
	return nil
}

// nameEach adds the names that the commits, or those whose values they have restored, were imported under.
func (f Finder) nameEach(ctx context.Context, commits []commit, found []commitOrigin, namesOf NameFunc) error {
	places := map[source][]int{}
	var want []history.Stretch
	for i, c := range commits {
		for _, d := range []record.Dot{c.dot, c.origin} {
			at := source{d.Writer, d.Seq}
			if at == (source{}) || f.madeUp(at) {
				continue
			} else if places[at] == nil {
				want = append(want, history.Stretch{Writer: d.Writer, From: d.Seq, To: d.Seq})
			}
			places[at] = append(places[at], i)
		}
	}
	runs, failed := f.FindRuns(ctx, slices.Concat(history.JoinByWriter(want)...))
	for _, run := range runs {
		var names [][]string
		if failed == nil && !run.Plain {
			names, failed = namesOf(ctx, run)
		}
		for n, own := range names {
			for _, i := range places[source{run.Writer, run.First + uint64(n)}] {
				found[i].names = append(found[i].names, own...)
			}
		}
	}
	if !errors.Is(failed, op.ErrUnreachable) {
		return failed
	}
	for i := range found {
		found[i].Incomplete = true
	}
	return nil
}
