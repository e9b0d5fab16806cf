package station

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"tidewater/internal/chunk"
	"tidewater/internal/history"
	"tidewater/internal/member"
	"tidewater/internal/op"
	"tidewater/internal/prolly"
)

// A store may hold any part of a tree, so a segment that it holds whole is marked.
const wholePrefix = "station/whole/"

const (
	// custodyDelay leaves time for copies that are on their way anyway.
	custodyDelay    = time.Second
	custodyInterval = 5 * time.Minute
	custodyRetry    = 3 * time.Second
	repairPatience  = 5 * time.Second
	repairBatch     = 32
)

// custody is what the last look at this station's share found.
type custody struct {
	looking sync.Mutex

	mu       sync.Mutex
	head     history.Root
	roster   chunk.Hash
	segments int64
	problem  error
}

func (s *Station) holdsWhole(segment chunk.Hash) bool {
	_, ok, _ := s.store.Meta(wholePrefix + segment.String())
	return ok
}

// markWhole makes segments that the store holds durable, with their marks.
func (s *Station) markWhole(segments []prolly.Subtree) error {
	var b chunk.Batch
	for _, seg := range segments {
		b.Set(wholePrefix+seg.Hash.String(), nil)
	}
	return s.persist(&b)
}

func (s *Station) inCustody(key []byte) bool {
	return slices.Contains(s.roster().Custodians(key), s.self)
}

// whole reports whether this station holds its share of the head.
func (s *Station) whole() bool {
	c := &s.custody
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.problem == nil && c.head == s.Head() && c.roster == s.roster().Digest()
}

// custodyLoop fetches whatever this station should hold and doesn't: after it
// joined, was away or lost its disk, or when another station has left.
func (s *Station) custodyLoop(ctx context.Context) {
	for {
		heads, roster, pause := s.heads.changed.listen(), s.x.Book.Changed(), custodyInterval
		if err := s.takeCustody(ctx, false); err != nil && ctx.Err() == nil {
			s.log.Warn("this station lacks part of its share", "error", err)
			pause = custodyRetry
		}
		if !await(ctx, pause, heads, roster) || op.Sleep(ctx, custodyDelay) != nil {
			return
		}
	}
}

// takeCustody makes this station hold its share of the head's segments and
// runs. Unless it is thorough, it trusts the marks and its own last look.
func (s *Station) takeCustody(ctx context.Context, thorough bool) error {
	c := &s.custody
	c.looking.Lock()
	defer c.looking.Unlock()
	head, roster, since := s.Head(), s.roster().Digest(), s.db.Empty()
	if !thorough && c.problem == nil && c.roster == roster {
		since = c.head
	}
	ctx = op.WithTimeout(ctx, repairPatience)
	segments, err := s.takeSegments(ctx, head, thorough)
	err = errors.Join(err, s.takeRuns(ctx, since, head))
	c.mu.Lock()
	defer c.mu.Unlock()
	c.head, c.roster, c.segments, c.problem = head, roster, segments, err
	return err
}

func (s *Station) takeSegments(ctx context.Context, root history.Root, thorough bool) (int64, error) {
	segments, err := s.shop.Segments(ctx, root)
	if err != nil {
		return 0, err
	}
	segments = slices.DeleteFunc(segments, func(seg prolly.Subtree) bool { return !s.inCustody(seg.Anchor) })
	share := int64(len(segments))
	segments = slices.DeleteFunc(segments, func(seg prolly.Subtree) bool { return !thorough && s.holdsWhole(seg.Hash) })
	var failure error
	for batch := range slices.Chunk(segments, repairBatch) {
		if err = s.complete(ctx, batch); err == nil {
			err = s.markWhole(batch)
		}
		if err != nil {
			failure = fmt.Errorf("segments of root %s: %w", root.Hash.Short(), err)
		}
	}
	return share, failure
}

// takeRuns fetches this station's share of the runs that head has and since hasn't.
func (s *Station) takeRuns(ctx context.Context, since, head history.Root) error {
	var want []history.Stretch
	err := history.DiffLogs(ctx, s.shop.Reader, since, head, func(old, now history.Tip) error {
		if old.Seq < now.Seq && s.inCustody(now.Writer[:]) {
			want = append(want, history.Stretch{Writer: now.Writer, From: old.Seq + 1, To: now.Seq})
		}
		return nil
	})
	if err != nil || len(want) == 0 {
		return err
	}
	runs, err := s.db.FindRuns(ctx, want)
	if err != nil {
		return err
	}
	for _, h := range basesOf(runs) {
		if _, err := s.holdBase(ctx, h); err != nil {
			return err
		}
	}
	return s.db.Shelve(ctx, runs)
}

// Status is how a station is doing.
type Status struct {
	Coordinator member.ID
	Segments    int64 // in its custody
	Unsettled   int64 // runs in its inbox
	Whole       bool  // it holds its share of the head
	AllWhole    bool  // so does every other station, and all are up
	Waiting     []string
}

// Status reports how this station is doing.
func (s *Station) Status(ctx context.Context) (Status, error) {
	st := Status{Coordinator: s.Coordinator(), Whole: s.whole()}
	s.custody.mu.Lock()
	if st.Segments = s.custody.segments; s.custody.problem != nil {
		st.Waiting = append(st.Waiting, "this station lacks part of its share: "+s.custody.problem.Error())
	}
	s.custody.mu.Unlock()
	if !s.caughtUp() {
		st.Waiting = append(st.Waiting, "this station has not heard from enough witnesses since it started")
	}
	others := s.others()
	if len(others) > smallFleet && st.Coordinator != s.self {
		st.AllWhole = st.Whole && s.pulse.lastFrom(st.Coordinator).AllWhole
	} else {
		behind := s.incomplete(others)
		st.AllWhole, st.Waiting = st.Whole && len(behind) == 0, append(st.Waiting, behind...)
	}
	runs, err := s.unsettled(ctx)
	st.Unsettled = int64(len(runs))
	s.inbox.mu.Lock()
	defer s.inbox.mu.Unlock()
	for w, why := range s.inbox.waiting {
		if why != "" {
			st.Waiting = append(st.Waiting, fmt.Sprintf("commits of writer %s: %s", w, why))
		}
	}
	return st, err
}

// incomplete says which of the stations are down, or lack part of their share of this one's head.
func (s *Station) incomplete(ids []member.ID) (reasons []string) {
	for _, id := range ids {
		if last := s.pulse.lastFrom(id); s.x.Health.Down(id) {
			reasons = append(reasons, fmt.Sprintf("station %s is down", id))
		} else if !last.Whole || last.Roster != s.roster().Digest() || len(last.Heads) == 0 || last.Heads[0] != s.Head() {
			reasons = append(reasons, fmt.Sprintf("station %s is still fetching its share", id))
		}
	}
	return reasons
}

// Repair makes this station hold its share, without trusting what it noted before.
func (s *Station) Repair(ctx context.Context) error { return s.takeCustody(ctx, true) }
