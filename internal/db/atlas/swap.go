package atlas

import (
	"context"
	"errors"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/db/head"
	"tidewater/internal/db/view"
	"tidewater/internal/merge/credit"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// Pack sends the chunks of the commits that theirs lacks, the logs of the roots
// that those build on, and the credits of the records that they edit. If both peers stand on one base,
// it adds those records' prior state.
func (db *DB) Pack(ctx context.Context, theirs head.Holdings, send func(chunk.Chunk) error) (head.Parcel, error) {
	ours, parts, err := db.Commits.Outgoing(ctx)
	if err != nil {
		return head.Parcel{}, err
	}
	sent := map[chunk.Hash]bool{}
	once := func(c chunk.Chunk) error {
		if sent[c.Hash] {
			return nil
		}
		sent[c.Hash] = true
		return send(c)
	}
	node := func(_ prolly.Subtree, n *prolly.Node) error { return once(n.Chunk()) }
	lacked := func(s prolly.Subtree) bool { _, held := slices.BinarySearch(theirs.Log, head.LogPart(s)); return !held }
	parcel, damaged := head.Parcel{Tips: ours.Tips()}, db.Commits.LacksBase(ctx, ours) // a station has the logs anyway
	held := db.Commits.AlongOurs(theirs.Tips(), parcel.Tips)
	for _, p := range parts {
		if slices.ContainsFunc(held[p.Writer], func(t history.Tip) bool { return t.Seq >= p.To && !db.PartWays(t, p.EndTip(), nil) }) {
			continue
		}
		parcel.Runs = append(parcel.Runs, p.Info)
		if err := db.Commits.EachRunChunk(ctx, p.Info, once); err != nil {
			return parcel, err
		}
		for _, h := range p.Parent.Bases {
			if sent[h] || damaged || slices.Contains(theirs.Head.Bases, h) {
				continue
			}
			base, err := history.LoadRoot(ctx, db.reader, h)
			if err == nil {
				err = errors.Join(once(base.Chunk()), prolly.Walk(ctx, db.reader, history.Tree(base.Log), nil, lacked, node))
			}
			if err != nil {
				return parcel, err
			}
		}
	}
	if len(parcel.Runs) == 0 || damaged {
		return parcel, nil
	}
	if !slices.Equal(ours.Head.Bases, theirs.Head.Bases) {
		_ = db.packPriors(core.Offline(ctx), ours.Head, &parcel, nil) // the commits go without their credits
		return parcel, nil
	}
	err = db.packPriors(ctx, ours.Head, &parcel, func(v *view.View, places prolly.Keys) error {
		list, err := db.Views.PutPins(places)
		parcel.Pins = append(parcel.Pins, list.Hash)
		return errors.Join(err, once(list), db.Views.WalkHeld(ctx, v.Base, index.Selection{Keys: places}, node))
	})
	return parcel, err
}

// packPriors gives a parcel the credits of the records under a version's pending edits. It passes their places to send,
// unless that is nil.
func (db *DB) packPriors(ctx context.Context, version history.Version, parcel *head.Parcel, send func(*view.View, prolly.Keys) error) error {
	v, err := db.Views.Open(ctx, version)
	if err != nil {
		return err
	}
	defer v.Close()
	tally := credit.Tally{}
	err = v.EachPrior(op.WithTimeout(ctx, core.SeaTimeout), func(places prolly.Keys) error {
		if tallyEdited(core.Offline(ctx), v, places, tally); send == nil {
			return nil
		}
		return send(v, places)
	})
	parcel.Credits = credit.Finder{Reader: db.reader, FindRuns: db.Commits.FindRuns}.Hearsay(core.Offline(ctx), tally)
	if errors.Is(err, op.ErrUnreachable) {
		return nil // the other boat can still carry what it can't read
	}
	return err
}

// tallyEdited adds the records that lie at some places of a view's base, as its pending edits leave them.
func tallyEdited(ctx context.Context, v *view.View, places prolly.Keys, tally credit.Tally) {
	keys := make(prolly.Keys, len(places))
	for i, place := range places {
		keys[i] = index.DocKey(nil, index.ID(place))
	}
	_ = v.Overlay(ctx, settle.SortKeys(keys), func(_ []byte, state record.State) error { // the commits go without them
		if state.Live() {
			tally.Add(state)
		}
		return nil
	})
}
