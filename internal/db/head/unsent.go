package head

import (
	"context"
	"fmt"

	"tidewater/internal/db/core"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// A lost commit can be given up safely only if no other peer has it. So each run that this folder writes has a note,
// which goes, durably, before the run does. A run without one may be anywhere.

// sentFlag says that runs have left while the disk had no room to drop their notes. None is believed then.
const sentFlag = "sent"

func unsentKey(w record.Writer, first uint64) string {
	return fmt.Sprintf("%s%s/%012x", unsentPrefix, w, first)
}

// NoteUnsent says, as part of b, that no other peer has a run.
func NoteUnsent(b *chunk.Batch, run history.Info) {
	b.Set(unsentKey(run.Writer, run.First), history.Marshal(run.Hash))
}

// IsUnsent reports whether this folder wrote the run that starts with a writer's commit, and has never given it away.
// Another peer can do nothing with that writer's later commits, then.
func (db *Commits) IsUnsent(w record.Writer, first uint64) bool {
	_, noted, err := db.store.Meta(unsentKey(w, first))
	return noted && err == nil && !db.notesAreCopied && !db.store.HasFlag(sentFlag)
}

// ClaimUnsentNotes runs as a folder opens. A copy can't know what its original has sent since, even of the journal's
// commits, so it drops the notes that it came with. So does a folder with sentFlag. If the disk takes no writes, it believes none until it next opens.
func (db *Commits) ClaimUnsentNotes() {
	place, found, err := history.ReadMeta[string](db.store, unsentPlaceKey)
	flagged := db.store.HasFlag(sentFlag)
	if place == db.cfg.Place && err == nil && !db.cfg.Restored && !flagged {
		return
	}
	db.cfg.Restored = false // the notes from here on are this folder's own
	var b chunk.Batch
	b.Set(unsentPlaceKey, history.Marshal(db.cfg.Place))
	if !found && err == nil && !flagged { // the folder is new, or older than the notes
		_ = db.store.Apply(&b)
		return
	}
	db.notesAreCopied = db.SealLocked() != nil || db.ForgetUnsent(&b) != nil || db.store.Save(&b) != nil
	if flagged && !db.notesAreCopied {
		db.store.ClearFlag(sentFlag)
	}
}

// noteLeaving comes before runs go to another peer. If one of them is unsent, all that can be read count as sent
// from here on: they go together, and so a call waits for one fsync. One that can't be read can't leave.
func (db *Commits) noteLeaving(ctx context.Context, runs ...history.Info) {
	unsent := false
	for _, run := range runs {
		unsent = unsent || db.IsUnsent(run.Writer, run.First)
	}
	if !unsent {
		return
	}
	if db.cfg.BeforeLeaving != nil {
		db.cfg.BeforeLeaving()
	}
	var b chunk.Batch
	err := history.ScanMeta(db.store, unsentPrefix, func(key string, h chunk.Hash) error {
		if core.EachChunkOf(ctx, db.store, history.Info{Hash: h}, func(chunk.Chunk) error { return nil }) == nil {
			b.Delete(key)
		}
		return nil
	})
	if history.SkipUnreadable(err) != nil || db.PersistFacts(&b) != nil {
		_ = db.store.SetFlag(sentFlag) // a disk that takes no writes must not keep the commits aboard
	}
}

// ForgetUnsent drops all the notes as part of b.
func (db *Commits) ForgetUnsent(b *chunk.Batch) error {
	return db.store.ScanMeta(unsentPrefix, func(key string, _ []byte) error { b.Delete(key); return nil })
}
