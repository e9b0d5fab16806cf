package chunk

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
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

func (l location) end() uint32 { return l.offset + l.size }

// An entry is what the index knows of a chunk. The zero entry stands for no chunk.
type entry struct {
	location
	damaged bool
	putAt   int64 // when it was last put, in Unix microseconds
	base    key   // zero unless it is a delta

	fingerprint fingerprint
}

func (e entry) isDelta() bool { return e.base != key{} }

// The first byte of a key in the table.
const (
	metaPrefix    = 'm'
	checkpointKey = 'z'
)

// A layer holds changes that are not on disk yet.
type layer struct {
	chunks    rowMap
	meta      map[string][]byte // nil for a deleted key
	names     *nameOrder        // of meta
	metaBytes int
}

func newLayer() layer { return layer{meta: map[string][]byte{}, names: new(nameOrder)} }

func (l *layer) setMeta(name string, value []byte) {
	had := len(l.meta)
	if l.meta[name] = value; len(l.meta) > had {
		l.names.add(name)
	}
	l.metaBytes += len(name) + len(value)
}

// The index finds chunks and holds the current metadata. Changes gather in
// memory, and reach the disk only once the records behind them are durable.
type index struct {
	table *table // has the metadata, and names the lists
	lists lists  // have the chunks

	chunksBehind, metaBehind atomic.Int64 // see backlog

	metaMu sync.RWMutex // guards the layers' metadata; taken before mu
	mu     busyMutex    // guards their chunks
	recent layer
	frozen layer         // older than recent, and on its way to the disk
	saves  atomic.Uint64 // counts changes to the lists, each before mu lets anyone rely on it
}

// unsaved returns k's entry if it is in memory.
func (x *index) unsaved(k key) (entry, bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.inLayers(k)
}

// inLayers is unsaved for a caller that holds mu.
func (x *index) inLayers(k key) (entry, bool) {
	e, ok := x.recent.chunks.get(k)
	if !ok {
		e, ok = x.frozen.chunks.get(k)
	}
	return e, ok
}

// isRecent reports whether k has changed since the last checkpoint began.
func (x *index) isRecent(k key) bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	_, ok := x.recent.chunks.get(k)
	return ok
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

// unchanged reports whether k's entry is surely what the lists had after so many saves. The caller holds mu.
func (x *index) unchanged(k key, saves uint64) bool {
	_, changed := x.inLayers(k)
	return !changed && x.saves.Load() == saves
}

func (x *index) get(k key) (entry, error) {
	if e, ok := x.unsaved(k); ok {
		return e, nil
	}
	return x.lists.get(k)
}

// getAll fills in the entries of up to maxExpected rows, which have none.
func (x *index) getAll(rows []row) error {
	var maybe [maxExpected][2]bool
	saved := make([]*row, 0, maxExpected)
	x.mu.Lock()
	for i := range rows {
		hash := rows[i].key.hash()
		maybe[i] = [2]bool{x.recent.chunks.mayHave(hash), x.frozen.chunks.mayHave(hash)}
	}
	for i := range rows {
		ok := maybe[i] != [2]bool{}
		if ok {
			rows[i].entry, ok = x.inLayers(rows[i].key)
		}
		if !ok {
			saved = append(saved, &rows[i])
		}
	}
	x.mu.Unlock()
	return x.lists.getAll(saved)
}

func (x *index) set(k key, e entry) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.recent.chunks.set(k, e)
	x.chunksBehind.Store(int64(len(x.recent.chunks.rows) + len(x.frozen.chunks.rows)))
}

// A row is a chunk's key with its entry.
type row struct {
	key key
	entry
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
// not below least, as of one moment. It stops after about most names, and then returns the least of the rest.
func (x *index) metaUnder(prefix, least string, most int) (found map[string][]byte, rest string, err error) {
	x.metaMu.RLock()
	defer x.metaMu.RUnlock()
	found = map[string][]byte{}
	from := append([]byte{metaPrefix}, prefix...)
	err = x.table.scan(append([]byte{metaPrefix}, max(prefix, least)...), func(k, value []byte) (bool, error) {
		if !bytes.HasPrefix(k, from) {
			return false, nil
		} else if len(found) == most {
			rest = string(k[1:])
			return false, nil
		}
		found[string(k[1:])] = append([]byte{}, value...)
		return true, nil
	})
	within := func(name string) bool { return strings.HasPrefix(name, prefix) && (rest == "" || name < rest) }
	for _, l := range []*layer{&x.frozen, &x.recent} {
		for _, name := range l.names.from(max(prefix, least), within) {
			if value := l.meta[name]; value == nil {
				delete(found, name)
			} else {
				found[name] = bytes.Clone(value)
			}
		}
	}
	return found, rest, err
}

// apply makes a batch's changes visible, all at once.
func (x *index) apply(changes []change) {
	x.metaMu.Lock()
	defer x.metaMu.Unlock()
	for _, c := range changes {
		x.recent.setMeta(c.name, c.value)
	}
	x.weighMeta()
}

// backlog measures the changes in memory, in chunk entries.
func (x *index) backlog() int { return int(x.chunksBehind.Load() + x.metaBehind.Load()) }

// weighMeta updates the metadata's part of the backlog. The caller holds metaMu.
func (x *index) weighMeta() {
	const entryBytes, metaWeight = 64, 8 // a name is also kept in order, so keep them few
	x.metaBehind.Store(int64(metaWeight*(len(x.recent.meta)+len(x.frozen.meta)) + (x.recent.metaBytes+x.frozen.metaBytes)/entryBytes))
}

// changeLayers calls f with both locks held.
func (x *index) changeLayers(f func()) {
	x.metaMu.Lock()
	defer x.metaMu.Unlock()
	x.mu.Lock()
	defer x.mu.Unlock()
	f()
	x.chunksBehind.Store(int64(len(x.recent.chunks.rows) + len(x.frozen.chunks.rows)))
	x.weighMeta()
}

// freeze sets the changes so far aside for save, with those of a save that failed.
func (x *index) freeze() {
	x.changeLayers(func() {
		if x.frozen.meta == nil {
			x.frozen = x.recent
		} else {
			for _, r := range x.recent.chunks.rows {
				x.frozen.chunks.set(r.key, r.entry)
			}
			for name, value := range x.recent.meta {
				x.frozen.setMeta(name, value)
			}
		}
		x.recent = newLayer()
	})
}

// save moves the frozen changes to the disk, in one step with the checkpoint that they reach.
func (x *index) save(checkpoint []byte) error {
	err := x.lists.add(x.frozen.chunks.sorted(), func(lists []byte) error {
		return x.table.ingest(func(put func(k, value []byte)) {
			var k []byte
			for _, name := range slices.Sorted(maps.Keys(x.frozen.meta)) {
				k = append(append(k[:0], metaPrefix), name...)
				put(k, x.frozen.meta[name])
			}
			put([]byte{checkpointKey}, append(checkpoint, lists...))
		})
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
	x.forget(nil)
	if err := x.table.destroy(); err != nil {
		return errors.Join(errIndex, err)
	}
	return nil
}

// abandon makes every use of the index fail, until it is discarded. Nothing else may be using it.
func (x *index) abandon(cause error) {
	x.forget(errors.Join(errIndex, cause))
	x.table.close()
	x.table.lost = cause
}

func (x *index) forget(cause error) {
	x.changeLayers(func() { x.recent, x.frozen = newLayer(), layer{} })
	x.lists.replace(nil, cause)
	x.saves.Add(1)
}
