package migrate

import (
	"crypto/rand"
	"errors"

	"tidewater/internal/db/atlas"
	"tidewater/internal/db/importer"
	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// checkFolder0 sees that a store is not of the builds before folder 0, which left no mark either.
func checkFolder0(store *chunk.Store) error {
	return errors.Join(store.CheckCodecs(), atlas.CheckNotes(store), giveTagsIDs(store, new(chunk.Batch)))
}

// stillFolder0 is a flag which says that the store may be of version 0, though the identity is marked.
const stillFolder0 = "folder-0"

// leaveFolder0 brings a store of version 0 to version 1. Only the identity tells that version, so this comes before the
// mark. Builds of folder 0 can read the result. On a full disk it is only in memory, and each opening repeats it.
func leaveFolder0(store *chunk.Store, unmarked bool) error {
	if !unmarked && !store.HasFlag(stillFolder0) {
		return nil
	}
	var b chunk.Batch
	if _, done, err := store.Meta(doneKey); err != nil {
		return err
	} else if unmarked || !done {
		importer.NoteFolder0(&b)
		if err := giveTagsIDs(store, &b); err != nil {
			return err
		}
	}
	if err := store.ApplyToRead(&b); err != nil {
		return err
	}
	err := store.Sync()
	if errors.Is(err, chunk.ErrDiskFull) {
		return store.SetFlag(stillFolder0)
	} else if err == nil {
		store.ClearFlag(stillFolder0)
	}
	return err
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
