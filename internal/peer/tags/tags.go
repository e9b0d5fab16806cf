// Package tags names roots, for one peer or for every member, and has the stations retain those roots.
package tags

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/db/roots"
	"tidewater/internal/model/history"
	"tidewater/internal/net/directory"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/member"
	"tidewater/internal/station"
	"tidewater/internal/store/chunk"
)

const (
	claimedKey = "upkeep/claimed" // the tags, as the shore last accepted them
	lateKey    = "upkeep/late"    // those of their roots that it had collected by then

	// Tags are claimed again in case a copy of this folder has withdrawn one: at every sync that was asked
	// for, after AutomaticRenewal at the others, and otherwise after renewInterval.
	AutomaticRenewal = time.Minute
	renewInterval    = 24 * time.Hour

	// mostRedrawn is well within the withdrawals that stations remember of a member.
	mostRedrawn = 1 << 10
)

// A Host is the peer whose tags they are.
type Host interface {
	IsStation() bool
	IsOnlyStation() bool
	Online() bool
	WorkingStation() *station.Station
	WithStation(func(*station.Station) error) error
	Note(key string, value any)
}

// Tags are those of one peer.
type Tags struct {
	host      Host
	db        *atlas.DB
	exchange  *exchange.Exchange
	directory *directory.Directory
	Claiming  sync.Mutex // held while a claim is on its way
}

// New returns the tags in db's folder.
func New(host Host, db *atlas.DB, x *exchange.Exchange, d *directory.Directory) *Tags {
	return &Tags{host: host, db: db, exchange: x, directory: d}
}

// Tag names a root on this peer, and claims it ashore. To repeat a late tag makes its root again, if a restore has lost it.
func (t *Tags) Tag(ctx context.Context, name, root string) (string, error) {
	ctx = op.Begin(ctx)
	named, err := t.db.Roots.Resolve(ctx, root)
	if err != nil {
		return "", err
	}
	if shared, ok := t.directory.Tags()[name]; ok && shared != named.Hash {
		return "", op.BadInput("the shared tag %q names another root; choose another name", name)
	}
	if err := t.db.Roots.CheckHidesNoRoot(ctx, name, named.Hash); err != nil {
		return "", err
	}
	if named, err = t.db.Roots.MergeAgain(ctx, named); err != nil {
		return "", fmt.Errorf("another peer merged that root, and a tag can hold it only once it is merged here too: %w", err)
	}
	before, err := t.db.Roots.Tags()
	repeated := before[name].Hash == named.Hash && slices.Contains(t.Late(), name)
	if err = history.SkipUnreadable(err); err == nil {
		err = t.db.Roots.Tag(name, named)
	}
	if err != nil {
		return "", err
	}
	if t.claimInTime(ctx); repeated && !t.host.IsStation() && t.host.Online() && slices.Contains(t.Late(), name) {
		if err := t.remakeAnySize(ctx, named.Hash); err != nil {
			return "", fmt.Errorf("%w; making it again failed: %v", LateError(name), err)
		}
	}
	if !slices.Contains(t.Late(), name) {
		return named.Hash.String(), nil
	} else if old, moved := before[name]; moved && old.Hash != named.Hash {
		return "", t.moveTagBack(ctx, name, old, named.Hash)
	}
	return "", LateError(name)
}

// moveTagBack undoes the move of a tag to a collected root, and returns the command's error. The old root is still
// there, as the stations keep it for a retention period after its claim is withdrawn.
func (t *Tags) moveTagBack(ctx context.Context, name string, old history.Named, collected chunk.Hash) error {
	if err := t.db.Roots.Tag(name, old); err != nil {
		return fmt.Errorf("%w; moving it back to root %s failed: %w", LateError(name), old.Hash, err)
	}
	t.claimInTime(ctx)
	return fmt.Errorf("root %s %w ashore, or lost in a restore, so tag %q stays on root %s", collected.Short(), core.ErrCollected, name, old.Hash.Short())
}

// Untag removes a tag, and withdraws its claim. It also forgets the earlier root of a shared tag that has moved.
func (t *Tags) Untag(ctx context.Context, name string) error {
	ctx = op.Begin(ctx)
	moved, err := t.directory.AcceptMove(name)
	if err != nil {
		return err
	}
	if err = t.db.Roots.Untag(name); err == nil {
		t.claimInTime(ctx)
	} else if moved && errors.Is(err, op.ErrBadInput) { // it has no tag of its own
		return nil
	}
	return err
}

