package keep

import (
	"context"
	"slices"

	"tidewater/internal/db/view"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/merge/recipe"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// A Prefetch caches one query's data at a series of settled roots, and pays at
// each only for what has changed. It takes nothing on trust and promises nothing:
// nodes are stored under their hashes, and the query still walks its own root.
// It is for one goroutine.
type Prefetch struct {
	db        *Keeper
	matcher   *index.Matcher
	selection index.Selection // its range is chosen at the first root
	tops      []chunk.Hash    // of the roots at which the store may hold some of it, newest first
	warm      bool            // it has fetched the matches of a selective filter before
	whole     chunk.Hash      // the root at which it was last fetched to the end
}

// NewPrefetch checks a filter, and fetches nothing yet.
func (db *Keeper) NewPrefetch(filter index.Filter) (*Prefetch, error) {
	m, err := index.Compile(filter)
	return &Prefetch{db: db, matcher: m, selection: index.Selection{Filter: filter}}, err
}

// Foreseen returns what the query will read, or nil if that depends on the root.
func (p *Prefetch) Foreseen() *index.Selection {
	if ranges := view.WorthwhileRanges(p.selection.Filter, p.matcher); len(ranges) == 1 {
		return &index.Selection{Range: ranges[0], Filter: p.selection.Filter}
	}
	return nil
}

// FetchHead is Fetch at the settled root under the head. Its records can then be read by id too.
func (p *Prefetch) FetchHead(ctx context.Context) error {
	head, release := p.db.HoldHead()
	defer release()
	base, err := p.db.Base(ctx, head)
	if err != nil {
		return err
	}
	if err := p.Fetch(ctx, base); err != nil || p.selection.Range == 0 {
		return err
	}
	return p.db.noteFetched(ctx, base, p.selection)
}

// Fetch makes the store hold the query's data as it is in root.
func (p *Prefetch) Fetch(ctx context.Context, root history.Root) error {
	if p.whole == root.Hash {
		return nil
	}
	err := p.fetchAnew(ctx, root)
	if err == nil && p.selection.Range != 0 { // with no range it has fetched nothing, and must look again at the new head
		p.whole = root.Hash
	}
	return err
}

func (p *Prefetch) fetchAnew(ctx context.Context, root history.Root) error {
	if p.selection.Range == 0 {
		if err := p.plan(ctx, root); err != nil || p.selection.Range == 0 {
			return err
		}
	}
	if err := p.fetchRecords(ctx, root); err != nil {
		return err
	}
	// A finding has the names that lie in its taxa. Without one, or if the taxa are doubtful, the query looks them up.
	if taxa := p.selection.Filter.Taxon; len(taxa) == 0 || view.IsNarrowed(p.selection) && len(index.Readings(taxa)) == len(taxa) {
		return nil
	}
	_, err := p.db.views.AddedTaxa(ctx, root, chunk.Hash{}, []index.Selection{p.selection})
	return err
}

func (p *Prefetch) fetchRecords(ctx context.Context, root history.Root) error {
	db := p.db
	if view.IsNarrowed(p.selection) {
		warm := p.warm
		p.warm = true
		return db.hold(ctx, root, p.selection, warm)
	}
	earlier := p.tops
	p.tops = append([]chunk.Hash{root.Top}, earlier...)
	w := fetch.Want{From: history.Tree(root.Top), Select: p.selection}
	if err := p.rebuild(ctx, earlier, root); err != nil {
		return err
	}
	if err := db.views.SkipCached(ctx, earlier, root, w); err != nil {
		return err
	}
	return db.reader.Ensure(ctx, w)
}

// plan picks the range that a query of root would read. It picks none if the head has the
// data in a range with a kept area, as the refresh of that area may bring what changed.
func (p *Prefetch) plan(ctx context.Context, root history.Root) error {
	db := p.db
	s, _ := db.commits.State()
	base, err := history.LoadRoot(ctx, db.store, s.Head.Bases[0])
	if err != nil {
		return err
	}
	kept, err := db.views.Kept()
	if err != nil {
		return err
	}
	if slices.ContainsFunc(kept, func(k index.Selection) bool {
		return !view.IsNarrowed(k) && slices.Contains(p.matcher.Ranges(), k.Range) && p.holds(ctx, history.Tree(base.Top), p.matcher.Selector(k.Range))
	}) {
		return nil
	}
	p.tops = append([]chunk.Hash{base.Top}, s.Earlier...)
	planned, err := db.planToHold(ctx, root, p.selection.Filter, p.matcher)
	if err == nil {
		p.selection = planned
	}
	return err
}

// rebuild makes by recipes those of root's segments whose selected part the store holds whole at an earlier root.
// The order names no pending commits, so the boat's own rows come like any others: see journal/prefetch.md.
func (p *Prefetch) rebuild(ctx context.Context, earlier []chunk.Hash, root history.Root) error {
	db := p.db
	if db.cfg.Ashore || db.reader.Alone() {
		return nil
	}
	sel := p.matcher.Selector(p.selection.Range)
	old := slices.IndexFunc(earlier, func(top chunk.Hash) bool {
		_, leaves, _ := fetch.HeldSpans(ctx, db.store, history.Tree(top), sel)
		return leaves > 0
	})
	if old < 0 || earlier[old] == root.Top {
		return nil
	}
	if err := db.reader.Ensure(ctx, fetch.Want{From: history.Tree(root.Top), Select: p.selection, Depth: fetch.Top}); err != nil {
		return err
	}
	lacked, err := db.lackedSegments(ctx, earlier[old], root, p.selection)
	if err != nil {
		return err
	}
	order := recipe.Order{Select: p.selection, Known: history.Settled(root.Hash)}
	order.Segments = slices.DeleteFunc(lacked, func(s recipe.Segment) bool { return !p.holds(ctx, s.Old, sel) })
	if len(order.Segments) == 0 {
		return nil
	}
	none := db.cfg.Space.NewSet()
	defer none.Close()
	return db.cfg.Network.Rebuild(ctx, order, none)
}

func (p *Prefetch) holds(ctx context.Context, from []prolly.Subtree, sel prolly.Selector) bool {
	missing, err := fetch.Missing(ctx, p.db.store, from, sel, fetch.Leaves)
	return err == nil && len(missing) == 0
}
