package exchange

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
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

// Once a source has sent nothing for this long, the next is asked as well. The
// limit doubles with each pass, so that a fleet that is slow isn't asked ever more.
const (
	custodianStall = 1500 * time.Millisecond
	gatherStall    = 6 * time.Second
	maxStall       = time.Minute
	// A source that is benched as out of reach gets benchedHaste times less, and no more for what it sends.
	benchedHaste = 4
)

// likelyHolders is how many stations of a key's order are asked one by one: its
// custodians, and those who stood in for them. After that, everyone is asked at once.
func likelyHolders(roster *member.Roster) int { return roster.Copies() + 2 }

// A job is one Fetch.
type job struct {
	x        *Exchange
	want     fetch.Want
	sel      prolly.Selector
	got      func(chunk.Chunk)
	advanced func()
	stall    time.Duration
	plain    bool // parcels have gone wrong, or don't suit the link
	fine     bool // an earlier command got only a little of it before its link broke
	glancing bool // only the likely holders are asked, once
	nearest  bool // custodians are asked in the order of their round trips
	requests *requests
	unsought []link.Target // stations that are connected, but did not answer this pass's seek
	unheard  bool          // some boat or station that is connected may have more than it has sent in this pass
	searched bool          // this pass has asked everyone

	mu    sync.Mutex
	cause error // why a source last failed in this pass
	fatal error // a failure of this peer's own
}

// Fetch implements fetch.Remote.
func (x *Exchange) Fetch(ctx context.Context, w fetch.Want, got func(chunk.Chunk)) error {
	return x.fetch(ctx, w, got, nil)
}

// Glancing returns a station's reader for what may well be nowhere. It asks only
// the likely holders, and only once, so a miss costs no wait and no search of the fleet.
func (x *Exchange) Glancing() fetch.Reader {
	return fetch.Reader{Store: x.Store, Remote: glance{x, nil}}
}

type glance struct {
	*Exchange
	queue *Queue // may be nil
}

func (g glance) Fetch(ctx context.Context, w fetch.Want, got func(chunk.Chunk)) error {
	return g.fetch(ctx, w, got, &g)
}

func (x *Exchange) fetch(ctx context.Context, w fetch.Want, got func(chunk.Chunk), g *glance) error {
	j, err := x.newJob(w, got)
	if err != nil {
		return err
	}
	if j.glancing = g != nil; j.glancing && g.queue != nil {
		g.queue.lend(j)
	}
	if x.isStation() {
		j.stall = beforeBoats(ctx, j.stall)
	} else {
		defer x.startsOf(nil, brokeEarly, brokeLate)
	}
	todo, first := w.From, true
	var moved atomic.Bool // in this pass
	outer := ctx
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	j.requests.holdUp = newHoldUp(outer, abort)
	err = RetryWatched(ctx, "fetch the data", func(ctx context.Context, wait *op.Watchdog) (done bool, err error) {
		if first {
			j.advanced, first = func() { moved.Store(true); j.requests.holdUp.noteNode(); wait.Advanced() }, false
		} else if x.isStation() {
			todo = j.lessMadeHere(ctx, todo)
		}
		j.cause, j.unsought, j.unheard, j.searched = nil, nil, false, false
		bestEffort := fetch.BestEffort(ctx)
		j.plain = j.plain || bestEffort != nil // only a walk passes that on
		moved.Store(false)
		if todo = j.stillLacking(ctx, todo); len(todo) == 0 {
			return true, nil
		}
		if x.isStation() {
			todo = j.fromCustodians(ctx, todo)
		} else {
			done, err = x.viaStation(ctx, func(ctx context.Context, to link.Target, station bool) (bool, error) {
				if station {
					if todo = j.fromHarbour(ctx, to, todo); len(todo) > 0 {
						x.forfeitIfOutlasted(ctx, wait, j.cause, todo[0].Anchor)
					}
				} else {
					todo = j.from(ctx, to, todo, false)
				}
				return len(todo) == 0 || j.fatal != nil, j.cause
			})
		}
		j.stall = min(2*j.stall, maxStall)
		switch {
		case j.fatal != nil || len(todo) == 0:
			return true, j.fatal
		case bestEffort != nil && j.denied(moved.Load()) && ctx.Err() == nil:
			return true, bestEffort
		case err == nil, errors.Is(err, errStalled):
			err = j.lacks(ctx, todo[0])
		}
		if outlasted := j.outlasted(ctx, todo[0]); outlasted != nil && j.searched && !moved.Load() && !x.mayYetAnswer(ctx, j.requests.awaited()) {
			wait.Forfeit()
			return true, outlasted
		}
		if !x.isStation() && !done {
			fetch.SettleDoubts(ctx)
		}
		return done || j.glancing, err
	})
	if j.requests.queue == nil {
		j.requests.running.Wait()
	}
	if errors.Is(err, op.ErrUnreachable) && outer.Err() == nil {
		j.requests.holdUp.charge(outer)
		return cmp.Or(j.requests.gaveUp, err)
	}
	return err
}

