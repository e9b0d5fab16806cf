package chunk

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const packName = "%08d-%08x.pack" // id and salt

// A pack is one append-only file of records.
type pack struct {
	id, salt uint32
	path     string
	disk     vfs.FS
	size     atomic.Int64 // bytes handed to the file system
	reach    atomic.Int64 // the longest that this store has found or made the file

	cutOff atomic.Pointer[span]   // what the file has lost of its end, even if it has grown again
	unread atomic.Pointer[[]span] // see hidden

	cache fileCache

	opening sync.Mutex
	reader  atomic.Pointer[vfs.File] // opened by the first read, and always for the newest pack
}

// ReadAt implements io.ReaderAt.
func (p *pack) ReadAt(b []byte, offset int64) (int, error) {
	if p.reader.Load() == nil {
		if err := p.open(); err != nil {
			return 0, err
		}
	}
	f := p.reader.Load()
	n, err := (*f).ReadAt(b, offset)
	if err != nil && p.reader.Load() != f { // the pack was written back meanwhile
		return p.ReadAt(b, offset)
	}
	return n, err
}

func (p *pack) open() error {
	p.opening.Lock()
	defer p.opening.Unlock()
	if p.reader.Load() != nil {
		return nil
	}
	f, err := p.disk.Open(p.path)
	if err == nil {
		p.reader.Store(&f)
	}
	return err
}

// close must not run beside a read.
func (p *pack) close() {
	p.cache.close()
	if f := p.reader.Swap(nil); f != nil {
		_ = (*f).Close() // only read from
	}
}

func (p *pack) scan(from, to int64) *scanner { return newScanner(p, p.salt, from, to) }

// A packSet is the set of a store's packs. Readers never wait for it.
type packSet struct {
	disk vfs.FS
	dir  string

	mu     sync.Mutex                       // held to replace the map
	packs  atomic.Pointer[map[uint32]*pack] // never modified
	newest atomic.Uint32                    // the highest id
}

func openPackSet(disk vfs.FS, dir string) (*packSet, error) {
	names, err := disk.List(dir)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	sh, packs := &packSet{disk: disk, dir: dir}, map[uint32]*pack{}
	for _, name := range names {
		id, salt, ok := parsePackName(name)
		if !ok {
			continue // see Strays
		}
		p := sh.describe(id, salt)
		info, err := disk.Stat(p.path)
		if err != nil {
			return nil, err
		}
		p.size.Store(info.Size())
		p.reach.Store(info.Size())
		if _, noted := slices.BinarySearch(names, name+hiddenSuffix); noted {
			p.loadHidden()
		}
		packs[id] = p
		sh.newest.Store(max(id, sh.newest.Load()))
	}
	sh.packs.Store(&packs)
	return sh, nil
}

func parsePackName(name string) (id, salt uint32, ok bool) {
	_, err := fmt.Sscanf(name, packName, &id, &salt)
	return id, salt, err == nil && name == fmt.Sprintf(packName, id, salt)
}

func (sh *packSet) describe(id, salt uint32) *pack {
	path := sh.disk.PathJoin(sh.dir, fmt.Sprintf(packName, id, salt))
	return &pack{id: id, salt: salt, disk: sh.disk, path: path, cache: fileCache{path: realPath(sh.disk, path), limit: 2 * MaxSize}}
}

// get returns nil if there is no such pack.
func (sh *packSet) get(id uint32) *pack { return (*sh.packs.Load())[id] }

// has reports whether a record's place is in one of the packs.
func (sh *packSet) has(at location) bool {
	p := sh.get(at.pack)
	if p == nil {
		return false
	}
	cut := p.cutOff.Load()
	return cut == nil || int64(at.end()) <= cut.from || int64(at.offset) >= cut.to
}

// all returns the packs, oldest first.
func (sh *packSet) all() []*pack {
	return slices.SortedFunc(maps.Values(*sh.packs.Load()), func(a, b *pack) int { return cmp.Compare(a.id, b.id) })
}

// set adds a pack or, if p is nil, forgets one.
func (sh *packSet) set(id uint32, p *pack) {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	packs := maps.Clone(*sh.packs.Load())
	if packs[id] = p; p == nil {
		delete(packs, id)
	}
	sh.newest.Store(max(id, sh.newest.Load()))
	sh.packs.Store(&packs)
}
