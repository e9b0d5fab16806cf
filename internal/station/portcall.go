package station

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/chunk"
	"tidewater/internal/exchange"
	"tidewater/internal/history"
	"tidewater/internal/link"
	"tidewater/internal/member"
	"tidewater/internal/op"
	"tidewater/internal/prolly"
	"tidewater/internal/record"
)

const (
	maxBases = 64
	// noticeInterval is how often a boat is told that its call is getting somewhere.
	noticeInterval = 500 * time.Millisecond
)

// A call is one port call, as the station sees it.
type call struct {
	s      *Station
	stream *link.Stream
	hello  exchange.Hello
	moved  atomic.Bool // since the last notice

	logMu   sync.Mutex
	logSent map[chunk.Hash]bool // nodes that the boat has
}

func (s *Station) serveSync(ctx context.Context, stream *link.Stream) error {
	c := &call{s: s, stream: stream}
	if err := stream.Recv(&c.hello); err != nil {
		return err
	}
	if len(c.hello.Runs) > 0 && stream.Peer().Role < member.Boat {
		return fmt.Errorf("a reader can't hand over commits: %w", link.ErrDenied)
	}
	if len(c.hello.Bases) == 0 || len(c.hello.Bases) > maxBases {
		return op.BadInput("a call must name between 1 and %d settled roots", maxBases)
	}
	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancel(op.WithTimeout(ctx, 2*learnPatience))
	defer cancel()

	head := s.Head()
	held := c.held(ctx, head)
	if err := stream.Send(exchange.Notice{Held: &held}); err != nil {
		return err
	}
	background.Go(func() {
		// The boat's downlink is idle while it uploads.
		_ = c.sendLog(ctx, head)
		for op.Sleep(ctx, noticeInterval) == nil {
			if c.moved.Swap(false) {
				_ = stream.Send(exchange.Notice{Working: true})
			}
		}
	})
	result, err := c.settle(ctx, head, held.Settled)
	if err != nil {
		return err
	}
	if err := c.sendLog(ctx, result.Root); err != nil {
		return err
	}
	if roster := s.roster(); roster.Digest() != c.hello.Roster {
		result.Roster = roster.Encode()
	}
	return stream.Send(exchange.Notice{Result: &result})
}

// lastTips returns each listed writer's last commit.
func (c *call) lastTips() []history.Tip {
	var tips []history.Tip
	for _, l := range c.hello.Runs {
		tips = append(tips, l.Tip)
	}
	return history.Version{}.With(tips...).Tips
}

// held works out what an earlier attempt, or another boat, has brought already.
func (c *call) held(ctx context.Context, head history.Root) (held exchange.Held) {
	settled := map[record.Writer]bool{}
	for _, tip := range c.lastTips() {
		settled[tip.Writer], _ = c.s.onChain(ctx, head, tip) // if in doubt, the runs are sent
	}
	for _, l := range c.hello.Runs {
		if settled[l.Tip.Writer] {
			held.Settled = append(held.Settled, l.Hash)
		} else {
			chunks, _ := c.s.heldChunks(ctx, l.Hash)
			held.Chunks = append(held.Chunks, chunks...)
		}
	}
	return held
}

// settle takes the boat's runs over, and waits for a root that holds them.
func (c *call) settle(ctx context.Context, head history.Root, settled []chunk.Hash) (result exchange.Result, err error) {
	s := c.s
	in := &intake{s: s, stream: c.stream, lot: s.shop.NewLot(), moved: &c.moved}
	defer in.close()
	release := in.lot.Rows.Close
	defer func() { release() }()
	if err := in.take(ctx, c.hello.Runs, settled); err != nil {
		return result, err
	}
	var runs []history.Info
	if runs, result.Refused, err = in.accept(ctx, head); err != nil {
		return result, err
	}
	req := settleRequest{Needs: basesOf(runs, c.hello.Bases...)}
	if len(settled) > 0 {
		req.Needs = append(req.Needs, head.Hash)
	}
	for _, h := range req.Needs {
		if _, err := s.holdBase(ctx, h); err != nil {
			return result, fmt.Errorf("find root %s, which the call builds on: %w", h.Short(), err)
		}
	}
	defer s.inbox.begin(runs)()
	if err := in.secure(ctx, runs); err != nil {
		return result, err
	}
	if err := c.stream.Send(exchange.Notice{HandedOver: true, Working: true}); err != nil {
		return result, err
	}
	o, withdraw, err := s.newOffer(ctx, in.lot, runs)
	if err != nil {
		return result, err
	}
	// From here on the request outlives the call, or a boat that hangs up would fail a whole round.
	req.Offer, release = *o, func() {}
	answer, err := c.await(ctx, req, func() { withdraw(); in.lot.Rows.Close() })
	if err != nil {
		return result, err
	}
	result.Root, result.Fresh, result.Conflicts, result.ConflictIDs = *answer.Root, answer.Fresh, answer.Conflicts, answer.ConflictIDs
	for _, tip := range c.lastTips() {
		if isRefused(result.Refused, tip.Writer) {
			continue
		}
		if ok, err := s.onChain(ctx, result.Root, tip); err != nil {
			return result, err
		} else if !ok {
			result.Refused = append(result.Refused, contradiction(tip.Writer))
		}
	}
	return result, nil
}

