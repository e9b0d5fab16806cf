package history

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// A Sight answers "had this commit of a plan seen that dot?", for dots as they
// are in the plan's root. Unless the dot's writer has forked,
// that is a question of numbers. It is safe for concurrent use, and like a
// [Past] it keeps its failures: nothing counts until Err has returned nil.
type Sight struct {
	ctx    context.Context
	src    chunk.Source
	base   *Ledger
	parts  []Part
	pasts  []*Past
	grown  map[record.Writer]*tree
	twigs  [][]int // for each part of a grown writer, its commits; -1 for one in the trunk
	forked func() bool

	trees, seen, ledgers sync.Map // writer → *tree; viewpoint → *seen; root hash → *Ledger

	mu  sync.Mutex
	err error
}

// NewSight returns the sight of the parts of plan.All. It reads logs from src under ctx.
func NewSight(ctx context.Context, src chunk.Source, base Root, plan Plan) *Sight {
	s := &Sight{ctx: ctx, src: src, base: NewLedger(ctx, src, base), parts: plan.All()}
	s.pasts = Pasts(ctx, src, s.parts)
	s.forked = sync.OnceValue(func() bool {
		forked, err := s.base.forked()
		s.fail(err)
		return forked || plan.Repair != nil
	})
	if plan.Repair == nil {
		return s
	}
	s.grown, s.twigs = map[record.Writer]*tree{}, make([][]int, len(s.parts))
	for _, c := range plan.Repair.Chains {
		old, err := s.base.Chain(c.Trunk.Writer)
		s.fail(err)
		s.grown[c.Trunk.Writer] = newTree(c).from(old)
	}
	for i, p := range s.parts {
		if t := s.tree(p.Writer); t.Forked() {
			s.twigs[i] = t.path(p.From, p.EndTip())
		}
	}
	return s
}

func (s *Sight) fail(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.err = cmp.Or(s.err, err)
}

