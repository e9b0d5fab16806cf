package recovery

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"tidewater/internal/db/atlas"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// A replay skips the edits that an earlier one has copied, even if that has been reverted. Another copy would not help,
// as it loses whatever its kin have lost. Only a revert of the revert brings them back.

// mostSampled is how many records are read to find such a revert, which leaves its dot on all that it undoes.
const mostSampled = 4096

// UndoneBy returns the root of a standing revert of the rescue whose copies are skipped, or else the zero hash.
// It looks at the head together with a newer version, which may be empty.
func (r *Replay) UndoneBy(ctx context.Context, newer history.Version) (chunk.Hash, error) {
	if len(r.skippedKeys) == 0 {
		return chunk.Hash{}, nil
	}
	at, err := history.Join(ctx, r.db.Reader(), r.held.head, newer)
	if err != nil {
		return chunk.Hash{}, err
	}
	past := history.NewPast(ctx, r.db.Reader(), at)
	dots, err := r.dotsOnSkipped(ctx, at, past)
	if err != nil {
		return chunk.Hash{}, err
	}
	commits, err := headersOf(ctx, r.db, dots...)
	var last headed
	deepest := 0
	for _, c := range commits {
		depth, err := r.revertsOver(ctx, past, c)
		if err != nil {
			return chunk.Hash{}, err
		} else if depth > deepest {
			last, deepest = c, depth
		}
	}
	if deepest%2 == 0 {
		return chunk.Hash{}, err
	}
	logged, err := r.db.ReadRun(ctx, last.run, nil)
	if err != nil {
		return chunk.Hash{}, err
	}
	return logged[last.seq-last.run.First].Hash, nil
}

func (r *Replay) dotsOnSkipped(ctx context.Context, at history.Version, past *history.Past) ([]record.Dot, error) {
	head, err := r.db.Snapshot(ctx, at, atlas.SnapshotOptions{Tombstones: true})
	if err != nil {
		return nil, err
	}
	defer head.Close()
	dots := map[record.Dot]bool{}
	err = head.Visit(ctx, settle.SortKeys(r.skippedKeys), func(_ int, s record.State) { s.Dots(func(d record.Dot) { dots[d] = true }) })
	maps.DeleteFunc(dots, func(d record.Dot, _ bool) bool { return !past.Has(d) })
	return slices.Collect(maps.Keys(dots)), err
}

// A headed is what a run says of one of its commits.
type headed struct {
	history.Commit
	run history.Info
	seq uint64
}

// headersOf returns one for each dot.
func headersOf(ctx context.Context, db *atlas.DB, dots ...record.Dot) (found []headed, err error) {
	var want []history.Stretch
	for _, d := range dots {
		want = append(want, history.Stretch{Writer: d.Writer, From: d.Seq, To: d.Seq})
	}
	runs, err := findRuns(ctx, db, slices.Concat(history.JoinByWriter(want)...))
	if err != nil {
		return nil, err
	}
	byWriter, loaded := history.ByWriter(runs), map[chunk.Hash]*history.Run{}
	for _, d := range dots {
		own := byWriter[d.Writer]
		info := own[slices.IndexFunc(own, func(run history.Info) bool { return run.First <= d.Seq && d.Seq <= run.Last })]
		if loaded[info.Hash] == nil {
			if loaded[info.Hash], err = db.LoadRun(ctx, info); err != nil {
				return nil, err
			}
		}
		h := headed{run: info, seq: d.Seq}
		if run := loaded[info.Hash]; run.First == info.First && run.Last() == info.Last {
			h.Commit = run.Commits[d.Seq-run.First]
		}
		found = append(found, h)
	}
	return found, nil
}

// mostRedone bounds a chain of reverts, which a member could close into a ring.
const mostRedone = 64

// revertsOver counts the reverts that lead from a commit to the earlier rescue. It is 0 if none do.
func (r *Replay) revertsOver(ctx context.Context, past *history.Past, c headed) (int, error) {
	for depth := 1; c.Kind == history.Revert && depth <= mostRedone; depth++ {
		if _, inFile := r.held.origins[c.Origin(record.Dot{Time: c.Time, Writer: c.run.Writer, Seq: c.seq})]; inFile {
			break
		} else if i, inFile := r.held.origins[c.Target]; inFile { // the rescue of one command has that command's root
			if o := r.script.commits[i]; int(o.Before)+1 == r.script.Len() && !past.Has(o.Dot()) {
				return depth, nil
			}
			break
		} else if !past.Has(c.Target) {
			break
		}
		target, err := headersOf(ctx, r.db, c.Target)
		if err != nil {
			return 0, err
		}
		if c = target[0]; c.Kind == history.Edit && c.Before == 1 && c.Edits == 0 {
			if made, err := r.madeByRescue(ctx, c); made || err != nil {
				return depth, err
			}
		}
	}
	return 0, nil
}

// madeByRescue reports whether a skipped copy lies between the last commit of a rescue and its first.
func (r *Replay) madeByRescue(ctx context.Context, last headed) (made bool, err error) {
	first, err := headersOf(ctx, r.db, record.Dot{Writer: last.run.Writer, Seq: last.seq - 1})
	if err != nil {
		return false, err
	}
	before, after := history.NewPast(ctx, r.db.Reader(), first[0].run.Parent), history.NewPast(ctx, r.db.Reader(), last.run.Parent)
	for i, copies := range r.held.commits {
		made = made || !history.IsCarriedIn(first[0].Message, r.script.commits[i].Origin().Writer) &&
			slices.ContainsFunc(copies, func(c standIn) bool {
				return before.Seq(c.tip.Writer) < c.tip.Seq && c.tip.Seq <= after.Seq(c.tip.Writer)
			})
	}
	return made, cmp.Or(before.Err(), after.Err())
}
