package custody

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/station/custody/share"
	"tidewater/internal/station/peers"
	"tidewater/internal/store/chunk"
)

// A root depends only on its commits. So a segment that no station has can be made again from any older root
// that the shore holds, and the commits since. The custodian that misses it picks that root, and the
// sequencer shares out the work like any epoch's. The result counts only if it has the published hash.

const (
	// shortReplay is the most history that is replayed as soon as a segment is missed. More needs the evidence that a rebuild does.
	shortReplay = 15 * time.Minute
	// basesTried bounds the older roots that are tried as a replay's base.
	basesTried = 64
)

func (d *driver) replay(ctx context.Context, base, root history.Root) error {
	ctx, err := d.replaying.Take(ctx)
	if err != nil {
		return err
	}
	defer d.replaying.Unlock()
	defer op.Waiting(ctx)() // it may be failing, which takes the sequencer long to say
	if err = d.host.Replay(ctx, base, root); err != nil && ctx.Err() == nil {
		d.log.Warn("segments of a root can't be found, and replaying its commits failed", "root", root.Hash.Short(), "error", err)
	}
	return err
}

func isShort(base, root history.Named) bool {
	return time.Duration(root.Time-base.Time)*time.Second <= shortReplay
}

func (ba *base) ageOf(named history.Named) share.Age {
	return share.Age{Time: named.Time, Stamp: ba.db.Ancestry().Summaries.Of(named.Hash).Own}
}

// containedIn returns those of some roots whose commits another has, oldest first.
func (ba *base) containedIn(ctx context.Context, root history.Root, names []history.Named) (roots []history.Root) {
	for _, named := range slices.SortedFunc(slices.Values(names), func(a, b history.Named) int { return ba.ageOf(a).Compare(ba.ageOf(b)) }) {
		if older, err := history.LoadRoot(ctx, ba.store, named.Hash); err == nil {
			if contained, _ := ba.db.Ancestry().Contains(ctx, root, older); contained {
				roots = append(roots, older)
			}
		}
	}
	return roots
}

var (
	errNoBase      = errors.New("no recent root is whole")
	errMadeNothing = errors.New("the replay has brought nothing")
)

// replayFromRecent has what is lost of a root made again, if that is not far from the root before it or from the checkpoint.
// Calls may be waiting for it, and the sequencer asks all stations first, so no search is needed.
func (j *job) replayFromRecent(ctx context.Context, sh share.Share) error {
	base, ok := j.recentBase(ctx, sh)
	switch {
	case !ok || sh.TopLost && j.x.Alone(): // a lone station has nobody to share a replay with, and rebuilds at once
		return errNoBase
	case sh.TopLost && !j.TopLost(ctx, base, sh.Root):
		return nil
	case j.hasLostPartOf(ctx, base):
		return errNoBase
	}
	replaying := ctx
	if a := j.repair; a != nil && a.timeout > 0 { // the request stands during the search that follows
		var cancel context.CancelFunc
		replaying, cancel = context.WithTimeout(ctx, a.spare(ctx, a.timeout))
		defer cancel()
	}
	err := j.replayInTime(replaying, base, sh.Root)
	if err == nil && (sh.TopLost && j.TopLost(ctx, base, sh.Root) || !sh.TopLost && len(j.Locate(ctx, sh.Segments)) >= sh.Lost) {
		return errMadeNothing
	}
	return err
}

// recentBase returns the newest that a root contains of those two or, for its top tree, of all whose own are held.
func (j *job) recentBase(ctx context.Context, sh share.Share) (_ history.Root, ok bool) {
	names := history.Names{Store: j.store}
	named, _, _ := names.Get(sh.Root.Hash)
	var recent []history.Named
	for _, h := range append(j.Checkpoint(), sh.Base.Hash) {
		if n, ok, _ := names.Get(h); ok && !n.Collected && h != named.Hash && isShort(n, named) {
			recent = append(recent, n)
		}
	}
	if sh.TopLost {
		recent = j.rootsBefore(named, func(n history.Named) bool { return isShort(n, named) })
	}
	for _, base := range slices.Backward(j.containedIn(ctx, sh.Root, recent)) {
		if !sh.TopLost || j.holdsTop(ctx, base.Hash) {
			return base, true
		}
	}
	return history.Root{}, false
}

// hasLostPartOf reports whether some of this station's share of a root is on no station in reach. The versions of a segment
// share most of their nodes, so damage to the head is mostly damage to the checkpoint too. A replay from that would wait for it in vain.
func (j *job) hasLostPartOf(ctx context.Context, root history.Root) bool {
	l, err := j.listLacking(ctx, fetch.Reader{Store: j.store}, root.Hash, math.MaxInt)
	return err == nil && len(j.Locate(ctx, l.segments)) > 0
}

