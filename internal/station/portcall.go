package station

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/inbox"
	"tidewater/internal/station/peers"
	"tidewater/internal/station/quorum"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

const (
	// maxHeld bounds the chunks that a boat is told not to send.
	maxHeld = 1 << 18
	// noticeInterval is how often a boat is told that its call is getting somewhere.
	noticeInterval = 500 * time.Millisecond
)

// A call is one port call, as the station sees it.
type call struct {
	s      *Station
	stream *link.Stream
	hello  exchange.Hello
	inbox.Progress
	earlier   []*submission // that are having some of its runs settled
	unsure    error         // why the station may take the commits over, but not use its head
	laterHead *history.Root // to be named at the hand-over

	logMu     sync.Mutex
	logSent   *history.Root // whose log the boat has; nil until the first is sent
	logFailed bool          // so the boat must ask for the nodes that it lacks
	logBytes  int           // sent

	background sync.WaitGroup
}

func (s *Station) serveSync(ctx context.Context, stream *link.Stream) error {
	if s.diskHangs() {
		return op.Unreachable("%s; call at another", diskHangs)
	}
	c := &call{s: s, stream: stream}
	defer c.watchDisk(ctx)()
	defer s.db.Work()()
	if err := stream.Recv(&c.hello); err != nil {
		return err
	}
	if err := checkHello(c.hello, stream.Peer()); err != nil {
		return err
	}
	if err := c.compareRosters(); err != nil {
		return err
	}
	if len(c.hello.Runs) > 0 && stream.Peer().ID != s.self && s.custody.Retired() {
		return inbox.ErrRetired
	}
	if err := s.admitOnceIntact(ctx, stream.Peer()); err != nil {
		if len(c.hello.Runs) == 0 || s.roster().Admit(stream.Peer()) != nil || !readWitness(s, (*quorum.Witness).MayTakeOver) {
			return err
		}
		c.unsure, c.hello.Quick, c.hello.Movable = err, false, false
	}
	s.directory.NoteCall(stream.Peer())
	defer s.heartbeat.BeginCall()()
	defer c.background.Wait()
	ctx, cancel := context.WithCancel(op.WithTimeout(ctx, 2*peers.FetchTimeout(s.x)))
	defer cancel()

	head := s.Head()
	held := c.held(ctx, head)
	if c.hello.Edits >= exchange.LeastSentOn {
		load, end := s.large.begin(stream.Peer().ID)
		defer end()
		if s.heartbeat.InLargeFleet() && s.leads(s.self) {
			load++ // every station would wait while it sorted the call and served its rows
		}
		if load > 0 && c.hello.Movable && len(held.Chunks)+len(held.Settled)+len(held.Begun) == 0 {
			if other := c.placeElsewhere(ctx, load); other != nil {
				return stream.Send(exchange.Notice{Elsewhere: other})
			}
		}
	}
	endTurn, err := c.awaitTurn(ctx)
	if err != nil {
		return err
	}
	defer endTurn()
	first := exchange.Notice{Held: &held}
	if c.unsure == nil {
		first.Head, c.laterHead = headsToPrefetch(c.hello, len(s.roster().Stations()), &head)
	}
	if err := stream.Send(first); err != nil {
		return err
	}
	c.background.Go(func() { c.adviseIfBenched(ctx) })
	c.background.Go(func() {
		// The boat's downlink is idle while it uploads.
		_ = c.sendLog(ctx, head)
		c.background.Go(func() { c.pad(ctx) })
		for op.Sleep(ctx, c.noticeGap(noticeInterval)) == nil {
			if c.Moved.Swap(false) {
				_ = stream.Send(exchange.Notice{Working: true, Steps: c.Steps.Load()})
			}
		}
	})
	result, err := c.settle(ctx, head, held.Settled, endTurn)
	if err == errLeft {
		return nil
	} else if err != nil {
		return err
	}
	if stream.Peer().Role != member.Station && !slices.Contains(c.hello.Bases, result.Root.Hash) {
		if err := s.awaitChecked(ctx); err != nil {
			return err
		}
	}
	s.lease(result.Root, stream.Peer())
	if err := c.sendLog(ctx, result.Root); err != nil {
		return err
	}
	if c.hello.Fetches != nil && result.Root.Top != head.Top {
		_ = c.sendTop(ctx, head, result.Root) // the boat asks for what it lacks
	}
	if !slices.Contains(c.hello.Bases, result.Root.Hash) {
		if result.Seal, err = s.sealFor(ctx, result.Root); err != nil {
			return err
		}
	} else if c.hello.LacksSeal && s.x.HasCurrentSeal(result.Root.Hash) {
		result.Seal = s.x.Seals.Of(result.Root.Hash)
	}
	result.Stale = !result.Fresh && s.IsStale()
	if c.hello.WantsClock {
		result.Clock = s.db.Config().Now().Unix()
	}
	if roster := s.roster(); roster.Digest() != c.hello.Roster {
		result.Roster = roster.Encode()
	}
	return stream.Send(exchange.Notice{Result: &result})
}

