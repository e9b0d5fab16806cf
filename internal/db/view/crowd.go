package view

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"tidewater/internal/db/roots"

	"tidewater/internal/db/core"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/prolly"
)

// The state of a crowded record is only a summary. What needs all of its values reads its shares.

var allShares = index.Selection{Spans: prolly.Spans{prolly.RangeSpan(byte(index.Shares))}}

// AskIfCrowded starts to fetch the part of root's top tree that shows whether any record is crowded. The caller must
// call answer, which hardly waits for that, and says yes if in doubt: a no only saves reading the kept areas.
func (db *Reader) AskIfCrowded(ctx context.Context, root history.Root) (answer func() bool) {
	asking, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		_ = db.reader.Ensure(asking, fetch.Want{From: history.Tree(root.Top), Select: allShares, Depth: fetch.Top})
	}()
	return func() bool {
		defer cancel()
		defer time.AfterFunc(core.SeaTimeout, cancel).Stop()
		<-done
		return db.MayBeCrowded(ctx, root)
	}
}

func (db *Reader) MayBeCrowded(ctx context.Context, root history.Root) bool {
	segments, err := prolly.Segments(ctx, db.store, root.Top, prolly.Spans(allShares.Spans))
	return err != nil || slices.ContainsFunc(segments, func(s prolly.Subtree) bool { return bytes.HasPrefix(s.Anchor, []byte{byte(index.Shares)}) })
}

// KeptShares selects the shares of the crowded records in some kept areas, or all if it can't tell which those are.
func (db *Reader) KeptShares(ctx context.Context, root history.Root, kept []index.Selection) (shares []index.Selection) {
	if len(kept) == 0 {
		return nil
	} else if !db.MayBeCrowded(ctx, root) {
		return []index.Selection{allShares} // which keeps the nodes that say so
	}
	for _, k := range db.KeptPieces(root, kept) {
		if spans, err := db.sharesIn(core.Offline(ctx), root, k); err != nil {
			return []index.Selection{allShares}
		} else if len(spans) > 0 {
			shares = append(shares, index.Selection{Spans: spans})
		}
	}
	return shares
}

// sharesIn returns the spans of the shares of the crowded records in an area that the store holds.
func (db *Reader) sharesIn(ctx context.Context, root history.Root, area index.Selection) (spans prolly.Spans, err error) {
	sel, err := area.Selector()
	if err != nil {
		return nil, err
	}
	err = db.scanHeld(ctx, root, area, func(key, state []byte) error {
		if record.State(state).Crowded() && sel.Overlaps(key, append(slices.Clip(key), 0)) {
			spans = append(spans, index.SharesOf(index.ID(key)))
		}
		return nil
	})
	slices.SortFunc(spans, func(a, b prolly.Span) int { return bytes.Compare(a.Lo, b.Lo) })
	return spans, err
}

// FetchShares makes the store hold the shares of the crowded records in some kept areas, which it holds already.
func (db *Reader) FetchShares(ctx context.Context, root history.Root, kept ...index.Selection) error {
	for _, k := range db.KeptPieces(root, kept) {
		spans, err := db.sharesIn(ctx, root, k)
		if err == nil && len(spans) > 0 {
			err = db.reader.Ensure(ctx, fetch.Want{From: history.Tree(root.Top), Select: index.Selection{Spans: spans}})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// WithCrowd passes f the shares of the document at key.
func (v *View) WithCrowd(ctx context.Context, key []byte, f func(*settle.Crowd) error) error {
	var crowd *settle.Crowd
	prior := func(needed bool) (record.State, error) {
		if !needed {
			return nil, nil
		}
		states, err := v.db.baseStates(ctx, v.Base, prolly.Keys{key})
		return states[0], err
	}
	err := v.EachEdited(prolly.Keys{key}, func(batch []Edited) error {
		if err := v.readBaseIfHeld(ctx, batch, v.wantsHeldBase); err != nil {
			return err
		}
		state, err := prior(batch[0].needsBase)
		if err == nil {
			crowd, err = v.db.Merger().Gather(ctx, v.batch, v.Base, key, state, batch[0].sets)
		}
		return cmp.Or(err, v.batch.Err())
	})
	if err == nil && crowd == nil {
		var state record.State
		if state, err = prior(true); err == nil {
			crowd, err = v.db.Merger().CrowdOf(ctx, v.Base, index.ID(key), state)
		}
	}
	if crowd != nil {
		defer crowd.Close()
	}
	if err != nil {
		return err
	}
	return f(crowd)
}

func (db *Reader) withCrowd(ctx context.Context, version history.Version, id string, f func(*settle.Crowd) error) error {
	v, err := db.Open(ctx, version)
	if err != nil {
		return err
	}
	defer v.Close()
	v.conflicts = true
	return v.WithCrowd(ctx, index.DocKey(nil, []byte(id)), f)
}

// EachConflict passes f the values that are in conflict in one record, crowded
// or not, in the order of settle.Crowd.EachConflict.
func (db *Reader) EachConflict(ctx context.Context, version history.Version, id string, f func(field string, v record.Value) error) error {
	return db.withCrowd(ctx, version, id, func(c *settle.Crowd) error { return c.EachConflict(f) })
}

// Dots returns all the dots of a record whose state at version is given.
func (db *Reader) Dots(ctx context.Context, version history.Version, id string, state record.State) (dots []record.Dot, err error) {
	if !state.Crowded() {
		state.Dots(func(d record.Dot) { dots = append(dots, d) })
		return dots, nil
	}
	err = db.withCrowd(ctx, version, id, func(c *settle.Crowd) error {
		return c.Each(func(s record.Share) error { dots = append(dots, s.Dot); return nil })
	})
	return dots, err
}

// CrowdChangedSince reports whether a crowded record has a dot that an earlier version may lack, which its summary doesn't tell.
func (v *View) CrowdChangedSince(ctx context.Context, key []byte, past *history.Past, ledger *history.Ledger) (changed bool, err error) {
	err = v.WithCrowd(ctx, key, func(c *settle.Crowd) error {
		return c.Each(func(s record.Share) error {
			changed = changed || !past.Has(s.Dot) || roots.MayBeTwig(ledger, s.Dot)
			return nil
		})
	})
	return changed, err
}
