package exchange

import (
	"bytes"
	"context"
	"errors"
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
func (h *harbour) currentErrands() (errands []errand) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, e := range h.errands {
		errands = append(errands, *e)
	}
	return errands
}

// giveWay has the errands that are not decided leave what they can to a rival, and returns the others.
func (h *harbour) giveWay(rival member.ID, theirs scope) (decided []errand) {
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
func (h *harbour) remember(sel prolly.Selector) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.fetched = append(slices.Clone(h.fetched[max(len(h.fetched)-rememberedQueries+1, 0):]), sel)
}

func (h *harbour) locked(f func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	f()
}

func (j *job) question(from []prolly.Subtree) question {
	return question{j.x.harbour.ownPort(), from, j.want.Select, j.want.Depth}
}

func (x *Exchange) admitQuestion(from member.ID, q question) (scope, error) {
	sel, err := q.Select.Selector()
	if err != nil {
		return scope{}, err
	} else if len(q.From) > mostOffered || !disjoint(q.From) || q.Depth > fetch.Top {
		return scope{}, op.BadInput("a question has too many subtrees, some that overlap, or an unknown depth")
	}
	return scope{q.From, sel, q.Depth}, x.admitNeighbour(from, q.Port)
}

// serveOffers looks at the errands first, as one that ends meanwhile leaves its nodes in the store.
func (x *Exchange) serveOffers(ctx context.Context, from member.Member, req question) ([]offer, error) {
	theirs, err := x.admitQuestion(from.ID, req)
	if err != nil {
		return nil, err
	}
	h := &x.harbour
	var errands []errand
	if from.ID.Compare(x.Self.ID()) < 0 {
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
			case e.awaits(ctx, x.Store, s):
				offers[i] |= offerComing
			default:
				offers[i] |= e.offer(s, offerAkin)
			}
		}
		if x.Store.Has(s.Hash) {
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
	h := &j.x.harbour
	e := &errand{scope: scope{todo, j.sel, j.want.Depth}, rivals: map[member.ID]scope{}}
	d := division{shares: map[link.Target][]prolly.Subtree{}, done: func() {
		h.locked(func() { h.errands = slices.DeleteFunc(h.errands, func(other *errand) bool { return other == e }) })
	}}
	h.locked(func() { h.errands = append(h.errands, e) })
	offers := j.askOffers(ctx, h.neighbours(but), todo)
	boats := h.neighbours(but)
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

// askOffers drops the boats that don't answer in time, and one whose late answers have come to as much in this fetch.
func (j *job) askOffers(outer context.Context, boats []link.Target, todo []prolly.Subtree) map[member.ID][]offer {
	ctx, cancel := context.WithTimeout(outer, j.x.harbour.offersLimit)
	defer cancel()
	req, all := j.question(todo), map[member.ID][]offer{}
	var wg sync.WaitGroup
	var mu sync.Mutex
	var last member.ID
	var alone time.Duration // for which only that one was awaited
	answered := time.Now()
	for _, boat := range boats {
		wg.Go(func() {
			offers, err := link.Call[question, []offer](ctx, j.x.Node, boat, offersMethod, req)
			if err == nil && len(offers) != len(todo) {
				err = errors.New("its offers are not for what was asked")
			}
			if err == nil {
				mu.Lock()
				defer mu.Unlock()
				all[boat.ID], last, alone, answered = offers, boat.ID, time.Since(answered), time.Now()
			} else if outer.Err() == nil {
				j.x.Log.Debug("passing over a neighbour", "peer", boat, "error", err)
				j.x.harbour.drop(boat.ID, 0)
			}
		})
	}
	if wg.Wait(); j.requests.waitedFor(last, alone) > j.x.harbour.offersLimit {
		j.x.harbour.drop(last, searchSoon)
	}
	return all
}

// waitedFor adds to the time that a fetch has waited for one neighbour alone, and returns the sum.
func (r *requests) waitedFor(id member.ID, d time.Duration) (sum time.Duration) {
	r.locked(func() {
		if r.waited == nil {
			r.waited = map[member.ID]time.Duration{}
		}
		r.waited[id] += d
		sum = r.waited[id]
	})
	return sum
}
