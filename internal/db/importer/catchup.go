package importer

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
)

// An import enters the ledger as it is saved. All else is read from the commits: reverts, the copies that a repair
// makes, and what the member did in another copy of the folder. Their writers have its mark: see [core.HasMark].

const (
	lookupsAtOnce = 32 // requests to other peers
	runsAtOnce    = 4  // whose edits are being read, which bounds the memory
)

// CatchUp brings the ledger up to the commits that a sync or a swap is about to add to the head, while they
// are in reach. If that fails, the next sync or import tries again.
func (im *Importer) CatchUp(ctx context.Context, next history.Version) error {
	if im.db.Config().Ashore {
		return nil // its imports always have the commits in reach
	}
	defer im.db.Work()()
	head := im.db.Head()
	v := history.Version{Bases: next.Bases}.With(slices.Concat(head.Tips, next.Tips)...)
	_, err := im.catchUp(withLookupTimeout(ctx), v, false)
	return err
}

// catchUp returns the ledger once it has all of this member's imports in v. With rebuild, it starts from nothing.
func (im *Importer) catchUp(ctx context.Context, v history.Version, rebuild bool) (*ledger, error) {
	ctx, err := im.ledgerMu.Take(ctx)
	if err != nil {
		return nil, err
	}
	defer im.ledgerMu.Unlock()
	l, err := openLedger(im.store)
	if rebuild = rebuild || errors.Is(err, errDamaged); err != nil && !rebuild || im.db.Config().Signer == nil {
		return l, err
	}
	oldHolds, err := l.old.isHeld(ctx, im.db, v)
	if err == nil && oldHolds && !rebuild {
		err = im.index(ctx, l, v)
		rebuild = errors.Is(err, errDamaged)
	}
	if rebuild || err == nil && !oldHolds {
		if err = l.empty(oldHolds || err != nil); err == nil {
			err = im.index(ctx, l, v)
		}
	}
	return l, err
}

// index adds to l, and to the store, the commits of v that it lacks: all of them or none.
func (im *Importer) index(ctx context.Context, l *ledger, v history.Version) error {
	lacking, until, err := im.lacking(ctx, l, v)
	if err != nil || len(lacking) == 0 && until == l.Until && !l.isUntraced() {
		return err
	}
	rows := im.db.Config().Space.NewSet()
	defer rows.Close()
	parts, err := im.findParts(ctx, lacking)
	if err != nil {
		return err
	}
	commits, fields, err := im.readParts(ctx, parts, rows)
	if err != nil {
		return err
	}
	numbers, err := im.number(ctx, l, commits, fields)
	if err == nil {
		err = im.traceBranches(ctx, l)
	}
	if err != nil {
		return err
	}
	if l.Tree, err = l.treeWith(ctx, rows, numbers); err != nil {
		return err
	}
	l.Until = until
	var b chunk.Batch
	if l.save(&b); len(l.added) == 0 {
		_ = im.store.Apply(&b) // it only saves looking at those writers again
		return nil
	}
	return im.store.Save(&b)
}

// lacking returns the commits of v that l may lack, and the log up to which it has then caught up.
func (im *Importer) lacking(ctx context.Context, l *ledger, v history.Version) ([]history.Stretch, chunk.Hash, error) {
	ends, until, err := im.markedEnds(ctx, v, l.Until)
	if err != nil {
		return nil, until, err
	}
	var lacking []history.Stretch
	for _, end := range ends {
		indexed, err := l.lastOf(end.Writer)
		if err != nil {
			return nil, until, err
		}
		if known := max(min(indexed, end.trunk), l.old.lastKnown(l.store, end.Writer)); known < end.Seq {
			lacking = append(lacking, history.StretchTo(known, end.Tip))
		}
	}
	return lacking, until, nil
}

// A markedEnd is the last commit of a writer that has this member's mark, or of one of its branches.
type markedEnd struct {
	history.Tip
	// trunk is where the writer forks, if it does. A number says which commits the ledger has only up to there.
	trunk uint64
}

// markedEnds returns those of v that are pending, or have changed since an earlier log, and the log of v.
func (im *Importer) markedEnds(ctx context.Context, v history.Version, earlier chunk.Hash) (ends []markedEnd,
	until chunk.Hash, _ error) {
	author := im.db.Config().Signer.PublicKey()
	add := func(tip history.Tip, trunk uint64) {
		if core.HasMark(tip.Writer, author) && !im.isStranger(tip.Writer) {
			ends = append(ends, markedEnd{tip, trunk})
		}
	}
	for _, tip := range v.Tips {
		add(tip, tip.Seq)
	}
	for _, h := range v.Bases {
		base, err := history.LoadRoot(ctx, im.db.Reader(), h)
		if err != nil {
			return nil, until, err
		}
		since := func(ctx context.Context, log chunk.Hash) error {
			return history.DiffChains(ctx, im.db.Reader(), history.Root{Log: log}, base, func(_, c history.Chain) error {
				for _, tip := range c.Ends() {
					add(tip, c.Trunk.Seq)
				}
				return nil
			})
		}
		if until = base.Log; since(core.Offline(ctx), earlier) != nil { // that log may have been collected
			if err := since(ctx, chunk.Hash{}); err != nil {
				return nil, until, err
			}
		}
	}
	return ends, until, nil
}