// lessMadeHere leaves out what has come by other ways. A lost segment may be made again on this very station, and on no other.
func (j *job) lessMadeHere(ctx context.Context, todo []prolly.Subtree) []prolly.Subtree {
	if !slices.ContainsFunc(todo, func(s prolly.Subtree) bool { return j.x.Store.Has(s.Hash) }) {
		return todo
	}
	return j.missing(ctx, todo)
}

// denied reports whether everyone in reach has said in this pass that they have no more. A boat goes by its station's word.
func (j *job) denied(moved bool) (denied bool) {
	if !j.x.isStation() {
		j.requests.locked(func() { denied = isDenial(j.requests.gaveUp) })
		return denied
	}
	return !moved && !j.unheard && j.cause == nil && len(j.requests.awaited()) == 0
}

// lacks tells a chunk that every source denied having from one whose holder may be slow, failing or down.
func (j *job) lacks(ctx context.Context, s prolly.Subtree) error {
	what, awaited := "chunk "+s.Hash.Short(), append(j.requests.awaited(), j.unsought...)
	switch {
	case len(awaited) > 0:
		return notAnswered(what, awaited)
	case j.cause != nil:
		return op.Unreachable("no peer in reach has sent %s, and a source failed: %v", what, j.cause)
	case ctx.Err() != nil:
		return op.Unreachable("the search for %s has not ended; try again with a longer timeout", what)
	case j.searched && !j.unheard && !slices.ContainsFunc(j.x.Rosters.Roster().Stations(), j.x.isUnconnected):
		return ErrDeniedByAll.For(op.Unreachable("no peer in reach has %s, and every station has answered", what))
	}
	return j.x.noneHas(what, s.Anchor)
}

func (x *Exchange) isUnconnected(station member.Entry) bool { return !x.Node.Connected(station.ID) }

// ErrDeniedByAll matches the failure of a fetch for a chunk that no station has, nor any boat that attends one.
const ErrDeniedByAll op.Reason = "denied-by-all"

// ErrLate matches the failure of a fetch whose data may yet come: some source is connected, and has not said no.
var ErrLate = errors.New("has not answered yet")

// notAnswered is the error for something that may only be late.
func notAnswered(what string, sources []link.Target) error {
	who := sources[0].String()
	if len(sources) > 1 {
		who += fmt.Sprintf(" (and %d more)", len(sources)-1)
	}
	return op.Unreachable("peer %s may have %s, but %w; it may be busy, so try again with a longer timeout", who, what, ErrLate)
}

// noneHas is the error for something under a key that all who could be asked have denied having.
func (x *Exchange) noneHas(what string, key []byte) error {
	for _, id := range x.Rosters.Roster().Custodians(key) {
		if key != nil && x.isStation() && x.Health.Down(id) {
			return op.Unreachable("no peer in reach has %s, and its custodian %s is down", what, id)
		}
	}
	return op.Unreachable("no peer in reach has %s", what)
}

func (x *Exchange) newJob(w fetch.Want, got func(chunk.Chunk)) (*job, error) {
	j := &job{x: x, want: w, got: got, advanced: func() {}, stall: gatherStall, requests: newRequests()}
	if x.isStation() {
		j.stall = custodianStall
	} else {
		j.fine = len(x.startsOf(w.From, brokeEarly)) > 0
	}
	if got == nil {
		j.got = func(chunk.Chunk) {}
	}
	var err error
	j.sel, err = w.Select.Selector()
	return j, err
}