// await submits a request, and calls release when it has ended.
func (c *call) await(ctx context.Context, req settleRequest, release func()) (answer settleNotice, err error) {
	type outcome struct {
		answer settleNotice
		err    error
	}
	ended, waiting := make(chan outcome, 1), make(chan string, 1)
	started := c.s.spawn(func(stationCtx context.Context) {
		defer release()
		if len(req.Offer.Runs) == 0 {
			stationCtx = ctx // nobody else is waiting for it
		}
		answer, err := c.s.submit(stationCtx, req, func(why string) {
			select {
			case waiting <- why:
			default:
			}
		})
		ended <- outcome{answer, err}
	})
	if !started {
		release()
		return answer, op.Unreachable("the station is shutting down")
	}
	for {
		select {
		case o := <-ended:
			if o.err != nil {
				o.err = op.Unreachable("not settled yet: %w", o.err)
			}
			return o.answer, o.err
		case why := <-waiting:
			if err := c.stream.Send(exchange.Notice{Working: why == "", Waiting: why}); err != nil {
				return answer, err
			}
		case <-ctx.Done():
			return answer, context.Cause(ctx)
		}
	}
}

// sendLog sends the nodes of a root's log that the boat lacks, so that it needn't ask level by level.
func (c *call) sendLog(ctx context.Context, root history.Root) error {
	c.logMu.Lock()
	defer c.logMu.Unlock()
	s := c.s
	if c.logSent == nil {
		c.logSent = map[chunk.Hash]bool{}
		if theirs, err := history.LoadRoot(ctx, s.store, c.hello.Bases[0]); err == nil {
			note := func(sub prolly.Subtree) bool {
				c.logSent[sub.Hash] = true
				return sub.Kind != prolly.Leaf
			}
			_ = prolly.Walk(ctx, s.store, history.Tree(theirs.Log), nil, note, func(prolly.Subtree, *prolly.Node) error { return nil })
		}
	}
	var nodes [][]byte
	unsent := func(sub prolly.Subtree) bool { return !c.logSent[sub.Hash] }
	err := prolly.Walk(ctx, s.shop.Reader, history.Tree(root.Log), nil, unsent, func(sub prolly.Subtree, n *prolly.Node) error {
		c.logSent[sub.Hash], nodes = true, append(nodes, n.Chunk().Data)
		return nil
	})
	for batch := range slices.Chunk(nodes, 256) {
		if err == nil {
			err = c.stream.Send(exchange.Notice{Log: batch})
		}
	}
	return err
}

const invitePrefix = "station/invite/"

// serveJoin gives a new member the roster and the head. A token admits one member.
func (s *Station) serveJoin(ctx context.Context, from member.Member, _ bool) (exchange.Result, error) {
	s.joining.Lock()
	key := invitePrefix + from.Invite.Hex()
	first, used, err := history.ReadNote[member.ID](s.store, key)
	if err == nil && !used {
		var b chunk.Batch
		b.Set(key, history.Marshal(from.ID))
		err = s.persist(&b)
	}
	s.joining.Unlock()
	if err != nil {
		return exchange.Result{}, err
	}
	if used && first != from.ID {
		return exchange.Result{}, op.BadInput("this token has been used, by member %s; ask for a new one", first)
	}
	s.awaitCaughtUp(ctx, votePatience)
	return exchange.Result{Root: s.Head(), Roster: s.roster().Encode()}, nil
}
