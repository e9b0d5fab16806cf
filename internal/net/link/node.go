// Package link carries authenticated streams between the members of an atlas:
// HTTP/2 over mutual TLS 1.3, with BBR where the system has it.
//
// A caller opens a Stream to a Method of another Node, and both ends may then
// send. The package dials, notices dead peers, and enforces membership, roles
// and limits; it knows nothing of what is sent. Failures to reach a peer match
// op.ErrUnreachable. A request that went into a connection which turns out to
// have been dead is sent again on a new one, so handlers must be idempotent.
package link

import (
	"context"
	"crypto/tls"
	"log"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/version"
	"tidewater/internal/net/member"
)

// Target says whom to call. With only an ID, the address comes from the roster
// or an alias, or the member's own connection is used if it attends this node.
// With only an Addr, any member of the atlas may answer.
type Target struct {
	ID   member.ID
	Addr string
}

func (t Target) String() string {
	switch {
	case t.ID.IsZero():
		return t.Addr
	case t.Addr == "":
		return t.ID.String()
	}
	return t.ID.String() + " at " + t.Addr
}

// A Node is one member's end of all its links. It is safe for concurrent use.
type Node struct {
	ownLANs []lan // nil, but for tests

	self    *member.Identity
	rosters *member.RosterStore
	log     *slog.Logger
	ctx     context.Context // ends when the node closes
	stop    context.CancelCauseFunc
	tasks   sync.WaitGroup // what Close waits for; added to only by enter

	version     version.Info
	certificate func() (tls.Certificate, error)
	codec       codec
	tuner       tuner
	traffic     traffic
	meter       meter
	conditions  conditions
	tickets     tickets
	onSuccessor atomic.Pointer[func(Target)]
	tethers     tetherMemory
	racing      atomic.Int64 // flights
	slowDials   slowDials
	buffers     sync.Pool // for every frameWriter
	transport   *http.Transport
	// Stations are trusted with more of this node's memory than other callers.
	forStations, forOthers *server

	admission      admission
	allowances     allowances
	backlogs       backlogs
	transit        transit
	moving         movingConns
	born           time.Time
	farAnswer      atomic.Pointer[time.Time] // when a distant station's machine last took a connection, or sent a part of a slow handshake
	shoreGreetings atomic.Int64              // handshakes with stations that are under way
	refused        atomic.Bool               // by the last station that answered
	gate           atomic.Pointer[Gate]
	proof          atomic.Pointer[string]
	onRefusal      atomic.Pointer[func(member.Member, []byte)]
	revocation     atomic.Pointer[[]byte] // of this member
	onRevocation   atomic.Pointer[func([]byte)]
	handlers       sync.Map   // method name to *handler
	families       sync.Map   // the first word of a method name → *family
	callers        sync.Map   // member.ID → *requests
	gateways       sync.Map   // member.ID → string
	looping        sync.Mutex // held while connecting to itself

	mu       sync.Mutex
	conns    map[member.ID][]*conn // every live connection, oldest first
	routes   map[route]*conn       // those on which this node opens streams
	flights  map[flightKey]*flight
	aliases  map[member.ID][]string // newest last
	versions map[member.ID]version.Info
	inUse    member.ID      // what Nearest last returned
	greeting []*meteredConn // accepted but not yet authenticated, oldest first
}

type traffic struct {
	sent, received atomic.Int64
	requests       sync.Map // method name → *atomic.Int64
}

// New returns a node that can call others at once. log may be nil.
func New(id *member.Identity, rosters *member.RosterStore, log *slog.Logger) *Node {
	if log == nil {
		log = slog.New(slog.DiscardHandler)
	}
	n := &Node{
		self: id, rosters: rosters, log: log, born: time.Now(),
		version:    version.Current(),
		codec:      newCodec(),
		tuner:      tuner{log: log},
		buffers:    sync.Pool{New: func() any { return new([]byte) }},
		transport:  newTransport(),
		allowances: allowances{held: make(map[member.ID]uint64)},
		backlogs:   backlogs{of: make(map[member.ID]int), conns: make(map[*backlog]bool)},
		conns:      make(map[member.ID][]*conn),
		routes:     make(map[route]*conn),
		flights:    make(map[flightKey]*flight),
		aliases:    make(map[member.ID][]string),
		versions:   make(map[member.ID]version.Info),
	}
	n.conditions.shows = append(encodeVersion(n.version), id.Credential()...)
	n.certificate = sync.OnceValues(func() (tls.Certificate, error) { return newCertificate(id.TLSKey(), id.Credential(), n.version) })
	n.ctx, n.stop = context.WithCancelCause(context.Background())
	n.forStations, n.forOthers = n.newServer(stationConnWindow), n.newServer(otherConnWindow)
	n.Handle(attendMethod(), n.handleAttend)
	n.Handle(silentAttendMethod(), n.handleAttend)
	n.spawn(n.followRoster)
	return n
}

