package revert

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/net/member"
)

// A sight says what no state does: whether a rival would have replaced a value, had the target not done so.
type sight interface {
	// saw reports whether a commit is known to have had another in its past.
	saw(rival, earlier record.Dot) bool
	// imported reports whether a writer is one of the imports of a commit's member.
	imported(rival record.Dot, w record.Writer) bool
}

// rivals finds the pasts of a head's commits, each once. It is safe for concurrent use.
type rivals struct {
	db      *atlas.DB
	head    history.Version
	authors *atlas.Authors
	out     *output  // whose commits will have seen the whole head
	pasts   sync.Map // record.Dot → func() (*history.Past, error)
	apart   sync.Map // a rival and an earlier dot → func() (bool, error)
}

// pastOf returns nil for a commit that the head lacks, as it may the original of a copy.
func (r *rivals) pastOf(ctx context.Context, d record.Dot) (*history.Past, error) {
	if held := history.NewPast(ctx, r.db.Reader(), r.head); !held.Has(d) {
		return nil, held.Err()
	}
	run, err := r.runOf(ctx, d)
	if err != nil {
		return nil, err
	}
	return history.NewPast(ctx, r.db.Reader(), run.Parent), nil
}

func (r *rivals) runOf(ctx context.Context, d record.Dot) (history.Info, error) {
	aboard, err := r.db.Views.Unsettled(ctx)
	runs := slices.DeleteFunc(history.RunsOf(aboard.Pending), func(run history.Info) bool {
		return run.Writer != d.Writer || d.Seq < run.First || d.Seq > run.Last
	})
	if err == nil && len(runs) == 0 {
		runs, err = r.db.Commits.FindRuns(ctx, []history.Stretch{{Writer: d.Writer, From: d.Seq, To: d.Seq}})
	}
	if err != nil || len(runs) == 0 {
		return history.Info{}, cmp.Or(err, op.Unreachable("no peer in reach has commit %d of writer %s", d.Seq, d.Writer))
	}
	return runs[0], nil
}

// areApart reports whether the earlier commit's writer has forked, and the rival had seen only another branch.
func (r *rivals) areApart(ctx context.Context, rival, earlier record.Dot) (bool, error) {
	twig, err := r.db.Commits.TwigOf(ctx, r.head.Bases[0], earlier)
	if err != nil || twig.Seq == 0 {
		return false, err
	}
	by, err := r.db.Commits.TwigOf(ctx, r.head.Bases[0], rival)
	if err == nil && by.Seq == 0 {
		var run history.Info
		run, err = r.runOf(ctx, rival)
		by = run.LastTip() // which has seen no more of other writers
	}
	if err != nil {
		return false, err
	}
	unseen, err := r.db.Commits.UnseenBy(ctx, by, []history.Tip{twig})
	return len(unseen) > 0, err
}

// A recordSight is the sight of one record's rivals. Its answers count only if err is nil afterwards.
type recordSight struct {
	*rivals
	ctx context.Context
	err error
}

func (s *recordSight) saw(rival, earlier record.Dot) bool {
	if s.out.isOwn(rival.Writer) {
		return true
	} else if !s.sawItsNumber(rival, earlier) {
		return false
	}
	find, _ := s.apart.LoadOrStore([2]record.Dot{rival, earlier}, sync.OnceValues(func() (bool, error) {
		return s.areApart(s.ctx, rival, earlier)
	}))
	apart, err := find.(func() (bool, error))()
	s.err = cmp.Or(s.err, err)
	return !apart
}

func (s *recordSight) sawItsNumber(rival, earlier record.Dot) bool {
	if rival.Writer == earlier.Writer {
		return earlier.Seq < rival.Seq
	}
	find, _ := s.pasts.LoadOrStore(rival, sync.OnceValues(func() (*history.Past, error) { return s.pastOf(s.ctx, rival) }))
	past, err := find.(func() (*history.Past, error))()
	if s.err = cmp.Or(s.err, err); past == nil {
		return false
	}
	has := past.Has(earlier)
	s.err = cmp.Or(s.err, past.Err())
	return has
}

func (s *recordSight) imported(rival record.Dot, w record.Writer) bool {
	author := s.authors.Of(s.ctx, rival)
	if author.ID == (member.ID{}) {
		s.err = cmp.Or(s.err, op.Unreachable("no peer in reach knows writer %s", rival.Writer))
	}
	return core.HasMark(w, author.ID)
}
