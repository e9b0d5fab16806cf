package rescue

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"tidewater/internal/db/atlas"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// A step says that a settled root has the commits of an earlier one, and those up to some tips. It lets a replay do
// without a root that the stations don't have.
type step struct {
	Root string   `json:"root"`
	Over string   `json:"over"`
	Tips []string `json:"tips,omitempty"`
}

// maxSteppedTips bounds the tips in a file's steps, at about 5 MB. The newest roots come first.
const maxSteppedTips = 50_000

// A ladder is settled roots whose logs are aboard.
type ladder struct {
	store   *chunk.Store
	roots   []history.Root       // newest first, down to the empty one
	commits map[chunk.Hash]int64 // in each
}

// newLadder has the given roots, and other known ones that lie ever further apart below each of those. So a root near
// the last before a loss is on it.
func newLadder(ctx context.Context, db *atlas.DB, bases []chunk.Hash) (*ladder, error) {
	known, err := shoreRoots(db)
	if err != nil {
		return nil, err
	}
	l := &ladder{db.Store(), []history.Root{db.Empty()}, map[chunk.Hash]int64{db.Empty().Hash: 0}}
	wanted, since := map[chunk.Hash]bool{}, 0
	for _, h := range bases {
		wanted[h] = true
	}
	for _, named := range known {
		if since++; wanted[named.Hash] {
			since = 0
		}
		if since&(since-1) == 0 {
			l.add(ctx, named.Hash)
		}
	}
	for _, h := range slices.SortedFunc(maps.Keys(wanted), chunk.Hash.Compare) {
		l.add(ctx, h)
	}
	slices.SortFunc(l.roots, func(a, b history.Root) int {
		return cmp.Or(cmp.Compare(l.commits[b.Hash], l.commits[a.Hash]), a.Hash.Compare(b.Hash))
	})
	return l, context.Cause(ctx)
}

// add passes over a root whose log is damaged.
func (l *ladder) add(ctx context.Context, h chunk.Hash) {
	root, err := history.LoadRoot(ctx, l.store, h)
	if _, has := l.commits[h]; has || err != nil {
		return
	}
	last := l.roots[len(l.roots)-1]
	n := l.commits[last.Hash]
	err = history.DiffLogs(ctx, l.store, last, root, func(was, is history.Tip) error { n += int64(is.Seq) - int64(was.Seq); return nil })
	if err == nil {
		l.roots, l.commits[h] = append(l.roots, root), n
	}
}

// sort puts each part after those that its bases hold.
func (l *ladder) sort(parts []history.Part) {
	height := func(p history.Part) (n int64) {
		for _, h := range p.Parent.Bases {
			n = max(n, l.commits[h])
		}
		return n
	}
	slices.SortStableFunc(parts, func(a, b history.Part) int { return cmp.Compare(height(a), height(b)) })
}

// steps describes each root by the next that it holds.
func (l *ladder) steps(ctx context.Context) (steps []step) {
	room := maxSteppedTips
	for i, root := range l.roots {
		under := l.roots[i+1:]
		at := slices.IndexFunc(under, func(r history.Root) bool { holds, _ := root.Contains(ctx, l.store, r); return holds })
		if at < 0 {
			continue
		}
		tips, err := history.Beyond(ctx, l.store, under[at], root)
		if room -= len(tips) + 1; room < 0 {
			break
		} else if err == nil {
			steps = append(steps, step{root.Hash.String(), under[at].Hash.String(), formatTips(tips)})
		}
	}
	return steps
}

// parseSteps returns the version that each step gives for its root.
func parseSteps(steps []step) (_ map[chunk.Hash]history.Version, ok bool) {
	versions := map[chunk.Hash]history.Version{}
	for _, s := range steps {
		var root, over chunk.Hash
		tips, ok := parseTips(s.Tips)
		if !ok || !fillFromHex(root[:], s.Root) || !fillFromHex(over[:], s.Over) {
			return nil, false
		}
		versions[root] = history.Settled(over).With(tips...)
		if _, circular := versions[over]; circular {
			return nil, false
		}
	}
	return versions, len(steps) <= maxSteppedTips
}
