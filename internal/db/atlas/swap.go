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
		parcel.Credits = db.creditsOfPatched(core.Offline(ctx), ours.Head, parcel.Runs)
		return parcel, nil
	}
	v, err := db.Views.Open(ctx, ours.Head)
	if err != nil {
		return parcel, err
	}
	defer v.Close()
	tally := credit.Tally{}
	err = v.EachPrior(op.WithTimeout(ctx, core.SeaTimeout), func(places prolly.Keys) error {
		tallyEdited(core.Offline(ctx), v, places, tally)
		list, err := db.Views.PutPins(places)
		parcel.Pins = append(parcel.Pins, list.Hash)
		return errors.Join(err, once(list), db.Views.WalkHeld(ctx, v.Base, index.Selection{Keys: places}, node))
	})
	parcel.Credits = credit.Finder{Reader: db.reader, FindRuns: db.Commits.FindRuns}.Hearsay(core.Offline(ctx), tally)
	if errors.Is(err, op.ErrUnreachable) {
		return parcel, nil // the other boat can still carry what it can't read
	}
	return parcel, err
}

// mostCredited bounds the records whose credits a parcel looks up by itself, as the other boat hears nothing meanwhile.
const mostCredited = 4096

// creditsOfPatched returns the credits of the records that some of head's runs edit in part, as far as they are aboard.
func (db *DB) creditsOfPatched(ctx context.Context, head history.Version, runs []history.Info) []credit.Hearsay {
	var keys prolly.Keys
	for _, run := range runs {
		_, _ = db.ReadRun(ctx, run, func(_ record.Dot, e record.Edit) error { // the commits go without them
			if len(keys) == mostCredited {
				return view.Stop
			} else if view.ReadsBase(e) {
				keys = append(keys, index.DocKey(nil, e.ID))
			}
			return nil
		})
	}
	if len(keys) == 0 {
		return nil
	}
	v, err := db.Views.Open(ctx, head)
	if err != nil {
		return nil
	}
	defer v.Close()
	tally := credit.Tally{}
	tallyEdited(ctx, v, keys, tally)
	return credit.Finder{Reader: db.reader, FindRuns: db.Commits.FindRuns}.Hearsay(ctx, tally)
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
