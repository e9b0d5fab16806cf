// Package exchange is how peers get chunks, runs and roots from each other:
// both ends of the requests that any member may make. docs/protocol.md describes them.
//
// A station asks a segment's custodians directly. A boat asks one station,
// which gathers for it: that costs a hop ashore, and saves the boat a handshake
// and a slow start for each custodian. parcel.go says how queries differ.
package exchange

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/memory"
	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/seal"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/net/partial"
	"tidewater/internal/store/chunk"
)

// A Library is the part of a peer's database that other peers may ask about.
type Library interface {
	HeldRuns([]history.Stretch) ([]history.Info, error)
	Known(ctx context.Context, prefix string) ([]history.Named, error)
}

// An Exchange is one peer's end. It implements core.Network.
type Exchange struct {
	Self    *member.Identity
	Rosters *member.RosterStore
	Node    *link.Node
	Store   *chunk.Store
	Seals   *seal.Keeper
	Health  *Health
	Harbour *Harbour
	Log     *slog.Logger
	// Partial has the starts of what has arrived only in part. It may be nil.
	Partial *partial.Store
	// Builders says who has the segments that may not have reached their custodians yet.
	Builders Builders
	Tops     Tops
	// CaughtUp is nil unless this peer works as a station.
	CaughtUp atomic.Pointer[func() bool]
	// Busy, which is nil likewise, reports whether large calls take all the station's cores.
	Busy atomic.Pointer[func() bool]
	// Pause is nil likewise. Large work for a boat calls it between steps, so that small calls and uploads go first.
	Pause atomic.Pointer[func(context.Context)]
	// Pacer is nil likewise. It returns a function that one walk of upkeep calls for each node, and that gives way to calls.
	Pacer atomic.Pointer[func(context.Context) (pause func())]

	// Private is set if no other boat is to learn what this one looks for. Even a request for a node tells where that lies.
	Private atomic.Bool

	awaitedWalks atomic.Int64              // see ServesAwaitedWalk
	arrivals     atomic.Int64              // of nodes and their parts, for all fetches
	salvaged     atomic.Pointer[time.Time] // when a search of the fleet last brought all that it was for

	callAnswers, upkeepAnswers memory.Share // see roomFor

	server    *server
	library   Library
	parcels   parcelCache
	packers   packers
	estimates shared[[]fetch.Extent]
	slowBoats slowBoats
	denials   denials

	locateLimit time.Duration                 // askAllTimeout, but for tests
	rtt         func(member.ID) time.Duration // Node.RTT, but for tests

	mu         sync.Mutex
	neighbours []link.Target // boats that have answered lately
	adrift     time.Time     // when a search for a station last outlasted dialTimeout

	unproved sync.Map // invite key → the station that last showed a roster which did not prove it
	silent   sync.Map // a neighbour's ID → how often it has been passed over since it last answered
}

// New returns an exchange that can ask, but answers nothing until Serve.
func New(self *member.Identity, rosters *member.RosterStore, node *link.Node, store *chunk.Store, log *slog.Logger) *Exchange {
	x := &Exchange{Self: self, Rosters: rosters, Node: node, Store: store, Health: newHealth(), Log: log, packers: newPackers(),
		Seals:       &seal.Keeper{Self: self, Rosters: rosters, Store: store},
		Harbour:     &Harbour{self: self.ID(), node: node, store: store},
		locateLimit: askAllTimeout, rtt: node.RTT, slowBoats: slowBoats{open: map[link.Target][]chunk.Hash{}}}
	x.server = &server{Exchange: x}
	x.callAnswers.Floor, x.upkeepAnswers.Floor = callsUnread, upkeepUnread
	return x
}

// Slack is how much longer than usual a station of this fleet waits for another. See [member.Slack].
func (x *Exchange) Slack() time.Duration { return member.Slack(len(x.Rosters.Roster().Stations())) }

func (x *Exchange) isStation() bool { return x.Self.Role() == member.Station }

func (x *Exchange) reader() fetch.Reader { return fetch.Reader{Store: x.Store, Remote: x} }

