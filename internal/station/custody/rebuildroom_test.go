package custody

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/model/history"
	"tidewater/internal/station/custody/share"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
	"tidewater/test/knownbug"
)

type smallDisk struct{ vfs.FS }

func (smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 64 << 30, AvailBytes: 32 << 30}, nil
}

type oneHead struct {
	Host
	head history.Root
}

func (h oneHead) Heads() []history.Root { return []history.Root{h.head} }

// custodianOfBillions has 32 GiB free, in an atlas of 3 billion records.
func custodianOfBillions(t *testing.T) *Custodian {
	store, err := chunk.Open(t.TempDir(), chunk.Options{Small: true, FS: smallDisk{vfs.Default}})
	if err != nil {
		t.Fatal(err)
	}
	top, err := prolly.EditTop(t.Context(), store, store, chunk.Hash{}, []prolly.Subtree{{Anchor: []byte("d"), Hash: chunk.Hash{1}, Count: 12e9, Kind: prolly.Inner}})
	t.Cleanup(func() {
		if err := errors.Join(err, store.Close()); err != nil {
			t.Error(err)
		}
	})
	return &Custodian{base: &base{host: oneHead{head: history.NewRoot(14, top, chunk.Hash{})}, store: store}}
}

func TestRoomToRebuildIsThatOfAStationsPart(t *testing.T) {
	cu := custodianOfBillions(t)
	for parts, fits := range map[int]bool{0: false, 10: false, 60: true} {
		if err := cu.RoomToRebuild(t.Context(), parts); (err == nil) != fits {
			t.Errorf("for one of %d parts: %v", parts, err)
		}
	}
}

func TestKnownBugARebuildNeedsRoomForEveryEdit(t *testing.T) {
	knownbug.Expect(t, "needs about 1200000 MB free", func(t *testing.T) {
		cu := custodianOfBillions(t)
		if err := (&job{driver: &driver{Custodian: cu}}).rebuild(t.Context(), share.Share{Root: cu.newest()}); err != nil {
			t.Error(err)
		}
	})
}
