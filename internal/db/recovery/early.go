package recovery

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"tidewater/internal/base/wire"
	"tidewater/internal/db/view"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

// A copy is early if it was made before a commit of its past had a stand-in ashore, so that it could not replace that
// one's values. Its edits of the same records are copied again. The format makes a second copy like the first in all
// that has happened to that since, so it adds nothing but the order.

func editAt(i int, id []byte) []byte { return append(wire.AppendBytes(nil, id), indexKey(i)...) }

// An earlyFinder adds those edits to held.early, by editAt.
type earlyFinder struct {
	*held
	repeatable map[int]bool
	pasts      map[history.Tip]*history.Past // of stand-ins
	// blind has the commits whose copies have missed some of their past outside the script, and missed the ids that this edits.
	blind   map[int]bool
	missed  *extsort.Members
	batch   []earlyRecord
	reverts map[history.Tip]bool // by writer and number, for the runs that have been read
}

// An earlyRecord is one record's edits in the script.
type earlyRecord struct {
	id       []byte
	early    []int
	lastHeld int
	last     map[record.Writer]scriptEdit
}

type scriptEdit struct {
	commit int
	copied bool
}

func (h *held) findEarly(ctx context.Context) (err error) {
	f := earlyFinder{held: h, pasts: map[history.Tip]*history.Past{}, blind: map[int]bool{}, reverts: map[history.Tip]bool{}}
	if f.repeatable, err = h.repeatable(ctx); err != nil || len(f.repeatable) == 0 {
		return err
	}
	space := h.db.Config().Space
	byID := space.NewSet()
	defer byID.Close()
	f.missed = space.NewMembers()
	defer f.missed.Close()
	if err := cmp.Or(h.sortByID(byID.NewWriter()), f.findMissed(ctx), f.missed.Seal()); err != nil {
		return err
	}
	err = f.judgeAll(ctx, byID)
	for _, past := range f.pasts {
		err = cmp.Or(err, past.Err())
	}
	return err
}

// seen returns the number of the last commit of a writer that some stand-in of commit i has seen.
func (f *earlyFinder) seen(ctx context.Context, i int, w record.Writer) (seq uint64) {
	for _, s := range f.commits[i] {
		if f.pasts[s.tip] == nil {
			f.pasts[s.tip] = history.NewPast(ctx, f.db.Reader(), s.parent.With(s.tip))
		}
		seq = max(seq, f.pasts[s.tip].Seq(w))
	}
	return seq
}

func (f *earlyFinder) findMissed(ctx context.Context) error {
	var want []history.Stretch
	for i, c := range f.script.commits {
		if !f.repeatable[i] || c.follows && f.repeatable[i-1] {
			f.blind[i] = f.repeatable[i] && f.blind[i-1]
			continue
		}
		for _, named := range c.Parent.Tips {
			for _, t := range f.tips[named].Tips {
				if seen := f.seen(ctx, i, t.Writer); seen < t.Seq {
					want, f.blind[i] = append(want, history.StretchTo(seen, t)), true
				}
			}
		}
	}
	runs, err := findRuns(ctx, f.db, slices.Concat(history.JoinByWriter(want)...))
	for i := 0; i < len(runs) && err == nil; i++ {
		_, err = f.db.ReadRun(ctx, runs[i], func(_ record.Dot, e record.Edit) error { return f.missed.Add(e.ID) })
	}
	return err
}

func (f *earlyFinder) judgeAll(ctx context.Context, byID *extsort.Set) (err error) {
	const batch = 16 << 10
	it := byID.Read(nil, nil)
	defer it.Close()
	for more := it.Next(); more && err == nil; {
		in := wire.NewReader(it.Key())
		r := earlyRecord{id: bytes.Clone(in.Bytes()), last: map[record.Writer]scriptEdit{}}
		for prefix := wire.AppendBytes(nil, r.id); more && err == nil && bytes.HasPrefix(it.Key(), prefix); more = it.Next() {
			err = f.judge(ctx, &r, scriptEdit{int(binary.BigEndian.Uint32(it.Key()[len(prefix):])), len(it.Value()) == 0})
		}
		if len(r.early) > 0 {
			f.batch = append(f.batch, r)
		}
		if err == nil && (len(f.batch) == batch || len(f.batch) > 0 && !more) {
			err = f.addUnreverted(ctx)
		}
	}
	return cmp.Or(err, it.Err())
}

// judge takes a record's next edit.
func (f *earlyFinder) judge(ctx context.Context, r *earlyRecord, e scriptEdit) (err error) {
	if !e.copied {
		r.lastHeld = e.commit
	}
	if !e.copied && f.repeatable[e.commit] {
		if f.blind[e.commit] {
			e.copied, err = f.missed.Has(r.id)
		}
		isSeen := func(s standIn) bool { return f.seen(ctx, e.commit, s.tip.Writer) >= s.tip.Seq }
		for _, before := range r.last {
			if !e.copied && f.script.buildsOn(e.commit, before.commit) {
				e.copied = before.copied || !slices.ContainsFunc(f.commits[before.commit], isSeen)
			}
		}
		if e.copied {
			r.early = append(r.early, e.commit)
		}
	}
	r.last[f.script.commits[e.commit].Tip.Writer] = e
	return err
}

