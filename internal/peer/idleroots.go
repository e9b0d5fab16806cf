package peer

import (
	"context"
	"sync"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/net/directory"
	"tidewater/internal/store/chunk"
)

// IdleRoot returns the head, for a command that wrote nothing. A station tells the others so at once, and a boat at its next call.
func (p *Peer) IdleRoot(ctx context.Context) (chunk.Hash, error) {
	head, err := p.DB.IdleRoot(ctx)
	if err == nil && p.IsStation() {
		p.TellIdleRoots(ctx)
	}
	return head, err
}

// TellIdleRoots leaves to the next sync what it can't do soon.
func (p *Peer) TellIdleRoots(ctx context.Context) {
	ctx, cancel := ForIdleRoots(ctx)
	defer cancel()
	p.DB.TellIdleRoots(directory.MaxIdle, func(roots []chunk.Hash) error { return p.Directory.TellIdle(ctx, roots) })
}

// tellIdleRootsMeanwhile tells them beside a call, which may hand over their commits and then fail.
func (p *Peer) tellIdleRootsMeanwhile(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var wg sync.WaitGroup
	wg.Go(func() { p.TellIdleRoots(ctx) })
	return func() { cancel(); wg.Wait() }
}

const idleTimeout = 5 * time.Second

// ForIdleRoots bounds a call about such roots that a command can do without.
func ForIdleRoots(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, op.Share(ctx, idleTimeout))
}
