package station

import (
	"context"
	"slices"
	"sync"
	"time"

	"tidewater/internal/chunk"
	"tidewater/internal/exchange"
	"tidewater/internal/history"
	"tidewater/internal/link"
	"tidewater/internal/member"
	"tidewater/internal/op"
	"tidewater/internal/station/task"
)

// Every station keeps the top tree and the log, and an epoch may rewrite all of
// the first: megabytes, which the sequencer can't send to hundreds. It sends them
// to the witnesses, with the vote. Every other station follows a feed from a
// witness or from another follower, and passes on what comes as it comes.
//
// A feed only saves time. What a station misses it hears of by a ping, and fetches.
var feedMethod = link.Method{Name: "feed", MaxBytes: 1 << 10, Idle: link.Forever}

const (
	// followersEach makes the tree of feeds three deep at 290 stations.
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
	Frames   []chunk.Frame    `cbor:"1,keyasint,omitempty"`
	Root     *history.Root    `cbor:"2,keyasint,omitempty"`
	Pedigree history.Pedigree `cbor:"3,keyasint,omitzero"`
	Copies   *copyNews        `cbor:"4,keyasint,omitempty"` // comes before the frames of its root
}

// copyNews is what custodians must know to copy a root's new segments. See epoch.Vote.
type copyNews struct {
	Built []exchange.Built
	Bases []history.Root
}

type feed struct {
	arrived task.Bell // of frames, by the feed or with a vote

	mu        sync.Mutex
	followers map[chan bulletin]bool
	feeder    member.ID // zero while this station follows nobody
}

// pass gives a bulletin to every follower, and waits for none.
func (f *feed) pass(b bulletin) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for follower := range f.followers {
		select {
		case follower <- b:
		default:
			close(follower)
			delete(f.followers, follower)
		}
	}
}

func (f *feed) passFrames(frames []chunk.Frame, copies *copyNews) {
	if copies != nil {
		f.pass(bulletin{Copies: copies})
	}
	first, size := 0, 0
	for i, frame := range frames {
		if size += len(frame.Body); size >= bulletinBytes || i == len(frames)-1 {
			f.pass(bulletin{Frames: frames[first : i+1]})
			first, size = i+1, 0
		}
	}
}

func (f *feed) follow() (bulletins chan bulletin, leave func()) {
	bulletins = make(chan bulletin, maxBulletins)
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.followers == nil {
		f.followers = map[chan bulletin]bool{}
	}
	f.followers[bulletins] = true
	return bulletins, func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		delete(f.followers, bulletins)
	}
}

func (f *feed) source() member.ID {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.feeder
}

func (f *feed) setSource(id member.ID) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.feeder = id
}

// putFrames stores what the sequencer wrote for a root. Learning the root fetches whatever this leaves out.
func (s *Station) putFrames(frames []chunk.Frame, copies *copyNews) {
	if copies != nil {
		s.x.Builders.Note(copies.Built)
		s.custody.CopyToo(copies.Bases)
	}
	for _, f := range frames {
		_ = s.store.PutFrame(f)
	}
	s.feed.arrived.Ring()
}

// takeRoot learns the root of a vote. A station that follows nobody starts it down the feeds.
func (s *Station) takeRoot(ctx context.Context, sequencer member.ID, req voteRequest) error {
	feeds := s.feed.source().IsZero() && len(req.Frames) > 0
	if feeds {
		s.feed.passFrames(req.Frames, req.Copies)
	}
	s.putFrames(req.Frames, req.Copies)
	s.kin.Pedigrees.Add(req.Root.Hash, req.Pedigree)
	err := s.learn(ctx, req.Root, sequencer)
	if feeds && err == nil {
		s.feed.pass(s.bulletinOf(req.Root))
	}
	return err
}

func (s *Station) bulletinOf(root history.Root) bulletin {
	return bulletin{Root: &root, Pedigree: s.kin.Pedigrees.Of(root.Hash)}
}

// awaitFrames waits for a root that is on its way. Its own chunk comes last.
func (s *Station) awaitFrames(ctx context.Context, root history.Root, silence time.Duration) {
	s.feed.await(ctx, silence, func() bool { return s.store.Has(root.Hash) })
}

// await waits until done, or until no frames have come for a while. If hundreds
// of stations gave up on a feed that is merely slow, they would swamp the sequencer.
func (f *feed) await(ctx context.Context, silence time.Duration, done func() bool) {
	ctx, cancel := context.WithTimeout(ctx, longestSpread)
	defer cancel()
	for arrived := f.arrived.Listen(); !done(); arrived = f.arrived.Listen() {
		select {
		case <-arrived:
		case <-time.After(silence):
			return
		case <-ctx.Done():
			return
		}
	}
}

// feeder returns whom this station should follow: its nearest ancestor that is
// up, in a tree laid over the order of succession. A witness follows nobody.
// A feeder always comes earlier in that order, so feeds form no circle.
func (s *Station) feeder() (_ member.ID, ok bool) {
	line, witnesses := s.succession(), len(s.roster().Witnesses())
	at := slices.Index(line, s.self)
	for at >= witnesses && witnesses > 1 {
		// The first in line has enough to do as the sequencer.
		if at = 1 + (at-witnesses)/followersEach; !s.x.Health.Down(line[at]) {
			return line[at], true
		}
	}
	sequencer := s.Sequencer()
	return sequencer, sequencer != s.self && !s.isWitness()
}

func (s *Station) serveFeed(ctx context.Context, stream *link.Stream) error {
	bulletins, leave := s.feed.follow()
	defer leave()
	for b, ok := s.bulletinOf(s.Head()), true; ok; {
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

func (s *Station) feedLoop(ctx context.Context) {
	for {
		if feeder, ok := s.feeder(); ok {
			s.noteFailure(ctx, feeder, s.followFeed(ctx, feeder))
		}
		if op.Sleep(ctx, pulseInterval/4) != nil {
			return
		}
	}
}

// followFeed follows one station for as long as it is the right one.
func (s *Station) followFeed(ctx context.Context, feeder member.ID) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tasks.Go(func() {
		defer cancel()
		for right := feeder; right == feeder && op.Sleep(ctx, pulseInterval) == nil; {
			if id, ok := s.feeder(); ok {
				right = id
			} else {
				return
			}
		}
	})
	// A station that is slower than the epochs learns only the latest root.
	latest := make(chan history.Root, 1)
	defer close(latest)
	tasks.Go(func() {
		for root := range latest {
			if s.hear(s.ctx, []history.Root{root}, feeder) == nil {
				s.feed.pass(s.bulletinOf(root))
			}
		}
	})
	err := s.readFeed(ctx, feeder, latest)
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func (s *Station) readFeed(ctx context.Context, feeder member.ID, latest chan history.Root) error {
	stream, err := s.x.Node.Open(ctx, link.Target{ID: feeder}, feedMethod)
	if err != nil {
		return err
	}
	defer stream.Close()
	if err := stream.CloseSend(); err != nil {
		return err
	}
	defer s.feed.setSource(member.ID{})
	for {
		var b bulletin
		if err := stream.Recv(&b); err != nil {
			return err
		}
		s.feed.setSource(feeder)
		s.feed.passFrames(b.Frames, b.Copies)
		s.putFrames(b.Frames, b.Copies)
		if b.Root != nil {
			s.kin.Pedigrees.Add(b.Root.Hash, b.Pedigree)
			select {
			case <-latest:
			default:
			}
			latest <- *b.Root
		}
	}
}
