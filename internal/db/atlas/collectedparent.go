package atlas

import (
	"context"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// A commit may be made on a root that has been collected, as its log and its commits never are. Whether that root had
// a record is told from the head's state of it if that can be, and else by Config.AbsentFrom.

// MaxSearched is the most edits that are read in the place of a root that is gone: about 10 MB, on a boat's link.
const MaxSearched = 250_000

// maxSearchedAshore is the same for a history on a station: about 200 MB, and some seconds.
const maxSearchedAshore = 20 * MaxSearched

// tellsOfPast reports whether a record that has this state now was live in an earlier version just if it is now.
func tellsOfPast(state record.State, past *history.Past) bool {
	isLiveMark := func(v record.Value) bool { return string(v.JSON) == "false" && past.Has(v.Dot) }
	return isUnchangedSince(state, past) || slices.ContainsFunc(state.Values(), func(f record.Conflict) bool {
		return f.Field == record.DeletedField && slices.ContainsFunc(f.Values, isLiveMark)
	})
}

// isUnchangedSince reports whether a record is known to have had this state in an earlier version.
func isUnchangedSince(state record.State, past *history.Past) bool {
	unchanged := !state.Crowded() // the last commit to edit a record leaves its dot
	state.Dots(func(d record.Dot) { unchanged = unchanged && past.Has(d) })
	return unchanged
}

// mayBeTwig reports whether a dot is from after a fork of its writer, so that a Past can't tell whether it has that one.
func mayBeTwig(ledger *history.Ledger, d record.Dot) bool {
	chain, err := ledger.Chain(d.Writer)
	return err != nil || chain.Forked() && d.Seq > chain.Trunk.Seq
}

// crowdChangedSince reports whether a crowded record has a dot that an earlier version may lack, which its summary doesn't tell.
func (v *view) crowdChangedSince(ctx context.Context, key []byte, past *history.Past, ledger *history.Ledger) (changed bool, err error) {
	err = v.withCrowd(ctx, key, func(c *settle.Crowd) error {
		return c.Each(func(s record.Share) error {
			changed = changed || !past.Has(s.Dot) || mayBeTwig(ledger, s.Dot)
			return nil
		})
	})
	return changed, err
}

// noteOnCollected notes the root of a commit that was made on a collected one, as NoteParent does that one.
func (db *DB) noteOnCollected(ctx context.Context, root chunk.Hash) {
	if known, _ := db.Known(ctx, root.String()); len(known) == 1 {
		if _, isCommit := known[0].Tip(); isCommit {
			var b chunk.Batch
			known[0].Collected = true
			b.Set(parentPrefix+root.String(), history.Marshal(known[0]))
			_ = db.persistFacts(&b) // the commit is saved all the same
		}
	}
}

// noteIfOnCollected has a station note, as part of b, a new run on a collected root. Unlike that of an old commit, its
// root has never had its retention period, so any peer reads it from commits.
func (db *DB) noteIfOnCollected(b *chunk.Batch, run history.Info) {
	if !db.cfg.Ashore || !slices.ContainsFunc(run.Parent.Bases, db.IsCollected) {
		return
	}
	settled := history.NewPast(context.Background(), db.store, history.Version{Bases: db.Head().Bases})
	if settled.Seq(run.Writer) < run.Last {
		b.Set(onCollectedPrefix+run.Hash.String(), history.Marshal(true))
	}
}

// fromCommits returns such a root as pending commits over one that is retained, unless they are too many or out of reach.
func (db *DB) fromCommits(ctx context.Context, named history.Named) (history.Version, bool) {
	v, ok := db.baseFromCommits(ctx, named)
	return v.With(named.Version.Tips...), ok
}

// BaseFromCommits returns the same of that root's base, once a read has found it collected. A boat that made the commit
// on a long voyage doesn't know that it came too late, so it asks.
func (db *DB) BaseFromCommits(ctx context.Context, named history.Named) (history.Version, bool) {
	if _, isCommit := named.Tip(); isCommit && !named.OnCollected && !db.reader.Alone() {
		claims, _ := db.cfg.Network.Locate(op.Within(ctx, AskTimeout), named.Hash.String())
		named.OnCollected = slices.ContainsFunc(claims, func(n history.Named) bool { return n.Hash == named.Hash && n.OnCollected })
	}
	return db.baseFromCommits(ctx, named)
}

func (db *DB) baseFromCommits(ctx context.Context, named history.Named) (history.Version, bool) {
	if _, isCommit := named.Tip(); !isCommit || len(named.Version.Bases) > 1 {
		return history.Version{}, false
	} else if _, noted, _ := db.store.Meta(parentPrefix + named.Hash.String()); !noted && !named.OnCollected {
		return history.Version{}, false
	}
	var gone func(history.Named) bool
	if !db.cfg.Ashore && !IsOffline(ctx) { // the stations have collected the earlier roots too
		tagged, _ := db.tagged() // the empty root will do
		gone = func(n history.Named) bool { return !slices.Contains(tagged, n.Hash) }
	}
	v, err := db.standIn(ctx, named.Version.Bases[0], gone)
	return v, err == nil
}
