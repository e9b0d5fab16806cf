package exchange

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// To follow a neighbour is to walk its store, except that it waits for a node which one of its errands may bring. It fetches
// nothing for the caller. Nodes go as they are stored: a LAN has more room than a boat has cores to code them for twenty.

var followMethod = link.Method{Name: "follow.boat", Least: member.Reader, MaxConcurrent: 8, MaxBytes: offersMethod.MaxBytes}

func (h *Harbour) serveFollow(ctx context.Context, s *link.Stream) error {
	var req question
	if err := s.Recv(&req); err != nil {
		return err
	}
	theirs, err := h.admitQuestion(s.Peer().ID, req)
	if err != nil {
		return err
	}
	_, err = traverse(theirs.from, theirs.sel, theirs.depth, func(sub prolly.Subtree) (chunk.Chunk, bool, error) {
		if err := h.awaitErrands(ctx, sub, s.Flush); err != nil {
			return chunk.Chunk{}, false, err
		}
		body, c, err := storedForm(h.store, sub)
		if err = lacking(err); err != nil {
			return c, false, err
		}
		return c, body != nil, sendFrame(s, body)
	})
	return err
}

// followPoll is how often a walk that waits looks again. Waking it for each node would send each in a packet of its own.
const followPoll = 10 * time.Millisecond

// awaitErrands returns once the store has a node, or no errand will bring it. It calls idle before it waits.
func (h *Harbour) awaitErrands(ctx context.Context, s prolly.Subtree, idle func() error) error {
	awaits := func(e errand) bool { return e.awaits(ctx, h.store, s) }
	for !h.store.Has(s.Hash) && slices.ContainsFunc(h.currentErrands(), awaits) {
		if err := cmp.Or(idle(), op.Sleep(ctx, followPoll)); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

// follow keeps what a neighbour sends of from, checked, and returns the rest. It tells busy of the time that it spends on that.
func (j *job) follow(ctx context.Context, boat link.Target, from []prolly.Subtree, busy func(time.Duration)) (left []prolly.Subtree, err error) {
	s, err := j.x.Node.Open(ctx, boat, followMethod)
	if err != nil {
		return from, err
	}
	defer s.Close()
	if err := errors.Join(s.Queue(j.question(from)), s.CloseSend()); err != nil {
		return from, err
	}
	k, came := j.newKeeper(), time.Now()
	receive := bodyReceiver(func() ([]byte, error) {
		busy(time.Since(came))
		defer func() { came = time.Now() }()
		return readFrame(s)
	})
	left, err = traverse(from, j.sel, j.want.Depth, func(sub prolly.Subtree) (chunk.Chunk, bool, error) {
		frame, c, held, err := receive(sub.Hash)
		if !held || err != nil {
			return c, false, err
		}
		j.advanced()
		return c, true, k.keep(frame, c)
	})
	return left, err
}

// takeFrom is follow that deals with its failure.
func (j *job) takeFrom(ctx context.Context, boat link.Target, from []prolly.Subtree, busy func(time.Duration)) []prolly.Subtree {
	left, err := j.follow(ctx, boat, from, busy)
	switch {
	case errors.As(err, new(storeError)), errors.Is(err, prolly.ErrMalformed):
		j.failed(ctx, boat, err)
	case err == nil, ctx.Err() != nil:
	case errors.Is(err, op.ErrUnreachable):
		j.x.Harbour.drop(boat.ID, 0)
	default:
		j.x.Log.Warn("passing over a neighbour", "peer", boat, "error", err)
		j.x.Harbour.drop(boat.ID, shunTime)
	}
	return left
}
