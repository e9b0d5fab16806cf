package exchange

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/recipe"
	"tidewater/internal/model/history"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// A boat orders recipes from its station. Each is written by a custodian of the
// segment, which has the old leaves and the new, so only the pages cross the shore.
var (
	recipesMethod = link.Method{Name: "recipes", Least: member.Reader, MaxConcurrent: 8}
	pagesMethod   = link.Method{Name: "recipes.pages", Bulk: true}
)

const (
	// recipeWriters is how many of one order's recipes a station writes at once.
	recipeWriters = 4
	// oldRootTimeout is short, as the old root may have been collected, and a boat can do without.
	oldRootTimeout = 3 * time.Second
	holderStall    = 2 * oldRootTimeout
)

// A numberedPage belongs to the recipe of one of an order's segments.
type numberedPage struct {
	_           struct{} `cbor:",toarray"`
	Segment     uint64
	First, Last bool // Last is for stations: a boat knows by the hash
	Page        recipe.Page
}

func receiveOrder(s *link.Stream) (order recipe.Order, err error) {
	if err := s.Recv(&order); err != nil {
		return order, err
	}
	return order, checkOrder(order)
}

func checkOrder(order recipe.Order) error {
	if !order.Known.WellFormed() || len(order.Known.Bases) > 1 {
		return op.BadInput("an order for recipes must build on one settled root")
	}
	if slices.ContainsFunc(order.Segments, func(seg recipe.Segment) bool { return !disjoint(seg.Old) }) {
		return op.BadInput("the old segments of a recipe overlap")
	}
	return nil
}

// numbersOf numbers all of an order's segments.
func numbersOf(order recipe.Order) []uint64 {
	all := make([]uint64, len(order.Segments))
	for i := range all {
		all[i] = uint64(i)
	}
	return all
}

// part returns the order for some of its segments.
func part(order recipe.Order, numbers []uint64) recipe.Order {
	all := order.Segments
	order.Segments = nil
	for _, i := range numbers {
		order.Segments = append(order.Segments, all[i])
	}
	return order
}

