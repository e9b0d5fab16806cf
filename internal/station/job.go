package station

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/history"
	"tidewater/internal/link"
	"tidewater/internal/op"
	"tidewater/internal/prolly"
	"tidewater/internal/settle"
	"tidewater/internal/sheet"
	"tidewater/internal/station/epoch"
)

// A job is an owner's reading and writing for one order.
type job struct {
	scope
	attempt epoch.Attempt
	spans   prolly.Spans
	began   time.Time
	movedAt atomic.Int64 // when the machine was last told so, in seconds since began

	pulled    *sheet.Set
	pulls     sync.WaitGroup
	pullCtx   context.Context
	stopPulls context.CancelFunc
	localMu   sync.Mutex
	local     []*sheet.Set // that this station holds itself, and so needn't pull

	free []func() // the rows that it has made
}

func (d *driver) beginJob(a epoch.Fetch) *job {
	j := &job{attempt: a.Attempt, spans: spansOf(a.Order.Tasks), began: time.Now(), pulled: d.shop.Space.NewSet()}
	d.open(&j.scope)
	j.ctx = op.WithProgress(op.WithTimeout(j.ctx, learnPatience), func(op.Progress) { j.moved() })
	j.pullCtx, j.stopPulls = context.WithCancel(j.ctx)
	d.jobs[a.Attempt] = j
	return j
}

func (d *driver) dropJob(attempt epoch.Attempt) {
	j := d.jobs[attempt]
	delete(d.jobs, attempt)
	j.close(func() {
		j.pulled.Close()
		for _, free := range slices.Backward(j.free) {
			free()
		}
	})
}

// moved tells the machine that the job is getting somewhere, at most once a second.
func (j *job) moved() {
	if now := int64(time.Since(j.began) / time.Second); j.movedAt.Load() != now && j.movedAt.Swap(now) != now {
		j.step(epoch.Moved{Attempt: j.attempt})
	}
}

func compareAnchors(a, b prolly.Subtree) int { return bytes.Compare(a.Anchor, b.Anchor) }

// spansOf returns the keys of the tasks, with neighbours joined.
func spansOf(tasks []prolly.Task) (spans prolly.Spans) {
	for _, t := range tasks {
		spans = spans.Append(t.Span)
	}
	return spans
}

func (j *job) startPull(a epoch.Pull) {
	j.pulls.Add(1)
	j.do(func(context.Context) epoch.Event {
		defer j.pulls.Done()
		e := epoch.Pulled{Attempt: a.Attempt, Pull: a.Pull}
		if a.Holder == j.self {
			j.takeLocal(a.Names, &e)
		} else if err := j.pull(j.pullCtx, a, &e); err != nil {
			j.log.Debug("a pull broke off", "peer", a.Holder, "error", err)
		}
		return e
	})
}

func (j *job) takeLocal(names []epoch.Name, e *epoch.Pulled) {
	j.localMu.Lock()
	defer j.localMu.Unlock()
	sets, gone := j.held.find(names)
	j.local, e.Done, e.Gone = append(j.local, sets...), gone.IsZero(), gone
}

// pull adds one holder's rows to the job's, and notes in e how far it came.
func (j *job) pull(ctx context.Context, a epoch.Pull, e *epoch.Pulled) error {
	stream, err := j.x.Node.Open(ctx, link.Target{ID: a.Holder}, rowsMethod)
	if err != nil {
		return err
	}
	defer stream.Close()
	req := rowsRequest{Names: a.Names, Spans: j.spans.Intersect(prolly.Spans{{Lo: a.From}})}
	if err := errors.Join(stream.Queue(req), stream.CloseSend()); err != nil {
		return err
	}
	r := rowReader{w: j.pulled.NewWriter()}
	var reached []byte
	for err == nil && e.Gone.IsZero() {
		var m rowsMessage
		if err = stream.Recv(&m); err == nil && m.Gone.IsZero() {
			if err = j.rota.do(ctx, true, func() error { return r.add(m.Block) }); err == nil {
				reached = append(reached[:0], r.last...)
				j.moved()
			}
		}
		e.Gone = m.Gone
	}
	// The rows count only once their writer is closed, which sorts, and may spill.
	if closeErr := errors.Join(j.rota.do(ctx, true, r.w.Close), r.w.Close()); closeErr != nil {
		return closeErr
	}
	if e.Done, e.Reached = err == io.EOF, reached; e.Done {
		return nil
	}
	return err
}

