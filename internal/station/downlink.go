package station

import (
	"context"
	"errors"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/member"
	"tidewater/internal/station/peers"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// What a station sends during a call without being asked, as the boat would otherwise spend round trips on it.

// mostPadding bounds what a call sends only to open the boat's downlink.
const mostPadding = 448 << 10

// pad sends the boat padding while the call lasts, up to about twice what it has
// uploaded. TCP doubles its window once a round trip, so the query that follows a
// call would otherwise start with five of them at a trickle. Each step fits the
// window that the last one opened, so the result never waits behind it.
func (c *call) pad(ctx context.Context) {
	rtt := c.s.x.Node.RTT(c.stream.Peer().ID)
	if c.hello.Unpadded || c.stream.Tethered() || !c.uplinkIsQuick(ctx, rtt) { // its bytes are dear, and take longer than the round trips that they save
		return
	}
	c.logMu.Lock()
	sent := c.logBytes
	c.logMu.Unlock()
	for step := 12 << 10; rtt >= peers.Nearby && len(c.hello.Runs) > 0 && !c.hello.Prefetch && sent+step <= mostPadding; {
		if int64(sent+step) <= 2*c.Received.Load()+40*min(c.hello.Edits, 1000) { // before the first block is in, go by the edits
			if c.stream.Send(exchange.Notice{Padding: make([]byte, step)}) != nil {
				return
			}
			sent, step = sent+step, 2*step
		}
		if op.Sleep(ctx, rtt+rtt/8) != nil {
			return
		}
	}
}

// quickSteps of an upload come in a connection's first flight, and take three seconds at 22 kbit/s.
const quickSteps = 8

// uplinkIsQuick waits for the start of the upload, and reports whether that came as soon as its round trips allow.
func (c *call) uplinkIsQuick(ctx context.Context, rtt time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, noticeInterval+2*rtt)
	defer cancel()
	for rtt >= peers.Nearby && len(c.hello.Runs) > 0 && c.Steps.Load() < quickSteps {
		if op.Sleep(ctx, rtt/16) != nil {
			return false
		}
	}
	return true
}

// headsToPrefetch says when a boat is told of the head, and so starts to fetch its query: at once, or at the hand-over.
// A download holds up the upload's acknowledgements. In a large fleet the root takes longer than the download in any case,
// and an upload that misses its epoch costs every station another. journal/from-root-to-answer.md has the figures.
func headsToPrefetch(hello exchange.Hello, stations int, head *history.Root) (atOnce, later *history.Root) {
	switch {
	case !hello.Prefetch:
		return nil, nil
	case hello.Edits >= exchange.LargeUpload && stations >= member.LargeFleet:
		return nil, head
	}
	return head, nil
}

// sendLog sends the entries in which a root's log differs from the boat's. Their leaves would be thirty times as large.
func (c *call) sendLog(ctx context.Context, root history.Root) error {
	c.logMu.Lock()
	defer c.logMu.Unlock()
	src := c.s.x.Glancing()
	if c.logSent == nil {
		theirs, err := history.LoadRoot(ctx, src, c.hello.Bases[0])
		c.logSent, c.logFailed = &theirs, err != nil
	}
	if c.logFailed {
		return nil
	}
	var sendErr error
	err := history.EachLogPatch(ctx, src, *c.logSent, root, func(patch []byte) error {
		if c.hello.LogRoom > 0 && int64(c.logBytes+len(patch)) > c.hello.LogRoom {
			return errors.New("the boat has no room for the patch")
		}
		c.logBytes += len(patch)
		sendErr = c.stream.Send(exchange.Notice{Log: patch})
		return sendErr
	})
	c.logSent, c.logFailed = &root, err != nil
	return sendErr
}

// The result waits for at most mostTopBytes of top nodes, and for at most topTimeout.
const (
	mostTopBytes = 64 << 10
	topTimeout   = time.Second
)

// sendTop sends the nodes of a root's top tree that the boat is about to fetch, and that it has not got from an earlier root.
func (c *call) sendTop(ctx context.Context, earlier, root history.Root) error {
	ctx, cancel := context.WithTimeout(ctx, topTimeout)
	defer cancel()
	sel, err := c.hello.Fetches.Selector()
	if err != nil {
		return err
	}
	seen := map[chunk.Hash]bool{}
	unseen := func(sub prolly.Subtree) bool { return sub.Anchor == nil && !seen[sub.Hash] }
	var nodes [][]byte
	for _, top := range []chunk.Hash{earlier.Top, root.Top} {
		nodes = nil
		size := 0
		err := prolly.Walk(ctx, c.s.merger.Reader, history.Tree(top), sel, unseen, func(sub prolly.Subtree, n *prolly.Node) error {
			seen[sub.Hash], nodes = true, append(nodes, n.Chunk().Data)
			if size += len(n.Chunk().Data); size > mostTopBytes {
				return errors.New("the query has too many top nodes")
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return c.stream.Send(exchange.Notice{Top: nodes})
}
