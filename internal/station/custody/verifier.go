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
	"tidewater/internal/merge/audit"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/member"
	"tidewater/internal/store/prolly"
)

const (
	// auditStandIns is how many stations after the custodians are asked for a segment that those can't read.
	auditStandIns = 2
	// maxAsked bounds the segments in all open requests. Each takes about 400 bytes there.
	maxAsked = 1 << 15
	// askingGap is the time between a check's first requests to two stations. Hundreds at once would hold up a processor's heartbeats.
	askingGap = 5 * time.Millisecond
	// answerGap is about the least time between two messages that the leader gets, however many stations answer.
	answerGap = 2 * time.Millisecond
	// lastChance is what a silent station has to answer for its copies, though it has spent the timeout.
	lastChance = 750 * time.Millisecond
)

// A verifier is the stations at work on one check. Beside the list of segments, it keeps a few bytes for each copy.
type verifier struct {
	self    member.ID
	roster  func() *member.Roster
	down    func() []member.ID
	ask     func(ctx context.Context, id member.ID, req auditRequest, answered func(audited) error) error
	reading atomic.Bool // it has begun on the segments, which report for themselves

	mu       sync.Mutex
	segments []prolly.Subtree // of the first pass, which has all
	readBy   assignment       // in that pass
	damage   audit.Report
	silent   map[member.ID]time.Time // since when each station has owed an answer
}

// An assignment gives stations some segments each, by their places in an order.
type assignment map[member.ID][]int32

// A reading is one pass over an order's segments.
type reading struct {
	*verifier
	req    auditRequest
	found  func(member.ID, audit.Finding) // called under mu
	failed []*failure                     // by place
	left   assignment                     // what has failed in this round
}

// A failure is one station's, to read a segment. It heads a list of the other stations'.
type failure struct {
	station member.ID
	times   int
	why     error
	next    *failure
}

func (c *verifier) newReading(req auditRequest, found func(member.ID, audit.Finding)) *reading {
	return &reading{verifier: c, req: req, found: found, failed: make([]*failure, len(req.Order.Segments))}
}

// read implements audit.Crew.
func (c *verifier) read(ctx context.Context, o audit.Order, found func(audit.Finding)) error {
	readBy, all := assignment{}, make([]int32, len(o.Segments))
	if !c.reading.Swap(true) {
		c.segments, c.readBy = o.Segments, readBy
	}
	for i := range all {
		all[i] = int32(i)
	}
	r := c.newReading(auditRequest{Order: o}, func(id member.ID, f audit.Finding) {
		readBy[id] = append(readBy[id], int32(f.Segment))
		found(f)
	})
	return r.run(ctx, assignment{{}: all}, r.shareOut)
}

// readOtherCopies has the custodians that the first pass didn't use check their hashes.
func (c *verifier) readOtherCopies(ctx context.Context) error {
	p := op.Progress{Stage: "checking the other copies", Unit: "segments"}
	for _, places := range c.readBy {
		slices.Sort(places)
	}
	roster, others := c.roster(), assignment{}
	for at, seg := range c.segments {
		for _, id := range roster.Custodians(seg.Anchor) {
			if _, read := slices.BinarySearch(c.readBy[id], int32(at)); !read {
				others[id] = append(others[id], int32(at))
				p.Total++
			}
		}
	}
	r := c.newReading(auditRequest{Order: audit.Order{Segments: c.segments}, HashesOnly: true}, func(member.ID, audit.Finding) {
		p.Done++
		op.Report(ctx, p)
	})
	ctx, stop := c.untilSilenceOutlasts(ctx, others)
	defer stop()
	return r.run(ctx, others, func(left assignment) assignment { return left })
}

// untilSilenceOutlasts gives the stations that fell silent in the first pass one timeout in all. Nobody can stand in for
// them now, so what the others have read since earns them no more. A long check has too much to lose, and waits anew.
func (c *verifier) untilSilenceOutlasts(ctx context.Context, needed assignment) (context.Context, func()) {
	timeout := op.Timeout(ctx)
	ctx, cancel := context.WithCancelCause(ctx)
	for id, since := range c.silent {
		if silence := time.Since(since); needed[id] != nil && silence < 2*timeout {
			go func() {
				if op.Sleep(ctx, max(timeout-silence, lastChance)) == nil && c.isSilentSince(id, since) {
					cancel(op.Unreachable("station %s has not answered in time, so its copies are not checked", id))
				}
			}()
		}
	}
	return ctx, func() { cancel(nil) }
}

func (c *verifier) isSilentSince(id member.ID, since time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.silent[id].Equal(since)
}

// await notes that a station owes an answer, unless it does already.
func (c *verifier) await(id member.ID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.silent == nil {
		c.silent = map[member.ID]time.Time{}
	}
	if c.silent[id].IsZero() {
		c.silent[id] = time.Now()
	}
}

func (c *verifier) heard(id member.ID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.silent, id)
}

// run has some segments read by whom assign says, and then again those that failed, until all are done.
func (r *reading) run(ctx context.Context, all assignment, assign func(left assignment) assignment) error {
	r.left = all
	return exchange.Retry(ctx, "read every segment", func(ctx context.Context, advanced func()) (bool, error) {
		shares := assign(r.left)
		r.left, r.req.Gather = assignment{}, time.Duration(len(shares))*answerGap
		var wg sync.WaitGroup
		for id, share := range shares {
			wg.Go(func() { r.readShare(ctx, id, share, max(maxAsked/len(shares), 1), advanced) })
			_ = op.Sleep(ctx, askingGap) // once ctx has ended, the other shares fail at once
		}
		wg.Wait()
		return len(r.left) == 0, r.whatIsLeft()
	})
}

