package tidewater

import (
	"context"
	"errors"
	"io"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/blame"
	"tidewater/internal/db/core"
	"tidewater/internal/db/review"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/peer"
)

// A LogQuery asks for some of a root's commits.
type LogQuery struct {
	Root   string `json:"root,omitempty"`
	Author string `json:"author,omitempty"` // a member's name or id; empty for anyone
	Since  string `json:"since,omitempty"`  // a root that lacks them; empty for the beginning
	Limit  int    `json:"limit,omitempty"`  // of the newest; 0 for all
}

// LogWith implements DB.
func (p *Peer) LogWith(ctx context.Context, q LogQuery) ([]CommitInfo, error) {
	ctx = op.Begin(ctx)
	ctx = p.core.OfflineIfAtSea(fetch.ForReading(ctx), q.Root)
	named, err := p.core.DB.Roots.Resolve(ctx, q.Root)
	if err != nil {
		return nil, p.core.ExplainIfOffline(ctx, err)
	}
	commits, err := p.selectCommits(ctx, named.Version, q)
	for i, c := range commits {
		if i == 0 || c.Invite != commits[i-1].Invite {
			p.core.Directory.Want(c.Invite)
		}
	}
	p.core.FetchNames(ctx)
	log := make([]CommitInfo, len(commits))
	for i, c := range commits {
		log[i] = p.commitInfo(c)
	}
	return log, peer.Unseen(p.core.ExplainIfOffline(ctx, err), "only the commits aboard are listed, and most of other members' are not")
}

// selectCommits lists those of a version that a query asks for, the newest first.
func (p *Peer) selectCommits(ctx context.Context, v history.Version, q LogQuery) (_ []core.Logged, err error) {
	if q.Author+q.Since == "" {
		return p.core.Blame.Log(ctx, p.core.DB, v, max(q.Limit, 0))
	}
	var s blame.Selection
	if q.Author != "" {
		if s.By, err = p.core.Recognize(ctx, q.Author); err != nil {
			return nil, err
		}
	}
	if q.Since != "" {
		since, err := p.resolveLog(ctx, q.Since)
		if err != nil {
			return nil, err
		}
		s.Since = since.Version
	}
	return s.Log(fetch.AsBestEffort(ctx, nil), p.core.DB, v, max(q.Limit, 0))
}

// resolveLog resolves a root of which only the log is wanted. That is kept when the root is collected.
func (p *Peer) resolveLog(ctx context.Context, root string) (history.Named, error) {
	named, err := p.core.DB.Roots.Resolve(fetch.AsBestEffort(ctx, nil), root)
	if errors.Is(err, ErrCollected) && len(named.Version.Bases) > 0 {
		err = nil
	}
	return named, err
}

// A Review is what has come between two roots.
type Review struct {
	Since    string     `json:"since"`
	Root     string     `json:"root"`
	Stale    *Stale     `json:"stale,omitempty"`
	HandIns  []HandIn   `json:"hand_ins"`           // the latest first
	Unjudged []Unjudged `json:"unjudged,omitempty"` // says so if Since has been collected
}

// A HandIn is one member's commits. It counts the records that they edit by how those differ between the two roots, so a
// record that two members have edited counts for both, and one that is as it was for neither.
type HandIn struct {
	Author
	Commits  int64     `json:"commits"`
	First    time.Time `json:"first"` // by that member's clock
	Last     time.Time `json:"last"`
	Added    int64     `json:"added"`
	Changed  int64     `json:"changed"`
	Removed  int64     `json:"removed"`
	Breaches Breaches  `json:"breaches"` // of the rules in force, in those records as they are now
}

// Review implements DB.
func (p *Peer) Review(ctx context.Context, since string) (Review, error) {
	if since == "" {
		published, err := p.Publications(ctx)
		if since = p.core.DB.Empty().Hash.String(); err != nil {
			return Review{}, err
		} else if len(published) > 0 {
			since = published[0].Source
		}
	}
	r, err := reread(ctx, p, nil, func(ctx context.Context, _ io.Writer) (Review, error) { return p.review(ctx, since, false) }, since)
	if errors.Is(err, ErrCollected) {
		r, err = p.review(op.Afresh(ctx), since, true)
		r.Unjudged = []Unjudged{{Kind: "collected", Message: "That root has been collected, so the counts go by the records as they are now: " +
			"one that was replaced counts as added, and one that was undone counts still. Tag a root to compare with it for longer."}}
	}
	return r, err
}

func (p *Peer) review(ctx context.Context, since string, collected bool) (Review, error) {
	ctx = p.core.OfflineIfAtSea(fetch.ForTrees(ctx), "")
	from, err := p.resolveLog(ctx, since)
	if err == nil && !collected {
		from, _, err = p.core.DB.Roots.ResolveToRead(ctx, since) // which holds only the head
	}
	if err != nil {
		return Review{}, p.core.ExplainIfOffline(ctx, err)
	}
	head, release, err := p.core.DB.Roots.ResolveToRead(ctx, "")
	defer release()
	if err != nil {
		return Review{}, err
	}
	var all []review.HandIn
	_, rules, err := p.core.Rules.InForce(ctx)
	if err == nil {
		all, err = review.HandIns(ctx, p.core.DB, from.Version, head.Version, collected, rules)
	}
	if errors.Is(err, ErrPartial) {
		return Review{}, op.Unreachable("no station is in reach, and what has come since %s is not all aboard; review it in port", since)
	} else if err != nil {
		return Review{}, p.core.Explain(ctx, err, from.Version, head.Version)
	}
	for _, h := range all {
		p.core.Directory.Want(h.Member.Invite)
	}
	p.core.FetchNames(ctx)
	r := Review{Since: from.Hash.String(), Root: head.Hash.String(), Stale: p.stale(""), HandIns: make([]HandIn, len(all))}
	for i, h := range all {
		first, last := time.UnixMilli(h.First).UTC(), time.UnixMilli(h.Last).UTC()
		r.HandIns[i] = HandIn{p.author(h.Member), h.Commits, first, last, h.Added, h.Changed, h.Removed, h.Breaches}
	}
	return r, nil
}
