package station

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/chunk"
	"tidewater/internal/history"
	"tidewater/internal/link"
	"tidewater/internal/member"
	"tidewater/internal/op"
	"tidewater/internal/station/quorum"
)

// Pings spread only the heads. Before a station collects, and when it may have
// missed something, it takes stock: it asks the others which roots there are,
// which they need, and what work they have under way.
var stockMethod = link.Method{Name: "stock", MaxConcurrent: 4, MaxBytes: 1 << 10}

const (
	stockTimeout = 5 * time.Second // for each message
	stockPage    = 512
)

type stockRequest struct {
	Records bool          // send the claims, tokens and roots too
	Within  time.Duration // only the roots that were heads this recently; 0 for all, and the tokens
}

// A stockReport is followed by pages of listedRoot.
type stockReport struct {
	Busy   time.Duration // how long its oldest work has been under way
	Heads  []history.Root
	Tips   []history.Root // that it is working on as sequencer; they may be unknown to any other
	Wanted []chunk.Hash   // roots to retain
	Claims []claim        `cbor:",omitempty"`
	Tokens []redemption   `cbor:",omitempty"`

	unstored bool // the disk that it was asked for is too full to take in its roots
}

type listedRoot struct {
	_         struct{} `cbor:",toarray"`
	Root      history.Root
	Age       int64 // in seconds, as clocks differ
	Collected bool
}

// stock is when this station last took stock, and what it has to tell others.
type stock struct {
	asked  sync.Map // member.ID → time.Time of the last complete records from it
	last   atomic.Pointer[time.Time]
	recent recentRoots
}

// An urgency is how much custody needs to hear of roots that it may have missed.
type urgency int

const (
	sometime  urgency = iota
	whenQuiet         // as soon, once the head has stood still from one look to the next
	soon
	atOnce // and a look fails without
)

// Every station takes stock from the same few witnesses, so in a large fleet none may do so often.
const (
	stockInterval = 5 * time.Minute
	stockGap      = 10 * time.Second
	busyStockGap  = time.Minute // while it has calls to serve, as the witnesses then have too
)

func (c *custody) wantStock(u urgency) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.stock, c.wanted = max(c.stock, u), c.wanted+1
}

