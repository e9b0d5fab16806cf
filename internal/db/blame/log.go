// Package blame says who changed what, and when: the log of a version, and the edits of one record.
//
// No root lists commits by record. A state names the commits whose values it holds, and their parents' states name
// those before. Where a parent has been collected, the commits are searched, or looked up in the stations' [IDIndex].
package blame

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

func newestFirst(a, b core.Logged) int { return cmp.Or(b.Dot.Compare(a.Dot), b.Hash.Compare(a.Hash)) }

// Log returns the latest commits of a version, newest
// first: all of them, if limit is 0.
func Log(ctx context.Context, db *atlas.DB, version history.Version, limit int) ([]core.Logged, error) {
	if limit <= 0 || limit > maxLimit {
		parts, err := Parts(ctx, db, version)
		if err != nil {
			return nil, err
		}
		return newLister(db, limit, nil).list(ctx, parts)
	}
	frontier, tips, err := newFrontier(ctx, db, version, limit)
	if err != nil {
		return nil, err
	}
	parts, err := describe(ctx, db, lastCommits(tips, uint64(limit)))
	if err != nil {
		return nil, err
	}
	return newLister(db, limit, frontier).list(ctx, parts)
}

// LogAboard is Log of the commits that are aboard, with ErrPartial if there are others. It asks no other peer.
func LogAboard(ctx context.Context, db *atlas.DB, version history.Version, limit int) ([]core.Logged, error) {
	ctx = core.Offline(ctx)
	parts, err := partsAboard(ctx, db, version)
	var partial error
	if errors.Is(err, op.ErrUnreachable) {
		partial = core.ErrPartial
	} else if err != nil {
		return nil, err
	}
	log, err := newLister(db, limit, nil).list(ctx, parts)
	return log, cmp.Or(err, partial)
}

// A lister reads runs, newest first, until it has enough commits.
type lister struct {
	db       *atlas.DB
	limit    int
	frontier *frontier
	first    map[record.Writer]uint64 // the least number that is wanted, if there is one
	runs     []history.Info
	read     []core.Logged
	seen     map[chunk.Hash]bool // the commits in read
}

// newLister returns a lister that finds further parts with a frontier, unless that is nil.
func newLister(db *atlas.DB, limit int, f *frontier) *lister {
	return &lister{db: db, limit: limit, frontier: cmp.Or(f, &frontier{whole: true}), seen: map[chunk.Hash]bool{}}
}

func (l *lister) list(ctx context.Context, parts []history.Part) (log []core.Logged, err error) {
	entries := l.unread(parts)
	if l.frontier.whole {
		if err := fetchLogged(ctx, l.db, l.db.Reader(), l.runs, l.limit); err != nil {
			return nil, err
		}
	}
	order := newOrdering(l.db)
	for order.add(ctx, entries); len(order.lists) > 0 && (l.limit == 0 || len(log) < l.limit); order.add(ctx, entries) {
		next, err := order.newest(ctx)
		if err != nil {
			return nil, err
		}
		if entries, err = l.rivals(ctx, next); err == nil && len(entries) == 0 {
			if order.remove(next); next.unread {
				entries, err = l.readRun(ctx, next)
			} else {
				log = append(log, l.read[next.index])
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return log, nil
}

// unread returns an entry for each run of the parts.
func (l *lister) unread(parts []history.Part) (entries []*listEntry) {
	runs, last := history.RunsOf(parts), map[chunk.Hash]uint64{}
	for _, p := range parts {
		last[p.Hash] = max(last[p.Hash], p.To)
	}
	slices.SortFunc(runs, func(a, b history.Info) int { return cmp.Or(cmp.Compare(b.Time, a.Time), cmp.Compare(b.Last, a.Last)) })
	for _, info := range runs {
		dot := record.Dot{Time: info.Time, Writer: info.Writer, Seq: last[info.Hash]}
		entries, l.runs = append(entries, &listEntry{dot: dot, parent: info.Parent, index: len(l.runs), unread: true}), append(l.runs, info)
	}
	return entries
}

// rivals returns entries for any further runs that may come before e.
func (l *lister) rivals(ctx context.Context, e *listEntry) ([]*listEntry, error) {
	tips, err := l.frontier.beyond(ctx, e.parent)
	if err != nil || len(tips) == 0 {
		return nil, err
	}
	parts, err := describe(ctx, l.db, lastCommits(tips, uint64(l.limit)))
	return l.unread(parts), err
}

// readRun returns entries for the commits of an unread one.
func (l *lister) readRun(ctx context.Context, e *listEntry) (entries []*listEntry, err error) {
	commits, err := l.db.ReadRun(ctx, l.runs[e.index], nil)
	for _, c := range commits {
		if l.first[c.Dot.Writer] <= c.Dot.Seq && c.Dot.Seq <= e.dot.Seq && !l.seen[c.Hash] {
			entries = append(entries, &listEntry{dot: c.Dot, hash: c.Hash, parent: c.Parent, index: len(l.read)})
			l.seen[c.Hash], l.read = true, append(l.read, c)
		}
	}
	return entries, err
}

// logFetches is how many runs a log fetches at once.
const logFetches = 64

// fetchLogged fetches the runs that a log of so many commits is sure to read.
// One after another, each would cost two round trips.
func fetchLogged(ctx context.Context, db *atlas.DB, reader fetch.Reader, runs []history.Info, limit int) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(logFetches)
	commits := 0
	for _, info := range runs {
		if limit > 0 && commits >= limit || ctx.Err() != nil {
			break
		}
		commits += int(info.Last - info.First + 1)
		group.Go(func() error {
			src := reader.Source(info.Key())
			chunks, err := db.RunChunks(ctx, src, info)
			for _, h := range chunks {
				if err == nil && !db.Store().Has(h) {
					_, err = chunk.GetOne(ctx, src, h)
				}
			}
			return err
		})
	}
	return group.Wait()
}
