package sync_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	. "tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/store/chunk"
	. "tidewater/test/harness"
)

func TestAFullBoatHandsOverInSeveralCallsAndMovesOn(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	f.Load(100)
	boat, station := f.Join("boat"), f.Stations[0]
	boat.MustSync()
	Must(boat.Keep(Patient, West))
	for n := range 3 {
		boat.MustCommit(Put(100+n), Patch(0, `"n":1`))
		Check(t, boat.Core().DB.Commits.Seal())
	}
	disk := &BrimmingDisk{FS: vfs.Default}
	disk.Full.Store(true)
	boat.Reopen(OnDisk(Options{}, disk))
	boat.Core().Boat.InstalmentBytes = 1

	// The kept area can't be refreshed, but the commits settle.
	if _, err := boat.Sync(Patient, SyncOptions{}); !errors.Is(err, chunk.ErrDiskFull) || errors.Is(err, ErrUnreachable) {
		t.Fatalf("with a kept area, sync gives %v", err)
	}
	if station.MustSync(); !station.Has(IDOf(102)) {
		t.Fatal("the last commit is not ashore")
	}
	Must(boat.Release(Patient, nil))
	Must(boat.Collect(Patient))
	if root, st := boat.MustSync().Root, Must(boat.Status(Patient)); st.Root != root || st.Pending != 0 {
		t.Errorf("the head is not root %s: %+v", root, st)
	}
}

func TestAFullStationThatCannotLeadACheckCountsAsOutOfReach(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 5)
	boat, roomy, full := f.Join("boat"), f.Stations[0], f.Stations[2]
	disk := &BrimmingDisk{FS: vfs.Default}
	disk.Full.Store(true)
	full.Reopen(OnDisk(Options{}, disk))
	boat.MustCommit(Put(1))
	boat.SyncWith(roomy.Addr())
	req := exchange.VerifyRequest{Root: Must(history.LoadRoot(Patient, boat.Core().Store, boat.Core().DB.Head().Bases[0]))}
	if _, err := boat.Core().Exchange.Verify(Patient, full.Core().Self.ID(), req); err != nil && !errors.Is(err, ErrUnreachable) {
		t.Errorf("the check of a sound root gives %v", err)
	}
}

func TestARefusedCommitOnANewerRootLeavesTheHead(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	f.Load(100)
	station, boat := f.Stations[0], f.Join("boat")
	head := boat.MustSync().Root
	station.MustCommit(Patch(0, `"n":1`))
	newer := station.MustSync().Root
	var deletes []string
	for n := range 10 {
		deletes = append(deletes, Remove(n))
	}
	for edits, want := range map[string]error{
		Patch(500, `"n":2`):                  ErrBadInput,
		Remove(0) + "\n" + Patch(0, `"n":2`): ErrBadInput,
		strings.Join(deletes, "\n"):          ErrUnconfirmed,
	} {
		if _, err := boat.Commit(Patient, strings.NewReader(edits), CommitOptions{Parent: newer, Ask: true}); !errors.Is(err, want) {
			t.Fatalf("%s gives %v", edits, err)
		}
		if Must(boat.Status(Patient)).Root != head {
			t.Fatalf("the head has moved for %s", edits)
		}
	}
	Must(boat.Commit(Patient, strings.NewReader(Patch(0, `"m":2`)), CommitOptions{Parent: newer}))
	if doc := string(Must(boat.Get(Patient, IDOf(0), "")).Doc); !strings.Contains(doc, `"n":1`) || !strings.Contains(doc, `"m":2`) {
		t.Errorf("after a good commit, the record is %s", doc)
	}
}

// boatOnALastMegabyte returns one that has all of its atlas aboard.
func boatOnALastMegabyte(t *testing.T) (*Fleet, *TestPeer) {
	f := NewFleet(t, 1, 5)
	f.Load(10)
	boat := f.Join("boat")
	boat.MustSync()
	Must(boat.Keep(Patient, Filter{}))
	boat.Reopen(OnDisk(Options{}, lastMegabyte{vfs.Default}))
	return f, boat
}

type lastMegabyte struct{ vfs.FS }

func (lastMegabyte) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 64 << 30, AvailBytes: 1 << 20}, nil
}

func TestATagThatAFullBoatRefusesIsNotShared(t *testing.T) {
	t.Parallel()
	f, boat := boatOnALastMegabyte(t)
	if _, err := boat.ShareTag(Patient, "paper", ""); !errors.Is(err, chunk.ErrDiskFull) {
		t.Fatalf("sharing gives %v", err)
	}
	if _, shared := f.Stations[0].Core().Directory.Tags()["paper"]; shared {
		t.Error("it is shared all the same")
	}
}

