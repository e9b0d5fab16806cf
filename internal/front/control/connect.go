package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"tidewater"
	"tidewater/internal/base/op"
)

const (
	// defaultWait is how long to wait for a folder, or a silent peer, when the context sets no timeout.
	defaultWait = 30 * time.Second
	maxPause    = 25 * time.Millisecond
)

// Connect returns the peer that serves dir, or else opens the folder. If another
// process has the folder but doesn't answer, Connect waits for it to do either,
// and fails with tidewater.ErrBusy once the context's timeout has passed.
func Connect(ctx context.Context, dir string, o tidewater.Options) (tidewater.DB, error) {
	client, peer, err := reach(ctx, dir, o)
	switch {
	case err != nil:
		return nil, err
	case client != nil:
		// A peer that is stopped would carry out a request once it goes on, so it is sent none.
		began := time.Now()
		if _, err := call[none](ctx, client, "ping", none{}); err != nil {
			return nil, err
		}
		op.Charge(ctx, time.Since(began))
		return client, nil
	}
	return peer, nil
}

// Own opens the folder in this process. It waits for a short command as Connect
// does, but fails at once with tidewater.ErrBusy if a peer is serving the folder.
func Own(ctx context.Context, dir string, o tidewater.Options) (*tidewater.Peer, error) {
	client, peer, err := reach(ctx, dir, o)
	if client != nil {
		client.Close()
		return nil, fmt.Errorf("%s: %w, and is serving it; stop that peer first, or use another folder", dir, tidewater.ErrBusy)
	}
	return peer, err
}

// reach returns a client or an open peer. It tries both on every turn, because
// a peer that is starting holds the folder for a while before it has a socket.
func reach(ctx context.Context, dir string, o tidewater.Options) (*Client, *tidewater.Peer, error) {
	wait := cmp.Or(op.Timeout(ctx), defaultWait)
	deadline := time.Now().Add(wait)
	for pause := time.Millisecond; ; pause = min(2*pause, maxPause) {
		began := time.Now()
		if client, err := Dial(ctx, dir); err == nil {
			return client, nil, nil
		}
		peer, err := tidewater.Open(dir, o)
		if !errors.Is(err, tidewater.ErrBusy) {
			return nil, peer, err
		}
		if time.Now().After(deadline) {
			return nil, nil, fmt.Errorf("%s: %w, and still had after %v; wait for it, raise --timeout, or run `tidewater serve` so that commands share the folder",
				dir, tidewater.ErrBusy, wait)
		}
		op.Report(ctx, op.Progress{Stage: "waiting for another command"})
		if err := op.Sleep(ctx, pause); err != nil {
			return nil, nil, err
		}
		op.Charge(ctx, time.Since(began)) // that command may be waiting for the same peers
	}
}
