package peer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/db/roots"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/member"
	"tidewater/internal/station"
	"tidewater/internal/store/chunk"
)

const (
	claimedKey = "upkeep/claimed" // the tags, as the shore last accepted them
	lateKey    = "upkeep/late"    // those of their roots that it had collected by then

	// Tags are claimed again in case a copy of this folder has withdrawn one: at every sync that was asked
	// for, after automaticRenewal at the others, and otherwise after renewInterval.
	automaticRenewal = time.Minute
	renewInterval    = 24 * time.Hour

	// mostRedrawn is well within the withdrawals that stations remember of a member.
	mostRedrawn = 1 << 10
)

type claimed struct {
	IDs  []string
	Time time.Time
}

// Tag names a root on this peer, and claims it ashore. To repeat a late tag makes its root again, if a restore has lost it.
func (p *Peer) Tag(ctx context.Context, name, root string) (string, error) {
	ctx = op.Begin(ctx)
	named, err := p.DB.Roots.Resolve(ctx, root)
	if err != nil {
		return "", err
	}
	if shared, ok := p.Directory.Tags()[name]; ok && shared != named.Hash {
		return "", op.BadInput("the shared tag %q names another root; choose another name", name)
	}
	if err := p.DB.Roots.CheckHidesNoRoot(ctx, name, named.Hash); err != nil {
		return "", err
	}
	if named, err = p.DB.Roots.MergeAgain(ctx, named); err != nil {
		return "", fmt.Errorf("another peer merged that root, and a tag can hold it only once it is merged here too: %w", err)
	}
	before, err := p.DB.Roots.Tags()
	repeated := before[name].Hash == named.Hash && slices.Contains(p.lateTags(), name)
	if err = history.SkipUnreadable(err); err == nil {
		err = p.DB.Roots.Tag(name, named)
	}
	if err != nil {
		return "", err
	}
	if p.claimTagsInTime(ctx); repeated && !p.IsStation() && p.Online() && slices.Contains(p.lateTags(), name) {
		if err := p.remakeAnySize(ctx, named.Hash); err != nil {
			return "", fmt.Errorf("%w; making it again failed: %v", lateTagError(name), err)
		}
	}
	if !slices.Contains(p.lateTags(), name) {
		return named.Hash.String(), nil
	} else if old, moved := before[name]; moved && old.Hash != named.Hash {
		return "", p.moveTagBack(ctx, name, old, named.Hash)
	}
	return "", lateTagError(name)
}

// moveTagBack undoes the move of a tag to a collected root, and returns the command's error. The old root is still
// there, as the stations keep it for a retention period after its claim is withdrawn.
func (p *Peer) moveTagBack(ctx context.Context, name string, old history.Named, collected chunk.Hash) error {
	if err := p.DB.Roots.Tag(name, old); err != nil {
		return fmt.Errorf("%w; moving it back to root %s failed: %w", lateTagError(name), old.Hash, err)
	}
	p.claimTagsInTime(ctx)
	return fmt.Errorf("root %s %w ashore, or lost in a restore, so tag %q stays on root %s", collected.Short(), core.ErrCollected, name, old.Hash.Short())
}

// Untag removes a tag, and withdraws its claim. It also forgets the earlier root of a shared tag that has moved.
func (p *Peer) Untag(ctx context.Context, name string) error {
	ctx = op.Begin(ctx)
	moved, err := p.Directory.AcceptMove(name)
	if err != nil {
		return err
	}
	if err = p.DB.Roots.Untag(name); err == nil {
		p.claimTagsInTime(ctx)
	} else if moved && errors.Is(err, op.ErrBadInput) { // it has no tag of its own
		return nil
	}
	return err
}

