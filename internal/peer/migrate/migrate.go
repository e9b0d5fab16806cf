// Package migrate brings a folder of any earlier version up to this build's, once, on opening. No other package needs
// to know what earlier builds stored, apart from commits and roots, which never change.
//
// It goes one way, in two stages. [Claim] marks the folder with this version, so that no earlier build can meet what
// follows. [Run] then rewrites the store, and notes in the store itself that it has. Each step is atomic and may be
// repeated, so a crash at any point only has the next opening start over. So does a store that comes back from a backup.
package migrate

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"

	"tidewater/internal/base/version"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/db/head"
	"tidewater/internal/db/importer"
	"tidewater/internal/db/recovery"
	"tidewater/internal/db/stamp"
	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// Claim marks a folder of an earlier version with this build's, unless it is too old to be read. The caller has the
// folder's lock, so no earlier build is using it, and has written nothing yet.
func Claim(dir string, store *chunk.Store, log *slog.Logger) error {
	self, err := member.Load(dir) // again, as another build may have had the folder before the lock was taken
	if errors.Is(err, fs.ErrNotExist) {
		return nil // it is joining
	} else if err != nil {
		return err
	}
	from := self.FolderVersion()
	if from == 0 {
		if err := checkFolder0(store); err != nil {
			return fmt.Errorf("%s is of a version that this build can't upgrade (%w): "+
				"go on using the tidewater that wrote it; nothing was changed", dir, err)
		}
	}
	if err = leaveFolder0(store, from == 0); err == nil && from == version.Folder {
		return nil
	}
	if err == nil {
		err = head.DropHeadCopy(store)
	}
	if err == nil {
		err = self.MarkFolder(dir)
	}
	if err != nil {
		return fmt.Errorf("upgrade %s from version %d: %w", dir, from, err)
	}
	log.Warn("upgraded the folder; earlier builds can no longer open it", "folder", dir, "from", from, "to", version.Folder)
	return nil
}

// firstStamped is the first folder version that could tell a store from its backups.
const firstStamped = 8

// MarkUnstamped has a station's store from before that count as restored. It comes before the stamp is read.
func MarkUnstamped(store *chunk.Store) error {
	if done, _, _ := history.ReadMeta[int](store, doneKey); done >= firstStamped || !head.HasHead(store) {
		return nil
	}
	return stamp.Doubt(store)
}

// A step rewrites one kind of thing that earlier builds stored. It does nothing to a store that has none of those.
type step struct {
	folder int // a store that has been brought up to this version needs it no more
	what   string
	run    func(context.Context, *atlas.DB) error
}

// steps are in the order in which they run.
var steps = []step{
	{11, "unsettled commits", recovery.Migrate},
	{11, "findings", dropShortFindings},
	{12, "unused metadata", dropUnusedKeys},
	{11, "log of imports", importer.Migrate},
	{11, "attestations", inheritAttestations},
	{12, "findings of species", dropFindingsOfSpecies},
}

// Run rewrites what earlier builds stored, unless that has been done. Only the use of spares comes before it.
//
// A full disk must open, to be read and to hand its commits over. The store keeps changes in order, so one that can't be
// made durable yet is saved before any later one.
func Run(ctx context.Context, db *atlas.DB) error {
	store := db.Store()
	done, _, _ := history.ReadMeta[int](store, doneKey)
	if done == version.Folder {
		return nil
	}
	if !db.Config().Ashore {
		ctx = core.Briefly(ctx) // a boat must open at sea, however damaged
	}
	for _, s := range steps {
		if done >= s.folder {
			continue
		}
		if err := s.run(ctx, db); err != nil {
			return fmt.Errorf("upgrade the folder's %s: %w; nothing is lost, and the next command tries again", s.what, err)
		}
	}
	var b chunk.Batch
	b.Set(doneKey, history.Marshal(version.Folder))
	if err := errors.Join(store.Apply(&b), store.Sync()); err != nil && !chunk.IsNoSpace(err) {
		return fmt.Errorf("save the upgraded folder: %w", err)
	}
	return nil
}