func (im *Importer) isStranger(w record.Writer) bool {
	_, is, _ := im.store.Meta(strangerPrefix + w.String())
	return is
}

// findParts returns the commits of the stretches, less those of writers that have this member's mark only by chance.
// A commit may be in several parts.
func (im *Importer) findParts(ctx context.Context, stretches []history.Stretch) ([]history.Part, error) {
	found := make([][]history.Part, len(stretches))
	err := inParallel(ctx, len(stretches), lookupsAtOnce, func(ctx context.Context, i int) error {
		s := stretches[i]
		run, _, err := im.db.Commits.RunOf(ctx, record.Dot{Writer: s.Writer, Seq: s.To})
		if err != nil {
			return err
		}
		if run.Author != im.db.Config().Signer.PublicKey() || !core.IsMarked(run) {
			var b chunk.Batch
			b.Set(strangerPrefix+s.Writer.String(), history.Marshal(true))
			_ = im.store.Apply(&b) // it can be asked about again
			return nil
		}
		runs, err := im.db.Commits.FindRuns(ctx, []history.Stretch{s})
		var whole bool
		if found[i], whole = history.Cover(runs, s.From-1, history.Tip{Writer: s.Writer, Seq: s.To, Hash: s.End}); !whole {
			return cmp.Or(err, op.Unreachable("no peer in reach has commit %s", s.End.Short()))
		}
		return nil
	})
	return slices.Concat(found...), err
}

// readParts returns the commits of the parts and the fields of each, and adds to rows each one's entries, under its
// index among them.
func (im *Importer) readParts(ctx context.Context, parts []history.Part, rows *extsort.Set) ([]core.Logged, []fieldSet, error) {
	starts := []int{0}
	for i, p := range parts {
		starts = append(starts, starts[i]+int(p.To-p.From+1))
	}
	commits := make([]core.Logged, starts[len(parts)])
	fields, ends := make([]fieldSet, len(commits)), make([]seams, len(commits))
	err := inParallel(ctx, len(parts), runsAtOnce, func(ctx context.Context, i int) error {
		p, w := parts[i], rows.NewWriter()
		var print fingerprint
		read, err := im.db.ReadRun(ctx, p.Info, func(d record.Dot, e record.Edit) (err error) {
			if d.Seq < p.From || d.Seq > p.To {
				return nil
			}
			n := starts[i] + int(d.Seq-p.From)
			end := &ends[n]
			if e.Op == record.Patch && !p.IsOld() { // the rest of a large record
				if end.patched == nil {
					end.patched = slices.Clone(e.ID)
				}
				return nil
			} else if end.entry != nil {
				err = w.Add(end.id, end.entry)
			}
			if e.Op.Whole() {
				fields[n].addAll(e.Plain())
			}
			print = appendFingerprintOf(print[:0], e)
			end.id, end.entry = append(end.id[:0], e.ID...), appendEntry(end.entry[:0], n, e.Op, print)
			return err
		})
		if err = cmp.Or(err, w.Close()); err != nil {
			return err
		}
		read = slices.DeleteFunc(read, func(c core.Logged) bool { return c.Dot.Seq < p.From || c.Dot.Seq > p.To })
		if copy(commits[starts[i]:starts[i+1]], read) != starts[i+1]-starts[i] || read[len(read)-1].Tip() != p.EndTip() {
			return op.Unreachable("no peer in reach has commit %s", p.EndTip().Hash.Short())
		}
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	w := rows.NewWriter()
	return commits, fields, cmp.Or(im.addSeams(ctx, commits, ends, fields, w), w.Close())
}

// number adds notes of some commits, and returns the number of each: -1 if the ledger has no use for its entries.
func (im *Importer) number(ctx context.Context, l *ledger, commits []core.Logged, fields []fieldSet) ([]int, error) {
	pasts, order, err := im.pastFirst(ctx, commits)
	if err != nil {
		return nil, err
	}
	numbers := slices.Repeat([]int{-1}, len(commits))
	for _, i := range order {
		c := noteOf(commits[i])
		if has, err := l.has(c); err != nil {
			return nil, err
		} else if has {
			continue
		}
		if c.Kind != history.Edit {
			numbers[i], c.fields = l.count(), fields[i].list()
		}
		if err := l.add(c, pasts[i]); err != nil {
			return nil, err
		}
	}
	return numbers, nil
}

// pastFirst returns the past of each commit, and their indexes in an order that has each after its past. Clocks may
// be wrong, so it goes by how many commits of their writers each has seen.
func (im *Importer) pastFirst(ctx context.Context, commits []core.Logged) (pasts []*history.Past, order []int, err error) {
	writers := map[record.Writer]bool{}
	for i, c := range commits {
		writers[c.Dot.Writer], order = true, append(order, i)
		pasts = append(pasts, history.NewPast(ctx, im.db.Reader(), c.Parent))
	}
	seen := make([]uint64, len(commits))
	err = inParallel(ctx, len(commits), lookupsAtOnce, func(_ context.Context, i int) error {
		for w := range writers {
			seen[i] += pasts[i].Seq(w)
		}
		return pasts[i].Err()
	})
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(seen[a], seen[b]) })
	return pasts, order, err
}

func inParallel(ctx context.Context, n, atOnce int, f func(ctx context.Context, i int) error) error {
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(atOnce)
	for i := range n {
		g.Go(func() error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			return f(ctx, i)
		})
	}
	return g.Wait()
}
