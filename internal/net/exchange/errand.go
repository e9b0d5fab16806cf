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
	offerWanted offer = 1 << iota // it has not decided who brings it
	offerComing                   // it is bringing some of it
	offerHeld                     // it has the first node
)

// A scope is the nodes that a walk would bring.
type scope struct {
	from  []prolly.Subtree // disjoint
	sel   prolly.Selector
	depth fetch.Depth
}

// has reports whether s is one of them. Below a root it can't tell one version of a node from another.
func (r scope) has(s prolly.Subtree) bool {
	i := sort.Search(len(r.from), func(i int) bool { return bytes.Compare(r.from[i].Span.Lo, s.Span.Lo) > 0 }) - 1
	if i < 0 || !r.depth.Reaches(s) || r.sel != nil && !r.sel.Overlaps(s.Span.Lo, s.Span.Hi) {
		return false
	}
	above, isRoot := r.from[i], s.Level == 0 && s.Kind != prolly.Leaf
	within := len(above.Span.Hi) == 0 || len(s.Span.Hi) > 0 && bytes.Compare(s.Span.Hi, above.Span.Hi) <= 0
	return above.Hash == s.Hash || within && !isRoot
}

// An errand is what this boat may bring from the shore or, once it has decided, is bringing. The harbour's mu guards it.
type errand struct {
	scope
	decided bool
	rivals  map[member.ID]scope // lower ids that have asked meanwhile
}

// offerTo returns what this boat's errands offer to a neighbour, and has them give way if that one goes first.
func (h *harbour) offerTo(id member.ID, theirs scope, goesFirst bool) []offer {
	h.mu.Lock()
	defer h.mu.Unlock()
	offers := make([]offer, len(theirs.from))
	for _, e := range h.errands {
		o := offerComing
		if !e.decided && goesFirst {
			if slices.ContainsFunc(theirs.from, e.has) || slices.ContainsFunc(e.from, theirs.has) {
				e.rivals[id] = theirs
			}
			continue
		} else if !e.decided {
			o = offerWanted
		}
		for i, s := range theirs.from {
			if e.has(s) {
				offers[i] |= o
			}
		}
	}
	return offers
}

// expects reports whether an errand may yet bring s.
func (h *harbour) expects(s prolly.Subtree) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.ContainsFunc(h.errands, func(e *errand) bool { return e.has(s) })
}

func (h *harbour) changeErrands(f func()) {
	h.mu.Lock()
	f()
	h.mu.Unlock()
	h.arrived.ring()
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

func (x *Exchange) serveOffers(_ context.Context, from member.Member, req question) ([]offer, error) {
	theirs, err := x.admitQuestion(from.ID, req)
	if err != nil {
		return nil, err
	}
	// In this order, an errand that ends meanwhile has left its nodes in the store.
	offers := x.harbour.offerTo(from.ID, theirs, from.ID.Compare(x.Self.ID()) < 0)
	for i, s := range req.From {
		if x.Store.Has(s.Hash) {
			offers[i] |= offerHeld
		}
	}
	return offers, nil
}

// A division says who is to supply each of some subtrees.
type division struct {
	shares map[link.Target][]prolly.Subtree
	own    []prolly.Subtree // for this boat to bring from the shore
	done   func()           // ends that errand
}

// divide agrees with all neighbours but some on who brings todo.
func (j *job) divide(ctx context.Context, todo []prolly.Subtree, but []member.ID) division {
	h := &j.x.harbour
	e := &errand{scope: scope{todo, j.sel, j.want.Depth}, rivals: map[member.ID]scope{}}
	d := division{shares: map[link.Target][]prolly.Subtree{}, done: func() {
		h.changeErrands(func() { h.errands = slices.DeleteFunc(h.errands, func(other *errand) bool { return other == e }) })
	}}
	h.changeErrands(func() { h.errands = append(h.errands, e) })
	offers := j.askOffers(ctx, h.neighbours(but), todo)
	boats := h.neighbours(but)
	h.changeErrands(func() {
		for i, s := range todo {
			var best offer
			var source link.Target
			for _, boat := range boats {
				var o offer
				if said := offers[boat.ID]; said != nil {
					o = said[i]
				}
				if e.rivals[boat.ID].has(s) {
					o |= offerWanted
				}
				if o > best {
					best, source = o, boat
				}
			}
			if best == 0 {
				d.own = append(d.own, s)
			} else {
				d.shares[source] = append(d.shares[source], s)
			}
		}
		e.from, e.decided = slices.Clone(d.own), true
	})
	return d
}

// askOffers drops the boats that don't answer in time.
func (j *job) askOffers(outer context.Context, boats []link.Target, todo []prolly.Subtree) map[member.ID][]offer {
	ctx, cancel := context.WithTimeout(outer, j.x.harbour.offersLimit)
	defer cancel()
	req, all := j.question(todo), map[member.ID][]offer{}
	var wg sync.WaitGroup
	var mu sync.Mutex
	for _, boat := range boats {
		wg.Go(func() {
			offers, err := link.Call[question, []offer](ctx, j.x.Node, boat, offersMethod, req)
			if err == nil && len(offers) != len(todo) {
				err = errors.New("its offers are not for what was asked")
			}
			if err == nil {
				mu.Lock()
				defer mu.Unlock()
				all[boat.ID] = offers
			} else if outer.Err() == nil {
				j.x.Log.Debug("passing over a neighbour", "peer", boat, "error", err)
				j.x.harbour.drop(boat.ID, 0)
			}
		})
	}
	wg.Wait()
	return all
}