// ShareTag has the witnesses agree on a name for a settled root, and tags it here too.
func (p *Peer) ShareTag(ctx context.Context, name, root string) (string, error) {
	ctx = op.Begin(ctx)
	if err := roots.CheckTagName(name, true); err != nil {
		return "", err
	}
	named, err := p.rootToShare(ctx, name, root)
	if err != nil {
		return "", err
	}
	if !named.Version.IsSettled() || named.MadeOf != nil && !p.DB.Roots.SettledAshore(ctx, named.Hash) {
		return "", op.BadInput("the stations have not settled root %s, so others may not be able to read it; sync, and share the root that that returns", named.Hash.Short())
	}
	if p.Self.Role() < member.Boat {
		return "", op.BadInput("this peer is a reader, and can't share a tag")
	}
	if err := p.DB.Roots.CheckKnown(ctx, named); err != nil {
		return "", err
	}
	if err := cmp.Or(p.DB.RefuseIfRetired(), p.DB.Commits.RoomForNote()); err != nil { // for the own tag, which comes when the name can't be taken back
		return "", err
	}
	if err := p.share(ctx, name, named.Hash); err != nil {
		return "", err
	}
	if root, err = p.Tag(ctx, name, named.Hash.String()); err != nil {
		return "", fmt.Errorf("root %s is now shared as %q, but this peer's own tag of it failed: %w", named.Hash.Short(), name, err)
	}
	return root, nil
}

// rootToShare resolves a root. If this peer has a tag of that name, the root is that tag's, and may be no other.
func (p *Peer) rootToShare(ctx context.Context, name, root string) (history.Named, error) {
	tags, err := p.DB.Roots.Tags()
	own, isTagged := tags[name]
	if err != nil {
		return own, err
	} else if !isTagged {
		return p.DB.Roots.ResolveSettled(ctx, root)
	}
	named, err := p.DB.Roots.ResolveSettled(ctx, cmp.Or(root, own.Hash.String()))
	if err != nil || named.Hash == own.Hash {
		return named, err
	} else if settled, err := p.DB.Roots.ResolveSettled(ctx, own.Hash.String()); err == nil && settled.Hash == named.Hash {
		return named, nil
	}
	return named, op.BadInput("%q would be ambiguous, as this peer's own tag of that name is on root %s, so nothing was shared; "+
		"delete that tag, or choose another name", name, own.Hash.Short())
}

// share has a station that isn't serving catch up too, as a majority may need it.
func (p *Peer) share(ctx context.Context, name string, root chunk.Hash) error {
	share := func(claim claimer) error {
		if !root.IsZero() {
			if err := p.secureAshore(ctx, root, claim); err != nil {
				return err
			}
		}
		return p.Directory.Share(ctx, name, root)
	}
	switch {
	case !p.IsStation():
		return share(p.Exchange.ClaimAt)
	case p.IsOnlyStation():
		if named, _, err := (history.Names{Store: p.Store}).Get(root); err != nil || named.Collected {
			return cmp.Or(err, errTooLateToShare(root))
		}
		return p.Directory.Share(ctx, name, root)
	}
	return p.WithStation(func(s *station.Station) error {
		return s.Witnessing(ctx, func() error {
			return share(func(ctx context.Context, _ member.ID, c exchange.Claim) (exchange.ClaimAnswer, error) {
				return s.Claim(ctx, c)
			})
		})
	})
}

type claimer func(ctx context.Context, station member.ID, c exchange.Claim) (exchange.ClaimAnswer, error)

// secureAshore has the stations retain a root for another retention period, and fails if it is too late for that.
// It must come before a name is agreed, as that can't be taken back.
func (p *Peer) secureAshore(ctx context.Context, root chunk.Hash, claim claimer) error {
	return p.Directory.Ashore(ctx, "have the stations keep the root", func(ctx context.Context, at member.ID) error {
		if err := p.lockClaiming(ctx); err != nil { // or the withdrawal could come first
			return err
		}
		defer p.Upkeep.Claiming.Unlock()
		id, err := p.DB.Roots.PassingTagID()
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeoutCause(ctx, exchange.ClaimTimeout, op.ErrUnreachable)
		defer cancel()
		answer, err := claim(ctx, at, exchange.Claim{Tags: map[string][]chunk.Hash{id: {root}}, Linger: p.Directory.LingerFor(ctx, at)})
		switch unknown := slices.Contains(answer.Unknown, root); {
		case err != nil:
			return err
		case slices.Contains(answer.Late, root) || unknown && answer.Everyone:
			return errTooLateToShare(root)
		case unknown:
			return op.Unreachable("no station in reach knows root %s, so nothing was shared", root.Short())
		}
		return nil
	})
}

