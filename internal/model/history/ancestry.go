package history

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"tidewater/internal/base/op"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// A Library is where the runs of settled commits are to be had.
type Library interface {
	// Describe returns true descriptions of runs that cover the stretches. It fetches only those that it has no other proof of.
	Describe(ctx context.Context, want []Stretch) ([]Info, error)
	// Shelve fetches and checks runs. Their descriptions are true from then on.
	Shelve(ctx context.Context, runs []Info) error
	// Hashes returns the hash of each commit of a run.
	Hashes(ctx context.Context, run Info) ([]chunk.Hash, error)
}

// Ancestry knows which commits descend from which.
//
// A log has only each writer's last commit. That its number 5 follows some number
// 3 is a presumption, false if the writer has forked, and whoever lets go of a
// commit or settles on it needs proof. The writer's runs are proof. So that they
// are hardly ever fetched, Ancestry remembers the runs that it has seen, and the
// [AncestrySummaries] of roots. It is safe for concurrent use.
type Ancestry struct {
	src       chunk.Source
	library   Library // nil if nothing may be fetched
	links     *links  // that are proved
	assumed   *links  // nil, but see OnClaims
	Summaries *AncestrySummaries
}

// NewAncestry returns an Ancestry that reads logs from src, and keeps ancestry summaries in store.
func NewAncestry(src chunk.Source, store *chunk.Store, library Library) Ancestry {
	return Ancestry{src: src, library: library, links: new(links), Summaries: &AncestrySummaries{store: store}}
}

// AtHand returns an Ancestry that shares k's memory, and fails where k would look for runs.
func (k Ancestry) AtHand() Ancestry {
	k.library = nil
	return k
}

// OnClaims returns an Ancestry whose plans may be offered descriptions that are only another's word. It assumes those of
// its last plan's parts, which must be checked before the plan's root counts. Nothing of them enters k's memory.
// It makes one plan at a time.
func (k Ancestry) OnClaims() Ancestry {
	k.assumed = new(links)
	return k
}

// Assumes reports whether the last plan has a link that is not proved.
func (k Ancestry) Assumes() bool { return k.assumed != nil && len(k.assumed.young) > 0 }

// note takes in a link of a plan.
func (k Ancestry) note(later, earlier Tip) {
	if k.assumed == nil {
		k.links.add(later, earlier)
	} else if known, _ := k.links.get(later); known != earlier {
		k.assumed.add(later, earlier)
	}
}

// step returns the nearest commit that t is known or assumed to descend from.
func (k Ancestry) step(t Tip) (Tip, bool) {
	earlier, ok := k.links.get(t)
	if k.assumed != nil {
		if assumed, has := k.assumed.get(t); has && (!ok || assumed.Seq > earlier.Seq) {
			return assumed, true
		}
	}
	return earlier, ok
}

var errNotAtHand = errors.New("the writer's runs must be read to tell whether it has forked")

// maxLinks bounds the memory of links to about 20 MiB.
const maxLinks = 1 << 17

// links maps a commit to an earlier one of its writer that it descends from.
type links struct {
	mu         sync.Mutex
	young, old map[Tip]Tip
}

func (l *links) get(t Tip) (Tip, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	earlier, ok := l.young[t]
	if !ok {
		earlier, ok = l.old[t]
	}
	return earlier, ok
}

