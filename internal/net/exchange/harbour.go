package exchange

import (
	"context"
	"maps"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// Boats that serve on one network share what they fetch. Each brings from the shore only what it wants itself, and
// only what no neighbour has or is bringing.
//
//	harbour.go  who the neighbours are
//	errand.go   how they agree on who brings what
//	follow.go   how one takes nodes from another, as they arrive there
//	divide.go   a fetch that uses those, and leaves a neighbour that is too slow
//	pace.go     what is too slow

const (
	// mostNeighbours bounds the questions that one fetch asks.
	mostNeighbours = 64
	// A boat searches when its networks change, and every searchInterval. A neighbour that has failed is looked for sooner.
	networkWatch, searchInterval, searchSoon = 2 * time.Second, 5 * time.Minute, 10 * time.Second
	// shunTime is how long a neighbour that has lied, or lost a race with the shore, is not asked.
	shunTime = time.Minute
)

// A Harbour is what a boat knows of the others that share, and answers them. It shares nothing until Share.
type Harbour struct {
	self  member.ID
	node  *link.Node
	store *chunk.Store

	shoreRate atomic.Int64 // bytes of nodes a second, in the last large fetch from a station
	// offersTimeout and mostBehind, but for tests
	offersLimit, behindLimit time.Duration

	mu      sync.Mutex
	port    int
	boats   map[member.ID]string    // their addresses
	shunned map[member.ID]time.Time // until when
	slow    map[member.ID]time.Time // likewise; they are asked only whether they are ahead
	lost    bool                    // one has been dropped since the last search
	errands []*errand
	fetched []prolly.Selector // oldest first
}

// Share has a boat that serves at a port answer its neighbours, and use those that it meets.
func (h *Harbour) Share(port int) {
	h.mu.Lock()
	h.port, h.boats, h.shunned = port, map[member.ID]string{}, map[member.ID]time.Time{}
	h.slow = map[member.ID]time.Time{}
	h.offersLimit, h.behindLimit = offersTimeout, mostBehind
	h.mu.Unlock()
	link.HandleCall(h.node, offersMethod, h.serveOffers)
	h.node.Handle(followMethod, h.serveFollow)
}

// Watch looks for neighbours until ctx ends, so that no fetch has to.
func (h *Harbour) Watch(ctx context.Context) {
	var networks string
	for searched := time.Now(); ; {
		if now := link.Networks(); now != networks || h.searchIsDue(searched) {
			networks, searched = now, time.Now()
			h.Greet(ctx, h.node.Neighbours(ctx)...)
		}
		if op.Sleep(ctx, networkWatch) != nil {
			return
		}
	}
}

func (h *Harbour) searchIsDue(last time.Time) (due bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if due = time.Since(last) > searchInterval || h.lost && time.Since(last) > searchSoon; due {
		h.lost = false
	}
	return due
}

// Greet makes neighbours of those boats that share and are on this one's networks. They then know of this one too.
func (h *Harbour) Greet(ctx context.Context, boats ...link.Target) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	var wg sync.WaitGroup
	for _, boat := range boats {
		wg.Go(func() {
			_, err := link.Call[question, []offer](ctx, h.node, boat, offersMethod, question{Port: h.ownPort()})
			if err == nil && h.node.LocalIP(boat.ID) != nil {
				h.meet(boat)
			}
		})
	}
	wg.Wait()
}

func (h *Harbour) ownPort() uint16 {
	h.mu.Lock()
	defer h.mu.Unlock()
	return uint16(h.port)
}

var errNotLocal = op.Unreachable("this boat shares only over its local network, and not while its bytes are limited")

// admitNeighbour meets a caller that serves at a port, or refuses one whose answer might cross a metered link.
func (h *Harbour) admitNeighbour(id member.ID, port uint16) error {
	ip := h.node.LocalIP(id)
	if ip == nil {
		return errNotLocal
	}
	h.meet(link.Target{ID: id, Addr: net.JoinHostPort(ip.String(), strconv.Itoa(int(port)))})
	return nil
}

func (h *Harbour) meet(boat link.Target) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if time.Now().Before(h.shunned[boat.ID]) {
		h.lost = true
	} else if delete(h.shunned, boat.ID); len(h.boats) < mostNeighbours || h.boats[boat.ID] != "" {
		h.boats[boat.ID] = boat.Addr
	}
}

// drop forgets a neighbour until it is met again, and that for some time at least.
func (h *Harbour) drop(id member.ID, atLeast time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.boats, id)
	if h.lost = true; atLeast > 0 {
		h.shunned[id] = time.Now().Add(atLeast)
	}
}

func (h *Harbour) noteSlow(ids []member.ID) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, id := range ids {
		h.slow[id] = time.Now().Add(shunTime)
	}
}

// sources is neighbours, less those that have lately lost a race.
func (h *Harbour) sources(but []member.ID) []link.Target {
	boats := h.neighbours(but)
	h.mu.Lock()
	defer h.mu.Unlock()
	maps.DeleteFunc(h.slow, func(_ member.ID, until time.Time) bool { return time.Now().After(until) })
	return slices.DeleteFunc(boats, func(boat link.Target) bool { return !h.slow[boat.ID].IsZero() })
}

// neighbours lists all but some, by their ids.
func (h *Harbour) neighbours(but []member.ID) (boats []link.Target) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for id, addr := range h.boats {
		if !slices.Contains(but, id) {
			boats = append(boats, link.Target{ID: id, Addr: addr})
		}
	}
	slices.SortFunc(boats, func(a, b link.Target) int { return a.ID.Compare(b.ID) })
	return boats
}

// Sharers is how many neighbours this boat shares with.
func (h *Harbour) Sharers() int { return len(h.neighbours(nil)) }