func errTooLateToShare(root chunk.Hash) error {
	return fmt.Errorf("root %s %w ashore, or lost in a restore, and can't be relied on, so nothing was shared; share a newer root", root.Short(), core.ErrCollected)
}

// UnshareTag removes a shared tag, and this peer's own tag of that name and root.
func (p *Peer) UnshareTag(ctx context.Context, name string) error {
	ctx = op.Begin(ctx)
	if err := p.share(ctx, name, chunk.Hash{}); err != nil {
		return err
	}
	// The member who shared it has a tag of its own on that root. One on another root has only the name in common.
	tags, err := p.DB.Roots.Tags()
	if own, ok := tags[name]; err != nil || !ok || !p.Directory.Named(name, own.Hash) {
		return err
	}
	return p.Untag(ctx, name)
}

// Unclaimed returns this peer's claim, whether the shore was last told of another, and whether it is due to be told again.
func (p *Peer) Unclaimed() (claim exchange.Claim, differ, due bool) {
	return p.unclaimedFor(renewInterval)
}

func (p *Peer) unclaimedFor(interval time.Duration) (claim exchange.Claim, differ, due bool) {
	var err error
	claim.Tags, claim.Withdrawn, err = p.DB.Roots.TagClaims()
	if err != nil {
		return claim, false, false
	}
	last, _, err := history.ReadMeta[claimed](p.Store, claimedKey)
	if err != nil {
		return claim, true, true // claiming again does no harm
	}
	differ = len(claim.Withdrawn) > 0 || p.DB.Roots.HasInheritedTags() || !slices.Equal(slices.Sorted(maps.Keys(claim.Tags)), last.IDs)
	return claim, differ, differ || len(claim.Tags) > 0 && time.Since(last.Time).Abs() >= interval
}

// ClaimTags has the stations retain the tagged roots. If that fails, status says so, and it is tried again.
func (p *Peer) ClaimTags(ctx context.Context) { p.RenewClaim(ctx, renewInterval) }

// claimTagsInTime is ClaimTags as the last step of a command.
func (p *Peer) claimTagsInTime(ctx context.Context) {
	ctx, cancel := op.Last(ctx)
	defer cancel()
	p.ClaimTags(ctx)
}

// lockClaiming fails if ctx ends first. At sea, upkeep may hold that lock for seconds as it looks for a station.
func (p *Peer) lockClaiming(ctx context.Context) (err error) {
	for err == nil && !p.Upkeep.Claiming.TryLock() {
		err = op.Sleep(ctx, 10*time.Millisecond)
	}
	return err
}

// RenewClaim is ClaimTags, also for tags that have not changed if they were last claimed so long ago.
func (p *Peer) RenewClaim(ctx context.Context, interval time.Duration) {
	if p.lockClaiming(ctx) != nil {
		return
	}
	defer p.Upkeep.Claiming.Unlock()
	// A root that is not claimed is collected, so what earlier steps have lost doesn't count.
	ctx = op.Afresh(ctx)
	_ = p.DB.Roots.AdoptTags() // until that works, they are claimed under the ids that they came with
	for range 2 {              // a tag that a copy has withdrawn, or whose root is made again, gets a new id, to be claimed at once
		claim, _, due := p.unclaimedFor(interval)
		interval = renewInterval
		local := p.WorkingStation() != nil
		if !due || p.IsOnlyStation() && !local {
			return
		}
		claim.AddAliases(p.DB.Roots.TagAliases(ctx))
		answer, err := p.Exchange.Claim(ctx, claim, local)
		if err == nil {
			err = p.DB.Roots.Withdrawn(append(claim.Withdrawn, answer.Withdrawn...))
		}
		if err != nil {
			p.Log.Debug("the stations don't know of the tags yet", "error", err)
			return
		}
		p.Note(lateKey, append(answer.Late, p.remake(ctx, p.lostAshore(answer))...))
		p.Note(claimedKey, claimed{IDs: slices.Sorted(maps.Keys(claim.Tags)), Time: time.Now()})
		if len(claim.Tags) <= mostRedrawn && p.DB.Commits.RoomForNote() == nil {
			_ = p.DB.Roots.RedrawTags() // they stay claimed under their old ids
		}
	}
}

