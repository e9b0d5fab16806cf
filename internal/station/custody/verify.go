package custody

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/merge/audit"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/peers"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

const (
	// auditStall is how long a custodian may answer for no segment before its share goes to others.
	auditStall = 30 * time.Second
	// auditStandIns is how many stations after the custodians are asked for a segment that those can't read.
	auditStandIns = 2
)

// serveVerify leads the custodians in a check of a root.
func (cu *Custodian) serveVerify(ctx context.Context, stream *link.Stream) error {
	var req exchange.VerifyRequest
	if err := stream.Recv(&req); err != nil {
		return err
	}
	ctx, stop := sendProgress(op.WithTimeout(ctx, req.Timeout), stream)
	cu.log.Info("verifying", "root", req.Root.Hash.Short(), "for", stream.Peer().ID)
	report, err := cu.verify(ctx, req)
	stop()
	if errors.Is(err, op.ErrUnreachable) {
		return stream.Send(exchange.VerifyNotice{Unreachable: err.Error()})
	} else if errors.Is(err, chunk.ErrDiskFull) || chunk.IsNoSpace(err) {
		return op.Unreachable("it can't lead the check: %v", err) // so the caller asks another
	} else if err != nil {
		return err
	}
	return stream.Send(exchange.VerifyNotice{Report: &report})
}

// sendProgress tells the caller how far the work under the returned context is: at once, at the end of each stage, and at intervals.
// So the caller can tell a station that waits for others from one that has stopped.
func sendProgress(ctx context.Context, stream *link.Stream) (_ context.Context, stop func()) {
	var mu sync.Mutex
	var latest op.Progress
	send := func() { _ = stream.Send(exchange.VerifyNotice{Progress: &latest}) } // a cut stream ends ctx
	ticking, cancel := context.WithCancel(ctx)
	var wg sync.WaitGroup
	wg.Go(func() {
		for ok := true; ok; ok = op.Sleep(ticking, exchange.NoticeInterval) == nil {
			mu.Lock()
			send()
			mu.Unlock()
		}
	})
	return op.WithProgress(ctx, func(p op.Progress) {
		mu.Lock()
		defer mu.Unlock()
		if latest = p; p.Done == p.Total {
			send()
		}
	}), func() { cancel(); wg.Wait() }
}

func (cu *Custodian) verify(ctx context.Context, req exchange.VerifyRequest) (audit.Report, error) {
	c, reporting := verifier{Custodian: cu}, ctx
	var fetched atomic.Int64
	ctx = op.WithAdvances(ctx, func() { // the caller must hear of all that renews this station's timeout
		if !c.reading.Load() {
			op.Report(reporting, op.Progress{Stage: "fetching the log and top tree", Done: fetched.Add(1)})
		}
	})
	named, err := cu.db.Resolve(ctx, req.Root.Hash.String())
	if err != nil {
		return audit.Report{}, err
	}
	report, err := cu.db.Verify(ctx, named.Version, func(ctx context.Context, root history.Root, report *atlas.Report) error {
		if root != req.Root {
			return op.BadInput("%s is not a settled root", req.Root.Hash.Short())
		}
		err := cu.db.CheckTreesBy(ctx, root, report, c.read)
		if err == nil && req.AllCopies && len(report.Problems) == 0 {
			if err = c.readOtherCopies(ctx); err == nil && len(c.damage.Problems) == 0 {
				err = cu.awaitSafe(ctx, root)
			}
		}
		return err
	})
	report.Include(c.damage)
	err = report.Despite(err)
	return report.Report, err
}

// A verifier is the stations at work on one check.
type verifier struct {
	*Custodian
	reading atomic.Bool // it has begun on the segments, which report for themselves

	mu     sync.Mutex
	first  []*task // of the first pass, which has every segment
	damage audit.Report
}

// A task is one segment, to be read by any one of some stations.
type task struct {
	at      int // in the order
	segment prolly.Subtree
	readers []member.ID // custodians first
	failed  map[member.ID]failure
	doneBy  member.ID
}

type failure struct {
	times int
	why   error
}

func (t *task) done() bool { return t.doneBy != member.ID{} }

// read implements audit.Crew.
func (c *verifier) read(ctx context.Context, o audit.Order, found func(audit.Finding)) error {
	c.reading.Store(true)
	roster, tasks := c.roster(), make([]*task, len(o.Segments))
	for i, seg := range o.Segments {
		tasks[i] = &task{at: i, segment: seg, readers: roster.Custodians(seg.Anchor)}
	}
	if c.first == nil {
		c.first = tasks
	}
	return c.run(ctx, auditRequest{Order: o}, tasks, found)
}

