package atlastest

import (
	"context"
	"errors"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/merge/recipe"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

// A Link is one peer's Network.
type Link struct{ *Peer }

func (l Link) Alone() bool { return len(l.Sea.Peers) == 1 }

func (l Link) others() []*Peer {
	return slices.DeleteFunc(slices.Clone(l.Sea.Peers), func(p *Peer) bool {
		return p == l.Peer || p.DB == nil || p.Offline.Load() || l.Offline.Load()
	})
}

func (l Link) Get(ctx context.Context, hashes []chunk.Hash) (chunks []chunk.Chunk, err error) {
	others := append(l.others(), l.Peer) // a tree may share nodes with one that only this peer holds
	for _, h := range hashes {
		i := slices.IndexFunc(others, func(p *Peer) bool { return p.Cfg.Store.Has(h) })
		if i < 0 {
			return nil, op.Unreachable("nobody in reach has chunk %s", h.Short())
		}
		c, err := chunk.GetOne(ctx, others[i].Cfg.Store, h)
		if err != nil {
			return nil, err
		}
		chunks = append(chunks, c)
	}
	return chunks, nil
}

func (l Link) Fetch(ctx context.Context, w fetch.Want, got func(chunk.Chunk)) error {
	receive := func(c chunk.Chunk) error {
		l.Fetched.Add(1)
		var err error
		if !w.Unkept {
			err = l.Cfg.Store.Put(c, chunk.Chunk{})
		}
		if got != nil && err == nil {
			got(c)
		}
		return err
	}
	if w.Depth != fetch.Single {
		return prolly.Walk(ctx, l, w.From, Must(w.Select.Selector()), w.Depth.Reaches,
			func(_ prolly.Subtree, n *prolly.Node) error { return receive(n.Chunk()) })
	}
	for _, s := range w.From {
		c, err := chunk.GetOne(ctx, l, s.Hash)
		if err == nil {
			err = receive(c)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (l Link) Estimate(ctx context.Context, top chunk.Hash, sels []index.Selection) ([]fetch.Extent, error) {
	counts := make([]fetch.Extent, len(sels))
	for i, s := range sels {
		err := prolly.Scan(ctx, l, history.Tree(top), Must(s.Selector()), func(key, state []byte) error {
			counts[i].Add(fetch.Extent{Entries: 1, Bytes: uint64(len(key) + len(state))})
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return counts, nil
}

func (l Link) Weigh(ctx context.Context, top chunk.Hash, sels []index.Selection) ([]fetch.Extent, error) {
	return l.Estimate(ctx, top, sels)
}

// Rebuild has the first peer in reach write the recipes.
func (l Link) Rebuild(ctx context.Context, order recipe.Order, own *extsort.Set) error {
	others := l.others()
	if len(others) == 0 {
		return op.Unreachable("nobody is in reach")
	}
	for _, seg := range order.Segments {
		b := Must(recipe.NewBuilder(ctx, l.Cfg.Store, seg, Must(order.Select.Selector()), own))
		err := recipe.Write(ctx, others[0].Reader(), order, seg, func(p recipe.Page, _ bool) error {
			for _, rows := range p.Rows {
				l.Sent.Add(int64(Must(prolly.Decode(chunk.Chunk{Data: rows})).Len()))
			}
			return b.Follow(p)
		})
		if b.Close(); err != nil || !b.Done() {
			l.Sea.T.Errorf("the recipe for segment %q went astray: %v", seg.New.Anchor, err)
		}
	}
	return nil
}

func (l Link) Runs(_ context.Context, want []history.Stretch) (runs []history.Info, err error) {
	for _, p := range l.others() {
		runs = append(runs, Must(p.Commits.HeldRuns(want))...)
	}
	return history.Distinct(runs), nil
}

func (l Link) Vouched(_ context.Context, runs []history.Info) []history.Info { return runs }

func (l Link) Locate(ctx context.Context, prefix string) (found []history.Named, err error) {
	for _, p := range l.others() {
		found = append(found, Must(p.Roots.Known(ctx, prefix))...)
	}
	return found, nil
}

func (l Link) AnyHasCollected(_ context.Context, root chunk.Hash) bool {
	return slices.ContainsFunc(l.others(), func(p *Peer) bool { return p.IsCollected(root) })
}

func (l Link) WeighRecipes(context.Context, recipe.Order) (int64, error) {
	return 0, errors.ErrUnsupported // there are no bytes on this link
}