// fromCustodians makes one pass over everyone who may hold todo, and returns what is left.
func (j *job) fromCustodians(ctx context.Context, todo []prolly.Subtree) []prolly.Subtree {
	if j.want.Depth < fetch.Top {
		// Every station has the top tree; only below it do custodians differ.
		var tops, rest []prolly.Subtree
		for _, s := range todo {
			if s.Anchor == nil {
				tops = append(tops, s)
			} else {
				rest = append(rest, s)
			}
		}
		if len(tops) > 0 {
			top := &job{x: j.x, want: j.want, sel: j.sel, got: j.got, advanced: j.advanced, stall: j.stall, glancing: j.glancing, requests: j.requests}
			top.want.Depth = fetch.Top
			left := top.fromCustodians(ctx, tops)
			if len(left) > 0 {
				j.fatal, j.cause, j.unsought, j.unheard = top.fatal, top.cause, top.unsought, top.unheard
			}
			below, err := fetch.Missing(ctx, j.x.Store, tops, j.sel, j.want.Depth)
			if err != nil {
				if ctx.Err() == nil {
					j.fatal = err
				}
				return todo
			}
			// What has come must not be asked for again: it would count as progress in every pass.
			if todo = inKeyOrder(append(rest, below...)); len(left) > 0 {
				return todo
			}
		}
	}
	todo = j.stillLacking(ctx, j.inTurn(ctx, j.lessComingTops(ctx, todo), j.holders))
	// A search involves every station and boat, so a fleet that is merely busy must not start on thousands.
	early := j.stall == custodianStall || j.stall <= benchedHaste*custodianStall && j.x.Health.anyBenched()
	busy := early && errors.Is(j.cause, errStalled)
	if len(todo) == 0 || ctx.Err() != nil || j.glancing || busy {
		return todo
	}
	if todo, j.searched = j.fromBoats(ctx, todo, askAllTimeout), true; len(todo) > 0 {
		found := j.seek(ctx, todo)
		todo = j.stillLacking(ctx, j.inTurn(ctx, todo, func([]byte) []member.ID { return found }))
	}
	if len(todo) == 0 {
		j.x.salvaged.Store(new(time.Now()))
	}
	return todo
}

func inKeyOrder(subtrees []prolly.Subtree) []prolly.Subtree {
	slices.SortStableFunc(subtrees, func(a, b prolly.Subtree) int { return bytes.Compare(a.Span.Lo, b.Span.Lo) })
	return subtrees
}

// holders lists the stations likeliest to hold what lies under an anchor. Those that
// have failed lately come last if their links are alive, as they may only have been busy.
func (j *job) holders(anchor []byte) []member.ID {
	roster, self := j.x.Rosters.Roster(), j.x.Self.ID()
	var ids, builders []member.ID // those that are asked first, and after the custodians
	for _, hint := range j.want.Hint {
		ids = append(ids, hint)
	}
	if anchor == nil {
		ids, anchor = j.x.topHolders(ids), self[:]
	} else if !j.nearest || j.x.Builders.uncopied(anchor) {
		ids = append(ids, j.x.Builders.Of(anchor)...)
	} else {
		builders = j.x.Builders.Of(anchor)
	}
	hints := len(ids)
	for id := range roster.Order(anchor) {
		if ids = append(ids, id); len(ids) == hints+likelyHolders(roster) {
			break
		}
	}
	custodians := ids[hints:min(hints+roster.Copies(), len(ids))]
	if j.nearest {
		j.x.nearestFirst(custodians)
	}
	sequencerLast(roster, custodians)
	ids = slices.Insert(ids, hints+len(custodians), builders...)
	seen, node := map[member.ID]bool{self: true}, j.x.Node
	return j.x.Health.UpFirst(slices.DeleteFunc(ids, func(id member.ID) bool {
		skip := seen[id] || j.x.Health.Down(id) && (!node.Connected(id) || node.Silence(id) > custodianStall)
		seen[id] = true
		return skip
	}))
}

// sequencerLast moves a large fleet's usual sequencer to the end of some custodians. Every call waits for that one.
func sequencerLast(roster *member.Roster, custodians []member.ID) {
	if len(roster.Stations()) <= member.SmallFleet {
		return
	}
	sequencer := roster.Witnesses()[0]
	if i := slices.Index(custodians, sequencer); i >= 0 {
		copy(custodians[i:], custodians[i+1:])
		custodians[len(custodians)-1] = sequencer
	}
}

