package atlas

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// This file tells which records a collected root had. Its log and its commits are never collected.

// tellsOfPast reports whether a record that has this state now was live in an earlier version just if it is now.
func tellsOfPast(state record.State, past *history.Past) bool {
	if state.Crowded() {
		return false
	}
	unchanged := true // the last commit to edit a record leaves its dot
	state.Dots(func(d record.Dot) { unchanged = unchanged && past.Has(d) })
	isLiveMark := func(v record.Value) bool { return string(v.JSON) == "false" && past.Has(v.Dot) }
	return unchanged || slices.ContainsFunc(state.Values(), func(f record.Conflict) bool {
		return f.Field == record.DeletedField && slices.ContainsFunc(f.Values, isLiveMark)
	})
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

// absentFrom returns those ids that had no live record in a version. It reads about atOnce edits at a time.
func (db *DB) absentFrom(ctx context.Context, version history.Version, ids map[string]bool, atOnce uint64) (map[string]bool, error) {
	parts, err := db.allParts(ctx, version)
	if err != nil {
		return nil, err
	}
	forks, err := db.forksIn(ctx, version)
	if err != nil {
		return nil, err
	}
	byID, err := db.searchBack(ctx, parts, backSearch{forks: forks, ids: ids, atOnce: atOnce, isFinal: func(Change) bool { return true }})
	if err != nil {
		return nil, err
	}
	absent := maps.Clone(ids)
	for id, all := range byID {
		unbeaten := slices.DeleteFunc(slices.Clone(all), func(c Change) bool { return c.Edit.Op == record.Delete })
		for _, d := range all {
			if d.Edit.Op != record.Delete {
				continue
			}
			// An edit beats every delete that had not seen it.
			past := history.NewPast(ctx, db.reader, d.Parent)
			unbeaten = slices.DeleteFunc(unbeaten, func(c Change) bool {
				saw, sawErr := db.saw(ctx, forks, past, d, c)
				err = cmp.Or(err, sawErr)
				return saw
			})
		}
		absent[id] = len(unbeaten) == 0
	}
	return absent, err
}

// noteOnCollected notes the root of a commit that has just been made on a collected one, as NoteParent does that one.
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

// fromCommits returns such a root as pending commits over one that is retained, unless they are too many or out of reach.
func (db *DB) fromCommits(ctx context.Context, named history.Named) (history.Version, bool) {
	if _, isCommit := named.Tip(); !isCommit || len(named.Version.Bases) > 1 {
		return history.Version{}, false
	} else if _, noted, _ := db.store.Meta(parentPrefix + named.Hash.String()); !noted {
		return history.Version{}, false
	}
	v, err := db.standIn(ctx, named.Version.Bases[0])
	return v.With(named.Version.Tips...), err == nil
}
