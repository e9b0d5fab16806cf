package station

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/chunk"
	"tidewater/internal/history"
	"tidewater/internal/link"
	"tidewater/internal/member"
	"tidewater/internal/op"
	"tidewater/internal/record"
	"tidewater/internal/settle"
)

// The coordinator settles in two lanes, so that a small call never waits for a large one.
//
// The main lane owns the tip, the newest root built here, and applies small
// offers to it. The side lane takes everything slow: large offers, offers that
// have failed before, and roots from another coordinator. It starts from the tip
// as it was, and hands its root to the main lane, which applies to it once more
// the small offers of the meantime. A root depends only on its set of commits,
// so that is all a rebase takes.

var settleMethod = link.Method{Name: "settle", MaxConcurrent: 4096, MaxBytes: 1 << 30, Idle: link.Forever}

const (
	maxRoundEdits = 32 << 20
	noticeTicks   = 8
	stationEdits  = 128 << 10
	maxSmallEdits = 64 << 10
	firstBackoff  = 500 * time.Millisecond
	maxBackoff    = 15 * time.Second
)

// A settleRequest asks for a root that holds an offer's runs and some other roots.
type settleRequest struct {
	Offer offer
	Needs []chunk.Hash
	Boat  member.ID // whose call this is, if anyone's
	// Copying says that the runs are still on their way to a second station. A second message says when they are there.
	Copying bool
	// Reader says that the needs are a reader's, whose word brings in no commits.
	Reader bool `cbor:",omitempty"`
}

// A settleNotice comes when what the request is waiting for has changed, and anyway every
// noticeTicks seconds: one a second would keep a coordinator with thousands busy. The last has a root.
type settleNotice struct {
	Waiting     string           `cbor:",omitempty"` // empty while the request is getting somewhere
	Root        *history.Root    `cbor:",omitempty"`
	Pedigree    history.Pedigree `cbor:",omitzero"`
	Fresh       bool             `cbor:",omitempty"`
	Spreading   bool             `cbor:",omitempty"` // the root is new, and its nodes are on their way
	Conflicts   int64            `cbor:",omitempty"`
	ConflictIDs []string         `cbor:",omitempty"`
}

// A request is a settleRequest in hand.
type request struct {
	from, boat member.ID
	arrived    time.Time
	offer      *offer
	needs      []history.Root
	answered   chan settleNotice
	lackedBy   [2]atomic.Pointer[chunk.Hash] // the latest roots found to lack one of its runs

	// Guarded by the coordinator's mu:
	waiting   string
	backoff   backoff
	company   int // the most requests that may be retried together, this one among them
	absent    int // how many stations were down when its round last failed
	conflicts settle.Outcome
	bringing  *request  // the commits of a root that it needs
	staleAt   time.Time // when to stop trying for a fresh root
}

// backoff spaces out the attempts at something that keeps failing.
type backoff struct {
	pause time.Duration // zero if it has never failed
	until time.Time
}

func (b *backoff) failed() {
	b.until = time.Now().Add(b.pause)
	b.pause = min(max(2*b.pause, firstBackoff), maxBackoff)
}

func (b backoff) due() bool { return !time.Now().Before(b.until) }

type coordinator struct {
	s       *Station
	changed bell

	mu           sync.Mutex
	requests     []*request                 // oldest first
	offering     map[history.Tip][]*request // by the ends of their runs
	errands      errands
	expected     map[member.ID]expected // uploads that are about to end, by boat
	tip          history.Root
	frames       []chunk.Frame // written for tip since the last vote
	spread       time.Time     // when the last vote with any frames began
	side         *sideJob      // under way
	ahead        *sideJob      // done, and waiting for the main lane
	lastWasLarge bool          // of the side lane's rounds
	merging      bool          // the side lane is bringing in another coordinator's commits
}

// A sideJob is one turn of the side lane.
type sideJob struct {
	base     history.Root
	follows  bool     // base is the last job's root, which the main lane has yet to take
	spared   bool     // it is a large round, which the tip must not leave behind by adopting a root
	carried  []*offer // in the tip at its start, but not in base
	meantime []*offer // applied to the tip since then
	result   settled
	abandon  context.CancelCauseFunc
	taken    chan struct{} // closed once the main lane is done with result
}

