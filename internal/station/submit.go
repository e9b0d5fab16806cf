package station

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/model/seal"
	"tidewater/internal/station/builder"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/inbox"
	"tidewater/internal/station/peers"
	"tidewater/internal/store/chunk"
)

const (
	// needsDelay leaves time for a root that another station has as its head to be heard of.
	needsDelay = time.Second
	// maxNeedsPause bounds the time between two searches for the commits of such a root.
	maxNeedsPause = 15 * time.Second
)

// A request asks for a root that holds an offer's runs and some other roots.
type request struct {
	epoch.Offer
	needs []history.Root
	// trusted says that the needs are not just a reader's word, which brings in no commits.
	trusted bool
}

// A reply is the root for a request.
type reply struct {
	root      history.Root
	fresh     bool
	freshness seal.Freshness
	conflicts []settle.Conflicts
	counted   bool // as in epoch.Settled
}

// A waiter is a request at the intake. One that is nil has been withdrawn.
type waiter struct {
	finished chan epoch.Finish
	advanced chan epoch.Advanced
	mu       sync.Mutex
	told     epoch.Tell
}

func (w *waiter) tell(t epoch.Tell) {
	if w != nil {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.told = t
	}
}

func (w *waiter) advance(a epoch.Advanced) {
	if w != nil {
		select {
		case w.advanced <- a:
		default:
		}
	}
}

func (w *waiter) state() epoch.Tell {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.told
}

func (w *waiter) finish(f epoch.Finish) {
	if w != nil {
		w.finished <- f // the intake sends no other until this one is found unmet
	}
}

// submit has a request settled, and takes in the root. Its runs must be on two
// disks. Every second, it tells progress how the request is doing. It calls advanced, perhaps concurrently, when that has got somewhere.
func (d *driver) submit(ctx context.Context, req request, progress func(epoch.Tell), advanced func()) (r reply, err error) {
	defer d.inbox.Begin(req.Runs)()
	ctx, wait := op.Wait(op.WithTimeout(ctx, inbox.StuckTimeout))
	defer wait.End()
	if req.trusted {
		d.spawn(func(context.Context) { d.bringInNeeds(ctx, req.needs) })
	}
	w := &waiter{finished: make(chan epoch.Finish, 1), advanced: make(chan epoch.Advanced, 1)}
	d.mu.Lock()
	d.lastCall++
	req.Call, d.calls[d.lastCall] = d.lastCall, w
	d.stepLocked(epoch.Submit{Offer: req.Offer})
	d.mu.Unlock()
	defer func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		delete(d.calls, req.Call)
		d.stepLocked(epoch.Withdraw{Call: req.Call, GaveUp: err != nil})
	}()
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for {
		select {
		case f := <-w.finished:
			r.root, r.fresh, r.freshness = f.Answer.Root, f.Answer.Fresh, f.Freshness
			r.conflicts, r.counted = f.Conflicts, f.Counted
			taking := op.WithTimeout(ctx, peers.FetchTimeout(d.x))
			if w.state().Waiting == "" { // else it may be the same root again
				advanced()
				taking = op.WithAdvances(taking, advanced)
			}
			runsHeld, err := d.takeAnswer(taking, req, f)
			if err == nil {
				return r, nil
			}
			d.step(epoch.Unmet{Call: req.Call, Why: err.Error(), RunsHeld: runsHeld})
		case a := <-w.advanced:
			if a.Again {
				progress(epoch.Tell{Place: w.state().Place, Again: true})
			} else {
				advanced()
			}
		case <-ticker.C:
			told := w.state()
			if told.Waiting == "" {
				wait.Advanced()
			}
			d.inbox.Note(req.Runs, told.Waiting)
			progress(told)
		case <-ctx.Done():
			return r, context.Cause(ctx)
		}
	}
}

// takeAnswer learns a root, and fails unless that holds all that the request asks for.
func (s *Station) takeAnswer(ctx context.Context, req request, f epoch.Finish) (runsHeld bool, err error) {
	root := f.Answer.Root
	s.x.Seals.Take(f.Answer.Seal)
	s.meetVoters(ctx, req.Nonce, f)
	if f.Answer.Spreading {
		s.broadcast.AwaitFrames(ctx, root, epoch.SpreadTime)
	}
	if err := s.learn(ctx, root, f.Sequencer); err != nil {
		return false, err
	}
	if lacking, _ := s.ancestry.Lacks(ctx, root, history.LastTips(req.Runs)); len(lacking) > 0 {
		return false, errors.New("it builds on commits that are not settled yet")
	}
	for _, need := range req.needs {
		// No root holds a run without the roots that it builds on.
		if slices.ContainsFunc(req.Runs, func(run history.Info) bool { return slices.Contains(run.Parent.Bases, need.Hash) }) {
			continue
		}
		if held, _ := s.ancestry.Contains(ctx, root, need); !held {
			return true, errors.New("it builds on a root whose commits can't be reached")
		}
	}
	return true, nil
}