// ShareTag has the witnesses agree on a name for a settled root, and tags it here too.
func (t *Tags) ShareTag(ctx context.Context, name, root string) (string, error) {
	ctx = op.Begin(ctx)
	if err := roots.CheckTagName(name, true); err != nil {
		return "", err
	}
	named, err := t.rootToShare(ctx, name, root)
	if err != nil {
		return "", err
	}
	if !named.Version.IsSettled() || named.MadeOf != nil && !t.db.Roots.SettledAshore(ctx, named.Hash) {
		return "", op.BadInput("the stations have not settled root %s, so others may not be able to read it; sync, and share the root that that returns", named.Hash.Short())
	}
	if t.exchange.Self.Role() < member.Boat {
		return "", op.BadInput("this peer is a reader, and can't share a tag")
	}
	if err := t.db.Roots.CheckKnown(ctx, named); err != nil {
		return "", err
	}
	if err := cmp.Or(t.db.RefuseIfRetired(), t.db.Commits.RoomForNote()); err != nil { // for the own tag, which comes when the name can't be taken back
		return "", err
	}
	if err := t.share(ctx, name, named.Hash); err != nil {
		return "", err
	}
	if root, err = t.Tag(ctx, name, named.Hash.String()); err != nil {
		return "", fmt.Errorf("root %s is now shared as %q, but this peer's own tag of it failed: %w", named.Hash.Short(), name, err)
	}
	return root, nil
}

// rootToShare resolves a root. If this peer has a tag of that name, the root is that tag's, and may be no other.
func (t *Tags) rootToShare(ctx context.Context, name, root string) (history.Named, error) {
	tags, err := t.db.Roots.Tags()
	own, isTagged := tags[name]
	if err != nil {
		return own, err
	} else if !isTagged {
		return t.db.Roots.ResolveSettled(ctx, root)
	}
	named, err := t.db.Roots.ResolveSettled(ctx, cmp.Or(root, own.Hash.String()))
	if err != nil || named.Hash == own.Hash {
		return named, err
	} else if settled, err := t.db.Roots.ResolveSettled(ctx, own.Hash.String()); err == nil && settled.Hash == named.Hash {
		return named, nil
	}
	return named, op.BadInput("%q would be ambiguous, as this peer's own tag of that name is on root %s, so nothing was shared; "+
		"delete that tag, or choose another name", name, own.Hash.Short())
}

