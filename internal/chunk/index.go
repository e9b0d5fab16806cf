package chunk

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"tidewater/internal/wire"
)

// A key is as much of a hash as the index keeps. Reads check the whole hash.
type key [16]byte

func keyOf(h Hash) key { return key(h[:len(key{})]) }

func (k key) compare(o key) int {
	if c := cmp.Compare(binary.BigEndian.Uint64(k[:]), binary.BigEndian.Uint64(o[:])); c != 0 {
		return c
	}
	return bytes.Compare(k[8:], o[8:])
}

// A location says where a record is. Packs are numbered from 1.
type location struct{ pack, offset, size uint32 }

// An entry is what the index knows of a chunk. The zero entry stands for no chunk.
type entry struct {
	location
	damaged bool
	putAt   int64 // when it was last put, in Unix microseconds
	base    key   // zero unless it is a delta
}

func (e entry) isDelta() bool { return e.base != key{} }

func (e entry) append(dst []byte) []byte {
	size := uint64(e.size) << 1
	if e.damaged {
		size |= 1
	}
	for _, v := range [...]uint64{uint64(e.pack), uint64(e.offset), size, uint64(e.putAt)} {
		dst = binary.AppendUvarint(dst, v)
	}
	if e.isDelta() {
		dst = append(dst, e.base[:]...)
	}
	return dst
}

func decodeEntry(b []byte) (entry, error) {
	r := wire.NewReader(b)
	pack, offset, size := r.Uvarint(), r.Uvarint(), r.Uvarint()
	e := entry{location: location{uint32(pack), uint32(offset), uint32(size >> 1)}, damaged: size&1 == 1, putAt: int64(r.Uvarint())}
	if r.Len() > 0 {
		r.Fill(e.base[:])
	}
	if r.Close() != nil || size>>1 > headerSize+maxPayload {
		return entry{}, fmt.Errorf("%w: an entry is malformed", errIndex)
	}
	return e, nil
}

// The first byte of a key in the table.
const (
	chunkPrefix   = 'c'
	metaPrefix    = 'm'
	checkpointKey = 'z'
)

func isChunkKey(k []byte) bool { return len(k) == 1+len(key{}) && k[0] == chunkPrefix }

// A layer holds changes that the table does not have yet.
type layer struct {
	chunks    map[key]entry
	meta      map[string][]byte // nil for a deleted key
	metaBytes int
}

func newLayer() layer { return layer{chunks: map[key]entry{}, meta: map[string][]byte{}} }

// The index finds chunks and holds the current metadata. Changes gather in
// memory, and reach the table only once the records behind them are durable.
type index struct {
	table  *table
	filter atomic.Pointer[filter] // nil, or has every key in the table
	cache  *cache                 // changed only under mu, so that it never has an outdated entry
	asked  atomic.Int64           // chunks looked up in the table

	chunksBehind, metaBehind atomic.Int64 // see backlog

	metaMu sync.RWMutex // guards the layers' metadata; taken before mu
	mu     busyMutex    // guards their chunks
	recent layer
	frozen layer         // older than recent, and on its way to the table
	saves  atomic.Uint64 // counts changes to the table, each before mu lets anyone rely on it
}

// unsaved returns k's entry if it is in memory.
func (x *index) unsaved(k key) (entry, bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.inLayers(k)
}

// inLayers is unsaved for a caller that holds mu.
func (x *index) inLayers(k key) (entry, bool) {
	e, ok := x.recent.chunks[k]
	if !ok {
		e, ok = x.frozen.chunks[k]
	}
	return e, ok
}

// isRecent reports whether k has changed since the last checkpoint began.
func (x *index) isRecent(k key) bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	_, ok := x.recent.chunks[k]
	return ok
}

// locate is get for callers that have no use for putAt.
func (x *index) locate(k key) (entry, error) {
	if e, ok := x.cache.get(k); ok {
		return e, nil
	}
	saves := x.saves.Load()
	e, err := x.get(k)
	if err == nil && e.pack != 0 {
		x.remember(k, e, saves)
	}
	return e, err
}

// remember caches an entry that was read after so many saves, unless it may have changed since.
func (x *index) remember(k key, e entry, saves uint64) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.unchanged(k, saves) {
		x.cache.set(k, e)
	}
}

// refresh returns the current entry of a row that was read after so many saves.
func (x *index) refresh(r row, saves uint64) (entry, error) {
	x.mu.Lock()
	unchanged := x.unchanged(r.key, saves)
	x.mu.Unlock()
	if unchanged {
		return r.entry, nil
	}
	return x.get(r.key)
}

// unchanged reports whether k's entry is surely what the table had after so many saves. The caller holds mu.
func (x *index) unchanged(k key, saves uint64) bool {
	_, changed := x.inLayers(k)
	return !changed && x.saves.Load() == saves
}

func (x *index) get(k key) (e entry, err error) {
	if e, ok := x.unsaved(k); ok {
		return e, nil
	}
	if f := x.filter.Load(); f != nil && !f.mayHave(k) {
		return entry{}, nil
	}
	x.asked.Add(1)
	err = x.table.get(append([]byte{chunkPrefix}, k[:]...), func(value []byte) (err error) {
		e, err = decodeEntry(value)
		return err
	})
	return e, err
}

func (x *index) set(k key, e entry) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.recent.chunks[k] = e
	x.chunksBehind.Store(int64(len(x.recent.chunks) + len(x.frozen.chunks)))
	x.cache.set(k, e)
}

// A row is a chunk's key with its entry.
type row struct {
	key key
	entry
}