func (l *look) takeStockIfDue(ctx context.Context) error {
	c := &l.custody
	c.mu.Lock()
	u, wanted := c.stock, c.wanted
	if u == whenQuiet && c.head == l.head {
		u = soon
	}
	c.mu.Unlock()
	gap := stockInterval
	switch {
	case u == atOnce, u == soon && len(l.roster().Stations()) <= smallFleet:
		gap = 0
	case u == soon && l.servingCalls():
		gap = busyStockGap
	case u == soon:
		gap = stockGap
	}
	if last := l.stock.last.Load(); last != nil && time.Since(*last) < gap {
		return nil
	}
	_, err := l.takeStock(ctx, l.recordKeepers())
	if err != nil && u == atOnce {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if err == nil && c.wanted == wanted {
		c.stock = sometime
	} else {
		c.stock = min(c.stock, soon)
	}
	return nil
}

// An inventory is what taking stock found.
type inventory struct {
	busySince time.Time // all work that began before then has ended
	everyone  bool      // answered
	behind    bool      // there are roots whose top trees this station could not take in
	wanted    []chunk.Hash
	unnamed   map[history.Root]member.ID // sequencers' tips that aren't published, and whose they are
}

// recordKeepers returns the other stations that get every root, claim and token.
func (s *Station) recordKeepers() []member.ID {
	ids := s.others()
	if len(ids) > smallFleet {
		ids = slices.DeleteFunc(s.roster().Witnesses(), func(id member.ID) bool { return id == s.self })
	}
	for _, e := range s.roster().Former() {
		if e.ID != s.self && s.x.Node.Connected(e.ID) { // it is still handing its data on
			ids = append(ids, e.ID)
		}
	}
	return ids
}

// isMajority reports whether this station and those that answered are most of the witnesses.
func (s *Station) isMajority(answered func(member.ID) bool) bool {
	witnesses := s.roster().Witnesses()
	needed := quorum.Majority(len(witnesses))
	return len(slices.DeleteFunc(witnesses, func(id member.ID) bool { return id != s.self && !answered(id) })) >= needed
}

// takeStock takes in the reports of the given stations and this one. It fails
// unless most witnesses answer, as then it may have missed a root or a tag.
func (s *Station) takeStock(ctx context.Context, from []member.ID) (inventory, error) {
	began, keepers := time.Now(), s.recordKeepers()
	s.stock.last.Store(&began)
	own, err := s.ownReport(ctx)
	if err != nil {
		return inventory{}, err
	}
	reports := map[member.ID]stockReport{s.self: own}
	var mu sync.Mutex
	var wg sync.WaitGroup
	for _, id := range from {
		wg.Go(func() {
			report, err := s.askStock(ctx, id, slices.Contains(keepers, id))
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				reports[id] = report
			} else if ctx.Err() == nil {
				s.log.Debug("no stock report", "peer", id, "error", err)
			}
		})
	}
	wg.Wait()
	if !s.isMajority(func(id member.ID) bool { _, ok := reports[id]; return ok }) {
		return inventory{}, op.Unreachable("most witnesses don't answer, so it is not known which roots are retained")
	}
	inv := inventory{everyone: len(reports) > len(from), unnamed: map[history.Root]member.ID{}}
	var busy time.Duration
	for id, r := range reports {
		busy, inv.wanted = max(busy, r.Busy), append(inv.wanted, r.Wanted...)
		inv.behind = inv.behind || r.unstored
		for _, tip := range r.Tips {
			if inv.wanted = append(inv.wanted, tip.Hash); s.isUnknownRoot(tip.Hash) {
				inv.unnamed[tip] = id
			}
		}
	}
	inv.busySince = began.Add(-busy)
	claimed, err := s.claimed()
	inv.wanted = append(inv.wanted, claimed...)
	return inv, err
}

func (s *Station) askStock(ctx context.Context, id member.ID, records bool) (report stockReport, err error) {
	began, req := time.Now(), stockRequest{Records: records}
	if last, ok := s.stock.asked.Load(id); ok {
		req.Within = time.Since(last.(time.Time)) + time.Minute
	}
	callCtx, patience := op.Wait(op.WithTimeout(ctx, stockTimeout))
	defer patience.End()
	stream, err := s.x.Node.Open(callCtx, link.Target{ID: id}, stockMethod)
	if err != nil {
		return report, err
	}
	defer stream.Close()
	if err = stream.Send(req); err == nil {
		err = stream.Recv(&report)
	}
	var roots []listedRoot
	for err == nil {
		var page []listedRoot
		patience.Advanced()
		err = stream.Recv(&page)
		roots = append(roots, page...)
	}
	if err != io.EOF || slices.ContainsFunc(report.Tips, func(r history.Root) bool { return !r.Valid() }) {
		return report, fmt.Errorf("no whole report: %w", err)
	}
	if err := cmp.Or(s.mergeClaims(report.Claims), s.mergeRedemptions(report.Tokens)); err != nil {
		return report, err
	}
	if err = s.hear(ctx, report.Heads, id); err == nil {
		err = s.listRoots(roots)
	}
	// A full disk must not stand in the way of the collection that would empty it.
	if report.unstored = errors.Is(err, chunk.ErrDiskFull); report.unstored {
		return report, nil
	}
	if err == nil && records {
		s.stock.asked.Store(id, began)
	}
	return report, err
}

