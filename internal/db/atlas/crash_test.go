package atlas_test

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater/internal/db/atlas"
	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/importer"
	"tidewater/internal/db/view"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
	"tidewater/test/crashdisk"
)

// A fault is what goes wrong at one write or fsync.
type fault struct {
	name    string
	err     error
	lasts   int // changes that fail
	unsaved int // percentage of unsynced blocks and names that outlive the power
}

const forever = 1 << 30

var faults = []fault{
	{"power cut", syscall.EIO, forever, 0},
	{"torn write", syscall.EIO, forever, 50},
	{"killed", syscall.EIO, forever, 100},
	{"one error", syscall.EIO, 1, 0},
	{"disk full", syscall.ENOSPC, 4, 50},
}

// A faultyDisk fails from its nth change on. A write that fails is half done.
type faultyDisk struct {
	vfs.FS
	memory *crashdisk.Disk
	fault  fault

	mu     sync.Mutex
	n      int // changes until the fault; then negative
	failed int
}

func newFaultyDisk(f fault, n int) *faultyDisk {
	d := &faultyDisk{memory: crashdisk.New(), fault: f, n: n}
	d.FS = errorfs.Wrap(d.memory, errorfs.InjectorFunc(func(o errorfs.Op) error {
		if o.Kind.ReadOrWrite() == errorfs.OpIsRead || o.Kind == errorfs.OpFileClose {
			return nil
		}
		d.mu.Lock()
		defer d.mu.Unlock()
		if d.n--; d.n >= 0 || d.failed == f.lasts {
			return nil
		}
		if d.failed++; o.Kind == errorfs.OpFileWriteAt && d.failed == 1 {
			return errTear
		}
		return &fs.PathError{Op: "write", Path: o.Path, Err: f.err}
	}))
	return d
}

var errTear = errors.New("tear this write")

func (d *faultyDisk) Create(name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := d.FS.Create(name, c)
	return d.tearing(name, f, err)
}

func (d *faultyDisk) OpenReadWrite(name string, c vfs.DiskWriteCategory, o ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.OpenReadWrite(name, c, o...)
	return d.tearing(name, f, err)
}

func (d *faultyDisk) tearing(name string, f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return tearingFile{f, d, name}, nil
}

type tearingFile struct {
	vfs.File
	disk *faultyDisk
	name string
}

func (f tearingFile) WriteAt(b []byte, offset int64) (int, error) {
	n, err := f.File.WriteAt(b, offset)
	if !errors.Is(err, errTear) {
		return n, err
	}
	under := Must(f.disk.memory.OpenReadWrite(f.name, vfs.WriteCategoryUnspecified))
	defer under.Close()
	return Must(under.WriteAt(b[:len(b)/2], offset)), f.disk.fault.err
}

// A promise is a root that was returned, and what it showed.
type promise struct {
	root    chunk.Hash
	records map[string]string
}

// A voyage writes in every way that there is, and goes on after errors.
type voyage struct {
	*Peer
	promises []promise
	saved    map[string]string // ids are never written twice, so the head must show all of these
	errs     []error
}

func (v *voyage) ok(err error) bool {
	if err != nil {
		v.errs = append(v.errs, err)
	}
	return err == nil
}

func (v *voyage) write(name string, records, size int, on *history.Version, importing bool) {
	var input []string
	docs := map[string]string{}
	for i := range records {
		id, fields := fmt.Sprint(name, i), `"scientificName":"`+name+`","x":"`+strings.Repeat("x", size)+`"`
		if docs[id] = Doc(id, fields); importing {
			input = append(input, docs[id])
		} else {
			input = append(input, Put(id, fields))
		}
	}
	var w atlas.Written
	var err error
	if importing {
		var imported importer.Result
		imported, err = importer.New(v.DB).Import(ctx, Lines(input...), importer.Options{Message: name})
		w.Root = imported.Root
	} else {
		w, err = v.Commit(ctx, Lines(input...), on, name)
	}
	if !v.ok(err) {
		return
	}
	if maps.Copy(v.saved, docs); on == nil {
		docs = maps.Clone(v.saved)
	}
	v.promises = append(v.promises, promise{w.Root, docs})
}