// build reports the job's result itself, and returns the event that says whether it is on two disks.
func (j *job) build(ctx context.Context, order *epoch.Order) epoch.Event {
	j.stopPulls()
	j.pulls.Wait()
	pulled := time.Now()
	y := &yard{s: j.Station, down: order.Down, bulk: order.Large, couriers: j.newCouriers(shipMethod(order.Large)), moved: j.moved}
	y.couriers.moved = j.moved
	result, err := j.make(ctx, order, y)
	if err != nil {
		y.couriers.cancel()
		return epoch.Built{Attempt: j.attempt, Failure: failureOf(err)}
	}
	built, rows := time.Now(), j.pulled.Rows()
	j.pulled.Close()
	j.step(epoch.Built{Attempt: j.attempt, Result: result})
	if err = y.secure(ctx); err == nil && order.Large {
		j.log.Info("built", "epoch", order.Epoch, "stage", order.Stage, "segments", len(order.Tasks), "pulled_rows", rows, "pulling", pulled.Sub(j.began).Round(time.Millisecond),
			"building", built.Sub(pulled).Round(time.Millisecond), "copying", time.Since(built).Round(time.Millisecond))
	}
	return epoch.Copied{Attempt: j.attempt, Failure: failureOf(err)}
}

func failureOf(err error) *epoch.Failure {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, settle.ErrPartialBase):
		return &epoch.Failure{Kind: epoch.Early, Why: err.Error()}
	}
	return &epoch.Failure{Kind: epoch.Broken, Why: err.Error()}
}

func (j *job) make(ctx context.Context, order *epoch.Order, y *yard) (*epoch.Result, error) {
	if order.Stage == epoch.Sort {
		lot, err := j.shop.Stage(ctx, order.Runs)
		if err != nil {
			return nil, err
		}
		j.free = append(j.free, lot.Rows.Close)
		rows, err := j.hold(ctx, order.Name, lot.Rows, lot.Sample)
		return &epoch.Result{Rows: rows, Anchors: lot.Anchors}, err
	}
	if !order.Large && len(order.Inputs) == 0 {
		defer j.rota.hurry()()
	}
	if err := addBlocks(j.pulled, order.Inline); err != nil {
		return nil, err
	}
	work := settle.Job{Tasks: order.Tasks, Rows: append(j.local, j.pulled), Sampled: order.Large, Build: y.build}
	if order.Stage == epoch.Indexes {
		work.Consume = len(j.others()) == 0 // else they may be pulling the same rows
		outcome, err := j.shop.Indexes(ctx, work)
		return &epoch.Result{Segments: outcome.Segments, Sums: outcome.Total()}, err
	}
	return j.makeDocuments(ctx, order, work)
}

func (j *job) makeDocuments(ctx context.Context, order *epoch.Order, work settle.Job) (*epoch.Result, error) {
	c, derived := order.Commits, j.shop.Space.NewSet()
	j.free = append(j.free, derived.Close)
	// The base is seldom published yet, so reading its log would cost round trips. Only forks need it.
	var forks history.Root
	if work.Base, work.Partial = c.Base, c.Partial; c.Forked {
		forks = c.Base
	}
	outcome, err := j.shop.Documents(ctx, work, settle.NewBatch(ctx, j.shop.Reader.Source(nil, j.Coordinator()), forks, c.Plan), derived)
	if err != nil {
		return nil, err
	}
	result := &epoch.Result{Segments: outcome.Segments, Sums: outcome.Total(), Added: outcome.Added, Removed: outcome.Removed, Conflicts: outcome.Conflicts}
	if order.Hold || derived.Bytes() > 4*inlineBytes {
		result.Rows, err = j.hold(ctx, order.Name, derived, outcome.Sample)
	} else {
		result.Rows.Inline, err = inlineRows(derived, everything)
	}
	return result, err
}

// hold lets other jobs pull from a set until this one is dropped.
func (j *job) hold(ctx context.Context, name epoch.Name, set *sheet.Set, sample [][]byte) (epoch.Rows, error) {
	rows, withdraw, err := j.holdRows(ctx, name, set, sample)
	if err == nil {
		j.free = append(j.free, withdraw)
	}
	return rows, err
}
