package station

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/chunk"
	"tidewater/internal/history"
	"tidewater/internal/link"
	"tidewater/internal/member"
	"tidewater/internal/op"
	"tidewater/internal/prolly"
	"tidewater/internal/record"
	"tidewater/internal/settle"
)

// An offer is runs whose edits a station has sorted, and holds ready for a round.
type offer struct {
	Runs    []history.Info
	Anchors []settle.Anchor `cbor:",omitempty"`
	Cover   prolly.Spans    `cbor:",omitempty"` // where its rows lie, unless they are inline
	Source  source
	Inline  [][]byte `cbor:",omitempty"`

	// A round may start while the runs are still on their way to a second
	// station, but not end. This is closed once they are there; nil if they were.
	copied chan struct{}
}

func (o *offer) awaitCopied(ctx context.Context, deadline <-chan time.Time) error {
	if o.isCopied() {
		return nil
	}
	select {
	case <-o.copied:
		return nil
	case <-deadline:
		return errNotCopied
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (o *offer) isCopied() bool {
	select {
	case <-o.copied:
		return true
	default:
		return o.copied == nil
	}
}

// copyPatience is how long a finished round waits for its runs to reach a second station.
const copyPatience = 2 * time.Second

var errNotCopied = errors.New("commits of this round have not reached a second station")

// small reports whether the offer's rows came with it.
func (o *offer) small() bool { return o.Source.Set == 0 }

func (o *offer) edits() (n uint64) {
	for _, r := range o.Runs {
		n += r.Edits
	}
	return n
}

// newOffer describes a lot of the given runs. Builders may pull from it until withdraw is called.
func (s *Station) newOffer(ctx context.Context, lot *settle.Lot, runs []history.Info) (o *offer, withdraw func(), err error) {
	o = &offer{Runs: runs, Anchors: lot.Anchors}
	if lot.Rows.Bytes() <= inlineBytes {
		o.Inline, err = inlineRows(lot.Rows, everything)
		return o, func() {}, err
	}
	grid, err := s.shop.Grid(ctx, s.Head())
	if err == nil {
		o.Cover, err = grid.Cover(lot.Rows)
	}
	if err != nil {
		return nil, nil, err
	}
	o.Source.Holder = s.self
	o.Source.Set, withdraw = s.share(lot.Rows)
	return o, withdraw, nil
}

// A settled is a root whose segments are each on two stations. Its top tree and log are only here.
type settled struct {
	root      history.Root
	frames    []chunk.Frame // of those, the ones that are new
	conflicts []settle.Conflicts
	offers    []*offer // that had a part in it
}

// readyParts picks from the offers the commits that can be applied to base now,
// in order, and the offers that hold them.
func (s *Station) readyParts(ctx context.Context, base history.Root, offers []*offer) ([]history.Part, []*offer, error) {
	var runs []history.Info
	holder := map[chunk.Hash]*offer{}
	for _, o := range offers {
		for _, r := range o.Runs {
			runs, holder[r.Hash] = append(runs, r), cmp.Or(holder[r.Hash], o)
		}
	}
	var parts []history.Part
	tips := map[record.Writer]history.Tip{}
	for _, r := range history.Distinct(runs) {
		tip, ok := tips[r.Writer]
		if !ok {
			var err error
			if tip, err = base.Tip(ctx, s.shop.Reader, r.Writer); err != nil {
				return nil, nil, err
			}
		}
		if r.First <= tip.Seq+1 && tip.Seq < r.Last && r.Agrees(tip) {
			parts, tip = append(parts, history.Part{Info: r, From: tip.Seq + 1, To: r.Last}), r.LastTip()
		}
		tips[r.Writer] = tip
	}
	parts, _, err := history.Order(ctx, s.shop.Reader, base, parts)
	var used []*offer
	for i := range parts {
		if o := holder[parts[i].Hash]; !slices.Contains(used, o) {
			used = append(used, o)
		}
		parts[i].Marks = nil // builders have no use for them
	}
	return parts, used, err
}

// maxAttempts is how often a round is tried, each time without the stations that failed it.
const maxAttempts = 6

// settle applies what it can of the offers to base, on the custodians. Halfway,
// it gives up with errOutgrown if outgrown, which may be nil, says so.
func (s *Station) settle(ctx context.Context, base history.Root, offers []*offer, outgrown func() bool) (settled, error) {
	ctx = op.WithTimeout(ctx, buildPatience)
	parts, offers, err := s.readyParts(ctx, base, offers)
	if err != nil || len(parts) == 0 {
		return settled{root: base}, err
	}
	r := round{s: s, base: base, parts: parts, offers: offers, outgrown: outgrown}
	r.bulk = slices.ContainsFunc(offers, func(o *offer) bool { return !o.small() })
	for attempt := 1; ; attempt++ {
		result, err := r.run(ctx)
		if err != nil {
			s.metrics.failures.Inc()
		}
		culprit, blamed := errors.AsType[blame](err)
		if !blamed || attempt == maxAttempts || ctx.Err() != nil {
			result.offers = offers
			return result, err
		}
		s.log.Warn("a round starts again without a station", "peer", culprit.id, "error", culprit.error)
		r.avoid = append(r.avoid, culprit.id)
	}
}

var errOutgrown = errors.New("more is waiting than the round holds")

// A blame is a failure that another choice of builders may avoid.
type blame struct {
	id member.ID
	error
}

// A round takes one batch of commits through both stages.
type round struct {
	s      *Station
	base   history.Root
	parts  []history.Part
	offers []*offer
	bulk   bool
	avoid  []member.ID

	outgrown func() bool
}

// An input is rows for a stage, and where they lie.
type input struct {
	source source
	spans  prolly.Spans
}

func (r *round) run(ctx context.Context) (result settled, err error) {
	// The builders' streams last as long as ctx, and their receipts gather in secured.
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	secured := &securing{fail: cancel}
	s, began := r.s, time.Now()
	grid, err := s.shop.Grid(ctx, r.base)
	if err != nil {
		return result, err
	}

	documents := stage{round: r, secured: secured, request: buildRequest{Base: r.base, Parts: r.parts}}
	var anchors []settle.Anchor
	for _, o := range r.offers {
		anchors, documents.inline = append(anchors, o.Anchors...), append(documents.inline, o.Inline...)
		if !o.small() {
			documents.inputs = append(documents.inputs, input{o.Source, o.Cover})
		}
	}
	reports, err := documents.run(ctx, grid, settle.NewBatch(ctx, s.shop.Reader, r.parts).Anchors(anchors), nil)
	if err != nil {
		return result, err
	}
	if r.outgrown != nil && r.outgrown() {
		return result, errOutgrown
	}
	documentsBuilt := time.Now()

	indexes := stage{round: r, secured: secured}
	var outcome settle.Outcome
	for id, report := range reports {
		outcome.Add(report.Outcome)
		indexes.inline = append(indexes.inline, report.Inline...)
		if report.Set != 0 {
			indexes.inputs = append(indexes.inputs, input{source{id, report.Set}, grid.Spans(report.Outcome.Cells)})
		}
	}
	if reports, err = indexes.run(ctx, grid, outcome.Added, outcome.Removed); err != nil {
		return result, err
	}
	indexesBuilt := time.Now()

	for _, report := range reports {
		outcome.Segments = append(outcome.Segments, report.Outcome.Segments...)
	}
	tips, edits := make([]history.Tip, len(r.parts)), uint64(0)
	for i, p := range r.parts {
		tips[i], edits = p.LastTip(), edits+p.Edits
	}
	sink := frameSink{s, func(f chunk.Frame) { result.frames = append(result.frames, f) }}
	result.conflicts = outcome.Conflicts
	if result.root, err = s.shop.Assemble(ctx, sink, r.base, slices.Concat(documents.tasks, indexes.tasks), outcome.Segments, tips); err != nil {
		return result, err
	}
	if secured.waiting.Wait(); ctx.Err() != nil {
		return result, context.Cause(ctx)
	}
	deadline := time.After(copyPatience)
	for _, o := range r.offers {
		if err := o.awaitCopied(ctx, deadline); err != nil {
			return result, err
		}
	}
	s.metrics.round(edits, documentsBuilt.Sub(began), indexesBuilt.Sub(documentsBuilt), time.Since(indexesBuilt))
	s.log.Info("settled", "root", result.root.Hash.Short(), "runs", len(r.parts), "edits", edits, "segments", len(outcome.Segments),
		"documents", documentsBuilt.Sub(began).Round(time.Millisecond), "indexes", indexesBuilt.Sub(documentsBuilt).Round(time.Millisecond),
		"copies", time.Since(indexesBuilt).Round(time.Millisecond))
	return result, nil
}

// securing tracks the builders that have built, but whose segments aren't on two disks yet.
type securing struct {
	waiting sync.WaitGroup
	fail    context.CancelCauseFunc
}

// A stage is the coordinator's side of building documents, or indexes.
type stage struct {
	*round
	secured *securing
	request buildRequest // what all builders are told
	inline  [][]byte
	inputs  []input
	tasks   []prolly.Task
}

// run shares out the segments that the stage's rows touch, and returns each builder's report.
func (st *stage) run(ctx context.Context, grid settle.Grid, added, removed [][]byte) (map[member.ID]buildReport, error) {
	s := st.s
	inline := s.shop.Space.NewSet()
	defer inline.Close()
	if err := addBlocks(inline, st.inline); err != nil {
		return nil, err
	}
	touched, err := grid.Cover(inline)
	if err != nil {
		return nil, err
	}
	for _, in := range st.inputs {
		touched = append(touched, in.spans...)
	}
	if st.tasks, err = prolly.Plan(ctx, s.shop.Reader, st.base.Top, added, removed, union(touched)); err != nil {
		return nil, err
	}
	shares, down, err := st.assign()
	if err != nil {
		return nil, err
	}
	reports := map[member.ID]buildReport{}
	var mu sync.Mutex
	var g errgroup.Group
	for id, tasks := range shares {
		g.Go(func() (err error) {
			req, spans := st.request, spansOf(tasks)
			req.Tasks, req.Down, req.Bulk = tasks, down, st.bulk
			for _, in := range st.inputs {
				if slices.ContainsFunc(spans, func(span prolly.Span) bool { return in.spans.Overlaps(span.Lo, span.Hi) }) {
					req.Sources = append(req.Sources, in.source)
				}
			}
			var report buildReport
			if req.Inline, err = inlineRows(inline, spans); err == nil {
				report, err = st.ask(ctx, id, req)
			}
			if err != nil {
				st.secured.fail(err) // the first cause is the one that is kept
			}
			mu.Lock()
			defer mu.Unlock()
			reports[id] = report
			return err
		})
	}
	if g.Wait() != nil {
		return nil, context.Cause(ctx)
	}
	return reports, nil
}

// union returns the keys in any of the spans, in order. It is never nil.
func union(spans prolly.Spans) prolly.Spans {
	slices.SortFunc(spans, func(a, b prolly.Span) int { return bytes.Compare(a.Lo, b.Lo) })
	joined := prolly.Spans{}
	for _, span := range spans {
		n := len(joined)
		if n == 0 || len(joined[n-1].Hi) > 0 && bytes.Compare(joined[n-1].Hi, span.Lo) < 0 {
			joined = append(joined, span)
		} else if last := &joined[n-1]; len(last.Hi) > 0 && (len(span.Hi) == 0 || bytes.Compare(span.Hi, last.Hi) > 0) {
			last.Hi = span.Hi
		}
	}
	return joined
}

// assign gives each task to the first station in its anchor's order that is up.
func (st *stage) assign() (shares map[member.ID][]prolly.Task, down []member.ID, err error) {
	s, roster := st.s, st.s.roster()
	down = slices.Clone(st.avoid)
	for _, id := range s.others() {
		if s.x.Health.Down(id) {
			down = append(down, id)
		}
	}
	isUp := func(id member.ID) bool { return !slices.Contains(down, id) }
	shares = map[member.ID][]prolly.Task{}
	for _, t := range st.tasks {
		order := roster.Custodians(t.Span.Lo)
		if !slices.ContainsFunc(order, isUp) {
			order = roster.Rank(t.Span.Lo)
		}
		i := slices.IndexFunc(order, isUp)
		if i < 0 {
			return nil, nil, op.Unreachable("no station can build segments")
		}
		shares[order[i]] = append(shares[order[i]], t)
	}
	return shares, down, nil
}

// ask has one station build its share. It returns with the first report, and leaves st.secured to wait for the second.
func (st *stage) ask(ctx context.Context, id member.ID, req buildRequest) (report buildReport, err error) {
	failed := func(err error) error {
		if _, answered := errors.AsType[*link.RemoteError](err); !answered && ctx.Err() == nil {
			st.s.x.Health.Failed(id)
		}
		return blame{id, err}
	}
	stream, err := st.s.x.Node.Open(ctx, link.Target{ID: id}, buildMethod)
	if err != nil {
		return report, failed(err)
	}
	context.AfterFunc(ctx, func() { stream.Close() })
	if err = stream.Send(req); err == nil {
		err = stream.Recv(&report)
	}
	switch {
	case err != nil:
		return report, failed(err)
	case report.LostData != "":
		return report, op.Unreachable("%s", report.LostData)
	case report.LostSource != nil:
		return report, st.blameSource(id, *report.LostSource)
	case len(report.Outcome.Segments) != len(req.Tasks):
		return report, blame{id, errors.New("it built the wrong number of segments")}
	}
	st.secured.waiting.Go(func() {
		if err := stream.Recv(new(buildReport)); err != nil {
			st.secured.fail(failed(err))
		}
	})
	return report, nil
}

// errHolderLost fails a round that must be made up anew, as one of its offers may be gone.
var errHolderLost = errors.New("a builder could not reach the station that holds the edits")

// blameSource decides what to do without when builder can't pull from holder.
// Derived rows can be made elsewhere; an offer's edits can't.
func (st *stage) blameSource(builder, holder member.ID) error {
	if len(st.request.Parts) == 0 {
		return blame{holder, fmt.Errorf("station %s could not pull rows from it", builder)}
	}
	if len(st.avoid) == 0 && !st.s.x.Health.Down(holder) {
		return blame{builder, errHolderLost}
	}
	return errHolderLost
}
