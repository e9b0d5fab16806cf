package view

import (
	"context"
	"slices"
	"strings"

	"tidewater/internal/db/head"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// A tagged root that was pending is read as its edits over its base, also once the head has left that base. So the pins of
// the head stay with the base for as long as such a tag does.

// tagPinsPrefix and a base hold what head.PinsKey held for it.
const tagPinsPrefix = "tag-pins/"

// PinUnderTags notes in b what tagged roots need of the head's base, which the head is about to leave. It forgets the pins of
// bases that no longer have such a tag.
func (db *Reader) PinUnderTags(ctx context.Context, b *chunk.Batch) error {
	tags, err := db.roots.Tags()
	if history.SkipUnreadable(err) != nil {
		return err
	}
	needed := map[string]bool{}
	for _, tag := range tags {
		if len(tag.Version.Tips) > 0 && len(tag.Version.Bases) == 1 {
			needed[tagPinsPrefix+tag.Version.Bases[0].String()] = true
		}
	}
	if key := tagPinsPrefix + db.Head().Bases[0].String(); needed[key] {
		lists, err := db.putHeldPriors(ctx)
		if err != nil && !chunk.IsNoSpace(err) { // a full disk must not hold the head back
			return err
		}
		pins, _, _ := history.ReadMeta[[]chunk.Hash](db.store, head.PinsKey) // which only say where to look
		b.Set(key, history.Marshal(slices.Concat(lists, pins)))
	}
	return db.store.ScanMeta(tagPinsPrefix, func(key string, _ []byte) error {
		if !needed[key] {
			b.Delete(key)
		}
		return nil
	})
}

// pinsAt returns the lists of the keys that are pinned in base.
func (db *Reader) pinsAt(base history.Root) ([]chunk.Hash, error) {
	pins, _, err := history.ReadMeta[[]chunk.Hash](db.store, head.PinsKey)
	ofTags, _, _ := history.ReadMeta[[]chunk.Hash](db.store, tagPinsPrefix+base.Hash.String()) // or those are fetched by id
	return append(pins, ofTags...), err
}

// eachTagPin is EachPrior for the tagged roots.
func (db *Reader) eachTagPin(ctx context.Context, pinned func(chunk.Hash), f func(history.Root, prolly.Keys) error) error {
	return history.SkipUnreadable(history.ScanMeta(db.store, tagPinsPrefix, func(key string, lists []chunk.Hash) error {
		h, err := chunk.ParseHash(strings.TrimPrefix(key, tagPinsPrefix))
		if err != nil {
			return nil // it names no root, so it pins nothing
		}
		base, err := history.LoadRoot(ctx, db.store, h)
		if err != nil {
			return nil // nothing of it can be found
		}
		return db.passPins(ctx, base, lists, pinned, f)
	}))
}

func (db *Reader) passPins(ctx context.Context, base history.Root, lists []chunk.Hash, pinned func(chunk.Hash), f func(history.Root, prolly.Keys) error) error {
	for _, list := range lists {
		var keys prolly.Keys
		pinned(list)
		_ = db.eachPin(ctx, []chunk.Hash{list}, func(key []byte) error { keys = append(keys, key); return nil })
		if len(keys) > 0 {
			if err := f(base, settle.SortKeys(keys)); err != nil {
				return err
			}
		}
	}
	return nil
}
