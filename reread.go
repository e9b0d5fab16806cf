package tidewater

import (
	"context"
	"errors"
	"io"

	"tidewater/internal/base/op"
)

// reread runs a read of some roots. One that this peer made on a long voyage may have reached the stations after they had
// collected its base. That comes out only when a read fails, which is then run again, and goes by the root's commits.
func reread[T any](ctx context.Context, p *Peer, w io.Writer, read func(context.Context, io.Writer) (T, error), roots ...string) (T, error) {
	ctx, out := op.Begin(ctx), &noticedWriter{Writer: w}
	result, err := read(ctx, out)
	if !p.mayReread(ctx, err, roots...) {
		return result, err
	} else if out.used {
		return result, op.Unreachable("the answer is cut short, as the root must be read from its commits from now on; ask again")
	}
	return read(op.Afresh(ctx), w)
}

// mayReread reports whether that is why a read has failed. Finding the base collected may have spent its timeout.
func (p *Peer) mayReread(ctx context.Context, failure error, roots ...string) bool {
	return errors.Is(failure, ErrCollected) && p.core.DB.Roots.LearnIfLate(op.Afresh(ctx), roots...)
}

type noticedWriter struct {
	io.Writer
	used bool
}

func (w *noticedWriter) Write(p []byte) (int, error) {
	w.used = true
	return w.Writer.Write(p)
}