func (j *job) remake(ctx context.Context, sh share.Share) error {
	if !j.mayGoOn() {
		return errOutOfTime
	}
	base, short := j.heldBase(ctx, sh.Root)
	if !short && !j.isProvedLost(ctx, sh) {
		return share.ErrTooSoon
	}
	return j.replayInTime(ctx, base, sh.Root)
}

// heldBase returns the newest root that a root contains and of which this station has its
// share. That may be the empty root. It also reports whether little history lies between the two.
func (d *driver) heldBase(ctx context.Context, root history.Root) (_ history.Root, short bool) {
	named, _, _ := history.Names{Store: d.store}.Get(root.Hash)
	held := d.rootsBefore(named, func(n history.Named) bool { return ask(d, func(m *share.Machine) bool { return !m.Open(n.Hash) }) })
	bases := d.containedIn(ctx, root, held)
	if len(bases) == 0 {
		return d.db.Empty(), false
	}
	base := bases[len(bases)-1]
	for _, other := range bases { // roots of the same second may be in any order
		if newer, _ := d.db.Ancestry().AtHand().Contains(ctx, other, base); newer {
			base = other
		}
	}
	return base, isShort(held[slices.IndexFunc(held, func(n history.Named) bool { return n.Hash == base.Hash })], named)
}

// attempts is what an operator's repair has spent on making roots again.
type attempts struct {
	timeout time.Duration // the operator's, if there is one
	vain    time.Duration // that failed replays have taken of it
	// Once the repair is sure to fail, its caller is waiting to be told of that. The other roots then have one timeout
	// in all, as there may be thousands, each made from all its commits. Without one, only failures are bounded.
	until   time.Time
	failing time.Duration
}

var errOutOfTime = op.Unreachable("the repair has failed, and has no time left for the other roots")

// mayGoOn reports whether a repair may begin to make another root again.
func (d *driver) mayGoOn() bool {
	a := d.repair
	if a == nil || !ask(d, (*share.Machine).Hopeless) {
		return true
	} else if a.until.IsZero() {
		a.until, a.failing = time.Now().Add(cmp.Or(a.timeout, forEver)), 0
	}
	return time.Now().Before(a.until) && a.failing < cmp.Or(a.timeout, op.FirstContactTimeout)
}

// leavingTimeToRebuild shortens the waits of a search that an operator waits for. They run the same clock as the rebuild
// that follows if they fail, and that needs time to fetch its commits.
func (d *driver) leavingTimeToRebuild(ctx context.Context) context.Context {
	if d.repair == nil || d.repair.timeout == 0 {
		return ctx
	}
	return op.WithTimeout(ctx, d.repair.spare(ctx, peers.FetchTimeout(d.x)))
}

// spare returns how much of limit a step may wait that a rebuild will follow if it fails.
func (a *attempts) spare(ctx context.Context, limit time.Duration) time.Duration {
	command := op.WithTimeout(ctx, a.timeout)
	return max(op.Spare(command, limit), op.Share(command, limit))
}

// remade names, on the caller's clock, a root that has been replayed or rebuilt.
type remade chunk.Hash

// replayInTime is replay within what is left of an operator's timeout. All replays that fail have one timeout together,
// although each rebuild between them is progress.
func (d *driver) replayInTime(ctx context.Context, base, root history.Root) (err error) {
	a := d.repair
	if a == nil {
		return d.replay(ctx, base, root)
	} else if a.timeout > 0 {
		left := a.timeout - max(a.vain, op.Read(ctx).Lost)
		if left <= 0 {
			return op.ErrUnreachable
		}
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, left)
		defer cancel()
	}
	defer op.Spend(ctx)()
	began := time.Now()
	if err = d.replay(ctx, base, root); err != nil {
		a.vain += time.Since(began)
	} else {
		op.Reached(ctx, remade(root.Hash), 1)
	}
	return err
}

// rootsBefore returns the newest retained roots that are usable, and no newer than another.
func (ba *base) rootsBefore(root history.Named, usable func(history.Named) bool) (older []history.Named) {
	_ = ba.eachShoreRoot(func(n history.Named) error { // the empty root will always do
		if n.Hash != root.Hash && n.Time <= root.Time+1 && usable(n) {
			older = append(older, n)
		}
		return nil
	})
	slices.SortFunc(older, func(a, b history.Named) int { return cmp.Compare(b.Time, a.Time) })
	return older[:min(len(older), basesTried)]
}
