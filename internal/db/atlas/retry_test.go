package atlas_test

import (
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater/internal/db/atlas"
	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/gc"
	"tidewater/internal/db/importer"
	"tidewater/internal/db/revert"
	"tidewater/internal/db/view"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
	"tidewater/test/crashdisk"
)

// A stumble fails some operations of a disk in a row, reads too, once it has been set.
type stumble struct{ after, failures, failed atomic.Int64 }

func (s *stumble) on(disk vfs.FS) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(o errorfs.Op) error {
		if o.Kind == errorfs.OpFileClose || s.after.Add(-1) >= 0 || s.failures.Add(-1) < 0 {
			return nil
		}
		s.failed.Add(1)
		return &fs.PathError{Op: "use", Path: o.Path, Err: syscall.EIO}
	}))
}

// notesOfState returns the notes that say what a peer has done, as opposed to what it holds.
func notesOfState(p *Peer) map[string]string {
	notes := map[string]string{}
	for _, prefix := range []string{atlas.KeepPrefix, atlas.PinsKey, "ledger/commit/", atlas.TagPrefix} {
		Check(p.Sea.T, p.Cfg.Store.ScanMeta(prefix, func(key string, value []byte) error { notes[key] = string(value); return nil }))
	}
	return notes
}

func TestACommandThatTheDiskFailsChangesNothingAndCanBeRepeated(t *testing.T) {
	type command func(boat *Peer, settled history.Root, last chunk.Hash) error
	for name, run := range map[string]command{
		"commit": func(p *Peer, _ history.Root, _ chunk.Hash) error {
			_, err := p.Commit(ctx, Lines(Patch("r7", `"n":2`)), nil, "")
			return err
		},
		"import": func(p *Peer, _ history.Root, _ chunk.Hash) error {
			_, err := importer.New(p.DB).Import(ctx, Lines(Doc("haul", `"scientificName":"Species 1"`)), importer.Options{})
			return err
		},
		"revert": func(p *Peer, _ history.Root, last chunk.Hash) error {
			named, err := p.Roots.Resolve(ctx, last.String())
			if err == nil {
				_, err = revert.Run(ctx, p.DB, named, revert.Options{})
			}
			return err
		},
		"keep": func(p *Peer, _ history.Root, _ chunk.Hash) error {
			_, _, err := p.Keeper.Keep(ctx, index.Filter{Species: []string{"Species 3"}})
			return err
		},
		"release": func(p *Peer, _ history.Root, _ chunk.Hash) error { _, err := p.Keeper.Release(ctx, nil); return err },
		"sync": func(p *Peer, settled history.Root, _ chunk.Hash) error {
			if _, _, err := p.Commits.Outgoing(ctx); err != nil {
				return err
			}
			return p.Keeper.Advance(ctx, settled)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var want map[string]string
			try := func(after, failures int64) (struck bool) {
				var s stumble
				station, boat := BoatWithAPatch(t, s.on(vfs.NewMem()))
				defer boat.Sea.Close()
				last, settled := boat.CommitLines(Patch("r5", `"n":5`)), history.Root{}
				if name == "revert" { // of an import, which has a marked writer
					last = Must(importer.New(boat.DB).Import(ctx, Lines(Doc("haul", "")), importer.Options{})).Root
				} else if name == "sync" {
					settled = station.Settle(boat.Head())
				}
				Must(boat.Ask(boat.Head(), view.Query{Filter: KeptArea}))
				head, notes := boat.Head(), notesOfState(boat)
				s.after.Store(after)
				s.failures.Store(failures)
				err := run(boat, settled, last)
				if s.failures.Store(0); err != nil {
					if !boat.Head().Equal(head) || !reflect.DeepEqual(notesOfState(boat), notes) {
						t.Fatalf("%d failures after %d operations left a change: %v", failures, after, err)
					}
					boat.Offline.Store(true)
					if _, err := boat.Ask(head, view.Query{Filter: KeptArea}); err != nil {
						t.Fatalf("%d failures after %d operations left the kept area unreadable: %v", failures, after, err)
					}
					boat.Offline.Store(false)
					Check(t, run(boat, settled, last))
				}
				boat.Restart()
				if got := boat.All(boat.Head()); want == nil {
					want = got
				} else if !maps.Equal(got, want) {
					t.Fatalf("%d failures after %d operations led to other records: %v", failures, after, err)
				}
				return s.failed.Load() > 0
			}
			try(0, 0)
			step := int64(1)
			if Sampling() {
				step = 7
			}
			for _, failures := range []int64{1, forever} {
				for after := int64(0); try(after, failures); after += step {
				}
			}
		})
	}
}

