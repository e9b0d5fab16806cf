package builder

import (
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/peers"
	"tidewater/internal/station/task"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

// A job is an owner's reading and writing for one order.
type job struct {
	*Builder
	*task.Scope
	attempt  epoch.Attempt
	rank     task.Rank
	spans    func() []byte // of its tasks, packed
	began    time.Time
	fetching time.Duration              // how long it took to get the old segments
	queue    *exchange.Queue            // for them
	inPart   func() map[chunk.Hash]bool // the old segments of which it fetches only the nodes that it reads
	fetched  chan struct{}              // closed once it has them
	movedAt  atomic.Int64               // when the machine was last told so, in intervals since began

	pulled    *extsort.Set
	room      int // for each holder's block
	pulls     sync.WaitGroup
	pullCtx   context.Context
	stopPulls context.CancelFunc
	local     map[epoch.Name]*extsort.Set // rows that this station holds itself, and so needn't pull
	loans     []func()                    // which give those back
	arrivals  inflow

	arrival  sync.Once // of the old segments
	building sync.Once
	first    *epoch.Order // with which the building began
	made     chan made

	free  []func()     // the rows that it has made
	order *epoch.Order // as it first came
}

func (b *Builder) beginJob(a epoch.Fetch) *job {
	j := &job{Builder: b, attempt: a.Attempt, order: a.Order, began: time.Now(), pulled: b.merger.Space.NewSet()}
	j.spans = sync.OnceValue(func() []byte { return packSpans(SpansOf(a.Order.Tasks)) })
	j.Scope = b.tasks.NewScope(b.host.Step, b.db.Work()) // collections spare all that the job writes
	j.Ctx = op.WithProgress(op.WithTimeout(j.Ctx, peers.FetchTimeout(b.x)), func(op.Progress) { j.moved() })
	rank, since, leave := b.ranks.join(a.Order)
	j.rank, j.free = rank, append(j.free, leave)
	j.queue = b.x.NewQueue(j.Ctx, since, j.moved)
	j.local, j.made, j.fetched = map[epoch.Name]*extsort.Set{}, make(chan made, 1), make(chan struct{})
	j.inPart = sync.OnceValue(func() map[chunk.Hash]bool { return lackedInPart(a.Order, b.mayLack) })
	holders := map[member.ID]bool{}
	for _, input := range a.Order.Inputs {
		for _, from := range input.Sources {
			if from.Holder != b.self || !j.borrow(from.Name) {
				j.arrivals.expect(from)
				holders[from.Holder] = true
			}
		}
	}
	j.room = roomPerHolder(len(holders), min(op.Workers(), len(a.Order.Tasks)))
	j.pullCtx, j.stopPulls = context.WithCancel(j.Ctx)
	b.jobs[a.Attempt] = j
	return j
}

// borrow holds rows of this station's for the job, if they are still there.
func (j *job) borrow(name epoch.Name) bool {
	sets, _ := j.held.find([]epoch.Name{j.order.RowsOf(name)})
	if sets == nil {
		return false
	}
	giveBack, ok := sets[0].Borrow()
	if ok {
		j.local[name], j.loans = sets[0], append(j.loans, giveBack)
	}
	return ok
}

// freeInputs may be called again.
func (j *job) freeInputs() {
	j.pulled.Close()
	for _, giveBack := range j.loans {
		giveBack()
	}
}

func (b *Builder) dropJob(attempt epoch.Attempt) {
	j := b.jobs[attempt]
	delete(b.jobs, attempt)
	j.Close(func() {
		j.queue.Wait()
		j.freeInputs()
		for _, free := range slices.Backward(j.free) {
			free()
		}
	})
}

// moved tells the machine that the job is getting somewhere, at most once in epoch.MovedInterval.
func (j *job) moved() {
	if now := int64(time.Since(j.began) / epoch.MovedInterval); j.movedAt.Load() != now && j.movedAt.Swap(now) != now {
		j.host.Step(epoch.Moved{Attempt: j.attempt})
	}
}

// SpansOf returns the keys of the tasks, with neighbours joined.
func SpansOf(tasks []prolly.Task) (spans prolly.Spans) {
	for _, t := range tasks {
		spans = spans.Append(t.Span)
	}
	return spans
}

func (j *job) startPull(a epoch.Pull) {
	j.pulls.Add(1)
	j.Do(func(context.Context) epoch.Event {
		defer j.pulls.Done()
		e := epoch.Pulled{Attempt: a.Attempt, Pull: a.Pull}
		if a.Holder == j.self && !slices.ContainsFunc(a.Names, func(name epoch.Name) bool { return j.local[name] == nil }) {
			e.Done = true
		} else if err := j.pull(j.pullCtx, a, &e); err != nil {
			j.log.Debug("a pull broke off", "peer", a.Holder, "error", err)
		}
		return e
	})
}

// pull adds one holder's rows to the job's, and notes in e how far it came.
func (j *job) pull(ctx context.Context, a epoch.Pull, e *epoch.Pulled) error {
	stream, err := j.x.Node.Open(ctx, link.Target{ID: a.Holder}, rowsMethod)
	if err != nil {
		return err
	}
	defer stream.Close()
	stream.Watch(epoch.MovedInterval, j.moved)
	req := rowsRequest{Spans: j.spans(), From: a.From}
	if j.rank != task.First {
		req.Epoch = j.order.Epoch
	}
	for _, name := range a.Names {
		req.Names = append(req.Names, j.order.RowsOf(name))
	}
	if err := errors.Join(stream.Queue(req), stream.CloseSend()); err != nil {
		return err
	}
	return j.takeRows(ctx, stream, a, e)
}

// takeRows is the receiving part of pull.
func (j *job) takeRows(ctx context.Context, stream *link.Stream, a epoch.Pull, e *epoch.Pulled) error {
	in := newIntake(j.pulled, j.room)
	var reached []byte
	// The rows count only once their writer is closed, which sorts, and may spill. That
	// leaves a sheet each time, so it is done after 1, 2, 3, 5, 8 ... blocks, and at the end.
	flush := func(done bool) error {
		if err := errors.Join(j.scheduler.Do(ctx, j.rank, in.close), in.close()); err != nil {
			return err
		}
		e.Done, e.Reached = done, slices.Clone(reached)
		j.arrivals.advance(a, e)
		return nil
	}
	for blocks, due := 1, 1; ; blocks++ {
		var m rowsMessage
		if err := stream.Recv(&m); err == io.EOF {
			return flush(true)
		} else if err != nil || !m.Gone.IsZero() {
			if i := slices.IndexFunc(a.Names, func(name epoch.Name) bool { return j.order.RowsOf(name) == m.Gone }); i >= 0 {
				e.Gone = a.Names[i]
			}
			return errors.Join(err, flush(false))
		}
		var added extsort.Block
		if err := j.scheduler.Do(ctx, j.rank, func() (err error) { added, err = in.add(m.Block); return err }); err != nil {
			return errors.Join(err, flush(false))
		}
		j.moved()
		if added.Bytes < leastBlockBytes/2 {
			continue // only the last is so short, and its rows count once the end has come
		}
		if reached = append(reached[:0], added.Last...); blocks >= due {
			if err := flush(false); err != nil {
				return err
			}
			in, due = newIntake(j.pulled, j.room), due+(due+1)/2
		}
	}
}

type made struct {
	result *epoch.Result
	err    error
}

// begin starts the building, unless it has begun. It may do so before the rows are all
// there: each source sends its own in key order, so the first segments need not wait for the slowest.
func (j *job) begin(order *epoch.Order) {
	j.building.Do(func() {
		j.first = order
		j.Running.Go(func() {
			if order.Large {
				j.large.Add(1)
				defer j.large.Add(-1)
			}
			result, err := j.make(j.Ctx, order)
			j.made <- made{result, err}
		})
	})
}

func (j *job) build(order *epoch.Order) epoch.Event {
	j.stopPulls()
	j.pulls.Wait()
	if order.Urgent {
		defer j.scheduler.Hurry()()
	} else if order.Large {
		defer j.scheduler.Want()()
	}
	pulled := time.Now()
	var err error
	if j.begin(order); order != j.first {
		err = AddBlocks(j.pulled, order.Inline) // they may stand for rows that the first order had it pull
	}
	j.arrivals.end(err)
	m := <-j.made
	if m.err == nil {
		m.err = j.markBuilt(m.result.Segments)
	}
	if m.err != nil {
		return epoch.Built{Attempt: j.attempt, Failure: failureOf(m.err)}
	}
	if order.Large && order.Stage != epoch.Sort {
		m.result.Took = time.Since(pulled)
		j.log.Info("built", "epoch", order.Epoch, "stage", order.Stage, "segments", len(order.Tasks), "pulled_rows", j.pulled.Rows(),
			"pulled_bytes", j.pulled.Bytes(), "lead", order.Lead,
			"fetching", j.fetching.Round(time.Millisecond), "pulling", pulled.Sub(j.began).Round(time.Millisecond), "building", m.result.Took.Round(time.Millisecond))
	}
	j.freeInputs()
	return epoch.Built{Attempt: j.attempt, Result: m.result}
}

// markBuilt makes new segments durable. Of one that was built in part, the other side has the copy.
func (j *job) markBuilt(segments []prolly.Subtree) error {
	var whole []prolly.Subtree
	for i, seg := range segments {
		switch {
		case seg.Hash.IsZero():
		case j.holdsWhole(j.order.Tasks[i]):
			whole = append(whole, seg)
		default:
			j.custody.BuiltInPart(seg)
		}
	}
	return j.custody.MarkWhole(whole)
}

func failureOf(err error) *epoch.Failure {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, settle.ErrPartialBase):
		return &epoch.Failure{Kind: epoch.Early, Why: err.Error()}
	case errors.Is(err, settle.ErrSums):
		return &epoch.Failure{Kind: epoch.Wrong, Why: err.Error()}
	}
	return &epoch.Failure{Kind: epoch.Broken, Why: err.Error()}
}

