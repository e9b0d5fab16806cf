package importer

import (
	"context"
	"slices"
	"sync"

	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/db/recovery"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
)

// Earlier builds gave the revert of a rescued copy a writer without its member's mark, so the ledger lacks it. The
// records have it. They are read only for an import that such a build may have made, and that somebody has copied.

// mayBeUndone reports whether a row's last import is such a one.
func (rs *records) mayBeUndone(ctx context.Context, r *row) bool {
	return slices.ContainsFunc(r.past.last, func(e entry) bool {
		if e.label.Reading > 0 {
			return false
		}
		w := e.Command.Writer
		copied, known := rs.copied.Load(w)
		if !known {
			copied, _ = rs.copied.LoadOrStore(w, sync.OnceValue(func() bool { return recovery.MayBeCopied(rs.within(ctx), rs.db, rs.head, w) }))
		}
		return copied.(func() bool)()
	})
}

// noteUnmarkedReverts has a row count again if its record has such a revert of its last import.
func (rs *records) noteUnmarkedReverts(ctx context.Context, r *row, state record.State) {
	self := rs.db.Config().Signer
	state.Dots(func(d record.Dot) {
		if self == nil || core.HasMark(d.Writer, self.PublicKey()) {
			return
		}
		find, _ := rs.targets.LoadOrStore(d, sync.OnceValue(func() (target record.Dot) {
			run, _, err := rs.db.Commits.RunOf(rs.within(ctx), d)
			if err == nil && run.Author == self.PublicKey() && run.Commits[d.Seq-run.First].Kind == history.Revert {
				target = run.Commits[d.Seq-run.First].Target
			}
			return target
		}))
		if target := find.(func() record.Dot)(); slices.ContainsFunc(r.past.last, func(e entry) bool { return e.Command == target }) {
			r.past.digest = 0
		}
	})
}

// checkUnclearRows refuses the rows that would be left out although their records, which are out of reach, may have such
// a revert, or a later import that no ledger knows of. After a revert, a correction writes them again.
func (p *plan) checkUnclearRows(ctx context.Context, rows []*row) error {
	for _, r := range rows {
		switch {
		case !r.unchecked || !p.leavesOut(r):
		case r.past.mayBeBehind:
			return op.Unreachable("record %q is out of reach, and was imported by a version that left no trace of later imports in "+
				"a backup, so nothing was imported; import the file once with a station in reach", r.id())
		case !p.records.mayBeUndone(ctx, r):
		case p.Corrects:
			r.rewritten = true
		default:
			return op.Unreachable("record %q is out of reach, and an earlier build may have reverted a rescued copy of its import, "+
				"so nothing was imported; import the file with a station in reach, or give --corrects to write the unchanged rows too, "+
				"in conflict with any edits since", r.id())
		}
	}
	return nil
}
