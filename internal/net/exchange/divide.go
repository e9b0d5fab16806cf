package exchange

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/merge/fetch"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// fromHarbour is fromStation for a boat that may have neighbours. Two boats seldom have the same root, but their roots have
// mostly the same segments. So the top nodes, which name those, come first.
func (j *job) fromHarbour(ctx context.Context, station link.Target, todo []prolly.Subtree) []prolly.Subtree {
	if j.want.Depth != fetch.Leaves || j.want.Select.Range == 0 || !disjoint(todo) {
		return j.fromStation(ctx, station, todo)
	}
	defer j.x.Harbour.remember(j.sel)
	if j.x.Harbour.Sharers() == 0 || j.x.Node.Limited() {
		return j.ashore(ctx, station, todo)
	}
	j.requests.locked(func() { j.requests.waited, j.requests.ahead = map[member.ID]time.Duration{}, map[member.ID]bool{} })
	if tops := slices.DeleteFunc(slices.Clone(todo), func(s prolly.Subtree) bool { return s.Anchor != nil }); len(tops) > 0 {
		var left []prolly.Subtree
		j.inPart(fetch.Top, j.got, func(top *job) { left = top.bring(ctx, station, tops, nil) })
		if todo = j.missing(ctx, todo); len(left) > 0 {
			return todo
		}
	}
	return j.bring(ctx, station, todo, nil)
}

// inPart gives f a job that is like j, and may run beside it. Its failures are j's.
func (j *job) inPart(depth fetch.Depth, got func(chunk.Chunk), f func(*job)) {
	j.mu.Lock()
	part := &job{x: j.x, want: j.want, sel: j.sel, got: got, advanced: j.advanced, stall: j.stall, plain: j.plain, fine: j.fine,
		requests: j.requests}
	j.mu.Unlock()
	part.want.Depth = depth
	f(part)
	part.mu.Lock() // a request that was left open may still fail
	defer part.mu.Unlock()
	j.mu.Lock()
	defer j.mu.Unlock()
	j.cause, j.fatal, j.plain = cmp.Or(part.cause, j.cause), cmp.Or(j.fatal, part.fatal), j.plain || part.plain
}

func (j *job) missing(ctx context.Context, todo []prolly.Subtree) []prolly.Subtree {
	missing, err := fetch.Missing(ctx, j.x.Store, todo, j.sel, j.want.Depth)
	if err != nil {
		return todo // the next to ask for them meets it again
	}
	return missing
}

func (j *job) isDoomed() bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.fatal != nil
}

// ashore is fromStation that measures this boat's link.
func (j *job) ashore(ctx context.Context, station link.Target, todo []prolly.Subtree) (left []prolly.Subtree) {
	var size atomic.Int64
	began := time.Now()
	j.inPart(j.want.Depth, func(c chunk.Chunk) {
		size.Add(int64(len(c.Data)))
		j.got(c)
	}, func(part *job) { left = part.fromStation(ctx, station, todo) })
	if n := size.Load(); n >= measuredBytes {
		j.x.Harbour.shoreRate.Store(int64(float64(n) / time.Since(began).Seconds()))
	}
	return left
}

// mostVain is how often a neighbour may offer what it then doesn't send. An honest one may at each level of a tree, by giving way.
const mostVain = 8

// bring gets todo from any neighbours but some, and from the station what none of them offers. It returns what that did not supply.
func (j *job) bring(ctx context.Context, station link.Target, todo []prolly.Subtree, but []member.ID) (left []prolly.Subtree) {
	p := j.x.newPace(j.x.rtt(station.ID))
	if j.requests.hasRaced() {
		p.relax()
	}
	j.inPart(j.want.Depth, func(c chunk.Chunk) { p.came(len(c.Data)); j.got(c) }, func(paced *job) {
		t := &trip{job: j, paced: paced, station: station, pace: p, but: slices.Clone(but), vain: map[member.ID]int{}}
		for len(todo) > 0 && len(todo) <= mostOffered && ctx.Err() == nil && !paced.isDoomed() {
			d := j.divide(ctx, todo, t.but)
			t.errand(ctx, d.own, d.done)
			if len(d.akin) == 0 {
				todo = t.followAll(ctx, d.shares)
			} else {
				todo = inKeyOrder(slices.Concat(append(slices.Collect(maps.Values(d.shares)), t.open(ctx, d.akin))...))
			}
		}
		t.errand(ctx, todo, func() {})
		t.errands.Wait()
		left = inKeyOrder(t.left)
	})
	return left
}

// hasRaced reports whether two boats have been bringing the same for this fetch.
func (r *requests) hasRaced() (raced bool) {
	r.locked(func() { raced = r.raced || len(r.ahead) > 0 })
	return raced
}

// A trip is one call of bring.
type trip struct {
	*job
	paced   *job // its nodes count towards the pace
	station link.Target
	pace    *pace
	errands sync.WaitGroup

	mu   sync.Mutex
	left []prolly.Subtree
	but  []member.ID
	vain map[member.ID]int
}

func (t *trip) leave(left []prolly.Subtree) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.left = append(t.left, left...)
}

