package atlas

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/chunk"
	"tidewater/internal/fetch"
	"tidewater/internal/history"
	"tidewater/internal/op"
)

// A fadingLink falls silent for good when it is first asked about a root. It adds up the time that
// each request is then allowed, and not the time that passes, so a busy machine makes no difference.
type fadingLink struct {
	link
	silent atomic.Bool
	waited atomic.Int64
}

func (l *fadingLink) sitOut(ctx context.Context) error {
	l.waited.Add(int64(op.Timeout(ctx)))
	ctx, patience := op.Wait(ctx)
	defer patience.End()
	<-ctx.Done()
	return context.Cause(ctx)
}

func (l *fadingLink) Locate(ctx context.Context, _ string) ([]history.Named, error) {
	l.silent.Store(true)
	return nil, l.sitOut(ctx)
}

func (l *fadingLink) Fetch(ctx context.Context, w fetch.Want, got func(chunk.Chunk)) error {
	if l.silent.Load() {
		return l.sitOut(ctx)
	}
	return l.link.Fetch(ctx, w, got)
}

func (l *fadingLink) Runs(ctx context.Context, want []history.Stretch) ([]history.Info, error) {
	if l.silent.Load() {
		return nil, l.sitOut(ctx)
	}
	return l.link.Runs(ctx, want)
}

func TestTheWaitsOfAHistoryShareItsTimeout(t *testing.T) {
	const timeout, slack = 2 * time.Second, 1500 * time.Millisecond
	sea := newSea(t, 4)
	station, reader := sea.add(), sea.add()
	fading := &fadingLink{link: link{reader}}
	reader.cfg.Network = fading
	reader.restart()
	station.commit(put("a", `"n":1`))
	station.settle()
	station.commit(patch("a", `"n":2`))
	root := station.settle()

	_, _, err := reader.History(op.WithTimeout(ctx, timeout), history.Settled(root.Hash), "a")
	if !fading.silent.Load() || !errors.Is(err, op.ErrUnreachable) {
		t.Fatalf("the link was to fall silent, but history ended with: %v", err)
	}
	if waited := time.Duration(fading.waited.Load()); waited > timeout+slack {
		t.Errorf("history waited %v with no progress, on a timeout of %v", waited, timeout)
	}
}