// listRoots names the roots that are news, and has custody see to them.
func (s *Station) listRoots(roots []listedRoot) error {
	s.heads.changing.Lock() // learn names roots too
	defer s.heads.changing.Unlock()
	defer s.db.Work()()
	names, c := history.Names{Store: s.store}, &s.custody
	for _, r := range roots {
		known, ok, err := names.Get(r.Root.Hash)
		if err != nil {
			return err
		}
		if ok && r.Collected && !known.Collected && s.retired() { // nobody would take it over
			if _, err := s.db.GiveUp(known); err != nil {
				return err
			}
		}
		if ok && known.MadeOf == nil || !r.Root.Valid() || r.Root.Bits != s.shop.Bits {
			continue
		}
		named := history.Named{Hash: r.Root.Hash, Version: history.Settled(r.Root.Hash), Time: time.Now().Unix() - r.Age, Collected: r.Collected}
		if ok && !known.Collected {
			named.Time, named.Collected = max(named.Time, known.Time), false
		}
		var b chunk.Batch
		names.Set(&b, named)
		if err = s.store.Put(r.Root.Chunk(), chunk.Chunk{}); err == nil {
			err = s.store.Apply(&b)
		}
		if err != nil {
			return err
		}
		s.stock.recent.add(r.Root)
		c.owe(named.Hash, time.Time{})
		c.nudged.ring()
	}
	return nil
}

// ownReport reads how long work has been under way before it reads the roots, so
// that whatever an epoch has built is accounted for by one or the other.
func (s *Station) ownReport(ctx context.Context) (r stockReport, err error) {
	r.Busy = time.Since(s.db.BusySince())
	r.Tips = s.driver.roots()
	r.Heads = s.heads.list()
	r.Wanted, err = s.needed(ctx)
	return r, err
}

// needed returns the roots that this station needs the others to retain.
func (s *Station) needed(ctx context.Context) ([]chunk.Hash, error) {
	roots, err := s.db.InUse(ctx)
	if err != nil {
		return nil, err
	}
	for _, head := range s.heads.list() {
		roots = append(roots, head.Hash)
	}
	runs, err := s.unsettled(ctx)
	return basesOf(runs, roots...), err
}

// wanted returns the roots that this station knows to be needed or claimed.
func (s *Station) wanted(ctx context.Context) ([]chunk.Hash, error) {
	needed, err := s.needed(ctx)
	if err != nil {
		return nil, err
	}
	claimed, err := s.claimed()
	return append(needed, claimed...), err
}

func (s *Station) serveStock(ctx context.Context, stream *link.Stream) error {
	var req stockRequest
	if err := stream.Recv(&req); err != nil {
		return err
	}
	report, err := s.ownReport(op.WithTimeout(ctx, stockTimeout))
	if err == nil && req.Records {
		report.Claims, err = s.claims()
	}
	if err == nil && req.Records && req.Within == 0 {
		report.Tokens, err = s.redemptions()
	}
	if err == nil {
		err = stream.Send(report)
	}
	if err != nil || !req.Records {
		return err
	}
	var page []listedRoot
	pause := s.pacer(ctx)
	err = s.eachRootWithin(req.Within, func(named history.Named) error {
		pause()
		age := max(time.Now().Unix()-named.Time, 0)
		if req.Within > 0 && age > int64(req.Within/time.Second) {
			return nil
		}
		if root, err := history.LoadRoot(ctx, s.store, named.Hash); err == nil {
			page = append(page, listedRoot{Root: root, Age: age, Collected: named.Collected})
		}
		if len(page) < stockPage {
			return nil
		}
		defer func() { page = page[:0] }()
		return stream.Send(page)
	})
	if err != nil {
		return err
	}
	return stream.Send(page)
}

// askEach makes one call to each station at once, and returns the answers that came.
func askEach[Req, Resp any](ctx context.Context, s *Station, to []member.ID, m link.Method, req Req) map[member.ID]Resp {
	return askEachFor[Req, Resp](ctx, s, to, m, func(member.ID) Req { return req })
}

func askEachFor[Req, Resp any](ctx context.Context, s *Station, to []member.ID, m link.Method, req func(member.ID) Req) map[member.ID]Resp {
	answers := map[member.ID]Resp{}
	var mu sync.Mutex
	var wg sync.WaitGroup
	for _, id := range to {
		wg.Go(func() {
			if answer, err := link.Call[Req, Resp](ctx, s.x.Node, link.Target{ID: id}, m, req(id)); err == nil {
				mu.Lock()
				defer mu.Unlock()
				answers[id] = answer
			}
		})
	}
	wg.Wait()
	return answers
}