// page returns the table's next rows after those in last, or its first if last
// is empty. It does not see changes still in memory.
func (x *index) page(last []row) ([]row, error) {
	const pageRows = 1024
	from := []byte{chunkPrefix}
	if len(last) > 0 {
		from = append(append(from, last[len(last)-1].key[:]...), 0)
	}
	rows := make([]row, 0, pageRows)
	err := x.table.scan(from, func(k, value []byte) (bool, error) {
		if !isChunkKey(k) {
			return false, nil
		}
		e, err := decodeEntry(value)
		rows = append(rows, row{key(k[1:]), e})
		return len(rows) < pageRows, err
	})
	return rows, err
}

// meta returns nil if name is not set.
func (x *index) meta(name string) (value []byte, err error) {
	x.metaMu.RLock()
	value, ok := x.recent.meta[name]
	if !ok {
		value, ok = x.frozen.meta[name]
	}
	x.metaMu.RUnlock()
	if ok {
		return bytes.Clone(value), nil
	}
	err = x.table.get(append([]byte{metaPrefix}, name...), func(v []byte) error {
		value = append([]byte{}, v...)
		return nil
	})
	return value, err
}

// metaUnder returns the metadata whose names start with prefix and are
// not below least, as of one moment.
func (x *index) metaUnder(prefix, least string) (map[string][]byte, error) {
	x.metaMu.RLock()
	defer x.metaMu.RUnlock()
	found := map[string][]byte{}
	from := append([]byte{metaPrefix}, prefix...)
	err := x.table.scan(append([]byte{metaPrefix}, max(prefix, least)...), func(k, value []byte) (bool, error) {
		if !bytes.HasPrefix(k, from) {
			return false, nil
		}
		found[string(k[1:])] = append([]byte{}, value...)
		return true, nil
	})
	for _, l := range []layer{x.frozen, x.recent} {
		for name, value := range l.meta {
			if value == nil {
				delete(found, name)
			} else if strings.HasPrefix(name, prefix) && name >= least {
				found[name] = bytes.Clone(value)
			}
		}
	}
	return found, err
}

// apply makes a batch's changes visible, all at once.
func (x *index) apply(changes []change) {
	x.metaMu.Lock()
	defer x.metaMu.Unlock()
	for _, c := range changes {
		x.recent.meta[c.name] = c.value
		x.recent.metaBytes += len(c.name) + len(c.value)
	}
	x.weighMeta()
}

// backlog measures the changes in memory, in chunk entries.
func (x *index) backlog() int { return int(x.chunksBehind.Load() + x.metaBehind.Load()) }

// weighMeta updates the metadata's part of the backlog. The caller holds metaMu.
func (x *index) weighMeta() {
	const entryBytes, metaWeight = 64, 8 // ScanMeta visits every name in memory, so keep them few
	x.metaBehind.Store(int64(metaWeight*(len(x.recent.meta)+len(x.frozen.meta)) + (x.recent.metaBytes+x.frozen.metaBytes)/entryBytes))
}

// changeLayers calls f with both locks held.
func (x *index) changeLayers(f func()) {
	x.metaMu.Lock()
	defer x.metaMu.Unlock()
	x.mu.Lock()
	defer x.mu.Unlock()
	f()
	x.chunksBehind.Store(int64(len(x.recent.chunks) + len(x.frozen.chunks)))
	x.weighMeta()
}

// freeze sets the changes so far aside for save, with those of a save that failed.
func (x *index) freeze() {
	x.changeLayers(func() {
		if x.frozen.chunks == nil {
			x.frozen = x.recent
		} else {
			maps.Copy(x.frozen.chunks, x.recent.chunks)
			maps.Copy(x.frozen.meta, x.recent.meta)
			x.frozen.metaBytes += x.recent.metaBytes
		}
		x.recent = newLayer()
	})
}

// save moves the frozen changes to the table, in one step with the checkpoint that they reach.
func (x *index) save(checkpoint []byte) error {
	rows := make([]row, 0, len(x.frozen.chunks))
	f := x.filter.Load()
	for k, e := range x.frozen.chunks {
		if f != nil && !f.mayHave(k) {
			f.add(k)
		}
		rows = append(rows, row{k, e})
	}
	slices.SortFunc(rows, func(a, b row) int { return a.key.compare(b.key) })
	err := x.table.ingest(func(put func(k, value []byte)) {
		var k, value []byte
		for _, r := range rows {
			k = append(append(k[:0], chunkPrefix), r.key[:]...)
			if r.pack == 0 {
				put(k, nil)
			} else {
				value = r.append(value[:0])
				put(k, value)
			}
		}
		for _, name := range slices.Sorted(maps.Keys(x.frozen.meta)) {
			put(append(append(k[:0], metaPrefix), name...), x.frozen.meta[name])
		}
		put([]byte{checkpointKey}, checkpoint)
	})
	if err == nil {
		x.changeLayers(func() {
			x.frozen = layer{}
			x.saves.Add(1)
		})
	}
	return err
}

// discard empties the index. Nothing else may be using it.
func (x *index) discard() error {
	x.forget()
	if err := x.table.destroy(); err != nil {
		return errors.Join(errIndex, err)
	}
	return nil
}

// abandon makes every use of the index fail, until it is discarded. Nothing else may be using it.
func (x *index) abandon(cause error) {
	x.forget()
	x.table.close()
	x.table.lost = cause
}

func (x *index) forget() {
	x.changeLayers(func() { x.recent, x.frozen, x.cache = newLayer(), layer{}, newCache(x.cache.capacity()) })
	x.filter.Store(nil)
	x.saves.Add(1)
}