func (v *voyage) nameHead() {
	if named, err := v.Roots.Resolve(ctx, ""); v.ok(err) {
		v.promises = append(v.promises, promise{named.Hash, maps.Clone(v.saved)})
	}
}

func (v *voyage) settle() {
	if root, err := v.Roots.Merge(ctx, v.Head()); v.ok(err) {
		v.promises = append(v.promises, promise{root.Hash, maps.Clone(v.saved)})
		v.ok(v.Keeper.Advance(ctx, root))
	}
}

func (v *voyage) sail() {
	for tries := 1; !v.ok(v.Start()); tries++ {
		if tries == 2 {
			return
		}
	}
	empty := v.Head()
	v.write("a", 1, 0, nil, false)
	v.write("b", 2, 5000, nil, false)
	v.write("c", 1, 0, &empty, false)
	v.nameHead()
	v.write("d", 3, atlas.SmallCommitBytes/2, nil, false)
	v.write("e", 1, 0, nil, false)
	v.settle()
	v.write("f", 3, atlas.SmallCommitBytes/2, nil, true)
	v.write("g", 1, 0, nil, false)
	if v.Stop(); !v.ok(v.Start()) {
		return
	}
	v.write("h", 1, 0, nil, false)
	v.settle()
	v.write("i", 1, 0, nil, false)
}

func TestEveryReturnedRootSurvivesEveryFault(t *testing.T) {
	for _, f := range faults {
		t.Run(f.name, func(t *testing.T) {
			t.Parallel()
			sea, notes := NewSea(t, 3), t.TempDir()
			step := 1
			if Sampling() {
				step = 17
			}
			for n := 0; ; n += step {
				disk := newFaultyDisk(f, n)
				v := &voyage{Peer: sea.Unstarted(disk), saved: map[string]string{}}
				v.Cfg.NoteDir = notes
				v.sail()
				v.Disk = disk.memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: f.unsaved, RNG: rand.New(rand.NewPCG(uint64(n), 0))})
				struck := disk.failed > 0
				for _, err := range v.errs {
					if f.err == syscall.ENOSPC && !errors.Is(err, chunk.ErrDiskFull) || !struck {
						t.Errorf("change %d: %v", n, err)
					}
				}
				v.Stop()
				if err := v.recovers(); err != nil {
					t.Fatalf("after a fault at change %d, and the errors %v: %v", n, v.errs, err)
				}
				if sea.Close(); !struck {
					t.Logf("%d changes", n)
					return
				}
			}
		})
	}
}

// recovers checks the promises, and that the peer can go on without reusing a dot.
func (v *voyage) recovers() error {
	if err := v.Start(); err != nil {
		return err
	}
	if lost := v.Cfg.Store.Lost(); len(lost) > 0 {
		return fmt.Errorf("nothing was lost, but the store says %q", lost)
	}
	for _, p := range v.promises {
		named, err := v.Roots.Resolve(ctx, p.root.String())
		if err != nil {
			return err
		}
		if got, err := v.Ask(named.Version, view.Query{}); err != nil || !maps.Equal(got, p.records) {
			return fmt.Errorf("root %s has %d records, not its %d: %v", p.root.Short(), len(got), len(p.records), err)
		}
	}
	v.errs = nil
	v.write("z", 1, 0, nil, false)
	if v.settle(); len(v.errs) > 0 {
		return v.errs[0]
	}
	v.CheckSound(v.Head())
	got, sizes := v.All(v.Head()), map[byte]int{}
	for id := range got {
		sizes[id[0]]++
	}
	if sizes['b']%2 != 0 || sizes['d']%3 != 0 || sizes['f']%3 != 0 {
		return fmt.Errorf("a commit is there in part: %v", sizes)
	}
	for id, want := range v.saved {
		if got[id] != want {
			return fmt.Errorf("the head has lost record %s", id)
		}
	}
	return nil
}
