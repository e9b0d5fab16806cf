package exchange

import (
	"bytes"
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/index"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// A boat posts an errand for what it wants, and only then asks its neighbours what they can offer of that. So of two that
// want the same, at least one hears of the other. If neither has decided by then, the one with the higher id gives way.
// A boat waits only for one that has decided, or has a lower id, so no circle of them can wait for each other.

var offersMethod = link.Method{Name: "offers", Least: member.Reader, MaxConcurrent: 8, MaxBytes: 16 << 20}

const (
	// offersTimeout is many round trips of a busy Wi-Fi.
	offersTimeout = 250 * time.Millisecond
	// mostOffered is how many subtrees a neighbour can look up in that time. A fetch of more is not shared.
	mostOffered = 1 << 15
)

// A question names the nodes that a neighbour wants. One with none is a greeting.
type question struct {
	Port   uint16           `cbor:"1,keyasint"` // at which the caller serves
	From   []prolly.Subtree `cbor:"2,keyasint,omitempty"`
	Select index.Selection  `cbor:"3,keyasint,omitzero"`
	Depth  fetch.Depth      `cbor:"4,keyasint,omitempty"`
}

// An offer is what a boat can do for one subtree. The higher is the better.
type offer uint8

const (
	offerAkin   offer = 1 << iota // it has lately wanted those keys, so it may have nodes below this one, from another version
	offerWanted                   // it has not decided who brings it
	offerComing                   // it is bringing it, or a node that it may lie below
	offerHeld                     // it has the first node
)

// A scope is the nodes that a walk would bring.
type scope struct {
	from  []prolly.Subtree // disjoint
	sel   prolly.Selector
	depth fetch.Depth
}

// above returns the subtree in which s starts, if the walk would select s.
func (c scope) above(s prolly.Subtree) (above prolly.Subtree, ok bool) {
	i := sort.Search(len(c.from), func(i int) bool { return bytes.Compare(c.from[i].Span.Lo, s.Span.Lo) > 0 }) - 1
	if i < 0 || !c.depth.Reaches(s) || c.sel != nil && !c.sel.Overlaps(s.Span.Lo, s.Span.Hi) {
		return above, false
	}
	above = c.from[i]
	return above, len(above.Span.Hi) == 0 || bytes.Compare(s.Span.Lo, above.Span.Hi) < 0
}

// offer returns exact if s may be one of the nodes. Without reading a subtree, nobody can tell which versions lie below it.
func (c scope) offer(s prolly.Subtree, exact offer) offer {
	above, ok := c.above(s)
	switch isRoot := s.Level == 0 && s.Kind != prolly.Leaf; {
	case ok && above.Hash == s.Hash:
		return exact
	case !ok || above.Kind == prolly.Leaf:
		return 0
	case isRoot:
		return offerAkin
	}
	return exact
}

// awaits reports whether a walk that is under way may yet put s in the store.
func (c scope) awaits(ctx context.Context, store *chunk.Store, s prolly.Subtree) bool {
	if c.offer(s, offerComing) != offerComing {
		return false
	}
	above, _ := c.above(s)
	c.from, _ = fetch.Missing(ctx, store, []prolly.Subtree{above}, prolly.Spans{s.Span}, c.depth) // if it can't be read, it awaits nothing
	return c.offer(s, offerComing) == offerComing
}

// An errand is what this boat may bring from the shore or, once it has decided, is bringing. The harbour's mu guards it.
type errand struct {
	scope
	decided bool
	rivals  map[member.ID]scope // lower ids that have asked meanwhile
}

// currentErrands returns copies.
func (h *Harbour) currentErrands() (errands []errand) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, e := range h.errands {
		errands = append(errands, *e)
	}
	return errands
}

// giveWay has the errands that are not decided leave what they can to a rival, and returns the others.
func (h *Harbour) giveWay(rival member.ID, theirs scope) (decided []errand) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, e := range h.errands {
		if e.decided {
			decided = append(decided, *e)
		} else if len(theirs.from) > 0 && len(e.rivals) < mostNeighbours {
			e.rivals[rival] = theirs
		}
	}
	return decided
}

// rememberedQueries is how many of its last fetches a boat offers as akin.
const rememberedQueries = 64

// remember notes that the store has some version of what sel selects.
func (h *Harbour) remember(sel prolly.Selector) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.fetched = append(slices.Clone(h.fetched[max(len(h.fetched)-rememberedQueries+1, 0):]), sel)
}

func (h *Harbour) locked(f func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	f()
}

func (j *job) question(from []prolly.Subtree) question {
	return question{j.x.Harbour.ownPort(), from, j.want.Select, j.want.Depth}
}

func (h *Harbour) admitQuestion(from member.ID, q question) (scope, error) {
	sel, err := q.Select.Selector()
	if err != nil {
		return scope{}, err
	} else if len(q.From) > mostOffered || !disjoint(q.From) || q.Depth > fetch.Top {
		return scope{}, op.BadInput("a question has too many subtrees, some that overlap, or an unknown depth")
	}
	return scope{q.From, sel, q.Depth}, h.admitNeighbour(from, q.Port)
}