func TestAFullBoatKeepsNoFurtherQuery(t *testing.T) {
	t.Parallel()
	_, boat := boatOnALastMegabyte(t)
	if _, err := boat.Keep(Patient, West); !errors.Is(err, chunk.ErrDiskFull) {
		t.Errorf("keeping gives %v", err)
	}
	Must(boat.Keep(Patient, Filter{}))
}

func TestStatusNamesAHeadThatAFullDiskCannotList(t *testing.T) {
	t.Parallel()
	boat := NewFleet(t, 1, 5).Join("boat")
	var full atomic.Bool
	boat.Reopen(OnDisk(Options{}, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(o errorfs.Op) error {
		if full.Load() && (o.Kind == errorfs.OpFileWrite || o.Kind == errorfs.OpFileWriteAt) {
			return syscall.ENOSPC
		}
		return nil
	}))))
	base := boat.MustSync().Root
	for n := range 2 { // side by side, so that the head is no commit
		Must(boat.Commit(Patient, strings.NewReader(Put(n)), CommitOptions{Parent: base}))
	}
	full.Store(true)
	status, err := boat.Status(Patient)
	full.Store(false)
	if Check(t, err); len(boat.All(status.Root)) != 2 {
		t.Errorf("it names root %s", status.Root)
	}
}

// newBrimmingStation gives a station a disk that can be made full.
func newBrimmingStation(f *Fleet, n int) *BrimmingDisk {
	disk, o := &BrimmingDisk{FS: vfs.Default}, f.Stations[n].Options()
	o = OnDisk(o, disk)
	f.Stations[n].Reopen(o)
	f.AwaitAllCopies()
	return disk
}

func TestCopiesStopGivingWayOnceAStationIsPassedOver(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 4)
	f.Load(5)
	disk := newBrimmingStation(f, 2)
	var waiting, hurried atomic.Bool
	for _, s := range f.Stations {
		// As if it had calls to serve for as long as a copy may be put off.
		s.Core().Node.Handle(link.Method{Name: "copy"}, func(ctx context.Context, stream *link.Stream) error {
			var req struct {
				Segments any           `cbor:"1,keyasint,omitempty"`
				Bases    any           `cbor:"2,keyasint,omitempty"`
				GiveWay  time.Duration `cbor:"3,keyasint,omitempty"`
				Own      bool          `cbor:"5,keyasint,omitempty"`
			}
			if stream.Recv(&req) == nil && req.GiveWay > 0 {
				waiting.Store(true)
				if op.Sleep(ctx, req.GiveWay) != nil {
					hurried.Store(true)
				}
			}
			return errors.New("no")
		})
	}
	generation := 0
	Eventually(t, "a copy gave way", func() bool {
		generation++
		f.Stations[0].Rewrite(5, generation)
		return waiting.Load()
	})
	disk.Full.Store(true)
	Eventually(t, "that copy was called off, to be made at once", hurried.Load)
}

// In a large fleet nobody would tell it again, and it asks the witnesses only for recent roots.
func TestAStationThatCouldNotStoreARootAsksForAllRootsAgain(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 2, 4)
	f.Load(5)
	disk := newBrimmingStation(f, 1)
	teller, full := f.Stations[0], f.Stations[1]
	disk.Full.Store(true)
	for n := 0; full.Core().Store.Put(chunk.New(fmt.Append(nil, n)), chunk.Chunk{}) == nil; n++ { // a store looks at its disk only now and then
	}
	name := teller.NameOldRoot()
	root := Must(history.LoadRoot(Patient, teller.Core().Store, Must(chunk.ParseHash(name))))
	Eventually(t, "the full station said that it had failed", func() bool {
		answer, _ := link.Call[map[string]any, map[string]any](Patient, teller.Core().Node, link.Target{ID: full.Core().Self.ID()}, link.Method{Name: "keeps", Bulk: true},
			map[string]any{"Records": teller.Core().WorkingStation().Custody().Records(), "Take": []any{[]any{root, 3600, false, false}}, "Roots": nil, "Commits": nil})
		return answer["Failing"] == true
	})
	disk.Full.Store(false)
	f.AwaitAllCopies()
	if len(Must(full.Core().DB.Roots.Known(Patient, name))) == 0 {
		t.Error("all_copies is true, but the station that was full has not heard of the root")
	}
}
