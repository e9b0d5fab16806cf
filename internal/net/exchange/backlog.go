package exchange

import (
	"context"

	"tidewater/internal/base/op"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
)

// A thin link can hold many seconds of one download, and another request's answer comes only after all that. Like one
// in the queue for an op.Lock, that request waits for as long as what is ahead of it moves. An echo shows where that ends.

var echoMethod = link.Method{Name: "echo", Least: member.Reader, MaxConcurrent: 16, MaxBytes: 1 << 10}

func serveEcho(context.Context, member.Member, struct{}) (struct{}, error) { return struct{}{}, nil }

// ahead names the data that a link must deliver before an answer.
type ahead struct{}

// waitBehindBacklog keeps a boat's wait for a station going while its answer is behind other downloads, until stop is called.
func (x *Exchange) waitBehindBacklog(ctx context.Context, station member.ID) (stop func()) {
	ctx, stop = context.WithCancel(ctx)
	seen := x.arrivals.Load()
	go func() {
		for !op.IsHalfOver(ctx) || x.arrivals.Load() == seen {
			if op.Sleep(ctx, 2*silenceTick) != nil {
				return
			}
		}
		go func() {
			defer stop()
			_, _ = link.Call[struct{}, struct{}](ctx, x.Node, link.Target{ID: station}, echoMethod, struct{}{}) // any answer will do
		}()
		_ = op.Sleep(ctx, answerTime) // so long may any echo take
		for received := x.Node.ReceivedFrom(station); op.Sleep(ctx, 2*silenceTick) == nil; {
			if now, bytes := x.arrivals.Load(), x.Node.ReceivedFrom(station); now > seen && bytes > received+PingBytes {
				seen, received = now, bytes
				op.Arriving(ctx, ahead{}, now)
			}
		}
	}()
	return stop
}
