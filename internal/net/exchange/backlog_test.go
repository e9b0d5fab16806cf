package exchange

import (
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
)

// Another download moves all the time. The station answers the fetch only after twice its timeout.
func TestBacklog(t *testing.T) {
	for name, echoIsBehind := range map[string]bool{"is waited for": true, "a download that is not ahead renews nothing": false} {
		t.Run(name, func(t *testing.T) {
			const timeout = 4 * time.Second
			sh := newShore(t, 1, 1, 1, 1)
			station, other := sh.stations[0], link.Method{Name: "other", Least: member.Reader}
			boat, delivered := sh.boatAt(station), make(chan struct{})
			behind := func(serve func(context.Context, *link.Stream) error) func(context.Context, *link.Stream) error {
				return func(ctx context.Context, s *link.Stream) error {
					select {
					case <-delivered:
					case <-ctx.Done():
					}
					return serve(ctx, s)
				}
			}
			station.Node.Handle(walkMethod, behind(station.server.serveWalk))
			if echoIsBehind {
				station.Node.Handle(echoMethod, behind(func(context.Context, *link.Stream) error { return nil }))
			}
			station.Node.Handle(other, func(ctx context.Context, s *link.Stream) error {
				for sendPiece(s, make([]byte, 16<<10)) == nil && runFor(ctx, 50*time.Millisecond) {
				}
				return nil
			})
			go boat.watched(t.Context(), link.Target{ID: station.Self.ID()}, other, 0, time.Hour, func(in *watch) error {
				_, err := io.Copy(io.Discard, struct{ io.Reader }{in})
				return err
			})
			go func() { runFor(t.Context(), 2*timeout); close(delivered) }()
			err := boat.Fetch(op.WithTimeout(t.Context(), timeout), fetch.Want{From: history.Tree(sh.top), Depth: fetch.Top}, nil)
			if echoIsBehind && err != nil || !echoIsBehind && !errors.Is(err, op.ErrUnreachable) {
				t.Errorf("the fetch ended with: %v", err)
			}
		})
	}
}
