package atlastest

import (
	"context"

	"tidewater/internal/db/atlas"
	"tidewater/internal/db/blame"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// IndexIDs restarts a peer with an empty index of ids, which has all the shards.
func (p *Peer) IndexIDs(scratch string) {
	index := blame.NewIDIndex(scratch, func() bool { return false })
	p.Sea.T.Cleanup(index.Close)
	var all []blame.Shard
	for s := range blame.Shard(blame.Shards) {
		all = append(all, s)
	}
	p.Hooks.FindEdits = func(ctx context.Context, db *atlas.DB, root chunk.Hash, id string) ([]history.Stretch, error) {
		return index.Find(ctx, db, blame.Lookup{Root: root, ID: id, Shards: all}, func() {})
	}
	p.Restart()
}
