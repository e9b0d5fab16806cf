package atlas

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/chunk"
	"tidewater/internal/history"
	"tidewater/internal/record"
)

// Clocks may be wrong. So "newest first" puts a commit before all that it had seen, and goes by the clock only among the rest.

// maxCompared bounds the writers whose parents' logs are read to place one commit in a log: those with the latest
// commits, by the clock. Any writer's commit is still put before its own earlier ones, and those that its parent names as pending.
const maxCompared = 128

// A listEntry is a commit to be listed, or a run that is yet to be read. That has its last number and its latest time.
type listEntry struct {
	dot    record.Dot
	hash   chunk.Hash
	parent history.Version
	index  int // for the caller
	unread bool

	bases *history.Past // of parent
}

func (e *listEntry) compare(o *listEntry) int {
	return cmp.Or(o.dot.Compare(e.dot), o.hash.Compare(e.hash))
}

// A backlist is one writer's entries, the last first.
type backlist struct {
	entries []*listEntry
	fetched bool // logs have been asked about this writer
}

var errEnough = errors.New("enough are listed")

// eachNewest passes f the entries, newest first, reading the logs of at most so many writers' parents to place one.
// Those that f returns take the place of the one that it was given.
func (db *DB) eachNewest(ctx context.Context, entries []*listEntry, most int, f func(*listEntry) ([]*listEntry, error)) error {
	pasts := map[chunk.Hash]*history.Past{}
	prepare := func(entries []*listEntry) {
		for _, e := range entries {
			bases := history.Version{Bases: e.parent.Bases}
			digest := bases.Digest()
			if pasts[digest] == nil {
				pasts[digest] = history.NewPast(ctx, db.reader, bases)
			}
			e.bases = pasts[digest]
		}
		slices.SortFunc(entries, func(a, b *listEntry) int { return cmp.Or(cmp.Compare(b.dot.Seq, a.dot.Seq), a.compare(b)) })
	}
	prepare(entries)
	var lists []*backlist
	byWriter := map[record.Writer]*backlist{}
	for _, e := range entries {
		l := byWriter[e.dot.Writer]
		if l == nil {
			l = new(backlist)
			byWriter[e.dot.Writer], lists = l, append(lists, l)
		}
		l.entries = append(l.entries, e)
	}
	byClock := func(a, b *backlist) int { return a.entries[0].compare(b.entries[0]) }
	slices.SortFunc(lists, byClock)
	for len(lists) > 0 {
		at, err := newestList(ctx, lists, most)
		if err != nil {
			return err
		}
		l := lists[at]
		instead, err := f(l.entries[0])
		if err != nil {
			return err
		}
		if lists, l.entries = slices.Delete(lists, at, at+1), l.entries[1:]; len(instead) > 0 {
			l.entries = append(instead, l.entries...)
			prepare(l.entries[:overlap(l.entries, len(instead))])
		}
		if len(l.entries) > 0 {
			at, _ = slices.BinarySearchFunc(lists, l, byClock)
			lists = slices.Insert(lists, at, l)
		}
	}
	return nil
}

// overlap returns n, plus those entries after the first n whose numbers may lie among theirs. The same commits may be in several runs.
func overlap(entries []*listEntry, n int) int {
	first := slices.MinFunc(entries[:n], func(a, b *listEntry) int { return cmp.Compare(a.dot.Seq, b.dot.Seq) }).dot.Seq
	for n < len(entries) && entries[n].dot.Seq >= first {
		n++
	}
	return n
}

// newestList returns the first list, unless another's next entry had seen its next; then that one, and so on.
func newestList(ctx context.Context, lists []*backlist, most int) (at int, err error) {
	compared := lists[:min(len(lists), most)]
	for range lists { // numbers can go round in a circle where a writer has forked
		l := lists[at]
		dot := l.entries[0].dot
		if !l.fetched {
			var g errgroup.Group
			g.SetLimit(logFetches)
			asked := map[*history.Past]bool{}
			for _, other := range compared {
				if past := other.entries[0].bases; other != l && !asked[past] {
					asked[past] = true
					g.Go(func() error { past.Has(dot); return nil })
				}
			}
			l.fetched, _ = true, g.Wait()
		}
		later := -1
		for i := 0; i < len(lists) && later < 0; i++ {
			e := lists[i].entries[0]
			if i != at && (e.parent.Seq(dot.Writer) >= dot.Seq || i < len(compared) && e.bases.Has(dot)) {
				later = i
			} else if err := e.bases.Err(); err != nil && !notAboard(ctx, err) {
				return 0, err
			}
		}
		if later < 0 {
			break
		}
		at = later
	}
	return at, nil
}
