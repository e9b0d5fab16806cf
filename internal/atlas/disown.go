package atlas

import (
	"context"
	"slices"

	"tidewater/internal/chunk"
	"tidewater/internal/history"
	"tidewater/internal/record"
)

// without returns a head less the commits that lead to some of its tips. Those that
// the rest build on stay, or the head could be neither read nor settled. The caller holds writeMu.
func (db *DB) without(ctx context.Context, head history.Version, goes func(history.Tip) bool) (history.Version, error) {
	pending, _, err := db.aboard(ctx, Holdings{Head: head}, db.open)
	if err != nil {
		return head, err
	}
	leaving := map[record.Writer]uint64{} // from this commit on
	for _, p := range pending {
		if from, known := leaving[p.Writer]; goes(head.Tip(p.Writer)) && (!known || p.From < from) {
			leaving[p.Writer] = p.From
		}
	}
	var needed []history.Tip
	for _, p := range pending {
		for _, t := range p.Parent.Tips {
			if from, leaves := leaving[t.Writer]; leaves && t.Seq >= from && leaving[p.Writer] == 0 {
				needed = append(needed, t)
			}
		}
	}
	head.Tips = slices.DeleteFunc(slices.Clone(head.Tips), goes)
	return head.With(needed...), nil
}

// Disown gives up the pending and carried commits of another peer's writer,
// which stations refuse. It reports false, and keeps them, if this peer wrote them.
func (db *DB) Disown(ctx context.Context, w record.Writer) (bool, error) {
	_, parts, err := db.Outgoing(ctx)
	if err != nil {
		return false, err
	}
	for _, p := range parts {
		if p.Writer != w {
			continue
		}
		if run, err := db.loadRun(ctx, p.Info); err != nil || run.Author == db.cfg.Signer.PublicKey() {
			return false, err
		}
	}
	if ctx, err = db.writeMu.Take(ctx); err != nil {
		return false, err
	}
	defer db.writeMu.Unlock()
	next, theirs := db.state, func(t history.Tip) bool { return t.Writer == w }
	if next.Head, err = db.without(ctx, next.Head, theirs); err != nil {
		return false, err
	}
	next.Carried = slices.DeleteFunc(slices.Clone(next.Carried), theirs)
	return true, db.save(new(chunk.Batch), next)
}

func (db *DB) loadRun(ctx context.Context, info history.Info) (*history.Run, error) {
	c, err := chunk.GetOne(ctx, db.reader.Source(info.Key()), info.Hash)
	if err != nil {
		return nil, err
	}
	return history.DecodeRun(c)
}
