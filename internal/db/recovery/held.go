package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
)

// A held is what a head has of a script already: originals that have arrived, and copies that an earlier replay made.
// It goes by edits as well as by origins. A copy may have only some of its original's, as a file of them can be
// filtered or changed by hand, and a false one must not keep the true one out.
type held struct {
	db      *atlas.DB
	script  *Script
	head    history.Version
	past    *history.Past
	origins map[record.Dot]int // for each origin, the script's last commit with it

	commits   map[int][]standIn                  // for a commit of the script, those of the head with its origin
	edits     *extsort.Members                   // their edits: see editKey
	early     *extsort.Members                   // those that must be copied again: see early.go
	stays     map[history.Tip]bool               // the copies among them that stay
	tips      map[history.Tip]history.Version    // for a tip of a parent that is not in the script, what the head has of it
	days      map[[dayBytes]byte][]record.Writer // the head's writers
	firstRuns map[[dayBytes]byte][]history.Info  // of those
}

// editKey stands for an edit of any commit with the origin of the script's commit i.
func (h *held) editKey(i int, e record.Edit) []byte {
	sum := chunk.Sum(e.Append(nil))
	return append(indexKey(h.origins[h.script.commits[i].Origin()]), sum[:]...)
}

// hasEdit reports whether the head has an edit of the script's commit i.
func (h *held) hasEdit(i int, e record.Edit) (bool, error) {
	if len(h.commits[i]) == 0 {
		return false, nil
	}
	return h.edits.Has(h.editKey(i, e))
}

// needsCopy reports whether the head lacks such an edit, or has it only out of order.
func (h *held) needsCopy(i int, e record.Edit) (bool, error) {
	if has, err := h.hasEdit(i, e); !has || err != nil {
		return true, err
	}
	return h.early.Has(editAt(i, e.ID))
}

func (h *held) close() {
	h.edits.Close()
	h.early.Close()
}

// newHeld returns one that has no script, and has found nothing.
func newHeld(ctx context.Context, db *atlas.DB, head history.Version) *held {
	return &held{
		db: db, head: head, past: history.NewPast(ctx, db.Reader(), head), origins: map[record.Dot]int{},
		commits: map[int][]standIn{}, tips: map[history.Tip]history.Version{}, days: map[[dayBytes]byte][]record.Writer{},
		stays: map[history.Tip]bool{}, firstRuns: map[[dayBytes]byte][]history.Info{},
	}
}

// findHeld compares a script with a head. Under an offline context it goes by what is aboard.
func findHeld(ctx context.Context, db *atlas.DB, s *Script, head history.Version, reorder bool) (*held, error) {
	h := newHeld(ctx, db, head)
	h.script, h.edits, h.early = s, db.Config().Space.NewMembers(), db.Config().Space.NewMembers()
	err := h.findCommits(ctx)
	if mayGoOn(ctx, err) {
		err = cmp.Or(h.findTips(ctx), h.past.Err())
	}
	if mayGoOn(ctx, err) {
		err = h.edits.Seal()
	}
	if err == nil && reorder {
		err = h.findEarly(ctx)
	}
	if mayGoOn(ctx, err) {
		err = h.early.Seal()
	}
	if err != nil {
		h.close()
		return nil, fmt.Errorf("find out which of the commits this peer has already: %w", err)
	}
	return h, nil
}

// mayGoOn reports whether a search has succeeded, or failed only for what is not aboard.
func mayGoOn(ctx context.Context, err error) bool {
	return err == nil || core.IsOffline(ctx) && errors.Is(err, op.ErrUnreachable)
}

func (h *held) findCommits(ctx context.Context) error {
	want, err := h.candidates(ctx)
	if err != nil {
		return err
	}
	runs, err := findRuns(ctx, h.db, want)
	if !mayGoOn(ctx, err) {
		return err
	}
	for _, info := range runs {
		if err := h.read(ctx, info); !mayGoOn(ctx, err) {
			return err
		}
	}
	for i, c := range h.script.commits { // it may have several copies of one commit
		if at, ok := h.origins[c.Origin()]; ok && at != i && len(h.commits[at]) > 0 {
			h.commits[i] = h.commits[at]
		}
	}
	return nil
}

// findRuns fails unless it finds all of the stretches.
func findRuns(ctx context.Context, db *atlas.DB, want []history.Stretch) ([]history.Info, error) {
	runs, err := db.Commits.FindRuns(ctx, want)
	if lacking := history.Uncovered(want, runs); err == nil && len(lacking) > 0 {
		err = op.Unreachable("no peer in reach has the commits of writer %s", lacking[0].Writer)
	}
	return runs, err
}

