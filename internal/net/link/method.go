package link

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/memory"
	"tidewater/internal/base/op"
	"tidewater/internal/net/member"
)

// Forever is the Idle of a method whose streams may wait without end.
const Forever = time.Duration(math.MaxInt64)

// maxQueued bounds one caller's requests that wait for one method.
const maxQueued = 1024

// A Method is a kind of request, with its limits. Both ends use the same value.
type Method struct {
	Name string
	// Least is the least role that may call it. Zero means stations only.
	Least member.Role
	// Bulk streams between stations have a TCP connection of their own.
	Bulk bool
	// Standing streams last for hours, so they never borrow that connection. See borrow.
	Standing bool
	// MaxConcurrent is how many run at once for one caller; more wait their turn. Zero means 64.
	MaxConcurrent int
	// MaxBytes bounds all that the caller sends on one stream. Zero means 16 MiB.
	MaxBytes int64
	// Idle is how long a handler may wait for its caller, to read or to write,
	// with nothing moving either way. Zero means two minutes.
	Idle time.Duration

	// Parked streams wait for what may never come, so their connection is checked only now and then.
	Parked bool

	silent bool // it is parked, and its connection is not checked at all
	shared bool // it has no MaxConcurrent of its own, so boats and readers share the most of it; see crowd.go
}

func (m Method) withDefaults() Method {
	m.Least = cmp.Or(m.Least, member.Station)
	m.shared, m.MaxConcurrent = m.MaxConcurrent == 0, cmp.Or(m.MaxConcurrent, 64)
	m.MaxBytes = cmp.Or(m.MaxBytes, 16<<20)
	m.Idle = cmp.Or(m.Idle, 2*time.Minute)
	return m
}

type handler struct {
	Method
	run func(ctx context.Context, s *Stream) error

	calls, failures, running, nanos atomic.Int64
	family                          *family
}

// Handle serves a method, in place of any earlier handler. ctx ends when the
// caller goes away or the node closes. The stream ends when h returns.
func (n *Node) Handle(m Method, h func(ctx context.Context, s *Stream) error) {
	n.handlers.Store(m.Name, &handler{Method: m.withDefaults(), run: h, family: n.familyOf(m)})
}

// HandleCall serves a method of one request and one response.
func HandleCall[Req, Resp any](n *Node, m Method, h func(ctx context.Context, from member.Member, req Req) (Resp, error)) {
	n.Handle(m, func(ctx context.Context, s *Stream) error {
		var req Req
		if err := s.Recv(&req); err == io.EOF {
			return op.BadInput("%s was called without a request", m.Name)
		} else if err != nil {
			return err
		}
		resp, err := h(ctx, s.Peer(), req)
		if err != nil {
			return err
		}
		return s.Queue(resp)
	})
}

// Call sends one request to a method served by HandleCall, and returns its response.
func Call[Req, Resp any](ctx context.Context, n *Node, to Target, m Method, req Req) (Resp, error) {
	var resp, none Resp
	s, err := n.Open(ctx, to, m)
	if err != nil {
		return none, err
	}
	defer s.Close()
	if err = s.Queue(req); err == nil {
		err = s.CloseSend()
	}
	if err != nil && !errors.Is(err, ErrEnded) {
		return none, err
	}
	if n.self.Role() != member.Station && s.peer.Role == member.Station {
		s.Watch(time.Second, func() { op.Arriving(ctx, m.Name, s.Arrived()) })
	}
	if err := s.Recv(&resp); err == io.EOF {
		return none, fmt.Errorf("peer %s ended %s without a response", s.peer.ID, m.Name)
	} else if err != nil {
		return none, err
	}
	// Reading to the end, which came with the response, spares a reset.
	if _, err := s.ReadByte(); err != nil && err != io.EOF {
		return none, err
	}
	return resp, nil
}

// admission counts the requests between this node and each member, by method.
type admission struct {
	mu    sync.Mutex
	gates map[gateKey]*gate
	spare chan struct{} // an element for each request that runs beyond its caller's own places
	crowd *memory.Share
}

type gateKey struct {
	peer     member.ID
	method   string
	outgoing bool
}

type gate struct {
	users int // running or waiting
	slots chan struct{}
	own   ownPlaces
}

// join counts a request until leave is called, and says how many were ahead of it.
func (a *admission) join(key gateKey, limit int) (g *gate, ahead int, leave func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.gates == nil {
		a.gates, a.spare = make(map[gateKey]*gate), make(chan struct{}, sparePlaces)
		a.crowd = &memory.Share{Floor: crowdFloor}
	}
	if g = a.gates[key]; g == nil {
		g = &gate{slots: make(chan struct{}, limit), own: ownPlaces{taken: make(chan struct{}, fairPlaces), free: make(chan struct{}, 1)}}
		a.gates[key] = g
	}
	g.users++
	return g, g.users - 1, func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		if g.users--; g.users == 0 {
			delete(a.gates, key)
		}
	}
}

// run calls f in the caller's turn.
func (a *admission) run(ctx context.Context, from member.Member, m Method, f func() error) error {
	g, ahead, leave := a.join(gateKey{peer: from.ID, method: m.Name}, m.MaxConcurrent)
	defer leave()
	if ahead-m.MaxConcurrent >= maxQueued {
		return op.Unreachable("too many %s requests are waiting; try again later", m.Name)
	}
	if !offer(ctx, g.slots, struct{}{}) {
		return context.Cause(ctx)
	}
	defer func() { <-g.slots }()
	if m.shared && from.Role != member.Station {
		giveBack, err := g.own.take(ctx, a.spare, a.crowd)
		if err != nil {
			return err
		}
		defer giveBack()
	}
	return f()
}