func (j *job) make(ctx context.Context, order *epoch.Order) (*epoch.Result, error) {
	if order.Stage == epoch.Sort {
		return j.sort(ctx, order)
	}
	if err := AddBlocks(j.pulled, order.Inline); err != nil {
		return nil, err
	}
	rows, derived := append(slices.Collect(maps.Values(j.local)), j.pulled), j.merger.Space.NewSet()
	j.free = append(j.free, derived.Close)
	outcome, err := j.apply(ctx, order, rows, derived)
	result := &epoch.Result{Segments: outcome.Segments, Sums: outcome.Total(), Added: outcome.Added, Removed: outcome.Removed, Conflicts: outcome.Conflicts}
	switch {
	case err != nil || order.Stage == epoch.Indexes:
	case order.Hold || derived.Bytes() > int64(min(4*InlineBytes, order.InlineShare)):
		result.Rows, err = j.hold(ctx, derived, outcome.Sample)
	default:
		result.Rows.Inline, err = InlineRows(derived, Everything)
	}
	return result, err
}

// apply builds an order's segments. The rows that documents derive go to derived.
func (j *job) apply(ctx context.Context, order *epoch.Order, rows []*extsort.Set, derived *extsort.Set) (settle.Outcome, error) {
	work := settle.Job{Tasks: j.order.Work(), Listed: j.order.Tasks, Rows: rows, Await: j.arrivals.await, Sampled: order.Large, Build: j.buildSegment}
	if len(j.inPart()) > 0 {
		work.Workers = partWorkers
	} else if !order.Large && len(order.Inputs) == 0 {
		defer j.scheduler.Hurry()()
	}
	if order.Stage == epoch.Indexes {
		work.Consume = len(peers.Others(j.x)) == 0 // else others may be reading the same rows
		return j.merger.Indexes(ctx, work)
	}
	return j.applyDocuments(ctx, order, work, derived)
}

func (j *job) applyDocuments(ctx context.Context, order *epoch.Order, work settle.Job, derived *extsort.Set) (settle.Outcome, error) {
	c := order.Commits
	// The base is seldom published yet, so reading its log would cost round trips. Only forks need it.
	var forks history.Root
	if work.Base, work.Partial = c.Base, c.Partial; c.Forked {
		forks = c.Base
	}
	src := j.merger.Reader.Source(nil, order.Lead)
	plan, err := PlanOf(ctx, src, c)
	if err != nil {
		return settle.Outcome{}, err
	}
	outcome, err := j.merger.Documents(ctx, work, settle.NewBatch(ctx, src, forks, plan), derived)
	settle.TrimIDs(outcome.Conflicts, plan.Parts)
	return outcome, err
}

// hold lets other jobs pull derived rows until this one is dropped.
func (j *job) hold(ctx context.Context, set *extsort.Set, sample [][]byte) (epoch.Rows, error) {
	j.free = append(j.free, j.held.add(j.order.Sides.Within(j.order.Name), heldSet{set: set}))
	return j.describe(ctx, j.order.Name, set, sample)
}