// candidates returns the head's commits that may have the origin of one of the script's.
func (h *held) candidates(ctx context.Context) (want []history.Stretch, err error) {
	originals := map[record.Writer]history.Stretch{}
	for i, c := range h.script.commits {
		if c.Anonymous {
			continue
		}
		origin := c.Origin()
		h.origins[origin] = i
		s, known := originals[origin.Writer]
		if !known {
			s = history.Stretch{Writer: origin.Writer, From: origin.Seq}
		}
		s.From, s.To = min(s.From, origin.Seq), max(s.To, min(origin.Seq, h.past.Seq(origin.Writer)))
		if originals[origin.Writer] = s; known {
			continue
		}
		copiers, err := h.copiers(ctx, c.Original)
		if want = append(want, copiers...); err != nil {
			return nil, err
		}
	}
	for _, s := range originals {
		want = append(want, s)
	}
	return slices.Concat(history.JoinByWriter(want)...), nil
}

// copiers returns all the commits of the head's writers that may have copied those of o's origin.
func (h *held) copiers(ctx context.Context, o Original) (found []history.Stretch, err error) {
	origin := o.Origin().Writer
	day := [dayBytes]byte(origin[:])
	if _, read := h.days[day]; !read {
		if h.days[day], err = writersOfDay(ctx, h.db, h.head, origin); !mayGoOn(ctx, err) {
			return nil, err
		}
	}
	for _, w := range h.days[day] {
		if w != origin && mayHaveCopied(w, o, h.db.Config().Signer.PublicKey()) {
			found = append(found, history.Stretch{Writer: w, From: 1, To: h.past.Seq(w)})
		}
	}
	return found, nil
}

// runsOfCopiers returns the runs of the head's writers that may have copied those of a commit's.
func (h *held) runsOfCopiers(ctx context.Context, t history.Tip) ([]history.Info, error) {
	want, err := h.copiers(ctx, Original{Tip: t})
	if err != nil {
		return nil, err
	}
	return findRuns(ctx, h.db, want)
}

// runsOfMarkedCopiers returns the runs in which a writer's own member has copied its imports. Who that member is can't be
// told of a lost writer, so it goes by the first run of each writer of that day. It comes after runsOfCopiers.
func (h *held) runsOfMarkedCopiers(ctx context.Context, origin record.Writer) (_ []history.Info, err error) {
	if core.IsOffline(ctx) { // only this peer's own commits are replayed so
		return nil, nil
	}
	day := [dayBytes]byte(origin[:])
	var starts, want []history.Stretch
	if _, read := h.firstRuns[day]; !read {
		for _, w := range h.days[day] {
			starts = append(starts, history.Stretch{Writer: w, From: 1, To: 1})
		}
		if h.firstRuns[day], err = findRuns(ctx, h.db, slices.Concat(history.JoinByWriter(starts)...)); err != nil {
			return nil, err
		}
	}
	for _, run := range h.firstRuns[day] {
		if run.OriginWriter == origin && !isTied(run.Writer, origin) {
			want = append(want, history.Stretch{Writer: run.Writer, From: 1, To: h.past.Seq(run.Writer)})
		}
	}
	return findRuns(ctx, h.db, want)
}

// read notes those of a run's commits that the head holds, and that have an origin of the script.
func (h *held) read(ctx context.Context, info history.Info) error {
	run, err := h.db.LoadRun(ctx, info)
	if err != nil {
		return err
	}
	alike := map[uint64]int{} // by number
	for k, c := range run.Commits {
		d := record.Dot{Time: c.Time, Writer: info.Writer, Seq: run.First + uint64(k)}
		if i, ok := h.origins[c.Origin(d)]; ok && run.Writer() == info.Writer && h.past.Has(d) {
			alike[d.Seq] = i
		}
	}
	if len(alike) == 0 {
		return nil
	}
	commits, err := h.db.ReadRun(ctx, info, nil)
	commits = slices.DeleteFunc(commits, func(c core.Logged) bool {
		i, ok := alike[c.Dot.Seq]
		o := h.script.commits[i]
		return !ok || !c.IsCopy() && !o.IsCopy() && c.Tip() != o.Tip // a clone of the writer has made it
	})
	if err == nil {
		commits, err = h.proven(ctx, commits)
	}
	if err != nil || len(commits) == 0 {
		return err
	}
	kept := map[uint64]int{}
	for _, c := range commits {
		i, found := alike[c.Dot.Seq], standIn{c.Parent, c.Tip()}
		if c.Tip() == h.script.commits[i].Tip {
			found.parent = history.Version{} // the script has it
		} else {
			h.stays[found.tip] = c.Stays
		}
		if err := h.holdLogs(ctx, found.parent); err != nil {
			return err
		}
		h.commits[i], kept[c.Dot.Seq] = append(h.commits[i], found), i
	}
	_, err = h.db.ReadRun(ctx, info, func(d record.Dot, e record.Edit) error {
		if i, ok := kept[d.Seq]; ok {
			return h.edits.Add(h.editKey(i, e))
		}
		return nil
	})
	return err
}

