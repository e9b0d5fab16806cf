package custody

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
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

func (cu *Custodian) replay(ctx context.Context, base, root history.Root) error {
	defer op.Waiting(ctx)() // it may be failing, which takes the sequencer long to say
	ctx, err := cu.replaying.Take(ctx)
	if err != nil {
		return err
	}
	defer cu.replaying.Unlock()
	if err = cu.host.Replay(ctx, base, root); err != nil && ctx.Err() == nil {
		cu.log.Warn("segments of a root can't be found, and replaying its commits failed", "root", root.Hash.Short(), "error", err)
	}
	return err
}

func isShort(base, root history.Named) bool {
	return time.Duration(root.Time-base.Time)*time.Second <= shortReplay
}

// containedIn returns those of some roots whose commits another has, oldest first.
func (cu *Custodian) containedIn(ctx context.Context, root history.Root, names []history.Named) (roots []history.Root) {
	var dated []datedRoot
	for _, n := range names {
		dated = append(dated, cu.dated(n))
	}
	slices.SortFunc(dated, byAge)
	for _, d := range dated {
		if older, err := history.LoadRoot(ctx, cu.store, d.Hash); err == nil {
			if contained, _ := cu.db.Ancestry().Contains(ctx, root, older); contained {
				roots = append(roots, older)
			}
		}
	}
	return roots
}

// replayHead has the lost segments of a head made again, if it is not far from this station's checkpoint, and
// reports whether it did. Calls may be waiting for them, and the sequencer asks all stations first, so no search is needed.
func (p *pass) replayHead(ctx context.Context, h chunk.Hash) bool {
	cu := p.Custodian
	heads, names := cu.host.Heads(), history.Names{Store: cu.store}
	at := slices.IndexFunc(heads, func(head history.Root) bool { return head.Hash == h })
	if at < 0 {
		return false
	}
	head, _, _ := names.Get(h)
	var held []history.Named
	for _, checkpoint := range cu.Checkpoint() {
		if n, ok, _ := names.Get(checkpoint); ok && !n.Collected && checkpoint != h && isShort(n, head) {
			held = append(held, n)
		}
	}
	bases := cu.containedIn(ctx, heads[at], held)
	return len(bases) > 0 && !p.hasLostPartOf(ctx, bases[len(bases)-1]) && p.replayFrom(ctx, bases[len(bases)-1], heads[at])
}

// replayFrom has a root replayed, and reports whether that went well.
func (p *pass) replayFrom(ctx context.Context, base, root history.Root) bool {
	if !p.urgent {
		return p.replay(ctx, base, root) == nil
	}
	p.attemptsMu.Lock()
	defer p.attemptsMu.Unlock()
	return p.replayInTime(ctx, base, root, p.attempts) == nil
}

// hasLostPartOf reports whether some of this station's share of a root is on no station in reach. The versions of a segment
// share most of their nodes, so damage to the head is mostly damage to the checkpoint too. A replay from that would wait for it in vain.
func (p *pass) hasLostPartOf(ctx context.Context, root history.Root) bool {
	l, err := p.listLacking(ctx, fetch.Reader{Store: p.store}, root.Hash, math.MaxInt)
	return err == nil && len(p.Locate(ctx, l.segments)) > 0
}

// A datedRoot is a settled root's name, with its place among those of one sequencer.
type datedRoot struct {
	history.Named
	stamp history.Stamp
}

func (cu *Custodian) dated(named history.Named) datedRoot {
	return datedRoot{named, cu.db.Ancestry().Summaries.Of(named.Hash).Own}
}

// byAge orders roots as they were published, as far as that is known. Their times are in whole seconds.
func byAge(a, b datedRoot) int {
	if a.stamp.Line == b.stamp.Line && a.stamp.N > 0 {
		return cmp.Compare(a.stamp.N, b.stamp.N)
	}
	return cmp.Compare(a.Time, b.Time)
}

// attempts is what one repair has asked of the sequencer.
type attempts struct {
	tried  map[chunk.Hash]bool
	failed map[chunk.Hash]bool // the roots that could not be rebuilt for an operator
	// An operator who waits has a root rebuilt as soon as its replay fails. Replays that fail use up that caller's timeout, if there is one.
	urgent        bool
	timeout, vain time.Duration
	// Once the repair is sure to fail, and has a timeout, it begins no root after this.
	until time.Time
}

func (a *attempts) overdue() bool { return !a.until.IsZero() && time.Now().After(a.until) }

// remade names, on the caller's clock, a root that has been replayed or rebuilt.
type remade chunk.Hash