// Err returns the first failure to read a log.
func (s *Sight) Err() error {
	for _, p := range s.pasts {
		s.fail(p.Err())
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.err
}

// HasRoot reports whether a part's parent holds all of a root.
func (s *Sight) HasRoot(part int, root chunk.Hash) (bool, error) { return s.pasts[part].HasRoot(root) }

// twig returns the index of a part's commit among its writer's twigs, or -1.
func (s *Sight) twig(part int, seq uint64) int {
	if s.twigs == nil || s.twigs[part] == nil {
		return -1
	}
	return s.twigs[part][seq-s.parts[part].From]
}

// Twin returns the twin of the dot of a part's commit.
func (s *Sight) Twin(part int, seq uint64) uint32 {
	if i := s.twig(part, seq); i >= 0 {
		return s.tree(s.parts[part].Writer).twin(i)
	}
	return 0
}

// Renumber returns the twin that a dot of the base has in the plan's root.
func (s *Sight) Renumber(d record.Dot) uint32 {
	if t := s.grown[d.Writer]; t != nil {
		if twin, ok := t.renumbered[record.Dot{Seq: d.Seq, Twin: d.Twin}]; ok {
			return twin
		}
	}
	return d.Twin
}

// Saw reports whether d is in the past of a part's commit seq.
func (s *Sight) Saw(part int, seq uint64, d record.Dot) bool {
	if d.Writer == s.parts[part].Writer {
		own := s.twig(part, seq)
		return d.Seq < seq && (own < 0 || s.tree(d.Writer).leadsTo(d, []int{s.tree(d.Writer).start[own]}))
	}
	if byNumber := s.pasts[part].Has(d); !byNumber || !s.forked() {
		return byNumber
	}
	seen := s.claimed(part, d.Writer)
	return d.Seq <= seen.trunk || s.tree(d.Writer).leadsTo(d, seen.twigs)
}

func (s *Sight) tree(w record.Writer) *tree {
	if t := s.grown[w]; t != nil {
		return t
	}
	t, ok := s.trees.Load(w)
	if !ok {
		c, err := s.base.Chain(w)
		s.fail(err)
		t, _ = s.trees.LoadOrStore(w, newTree(c))
	}
	return t.(*tree)
}

type viewpoint struct {
	part   int
	writer record.Writer
}

// seen is the claims of one part on one writer.
type seen struct {
	trunk uint64 // the number of the last that is no twig
	twigs []int  // the starts of the others, ascending
}

func (s *Sight) claimed(part int, w record.Writer) *seen {
	if known, ok := s.seen.Load(viewpoint{part, w}); ok {
		return known.(*seen)
	}
	parent, t, found := s.parts[part].Parent, s.tree(w), new(seen)
	claims := []Tip{parent.Tip(w)}
	for _, h := range parent.Bases {
		c, err := s.chainIn(h, w)
		s.fail(err)
		claims = append(claims, c.claims()...)
	}
	for _, claim := range claims {
		if i, ok := t.find(claim); ok {
			found.twigs = append(found.twigs, t.start[i])
		} else {
			found.trunk = max(found.trunk, claim.Seq)
		}
	}
	slices.Sort(found.twigs)
	s.seen.Store(viewpoint{part, w}, found)
	return found
}

func (s *Sight) chainIn(h chunk.Hash, w record.Writer) (Chain, error) {
	l, ok := s.ledgers.Load(h)
	if !ok {
		root, err := LoadRoot(s.ctx, s.src, h)
		if err != nil {
			return Chain{}, err
		}
		l, _ = s.ledgers.LoadOrStore(h, NewLedger(s.ctx, s.src, root))
	}
	return l.(*Ledger).Chain(w)
}

// A tree is a chain whose twigs are numbered depth first: those that descend
// from twig i, itself included, start from start[i] up to end[i].
type tree struct {
	Chain
	parent, start, end []int                 // parent is -1 for the trunk
	renumbered         map[record.Dot]uint32 // by number and earlier twin
}

func newTree(c Chain) *tree {
	n := len(c.Twigs)
	t := &tree{Chain: c, parent: make([]int, n), start: make([]int, n), end: make([]int, n)}
	size := make([]int, n+1) // as for next, the trunk comes first
	for i := n - 1; i >= 0; i-- {
		var ok bool
		if t.parent[i], ok = c.find(c.Twigs[i].prev()); !ok {
			t.parent[i] = -1
		}
		size[i+1]++
		size[t.parent[i]+1] += size[i+1]
	}
	next := make([]int, n+1) // where the next child of each starts
	for i, parent := range t.parent {
		t.start[i], t.end[i] = next[parent+1], next[parent+1]+size[i+1]
		next[parent+1], next[i+1] = t.end[i], t.start[i]+1
	}
	return t
}

// from notes how the dots of an earlier chain are renumbered.
func (t *tree) from(old Chain) *tree {
	t.renumbered = map[record.Dot]uint32{}
	for i, ok := t.find(old.Trunk); ok && i >= 0; i = t.parent[i] {
		t.renumbered[record.Dot{Seq: t.Twigs[i].Seq}] = t.twin(i)
	}
	for was, twig := range old.Twigs {
		if i, ok := t.find(twig.Tip); ok {
			t.renumbered[record.Dot{Seq: twig.Seq, Twin: old.twin(was)}] = t.twin(i)
		}
	}
	return t
}

// path returns the twigs numbered from first on that lead to end, with -1 for commits of the trunk.
func (t *tree) path(first uint64, end Tip) []int {
	path := slices.Repeat([]int{-1}, int(end.Seq-first+1))
	for i, ok := t.find(end); ok && i >= 0 && t.Twigs[i].Seq >= first; i = t.parent[i] {
		path[t.Twigs[i].Seq-first] = i
	}
	return path
}

// leadsTo reports whether one of the twigs with the given starts is d's commit, or descends from it.
func (t *tree) leadsTo(d record.Dot, starts []int) bool {
	i, ok := t.index(d)
	if !ok {
		return len(starts) > 0 && d.Seq <= t.Trunk.Seq
	}
	at, _ := slices.BinarySearch(starts, t.start[i])
	return at < len(starts) && starts[at] < t.end[i]
}