// topHolders adds to some hints the likely holders of top trees and logs. Nearly every station has those, and the
// witnesses have them first. But the busier these are, the more stations would turn to them, so they come last, and the sequencer after them.
func (x *Exchange) topHolders(hints []member.ID) []member.ID {
	roster, self := x.Rosters.Roster(), x.Self.ID()
	witnesses, first := roster.Witnesses(), min(len(hints), 1)
	var neighbours []member.ID
	if len(roster.Stations()) > member.SmallFleet {
		neighbours = roster.Custodians(self[:])
	}
	if sender := x.TopSender(); !sender.IsZero() { // nobody else has the newest nodes yet
		hints, first = append([]member.ID{sender}, hints...), first+1
	}
	slices.Reverse(witnesses)
	return slices.Concat(hints[:first], neighbours, hints[first:], witnesses)
}

// inTurn asks each subtree's first candidate, all at once; whatever one doesn't
// supply goes to the next without waiting for the others. It returns what is left.
func (j *job) inTurn(ctx context.Context, todo []prolly.Subtree, candidates func(anchor []byte) []member.ID) (left []prolly.Subtree) {
	var wg sync.WaitGroup
	var mu sync.Mutex
	known := map[string][]member.ID{}
	var ask func(todo []prolly.Subtree, turn int)
	ask = func(todo []prolly.Subtree, turn int) {
		mu.Lock()
		defer mu.Unlock()
		shares := map[member.ID][]prolly.Subtree{}
		for _, s := range todo {
			ids, ok := known[string(s.Anchor)]
			if !ok {
				ids = candidates(s.Anchor)
				known[string(s.Anchor)] = ids
			}
			if turn >= len(ids) || ctx.Err() != nil {
				left = append(left, s)
			} else {
				shares[ids[turn]] = append(shares[ids[turn]], s)
			}
		}
		for id, share := range shares {
			wg.Go(func() { ask(j.from(ctx, link.Target{ID: id}, share, false), turn+1) })
		}
	}
	ask(todo, 0)
	wg.Wait()
	return inKeyOrder(left)
}

// from asks one peer, and returns what it did not supply. Bare leaves go in a
// request of their own, where they cost only their hashes.
func (j *job) from(ctx context.Context, to link.Target, todo []prolly.Subtree, gather bool) []prolly.Subtree {
	var kinds [2][]prolly.Subtree
	for _, s := range todo {
		if s.Kind == prolly.Leaf || j.want.Depth == fetch.Single {
			kinds[0] = append(kinds[0], s)
		} else {
			kinds[1] = append(kinds[1], s)
		}
	}
	var wg sync.WaitGroup
	for i, depth := range []fetch.Depth{fetch.Single, j.want.Depth} {
		if len(kinds[i]) == 0 {
			continue
		}
		wg.Go(func() { kinds[i] = j.request(ctx, to, kinds[i], depth, gather) })
	}
	wg.Wait()
	return inKeyOrder(append(kinds[0], kinds[1]...))
}

// A storeError is a failure to keep what was received, which no other source would repair.
type storeError struct{ error }

func (j *job) failed(ctx context.Context, from link.Target, err error) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if local, ok := errors.AsType[storeError](err); ok {
		j.fatal = cmp.Or(j.fatal, local.error)
		return
	}
	if errors.Is(err, prolly.ErrMalformed) {
		// The source sent the very node that was asked for. It is the asker that described it wrongly.
		j.fatal = cmp.Or(j.fatal, err)
		return
	}
	if ctx.Err() != nil {
		return
	}
	j.cause = err
	_, ashore := j.x.Rosters.Roster().Station(from.ID)
	if _, answered := errors.AsType[*link.RemoteError](err); errors.Is(err, errStalled) && ashore && j.x.isStation() {
		j.x.Health.noteStall(from.ID)
	} else if !answered {
		j.x.Health.Failed(from.ID)
	}
	if !errors.Is(err, op.ErrUnreachable) {
		j.x.Log.Warn("passing over a source", "peer", from, "error", err)
	}
}

