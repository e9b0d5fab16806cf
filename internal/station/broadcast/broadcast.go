// Package broadcast spreads the top tree and log of each new root to all stations.
//
// Every station keeps the top tree and the log, and an epoch may rewrite all of
// the first: megabytes, which the sequencer can't send to hundreds. It sends them
// to the witnesses, with the vote. Every other station follows a witness or
// another follower, and passes on what comes as it comes. If the lowest nodes of the
// top tree are many, they follow the vote, and nobody waits for them (top.go).
//
// A broadcast only saves time. What a station misses it fetches, from the station that it follows if
// that has it. So even a root whose frames went astray goes down the tree, and not from the sequencer to everyone.
package broadcast

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/model/seal"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/custody"
	"tidewater/internal/station/peers"
	"tidewater/internal/station/task"
	"tidewater/internal/store/chunk"
)

var method = link.Method{Name: "feed", MaxBytes: 1 << 10, Idle: link.Forever, Standing: true}

const (
	// followersEach makes the tree of followers three deep at 290 stations.
	followersEach = 8
	// bulletinBytes is the unit in which frames are passed on.
	bulletinBytes = 128 << 10
	// A follower that is maxBulletins behind is dropped.
	maxBulletins = 256
	// longestSpread bounds the wait for a root whose frames were missed, while those of later roots keep coming.
	longestSpread = 15 * time.Second
)

// A bulletin is some new nodes of top trees and logs, or a root that the sender holds whole.
type bulletin struct {
	Frames []chunk.Frame `cbor:"1,keyasint,omitempty"`
	Root   *history.Root `cbor:"2,keyasint,omitempty"`
	Seal   seal.Seal     `cbor:"3,keyasint,omitzero"`
	Copies *CopyNews     `cbor:"4,keyasint,omitempty"` // comes with the first frames of its root
}

// CopyNews is what custodians must know to copy a root's new segments. See epoch.Vote.
type CopyNews struct {
	Built []exchange.Built
	Bases []history.Root
	Top   *LateTop `cbor:",omitempty"`
}

// Bytes returns about how long the news is, which may be nil.
func (c *CopyNews) Bytes() (n int) {
	if c != nil {
		for _, b := range c.Built {
			n += len(b.Station) + len(b.Anchors)
		}
	}
	return n
}

// A Host is the rest of the station.
type Host interface {
	// Head returns the newest settled root that the station knows.
	Head() history.Root
	// Sequencer returns the sequencer that it follows.
	Sequencer() member.ID
	// Hear takes in another station's heads.
	Hear(ctx context.Context, heads []history.Root, from member.ID) error
	// Learn takes in a root that has just been settled, durably.
	Learn(ctx context.Context, root history.Root, from member.ID) error
}

// A Relay is one station's place in the broadcast. It is safe for concurrent use.
type Relay struct {
	host     Host
	x        *exchange.Exchange
	ancestry history.Ancestry
	self     member.ID
	custody  *custody.Custodian

	arrived task.Bell // of frames, from upstream or with a vote, and of new heads

	mu        sync.Mutex
	followers map[chan bulletin]bool
	upstream  member.ID // zero while this station follows nobody
	early     []chunk.Frame
}

// New returns a relay that follows nobody. A running station also calls Serve, and runs Loop.
func New(x *exchange.Exchange, ancestry history.Ancestry, cu *custody.Custodian, host Host) *Relay {
	return &Relay{host: host, x: x, ancestry: ancestry, self: x.Self.ID(), custody: cu}
}

// Serve lets other stations follow this one, until the node closes.
func (r *Relay) Serve() {
	r.x.Node.Handle(method, r.serve)
	r.x.Node.Handle(topMethod, r.serveTop)
}

// pass gives a bulletin to every follower, and waits for none.
func (r *Relay) pass(b bulletin) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for follower := range r.followers {
		select {
		case follower <- b:
		default:
			close(follower)
			delete(r.followers, follower)
		}
	}
}

func (r *Relay) passFrames(frames []chunk.Frame, copies *CopyNews) {
	for _, piece := range piecesOf(frames) {
		r.pass(bulletin{Frames: piece, Copies: copies})
		copies = nil
	}
	if copies != nil {
		r.pass(bulletin{Copies: copies})
	}
}

func piecesOf(frames []chunk.Frame) (pieces [][]chunk.Frame) {
	first, size := 0, 0
	for i, frame := range frames {
		if size += len(frame.Body); size >= bulletinBytes || i == len(frames)-1 {
			pieces = append(pieces, frames[first:i+1])
			first, size = i+1, 0
		}
	}
	return pieces
}

func (r *Relay) follow() (bulletins chan bulletin, leave func()) {
	bulletins = make(chan bulletin, maxBulletins)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.followers == nil {
		r.followers = map[chan bulletin]bool{}
	}
	r.followers[bulletins] = true
	return bulletins, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.followers, bulletins)
	}
}

// Following reports whether the broadcast reaches this station through another.
func (r *Relay) Following() bool { return !r.Upstream().IsZero() }

// Upstream returns the station that this one follows, or zero.
func (r *Relay) Upstream() member.ID {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.upstream
}

func (r *Relay) setUpstream(id member.ID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.upstream = id
}

// putFrames stores what the sequencer wrote for a root. Learning the root fetches whatever this leaves out.
func (r *Relay) putFrames(frames []chunk.Frame, copies *CopyNews) {
	if copies != nil {
		r.x.Builders.Note(copies.Built)
		r.custody.CopyToo(copies.Bases)
		if top := copies.Top; top != nil && top.From != r.self {
			r.x.Tops.Expect(top.Root, top.From)
		}
	}
	for _, f := range frames {
		if _, lacksBase := errors.AsType[*chunk.MissingError](r.x.Store.PutFrame(f)); lacksBase {
			r.keepEarly(f)
		}
	}
	r.arrived.Ring()
}