// share has a station that isn't serving catch up too, as a majority may need it.
func (t *Tags) share(ctx context.Context, name string, root chunk.Hash) error {
	share := func(claim claimer) error {
		if !root.IsZero() {
			if err := t.secureAshore(ctx, root, claim); err != nil {
				return err
			}
		}
		return t.directory.Share(ctx, name, root)
	}
	switch {
	case !t.host.IsStation():
		return share(t.exchange.ClaimAt)
	case t.host.IsOnlyStation():
		if named, _, err := (history.Names{Store: t.db.Store()}).Get(root); err != nil || named.Collected {
			return cmp.Or(err, errTooLateToShare(root))
		}
		return t.directory.Share(ctx, name, root)
	}
	return t.host.WithStation(func(s *station.Station) error {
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
func (t *Tags) secureAshore(ctx context.Context, root chunk.Hash, claim claimer) error {
	return t.directory.Ashore(ctx, "have the stations keep the root", func(ctx context.Context, at member.ID) error {
		if err := t.lockClaiming(ctx); err != nil { // or the withdrawal could come first
			return err
		}
		defer t.Claiming.Unlock()
		id, err := t.db.Roots.PassingTagID()
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeoutCause(ctx, exchange.ClaimTimeout, op.ErrUnreachable)
		defer cancel()
		answer, err := claim(ctx, at, exchange.Claim{Tags: map[string][]chunk.Hash{id: {root}}, Linger: t.directory.LingerFor(ctx, at)})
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
func (t *Tags) UnshareTag(ctx context.Context, name string) error {
	ctx = op.Begin(ctx)
	if err := t.share(ctx, name, chunk.Hash{}); err != nil {
		return err
	}
	// The member who shared it has a tag of its own on that root. One on another root has only the name in common.
	tags, err := t.db.Roots.Tags()
	if own, ok := tags[name]; err != nil || !ok || !t.directory.Named(name, own.Hash) {
		return err
	}
	return t.Untag(ctx, name)
}

// Unclaimed returns this peer's claim, whether the shore was last told of another, and whether it is due to be told again.
func (t *Tags) Unclaimed() (claim exchange.Claim, differ, due bool) {
	return t.unclaimedFor(renewInterval)
}

func (t *Tags) unclaimedFor(interval time.Duration) (claim exchange.Claim, differ, due bool) {
	var err error
	claim.Tags, claim.Withdrawn, err = t.db.Roots.TagClaims()
	if err != nil {
		return claim, false, false
	}
	last, _, err := history.ReadMeta[claimed](t.db.Store(), claimedKey)
	if err != nil {
		return claim, true, true // claiming again does no harm
	}
	differ = len(claim.Withdrawn) > 0 || t.db.Roots.HasInheritedTags() || !slices.Equal(slices.Sorted(maps.Keys(claim.Tags)), last.IDs)
	return claim, differ, differ || len(claim.Tags) > 0 && time.Since(last.Time).Abs() >= interval
}

// Claim has the stations retain the tagged roots. If that fails, status says so, and it is tried again.
func (t *Tags) Claim(ctx context.Context) { t.RenewClaim(ctx, renewInterval) }

// claimInTime is Claim as the last step of a command.
func (t *Tags) claimInTime(ctx context.Context) {
	ctx, cancel := op.Last(ctx)
	defer cancel()
	t.Claim(ctx)
}

// lockClaiming fails if ctx ends first. At sea, upkeep may hold that lock for seconds as it looks for a station.
func (t *Tags) lockClaiming(ctx context.Context) (err error) {
	for err == nil && !t.Claiming.TryLock() {
		err = op.Sleep(ctx, 10*time.Millisecond)
	}
	return err
}

// lostAshore returns the roots of a claim that the shore once settled, and that every station has since denied knowing.
// It adds the merges that stand on a root which none knows.
func (t *Tags) lostAshore(answer exchange.ClaimAnswer) []chunk.Hash {
	before, _, _ := history.ReadMeta[[]chunk.Hash](t.db.Store(), lateKey)
	unknown := map[chunk.Hash]bool{}
	for _, h := range answer.Unknown {
		unknown[h] = true
	}
	return slices.DeleteFunc(slices.Collect(maps.Keys(unknown)), func(h chunk.Hash) bool {
		named, _, err := history.Names{Store: t.db.Store()}.Get(h)
		baseless := named.MadeOf != nil && slices.ContainsFunc(named.MadeOf.Bases, func(base chunk.Hash) bool { return unknown[base] })
		return err != nil || named.MergedHere() && !baseless || !answer.Everyone && !slices.Contains(before, h)
	})
}

func (t *Tags) remaker() *roots.Remaker {
	return &roots.Remaker{DB: t.db.Roots, Retained: func(ctx context.Context, roots []chunk.Hash) ([]chunk.Hash, error) {
		answer, err := t.exchange.Claim(ctx, exchange.Claim{Ask: roots}, false)
		return answer.Retained, err
	}}
}

// remakeAnySize makes a tagged root again if it is lost, and claims it. That may fetch all commits, so no sync does it.
func (t *Tags) remakeAnySize(ctx context.Context, root chunk.Hash) error {
	claim, _, _ := t.Unclaimed()
	answer, err := t.exchange.Claim(ctx, exchange.Claim{Tags: claim.Tags}, false)
	if err != nil || !slices.Contains(t.lostAshore(answer), root) {
		return err
	}
	r := t.remaker()
	r.AnySize = true
	if _, err = r.Remake(ctx, root); err == nil {
		t.claimInTime(ctx)
	}
	return err
}

// remake makes lost roots again that are near a retained one, and returns those that stay lost.
func (t *Tags) remake(ctx context.Context, lost []chunk.Hash) []chunk.Hash {
	r := t.remaker()
	return slices.DeleteFunc(lost, func(h chunk.Hash) bool {
		remade, err := r.Remake(ctx, h)
		if err != nil {
			t.exchange.Log.Debug("a tagged root that the stations have lost was not made again", "error", err)
		}
		return remade
	})
}

// Late returns, in order, the tags that reached the stations after they had collected their roots.
func (t *Tags) Late() (names []string) {
	late, _, _ := history.ReadMeta[[]chunk.Hash](t.db.Store(), lateKey)
	if len(late) == 0 {
		return nil
	}
	tags, _ := t.db.Roots.Tags()
	for name, root := range tags {
		if slices.ContainsFunc(t.db.Roots.RootsUnderTag(root), func(h chunk.Hash) bool { return slices.Contains(late, h) }) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// LateError is what is said of each of those.
func LateError(name string) error {
	return fmt.Errorf("tag %q came too late: its root %w ashore, or lost in a restore, and can't be relied on; "+
		"delete the tag, or move it to a newer root; after a restore, the same tag once more in port makes the root from its commits", name, core.ErrCollected)
}
