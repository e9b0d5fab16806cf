package tidewater

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater/internal/store/chunk"
)

func TestARefusedCommitOnANewerRootLeavesTheHead(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 5)
	f.load(100)
	station, boat := f.stations[0], f.join("boat")
	head := boat.sync().Root
	station.commit(patch(0, `"n":1`))
	newer := station.sync().Root
	var deletes []string
	for n := range 10 {
		deletes = append(deletes, remove(n))
	}
	for edits, want := range map[string]error{
		patch(500, `"n":2`):                  ErrBadInput,
		remove(0) + "\n" + patch(0, `"n":2`): ErrBadInput,
		strings.Join(deletes, "\n"):          ErrUnconfirmed,
	} {
		if _, err := boat.Commit(patient, strings.NewReader(edits), CommitOptions{Parent: newer, Ask: true}); !errors.Is(err, want) {
			t.Fatalf("%s gives %v", edits, err)
		}
		if must(boat.Status(patient)).Root != head {
			t.Fatalf("the head has moved for %s", edits)
		}
	}
	must(boat.Commit(patient, strings.NewReader(patch(0, `"m":2`)), CommitOptions{Parent: newer}))
	if doc := string(must(boat.Get(patient, idOf(0), "")).Doc); !strings.Contains(doc, `"n":1`) || !strings.Contains(doc, `"m":2`) {
		t.Errorf("after a good commit, the record is %s", doc)
	}
}

// boatOnALastMegabyte returns one that has all of its atlas aboard.
func boatOnALastMegabyte(t *testing.T) (*fleet, *testPeer) {
	f := newFleet(t, 1, 5)
	f.load(10)
	boat := f.join("boat")
	boat.sync()
	must(boat.Keep(patient, Filter{}))
	boat.reopen(Options{disk: lastMegabyte{vfs.Default}})
	return f, boat
}

type lastMegabyte struct{ vfs.FS }

func (lastMegabyte) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 64 << 30, AvailBytes: 1 << 20}, nil
}

func TestATagThatAFullBoatRefusesIsNotShared(t *testing.T) {
	t.Parallel()
	f, boat := boatOnALastMegabyte(t)
	if _, err := boat.ShareTag(patient, "paper", ""); !errors.Is(err, chunk.ErrDiskFull) {
		t.Fatalf("sharing gives %v", err)
	}
	if _, shared := f.stations[0].directory.Tags()["paper"]; shared {
		t.Error("it is shared all the same")
	}
}

func TestAFullBoatKeepsNoFurtherQuery(t *testing.T) {
	t.Parallel()
	_, boat := boatOnALastMegabyte(t)
	if _, err := boat.Keep(patient, west); !errors.Is(err, chunk.ErrDiskFull) {
		t.Errorf("keeping gives %v", err)
	}
	must(boat.Keep(patient, Filter{}))
}

func TestStatusNamesAHeadThatAFullDiskCannotList(t *testing.T) {
	t.Parallel()
	boat := newFleet(t, 1, 5).join("boat")
	var full atomic.Bool
	boat.reopen(Options{disk: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(o errorfs.Op) error {
		if full.Load() && (o.Kind == errorfs.OpFileWrite || o.Kind == errorfs.OpFileWriteAt) {
			return syscall.ENOSPC
		}
		return nil
	}))})
	base := boat.sync().Root
	for n := range 2 { // side by side, so that the head is no commit
		must(boat.Commit(patient, strings.NewReader(put(n)), CommitOptions{Parent: base}))
	}
	full.Store(true)
	status, err := boat.Status(patient)
	full.Store(false)
	if check(t, err); len(boat.all(status.Root)) != 2 {
		t.Errorf("it names root %s", status.Root)
	}
}
