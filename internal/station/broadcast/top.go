package broadcast

import (
	"context"
	"io"
	"slices"
	"sync"

	"tidewater/internal/base/op"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/task"
	"tidewater/internal/store/chunk"
)

// The top nodes that follow a vote go down a tree of their own. Nobody waits for them, so it is deeper than that of the
// feeds, and no station sends them more than three times. Each is told which others it is to reach, and divides those up.

var topMethod = link.Method{Name: "top", Bulk: true, MaxConcurrent: 4, MaxBytes: 128 << 20}

const (
	branches = 3
	// maxEarly bounds the frames that wait for their bases.
	maxEarly = 4096
)

// A LateTop says that the lowest top nodes of a root follow its vote, and from which sequencer.
type LateTop struct {
	Root chunk.Hash
	From member.ID
}

// A topHeader begins a stream of those nodes. Lists of frames follow it.
type topHeader struct {
	Root   chunk.Hash
	PassTo []member.ID
}

// A spool is the frames of such a stream, as far as they have come.
type spool struct {
	root  chunk.Hash
	grown task.Bell

	mu     sync.Mutex
	pieces [][]chunk.Frame
	whole  bool
}

func (s *spool) add(whole bool, pieces ...[]chunk.Frame) {
	defer s.grown.Ring()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pieces, s.whole = append(s.pieces, pieces...), whole
}

// each passes f every piece, as it comes.
func (s *spool) each(ctx context.Context, f func([]chunk.Frame) error) error {
	for next := 0; ; {
		grown := s.grown.Listen()
		s.mu.Lock()
		pieces, whole := s.pieces, s.whole
		s.mu.Unlock()
		for ; next < len(pieces); next++ {
			if err := f(pieces[next]); err != nil {
				return err
			}
		}
		if whole {
			return nil
		}
		select {
		case <-grown:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// SendTop sends a root's late top nodes to all stations, the witnesses first.
func (r *Relay) SendTop(ctx context.Context, root chunk.Hash, frames []chunk.Frame) {
	r.passOn(ctx, &spool{root: root, pieces: piecesOf(frames), whole: true}, r.x.Rosters.Roster().Succession())
}

// passOn deals some stations out into branches, and sends a spool to the first of each that takes it. One that misses it fetches its nodes.
func (r *Relay) passOn(ctx context.Context, s *spool, to []member.ID) {
	to = slices.DeleteFunc(slices.Clone(to), func(id member.ID) bool { return id == r.self || r.x.Health.Down(id) })
	var dealt [branches][]member.ID
	for i, id := range r.x.Health.UpFirst(to) {
		dealt[i%branches] = append(dealt[i%branches], id)
	}
	var sending sync.WaitGroup
	for _, branch := range dealt {
		sending.Go(func() {
			for len(branch) > 0 && ctx.Err() == nil && r.sendTop(ctx, s, branch[0], branch[1:]) != nil {
				branch = branch[1:]
			}
		})
	}
	sending.Wait()
}

func (r *Relay) sendTop(ctx context.Context, s *spool, to member.ID, passTo []member.ID) error {
	stream, err := r.x.Node.Open(ctx, link.Target{ID: to}, topMethod)
	if err != nil {
		return err
	}
	defer stream.Close()
	if err := stream.Send(topHeader{s.root, passTo}); err != nil {
		return err
	}
	if err := s.each(ctx, func(frames []chunk.Frame) error { return stream.Send(frames) }); err != nil {
		return err
	}
	if err := stream.CloseSend(); err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, stream) // which ends once the whole branch has been served
	return err
}

// serveTop says nothing of a stream that breaks off, as a station higher up then sends the nodes by another way.
func (r *Relay) serveTop(ctx context.Context, stream *link.Stream) error {
	var header topHeader
	if err := stream.Recv(&header); err != nil {
		return err
	} else if len(header.PassTo) > 2*len(r.x.Rosters.Roster().Stations()) {
		return op.BadInput("top nodes are to be passed on to more stations than there are")
	}
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s := &spool{root: header.Root}
	running.Go(func() { r.passOn(ctx, s, header.PassTo) })
	for {
		var frames []chunk.Frame
		if err := stream.Recv(&frames); err == io.EOF {
			break
		} else if err != nil {
			return err
		}
		s.add(false, frames)
		r.putFrames(frames, nil)
		r.x.Tops.Arrived()
	}
	s.add(true)
	r.putFrames(r.takeEarly(), nil)
	r.x.Tops.End(header.Root)
	running.Wait()
	return nil
}

// keepEarly keeps a delta of a later root, whose base may be among the nodes that are on their way.
func (r *Relay) keepEarly(f chunk.Frame) {
	if r.x.TopSender().IsZero() {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.early) < maxEarly && len(f.Body) < bulletinBytes/32 {
		r.early = append(r.early, f)
	}
}

func (r *Relay) takeEarly() (frames []chunk.Frame) {
	r.mu.Lock()
	defer r.mu.Unlock()
	frames, r.early = r.early, nil
	return frames
}