// noticeGap is the pause between two notices of progress. On a slow link they would crowd out what they tell of.
func (c *call) noticeGap(usual time.Duration) time.Duration { return max(usual, c.stream.Lag()/2) }

const diskHangs = "this station's disk does not respond"

func (s *Station) diskHangs() bool {
	return s.driver.stalled.Load() || s.driver.disk.hangs(s.x.Slack())
}

// watchDisk tells the boat if the call stands still because the disk hangs, until stop is called.
// The call itself can then neither speak nor end. A boat that is told so for long enough calls at another station.
func (c *call) watchDisk(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var watching sync.WaitGroup
	watching.Go(func() {
		disk, steps, since := &c.s.driver.disk, c.Steps.Load(), time.Now()
		for op.Sleep(ctx, noticeInterval/4) == nil {
			if now := c.Steps.Load(); now != steps {
				steps, since = now, time.Now()
			} else if disk.hangs(c.s.x.Slack()) {
				_ = c.stream.Send(exchange.Notice{Waiting: diskHangs})
			} else if time.Since(since) > stillInterval {
				disk.probe(c.s.store, c.s.spawn)
			}
		}
	})
	return func() { cancel(); watching.Wait() }
}

// compareRosters shows the boat the station's roster if theirs differ. A boat that knows of more stations then shares its own, and calls again.
func (c *call) compareRosters() error {
	roster := c.s.roster()
	if roster.Digest() == c.hello.Roster {
		return nil
	}
	if err := c.stream.Send(exchange.Notice{Roster: roster.Encode()}); err != nil {
		return err
	}
	if c.hello.Roster = roster.Digest(); c.hello.Stations > roster.Listed() {
		return op.Unreachable("this station's roster is older than the caller's")
	}
	return nil
}

func checkHello(hello exchange.Hello, from member.Member) error {
	if len(hello.Runs) > 0 && from.Role < member.Boat {
		return fmt.Errorf("a reader can't hand over commits: %w", link.ErrDenied)
	}
	if len(hello.Bases) == 0 || len(hello.Bases) > history.MaxBases {
		return op.BadInput("a call must name between 1 and %d settled roots", history.MaxBases)
	}
	listed := map[chunk.Hash]bool{}
	for _, l := range hello.Runs {
		if listed[l.Hash] {
			return op.BadInput("run %s is listed twice", l.Hash.Short())
		}
		listed[l.Hash] = true
	}
	return nil
}