// readOtherCopies has the custodians that the first pass didn't use check their hashes.
func (c *verifier) readOtherCopies(ctx context.Context) error {
	var tasks []*task
	roster := c.roster()
	for _, t := range c.first {
		for _, id := range roster.Custodians(t.segment.Anchor) {
			if id != t.doneBy {
				tasks = append(tasks, &task{segment: t.segment, readers: []member.ID{id}})
			}
		}
	}
	p := op.Progress{Stage: "checking the other copies", Unit: "segments", Total: int64(len(tasks))}
	return c.run(ctx, auditRequest{HashesOnly: true}, tasks, func(audit.Finding) {
		p.Done++
		op.Report(ctx, p)
	})
}

// run shares out the tasks, and then again those that failed, until all are done. It calls found under c.mu.
func (c *verifier) run(ctx context.Context, req auditRequest, tasks []*task, found func(audit.Finding)) error {
	left := slices.SortedFunc(slices.Values(tasks), func(a, b *task) int { return cmp.Compare(b.segment.Count, a.segment.Count) })
	return exchange.Retry(ctx, "read every segment", func(ctx context.Context, advanced func()) (bool, error) {
		var wg sync.WaitGroup
		for id, share := range c.shareOut(left) {
			wg.Go(func() {
				err := c.readShare(ctx, id, req, share, func(f audit.Finding) { advanced(); found(f) })
				for _, t := range share {
					if err != nil && !t.done() {
						t.fail(id, err)
					}
				}
			})
		}
		wg.Wait()
		if left = slices.DeleteFunc(left, (*task).done); len(left) == 0 {
			return true, nil
		}
		for _, t := range left {
			if !req.HashesOnly && len(t.failed) >= len(t.readers) {
				rank := c.roster().Rank(t.segment.Anchor)
				t.readers = rank[:min(len(rank), c.roster().Copies()+auditStandIns)]
			}
		}
		return false, fmt.Errorf("%d left, such as %s", len(left), left[0])
	})
}

// shareOut gives each task, largest first, to the least loaded of the readers that have failed it least often.
func (c *verifier) shareOut(tasks []*task) map[member.ID][]*task {
	shares, load, down := map[member.ID][]*task{}, map[member.ID]uint64{}, map[member.ID]int{}
	for _, id := range peers.Others(c.x) {
		if c.x.Health.Down(id) {
			down[id] = 1
		}
	}
	for _, t := range tasks {
		if len(t.readers) == 0 {
			continue
		}
		id := slices.MinFunc(t.readers, func(a, b member.ID) int {
			return cmp.Or(t.failed[a].times-t.failed[b].times, down[a]-down[b], cmp.Compare(load[a], load[b]))
		})
		shares[id], load[id] = append(shares[id], t), load[id]+t.segment.Count
	}
	return shares
}

func (t *task) fail(id member.ID, why error) {
	if t.failed == nil {
		t.failed = map[member.ID]failure{}
	}
	t.failed[id] = failure{t.failed[id].times + 1, why}
}

func (t *task) String() string {
	text := audit.Name(t.segment)
	for _, id := range t.readers {
		if f, ok := t.failed[id]; ok {
			text += fmt.Sprintf("; station %s: %v", id, f.why)
		}
	}
	return text
}

// readShare has one station do some tasks.
func (c *verifier) readShare(ctx context.Context, id member.ID, req auditRequest, share []*task, found func(audit.Finding)) error {
	ctx, timeout := op.Wait(op.WithTimeout(ctx, auditStall))
	defer timeout.End()
	req.Order.Segments = make([]prolly.Subtree, len(share))
	for i, t := range share {
		req.Order.Segments[i] = t.segment
	}
	stream, err := c.x.Node.Open(ctx, link.Target{ID: id}, auditMethod)
	if err != nil {
		return err
	}
	defer stream.Close()
	if err := stream.Send(req); err != nil {
		return err
	}
	for range share {
		var answer audited
		if err := stream.Recv(&answer); err != nil {
			return err
		}
		if !answer.Finding.Answers(req.Order) || share[answer.Finding.Segment].done() {
			return errors.New("its answer doesn't fit the order")
		}
		timeout.Advanced()
		c.take(id, share[answer.Finding.Segment], answer, req.HashesOnly, found)
	}
	return nil
}

var (
	errLacking = errors.New("it lacks part of the segment")
	errDamaged = errors.New("its copy is damaged")
)

// take acts on a station's answer for one task.
func (c *verifier) take(id member.ID, t *task, answer audited, thisCopy bool, found func(audit.Finding)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if answer.Damage != "" {
		if problem := fmt.Sprintf("%s: on station %s, %s", audit.Name(t.segment), id, answer.Damage); !slices.Contains(c.damage.Problems, problem) {
			c.damage.Add(problem)
		}
	}
	switch {
	case answer.Lacking:
		t.fail(id, errLacking)
	case answer.Damage != "" && !thisCopy:
		t.fail(id, errDamaged)
	default:
		t.doneBy, answer.Finding.Segment = id, t.at
		found(answer.Finding)
	}
}