// addUnreverted empties the batch.
func (f *earlyFinder) addUnreverted(ctx context.Context) error {
	head, err := f.db.Views.Snapshot(ctx, f.head, view.SnapshotOptions{})
	if err != nil {
		return err
	}
	defer head.Close()
	var keys prolly.Keys
	for _, r := range f.batch {
		keys = append(keys, index.DocKey(nil, r.id))
	}
	err = head.Visit(ctx, settle.SortKeys(keys), func(int, record.State) {}) // which fetches them together
	for _, r := range f.batch {
		var reverted bool
		if err == nil {
			reverted, err = f.mayBeReverted(ctx, head, r)
		}
		for i := 0; !reverted && i < len(r.early) && err == nil; i++ {
			err = f.early.Add(editAt(r.early[i], r.id))
		}
	}
	f.batch = f.batch[:0]
	return err
}

// mayBeReverted reports whether a revert that is not the script's may have seen a record's copies. That record stays as
// it is, with its conflicts, as the revert would not bring back what a second copy replaced.
func (f *earlyFinder) mayBeReverted(ctx context.Context, head *view.Snapshot, r earlyRecord) (bool, error) {
	var others []record.Dot
	untouched, undone, ownRevert := false, false, false
	err := head.EachShare(ctx, index.DocKey(nil, r.id), func(s record.Share) error {
		isIts := func(c standIn) bool { return c.tip.Writer == s.Dot.Writer && c.tip.Seq == s.Dot.Seq }
		untouched = untouched || s.Mark.Stands() && len(s.Hiders) == 0 && slices.ContainsFunc(f.commits[r.lastHeld], isIts)
		if i, scripted := f.origins[s.Kin().Commit]; scripted {
			undone, ownRevert = undone || s.Undone, ownRevert || f.script.commits[i].Kind == history.Revert
		} else {
			others = append(others, s.Dot)
		}
		return nil
	})
	if untouched || err != nil || undone && !ownRevert {
		return !untouched, err
	}
	for _, d := range others {
		if is, err := f.isRevert(ctx, d); is || err != nil {
			return true, err
		}
	}
	return false, nil
}

func (f *earlyFinder) isRevert(ctx context.Context, d record.Dot) (bool, error) {
	commit := history.Tip{Writer: d.Writer, Seq: d.Seq}
	if is, known := f.reverts[commit]; known {
		return is, nil
	}
	runs, err := findRuns(ctx, f.db, []history.Stretch{{Writer: d.Writer, From: d.Seq, To: d.Seq}})
	for _, info := range runs {
		run, err := f.db.LoadRun(ctx, info)
		if err != nil {
			return false, err
		}
		for k, c := range run.Commits {
			at := history.Tip{Writer: info.Writer, Seq: run.First + uint64(k)}
			f.reverts[at] = f.reverts[at] || c.Kind == history.Revert
		}
	}
	return f.reverts[commit], err
}

// sortByID writes a row for each edit that acts on a record. It has a value if the head has that edit.
func (h *held) sortByID(w *extsort.Writer) error {
	err := h.script.EachEdit(0, h.script.Len(), func(i int, e record.Edit) error {
		switch has, err := h.hasEdit(i, e); {
		case err != nil, e.Op == record.Seen:
			return err
		case has:
			return w.Add(editAt(i, e.ID), []byte{1})
		}
		return w.Add(editAt(i, e.ID), nil)
	})
	return cmp.Or(err, w.Close())
}

// repeatable returns the commits of which the head has only copies that stay. It leaves out any whose second copy might
// build on its first, as it would take that one's values, and so lose its own.
func (h *held) repeatable(ctx context.Context) (map[int]bool, error) {
	if len(h.commits) == 0 {
		return nil, nil
	}
	bases, tips := h.script.Bases(), map[record.Writer]uint64{}
	note := func(v history.Version) {
		for _, t := range v.Tips {
			tips[t.Writer] = max(tips[t.Writer], t.Seq)
		}
	}
	for _, left := range h.tips {
		bases = append(bases, left.Bases...)
	}
	for _, stands := range h.commits {
		for _, s := range stands {
			bases = append(bases, s.parent.Bases...)
		}
	}
	under, repeatable := history.NewPast(ctx, h.db.Reader(), history.Union(history.Version{Bases: bases})), map[int]bool{}
	bars := func(s standIn) bool {
		return !h.stays[s.tip] || max(tips[s.tip.Writer], under.Seq(s.tip.Writer)) >= s.tip.Seq
	}
	for i, c := range h.script.commits {
		if !c.follows {
			note(c.Parent)
			for _, t := range c.Parent.Tips {
				note(h.tips[t])
			}
		}
		if len(h.commits[i]) > 0 && !slices.ContainsFunc(h.commits[i], bars) {
			repeatable[i] = true
		}
		for _, s := range h.commits[i] {
			note(s.parent.With(s.tip))
		}
	}
	return repeatable, under.Err()
}