// errand starts to bring todo from the station.
func (t *trip) errand(ctx context.Context, todo []prolly.Subtree, done func()) {
	if len(todo) == 0 || ctx.Err() != nil || t.paced.isDoomed() {
		t.leave(todo)
		done()
		return
	}
	t.mu.Lock()
	but := slices.Clone(t.but)
	t.mu.Unlock()
	t.errands.Go(func() {
		left, overtaken := t.ashoreUntilOvertaken(ctx, todo, but)
		if len(left) == 0 && t.want.Depth == fetch.Leaves {
			t.x.Harbour.remember(t.sel)
		}
		if done(); overtaken && len(left) > 0 {
			left = t.paced.bring(ctx, t.station, left, but)
		}
		t.leave(left)
	})
}

func (t *trip) ashoreUntilOvertaken(outer context.Context, todo []prolly.Subtree, but []member.ID) (left []prolly.Subtree, overtaken bool) {
	ctx, giveUp := context.WithCancel(outer) // it outlasts this call, as a request that has stalled is left open
	watching, stop := context.WithCancel(ctx)
	var watch sync.WaitGroup
	watch.Go(func() {
		if overtaken = t.awaitOvertaking(watching, todo, but); overtaken {
			giveUp()
		}
	})
	left = t.paced.ashore(ctx, t.station, todo)
	stop()
	if watch.Wait(); overtaken {
		left = t.missing(outer, left)
	}
	return left, overtaken
}

// open brings the first node of each subtree from the station, and returns what is missing below those.
func (t *trip) open(ctx context.Context, subtrees []prolly.Subtree) []prolly.Subtree {
	began, failed := time.Now(), false
	t.paced.inPart(fetch.Single, t.got, func(j *job) { failed = len(j.from(ctx, t.station, subtrees, true)) > 0 })
	t.pace.earn(time.Since(began))
	below := t.missing(ctx, subtrees)
	if failed || slices.EqualFunc(below, subtrees, sameNode) {
		t.leave(below)
		return nil
	}
	return below
}

func sameNode(a, b prolly.Subtree) bool { return a.Hash == b.Hash }

// followAll takes each share from its neighbour, and returns what is to be divided again.
//
// Neighbours that fall behind are not left at once: the cause may be the link that all share. Another trip races them, for
// which only one boat of the harbour goes to the shore. That is called off if they catch up.
func (t *trip) followAll(outer context.Context, shares map[link.Target][]prolly.Subtree) []prolly.Subtree {
	if len(shares) == 0 {
		return nil
	}
	ctx, cancel := context.WithCancel(outer)
	defer cancel()
	f := t.startFollowing(ctx, shares)
	for t.pace.fallsBehind(f.ended) {
		t.mu.Lock()
		todo, slow, but := slices.Clone(f.left), []member.ID(nil), slices.Clone(t.but)
		for boat, share := range f.running {
			todo, slow = append(todo, share...), append(slow, boat.ID)
		}
		t.mu.Unlock()
		left, ran := t.race(ctx, f, inKeyOrder(todo), append(but, slow...))
		if !ran {
			continue
		}
		// A reader that has its last node ends the fetch, so only the store shows whether the race was won.
		if won := len(left) == 0 || len(t.missing(context.WithoutCancel(ctx), left)) == 0; won && !f.endsWhole() {
			t.x.Harbour.noteSlow(slow)
		}
		cancel()
		<-f.ended
		t.leave(left)
		return nil
	}
	return inKeyOrder(f.left)
}

// race makes another trip for todo. It reports false if it has called that off, as the neighbours have caught up or sent all.
func (t *trip) race(ctx context.Context, f *following, todo []prolly.Subtree, but []member.ID) (left []prolly.Subtree, ran bool) {
	t.requests.expectRepeats()
	t.requests.locked(func() { t.requests.raced = true })
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	over := make(chan struct{})
	go func() {
		defer close(over)
		left = t.bring(ctx, t.station, t.missing(ctx, todo), but)
	}()
	select {
	case <-over:
		return left, true
	case <-f.whole:
	case <-t.pace.caughtUp:
	}
	cancel()
	<-over
	t.pace.relax()
	return nil, false
}

// A following is the walks of one division. The trip's mu guards it.
type following struct {
	running map[link.Target][]prolly.Subtree
	left    []prolly.Subtree
	ended   chan struct{} // is closed when all have
	whole   chan struct{} // likewise, if nothing is left
}

// endsWhole reports whether the neighbours have sent all, or do in a moment. A race may be won with their own nodes, by way of others.
func (f *following) endsWhole() bool {
	select {
	case <-f.whole:
		return true
	case <-time.After(5 * followPoll):
		return false
	}
}

func (t *trip) startFollowing(ctx context.Context, shares map[link.Target][]prolly.Subtree) *following {
	f := &following{running: shares, ended: make(chan struct{}), whole: make(chan struct{})}
	t.mu.Lock()
	defer t.mu.Unlock()
	for boat, share := range shares {
		go func() {
			left := t.paced.takeFrom(ctx, boat, share, t.pace.earn)
			t.mu.Lock()
			defer t.mu.Unlock()
			if slices.EqualFunc(left, share, sameNode) {
				if t.vain[boat.ID]++; t.vain[boat.ID] == mostVain {
					t.but = append(t.but, boat.ID)
				}
			}
			f.left = append(f.left, left...)
			if delete(f.running, boat); len(f.running) > 0 {
				return
			} else if close(f.ended); len(f.left) == 0 {
				close(f.whole)
			}
		}()
	}
	return f
}
