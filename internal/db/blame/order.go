package blame

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/db/atlas"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// Clocks may be wrong. So "newest first" puts a commit before all that it had seen, and goes by the clock only among
// the rest.

// maxCompared is the most writers whose parents' logs are all read to place one commit. Of more, it first leaves
// out those whose next commit that one had seen, as they can't have seen it too. That takes its own parent's whole log.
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
	asked   map[*history.Past]bool // about this writer
}

var errEnough = errors.New("enough are listed")

// eachNewest passes f the entries, newest first. Those that f returns take the place of the one that it was given.
func eachNewest(ctx context.Context, db *atlas.DB, entries []*listEntry, f func(*listEntry) ([]*listEntry, error)) error {
	pasts := map[chunk.Hash]*history.Past{}
	prepare := func(entries []*listEntry) {
		for _, e := range entries {
			bases := history.Version{Bases: e.parent.Bases}
			digest := bases.Digest()
			if pasts[digest] == nil {
				pasts[digest] = history.NewPast(ctx, db.Reader(), bases)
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
			l = &backlist{asked: map[*history.Past]bool{}}
			byWriter[e.dot.Writer], lists = l, append(lists, l)
		}
		l.entries = append(l.entries, e)
	}
	byClock := func(a, b *backlist) int { return a.entries[0].compare(b.entries[0]) }
	slices.SortFunc(lists, byClock)
	var log wholeLog
	for len(lists) > 0 {
		at, err := newestList(ctx, db, lists, &log)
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

// overlap returns n, plus those entries after the first n whose numbers may lie among theirs. The same commits may
// be in several runs.
func overlap(entries []*listEntry, n int) int {
	first := slices.MinFunc(entries[:n], func(a, b *listEntry) int { return cmp.Compare(a.dot.Seq, b.dot.Seq) }).dot.Seq
	for n < len(entries) && entries[n].dot.Seq >= first {
		n++
	}
	return n
}

// A wholeLog has each writer's last number in one settled root. To move it to another costs their difference.
type wholeLog struct {
	root history.Root
	seqs map[record.Writer]uint64
}

// moveTo leaves the log empty if it fails.
func (l *wholeLog) moveTo(ctx context.Context, src chunk.Source, h chunk.Hash) error {
	if h == l.root.Hash {
		return nil
	} else if l.seqs == nil {
		l.seqs = map[record.Writer]uint64{}
	}
	root, err := history.LoadRoot(ctx, src, h)
	if err == nil {
		err = history.DiffLogs(ctx, src, l.root, root, func(_, tip history.Tip) error { l.seqs[tip.Writer] = tip.Seq; return nil })
	}
	if l.root = root; err != nil {
		*l = wholeLog{}
	}
	return err
}

// newestList returns the first list, unless another's next entry had seen its next; then that one, and so on.
func newestList(ctx context.Context, db *atlas.DB, lists []*backlist, log *wholeLog) (at int, err error) {
	for range lists { // numbers can go round in a circle where a writer has forked
		l := lists[at]
		next := l.entries[0]
		if len(lists) <= maxCompared || len(next.parent.Bases) == 0 { // a change that is not aboard has no parent
			*log = wholeLog{}
		} else if err := log.moveTo(ctx, db.Reader(), next.parent.Bases[0]); err != nil && !atlas.NotAboard(ctx, err) {
			return 0, err
		}
		var rivals []int
		var g errgroup.Group
		g.SetLimit(logFetches)
		for i, other := range lists {
			e := other.entries[0]
			if i == at || e.dot.Seq <= log.seqs[e.dot.Writer] {
				continue
			}
			if rivals = append(rivals, i); !l.asked[e.bases] {
				l.asked[e.bases] = true
				g.Go(func() error { e.bases.Has(next.dot); return nil })
			}
		}
		_ = g.Wait()
		later := -1
		for _, i := range rivals {
			e := lists[i].entries[0]
			if e.parent.Seq(next.dot.Writer) >= next.dot.Seq || e.bases.Has(next.dot) {
				later = i
				break
			} else if err := e.bases.Err(); err != nil && !atlas.NotAboard(ctx, err) {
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