// bringInNeeds sees to roots that no station has as a head any more, as when those that had
// them are lost. Their commits must be found and settled again. The sequencer takes in those that are heads.
func (d *driver) bringInNeeds(ctx context.Context, needs []history.Root) {
	needs = slices.Clone(needs)
	for pause := needsDelay; len(needs) > 0 && op.Sleep(ctx, pause) == nil; pause = min(2*pause, maxNeedsPause) {
		needs = slices.DeleteFunc(needs, func(need history.Root) bool {
			for _, head := range d.heads.list() {
				if held, _ := d.ancestry.Contains(op.WithTimeout(ctx, peers.FetchTimeout(d.x)), head, need); held {
					return true
				}
			}
			err := d.bringIn(ctx, d.Head(), need)
			if err != nil && ctx.Err() == nil {
				d.log.Warn("can't bring in the commits of a root that a call builds on", "root", need.Hash.Short(), "error", err)
			}
			return false
		})
	}
}

// bringIn has the commits of root that base lacks settled. It gives up if they have to wait.
func (d *driver) bringIn(ctx context.Context, base, root history.Root) error {
	defer d.db.Work()()
	ctx, cancel := context.WithCancelCause(op.WithTimeout(ctx, peers.FetchTimeout(d.x)))
	defer cancel(nil)
	runs, err := d.runsBeyond(ctx, base, root)
	if err != nil || len(runs) == 0 {
		return err
	}
	return d.deliver(ctx, base, runs, false, func(t epoch.Tell) {
		if t.Waiting != "" {
			cancel(errors.New(t.Waiting))
		}
	})
}

// runsBeyond returns, fetched and checked, the runs with the commits of root that base lacks, apart from the branches that end in had.
func (s *Station) runsBeyond(ctx context.Context, base, root history.Root, had ...history.Tip) ([]history.Info, error) {
	tips, err := s.ancestry.Beyond(ctx, base, root)
	if err != nil {
		return nil, err
	}
	isHad := map[history.Tip]bool{}
	for _, t := range had {
		isHad[t] = true
	}
	parts, err := s.db.Gather(ctx, base, slices.DeleteFunc(tips, func(t history.Tip) bool { return isHad[t] }))
	return history.RunsOf(parts), err
}

// deliver sorts runs that this station holds, and has them settled. With bases, it also brings in the roots that they build on.
// Of more runs than one offer should have, it takes the first that can be applied to base. Its callers come back for the rest.
func (d *driver) deliver(ctx context.Context, base history.Root, runs []history.Info, bases bool, progress func(epoch.Tell)) error {
	runs, err := firstRuns(ctx, d.merger.Reader, base, runs, history.InstalmentBytes)
	if err != nil {
		return err
	}
	// The station that took them may have lost its disk, or they may have come from a boat.
	if _, err := d.inbox.CopyRuns(ctx, runs); err != nil {
		return err
	}
	req := request{trusted: bases}
	for _, h := range history.BasesOf(runs) {
		root, err := d.holdBase(ctx, h)
		if err != nil {
			return err
		}
		req.needs = append(req.needs, root)
	}
	lot, err := builder.Sort(ctx, d.merger, d.x, runs, nil)
	if err != nil {
		return err
	}
	defer lot.Rows.Close()
	offer, withdraw, err := d.newOffer(ctx, lot, runs)
	if err != nil {
		return err
	}
	defer withdraw()
	req.Offer = offer
	req.Casual = true
	_, err = d.submit(ctx, req, progress, func() {})
	return err
}

// firstRuns returns as many runs as can be described in so many bytes, and none without those of them that it builds on.
func firstRuns(ctx context.Context, src chunk.Source, base history.Root, runs []history.Info, bytes int) ([]history.Info, error) {
	if len(history.Instalments(runs, bytes)) == 1 {
		return runs, nil
	}
	parts := make([]history.Part, len(runs))
	for i, run := range runs {
		parts[i] = run.Whole()
	}
	ready, waiting, err := history.Order(ctx, src, base, parts)
	runs = nil
	for _, part := range append(ready, waiting...) {
		runs = append(runs, part.Info)
	}
	return history.WholeInstalments(runs, bytes)[0], err
}

// newOffer describes some runs that this station has checked. If they are not small, it holds their sorted edits until withdraw is called.
func (s *Station) newOffer(ctx context.Context, lot *settle.Lot, runs []history.Info) (o epoch.Offer, withdraw func(), err error) {
	s.ancestry.Remember(runs)
	o, withdraw = epoch.Offer{Runs: runs, Held: len(runs) > 0 && lot.Rows.Bytes() > builder.InlineBytes}, func() {}
	for i, bytes := 0, 0; i < len(runs) && !o.Held && err == nil; i++ {
		err = s.db.Commits.EachRunChunk(ctx, runs[i], func(c chunk.Chunk) error {
			o.Chunks, bytes = append(o.Chunks, c.Data), bytes+len(c.Data)
			return nil
		})
		o.Held = bytes > builder.InlineBytes
	}
	if o.Held && err == nil {
		o.Chunks, o.Proofs = nil, s.inbox.Proofs(ctx, runs, builder.InlineBytes)
		withdraw, err = s.builder.HoldLot(ctx, runs, lot)
	}
	return o, withdraw, err
}
