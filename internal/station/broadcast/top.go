package broadcast

import (
	"context"
	"io"
	"math"
	"sync"

	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

var topMethod = link.Method{Name: "top", Bulk: true, MaxBytes: math.MaxInt64}

// A LateTop says that the lowest top nodes of a root follow its vote, and from which sequencer.
type LateTop struct {
	Root chunk.Hash
	From member.ID
}

// SendTop sends those nodes to the witnesses, and to this station's own followers. It calls pause between two pieces.
func (r *Relay) SendTop(ctx context.Context, root chunk.Hash, frames []chunk.Frame, pause func(context.Context)) {
	bulletins := bulletinsOf(frames)
	var sending sync.WaitGroup
	defer sending.Wait()
	for _, id := range r.x.Rosters.Roster().Witnesses() {
		if id != r.self {
			sending.Go(func() { _ = r.sendTop(ctx, id, root, bulletins, pause) }) // a witness fetches what it misses
		}
	}
	if !r.Following() {
		for _, b := range append(bulletins[:len(bulletins):len(bulletins)], bulletin{Ended: root}) {
			b.Late = true
			r.pass(b)
		}
	}
}

func (r *Relay) sendTop(ctx context.Context, to member.ID, root chunk.Hash, bulletins []bulletin, pause func(context.Context)) error {
	stream, err := r.x.Node.Open(ctx, link.Target{ID: to}, topMethod)
	if err != nil {
		return err
	}
	defer stream.Close()
	if err := stream.Queue(root); err != nil {
		return err
	}
	for _, b := range bulletins {
		if err := stream.Send(b.Frames); err != nil {
			return err
		}
		pause(ctx)
	}
	if err := stream.CloseSend(); err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, stream) // closing it sooner would drop what the witness has yet to read
	return err
}

func (r *Relay) serveTop(_ context.Context, stream *link.Stream) error {
	var root chunk.Hash
	if err := stream.Recv(&root); err != nil {
		return err
	}
	defer r.takeLate(bulletin{Late: true, Ended: root})
	for {
		b := bulletin{Late: true}
		if err := stream.Recv(&b.Frames); err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		r.takeLate(b)
	}
}

func (r *Relay) takeLate(b bulletin) {
	r.pass(b)
	r.putFrames(b.Frames, nil)
	if r.x.Tops.Arrived(); !b.Ended.IsZero() {
		r.x.Tops.End(b.Ended)
	}
}
