package peer

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"

	"tidewater/internal/base/version"
	"tidewater/internal/db/atlas"
	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// upgrade brings a folder of an earlier version up to this build's. The caller has
// the folder's lock, so no earlier build is using it, and has written nothing yet.
func (p *Peer) upgrade(dir string) error {
	self, err := member.Load(dir) // again, as another build may have had the folder before the lock was taken
	if errors.Is(err, fs.ErrNotExist) {
		return nil // it is joining
	} else if err != nil || self.FolderVersion() == version.Folder {
		return err
	}
	from := self.FolderVersion()
	// The mark goes last, and each step may be repeated, so a crash loses nothing.
	var b chunk.Batch
	if from < 1 {
		// Builds before folder 0 left no mark either, so see that this is not theirs.
		err = errors.Join(p.Store.CheckCodecs(), atlas.CheckNotes(p.Store), giveTagsIDs(p.Store, &b))
	}
	if err != nil {
		return fmt.Errorf("%s is of a version that this build can't upgrade (%w): go on using the tidewater that wrote it; nothing was changed", dir, err)
	}
	if err = errors.Join(p.Store.Apply(&b), p.Store.Sync()); err == nil {
		err = self.MarkFolder(dir)
	}
	if err != nil {
		return fmt.Errorf("upgrade %s from version %d: %w", dir, from, err)
	}
	p.Log.Warn("upgraded the folder; earlier builds can no longer open it", "folder", dir, "from", from, "to", version.Folder)
	return nil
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
