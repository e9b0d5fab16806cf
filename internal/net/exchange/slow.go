package exchange

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// A source that sends nothing for a while is usually just busy, and may be the only
// one that has the data. So a fetch asks the next source, but leaves the slow request
// open: ending it would lose its place in the source's queue. Whichever request
// brings the data first ends the others. The store is what they have in common.

// requests is the walks that one fetch has under way.
type requests struct {
	running *sync.WaitGroup
	ends    *bell // rings when any of them does
	rivals  *rivals
	queue   *Queue // if not nil, they outlast the fetch

	mu         sync.Mutex
	unanswered map[link.Target]int
	slow       map[requestID]bool          // that are left open; nil until there has been one
	came       map[chunk.Hash]bool         // since expectRepeats
	waited     map[member.ID]time.Duration // for each neighbour's offers
	ahead      map[member.ID]bool          // neighbours for which an errand was given up
	raced      bool                        // a race with neighbours has begun
	gaveUp     error                       // why a station that gathers for this boat last did so
	holdUp     *holdUp                     // nil outside a Fetch, which alone has stations gather
}

type requestID struct {
	source link.Target
	first  chunk.Hash
}

func newRequests() *requests {
	return &requests{running: new(sync.WaitGroup), ends: new(bell), rivals: new(rivals), unanswered: map[link.Target]int{}}
}

func (r *requests) locked(f func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f()
}

func (r *requests) anySlow() (any bool) {
	r.locked(func() { any = r.slow != nil })
	return any
}

// leaveOpen lists a slow request. It reports false if an older one asks the same source for the same.
func (r *requests) leaveOpen(id requestID) (first bool) {
	r.expectRepeats()
	r.locked(func() {
		if r.slow == nil {
			r.slow = map[requestID]bool{}
		}
		first, r.slow[id] = !r.slow[id], true
	})
	return first
}

// expectRepeats is called before a second source is asked for the same nodes.
func (r *requests) expectRepeats() {
	r.locked(func() {
		if r.came == nil {
			r.came = map[chunk.Hash]bool{}
		}
	})
}

// isNews notes a node that is now in the store, and reports whether no other request has brought it.
// What came before any request was slow needs no note, as later requests leave out what the store has.
func (r *requests) isNews(h chunk.Hash) (news bool) {
	r.locked(func() {
		if news = !r.came[h]; r.came != nil {
			r.came[h] = true
		}
	})
	return news
}

// awaited lists the sources that have not answered yet.
func (r *requests) awaited() (sources []link.Target) {
	r.locked(func() { sources = slices.Collect(maps.Keys(r.unanswered)) })
	slices.SortFunc(sources, func(a, b link.Target) int { return a.ID.Compare(b.ID) })
	return sources
}

var errOvertaken = errors.New("another source has sent it")

// request makes one walk, and returns what it has not brought by the time that it ends or stalls.
func (j *job) request(outer context.Context, to link.Target, todo []prolly.Subtree, depth fetch.Depth, gather bool) []prolly.Subtree {
	r, life := j.requests, outer
	var over <-chan struct{} // the fetch is, and the request is not
	if r.queue != nil {
		var mayAsk bool
		if todo, mayAsk = j.awaitOwed(outer, to, todo); !mayAsk {
			return todo
		}
		life, over = r.queue.ctx, outer.Done()
	}
	room, refusal := j.roomFor(outer, todo)
	if refusal != nil {
		r.locked(func() { r.unanswered[to]++ })
		return todo
	}
	id, stall := requestID{to, todo[0].Hash}, j.stall
	ctx, cancel := context.WithCancelCause(life)
	self := &rival{cancel}
	watched := r.anySlow()
	if watched {
		j.cancelOnceHeld(ctx, todo, cancel)
	}
	var left []prolly.Subtree
	var err error
	var awaited atomic.Pointer[chunk.Hash] // the node at which it stalled
	ended, stalled := make(chan struct{}), make(chan struct{})
	r.locked(func() { r.unanswered[id.source]++ })
	r.running.Go(func() {
		defer close(ended)
		defer cancel(nil)
		defer room.Release()
		left, err = j.walk(ctx, to, todo, depth, gather, stall, stalled, func(h chunk.Hash) bool {
			return r.rivals.brought(self, h) || awaited.Load() != nil && *awaited.Load() == h && j.x.Store.Has(h)
		})
		r.locked(func() {
			if outer.Err() == nil && !errors.Is(err, errSwamped) { // otherwise it has yet to say what it has
				r.unanswered[id.source]--
			}
			if _, said := errors.AsType[*link.RemoteError](err); said && gather && errors.Is(err, op.ErrUnreachable) {
				r.gaveUp = err
				r.holdUp.noteGaveUp(err)
			}
			if r.unanswered[id.source] == 0 {
				delete(r.unanswered, id.source)
			}
		})
		r.ends.ring()
	})
	patient, stop := j.x.whilePatient(context.WithoutCancel(outer), to.ID)
	defer stop()
	select {
	case <-patient.Done():
	case <-ended:
		if context.Cause(ctx) == errOvertaken {
			return nil
		} else if errors.Is(err, errSwamped) {
			j.failed(outer, to, errStalled)
		} else if err != nil {
			j.failed(outer, to, err)
		}
		return left
	case <-stalled:
	case <-over:
	}
	if r.queue != nil {
		r.queue.noteSlow(to, ended)
	}
	j.failed(outer, to, errStalled)
	if !r.leaveOpen(id) {
		cancel(errStalled)
	} else {
		context.AfterFunc(ctx, func() { r.locked(func() { delete(r.slow, id) }) })
		if j.x.isStation() {
			r.rivals.markSlow(ctx, self)
		}
		if !watched {
			j.cancelOnceHeld(ctx, todo, cancel)
		}
	}
	rest := j.stillLacking(outer, todo)
	if len(rest) > 0 {
		first := rest[0].Hash
		awaited.Store(&first)
	}
	return rest
}

// stillLacking returns what the store lacks of todo, of which a slow request may have brought some.
func (j *job) stillLacking(ctx context.Context, todo []prolly.Subtree) []prolly.Subtree {
	if !j.requests.anySlow() {
		return todo
	}
	return j.missing(ctx, todo)
}

// cancelOnceHeld calls cancel once other requests have brought all of todo, unless ctx ends first.
func (j *job) cancelOnceHeld(ctx context.Context, todo []prolly.Subtree, cancel context.CancelCauseFunc) {
	r := j.requests
	todo = slices.Clone(todo)
	r.running.Go(func() {
		for {
			ended := r.ends.listen()
			// The last subtree is the last to come, and is cheap to look for.
			if len(j.stillLacking(ctx, todo[len(todo)-1:])) == 0 && len(j.stillLacking(ctx, todo)) == 0 {
				cancel(errOvertaken)
			}
			select {
			case <-ended:
			case <-ctx.Done():
				return
			}
		}
	})
}

// whileLacking returns a context for a search, which ends early if a slow request brings all of todo, or if it is a last look.
func (j *job) whileLacking(ctx context.Context, todo []prolly.Subtree) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	if j.requests.anySlow() {
		j.cancelOnceHeld(ctx, todo, cancel)
	}
	if op.PatienceOf(ctx).Timeout > 0 {
		go func() {
			for pause := lastLook; op.Sleep(ctx, pause) == nil && j.outlasted(ctx, todo[0]) == nil; {
				pause = silenceTick
			}
			cancel(ErrSilent)
		}()
	}
	return ctx, func() { cancel(nil) }
}