// Alone implements fetch.Remote: it is true of the only station of an atlas, while no boat is in touch.
func (x *Exchange) Alone() bool {
	roster := x.Rosters.Roster()
	return x.isStation() && !x.Rosters.Lacks(roster) && len(roster.Former()) == 0 && len(x.Node.Attending()) == 0 &&
		!slices.ContainsFunc(roster.Stations(), func(s member.Entry) bool { return s.ID != x.Self.ID() })
}

// others lists the other stations, retired ones too, as they may hold a last copy.
func (x *Exchange) others() (ids []member.ID) {
	roster := x.Rosters.Roster()
	for _, s := range slices.Concat(roster.Stations(), roster.Former()) {
		if s.ID != x.Self.ID() {
			ids = append(ids, s.ID)
		}
	}
	return ids
}

// Meet remembers a boat that may hold what no station in reach does.
func (x *Exchange) Meet(boat link.Target) {
	const most = 16
	x.mu.Lock()
	defer x.mu.Unlock()
	rest := slices.DeleteFunc(slices.Clone(x.neighbours), func(t link.Target) bool { return t.ID == boat.ID })
	x.neighbours = append([]link.Target{boat}, rest[:min(len(rest), most-1)]...)
}

// Neighbours lists the boats met lately, after listening on the LAN for more.
func (x *Exchange) Neighbours(ctx context.Context) []link.Target {
	fetch.Listen(ctx, func() {
		for _, t := range x.Node.Neighbours(ctx) {
			if _, station := x.Rosters.Roster().Station(t.ID); !station {
				x.Meet(t)
			}
		}
	})
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.neighbours
}

// askAll makes one call to each target at once, and passes f the answers one at a time, until it has
// had enough or limit has passed. It returns the targets that were connected, but had not answered by then.
func askAll[Req, Resp any](ctx context.Context, x *Exchange, to []link.Target, m link.Method, req Req, limit time.Duration, f func(link.Target, Resp) (enough bool)) (late []link.Target) {
	ctx, cancel := op.Limit(ctx, limit)
	defer cancel()
	var wg sync.WaitGroup
	var mu sync.Mutex
	enough, began := false, time.Now()
	for _, t := range to {
		wg.Go(func() {
			ctx, stop := x.whilePatient(ctx, t.ID)
			defer stop()
			resp, err := link.Call[Req, Resp](ctx, x.Node, t, m, req)
			mu.Lock()
			defer mu.Unlock()
			if err != nil && ctx.Err() != nil && x.Node.Connected(t.ID) {
				late = append(late, t)
			}
			silent := err != nil && !enough && (ctx.Err() != nil || time.Since(began) > retainerTimeout)
			if _, answered := errors.AsType[*link.RemoteError](err); err == nil || silent && !answered {
				x.Health.noteAsked(t.ID, silent)
			}
			if err != nil || enough {
				return
			}
			if enough = f(t, resp); enough {
				cancel()
			}
		})
	}
	wg.Wait()
	return late
}

// askAllTimeout bounds a question to many, some of whom are sure to be away.
const askAllTimeout = 5 * time.Second

// relayTimeout bounds what a station does with its boats to answer such a question.
// It must end well before the asker gives up, or one silent boat hides what the others said.
const relayTimeout = askAllTimeout / 2

func targets(ids []member.ID) []link.Target {
	to := make([]link.Target, len(ids))
	for i, id := range ids {
		to[i].ID = id
	}
	return to
}

// Retry calls attempt until it reports that it is done, or the operation's
// timeout runs out. attempt may call advanced to renew that timeout.
func Retry(ctx context.Context, what string, attempt func(ctx context.Context, advanced func()) (done bool, err error)) error {
	return RetryWatched(ctx, what, func(ctx context.Context, p *op.Watchdog) (bool, error) { return attempt(ctx, p.Advanced) })
}