// lostAshore returns the roots of a claim that the shore once settled, and that every station has since denied knowing.
// It adds the merges that stand on a root which none knows.
func (p *Peer) lostAshore(answer exchange.ClaimAnswer) []chunk.Hash {
	before, _, _ := history.ReadMeta[[]chunk.Hash](p.Store, lateKey)
	unknown := map[chunk.Hash]bool{}
	for _, h := range answer.Unknown {
		unknown[h] = true
	}
	return slices.DeleteFunc(slices.Collect(maps.Keys(unknown)), func(h chunk.Hash) bool {
		named, _, err := history.Names{Store: p.Store}.Get(h)
		baseless := named.MadeOf != nil && slices.ContainsFunc(named.MadeOf.Bases, func(base chunk.Hash) bool { return unknown[base] })
		return err != nil || named.MergedHere() && !baseless || !answer.Everyone && !slices.Contains(before, h)
	})
}

func (p *Peer) remaker() *roots.Remaker {
	return &roots.Remaker{DB: p.DB.Roots, Retained: func(ctx context.Context, roots []chunk.Hash) ([]chunk.Hash, error) {
		answer, err := p.Exchange.Claim(ctx, exchange.Claim{Ask: roots}, false)
		return answer.Retained, err
	}}
}

// remakeAnySize makes a tagged root again if it is lost, and claims it. That may fetch all commits, so no sync does it.
func (p *Peer) remakeAnySize(ctx context.Context, root chunk.Hash) error {
	claim, _, _ := p.Unclaimed()
	answer, err := p.Exchange.Claim(ctx, exchange.Claim{Tags: claim.Tags}, false)
	if err != nil || !slices.Contains(p.lostAshore(answer), root) {
		return err
	}
	r := p.remaker()
	r.AnySize = true
	if _, err = r.Remake(ctx, root); err == nil {
		p.claimTagsInTime(ctx)
	}
	return err
}

// remake makes lost roots again that are near a retained one, and returns those that stay lost.
func (p *Peer) remake(ctx context.Context, lost []chunk.Hash) []chunk.Hash {
	r := p.remaker()
	return slices.DeleteFunc(lost, func(h chunk.Hash) bool {
		remade, err := r.Remake(ctx, h)
		if err != nil {
			p.Log.Debug("a tagged root that the stations have lost was not made again", "error", err)
		}
		return remade
	})
}

// lateTags returns, in order, the tags that reached the stations after they had collected their roots.
func (p *Peer) lateTags() (names []string) {
	late, _, _ := history.ReadMeta[[]chunk.Hash](p.Store, lateKey)
	if len(late) == 0 {
		return nil
	}
	tags, _ := p.DB.Roots.Tags()
	for name, root := range tags {
		if slices.ContainsFunc(p.DB.Roots.RootsUnderTag(root), func(h chunk.Hash) bool { return slices.Contains(late, h) }) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

func lateTagError(name string) error {
	return fmt.Errorf("tag %q came too late: its root %w ashore, or lost in a restore, and can't be relied on; "+
		"delete the tag, or move it to a newer root; after a restore, the same tag once more in port makes the root from its commits", name, core.ErrCollected)
}