// add keeps the shortest step from each commit, which passes over no other that is linked.
func (l *links) add(later, earlier Tip) {
	if known, ok := l.get(later); ok && known.Seq > earlier.Seq {
		earlier = known
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.young == nil || len(l.young) >= maxLinks/2 {
		l.young, l.old = map[Tip]Tip{}, l.young
	}
	l.young[later] = earlier
}

// Remember notes what runs that have been checked follow on from.
func (k Ancestry) Remember(runs []Info) {
	for _, r := range runs {
		k.links.add(r.LastTip(), r.PrevTip())
	}
}

// Lacks returns those of the commits that root does not hold. If it fails, they
// include all that it could not prove to be held.
func (k Ancestry) Lacks(ctx context.Context, root Root, tips []Tip) ([]Tip, error) {
	return k.lacks(ctx, NewLedger(ctx, k.src, root).Chain, tips)
}

func (k Ancestry) lacks(ctx context.Context, chainOf func(record.Writer) (Chain, error), tips []Tip) (lacking []Tip, err error) {
	open := map[Tip][]Tip{} // by the trunk that may descend from them, ascending
	for _, t := range DistinctTips(tips) {
		c, err := chainOf(t.Writer)
		if err != nil {
			return tips, err
		}
		if held, sure := c.Holds(t); !sure {
			open[c.Trunk] = append(open[c.Trunk], t)
		} else if !held {
			lacking = append(lacking, t)
		}
	}
	for trunk, asked := range open {
		strangers, rest := k.followLinks(trunk, asked)
		if lacking, open[trunk] = append(lacking, strangers...), rest; len(rest) == 0 {
			delete(open, trunk)
		}
	}
	strangers, err := k.followRuns(ctx, open)
	return append(lacking, strangers...), err
}

// followLinks returns those of the asked commits that are known not to lead to tip, and those that links don't tell of.
func (k Ancestry) followLinks(tip Tip, asked []Tip) (strangers, unknown []Tip) {
	for _, t := range slices.Backward(asked) {
		for tip.Seq > t.Seq {
			earlier, ok := k.step(tip)
			if !ok {
				break
			}
			tip = earlier
		}
		if tip.Seq != t.Seq {
			unknown = append(unknown, t)
		} else if tip != t {
			strangers = append(strangers, t)
		}
	}
	slices.Reverse(unknown)
	return strangers, unknown
}

// followRuns returns those of the open commits that their trunk's runs don't show it to descend from.
func (k Ancestry) followRuns(ctx context.Context, open map[Tip][]Tip) (strangers []Tip, err error) {
	if len(open) == 0 {
		return nil, nil
	}
	all := slices.Concat(slices.Collect(maps.Values(open))...)
	if k.library == nil {
		return all, errNotAtHand
	}
	var want []Stretch
	for trunk, asked := range open {
		want = append(want, StretchTo(asked[0].Seq, trunk))
	}
	runs, err := k.library.Describe(ctx, want)
	if err != nil {
		return all, err
	}
	byWriter := ByWriter(runs)
	for trunk, asked := range open {
		parts, err := k.cover(ctx, byWriter[trunk.Writer], asked[0].Seq, trunk)
		if err != nil {
			return all, err
		}
		for _, t := range asked {
			i, _ := slices.BinarySearchFunc(parts, t.Seq+1, func(p Part, seq uint64) int { return cmp.Compare(p.To, seq) })
			if ancestor, err := k.before(ctx, parts[i], t.Seq); err != nil {
				return all, err
			} else if ancestor != t {
				strangers = append(strangers, t)
			}
		}
	}
	return strangers, nil
}

// before returns commit seq, which is in a part's run or just before it.
func (k Ancestry) before(ctx context.Context, p Part, seq uint64) (Tip, error) {
	if seq+1 == p.First {
		return p.PrevTip(), nil
	}
	twigs, err := k.twigs(ctx, p.Info)
	if err != nil {
		return Tip{}, err
	}
	return twigs[seq-p.First].Tip, nil
}

// twigs returns every commit of a run whose description is true, and remembers them.
func (k Ancestry) twigs(ctx context.Context, run Info) ([]Twig, error) {
	twigs, err := k.readTwigs(ctx, run)
	for _, t := range twigs {
		k.links.add(t.Tip, t.prev())
	}
	return twigs, err
}

func (k Ancestry) readTwigs(ctx context.Context, run Info) ([]Twig, error) {
	hashes := []chunk.Hash{run.Tip}
	if run.First < run.Last {
		var err error
		if hashes, err = k.library.Hashes(ctx, run); err != nil {
			return nil, err
		}
	}
	if uint64(len(hashes)) != run.Last-run.First+1 || hashes[len(hashes)-1] != run.Tip {
		return nil, op.Unreachable("run %s is not what it was described as", run.Hash.Short())
	}
	twigs, prev := make([]Twig, len(hashes)), run.PrevTip()
	for i, h := range hashes {
		twigs[i] = Twig{Tip: Tip{Writer: run.Writer, Seq: prev.Seq + 1, Hash: h}, Prev: prev.Hash}
		prev = twigs[i].Tip
	}
	return twigs, nil
}

// cover is [Cover], but compares whole hashes: a writer can make two commits with one mark.
func (k Ancestry) cover(ctx context.Context, runs []Info, held uint64, tip Tip) ([]Part, error) {
	parts, ok := Cover(runs, held, tip)
	if !ok {
		return nil, op.Unreachable("no peer in reach has commits %d to %d of writer %s", held+1, tip.Seq, tip.Writer)
	}
	for _, p := range parts {
		if k.links.add(p.LastTip(), p.PrevTip()); p.To == p.Last {
			continue
		}
		if end, err := k.before(ctx, p, p.To); err != nil {
			return nil, err
		} else if end != p.EndTip() {
			return k.cover(ctx, slices.DeleteFunc(slices.Clone(runs), func(r Info) bool { return r.Hash == p.Hash }), held, tip)
		}
	}
	return parts, nil
}

// describe returns the parts that make up the commits after number held, up to tip.
func (k Ancestry) describe(ctx context.Context, held uint64, tip Tip) ([]Part, error) {
	if tip.Seq <= held {
		return nil, nil
	}
	runs, err := k.library.Describe(ctx, []Stretch{StretchTo(held, tip)})
	if err != nil {
		return nil, err
	}
	return k.cover(ctx, runs, held, tip)
}

// fetch is describe for parts that are to be read.
func (k Ancestry) fetch(ctx context.Context, held uint64, tip Tip) ([]Part, error) {
	parts, err := k.describe(ctx, held, tip)
	if err == nil && len(parts) > 0 {
		err = k.library.Shelve(ctx, RunsOf(parts))
	}
	if err != nil {
		return nil, err
	}
	return k.describe(ctx, held, tip)
}

// Branch fetches the runs with those commits up to tip that root lacks, wherever they part from root's.
func (k Ancestry) Branch(ctx context.Context, root Root, tip Tip) ([]Part, error) {
	parts, err := k.describe(ctx, 0, tip)
	if err != nil {
		return nil, err
	}
	lacking, err := k.Lacks(ctx, root, EndsOf(parts))
	if err != nil || len(lacking) == 0 {
		return nil, err
	}
	return k.fetch(ctx, parts[len(parts)-len(lacking)].From-1, tip)
}

// Beyond returns the ends of those branches of other that root lacks.
func (k Ancestry) Beyond(ctx context.Context, root, other Root) ([]Tip, error) {
	if k.Summaries.Prove(root.Hash, other.Hash) {
		return nil, nil
	}
	var ends []Tip
	chains := map[record.Writer]Chain{}
	err := DiffChains(ctx, k.src, root, other, func(ours, theirs Chain) error {
		ends, chains[ours.Trunk.Writer] = append(ends, theirs.Ends()...), ours
		return nil
	})
	if err != nil {
		return nil, err
	}
	lacking, err := k.lacks(ctx, func(w record.Writer) (Chain, error) { return chains[w], nil }, ends)
	if err == nil && len(lacking) == 0 && k.assumed == nil {
		k.Summaries.Inherit(root.Hash, other.Hash)
	}
	return lacking, err
}

// Contains is [Root.Contains], with proof.
func (k Ancestry) Contains(ctx context.Context, root, other Root) (bool, error) {
	if k.Summaries.Prove(root.Hash, other.Hash) {
		return true, nil
	} else if root.Log != other.Log && k.Summaries.Prove(other.Hash, root.Hash) { // which has more commits
		return false, nil
	}
	if presumed, err := root.Contains(ctx, k.src, other); !presumed {
		return false, err
	}
	lacking, err := k.Beyond(ctx, root, other)
	return err == nil && len(lacking) == 0, err
}

// MaximalRoots is the function of that name, with proof.
func (k Ancestry) MaximalRoots(ctx context.Context, hashes []chunk.Hash) ([]Root, error) {
	return maximalRoots(ctx, k.src, hashes, func(a, b Root) (bool, error) { return k.Contains(ctx, a, b) })
}

// Diffable reports whether two roots mean the same by each dot, so that their records can be merged by diffing.
func (k Ancestry) Diffable(ctx context.Context, a, b Root) (bool, error) {
	if forks, err := showsFork(ctx, k.src, a, b); forks || err != nil {
		return false, err
	}
	var earlier []Tip
	later := map[record.Writer]Chain{}
	err := DiffLogs(ctx, k.src, a, b, func(x, y Tip) error {
		if x.Seq > y.Seq {
			x, y = y, x
		}
		earlier, later[y.Writer] = append(earlier, x), Chain{Trunk: y}
		return nil
	})
	if err != nil {
		return false, err
	}
	strangers, err := k.lacks(ctx, func(w record.Writer) (Chain, error) { return later[w], nil }, earlier)
	return err == nil && len(strangers) == 0, err
}