func TestTheLeafUnderASmallCommitSurvivesAPowerCut(t *testing.T) {
	disk := crashdisk.New()
	_, boat := BoatWithAPatch(t, disk)
	var patches []string
	for i := 0; i < 120; i += 4 {
		patches = append(patches, Patch(fmt.Sprint("r", i), `"n":1`))
	}
	boat.CommitLines(patches...)
	boat.Disk = disk.CrashClone(vfs.CrashCloneCfg{})
	boat.Restart()
	boat.Offline.Store(true)
	if got, err := boat.Ask(boat.Head(), view.Query{Filter: KeptArea}); err != nil || len(got) != 30 {
		t.Errorf("at sea, the kept area has %d records: %v", len(got), err)
	}
}

func TestABoatWithAFullDiskReleasesCollectsAndHandsOver(t *testing.T) {
	disk := &FillingDisk{FS: vfs.NewMem()}
	station, boat := BoatWithAPatch(t, disk)
	boat.CommitLines(Patch("r1", `"n":3`))
	disk.Full.Store(true)
	boat.Restart()
	Must(boat.Keeper.Release(ctx, nil))
	Must(gc.Collect(ctx, boat.DB, gc.Policy{}))
	h, _, err := boat.Commits.Outgoing(ctx)
	Check(t, err)
	station.Settle(h.Head)
	if got := station.All(station.Head())["r1"]; got != Doc("r1", `"scientificName":"Species 1","n":3`) {
		t.Errorf("ashore, the record is %s", got)
	}
}

func TestAFullBoatReleasesAndCollectsWithoutSortingItsEdits(t *testing.T) {
	disk := &FillingDisk{FS: vfs.NewMem()}
	_, boat := BoatWithAPatch(t, disk)
	boat.CommitLines(Patch("r5", `"n":5`))
	var haul []string
	for i := range 2000 {
		haul = append(haul, Put(fmt.Sprint("haul", i), `"x":"`+strings.Repeat("x", 500)+`"`))
	}
	boat.CommitLines(haul...)
	boat.CommitLines(Patch("r9", `"n":9`)) // in the journal

	roomy := boat.Cfg.Space
	boat.Cfg.Space = extsort.NewSpace(filepath.Join(os.DevNull, "scratch"), 256<<10) // which takes no file
	disk.Full.Store(true)
	boat.Offline.Store(true)
	boat.Restart()
	Must(boat.Keeper.Release(ctx, nil))
	Must(gc.Collect(ctx, boat.DB, gc.Policy{}))

	boat.Cfg.Space = roomy
	boat.Restart()
	Check(t, boat.Views.FetchPriors(ctx, boat.Head()))
}

func TestAFullBoatReleasesAnAreaWhoseIDsOutgrowMemory(t *testing.T) {
	disk, s := &FillingDisk{FS: vfs.NewMem()}, NewSea(t, 7)
	station, boat := s.Add(), s.Unstarted(disk)
	Check(t, boat.Start())
	id := func(n int) string { return fmt.Sprintf("%0500d", n) }
	var docs []string
	for n := range 2000 {
		docs = append(docs, Doc(id(n), `"decimalLongitude":1,"decimalLatitude":1`))
	}
	Must(importer.New(station.DB).Import(ctx, Lines(docs...), importer.Options{}))
	Check(t, boat.Keeper.Advance(ctx, station.Settle()))
	_, _, err := boat.Keeper.Keep(ctx, West)
	Check(t, err)
	boat.Offline.Store(true)
	boat.CommitLines(Patch(id(7), `"n":1`))

	roomy := boat.Cfg.Space
	boat.Cfg.Space = extsort.NewSpace(filepath.Join(os.DevNull, "scratch"), 256<<10) // which takes no file
	disk.Full.Store(true)
	boat.Restart()
	_, err = boat.Keeper.Release(ctx, nil)
	Check(t, err)
	Must(gc.Collect(ctx, boat.DB, gc.Policy{}))

	boat.Cfg.Space = roomy
	boat.Restart()
	Check(t, boat.Views.FetchPriors(ctx, boat.Head()))
}