// replayInTime is replay within what is left of the caller's timeout. All replays that fail have one timeout together,
// although each rebuild between them is progress.
func (cu *Custodian) replayInTime(ctx context.Context, base, root history.Root, a *attempts) (err error) {
	if a.timeout > 0 {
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
	if err = cu.replay(ctx, base, root); err != nil {
		a.vain += time.Since(began)
	} else {
		op.Reached(ctx, remade(root.Hash), 1)
	}
	return err
}

// remake has a gap's segments replayed or, for an operator, rebuilt.
func (cu *Custodian) remake(ctx context.Context, base, root history.Root, g gap, a *attempts) error {
	if a.tried[g.root] = true; !a.urgent {
		return cu.replay(ctx, base, root)
	}
	if cu.replayInTime(ctx, base, root, a) == nil {
		return nil
	}
	if err := cu.rebuildFor(ctx, g, a); err != nil {
		return err
	}
	_, err := cu.fetchBatch(ctx, fetch.Reader{Store: cu.store}, g.segments) // the next replay goes by their marks
	return err
}

// replayGaps has the segments of gaps made again, oldest root first, and reports whether it did so for any. It passes over the
// roots that have been tried. It stops at the first failure, and returns that if the root could not be rebuilt either.
func (cu *Custodian) replayGaps(ctx context.Context, gaps []gap, a *attempts, worthLong func(gap) bool) (replayed bool, _ error) {
	var roots []datedRoot
	byRoot := map[chunk.Hash]gap{}
	for _, g := range gaps {
		if named, ok, _ := (history.Names{Store: cu.store}).Get(g.root); ok && len(g.segments) > 0 && !a.tried[g.root] {
			roots, byRoot[g.root] = append(roots, cu.dated(named)), g
		}
	}
	slices.SortFunc(roots, byAge)
	made := map[chunk.Hash]bool{} // segments, and the roots that are whole with them
	for _, named := range roots {
		g := byRoot[named.Hash]
		if slices.ContainsFunc(g.segments, func(seg prolly.Subtree) bool { return !made[seg.Hash] }) {
			root, err := history.LoadRoot(ctx, cu.store, g.root)
			if err != nil {
				break
			}
			base, short := cu.baseFor(ctx, root, named, made)
			if !short && !worthLong(g) || replayed && a.overdue() {
				break
			}
			if err := cu.remake(ctx, base, root, g, a); err != nil && a.urgent {
				return replayed, err
			} else if err != nil {
				break
			}
		}
		made[g.root], replayed = true, true
		for _, seg := range g.segments {
			made[seg.Hash] = true
		}
	}
	return replayed, nil
}

// baseFor returns the newest root that a root contains and of which this station has its
// share, or will have. That may be the empty root. It also reports whether little history lies between the two.
func (cu *Custodian) baseFor(ctx context.Context, root history.Root, named datedRoot, made map[chunk.Hash]bool) (_ history.Root, short bool) {
	held := cu.rootsBefore(named.Named, func(n history.Named) bool { return made[n.Hash] || !cu.state.isQueued(n.Hash) })
	bases := cu.containedIn(ctx, root, held)
	if len(bases) == 0 {
		return cu.db.Empty(), false
	}
	base := bases[len(bases)-1]
	for _, other := range bases { // roots of the same second may be in any order
		if newer, _ := cu.db.Ancestry().AtHand().Contains(ctx, other, base); newer {
			base = other
		}
	}
	return base, isShort(held[slices.IndexFunc(held, func(n history.Named) bool { return n.Hash == base.Hash })], named.Named)
}

// baseForCopier returns the root that was queued before another, unless that is not in its past, as after a split or
// a late vote. It then finds another, and reports false if there is none so recent that the copier may start from it.
func (cu *Custodian) baseForCopier(ctx context.Context, before, root history.Root) (_ history.Root, ok bool) {
	if contained, err := cu.db.Ancestry().Contains(ctx, root, before); contained || err != nil {
		return before, true
	}
	named, _, _ := history.Names{Store: cu.store}.Get(root.Hash)
	return cu.baseFor(ctx, root, cu.dated(named), nil)
}

// rootsBefore returns the newest retained roots that are usable, and no newer than another.
func (cu *Custodian) rootsBefore(root history.Named, usable func(history.Named) bool) (older []history.Named) {
	_ = cu.eachShoreRoot(func(n history.Named) error { // the empty root will always do
		if n.Hash != root.Hash && n.Time <= root.Time+1 && usable(n) {
			older = append(older, n)
		}
		return nil
	})
	slices.SortFunc(older, func(a, b history.Named) int { return cmp.Compare(b.Time, a.Time) })
	return older[:min(len(older), basesTried)]
}
