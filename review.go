package tidewater

import (
	"context"

	"tidewater/internal/base/op"
	"tidewater/internal/db/blame"
	"tidewater/internal/db/core"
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

// LogWith implements FullDB.
func (p *Peer) LogWith(ctx context.Context, q LogQuery) ([]CommitInfo, error) {
	ctx = op.Begin(ctx)
	ctx = p.core.OfflineIfAtSea(fetch.ForReading(ctx), q.Root)
	named, err := p.core.DB.Roots.Resolve(ctx, q.Root)
	if err != nil {
		return nil, p.core.ExplainIfOffline(ctx, err)
	}
	commits, err := p.selectCommits(ctx, named.Version, q)
	p.learnNames(ctx, commits)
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
		since, err := p.core.DB.Roots.Resolve(ctx, q.Since)
		if err != nil {
			return nil, err
		}
		s.Since = since.Version
	}
	return s.Log(ctx, p.core.DB, v, max(q.Limit, 0))
}

func (p *Peer) learnNames(ctx context.Context, commits []core.Logged) {
	for i, c := range commits {
		if i == 0 || c.Invite != commits[i-1].Invite {
			p.core.Directory.Want(c.Invite)
		}
	}
	p.core.FetchNames(ctx)
}
