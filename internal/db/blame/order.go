package blame

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// Clocks may be wrong. So "newest first" puts a commit before all that it had seen, and goes by the clock only among
// the rest.

// maxCompared is the most writers whose parents' logs are all read to place one commit. Of more, it first leaves
// out those whose next commit that one had seen, as they can't have seen it too.
const maxCompared = 8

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

// An ordering has the entries that are yet to be listed.
type ordering struct {
	db       *atlas.DB
	pasts    map[chunk.Hash]*history.Past
	byWriter map[record.Writer]*backlist
	lists    []*backlist // those that have entries, by the clock
	log      movingLog
}

func newOrdering(db *atlas.DB) *ordering {
	return &ordering{db: db, pasts: map[chunk.Hash]*history.Past{}, byWriter: map[record.Writer]*backlist{}}
}

func byClock(a, b *backlist) int { return a.entries[0].compare(b.entries[0]) }

func (o *ordering) add(ctx context.Context, entries []*listEntry) {
	added := map[record.Writer][]*listEntry{}
	for _, e := range entries {
		e.bases, added[e.dot.Writer] = o.pastOf(ctx, e.parent.Bases), append(added[e.dot.Writer], e)
	}
	for w, own := range added {
		l := cmp.Or(o.byWriter[w], &backlist{asked: map[*history.Past]bool{}})
		if o.byWriter[w] = l; len(l.entries) == 0 {
			o.lists = append(o.lists, l)
		}
		l.entries = append(own, l.entries...)
		slices.SortFunc(l.entries[:overlap(l.entries, len(own))], func(a, b *listEntry) int {
			return cmp.Or(cmp.Compare(b.dot.Seq, a.dot.Seq), a.compare(b))
		})
		if len(added) == 1 {
			o.place(l)
		}
	}
	if len(added) > 1 {
		slices.SortFunc(o.lists, byClock)
	}
}

func (o *ordering) pastOf(ctx context.Context, bases []chunk.Hash) *history.Past {
	v := history.Version{Bases: bases}
	digest := v.Digest()
	if o.pasts[digest] == nil {
		o.pasts[digest] = history.NewPast(ctx, o.db.Reader(), v)
	}
	return o.pasts[digest]
}

// remove takes out an entry that newest has returned.
func (o *ordering) remove(e *listEntry) {
	l := o.byWriter[e.dot.Writer]
	l.entries = l.entries[1:]
	o.place(l)
}

// place moves a list whose next entry has changed.
func (o *ordering) place(l *backlist) {
	at := slices.Index(o.lists, l)
	if o.lists = slices.Delete(o.lists, at, at+1); len(l.entries) > 0 {
		at, _ = slices.BinarySearchFunc(o.lists, l, byClock)
		o.lists = slices.Insert(o.lists, at, l)
	}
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

// A movingLog has some writers' last numbers in one settled root. To move it to another costs their difference.
type movingLog struct {
	root history.Root
	seqs map[record.Writer]uint64
}

// moveTo makes it have the writers of the lists, in root h. It leaves the log empty if it fails.
func (l *movingLog) moveTo(ctx context.Context, src chunk.Source, h chunk.Hash, lists []*backlist) (err error) {
	if old := l.root; h != old.Hash {
		if l.root, err = history.LoadRoot(ctx, src, h); l.seqs == nil {
			l.seqs = map[record.Writer]uint64{}
		} else if err == nil {
			err = history.DiffLogs(ctx, src, old, l.root, l.note)
		}
	}
	var unknown []record.Writer
	for _, list := range lists {
		if _, ok := l.seqs[list.entries[0].dot.Writer]; !ok {
			unknown = append(unknown, list.entries[0].dot.Writer)
		}
	}
	if err == nil && len(unknown) > 0 {
		var tips []history.Tip
		tips, err = l.root.Tips(ctx, src, unknown)
		for _, tip := range tips {
			l.seqs[tip.Writer] = tip.Seq
		}
	}
	if err != nil {
		*l = movingLog{}
	}
	return err
}

func (l *movingLog) note(_, tip history.Tip) error {
	l.seqs[tip.Writer] = tip.Seq
	return nil
}

// newest returns the next entry of the first list, unless another's next had seen it; then that one, and so on.
func (o *ordering) newest(ctx context.Context) (*listEntry, error) {
	lists, log, at := o.lists, &o.log, 0
	for range lists { // numbers can go round in a circle where a writer has forked
		l := lists[at]
		next := l.entries[0]
		if len(lists) <= maxCompared || len(next.parent.Bases) == 0 { // a change that is not aboard has no parent
			*log = movingLog{}
		} else if err := log.moveTo(ctx, o.db.Reader(), next.parent.Bases[0], lists); err != nil && !core.NotAboard(ctx, err) {
			return nil, err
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
			} else if err := e.bases.Err(); err != nil && !core.NotAboard(ctx, err) {
				return nil, err
			}
		}
		if later < 0 {
			break
		}
		at = later
	}
	return lists[at].entries[0], nil
}