// RetryWatched is Retry for an attempt that has more to tell its watchdog.
func RetryWatched(ctx context.Context, what string, attempt func(context.Context, *op.Watchdog) (done bool, err error)) error {
	waitCtx, watchdog := op.Wait(ctx)
	defer watchdog.End()
	var last error
	for pause := 50 * time.Millisecond; ; pause = min(2*pause, time.Second) {
		done, err := attempt(waitCtx, watchdog)
		if done {
			if err != nil {
				watchdog.GiveUp()
			}
			return err
		}
		if waitCtx.Err() == nil || last == nil {
			last = err
		}
		if op.Sleep(waitCtx, pause) == nil {
			continue
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if last == nil || last == op.ErrUnreachable {
			return op.Unreachable("could not %s in time", what)
		}
		return op.ReasonOf(last).For(op.Unreachable("could not %s in time: %v", what, last))
	}
}

// dialTimeout is how long a boat tries for a station before it also looks for boats.
const dialTimeout = 2 * time.Second

// For adriftMemory after such a search, a request waits only adriftTimeout for a station, which is enough
// to find one that is connected. Otherwise a read from another boat would wait for one at each level of each tree.
const (
	adriftMemory  = 10 * time.Second
	adriftTimeout = 50 * time.Millisecond
)

// neighboursIfAdrift returns the boats met lately, if a search for a station has just been in vain.
func (x *Exchange) neighboursIfAdrift() []link.Target {
	x.mu.Lock()
	defer x.mu.Unlock()
	if time.Since(x.adrift) > adriftMemory {
		return nil
	}
	return x.neighbours
}

func (x *Exchange) noteAdrift(since time.Time) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.adrift = since
}

// viaStation runs a boat's request on the nearest station. While there is none,
// or if that fails, it runs it on the boats nearby, unless this one is Private.
func (x *Exchange) viaStation(ctx context.Context, ask Asker) (bool, error) {
	type found struct {
		id  member.ID
		err error
	}
	nearest := make(chan found, 1)
	dialCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		id, err := x.Nearest(dialCtx)
		nearest <- found{id, err}
	}()
	askBoats := func(boats []link.Target) bool { return !x.Private.Load() && x.askNeighbours(ctx, boats, ask) }
	var station found
	soon, late := time.After(adriftTimeout), time.After(dialTimeout)
	for waiting := true; waiting; {
		select {
		case station = <-nearest:
			waiting = false
		case <-soon:
			if askBoats(x.neighboursIfAdrift()) {
				return true, nil
			}
		case <-late:
			if len(nearest) > 0 { // it was found while a boat was being asked
				continue
			}
			boats := x.Neighbours(ctx)
			if x.noteAdrift(time.Now()); askBoats(boats) {
				return true, nil
			}
		}
	}
	err := station.err
	if err == nil {
		x.noteAdrift(time.Time{})
		var done bool
		stop := x.waitBehindBacklog(ctx, station.id)
		done, err = ask(ctx, link.Target{ID: station.id}, true)
		if stop(); done {
			return true, err
		}
		if !fetch.IsAside(ctx) {
			x.Health.Failed(station.id)
		}
	}
	if IsRefusal(err) {
		return true, err
	} else if errors.Is(err, ErrSilent) && slices.ContainsFunc(x.others(), func(id member.ID) bool { return !x.Health.Down(id) }) {
		return false, err // another station is likelier to answer than a boat, for which it takes a second to listen
	}
	var asked []link.Target
	if station.err != nil {
		if asked = x.neighboursIfAdrift(); askBoats(asked) {
			return true, nil
		}
	}
	boats := slices.Clone(x.Neighbours(ctx))
	if station.err != nil && ctx.Err() == nil {
		x.noteAdrift(time.Now())
	}
	if askBoats(slices.DeleteFunc(boats, func(boat link.Target) bool { return slices.Contains(asked, boat) })) {
		return true, nil
	}
	return false, err
}

// ViaStation is viaStation for the requests of other packages.
func (x *Exchange) ViaStation(ctx context.Context, ask Asker) (bool, error) {
	return x.viaStation(ctx, ask)
}

// Nearest picks a station to talk to. If it can, it passes over those that have just failed, and
// the likely sequencer of a large fleet: every job of an epoch would wait for rows that are held there.
func (x *Exchange) Nearest(ctx context.Context) (member.ID, error) {
	line := x.Rosters.Roster().Succession()
	avoid := func(id member.ID) bool { return x.Health.Down(id) || len(line) > member.SmallFleet && id == line[0] }
	if slices.ContainsFunc(x.others(), avoid) {
		briefly, cancel := context.WithTimeout(ctx, dialTimeout)
		defer cancel()
		if id, err := x.Node.Nearest(briefly, avoid); err == nil {
			return id, nil
		}
	}
	return x.Node.Nearest(ctx, nil)
}
