package atlas_test

import (
	"testing"

	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/store/chunk"
)

func TestUnpack_FailsIfACommitCannotBeChecked(t *testing.T) {
	station, boats := Port(t, 2)
	from, to := boats[0], boats[1]
	station.CommitLines(Put("newer", ""))
	from.Online(func() { from.Call(station) })
	root := from.CommitLines(Put("a", ""))
	parcel := Must(from.Pack(ctx, to.Commits.Holdings(), func(c chunk.Chunk) error {
		if c.Hash == from.Head().Bases[0] { // as if the disk had failed to read it
			return nil
		}
		return to.Cfg.Store.Put(c, chunk.Chunk{})
	}))
	if err := to.Unpack(ctx, parcel); err == nil {
		t.Errorf("the swap succeeds, and leaves %v", to.Commits.Holdings())
	}
	if Swap(from, to); len(to.Commits.Holdings().Carried) != 1 || to.Commits.Holdings().Carried[0].Hash != root {
		t.Errorf("the next swap leaves %v", to.Commits.Holdings())
	}
}
