package station

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater/internal/link"
	"tidewater/internal/member"
	"tidewater/internal/prolly"
	"tidewater/internal/settle"
	"tidewater/internal/sheet"
)

// A stage is the coordinator's side of building a round's documents, or its indexes.
type stage struct {
	*round
	request  buildRequest // what all builders are told
	builders int          // of each segment. One ships it to the others; several each keep their own
	inputs   func() inputs
	tasks    []prolly.Task
	weights  []int            // of each task: about how many rows it has
	built    []prolly.Subtree // of each task, once a builder has reported it
	sums     []settle.Sums    // likewise
	shares   []*share
}

// inputs are the rows for a stage.
type inputs struct {
	inline [][]byte
	held   []input
}

// An input is rows that a station holds, and where they lie.
type input struct {
	source source
	cells  settle.Cells
	sample [][]byte
}

// A share is the tasks that one builder was given at one time.
type share struct {
	stage   *stage
	builder member.ID
	tasks   []int
	first   bool // try at them, in a small round: the builder may decline some
	report  *buildReport
	secured bool // its segments are on disk, and on a second station if it ships them
	failed  bool
}

func (sh *share) alive() bool     { return !sh.failed }
func (sh *share) hasRows() bool   { return !sh.failed && sh.report != nil }
func (sh *share) safe() bool      { return sh.secured && sh.report != nil }
func (sh *share) promising() bool { return sh.alive() || sh.safe() }

// accept takes a builder's segments, which must be what anyone else has made of the same tasks.
func (sh *share) accept(report buildReport) error {
	st, segments := sh.stage, report.Outcome.Segments
	if len(report.Declined) > 0 && sh.first {
		var taken []int
		for i, t := range sh.tasks {
			if _, declined := slices.BinarySearch(report.Declined, i); !declined {
				taken = append(taken, t)
			}
		}
		sh.tasks = taken
	}
	if len(segments) != len(sh.tasks) || len(report.Outcome.Sums) != len(sh.tasks) {
		return errors.New("it built the wrong number of segments")
	}
	for i, t := range sh.tasks {
		if seg := segments[i]; !seg.Hash.IsZero() && (seg.Count == 0 || seg.Kind != prolly.Leaf && seg.Kind != prolly.Inner) {
			return fmt.Errorf("what it built as %s is no segment", seg.Hash.Short())
		}
		if known := st.built[t]; !bytes.Equal(segments[i].Anchor, st.tasks[t].Span.Lo) || known.Anchor != nil && known.Hash != segments[i].Hash {
			return fmt.Errorf("it built segment %s where another was due", segments[i].Hash.Short())
		}
	}
	for i, t := range sh.tasks {
		st.built[t], st.sums[t] = segments[i], report.Outcome.Sums[i]
	}
	sh.report = &report
	return nil
}

// needed is how many of a segment's builders must succeed.
func (st *stage) needed() int { return min(st.builders, 2) }

// counts returns, for each task, how many of its shares are good.
func (st *stage) counts(good func(*share) bool) []int {
	counts := make([]int, len(st.tasks))
	for _, sh := range st.shares {
		if good(sh) {
			for _, t := range sh.tasks {
				counts[t]++
			}
		}
	}
	return counts
}

// all reports whether every task has at least n good shares.
func (st *stage) all(n int, good func(*share) bool) bool {
	return !slices.ContainsFunc(st.counts(good), func(count int) bool { return count < n })
}

// outcome sums the reports of the builders that hold their rows.
func (st *stage) outcome() (sum settle.Outcome) {
	for _, sh := range st.shares {
		if sh.hasRows() {
			sum.Add(sh.report.Outcome)
		}
	}
	return sum
}

// inlineSet returns the stage's inputs, with those that are inline sorted into one set.
func (st *stage) inlineSet() (inputs, *sheet.Set, error) {
	in, set := st.inputs(), st.s.shop.Space.NewSet()
	return in, set, addBlocks(set, in.inline)
}