// fromBoats asks the boats that attend this station, and returns what is left.
// Those that promise and don't deliver go last next time, however fast they promise.
// It waits no longer than timeout to hear who holds anything.
func (j *job) fromBoats(ctx context.Context, todo []prolly.Subtree, timeout time.Duration) []prolly.Subtree {
	asking, cancel := j.whileLacking(ctx, todo)
	defer cancel()
	var holders []member.ID
	trusted := 0
	began := time.Now()
	sought := todo[:min(len(todo), maxSought)]
	boats := slices.DeleteFunc(j.x.Node.Attending(), func(id member.ID) bool { return j.x.hasDenied(id, sought) })
	late := askAll(asking, j.x, targets(boats), seekMethod, j.seekRequest(todo), timeout, func(boat link.Target, holds bool) bool {
		if holds {
			holders = append(holders, boat.ID)
		} else {
			j.x.noteDenied(boat.ID, sought)
		}
		if holds && !j.x.Health.Down(boat.ID) {
			trusted++
		}
		return trusted == member.MinCopies
	})
	holders = j.x.Health.UpFirst(holders)[:min(len(holders), member.MinCopies)]
	left := j.inTurn(ctx, todo, func([]byte) []member.ID { return holders })
	if slices.EqualFunc(left, todo, sameNode) {
		for _, id := range holders {
			j.x.Health.Failed(id)
		}
	}
	if len(left) > 0 && ctx.Err() != nil { // they were cut off
		late = append(late, targets(holders)...)
	}
	if j.unheard = j.unheard || len(late) > 0; len(left) > 0 && time.Since(began) >= slowBoat {
		for _, boat := range late {
			j.fromSlowBoat(boat, left)
		}
	}
	return left
}

var seekMethod = link.Method{Name: "seek", MaxConcurrent: 16, MaxBytes: maxWalkRequest}

// maxSought bounds a question that goes to everyone, as any member can cause one. Later passes ask for the rest.
const maxSought = 4096

func (j *job) seekRequest(todo []prolly.Subtree) walkRequest {
	return newWalkRequest(j.want.Select, todo[:min(len(todo), maxSought)], j.want.Depth)
}

// seekGrace is how long a seek waits for more holders once one has answered.
const seekGrace = 300 * time.Millisecond

// seek asks every other station who holds any of todo, or can get it from its boats.
func (j *job) seek(ctx context.Context, todo []prolly.Subtree) (holders []member.ID) {
	ctx, cancel := j.whileLacking(ctx, todo)
	defer cancel()
	unheard, began := j.x.others(), time.Now()
	j.unsought = askAll(ctx, j.x, targets(unheard), seekMethod, j.seekRequest(todo), max(askAllTimeout, j.stall), func(station link.Target, holds bool) bool {
		if unheard = slices.DeleteFunc(unheard, func(id member.ID) bool { return id == station.ID }); holds {
			holders = append(holders, station.ID)
			time.AfterFunc(seekGrace, cancel)
		}
		return false
	})
	j.unheard = j.unheard || slices.ContainsFunc(unheard, j.x.Node.Connected) || j.x.mayHideBoats(began)
	return holders
}

// serveSeek reports whether this peer holds any of what is asked for. A station
// first brings ashore what its boats have of it.
func (x *server) serveSeek(ctx context.Context, _ member.Member, req walkRequest) (bool, error) {
	w, err := req.want()
	if err != nil {
		return false, err
	}
	holdsAny := func() bool {
		return slices.ContainsFunc(w.From, func(s prolly.Subtree) bool { return x.Store.Has(s.Hash) })
	}
	if !x.isStation() || len(x.Node.Attending()) == 0 {
		return holdsAny(), nil
	}
	j, err := x.newJob(w, nil)
	if err != nil {
		return false, err
	}
	missing, err := fetch.Missing(ctx, x.Store, w.From, j.sel, w.Depth)
	if err == nil && len(missing) > 0 {
		// In time for the asker's next pass, if not for this one.
		defer j.requests.running.Wait()
		ctx, cancel := context.WithTimeout(ctx, relayTimeout)
		defer cancel()
		j.fromBoats(ctx, missing, relayTimeout/2) // a silent boat must leave time to fetch from the others
	}
	if j.unheard && !holdsAny() {
		return false, op.Unreachable("a boat that attends this station %w", ErrLate)
	}
	return holdsAny(), err
}
