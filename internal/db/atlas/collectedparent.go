package atlas

import (
	"context"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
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
	if known, _ := db.Known(ctx, root.String()); len(known) == 1 && namesCommit(known[0]) {
		var b chunk.Batch
		known[0].Collected = true
		b.Set(parentPrefix+root.String(), history.Marshal(known[0]))
		_ = db.persistFacts(&b) // the commit is saved all the same
	}
}

func namesCommit(named history.Named) bool {
	_, is := named.Tip()
	return is
}

// isLate reports whether a commit's root is known to have reached the stations after they had collected its base.
func (db *DB) isLate(named history.Named) bool {
	noted, _, _ := history.ReadMeta[history.Named](db.store, parentPrefix+named.Hash.String())
	return namesCommit(named) && (named.OnCollected || noted.Collected)
}

// askIfLate asks them that. A boat that made the root on a long voyage doesn't know.
func (db *DB) askIfLate(ctx context.Context, named history.Named) bool {
	if !namesCommit(named) || db.reader.Alone() || IsOffline(ctx) {
		return false
	}
	claims, _ := db.cfg.Network.Locate(op.Within(ctx, AskTimeout), named.Hash.String())
	return saysLate(claims, named.Hash)
}

func saysLate(claims []history.Named, root chunk.Hash) bool {
	return slices.ContainsFunc(claims, func(n history.Named) bool { return n.Hash == root && n.OnCollected })
}

// LearnIfLate is for a read that has found the base of one of its roots collected. It reports whether another may succeed,
// as such a root has turned out to be late, and is read from its commits from now on.
func (db *DB) LearnIfLate(ctx context.Context, refs ...string) (learnt bool) {
	ctx = fetch.AsBestEffort(ctx, nil) // commits are never collected
	for _, ref := range refs {
		known, _ := db.Known(ctx, db.digitsOf(ctx, ref)) // the search for any other root has told
		if len(known) != 1 || db.isLate(known[0]) {
			continue
		}
		if _, ok := db.BaseFromCommits(ctx, known[0]); ok {
			db.noteOnCollected(ctx, known[0].Hash)
			learnt = learnt || db.isLate(known[0])
		}
	}
	return learnt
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

// BaseFromCommits returns the same of that root's base, once a read has found it collected. It asks if it must.
func (db *DB) BaseFromCommits(ctx context.Context, named history.Named) (history.Version, bool) {
	named.OnCollected = db.isLate(named) || db.askIfLate(ctx, named)
	return db.baseFromCommits(ctx, named)
}

func (db *DB) baseFromCommits(ctx context.Context, named history.Named) (history.Version, bool) {
	if len(named.Version.Bases) != 1 || !db.isLate(named) {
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