// held works out what an earlier attempt, or another boat, has brought already.
func (c *call) held(ctx context.Context, head history.Root) (held exchange.Held) {
	var tips []history.Tip
	for _, l := range c.hello.Runs {
		tips = append(tips, l.Tip)
	}
	tips, _ = c.s.ancestry.Lacks(ctx, head, tips) // if in doubt, the runs are sent
	lacking := map[history.Tip]bool{}
	for _, t := range tips {
		lacking[t] = true
	}
	for _, l := range c.hello.Runs {
		if !lacking[l.Tip] {
			held.Settled = append(held.Settled, l.Hash)
		} else if sub := c.s.submitted.of(l.Hash); sub != nil && len(c.hello.Carried) == 0 { // those are judged along with their past
			if held.Settled = append(held.Settled, l.Hash); !slices.Contains(c.earlier, sub) {
				c.earlier = append(c.earlier, sub)
			}
		} else if len(held.Chunks) < maxHeld {
			chunks, _ := c.s.custody.HeldChunks(ctx, l.Hash)
			held.Chunks = append(held.Chunks, chunks...)
		}
	}
	if len(held.Settled) < len(c.hello.Runs) {
		held.Begun = c.s.inbox.Begun(c.stream.Peer().ID)
	}
	return held
}

// contentWith reports whether the call is a casual one that head answers.
func (c *call) contentWith(ctx context.Context, head history.Root) bool {
	if !c.hello.Casual || len(c.hello.Runs) > 0 || len(c.hello.Bases) > 1 || !c.s.headIsLevel(ctx) {
		return false
	}
	base, err := history.LoadRoot(ctx, c.s.store, c.hello.Bases[0])
	if err != nil {
		return false
	}
	newer, _ := c.s.supersedes(ctx, head, base)
	return newer
}

var errLeft = errors.New("the boat leaves at the hand-over")

// settle takes the boat's runs over, and waits for a root that holds them.
func (c *call) settle(ctx context.Context, head history.Root, settled []chunk.Hash, endTurn func()) (result exchange.Result, err error) {
	s := c.s
	if c.contentWith(ctx, head) {
		return exchange.Result{Root: head}, nil
	}
	lot, began := s.merger.NewLot(), time.Now()
	upload := s.inbox.NewUpload(c.stream, lot, &c.Progress, c.hello.Edits >= exchange.LargeUpload)
	defer upload.Close()
	release := lot.Rows.Close
	defer func() { release() }()
	stop := s.driver.announce(ctx, uint64(max(c.hello.Edits, 0)), c.Edits.Load)
	err = upload.Take(ctx, c.hello.Runs, settled)
	endTurn()
	if stop(); err != nil {
		return result, err
	}
	uploaded := time.Now()
	held := slices.Clip(c.hello.Bases)
	if len(settled) > 0 {
		held = append(held, head.Hash)
	}
	for _, h := range held {
		if _, err := s.holdBase(ctx, h); err != nil {
			return result, fmt.Errorf("find root %s, which the call builds on: %w", h.Short(), err)
		}
	}
	var earlier []history.Info
	for _, sub := range c.earlier {
		earlier = append(earlier, sub.runs...)
	}
	v, err := upload.Judge(ctx, head, held, c.hello.Carried, earlier)
	if err != nil {
		return result, err
	}
	runs := v.Accepted
	result.Refused, result.Deferred = v.Refused, v.Deferred
	req := request{trusted: c.stream.Peer().Role >= member.Boat}
	for _, h := range history.BasesOf(runs, held...) {
		root, err := history.LoadRoot(ctx, s.merger.Reader, h)
		if err != nil {
			return result, err
		}
		req.needs = append(req.needs, root)
	}
	var withdraw func()
	if req.Offer, withdraw, err = s.newOffer(ctx, lot, runs); err != nil {
		return result, err
	}
	req.Nonce = c.hello.Nonce
	req.Sorter = upload.Sorter()
	if err := upload.Secure(op.WithTimeout(s.ctx, peers.FetchTimeout(s.x)), runs); err != nil {
		withdraw()
		return result, err
	}
	if len(c.hello.Runs) > 0 {
		s.custody.ReadOver(c.hello.Bases, runs)
	}
	// From here on the work outlives the call, or the edits of a boat that hangs up would be sorted again.
	release = func() {}
	before := s.Head()
	sub := s.startSubmission(ctx, req, c.earlier, func() { withdraw(); lot.Rows.Close() })
	if len(runs) == 0 {
		defer sub.cancel() // nobody else is waiting for it
	}
	// The boat takes "handed over" to be said of all that it has brought, and may sail on hearing it.
	taken, listed := v.Stranded == nil && len(v.Refused)+len(v.Deferred) == 0, !slices.ContainsFunc(c.hello.Bases, s.isUnsettled)
	if err := c.stream.Send(exchange.Notice{HandedOver: taken && listed, Working: true, Head: c.laterHead}); err != nil {
		return result, err
	}
	if c.hello.Leaves && taken && listed {
		return result, errLeft
	} else if c.unsure != nil && !readWitness(s, s.mayAnswer) {
		return result, c.unsure
	} else if !listed {
		c.background.Go(func() { c.watchBases(ctx, taken, req.trusted) })
	}
	if taken && listed && c.hello.Quick && c.answersEarly(ctx, sub, before) {
		result.Root, result.Early = before, true
		if len(runs) > 0 && len(runs) == len(c.hello.Runs) {
			result.Edited = upload.Edited()
		}
		return result, nil
	}
	offered := time.Now()
	answer, err := c.await(ctx, sub)
	if err = cmp.Or(v.Stranded, err); err != nil {
		return result, err
	}
	if req.Held {
		s.log.Info("answered", "boat", c.stream.Peer().ID, "root", answer.root.Hash.Short(), "edits", c.hello.Edits,
			"taking", uploaded.Sub(began).Round(time.Millisecond), "securing", offered.Sub(uploaded).Round(time.Millisecond),
			"settling", time.Since(offered).Round(time.Millisecond))
	}
	result.Root, result.Fresh, result.Freshness = answer.root, answer.fresh, answer.freshness
	if answer.counted && len(runs) == len(c.hello.Runs) {
		result.Suspects, result.Listed = listConflicts(answer.conflicts)
	}
	if !result.Listed && len(runs) > 0 && len(runs) == len(c.hello.Runs) {
		result.Edited = upload.Edited()
	}
	return result, nil
}

