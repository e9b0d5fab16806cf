package rescue

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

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

// A replay skips the edits that an earlier rescue has copied, even if that has been reverted. Nothing leads from a commit to
// its reverts, but they leave their dots in the records.

// An undoer is a revert that has taken back copies of a file's edits.
type undoer struct {
	atlas.Logged
	// given has the ids of those edits, and others the ids of the undone edits that the file lacks.
	given, others *extsort.Members
	// origins has the commits of the former. Each is true if it was reverted by itself, and not with a rescue of several.
	origins map[record.Dot]bool
}

// undoers are the newest first. They must be closed.
type undoers []undoer

func (us undoers) close() {
	for _, u := range us {
		u.given.Close()
		u.others.Close()
	}
}

// An undoerSearch finds those of one replay.
type undoerSearch struct {
	db      *atlas.DB
	replay  *recovery.Replay
	past    *history.Past    // of the version that is searched
	earlier *history.Past    // of the file's bases
	keys    *extsort.Set     // of the records that the held commits edit
	edits   *extsort.Members // by editKey
	stands  map[record.Dot]bool
	runs    map[history.Tip]atlas.Logged // those that have been read, by writer and number
	traced  map[record.Dot]bool
	found   undoers
}

func editKey(origin record.Dot, e record.Edit) []byte { return e.Append(origin.AppendKey(nil)) }

// findUndoers returns the reverts in a version that have undone earlier rescues of a script's commits.
func findUndoers(ctx context.Context, db *atlas.DB, script *recovery.Script, replay *recovery.Replay, at history.Version) (undoers, error) {
	s := undoerSearch{
		db: db, replay: replay, past: history.NewPast(ctx, db.Reader(), at),
		earlier: history.NewPast(ctx, db.Reader(), history.Union(history.Version{Bases: script.Bases()})),
		keys:    db.Config().Space.NewSet(), edits: db.Config().Space.NewMembers(),
		stands: map[record.Dot]bool{}, runs: map[history.Tip]atlas.Logged{}, traced: map[record.Dot]bool{},
	}
	defer s.keys.Close()
	defer s.edits.Close()
	err := s.listHeld()
	if err == nil && len(s.stands) > 0 {
		err = s.search(ctx, at)
	}
	if err != nil {
		s.found.close()
		return nil, err
	}
	return s.withoutCorrections(), nil
}

func (s *undoerSearch) listHeld() error {
	w := s.keys.NewWriter()
	err := s.replay.EachHeld(func(origin record.Dot, e record.Edit) error {
		if copied, _ := s.replay.EarlierCopy(origin); copied.Seq == 0 || e.Op == record.Seen {
			return s.edits.Add(editKey(origin, e))
		}
		s.stands[origin] = true
		return cmp.Or(s.edits.Add(editKey(origin, e)), w.Add(index.DocKey(nil, e.ID), nil))
	})
	return cmp.Or(err, w.Close(), s.edits.Seal())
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
	u := undoer{c, s.db.Config().Space.NewMembers(), s.db.Config().Space.NewMembers(), map[record.Dot]bool{}}
	err := revert.UndoneCopies{
		DB:   s.db,
		Find: func(origin record.Dot) (atlas.Logged, bool, error) { return s.target(ctx, origin) },
		Visit: func(origin record.Dot, e record.Edit, alone bool) error {
			if given, err := s.edits.Has(editKey(origin, e)); !given {
				return cmp.Or(err, u.others.Add(e.ID))
			}
			u.origins[origin] = alone
			return u.given.Add(e.ID)
		},
	}.Of(ctx, c)
	if err = cmp.Or(err, u.given.Seal(), u.others.Seal()); err != nil || len(u.origins) == 0 {
		undoers{u}.close()
		return err
	}
	maps.DeleteFunc(s.stands, func(origin record.Dot, _ bool) bool { _, undone := u.origins[origin]; return undone })
	if len(s.stands) > 0 {
		err = unlessCollected(s.search(fetch.AsBestEffort(ctx, nil), c.Parent))
	}
	s.found = slices.Insert(s.found, 0, u)
	return err
}

func unlessCollected(err error) error {
	if errors.Is(err, atlas.ErrCollected) {
		return nil
	}
	return err
}

// withoutCorrections leaves out the reverts of single copies while another stands. Those have corrected a rescue, as any
// edit may, and not undone it.
func (s *undoerSearch) withoutCorrections() undoers {
	return slices.DeleteFunc(s.found, func(u undoer) bool {
		corrects := len(s.stands) > 0 && !slices.Contains(slices.Collect(maps.Values(u.origins)), false)
		if corrects {
			undoers{u}.close()
		}
		return corrects
	})
}
