package migrate

import (
	"crypto/rand"
	"errors"

	"tidewater/internal/db/atlas"
	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// fromFolder0 returns the changes that bring a store to folder version 1. Builds before folder 0 left no mark either, so
// it first sees that this store is not theirs.
func fromFolder0(store *chunk.Store) (*chunk.Batch, error) {
	b := new(chunk.Batch)
	return b, errors.Join(store.CheckCodecs(), atlas.CheckNotes(store), giveTagsIDs(store, b))
}

// giveTagsIDs rewrites the tags and claims from before tags had ids, which a folder
// of version 0 may still hold. It spells out their keys and fields as they were then.
func giveTagsIDs(store *chunk.Store, b *chunk.Batch) error {
	type tag struct {
		history.Named
		ID string `cbor:",omitempty"`
	}
	type claim struct {
		Member    member.Member
		Version   int64                   `cbor:",omitempty"`
		Roots     []chunk.Hash            `cbor:",omitempty"`
		Tags      map[string][]chunk.Hash `cbor:",omitempty"`
		Withdrawn map[string]int64        `cbor:",omitempty"`
	}
	b.Delete("upkeep/claimed") // so the next sync claims every tag again
	return errors.Join(
		history.ScanMeta(store, "tag/", func(key string, t tag) error {
			if t.ID == "" {
				b.Set(key, history.Marshal(tag{t.Named, rand.Text()}))
			}
			return nil
		}),
		history.ScanMeta(store, "station/claim/", func(key string, c claim) error {
			if c.Tags == nil {
				c.Tags = map[string][]chunk.Hash{}
			}
			for _, root := range c.Roots { // no tag has this id, so the root is kept until the member is revoked
				c.Tags[root.Short()] = []chunk.Hash{root}
			}
			b.Set(key, history.Marshal(map[string]any{"Member": c.Member, "Tags": c.Tags, "Withdrawn": c.Withdrawn}))
			return nil
		}))
}
