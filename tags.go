package tidewater

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewater/internal/atlas"
	"tidewater/internal/chunk"
	"tidewater/internal/history"
)

const (
	claimedKey = "upkeep/claimed" // the tagged roots, as the shore last accepted them
	lateKey    = "upkeep/late"    // those of them that it had collected by then
)

// Tag implements DB.
func (p *Peer) Tag(ctx context.Context, name, root string) (string, error) {
	named, err := p.db.Resolve(ctx, root)
	if err != nil {
		return "", err
	}
	if err := p.db.Tag(name, named); err != nil {
		return "", err
	}
	if p.claimTags(ctx); slices.Contains(p.lateTags(), name) {
		return "", lateTagError(name)
	}
	return named.Hash.String(), nil
}

// Untag implements DB.
func (p *Peer) Untag(ctx context.Context, name string) error {
	err := p.db.Untag(name)
	if err == nil {
		p.claimTags(ctx)
	}
	return err
}

// unclaimed returns the tagged roots, and whether the shore was last told of others.
func (p *Peer) unclaimed() (roots []chunk.Hash, differ bool) {
	roots, err := p.db.Tagged()
	claimed, _, claimedErr := history.ReadNote[[]chunk.Hash](p.store, claimedKey)
	return roots, errors.Join(err, claimedErr) == nil && !slices.Equal(roots, claimed)
}

// claimTags has the stations retain the tagged roots. If that fails, status says so, and it is tried again.
func (p *Peer) claimTags(ctx context.Context) {
	p.upkeep.claiming.Lock()
	defer p.upkeep.claiming.Unlock()
	roots, differ := p.unclaimed()
	local := p.workingStation() != nil
	if !differ || p.isOnlyStation() && !local {
		return
	}
	late, err := p.x.Claim(ctx, roots, local)
	if err != nil {
		p.log.Debug("the stations don't know of the tags yet", "error", err)
		return
	}
	p.note(lateKey, late)
	p.note(claimedKey, roots)
}

// lateTags returns, in order, the tags that reached the stations after they had collected their roots.
func (p *Peer) lateTags() (names []string) {
	late, _, _ := history.ReadNote[[]chunk.Hash](p.store, lateKey)
	if len(late) == 0 {
		return nil
	}
	tags, _ := p.db.Tags()
	for name, root := range tags {
		if slices.ContainsFunc(atlas.RootsUnder(root), func(h chunk.Hash) bool { return slices.Contains(late, h) }) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

func lateTagError(name string) error {
	return fmt.Errorf("tag %q came too late: its root %w ashore, and can't be relied on; delete the tag, or move it to a newer root", name, ErrCollected)
}
