package revert

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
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
	pasts   sync.Map // record.Dot → func() (*history.Past, error)
}

// pastOf returns nil for a commit that the head lacks, as it may the original of a copy.
func (r *rivals) pastOf(ctx context.Context, d record.Dot) (*history.Past, error) {
	if held := history.NewPast(ctx, r.db.Reader(), r.head); !held.Has(d) {
		return nil, held.Err()
	}
	aboard, err := r.db.Unsettled(ctx)
	runs := slices.DeleteFunc(history.RunsOf(aboard.Pending), func(run history.Info) bool {
		return run.Writer != d.Writer || d.Seq < run.First || d.Seq > run.Last
	})
	if err == nil && len(runs) == 0 {
		runs, err = r.db.FindRuns(ctx, []history.Stretch{{Writer: d.Writer, From: d.Seq, To: d.Seq}})
	}
	if err != nil || len(runs) == 0 {
		return nil, cmp.Or(err, op.Unreachable("no peer in reach has commit %d of writer %s", d.Seq, d.Writer))
	}
	return history.NewPast(ctx, r.db.Reader(), runs[0].Parent), nil
}

// A recordSight is the sight of one record's rivals. Its answers count only if err is nil afterwards.
type recordSight struct {
	*rivals
	ctx context.Context
	err error
}

func (s *recordSight) saw(rival, earlier record.Dot) bool {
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
	return atlas.HasMark(w, author.ID)
}
