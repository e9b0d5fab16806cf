package atlas

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// maxLaterRuns bounds the runs in which reverts are looked for, newest first.
const maxLaterRuns = 1000

// laterReverts are the reverts that the commits to undo had not seen. A record doesn't show them all, as each writes over the last.
type laterReverts struct {
	runs    map[record.Writer][]history.Info // of all later commits
	naming  map[string][]record.Dot          // by the start of the hash of the commit that they undo
	undone  map[record.Dot]bool
	parts   []history.Part
	earlier map[string]bool // by what a revert names; see undoesEarlier
	// settled is set if some commits were out of reach. Any of those may have undone a settled revert, but none a pending one.
	settled *history.Past
	// complete is set if parts has every later commit. whole has the records that those do more than patch; see onlyPatched.
	complete, scanned bool
	whole             map[uint64]bool // by the digest of a key; nil if they are unknown
}

// undoesEarlier reports whether a revert is that of a commit before the ones to undo, and so a write like any other.
func (r *reverter) undoesEarlier(ctx context.Context, revert record.Dot) (bool, error) {
	name := r.reverts[revert]
	if strings.HasPrefix(r.last.Hash.String(), name) {
		return false, nil
	} else if err := r.findReverts(ctx); err != nil {
		return false, err
	}
	start, _ := hex.DecodeString(name)
	if is, known := r.later.earlier[name]; known || slices.ContainsFunc(r.later.parts, func(p history.Part) bool { return p.MayName(start) }) {
		return is, nil
	}
	// It may also name a later commit that is out of reach, or to which a repair has given a new root.
	named, err := r.db.Resolve(r.inReach(ctx), name)
	tip, isCommit := tipOf(named)
	r.later.earlier[name] = errors.Is(err, ErrCollected) || err == nil && isCommit && r.past.Has(record.Dot{Writer: tip.Writer, Seq: tip.Seq})
	_ = r.unlessOutOfReach(err)
	return r.later.earlier[name], context.Cause(ctx)
}

// isUndone reports whether a later commit is known to be named by a revert that has not been undone itself.
func (r *reverter) isUndone(ctx context.Context, d record.Dot) (bool, error) {
	if err := r.findReverts(ctx); err != nil {
		return false, err
	}
	if is, known := r.later.undone[d]; known {
		return is, nil
	}
	r.later.undone[d] = false
	root, err := r.rootOf(r.inReach(ctx), d)
	if err != nil {
		return false, r.unlessOutOfReach(err)
	}
	for _, revert := range r.later.naming[root.String()[:12]] {
		if settled := r.later.settled; settled != nil && (settled.Has(revert) || settled.Err() != nil) {
			continue
		}
		if redone, err := r.isUndone(ctx, revert); err != nil || !redone {
			r.later.undone[d] = err == nil
			return err == nil, err
		}
	}
	return false, nil
}

// unlessOutOfReach lets a revert go on with what is aboard, once peers have failed it. In doubt, values are left alone.
func (r *reverter) unlessOutOfReach(err error) error {
	if errors.Is(err, op.ErrUnreachable) {
		r.blind = true
		return nil
	}
	return err
}

func (r *reverter) inReach(ctx context.Context) context.Context {
	if r.blind {
		return Offline(ctx)
	}
	return ctx
}

// laterParts describes the head's commits that the ones to undo had not seen, as far as they are in reach.
func (r *reverter) laterParts(ctx context.Context) (parts []history.Part, complete bool, err error) {
	var tips [2][]history.Tip
	for i, v := range []history.Version{r.first.Parent.With(r.last.Tip()), r.head} {
		if tips[i], err = r.db.LogTips(r.inReach(ctx), v); r.unlessOutOfReach(err) != nil {
			return nil, false, err
		} else if err != nil {
			tips[i] = v.Tips
		}
	}
	seen := map[record.Writer]uint64{}
	for _, t := range tips[0] {
		seen[t.Writer] = max(seen[t.Writer], t.Seq)
	}
	var want []history.Stretch
	for _, t := range tips[1] {
		if seen[t.Writer] < t.Seq {
			want = append(want, history.StretchTo(seen[t.Writer], t))
		}
	}
	runs, err := r.db.FindRuns(r.inReach(ctx), want)
	byWriter := history.ByWriter(runs)
	complete = err == nil && !r.blind
	for _, t := range tips[1] {
		tail := history.Tail(byWriter[t.Writer], seen[t.Writer], t)
		complete = complete && (t.Seq <= seen[t.Writer] || len(tail) > 0 && tail[0].From == seen[t.Writer]+1)
		parts = append(parts, tail...)
	}
	return parts, complete, r.unlessOutOfReach(err)
}

