package history

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// A Plan is commits that a root lacks and can take, in an order in which they can be applied.
type Plan struct {
	Parts  []Part
	Repair *Repair // nil unless a fork comes into it
}

// A Repair is what else a plan must do, for its root to depend on the set of commits alone.
type Repair struct {
	Chains []Chain // of the forked writers that grow, as they will be
	Again  []Part  // commits that the root holds, whose records must be gone over as their dots are renumbered
}

// All returns the parts whose edits are needed: the new ones, and then any others.
func (p Plan) All() []Part {
	if p.Repair == nil {
		return p.Parts
	}
	return slices.Concat(p.Parts, p.Repair.Again)
}

// WellFormed reports whether a plan from another peer is safe to carry out. Its parts need no marks.
func (p Plan) WellFormed() bool {
	for _, part := range p.All() {
		if part.From == 0 || part.From > part.To || part.To-part.From >= MaxCommits {
			return false
		}
	}
	return p.Repair == nil || !slices.ContainsFunc(p.Repair.Chains, func(c Chain) bool {
		return !slices.IsSortedFunc(c.Twigs, func(a, b Twig) int { return compareTips(a.Tip, b.Tip) }) ||
			slices.ContainsFunc(c.Twigs, func(t Twig) bool { return t.Writer != c.Trunk.Writer || t.Seq <= c.Trunk.Seq })
	})
}

// Log returns the log of base once the plan is applied to it.
func (p Plan) Log(ctx context.Context, src chunk.Source, sink chunk.Sink, base Root) (chunk.Hash, error) {
	if p.Repair == nil {
		return base.AdvanceLog(ctx, src, sink, EndsOf(p.Parts))
	}
	last := map[record.Writer]Tip{}
	for _, t := range latest(EndsOf(p.Parts)) {
		last[t.Writer] = t
	}
	var changes []prolly.Change
	for _, c := range p.Repair.Chains {
		last[c.Trunk.Writer] = c.last()
		for _, t := range c.Twigs {
			changes = append(changes, t.change())
		}
	}
	return base.editLog(ctx, src, sink, slices.Collect(maps.Values(last)), changes)
}

// Plan picks from the offered commits those that base lacks, and whose whole past
// is in base or among them. An offered part stands for its run up to its end. An Ancestry that
// is [Ancestry.AtHand] puts off the runs that would take a repair, or other runs to judge.
// Unless it is [Ancestry.OnClaims], the descriptions must be true.
func (k Ancestry) Plan(ctx context.Context, base Root, offered []Part) (plan Plan, putOff []Info, err error) {
	if k.assumed == nil {
		for _, p := range offered {
			k.links.add(p.EndTip(), p.PrevTip())
		}
	}
	ledger := NewLedger(ctx, k.src, base)
	for {
		if k.assumed != nil {
			*k.assumed = links{}
		}
		p := planner{Ancestry: k, ctx: ctx, base: base, ledger: ledger, follows: map[chunk.Hash]chunk.Hash{},
			grown: map[record.Writer]Chain{}, commits: map[chunk.Hash][]Twig{}, leftOut: map[chunk.Hash]bool{}}
		if plan, err = p.plan(offered); err != nil || len(p.leftOut) == 0 {
			return plan, putOff, err
		}
		offered = slices.DeleteFunc(slices.Clone(offered), func(part Part) bool {
			if p.leftOut[part.Hash] && k.library == nil {
				putOff = append(putOff, part.Info)
			}
			return p.leftOut[part.Hash]
		})
	}
}

type planner struct {
	Ancestry
	ctx    context.Context
	base   Root
	ledger *Ledger

	follows map[chunk.Hash]chunk.Hash // for a run of a writer that may have forked, the run that brings the commit before its part
	commits map[chunk.Hash][]Twig     // and the commits of its part
	grown   map[record.Writer]Chain   // as they will be
	leftOut map[chunk.Hash]bool       // runs without which the plan must be made again
	repair  Repair
}

func (p *planner) plan(offered []Part) (plan Plan, err error) {
	parts, err := p.pick(offered)
	if err != nil {
		return plan, err
	}
	if plan.Parts, _, err = order(p.ctx, p.src, p.base, parts, p.follows, nil); err != nil {
		return plan, err
	}
	for _, own := range groupParts(plan.Parts) {
		if err := p.grow(own); err != nil {
			return plan, err
		}
	}
	for _, part := range plan.Parts {
		p.note(part.EndTip(), part.PrevTip())
		for _, t := range p.commits[part.Hash] {
			p.note(t.Tip, t.prev())
		}
	}
	unfounded, err := p.unfounded(plan.Parts)
	for _, part := range unfounded {
		p.leftOut[part.Hash] = true
	}
	if len(p.repair.Chains) > 0 {
		plan.Repair = &p.repair
	}
	return plan, err
}

// groupParts returns each writer's parts, by where they start and then longest first.
func groupParts(parts []Part) (groups [][]Part) {
	parts = slices.SortedFunc(slices.Values(parts), func(a, b Part) int {
		return cmp.Or(compareWriters(a.Writer, b.Writer), cmp.Compare(a.First, b.First), cmp.Compare(b.To, a.To), a.Hash.Compare(b.Hash))
	})
	for start, i := 0, 1; i <= len(parts); i++ {
		if i == len(parts) || parts[i].Writer != parts[start].Writer {
			groups, start = append(groups, parts[start:i]), i
		}
	}
	return groups
}

// chain returns the commits of w once the plan is applied.
func (p *planner) chain(w record.Writer) (Chain, error) {
	if c, ok := p.grown[w]; ok {
		return c, nil
	}
	return p.ledger.Chain(w)
}

