package roots

import (
	"context"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/merge/fetch"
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

// TellsOfPast reports whether a record that has this state now was live in an earlier version just if it is now.
func TellsOfPast(state record.State, past *history.Past) bool {
	isLiveMark := func(v record.Value) bool { return string(v.JSON) == "false" && past.Has(v.Dot) }
	return IsUnchangedSince(state, past) || slices.ContainsFunc(state.Values(), func(f record.Conflict) bool {
		return f.Field == record.DeletedField && slices.ContainsFunc(f.Values, isLiveMark)
	})
}

// IsUnchangedSince reports whether a record is known to have had this state in an earlier version.
func IsUnchangedSince(state record.State, past *history.Past) bool {
	unchanged := !state.Crowded() // the last commit to edit a record leaves its dot
	state.Dots(func(d record.Dot) { unchanged = unchanged && past.Has(d) })
	return unchanged
}

// MayBeTwig reports whether a dot is from after a fork of its writer, so that a Past can't tell whether it has that one.
func MayBeTwig(ledger *history.Ledger, d record.Dot) bool {
	chain, err := ledger.Chain(d.Writer)
	return err != nil || chain.Forked() && d.Seq > chain.Trunk.Seq
}

// NoteOnCollected notes the root of a commit that was made on a collected one, as NoteParent does that one.
func (db *Registry) NoteOnCollected(ctx context.Context, root chunk.Hash) {
	if known, _ := db.Known(ctx, root.String()); len(known) == 1 && namesCommit(known[0]) {
		var b chunk.Batch
		known[0].Collected = true
		b.Set(parentPrefix+root.String(), history.Marshal(known[0]))
		_ = db.PersistFacts(&b) // the commit is saved all the same
	}
}

func namesCommit(named history.Named) bool {
	_, is := named.Tip()
	return is
}

// isLate reports whether a commit's root is known to have reached the stations after they had collected its base.
func (db *Registry) isLate(named history.Named) bool {
	noted, _, _ := history.ReadMeta[history.Named](db.store, parentPrefix+named.Hash.String())
	return namesCommit(named) && (named.OnCollected || noted.Collected)
}

// askIfLate asks them that. A boat that made the root on a long voyage doesn't know.
func (db *Registry) askIfLate(ctx context.Context, named history.Named) bool {
	if !namesCommit(named) || db.reader.Alone() || core.IsOffline(ctx) {
		return false
	}
	claims, _ := db.cfg.Network.Locate(op.Within(ctx, core.AskTimeout), named.Hash.String())
	return saysLate(claims, named.Hash)
}

func saysLate(claims []history.Named, root chunk.Hash) bool {
	return slices.ContainsFunc(claims, func(n history.Named) bool { return n.Hash == root && n.OnCollected })
}

// LearnIfLate is for a read that has found the base of one of its roots collected. It reports whether another may succeed,
// as such a root has turned out to be late, and is read from its commits from now on.
func (db *Registry) LearnIfLate(ctx context.Context, refs ...string) (learnt bool) {
	ctx = fetch.AsBestEffort(ctx, nil) // commits are never collected
	for _, ref := range refs {
		known, _ := db.Known(ctx, db.digitsOf(ctx, ref)) // the search for any other root has told
		if len(known) != 1 || db.isLate(known[0]) {
			continue
		}
		if _, ok := db.BaseFromCommits(ctx, known[0]); ok {
			db.NoteOnCollected(ctx, known[0].Hash)
			learnt = learnt || db.isLate(known[0])
		}
	}
	return learnt
}

// fromCommits returns such a root as pending commits over one that is retained, unless they are too many or out of reach.
func (db *Registry) fromCommits(ctx context.Context, named history.Named) (history.Version, bool) {
	v, ok := db.baseFromCommits(ctx, named)
	return v.With(named.Version.Tips...), ok
}

// BaseFromCommits returns the same of that root's base, once a read has found it collected. It asks if it must.
func (db *Registry) BaseFromCommits(ctx context.Context, named history.Named) (history.Version, bool) {
	named.OnCollected = db.isLate(named) || db.askIfLate(ctx, named)
	return db.baseFromCommits(ctx, named)
}

func (db *Registry) baseFromCommits(ctx context.Context, named history.Named) (history.Version, bool) {
	if len(named.Version.Bases) != 1 || !db.isLate(named) {
		return history.Version{}, false
	}
	var gone func(history.Named) bool
	if !db.cfg.Ashore && !core.IsOffline(ctx) { // the stations have collected the earlier roots too
		tagged, _ := db.tagged() // the empty root will do
		gone = func(n history.Named) bool { return !slices.Contains(tagged, n.Hash) }
	}
	v, err := db.StandIn(ctx, named.Version.Bases[0], gone)
	return v, err == nil
}