// Close stops serving, cuts every stream, and waits for handlers to return.
func (n *Node) Close() error {
	n.mu.Lock()
	n.stop(ErrClosed)
	n.mu.Unlock()
	for _, c := range n.allConns() {
		c.fail(ErrClosed)
	}
	n.tasks.Wait()
	n.conditions.close()
	return nil
}

// enter adds a task for Close to wait for, unless the node is closed.
func (n *Node) enter() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.ctx.Err() != nil {
		return false
	}
	n.tasks.Add(1)
	return true
}

// spawn runs f as a task, and reports whether it did.
func (n *Node) spawn(f func()) bool {
	if !n.enter() {
		return false
	}
	go func() {
		defer n.tasks.Done()
		f()
	}()
	return true
}

// Go runs f in the background, unless the node is closed. Close ends f's context, and waits for it.
func (n *Node) Go(f func(context.Context)) { n.spawn(func() { f(n.ctx) }) }

// followRoster closes the connections of members as they are revoked.
func (n *Node) followRoster() {
	for {
		changed := n.rosters.Changed()
		for _, c := range n.allConns() {
			if c.peer.ID == n.self.ID() {
				continue
			}
			if err := n.admit(c.peer); err != nil {
				c.fail(err)
			}
		}
		select {
		case <-changed:
		case <-n.ctx.Done():
			return
		}
	}
}

// OnRefusal has f told of each member that the roster shuts out. f must not wait. Whoever showed the credential may lack its key.
func (n *Node) OnRefusal(f func(m member.Member, credential []byte)) { n.onRefusal.Store(&f) }

// admit says why the roster shuts p out, or nil.
func (n *Node) admit(p peer) error {
	refusal := n.rosters.Roster().Admit(p.Member)
	if f := n.onRefusal.Load(); refusal != nil && f != nil {
		(*f)(p.Member, p.credential)
	}
	return refusal
}

// Refused reports whether this member is known to be revoked, or the last station that answered has shut it out.
func (n *Node) Refused() bool { return n.Revoked() || n.refused.Load() }

// debugLog is for libraries, whose complaints are mostly about other peers.
func (n *Node) debugLog() *log.Logger { return slog.NewLogLogger(n.log.Handler(), slog.LevelDebug) }

// Traffic counts the bytes written to and read from sockets. Carried adds what they cost on the link.
func (n *Node) Traffic() (sent, received int64) {
	return n.traffic.sent.Load(), n.traffic.received.Load()
}

// Requests counts the streams that this node has opened: of some methods, or of all if none is named.
func (n *Node) Requests(methods ...string) (total int64) {
	for name, opened := range n.traffic.requests.Range {
		if len(methods) == 0 || slices.Contains(methods, name.(string)) {
			total += opened.(*atomic.Int64).Load()
		}
	}
	return total
}

// Connected reports whether a stream to id could start without dialling.
func (n *Node) Connected(id member.ID) bool {
	return id == n.self.ID() || n.pooled(Target{ID: id}, false) != nil || n.ReadyForBulk(id)
}

// Silence is how long the connection to id has owed an answer. It is 0 if there is none.
func (n *Node) Silence(id member.ID) time.Duration {
	if c := n.forSmall(id); c != nil {
		return c.watch.waited()
	}
	return 0
}

// Probe asks for a sign of life on the connection to id, if there is one.
func (n *Node) Probe(id member.ID) {
	if c := n.forSmall(id); c != nil {
		c.watch.probe()
	}
}

// Press makes sure that the answer which id owes is also owed to a ping. A request alone may take a live peer long.
func (n *Node) Press(id member.ID) {
	if c := n.forSmall(id); c != nil {
		c.watch.press()
	}
}

// ReceivedFrom is how many bytes have come on the connection to id.
func (n *Node) ReceivedFrom(id member.ID) int64 {
	if c := n.forSmall(id); c != nil {
		return c.line.received.Load()
	}
	return 0
}

// HeardSince reports whether anything has come on the connection to id since then.
func (n *Node) HeardSince(id member.ID, then time.Time) bool {
	c := n.forSmall(id)
	return c != nil && c.line.quiet() < time.Since(then)
}

// ShoreHeardSince reports whether a station has sent anything since then, or its machine has answered from
// so far away that a handshake takes a while. One nearby that only takes connections is stopped.
func (n *Node) ShoreHeardSince(then time.Time) bool {
	if at := n.farAnswer.Load(); at != nil && at.After(then) {
		return true
	}
	return slices.ContainsFunc(n.rosters.Roster().Stations(), func(s member.Entry) bool { return n.HeardSince(s.ID, then) })
}

// IsGreetingShore reports whether something has taken a connection to a station, and the handshake is under way. If that
// is silent, it is a station which is stopped, or the proxy of a slow link, and only time tells which.
func (n *Node) IsGreetingShore() bool { return n.shoreGreetings.Load() > 0 }

// RTT is the least round trip measured while making the live connections to
// or from id, or 0 if there are none.
func (n *Node) RTT(id member.ID) time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	var least time.Duration
	for _, c := range n.conns[id] {
		if rtt := c.roundTrip(); rtt > 0 && (least == 0 || rtt < least) {
			least = rtt
		}
	}
	return least
}