// serveRecipes answers a boat with the recipes that can be had. It says nothing of the others.
func (x *server) serveRecipes(ctx context.Context, s *link.Stream) error {
	order, err := receiveOrder(s)
	if err != nil {
		return err
	}
	if !x.isStation() {
		return op.BadInput("only stations have recipes")
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	out := newBatchSender(ctx, s, nil, false)
	r := &relay{x: x.Exchange, order: order, done: make([]bool, len(order.Segments))}
	r.send = func(page numberedPage) {
		for _, piece := range page.pieces() {
			if err := out.send(piece); err != nil {
				cancel(err)
			}
		}
	}
	r.ask(ctx, numbersOf(order), 0)
	return out.close()
}

// A relay passes the custodians' pages on to a boat.
type relay struct {
	x     *Exchange
	order recipe.Order

	mu   sync.Mutex
	send func(numberedPage)
	done []bool
}

// ask has each segment's recipe written by the custodian whose turn it is, and
// by the next if that one can't be reached.
func (r *relay) ask(ctx context.Context, numbers []uint64, turn int) {
	shares := map[member.ID][]uint64{}
	for _, i := range numbers {
		if writers := r.writers(r.order.Segments[i].New.Anchor); turn < len(writers) && ctx.Err() == nil {
			shares[writers[turn]] = append(shares[writers[turn]], i)
		}
	}
	var wg sync.WaitGroup
	for id, share := range shares {
		wg.Go(func() {
			err := r.x.pagesFrom(ctx, id, part(r.order, share), func(page numberedPage) error {
				if page.Segment >= uint64(len(share)) {
					return errors.New("it sent a recipe that was not asked for")
				}
				r.mu.Lock()
				defer r.mu.Unlock()
				page.Segment = share[page.Segment]
				r.send(page)
				r.done[page.Segment] = page.Last
				return context.Cause(ctx)
			})
			if err == nil || ctx.Err() != nil {
				return
			}
			r.x.Log.Warn("no recipes from a custodian", "peer", id, "error", err)
			if _, answered := errors.AsType[*link.RemoteError](err); !answered && id != r.x.Self.ID() {
				r.ask(ctx, slices.DeleteFunc(share, func(i uint64) bool { return r.done[i] }), turn+1)
			}
		})
	}
	wg.Wait()
}

// writers lists who is asked for a segment's recipe: its builder if it is new, or else this station, if that is a custodian.
func (r *relay) writers(anchor []byte) []member.ID {
	ranked, self := r.x.Rosters.Roster().Rank(anchor), r.x.Self.ID()
	custodians := ranked[:min(len(ranked), r.x.Rosters.Roster().Copies())]
	sequencerLast(r.x.Rosters.Roster(), custodians)
	if r.x.Builders.uncopied(anchor) {
		custodians = r.x.Builders.Before(anchor, custodians)
	} else if slices.Contains(custodians, self) {
		return []member.ID{self}
	}
	return r.x.Health.UpFirst(custodians)
}

// pagesFrom has a station write an order's recipes. got may be called concurrently.
func (x *Exchange) pagesFrom(ctx context.Context, station member.ID, order recipe.Order, got func(numberedPage) error) error {
	if station == x.Self.ID() {
		return x.writeRecipes(ctx, order, got)
	}
	ctx, stop := x.Health.UntilBenched(ctx, station)
	defer stop()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	s, err := x.Node.Open(ctx, link.Target{ID: station}, pagesMethod)
	if err != nil {
		return err
	}
	defer s.Close()
	if err := errors.Join(s.Queue(order), s.CloseSend()); err != nil {
		return err
	}
	for {
		var frame chunk.Frame
		stalled := time.AfterFunc(holderStall, func() { cancel(errStalled) })
		err := s.Recv(&frame)
		if stalled.Stop(); err == io.EOF {
			return nil
		} else if err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
		var page numberedPage
		c, err := chunk.Unpack(frame)
		if err == nil {
			err = history.UnmarshalReceived(c.Data, &page)
		}
		if err == nil {
			err = got(page)
		}
		if err != nil {
			return err
		}
	}
}

func (x *server) servePages(ctx context.Context, s *link.Stream) error {
	order, err := receiveOrder(s)
	if err != nil {
		return err
	}
	var mu sync.Mutex
	return x.writeRecipes(ctx, order, func(page numberedPage) error {
		frame := chunk.Pack(chunk.New(history.Marshal(page)), chunk.Chunk{})
		mu.Lock()
		defer mu.Unlock()
		return s.Send(frame)
	})
}

// writeRecipes stops at the first segment that fails, as the rest are likely to fail as slowly.
// Nothing of a collected root is waited or searched for: the boat may have the only copy, and a walk costs it less.
func (x *Exchange) writeRecipes(ctx context.Context, order recipe.Order, emit func(numberedPage) error) error {
	g, ctx := errgroup.WithContext(op.WithTimeout(ctx, oldRootTimeout))
	g.SetLimit(recipeWriters)
	reader := x.reader()
	base, _, _ := history.Names{Store: x.Store}.Get(order.Known.Bases[0])
	if base.Collected {
		reader = x.Glancing()
	}
	for i, seg := range order.Segments {
		if base.Collected && slices.ContainsFunc(seg.Old, x.lacksOwn) {
			continue
		}
		g.Go(func() error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			first := true
			return recipe.Write(ctx, reader, order, seg, func(p recipe.Page, last bool) error {
				defer func() { first = false }()
				if !last {
					defer x.pause(ctx)
				}
				return emit(numberedPage{Segment: uint64(i), First: first, Last: last, Page: p})
			})
		})
	}
	return g.Wait()
}

// lacksOwn reports whether this station is a custodian of a segment that it doesn't hold.
func (x *Exchange) lacksOwn(segment prolly.Subtree) bool {
	return !x.Store.Has(segment.Hash) && x.Rosters.Roster().Keeps(x.Self.ID(), member.HashKey(segment.Anchor))
}
