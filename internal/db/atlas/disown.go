package atlas

import (
	"context"
	"slices"

	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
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

// Disown gives up the pending and carried commits of other peers' writers,
// which stations refuse. It returns those that this peer wrote, and keeps their commits.
func (db *DB) Disown(ctx context.Context, writers ...record.Writer) (own []record.Writer, err error) {
	_, parts, err := db.Outgoing(ctx)
	if err != nil {
		return nil, err
	}
	goes := map[record.Writer]bool{}
	for _, w := range writers {
		goes[w] = true
	}
	for _, p := range parts {
		if !goes[p.Writer] {
			continue
		}
		if run, err := db.LoadRun(ctx, p.Info); err != nil {
			return nil, err
		} else if run.Author == db.cfg.Signer.PublicKey() {
			goes[p.Writer], own = false, append(own, p.Writer)
		}
	}
	if ctx, err = db.writeMu.Take(ctx); err != nil {
		return nil, err
	}
	defer db.writeMu.Unlock()
	next, theirs := db.state, func(t history.Tip) bool { return goes[t.Writer] }
	if next.Head, err = db.without(Offline(ctx), next.Head, theirs); err != nil {
		return nil, err
	}
	next.Carried = slices.DeleteFunc(slices.Clone(next.Carried), theirs)
	return own, db.save(new(chunk.Batch), next)
}
