package rulebook

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"strings"

	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/db/view"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/rules"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// BreachesOf returns those in what the command that returned a root has written, or nil if there are none.
// The command is saved, so nothing fails it, and no link is waited for long.
func (b *Book) BreachesOf(ctx context.Context, root string) *rules.Breaches {
	return b.breaches(ctx, func(ctx context.Context, f func(record.Edit)) error { return b.eachEdit(ctx, root, f) })
}

// BreachesSince is BreachesOf for a command that has made commits of several writers on an earlier version, as a rescue does.
func (b *Book) BreachesSince(ctx context.Context, earlier history.Version, root string) *rules.Breaches {
	return b.breaches(ctx, func(ctx context.Context, f func(record.Edit)) error {
		named, err := b.db.Roots.Resolve(ctx, root)
		past := history.NewPast(ctx, b.db.Reader(), earlier)
		for _, tip := range named.Version.Tips {
			for err == nil && tip.Seq > past.Seq(tip.Writer) {
				var c core.Logged
				c, err = b.db.Commits.ReadCommit(ctx, tip, func(e record.Edit) error { f(e); return nil })
				tip = c.Parent.Tip(tip.Writer)
			}
		}
		return cmp.Or(err, past.Err())
	})
}

func (b *Book) breaches(ctx context.Context, eachEdit func(context.Context, func(record.Edit)) error) *rules.Breaches {
	ctx = core.Briefly(op.Afresh(ctx))
	found := rules.Breaches{First: []rules.Breach{}}
	_, inForce, err := b.InForce(ctx)
	if inForce.HasChecks() {
		var unjudged prolly.Keys
		failed := eachEdit(ctx, func(e record.Edit) {
			if inForce.CheckEdit(e, found.Add); inForce.NeedsRecord(e) {
				unjudged = append(unjudged, index.DocKey(nil, e.ID))
			}
		})
		err = cmp.Or(failed, b.checkMeasurements(ctx, inForce, unjudged, &found), err)
	}
	if found.Unchecked = err != nil; found.Count == 0 && err == nil {
		return nil
	}
	return &found
}

// checkMeasurements adds the breaches in those of some of the head's records.
func (b *Book) checkMeasurements(ctx context.Context, r *rules.Rules, keys prolly.Keys, found *rules.Breaches) error {
	if len(keys) == 0 {
		return nil
	}
	current, release := b.db.HoldHead()
	defer release()
	records, err := b.db.Views.Snapshot(ctx, current, view.SnapshotOptions{})
	if err != nil {
		return err
	}
	defer records.Close()
	slices.SortFunc(keys, bytes.Compare)
	for some := range slices.Chunk(slices.CompactFunc(keys, bytes.Equal), view.LookupKeys) {
		states, err := records.States(ctx, some)
		if err != nil {
			return err
		}
		for i, s := range states {
			r.CheckRecord(index.ID(some[i]), s, func(breach rules.Breach) {
				if strings.HasPrefix(breach.Field, rules.MeasurementPrefix) {
					found.Add(breach)
				}
			})
		}
	}
	return nil
}

func (b *Book) eachEdit(ctx context.Context, root string, f func(record.Edit)) error {
	if _, open := b.db.Commits.State(); open != nil { // ReadCommit would seal the journal, and so slow a feed of small commits
		hash, _ := chunk.ParseHash(root)
		if at := slices.Index(open.Hashes, hash); at >= 0 {
			seq := open.Run.First + uint64(at)
			i, _ := slices.BinarySearchFunc(open.Dots, seq, func(d record.Dot, seq uint64) int { return cmp.Compare(d.Seq, seq) })
			for ; i < len(open.Dots) && open.Dots[i].Seq == seq; i++ {
				f(open.Edits[i])
			}
			return nil
		}
	}
	named, err := b.db.Roots.Resolve(ctx, root)
	if err != nil {
		return err
	}
	tip, isCommit := named.Tip()
	if !isCommit {
		return op.Unreachable("root %s is no commit", named.Hash.Short())
	}
	for {
		c, err := b.db.Commits.ReadCommit(ctx, tip, func(e record.Edit) error { f(e); return nil })
		if err != nil || c.Before == 0 {
			return err
		}
		tip = c.Parent.Tip(tip.Writer)
	}
}
