package rescue

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/recovery"
	"tidewater/internal/db/revert"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

// A replay skips the commits that an earlier rescue has copied, even if that has been reverted: another copy would lose whatever
// its kin have lost. A file that has no others is refused, with the reverts to undo. Any other is taken, as a refusal would
// strand its new commits, or fail a retry. Nothing leads from a commit to its reverts, but they leave their dots in the records.

// refuseIfUndone looks at the head and ashore. It refuses nothing for what is out of reach.
func (c *committer) refuseIfUndone(ctx context.Context, script *recovery.Script, replay *recovery.Replay, head history.Version) (err error) {
	if !c.isFile || replay.Copies() > 0 {
		return nil
	}
	ctx = op.Within(fetch.AsBestEffort(op.Afresh(ctx), nil), atlas.LookupTimeout)
	if !c.ashore.IsZero() {
		head, err = history.Join(ctx, c.db.Reader(), head, history.Settled(c.ashore))
	}
	var roots []string
	if err == nil {
		roots, err = findUndoers(ctx, c.db, script, replay, head)
	}
	switch {
	case errors.Is(err, atlas.ErrCollected), errors.Is(err, op.ErrUnreachable):
		return nil
	case len(roots) == 0:
		return err
	}
	return op.BadInput("the file's commits have been rescued before, and reverted, so nothing was committed; "+
		"to bring back all that was undone, sync, and revert %s", strings.Join(roots, ", and then "))
}

// An undoerSearch finds the reverts that have taken back the copies of one script's commits.
type undoerSearch struct {
	db       *atlas.DB
	replay   *recovery.Replay
	past     *history.Past                // of the version that is searched
	earlier  *history.Past                // of the file's bases
	keys     *extsort.Set                 // of the records that the commits edit
	stands   map[record.Dot]bool          // the origins that are not known to be undone
	runs     map[history.Tip]atlas.Logged // those that have been read, by writer and number
	traced   map[record.Dot]bool
	reverted map[record.Dot]bool // the targets of those
	found    []atlas.Logged      // the newest first
}

// findUndoers returns the roots of those in a version, the newest first. It returns none if any of the commits may stand.
func findUndoers(ctx context.Context, db *atlas.DB, script *recovery.Script, replay *recovery.Replay, at history.Version) ([]string, error) {
	s := undoerSearch{
		db: db, replay: replay, past: history.NewPast(ctx, db.Reader(), at),
		earlier: history.NewPast(ctx, db.Reader(), history.Union(history.Version{Bases: script.Bases()})),
		keys:    db.Config().Space.NewSet(), runs: map[history.Tip]atlas.Logged{},
		stands: map[record.Dot]bool{}, traced: map[record.Dot]bool{}, reverted: map[record.Dot]bool{},
	}
	defer s.keys.Close()
	if onlyCopies, err := s.listHeld(); err != nil || !onlyCopies || len(s.stands) == 0 {
		return nil, err
	}
	if err := s.search(ctx, at); err != nil || len(s.stands) > 0 {
		return nil, err
	}
	var roots []string
	for _, c := range s.found {
		if s.reverted[c.Origin()] {
			return nil, nil
		}
		roots = append(roots, c.Hash.String())
	}
	return roots, nil
}

// listHeld notes the commits and their records. It reports whether the head has only copies of them.
func (s *undoerSearch) listHeld() (bool, error) {
	w, onlyCopies := s.keys.NewWriter(), true
	err := s.replay.EachHeld(func(origin record.Dot, e record.Edit) error {
		copied, _ := s.replay.EarlierCopy(origin)
		if onlyCopies = onlyCopies && copied.Seq > 0; !onlyCopies || e.Op == record.Seen {
			return nil
		}
		s.stands[origin] = true
		return w.Add(index.DocKey(nil, e.ID), nil)
	})
	return onlyCopies, cmp.Or(err, w.Close())
}

// search adds the undoers that show in a version's records, and then those that they have written over.
func (s *undoerSearch) search(ctx context.Context, at history.Version) error {
	dots, err := s.restoresAt(ctx, at)
	for i := 0; i < len(dots) && err == nil; i++ {
		var c atlas.Logged
		if c, err = s.commit(ctx, dots[i]); err == nil && c.After > 0 {
			c, err = s.commit(ctx, record.Dot{Writer: c.Dot.Writer, Seq: c.Dot.Seq + uint64(c.After)})
		}
		if _, scripted := s.replay.EarlierCopy(c.Origin()); err == nil && !scripted && !s.traced[c.Dot] {
			s.traced[c.Dot] = true
			err = s.trace(ctx, c)
		}
	}
	return err
}

// restoresAt returns the commits that have restored or withdrawn something in the records, the oldest first.
func (s *undoerSearch) restoresAt(ctx context.Context, at history.Version) ([]record.Dot, error) {
	snapshot, err := s.db.Snapshot(ctx, at, atlas.SnapshotOptions{Tombstones: true})
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	dots := map[record.Dot]bool{}
	err = atlas.EachKeys(s.keys, func(keys prolly.Keys) error {
		return snapshot.Visit(ctx, keys, func(_ int, state record.State) {
			state.Sources(func(source record.Source) {
				if source.Part > 0 || source.Mark == record.MarkWithdrawn || state.Crowded() {
					dots[source.Dot] = true
				}
			})
		})
	})
	return slices.DeleteFunc(slices.SortedFunc(maps.Keys(dots), record.Dot.Compare), s.earlier.Has), err
}

func (s *undoerSearch) commit(ctx context.Context, d record.Dot) (atlas.Logged, error) {
	at := history.Tip{Writer: d.Writer, Seq: d.Seq}
	if c, read := s.runs[at]; read || !s.past.Has(d) {
		return c, s.past.Err()
	}
	_, run, err := s.db.RunOf(ctx, d)
	if err != nil {
		return atlas.Logged{}, err
	}
	commits, err := s.db.ReadRun(ctx, run, nil)
	for _, c := range commits {
		s.runs[history.Tip{Writer: d.Writer, Seq: c.Dot.Seq}] = c
	}
	return s.runs[at], err
}

// target returns the commit that a revert has named by its origin.
func (s *undoerSearch) target(ctx context.Context, origin record.Dot) (atlas.Logged, bool, error) {
	d := origin
	if copied, _ := s.replay.EarlierCopy(origin); copied.Seq > 0 {
		d = record.Dot{Writer: copied.Writer, Seq: copied.Seq}
	}
	c, err := s.commit(ctx, d)
	return c, c.Origin() == origin, err
}

// trace adds a commit if it is an undoer, ahead of those that it had seen.
func (s *undoerSearch) trace(ctx context.Context, c atlas.Logged) error {
	if c.Kind != history.Revert {
		return nil
	}
	s.reverted[c.Target] = true
	undoes := false
	err := revert.UndoneCopies{
		DB:   s.db,
		Find: func(origin record.Dot) (atlas.Logged, bool, error) { return s.target(ctx, origin) },
		Visit: func(origin record.Dot) {
			_, scripted := s.replay.EarlierCopy(origin)
			undoes = undoes || scripted
			delete(s.stands, origin)
		},
	}.Of(ctx, c)
	if err != nil || !undoes {
		return err
	}
	if len(s.stands) > 0 {
		err = s.search(ctx, c.Parent)
	}
	s.found = slices.Insert(s.found, 0, c)
	return err
}