// serveOffers looks at the errands first, as one that ends meanwhile leaves its nodes in the store.
func (h *Harbour) serveOffers(ctx context.Context, from member.Member, req question) ([]offer, error) {
	theirs, err := h.admitQuestion(from.ID, req)
	if err != nil {
		return nil, err
	}
	var errands []errand
	if from.ID.Compare(h.self) < 0 {
		errands = h.giveWay(from.ID, theirs)
	} else {
		errands = h.currentErrands()
	}
	var fetched []prolly.Selector
	h.locked(func() { fetched = h.fetched })
	offers := make([]offer, len(req.From))
	for i, s := range req.From {
		for _, e := range errands {
			switch {
			case !e.decided:
				offers[i] |= e.offer(s, offerWanted)
			case e.awaits(ctx, h.store, s):
				offers[i] |= offerComing
			default:
				offers[i] |= e.offer(s, offerAkin)
			}
		}
		if h.store.Has(s.Hash) {
			offers[i] |= offerHeld
		} else if slices.ContainsFunc(fetched, func(sel prolly.Selector) bool { return sel == nil || sel.Overlaps(s.Span.Lo, s.Span.Hi) }) {
			offers[i] |= offerAkin
		}
	}
	return offers, nil
}

// A division says who is to supply each of some subtrees.
type division struct {
	shares map[link.Target][]prolly.Subtree
	own    []prolly.Subtree // for this boat to bring from the shore
	done   func()           // ends that errand
	akin   []prolly.Subtree // for it to bring only the first node of
}

// divide agrees with all neighbours but some on who brings todo.
func (j *job) divide(ctx context.Context, todo []prolly.Subtree, but []member.ID) division {
	h := j.x.Harbour
	e := &errand{scope: scope{todo, j.sel, j.want.Depth}, rivals: map[member.ID]scope{}}
	d := division{shares: map[link.Target][]prolly.Subtree{}, done: func() {
		h.locked(func() { h.errands = slices.DeleteFunc(h.errands, func(other *errand) bool { return other == e }) })
	}}
	h.locked(func() { h.errands = append(h.errands, e) })
	offers := j.askOffers(ctx, h.sources(but), todo)
	boats := h.sources(but)
	h.locked(func() {
		for i, s := range todo {
			var best offer
			var source link.Target
			for _, boat := range boats {
				o := e.rivals[boat.ID].offer(s, offerWanted)
				if said := offers[boat.ID]; said != nil {
					o |= said[i]
				}
				if o > best {
					best, source = o, boat
				}
			}
			switch {
			case best > offerAkin:
				d.shares[source] = append(d.shares[source], s)
			case best == offerAkin && s.Kind != prolly.Leaf && j.want.Depth == fetch.Leaves:
				d.akin = append(d.akin, s)
			default:
				d.own = append(d.own, s)
			}
		}
		e.from, e.decided = slices.Clone(d.own), true
	})
	return d
}

// ask puts one question to some boats at once, and passes f their answers one at a time. Those are nil if they did not come.
func (j *job) ask(ctx context.Context, boats []link.Target, from []prolly.Subtree, f func(link.Target, []offer)) {
	var wg sync.WaitGroup
	var mu sync.Mutex
	for _, boat := range boats {
		wg.Go(func() {
			offers, err := link.Call[question, []offer](ctx, j.x.Node, boat, offersMethod, j.question(from))
			if err != nil || len(offers) != len(from) {
				offers = nil
			}
			mu.Lock()
			defer mu.Unlock()
			f(boat, offers)
		})
	}
	wg.Wait()
}

// askOffers waits offersTimeout for each boat, over all the questions of a fetch. Time in which others are awaited too is free.
// One that fails is dropped until it answers a greeting, so that a boat which has sailed holds up only one fetch.
func (j *job) askOffers(outer context.Context, boats []link.Target, todo []prolly.Subtree) map[member.ID][]offer {
	h, r := j.x.Harbour, j.requests
	ctx, cancel := context.WithTimeout(outer, h.offersLimit)
	defer cancel()
	r.locked(func() {
		boats = slices.DeleteFunc(boats, func(b link.Target) bool { return r.waited[b.ID] >= h.offersLimit })
	})
	all, waiting, answered := map[member.ID][]offer{}, len(boats), time.Now()
	j.ask(ctx, boats, todo, func(boat link.Target, offers []offer) {
		if waiting--; offers == nil && outer.Err() == nil {
			r.locked(func() { r.waited[boat.ID] = h.offersLimit })
			h.drop(boat.ID, 0)
			j.x.Node.Go(func(ctx context.Context) { j.x.Harbour.Greet(ctx, boat) })
		} else if waiting == 0 {
			r.locked(func() { r.waited[boat.ID] += time.Since(answered) })
		}
		all[boat.ID], answered = offers, time.Now()
	})
	return all
}

// lookAround is how often a boat that is bringing nodes asks whether another is ahead of it, and how long it waits to hear.
const lookAround = 500 * time.Millisecond

// awaitOvertaking reports true once a neighbour has the next node of todo, and is to get the last too. Two boats come to bring the
// same if one was too busy to answer, or a race has no clear winner. A fetch believes that of each neighbour once.
func (j *job) awaitOvertaking(ctx context.Context, todo []prolly.Subtree, but []member.ID) (overtaken bool) {
	r := j.requests
	for !overtaken && op.Sleep(ctx, lookAround) == nil {
		if todo = j.missing(ctx, todo); len(todo) < 2 {
			return false
		}
		asking, cancel := context.WithTimeout(ctx, lookAround)
		j.ask(asking, j.x.Harbour.neighbours(but), []prolly.Subtree{todo[0], todo[len(todo)-1]}, func(boat link.Target, o []offer) {
			r.locked(func() {
				if o != nil && o[0] >= offerHeld && o[1] >= offerComing && !r.ahead[boat.ID] {
					overtaken, r.ahead[boat.ID], r.waited[boat.ID] = true, true, 0
					j.x.Harbour.locked(func() { delete(j.x.Harbour.slow, boat.ID) })
					cancel()
				}
			})
		})
		cancel()
	}
	return overtaken
}