// countConflicts implements exchange.ConflictCounter.
func (s *Station) countConflicts(ctx context.Context, q exchange.ConflictQuery) (int64, []string, error) {
	defer s.db.Work()()
	return s.db.Views.ConflictsIn(ctx, q.Root.Hash, fetch.Want{From: []prolly.Subtree{*q.Segment}, Select: q.Select}, q.Since)
}

// listConflicts returns the ids of the records, unless some are only counted.
func listConflicts(byWriter []settle.Conflicts) (ids []string, all bool) {
	for _, found := range byWriter {
		if found.Count > int64(len(found.IDs)) {
			return nil, false
		}
		ids = append(ids, found.IDs...)
	}
	slices.Sort(ids)
	return slices.Compact(ids), true
}

// await tells the boat how a submission is doing until it ends. It says Working only when something has moved.
func (c *call) await(ctx context.Context, sub *submission) (reply, error) {
	var rested <-chan time.Time // a fetch gets somewhere with every node
	for place, advanced := 0, sub.advanced; ; {
		var notice exchange.Notice
		select {
		case <-sub.ended:
			if sub.err != nil {
				return reply{}, op.Unreachable("not settled yet: %w", sub.err)
			}
			return sub.answer, nil
		case t := <-sub.told:
			if place, notice = t.Place, (exchange.Notice{Waiting: t.Waiting, Again: t.Again}); t.Waiting == "" && place == 0 && !t.Again {
				continue
			}
		case <-advanced:
			notice.Working, advanced, rested = true, nil, time.After(c.noticeGap(noticeInterval/4))
		case <-rested:
			advanced, rested = sub.advanced, nil
			continue
		case <-ctx.Done():
			return reply{}, context.Cause(ctx)
		}
		notice.Place, notice.Doubtful = place, notice.Working && c.s.isCutOff()
		if err := c.stream.Send(notice); err != nil {
			return reply{}, err
		}
	}
}
