package chunk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"tidewater/internal/base/wire"
)

// lists is the part of the index that finds the chunks saved by checkpoints.
// Its files share the table's folder, and the table says which of them count.
type lists struct {
	table *table
	spare atomic.Int64 // see list
	cold  coldness

	mu  sync.RWMutex // shared to read the lists, exclusive to replace them
	all []*list      // oldest first; a later row for a key overrides an earlier one
	// lost is why nothing can be looked up.
	lost error
}

func (ls *lists) describe(h listHead) *list {
	disk := ls.table.disk
	return &list{listHead: h, disk: disk, path: disk.PathJoin(ls.table.dir, fmt.Sprintf(listName, h.id)), spare: &ls.spare, cold: &ls.cold}
}

// wideRows is added to the bits of a list that is not narrow.
const wideRows = 0x80

func encodeLists(all []*list) []byte {
	b := binary.AppendUvarint(nil, uint64(len(all)))
	for _, l := range all {
		b = append(binary.AppendUvarint(binary.AppendUvarint(b, uint64(l.id)), uint64(l.rows)), byte(l.bits))
		if !l.narrow {
			b[len(b)-1] |= wideRows
		}
	}
	return b
}

// load takes the lists that encodeLists named. Their files are opened when they are needed.
func (ls *lists) load(r *wire.Reader) error {
	var all []*list
	for n := r.Uvarint(); n > 0 && r.Err() == nil; n-- {
		id, rows, bits := r.Uvarint(), r.Uvarint(), r.Byte()
		head := listHead{uint32(id), int(rows), int(bits &^ wideRows), bits&wideRows == 0}
		if rows > math.MaxInt32 || head.bits > 30 {
			r.Fail()
		}
		all = append(all, ls.describe(head))
	}
	if err := r.Close(); err != nil {
		return err
	}
	ls.replace(all, nil)
	return nil
}

// replace closes the lists that are not among the new ones.
func (ls *lists) replace(all []*list, lost error) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	for _, l := range ls.all {
		if !slices.Contains(all, l) {
			l.close()
		}
	}
	ls.all, ls.lost = all, lost
}

func (ls *lists) get(k key) (entry, error) {
	ls.mu.RLock()
	defer ls.mu.RUnlock()
	probes := make([]probe, 0, 12)
	for _, l := range ls.all {
		o, err := l.open()
		if err != nil {
			return entry{}, err
		}
		probes = append(probes, l.probe(o, k))
	}
	locate(probes)
	var r row
	for i, l := range slices.Backward(ls.all) {
		if found, err := l.find(&probes[i], k, &r); found || err != nil {
			return r.entry, err
		}
	}
	return entry{}, ls.lost
}

// getAll is get for up to maxExpected rows. It overwrites the slice.
func (ls *lists) getAll(rows []*row) (err error) {
	ls.mu.RLock()
	defer ls.mu.RUnlock()
	for i := len(ls.all) - 1; i >= 0 && len(rows) > 0; i-- {
		if rows, err = ls.all[i].getAll(rows); err != nil {
			return err
		}
	}
	return ls.lost
}

// page returns the next rows after those in last, or the first if last is empty.
func (ls *lists) page(last []row) ([]row, error) {
	const most = 1024
	ls.mu.RLock()
	defer ls.mu.RUnlock()
	var after key
	if len(last) > 0 {
		after = last[len(last)-1].key
	}
	cursors := make([]cursor, len(ls.all))
	for i, l := range ls.all {
		cursors[i] = l.from(after, most/8)
	}
	rows := make([]row, 0, most)
	err := mergeRows(cursors, func(r *row) (bool, error) {
		if r.pack != 0 && (len(last) == 0 || r.key.compare(after) > 0) {
			rows = append(rows, *r)
		}
		return len(rows) < most, nil
	})
	return rows, errors.Join(ls.lost, err)
}

// add makes a list of rows, which are in key order, and has commit record all
// the lists in the table. Only one add may run at a time.
func (ls *lists) add(rows []row, commit func(encoded []byte) error) (err error) {
	if len(rows) == 0 {
		return commit(encodeLists(ls.all))
	}
	keep := ls.unmerged(rows)
	l, err := ls.write(keep, rows)
	if errors.Is(err, ErrDiskFull) && keep < len(ls.all) {
		keep = len(ls.all) // the reserve may be smaller than a merge
		l, err = ls.write(keep, rows)
	}
	if err != nil {
		return err
	}
	all := append(slices.Clone(ls.all[:keep]), l)
	if err := commit(encodeLists(all)); err != nil {
		// If the table has the change after all, the next Open rebuilds the index.
		_ = l.disk.Remove(l.path)
		return err
	}
	ls.replace(all, nil)
	ls.tidy()
	return nil
}

// unmerged returns how many lists stay as they are when rows are added. A list
// is merged with all after it once they are twice its size, so there are about
// log₂ n lists, and a row is written about log₃ n times.
func (ls *lists) unmerged(rows []row) int {
	keep, later := len(ls.all), len(rows)
	for i, l := range slices.Backward(ls.all) {
		if later >= 2*l.rows {
			keep = i
		}
		later += l.rows
	}
	return keep
}

// write makes one durable list of rows and all but the first keep lists.
func (ls *lists) write(keep int, rows []row) (*list, error) {
	if _, err := ls.table.makeWritable(); err != nil { // that makes the folder
		return nil, err
	}
	var cursors []cursor
	head, most := listHead{id: rand.Uint32()}, len(rows)
	for slices.ContainsFunc(ls.all, func(l *list) bool { return l.id == head.id }) {
		head.id++
	}
	for _, l := range ls.all[keep:] {
		cursors, most = append(cursors, l.from(key{}, 1024)), most+l.rows
	}
	head.bits = bucketBits(most)
	l := ls.describe(head)
	written, err := l.write(func(add func(*row) error) error {
		return mergeRows(append(cursors, cursor{rows: rows}), func(r *row) (bool, error) {
			if r.pack == 0 && keep == 0 {
				return true, nil // nothing older is left for it to override
			}
			return true, add(r)
		})
	})
	if ls.table.written.Add(written); err == nil {
		err = writeError(ls.table.dir, syncDir(l.disk, ls.table.dir))
	}
	if err != nil {
		_ = l.disk.Remove(l.path) // or else tidy will
	}
	return l, err
}

// tidy removes the files of lists that were merged, or that a crash left unrecorded.
func (ls *lists) tidy() {
	disk, dir := ls.table.disk, ls.table.dir
	names, _ := disk.List(dir) // what stays now goes next time
	for _, name := range names {
		path := disk.PathJoin(dir, name)
		if strings.HasSuffix(name, ".list") && !slices.ContainsFunc(ls.all, func(l *list) bool { return l.path == path }) {
			_ = disk.Remove(path)
		}
	}
}