// TakeRoot learns the root of a vote. A station that follows nobody starts its broadcast.
func (r *Relay) TakeRoot(ctx context.Context, sequencer member.ID, root history.Root, sealed seal.Seal, frames []chunk.Frame, copies *CopyNews) error {
	if !r.Following() && len(frames) > 0 {
		r.passFrames(frames, copies)
	}
	r.putFrames(frames, copies)
	r.x.Seals.Take(sealed)
	return r.host.Learn(ctx, root, sequencer)
}

// Learned takes a root that has become a head. One that follows nobody announces it, whether or not it came with a vote.
func (r *Relay) Learned(root history.Root) {
	if r.arrived.Ring(); !r.Following() {
		r.passRoot(root)
	}
}

func (r *Relay) passRoot(root history.Root) {
	r.mu.Lock()
	followed := len(r.followers) > 0
	if r.mu.Unlock(); followed { // most stations are not, and needn't read the seal
		r.pass(r.bulletinOf(root))
	}
}

func (r *Relay) bulletinOf(root history.Root) bulletin {
	return bulletin{Root: &root, Seal: r.x.Seals.Of(root.Hash)}
}

// AwaitFrames waits for a root that is on its way, or for a later one. A root's own chunk comes last.
func (r *Relay) AwaitFrames(ctx context.Context, root history.Root, silence time.Duration) {
	r.await(ctx, silence, r.x.Slack(), func() bool {
		return r.x.Store.Has(root.Hash) || r.ancestry.Summaries.Prove(r.host.Head().Hash, root.Hash)
	})
}

// await waits until done, or until no frames have come for a while. If hundreds
// of stations gave up on a broadcast that is merely slow, they would swamp the sequencer.
func (r *Relay) await(ctx context.Context, silence, slack time.Duration, done func() bool) {
	ctx, cancel := context.WithTimeout(ctx, longestSpread+2*slack)
	defer cancel()
	for arrived := r.arrived.Listen(); !done(); arrived = r.arrived.Listen() {
		select {
		case <-arrived:
		case <-time.After(silence + slack):
			return
		case <-ctx.Done():
			return
		}
	}
}

// source returns whom this station should follow: its nearest ancestor that is
// up, in a tree laid over the order of succession. A witness follows nobody.
// That ancestor always comes earlier in the order, so followers form no circle.
func (r *Relay) source() (_ member.ID, ok bool) {
	line, witnesses := peers.Succession(r.x), len(r.x.Rosters.Roster().Witnesses())
	at := slices.Index(line, r.self)
	for at >= witnesses && witnesses > 1 {
		// The first in line has enough to do as the sequencer.
		if at = 1 + (at-witnesses)/followersEach; !r.x.Health.Ailing(line[at]) {
			return line[at], true
		}
	}
	sequencer := r.host.Sequencer()
	return sequencer, sequencer != r.self && !slices.Contains(r.x.Rosters.Roster().Witnesses(), r.self)
}

func (r *Relay) serve(ctx context.Context, stream *link.Stream) error {
	bulletins, leave := r.follow()
	defer leave()
	for b, ok := r.bulletinOf(r.host.Head()), true; ok; {
		if err := stream.Send(b); err != nil {
			return err
		}
		select {
		case b, ok = <-bulletins:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return op.Unreachable("the follower has fallen behind")
}

// Loop follows whichever station is the right one, until ctx ends.
func (r *Relay) Loop(ctx context.Context) {
	for {
		if source, ok := r.source(); ok {
			peers.NoteFailure(ctx, r.x, source, r.followOne(ctx, source))
		}
		if op.Sleep(ctx, r.x.Node.OnBeat(peers.HeartbeatInterval/4)) != nil {
			return
		}
	}
}

// followOne follows one station for as long as it is the right one.
func (r *Relay) followOne(loop context.Context, source member.ID) error {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := r.x.Health.UntilBenched(loop, source)
	defer cancel()
	running.Go(func() {
		defer cancel()
		for right := source; right == source && op.Sleep(ctx, r.x.Node.OnBeat(peers.HeartbeatInterval)) == nil; {
			if id, ok := r.source(); ok {
				right = id
			} else {
				return
			}
		}
	})
	// A station that is slower than the epochs learns only the latest root.
	latest := make(chan history.Root, 1)
	defer close(latest)
	running.Go(func() {
		for root := range latest {
			if r.host.Hear(loop, []history.Root{root}, source) == nil {
				r.passRoot(root)
			}
		}
	})
	err := r.read(ctx, source, latest)
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func (r *Relay) read(ctx context.Context, source member.ID, latest chan history.Root) error {
	stream, err := r.x.Node.Open(ctx, link.Target{ID: source}, method)
	if err != nil {
		return err
	}
	defer stream.Close()
	if err := stream.CloseSend(); err != nil {
		return err
	}
	defer r.setUpstream(member.ID{})
	for {
		var b bulletin
		if err := stream.Recv(&b); err != nil {
			return err
		}
		r.setUpstream(source)
		r.passFrames(b.Frames, b.Copies)
		r.putFrames(b.Frames, b.Copies)
		if b.Root != nil {
			r.x.Seals.Take(b.Seal)
			select {
			case <-latest:
			default:
			}
			latest <- *b.Root
		}
	}
}