// lacking is Ancestry.lacks as a set. What can't be told from what is at hand counts as lacking.
func (p *planner) lacking(tips []Tip) (map[Tip]bool, error) {
	lacking, err := p.lacks(p.ctx, p.chain, tips)
	if err != nil && !errors.Is(err, errNotAtHand) {
		return nil, err
	}
	set := make(map[Tip]bool, len(lacking))
	for _, t := range lacking {
		set[t] = true
	}
	return set, nil
}

// pick returns parts that have each new commit once, and follow on from the base or from each other.
func (p *planner) pick(offered []Part) (parts []Part, err error) {
	lacking, err := p.lacking(EndsOf(offered))
	if err != nil {
		return nil, err
	}
	for _, own := range groupParts(slices.DeleteFunc(slices.Clone(offered), func(part Part) bool { return !lacking[part.EndTip()] })) {
		c, err := p.chain(own[0].Writer)
		if err != nil {
			return nil, err
		}
		picked, ok := inLine(c, own)
		if !ok && p.library == nil {
			for _, part := range own {
				p.leftOut[part.Hash] = true
			}
		} else if !ok {
			if picked, err = p.branches(c, own); err != nil {
				return nil, err
			}
		}
		parts = append(parts, picked...)
	}
	return parts, nil
}

// inLine returns one writer's parts up to any gap, if each starts exactly where the one before ends.
func inLine(c Chain, own []Part) (parts []Part, ok bool) {
	tip := c.Trunk
	for _, part := range own {
		switch {
		case c.Forked():
			return nil, false
		case part.EndTip() == tip:
		case part.First > tip.Seq+1:
			return parts, true
		case part.PrevTip() != tip:
			return nil, false
		default:
			part.From = part.First
			parts, tip = append(parts, part), part.EndTip()
		}
	}
	return parts, true
}

// branches is pick for a writer whose runs overlap or part ways. It reads them, to compare commit by commit.
func (p *planner) branches(c Chain, own []Part) (parts []Part, err error) {
	var named []Tip
	read := make([][]Twig, len(own))
	for i, part := range own {
		if read[i], err = p.readTwigs(p.ctx, part.Info); err != nil {
			return nil, err
		}
		read[i], named = read[i][:part.To-part.First+1], append(named, part.PrevTip())
		for _, t := range read[i] {
			named = append(named, t.Tip)
		}
	}
	lacking, err := p.lacking(named)
	if err != nil {
		return nil, err
	}
	broughtBy := map[Tip]chunk.Hash{}
	for i, part := range own {
		fresh := slices.IndexFunc(read[i], func(t Twig) bool { _, brought := broughtBy[t.Tip]; return lacking[t.Tip] && !brought })
		if fresh < 0 {
			continue
		}
		twigs := read[i][fresh:]
		if run, ok := broughtBy[twigs[0].prev()]; ok {
			p.follows[part.Hash] = run
		} else if lacking[twigs[0].prev()] {
			continue
		}
		for _, t := range twigs {
			broughtBy[t.Tip] = part.Hash
		}
		part.From, p.commits[part.Hash] = twigs[0].Seq, twigs
		parts = append(parts, part)
	}
	return parts, nil
}

// grow works out a writer's chain once its parts are applied.
func (p *planner) grow(own []Part) error {
	w := own[0].Writer
	if p.commits[own[0].Hash] == nil {
		p.grown[w] = Chain{Trunk: own[len(own)-1].EndTip()}
		return nil
	}
	old, err := p.ledger.Chain(w)
	if err != nil {
		return err
	}
	var added []Twig
	trunk := old.Trunk
	for _, part := range own {
		if added = append(added, p.commits[part.Hash]...); part.From <= trunk.Seq {
			trunk = p.commits[part.Hash][0].prev()
		}
	}
	held, err := p.commitsUpTo(trunk.Seq, old.Trunk)
	if err != nil {
		return err
	}
	held = append(held, old.Twigs...)
	c := newChain(trunk, slices.Concat(held, added))
	if p.grown[w] = c; !c.Forked() {
		return nil
	}
	p.repair.Chains = append(p.repair.Chains, c)
	return p.revisitRenumbered(Chain{Trunk: trunk, Twigs: held}, c)
}

// commitsUpTo returns the commits after number held that lead to tip.
func (p *planner) commitsUpTo(held uint64, tip Tip) (all []Twig, err error) {
	parts, err := p.describe(p.ctx, held, tip)
	for _, part := range parts {
		twigs, err := p.twigs(p.ctx, part.Info)
		if err != nil {
			return nil, err
		}
		all = append(all, twigs[part.From-part.First:part.To-part.First+1]...)
	}
	return all, err
}

// revisitRenumbered adds to the repair those of the held commits that get a twin before them.
func (p *planner) revisitRenumbered(held, grown Chain) error {
	visited := make([]bool, len(held.Twigs))
	for end := len(held.Twigs) - 1; end >= 0; end-- {
		var first, last Tip
		for i, ok := end, true; ok && !visited[i]; i, ok = held.find(held.Twigs[i].prev()) {
			visited[i] = true
			if now, _ := grown.find(held.Twigs[i].Tip); grown.twin(now) != held.twin(i) {
				first, last = held.Twigs[i].Tip, cmp.Or(last, held.Twigs[i].Tip)
			}
		}
		if last.Seq > 0 {
			parts, err := p.fetch(p.ctx, first.Seq-1, last)
			if err != nil {
				return err
			}
			p.repair.Again = append(p.repair.Again, parts...)
		}
	}
	return nil
}
