package migrate

import (
	"context"

	"tidewater/internal/db/atlas"
	"tidewater/internal/store/chunk"
)

// doneKey holds the folder version that the store has been brought up to.
const doneKey = "migrated"

// unusedPrefixes start the keys that earlier builds wrote, and that nothing reads.
var unusedPrefixes = []string{
	"idle/", "untold/", "returned/", // roots that commands returned, and that were not their own commits
	"sent/",                                                                             // the last commits that a boat had sent
	"inherited",                                                                         // the commits that were pending at the upgrade to version 9
	"station-lists",                                                                     // stations' signed lists, from before there were warrants
	"published-members/", "published-events/", "published-guards/", "published-former/", // what publish now reads from history
}

// keysAtOnce keeps a batch of deletions far below the store's limit.
const keysAtOnce = 4096

func dropUnusedKeys(_ context.Context, db *atlas.DB) error {
	store := db.Store()
	var b chunk.Batch
	n := 0
	for _, prefix := range unusedPrefixes {
		err := store.ScanMeta(prefix, func(key string, _ []byte) error {
			b.Delete(key)
			if n++; n%keysAtOnce > 0 {
				return nil
			}
			full := b
			b = chunk.Batch{}
			return store.Apply(&full)
		})
		if err != nil {
			return err
		}
	}
	return store.Apply(&b)
}