// whatIsLeft counts the segments that a round has left, if any, and says why for one.
func (r *reading) whatIsLeft() error {
	n, at := 0, int32(0)
	for _, places := range r.left {
		n, at = n+len(places), max(at, places[0])
	}
	if n == 0 {
		return nil
	}
	var why string
	for f := r.failed[at]; f != nil; f = f.next {
		why = fmt.Sprintf("; station %s: %v", f.station, f.why) + why
	}
	return fmt.Errorf("%d left, such as %s%s", n, audit.Name(r.req.Order.Segments[at]), why)
}

// shareOut gives each segment, largest first, to the least loaded of the readers that have failed it least often.
func (r *reading) shareOut(left assignment) assignment {
	var places []int32
	for _, some := range left {
		places = append(places, some...)
	}
	segments, roster := r.req.Order.Segments, r.roster()
	slices.SortFunc(places, func(a, b int32) int { return cmp.Compare(segments[b].Count, segments[a].Count) })
	shares, load, down := assignment{}, map[member.ID]uint64{}, map[member.ID]int{}
	for _, id := range r.down() {
		down[id] = 1
	}
	for _, at := range places {
		failed := r.failed[at]
		id := slices.MinFunc(r.readers(roster, at), func(a, b member.ID) int {
			return cmp.Or(failed.timesOf(a)-failed.timesOf(b), down[a]-down[b], cmp.Compare(load[a], load[b]))
		})
		shares[id], load[id] = append(shares[id], at), load[id]+segments[at].Count
	}
	return shares
}

// readers returns a segment's custodians and, once as many have failed, their stand-ins. If the roster has nobody, this station tries.
func (r *reading) readers(roster *member.Roster, at int32) []member.ID {
	anchor := r.req.Order.Segments[at].Anchor
	readers, failures := roster.Custodians(anchor), 0
	for f := r.failed[at]; f != nil; f = f.next {
		failures++
	}
	if failures >= len(readers) {
		readers = roster.Rank(anchor)
		readers = readers[:min(len(readers), roster.Copies()+auditStandIns)]
	}
	if len(readers) == 0 {
		return []member.ID{r.self}
	}
	return readers
}

// of returns a station's failure from the list, or nil.
func (f *failure) of(id member.ID) *failure {
	for f != nil && f.station != id {
		f = f.next
	}
	return f
}

func (f *failure) timesOf(id member.ID) int {
	if f = f.of(id); f == nil {
		return 0
	}
	return f.times
}

// fail leaves a segment to the next round. The caller holds mu.
func (r *reading) fail(id member.ID, at int32, why error) {
	f := r.failed[at].of(id)
	if f == nil {
		f = &failure{station: id, next: r.failed[at]}
		r.failed[at] = f
	}
	f.times, f.why = f.times+1, why
	r.left[id] = append(r.left[id], at)
}

// readShare has one station read some segments, a page at a time. Once a request fails, so have all that are unanswered.
func (r *reading) readShare(ctx context.Context, id member.ID, share []int32, pageSize int, advanced func()) {
	var err error
	for page := range slices.Chunk(share, pageSize) {
		answered := make([]bool, len(page))
		if err == nil {
			req := r.requestFor(page)
			r.await(id)
			err = r.ask(ctx, id, req, func(answer audited) error {
				r.heard(id)
				i := answer.Finding.Segment
				if !answer.Finding.Answers(req.Order) || answered[i] {
					return errors.New("its answer doesn't fit the order")
				}
				if answered[i] = true; r.take(id, page[i], answer) {
					advanced()
				}
				return nil
			})
		}
		r.mu.Lock()
		for i, at := range page {
			if !answered[i] {
				r.fail(id, at, err)
			}
		}
		r.mu.Unlock()
	}
}

func (r *reading) requestFor(page []int32) auditRequest {
	req := r.req
	req.Order.Segments = make([]prolly.Subtree, len(page))
	for i, at := range page {
		seg := r.req.Order.Segments[at]
		if req.HashesOnly { // the keys would be three quarters of the request
			seg.Span, seg.Anchor = prolly.Span{}, nil
		}
		req.Order.Segments[i] = seg
	}
	return req
}

var (
	errLacking = errors.New("it lacks part of the segment")
	errDamaged = errors.New("its copy is damaged")
)

// take acts on a station's answer for one segment, and reports whether that is done with.
func (r *reading) take(id member.ID, at int32, answer audited) (done bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if answer.Damage != "" {
		problem := fmt.Sprintf("%s: on station %s, %s", audit.Name(r.req.Order.Segments[at]), id, answer.Damage)
		if !slices.Contains(r.damage.Problems, problem) {
			r.damage.Add(problem)
		}
	}
	switch {
	case answer.Lacking:
		r.fail(id, at, errLacking)
	case answer.Damage != "" && !r.req.HashesOnly:
		r.fail(id, at, errDamaged)
	default:
		answer.Finding.Segment = int(at)
		r.found(id, answer.Finding)
		return true
	}
	return false
}