func (c *coordinator) init(s *Station) {
	c.s, c.tip, c.expected = s, s.Head(), map[member.ID]expected{}
	c.offering = map[history.Tip][]*request{}
}

func (c *coordinator) serveSettle(ctx context.Context, stream *link.Stream) error {
	var req settleRequest
	if err := stream.Recv(&req); err != nil {
		return err
	}
	if slices.ContainsFunc(req.Offer.Runs, func(r history.Info) bool { return !r.WellFormed() }) {
		return op.BadInput("an offered run is malformed")
	}
	r := &request{from: stream.Peer().ID, boat: req.Boat, arrived: time.Now(), offer: &req.Offer, answered: make(chan settleNotice, 1)}
	for _, h := range req.Needs {
		root, err := c.s.holdBase(op.WithTimeout(ctx, learnPatience), h, r.from)
		if err != nil {
			return err
		}
		r.needs = append(r.needs, root)
	}
	if req.Copying {
		r.offer.copied = make(chan struct{})
		go func() {
			if stream.Recv(new(bool)) == nil {
				close(r.offer.copied)
			}
		}()
	}
	c.update(func() { c.add(r) })
	defer c.update(func() { c.drop(r) })
	if !req.Reader {
		c.s.spawn(func(station context.Context) {
			needed, cancel := context.WithCancel(station)
			defer context.AfterFunc(ctx, cancel)()
			c.bringInNeeds(needed, r)
		})
	}
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for told, ticks := "", 0; ; {
		select {
		case answer := <-r.answered:
			return stream.Send(answer)
		case <-ticker.C:
			c.mu.Lock()
			notice := settleNotice{Waiting: r.waiting}
			c.mu.Unlock()
			if ticks++; notice.Waiting == told && ticks%noticeTicks != 0 {
				continue
			}
			told = notice.Waiting
			if err := stream.Send(notice); err != nil {
				return err
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// add takes a request in hand, until it is dropped. The caller holds mu.
func (c *coordinator) add(r *request) {
	c.requests = append(c.requests, r)
	for _, tip := range lastTips(r.offer.Runs) {
		c.offering[tip] = append(c.offering[tip], r)
	}
}

func (c *coordinator) update(f func()) {
	c.mu.Lock()
	f()
	c.mu.Unlock()
	c.changed.ring()
}

func (c *coordinator) drop(r *request) {
	at := slices.Index(c.requests, r)
	if at < 0 {
		return
	}
	c.requests = slices.Concat(c.requests[:at], c.requests[at+1:]) // the lanes hold on to the old list
	for _, tip := range lastTips(r.offer.Runs) {
		if c.offering[tip] = slices.DeleteFunc(c.offering[tip], func(o *request) bool { return o == r }); len(c.offering[tip]) == 0 {
			delete(c.offering, tip)
		}
	}
}

// loop runs step whenever anything changes, and every so often for those who are backing off.
func (c *coordinator) loop(ctx context.Context, step func(context.Context)) {
	for {
		changed, heads := c.changed.listen(), c.s.heads.changed.listen()
		step(ctx)
		pause := time.Minute
		c.mu.Lock()
		if len(c.requests) > 0 || len(c.s.heads.list()) > 1 {
			pause = firstBackoff / 2
		}
		c.mu.Unlock()
		if !await(ctx, pause, changed, heads) {
			return
		}
	}
}

// unapplied returns the requests with a run that root lacks.
func (c *coordinator) unapplied(ctx context.Context, root history.Root, requests []*request) []*request {
	past := history.NewPast(ctx, c.s.shop.Reader, history.Settled(root.Hash))
	return slices.DeleteFunc(slices.Clone(requests), func(r *request) bool { return c.applied(ctx, root, past, r) })
}

// applied reports whether root, whose past is given, holds a request's runs.
// Thousands may be waiting, and are asked about each time that anything happens.
func (c *coordinator) applied(ctx context.Context, root history.Root, past *history.Past, r *request) bool {
	for i := range r.lackedBy {
		if h := r.lackedBy[i].Load(); h != nil && *h == root.Hash {
			return false
		}
	}
	if slices.ContainsFunc(r.offer.Runs, func(run history.Info) bool { return past.Seq(run.Writer) < run.Last }) {
		if past.Err() == nil {
			r.lackedBy[1].Store(r.lackedBy[0].Swap(&root.Hash))
		}
		return false
	}
	lacking, _ := c.s.kin.AtHand().Lacks(ctx, root, lastTips(r.offer.Runs))
	return len(lacking) == 0
}

// batch returns the first requests that pick accepts, up to a limit of edits.
// Those that are stuck come last, or they could use up the limit for ever.
func (c *coordinator) batch(requests []*request, limit uint64, pick func(*request) bool) (batch []*request) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var edits uint64
	taken := map[chunk.Hash]bool{} // a run may be offered by each of its holders
	for _, stuck := range []bool{false, true} {
		for _, r := range requests {
			if (r.waiting != "") != stuck || !pick(r) {
				continue
			}
			if more := r.offer.editsBeyond(taken); len(batch) == 0 || edits+more <= limit {
				batch, edits = append(batch, r), edits+more
				for _, run := range r.offer.Runs {
					taken[run.Hash] = true
				}
			}
		}
	}
	return batch
}

func offersOf(requests []*request) (offers []*offer) {
	for _, r := range requests {
		offers = append(offers, r.offer)
	}
	return offers
}

// report tells a batch's requests how their round went. After a failure that may
// be any one's fault they are retried a quarter at a time, and in the end alone,
// so that one which can't settle holds up no other.
func (c *coordinator) report(batch []*request, result settled, err error) {
	if err != nil && err != errOutgrown && !errors.Is(err, errSuperseded) && c.s.ctx.Err() == nil {
		c.s.log.Warn("a round failed", "requests", len(batch), "error", err)
	}
	lost, holderLost := errors.AsType[holderLost](err)
	isLost := func(r *request) bool { return r.offer.Source.Holder == lost.holder }
	holderLost = holderLost && slices.ContainsFunc(batch, isLost)
	absent := len(c.s.down())
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, r := range batch {
		switch {
		case holderLost && !isLost(r), errors.Is(err, errOutgrown), errors.Is(err, errNotCopied) && r.offer.isCopied():
		case err != nil:
			// A boat that is told to wait soon leaves, and its edits with it, which fails the
			// next round too. So a large call is told only once it has failed on its own.
			if r.company = (len(batch) + 3) / 4; r.offer.small() || len(batch) == 1 {
				r.waiting = err.Error()
			}
			r.absent = absent
			r.backoff.failed()
		case slices.Contains(result.postponed, r.offer):
			r.absent = 0
			r.backoff.failed() // which makes it the side lane's
			c.changed.ring()
		case slices.Contains(result.offers, r.offer):
			r.waiting, r.backoff = "", backoff{}
		default:
			r.waiting = "it builds on commits that are not settled yet"
			if r.backoff.pause > 0 {
				r.backoff.failed()
			}
		}
	}
}

// forgive forgets the failures of requests that may have been for want of stations which are now back.
// An outage splits a crowd down to single requests, and it must not then be settled a round for each.
func (c *coordinator) forgive() {
	absent := len(c.s.down())
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, r := range c.requests {
		if r.backoff.pause > 0 && absent < r.absent {
			r.waiting, r.backoff, r.absent = "", backoff{}, 0
			c.changed.ring()
		}
	}
}

// noteConflicts tells requests of the conflicts to which their writers are party. The caller holds mu.
func (c *coordinator) noteConflicts(conflicts []settle.Conflicts) {
	byWriter := map[record.Writer]settle.Conflicts{}
	for _, found := range conflicts {
		byWriter[found.Writer] = found
	}
	for _, r := range c.requests {
		for i, run := range r.offer.Runs {
			found, ok := byWriter[run.Writer]
			if ok && !slices.ContainsFunc(r.offer.Runs[:i], func(o history.Info) bool { return o.Writer == run.Writer }) {
				r.conflicts.Add(settle.Outcome{Conflicts: []settle.Conflicts{found}})
			}
		}
	}
}