// findReverts fills later with what is in reach, once.
func (r *reverter) findReverts(ctx context.Context) error {
	if r.later.naming != nil {
		return nil
	}
	parts, complete, err := r.laterParts(ctx)
	if err != nil {
		return err
	}
	r.later = laterReverts{runs: history.ByWriter(history.RunsOf(parts)), naming: map[string][]record.Dot{}, undone: map[record.Dot]bool{}, parts: parts, earlier: map[string]bool{}, complete: complete}
	slices.SortFunc(parts, func(a, b history.Part) int { return cmp.Compare(b.Time, a.Time) })
	for some := range slices.Chunk(parts[:min(len(parts), maxLaterRuns)], logFetches) {
		var g errgroup.Group
		runs := make([]*history.Run, len(some))
		for i, part := range some {
			g.Go(func() (err error) { runs[i], err = r.db.LoadRun(r.inReach(ctx), part.Info); return err })
		}
		if err := r.unlessOutOfReach(g.Wait()); err != nil {
			return err
		}
		for i, run := range runs {
			for seq := some[i].From; run != nil && seq <= min(some[i].To, run.Last()) && seq >= run.First; seq++ {
				c := run.Commits[seq-run.First]
				if named := revertedBy(c.Message); named != "" {
					name := named
					r.later.naming[name] = append(r.later.naming[name], record.Dot{Time: c.Time, Writer: run.Writer(), Seq: seq})
				}
			}
		}
	}
	if r.blind {
		r.later.settled = history.NewPast(Offline(ctx), r.db.reader, history.Version{Bases: r.head.Bases})
	}
	return nil
}

// maxLaterEdits bounds the edits that onlyPatched reads.
const maxLaterEdits = 20_000

// onlyPatched reports whether later commits are known to have done no more to a record than patch it. A patch leaves
// a null for a field that it removes, so they need not be asked one by one about a field that has no trace of them.
func (r *reverter) onlyPatched(ctx context.Context, key []byte) (bool, error) {
	err := r.findReverts(ctx)
	if err == nil && !r.later.scanned {
		r.later.scanned = true
		r.later.whole = r.readWholeEdits(ctx)
	}
	return r.later.whole != nil && !r.later.whole[xxh3.Hash(key)], err
}

// readWholeEdits returns the records that later commits put, import or delete, or nil if it can't read all of those commits.
func (r *reverter) readWholeEdits(ctx context.Context) map[uint64]bool {
	var edits uint64
	for _, part := range r.later.parts {
		edits += min(part.Edits, maxLaterEdits+1)
	}
	if !r.later.complete || len(r.later.parts) > maxLaterRuns || edits > maxLaterEdits {
		return nil
	}
	whole := map[uint64]bool{}
	for some := range slices.Chunk(r.later.parts, logFetches) {
		var g errgroup.Group
		keys := make([][]uint64, len(some))
		for i, part := range some {
			g.Go(func() error {
				_, err := r.db.ReadRun(r.inReach(ctx), part.Info, func(d record.Dot, e record.Edit) error {
					if e.Op != record.Patch && part.From <= d.Seq && d.Seq <= part.To {
						keys[i] = append(keys[i], xxh3.Hash(index.DocKey(nil, e.ID)))
					}
					return nil
				})
				return err
			})
		}
		if err := g.Wait(); err != nil {
			_ = r.unlessOutOfReach(err) // the commits that matter are then asked one by one
			return nil
		}
		for _, key := range slices.Concat(keys...) {
			whole[key] = true
		}
	}
	return whole
}

// rootOf returns the hash of a later commit, or of the last one of its import. It is zero if that commit was not found.
func (r *reverter) rootOf(ctx context.Context, d record.Dot) (chunk.Hash, error) {
	runs := r.later.runs[d.Writer]
	i := slices.IndexFunc(runs, func(run history.Info) bool { return run.First <= d.Seq && d.Seq <= run.Last })
	if i < 0 {
		return chunk.Hash{}, nil
	} else if d.Seq < runs[i].Last {
		commits, err := r.db.ReadRun(ctx, runs[i], func(record.Dot, record.Edit) error { return nil })
		if err != nil || d.Seq-runs[i].First >= uint64(len(commits)) {
			return chunk.Hash{}, err
		}
		return commits[d.Seq-runs[i].First].Hash, nil
	}
	for ; i+1 < len(runs); i++ {
		if same, err := r.sameImport(ctx, runs[i], runs[i+1]); !same {
			return runs[i].Tip, err
		}
	}
	return runs[i].Tip, nil
}