// proven returns those of a run's commits that the head holds by hash, and not just by number.
func (h *held) proven(ctx context.Context, commits []core.Logged) ([]core.Logged, error) {
	tips := make([]history.Tip, len(commits))
	for i, c := range commits {
		tips[i] = c.Tip()
	}
	strangers, err := h.db.Commits.Lacks(ctx, h.head, tips)
	return commits[:len(history.WithoutTips(tips, strangers))], err // a fork leaves the run's start
}

// findTips works out what the head has of each commit that a parent names, and that is not in the script.
func (h *held) findTips(ctx context.Context) error {
	var reached []history.Tip
	for i, c := range h.script.commits {
		for _, t := range c.Parent.Tips {
			if _, done := h.tips[t]; c.follows || done || h.script.Has(t.Hash) {
				continue
			}
			switch {
			case h.past.Seq(t.Writer) >= t.Seq:
				h.tips[t], reached = history.Version{Tips: []history.Tip{t}}, append(reached, t)
			case h.script.latest(t, i) >= 0: // which has all that counts of that writer
				h.tips[t] = history.Version{}
			default:
				left, err := h.leftOf(ctx, t)
				if h.tips[t] = left; !mayGoOn(ctx, err) {
					return err
				}
			}
		}
	}
	strangers, err := h.db.Commits.Lacks(ctx, h.head, reached)
	if err != nil && mayGoOn(ctx, err) {
		return nil // only a peer's own commits are replayed offline, and its head has held their past
	}
	for _, t := range strangers {
		h.tips[t] = history.Version{}
	}
	return err
}

// leftOf returns what the head has of the commits up to one that it lacks: the earlier ones, and another rescue's copies.
func (h *held) leftOf(ctx context.Context, lost history.Tip) (left history.Version, err error) {
	last, err := h.lastOf(ctx, lost.Writer)
	if last.Seq > 0 {
		left = left.With(last)
	}
	runs, runsErr := h.runsOfCopiers(ctx, lost)
	if runsErr == nil {
		var more []history.Info
		more, runsErr = h.runsOfMarkedCopiers(ctx, lost.Writer)
		runs = append(runs, more...)
	}
	if err = cmp.Or(err, runsErr); err != nil {
		return left, err
	}
	for _, info := range runs {
		if info.OriginWriter != lost.Writer || info.OriginFirst > lost.Seq {
			continue
		}
		commits, err := h.db.ReadRun(ctx, info, nil)
		if err == nil {
			commits, err = h.proven(ctx, slices.DeleteFunc(commits, func(c core.Logged) bool {
				return c.Original.Writer != lost.Writer || c.Original.Seq > lost.Seq
			}))
		}
		if err == nil && len(commits) > 0 {
			left, err = history.Union(left, commits[len(commits)-1].Version()), h.holdLogs(ctx, info.Parent)
		}
		if err != nil {
			return left, err
		}
	}
	return left, nil
}

// holdLogs brings aboard the logs of a version's bases, so that a commit can build on it.
func (h *held) holdLogs(ctx context.Context, v history.Version) (err error) {
	for _, base := range v.Bases {
		err = cmp.Or(err, h.db.Roots.CheckBase(ctx, base))
	}
	return err
}

// lastOf returns the head's last commit of a writer. Its number is 0 if there is none.
func (h *held) lastOf(ctx context.Context, w record.Writer) (history.Tip, error) {
	last := h.head.Tip(w)
	for _, hash := range h.head.Bases {
		base, err := history.LoadRoot(ctx, h.db.Reader(), hash)
		if err != nil {
			return last, err
		}
		if t, err := base.Tip(ctx, h.db.Reader(), w); err != nil {
			return last, err
		} else if t.Seq > last.Seq {
			last = t
		}
	}
	return last, nil
}