// plan works out the segments that the stage's rows touch.
func (st *stage) plan(ctx context.Context, added, removed [][]byte) error {
	defer st.s.rota.hurry()()
	in, inline, err := st.inlineSet()
	defer inline.Close()
	if err != nil {
		return err
	}
	keys, err := keysOf(inline)
	if err != nil {
		return err
	}
	var cells settle.Cells
	for _, held := range in.held {
		cells = cells.Union(held.cells)
	}
	if len(in.held) > 0 {
		if err := st.loadGrid(ctx); err != nil {
			return err
		}
	}
	st.tasks, err = prolly.Plan(ctx, st.s.shop.Reader, st.base.Top, added, removed, either{keys, st.grid.Spans(cells)})
	st.built, st.sums, st.weights = make([]prolly.Subtree, len(st.tasks)), make([]settle.Sums, len(st.tasks)), weigh(st.tasks, in.held)
	return err
}

// either selects what one of two selectors does.
type either [2]prolly.Selector

func (e either) Overlaps(lo, hi []byte) bool { return e[0].Overlaps(lo, hi) || e[1].Overlaps(lo, hi) }

// down lists the stations that this round does without.
func (r *round) down() []member.ID { return append(r.s.down(), r.avoid...) }

// launch starts builders on the tasks that have too few good shares.
func (st *stage) launch(ctx context.Context, good func(*share) bool) error {
	down := st.down()
	assigned, err := st.assign(good, down)
	if err != nil || len(assigned) == 0 {
		return err
	}
	defer st.s.rota.hurry()()
	in, inline, err := st.inlineSet()
	defer inline.Close()
	if err != nil {
		return err
	}
	var fresh []*share
	for id, tasks := range assigned {
		fresh = append(fresh, &share{stage: st, builder: id, tasks: tasks, first: st.firstTry()})
	}
	st.shares = append(st.shares, fresh...)
	return settle.Each(ctx, len(fresh), func(_ context.Context, i int) (err error) {
		req := st.request
		req.Down, req.Bulk, req.Unshipped = down, st.bulk, st.builders > 1
		req.MayDecline = fresh[i].first
		for _, t := range fresh[i].tasks {
			req.Tasks = append(req.Tasks, st.tasks[t])
		}
		spans := spansOf(req.Tasks)
		req.Sources = st.sourcesIn(in.held, spans)
		if req.Inline, err = inlineRows(inline, spans); err == nil {
			st.s.spawn(func(context.Context) { st.follow(ctx, fresh[i], req) })
		}
		return err
	})
}

// sourcesIn returns those of the inputs that may have rows in the spans.
func (st *stage) sourcesIn(held []input, spans prolly.Spans) (sources []source) {
	if len(held) == 0 {
		return nil
	}
	cells := st.grid.Cells(spans)
	for _, in := range held {
		if in.cells.Meets(cells) {
			sources = append(sources, in.source)
		}
	}
	return sources
}

// An event is a builder's report, its word that its segments are secured, or its failure.
type event struct {
	share   *share
	report  buildReport
	secured bool
	err     error
}

// stragglerPatience is how long the last of a segment's builders may go on after the round has ended without it.
const stragglerPatience = time.Minute

// follow has one station build a share, and tells the round what happens.
func (st *stage) follow(roundCtx context.Context, sh *share, req buildRequest) {
	tell := func(e event) {
		e.share = sh
		select {
		case st.events <- e:
		case <-roundCtx.Done():
		}
	}
	ctx := roundCtx
	if req.Unshipped {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(st.s.ctx, stragglerPatience)
		defer cancel()
	}
	err := st.converse(ctx, sh.builder, req, tell)
	if err == nil {
		return
	}
	st.s.noteFailure(ctx, sh.builder, err)
	tell(event{err: err})
}

func (st *stage) converse(ctx context.Context, builder member.ID, req buildRequest, tell func(event)) error {
	stream, err := st.s.x.Node.Open(ctx, link.Target{ID: builder}, buildMethod)
	if err != nil {
		return err
	}
	defer stream.Close()
	var report buildReport
	if err := stream.Send(req); err != nil {
		return err
	}
	if err := stream.Recv(&report); err != nil {
		return err
	}
	if tell(event{report: report}); report.LostSource != nil || report.LostData != "" {
		return nil
	}
	if err := stream.Recv(new(buildReport)); err != nil {
		return err
	}
	if tell(event{secured: true}); report.Set == 0 {
		return nil
	}
	return stream.Recv(new(buildReport)) // it holds its rows until the round ends, or it fails
}
