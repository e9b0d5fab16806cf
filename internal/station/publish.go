package station

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"tidewater/internal/chunk"
	"tidewater/internal/history"
	"tidewater/internal/link"
	"tidewater/internal/member"
	"tidewater/internal/op"
)

const (
	voteTimeout = 8 * time.Second
	// freshPatience is how long a request is held back for a root that witnesses
	// will call fresh, when they can be reached but aren't satisfied yet.
	freshPatience = 10 * time.Second
	// askerBytes is how much the coordinator sends in all to bring a root straight to
	// the stations that are waiting for it. Beyond that they get it by their feeds.
	askerBytes = 3 << 20
)

func (c *coordinator) publishLoop(ctx context.Context) { c.loop(ctx, c.publishStep) }

// publishStep puts the tip to the vote, and answers the requests that it
// satisfies. Those arrived before the vote began, which is what makes it fresh for them.
func (c *coordinator) publishStep(ctx context.Context) {
	c.mu.Lock()
	tip, frames, requests := c.tip, c.frames, c.requests
	if c.frames = nil; len(frames) > 0 {
		c.spread = time.Now()
	}
	c.mu.Unlock()
	past, pedigree := history.NewPast(ctx, c.s.shop.Reader, history.Settled(tip.Hash)), c.s.kin.Pedigrees.Publish(tip.Hash)
	requests = slices.DeleteFunc(slices.Clone(requests), func(r *request) bool { return !c.satisfied(ctx, tip, past, r) })
	if len(requests) == 0 && len(frames) == 0 {
		return
	}
	var askers []member.ID
	for _, r := range requests {
		askers = append(askers, r.from)
	}
	result := c.s.putToVote(ctx, tip, frames, askers)

	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	for _, r := range requests {
		if r.staleAt.IsZero() || c.merging {
			r.staleAt = now.Add(freshPatience)
		}
		switch {
		case !result.safe:
			r.waiting = "no second station has taken the root"
		case result.fresh || !result.hopeful || now.After(r.staleAt):
			answer := r.answer(tip, pedigree, result.fresh)
			answer.Spreading = now.Sub(c.spread) < feedPatience
			r.answered <- answer
			c.drop(r)
		}
	}
}

func (r *request) answer(root history.Root, pedigree history.Pedigree, fresh bool) settleNotice {
	n := settleNotice{Root: &root, Pedigree: pedigree, Fresh: fresh}
	for _, found := range r.conflicts.Conflicts {
		n.Conflicts, n.ConflictIDs = n.Conflicts+found.Count, append(n.ConflictIDs, found.IDs...)
	}
	listed := len(n.ConflictIDs)
	slices.Sort(n.ConflictIDs)
	n.ConflictIDs = slices.Compact(n.ConflictIDs)
	n.Conflicts -= int64(listed - len(n.ConflictIDs))
	return n
}

// satisfied reports whether root holds all that r asks for.
func (c *coordinator) satisfied(ctx context.Context, root history.Root, past *history.Past, r *request) bool {
	if !c.applied(ctx, root, past, r) {
		return false
	}
	for _, need := range r.needs {
		// No root holds a run without the roots that it builds on.
		if slices.ContainsFunc(r.offer.Runs, func(run history.Info) bool { return slices.Contains(run.Parent.Bases, need.Hash) }) {
			continue
		}
		if held, _ := c.s.kin.AtHand().Contains(ctx, root, need); !held {
			c.mu.Lock()
			defer c.mu.Unlock()
			if r.waiting = "it builds on a root whose commits can't be reached"; c.merging {
				r.waiting = ""
			} else if r.bringing != nil {
				r.waiting = r.bringing.waiting
			}
			return false
		}
	}
	return past.Err() == nil
}

// A tally is how a vote went.
type tally struct {
	safe    bool // the root's top tree and log are on two stations
	fresh   bool
	hopeful bool // a majority answered, so another vote may find a root fresh
}

// A poll is the witnesses' ballots so far.
type poll struct {
	ayes   lives // those who agreed, and in which life
	latest lives
}

// count strikes out any witness that has begun another life since it agreed: it may have lost the root again.
func (p poll) count(from member.ID, v vote) {
	if v.Counts && len(v.Beyond) == 0 {
		p.ayes[from] = v.Lives[from]
	}
	for id, life := range v.Lives {
		p.latest[id] = max(p.latest[id], life)
	}
	maps.DeleteFunc(p.ayes, func(id member.ID, life int64) bool { return life < p.latest[id] })
}

// putToVote sends a root to the witnesses and, if that is cheap, to the
// stations that wait for it. It returns as soon as the outcome is clear.
func (s *Station) putToVote(ctx context.Context, root history.Root, frames []chunk.Frame, askers []member.ID) tally {
	req := voteRequest{Root: root, Pedigree: s.kin.Pedigrees.Of(root.Hash), Frames: frames, Witnesses: s.roster().Witnesses(), Lives: s.meet(nil).Lives}
	to := s.audience(req, askers)
	type ballot struct {
		from member.ID
		vote
		err error
	}
	ballots := make(chan ballot, len(to))
	for _, id := range to {
		s.spawn(func(ctx context.Context) {
			ctx, cancel := context.WithTimeout(ctx, voteTimeout)
			defer cancel()
			v, err := link.Call[voteRequest, vote](ctx, s.x.Node, link.Target{ID: id}, voteMethod, req)
			if err == nil && len(v.Beyond) > 0 {
				err = s.hear(ctx, v.Beyond, id)
			}
			ballots <- ballot{id, v, err}
		})
	}
	var t tally
	var copies, heard int
	votes := poll{ayes: lives{}, latest: lives{}}
	needed, silent := majority(len(req.Witnesses)), slices.Clone(req.Witnesses)
	for range to {
		var b ballot
		select {
		case b = <-ballots:
		case <-ctx.Done():
			return tally{}
		}
		silent = slices.DeleteFunc(silent, func(id member.ID) bool { return id == b.from })
		if b.err == nil {
			copies++
		}
		if b.err == nil && slices.Contains(req.Witnesses, b.from) {
			if !b.Stuck {
				heard++
			}
			votes.count(b.from, b.vote)
			s.meet(b.Lives)
		} else if _, answered := errors.AsType[*link.RemoteError](b.err); !answered && errors.Is(b.err, op.ErrUnreachable) {
			s.x.Health.Failed(b.from)
		}
		agreed := len(votes.ayes)
		t = tally{safe: copies >= 2 || copies == 1 && !s.needsCopy(), fresh: agreed >= needed, hopeful: heard >= needed}
		if t.safe && (t.fresh || agreed+len(silent) < needed && (t.hopeful || heard+len(silent) < needed)) {
			break
		}
	}
	return t
}

func (s *Station) audience(req voteRequest, askers []member.ID) []member.ID {
	size := 0
	for _, f := range req.Frames {
		size += len(f.Body) + 2*len(f.Hash)
	}
	to := append(slices.Clone(req.Witnesses), s.self)
	slices.SortFunc(askers, member.ID.Compare)
	if askers = slices.Compact(askers); size > 0 && size*len(askers) <= askerBytes {
		to = append(to, askers...)
	}
	isUp := func(id member.ID) bool { return id != s.self && !s.x.Health.Down(id) }
	if !slices.ContainsFunc(req.Witnesses, isUp) {
		others := s.others()
		if i := slices.IndexFunc(others, isUp); i >= 0 {
			to = append(to, others[i]) // for a second copy
		}
	}
	slices.SortFunc(to, member.ID.Compare)
	return slices.Compact(to)
}
