package blame

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/atomicfile"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
)

// The index outlives its process as some layers, and a list of them that says what they cover. It is about signed commits
// and not about this store, so it stays true whatever is restored. If any of it can't be read, all is made again.

const (
	idFilePrefix = "ids-"
	idListFile   = idFilePrefix + "list"
)

// idFiles is the saved part of an index.
type idFiles struct {
	dir string
	idList
}

// An idList is saved after the hash of its encoding.
type idList struct {
	Seed    uint64       // of the ids' hashes
	Covered []chunk.Hash // for each shard, a root of which the layers have all its commits, or zero
	Layers  []idLayer    // oldest first
}

func (f *idFiles) path(l idLayer) string {
	return filepath.Join(f.dir, fmt.Sprintf("%s%016x", idFilePrefix, l.Number))
}

// load reads the list, or begins a new one.
func (f *idFiles) load() {
	b, _ := os.ReadFile(filepath.Join(f.dir, idListFile))
	sum, encoded := b[:min(len(b), len(chunk.Hash{}))], b[min(len(b), len(chunk.Hash{})):]
	if want := chunk.Sum(encoded); !bytes.Equal(sum, want[:]) || history.Unmarshal(encoded, &f.idList) != nil || len(f.Covered) != Shards {
		f.clear()
	}
	f.tidy()
}

// clear forgets all rows.
func (f *idFiles) clear() {
	f.idList = idList{Seed: rand.Uint64(), Covered: make([]chunk.Hash, Shards)}
	_ = os.Remove(filepath.Join(f.dir, idListFile)) // a list that stays has lost its layers, which a lookup notices
	f.tidy()
}

// tidy removes the files that are not listed.
func (f *idFiles) tidy() {
	entries, _ := os.ReadDir(f.dir)
	for _, e := range entries {
		path := filepath.Join(f.dir, e.Name())
		listed := slices.ContainsFunc(f.Layers, func(l idLayer) bool { return f.path(l) == path })
		if strings.HasPrefix(e.Name(), idFilePrefix) && e.Name() != idListFile && !listed {
			_ = os.Remove(path) // or the next time does
		}
	}
}

// each passes visit the rows of some layers that begin with prefix.
func (f *idFiles) each(layers []idLayer, prefix []byte, visit func(idRow) error) error {
	for _, l := range layers {
		if err := l.each(f.path(l), prefix, visit); err != nil {
			return err
		}
	}
	return nil
}

// worthMerging counts the newest layers that are to be written again with so many new rows.
// Each that stays is then over twice as large as the next, so they are few.
func (f *idFiles) worthMerging(rows int64) (n int) {
	for _, l := range slices.Backward(f.Layers) {
		if l.Rows > 2*rows {
			break
		}
		n, rows = n+1, rows+l.Rows
	}
	return n
}

// save adds a set's rows as a layer, in the place of the last few. If it fails, all stays as it was.
func (f *idFiles) save(ctx context.Context, set *extsort.Set, replaced int, covered []chunk.Hash, moved func()) error {
	defer f.tidy()
	next := idList{f.Seed, slices.Clone(covered), slices.Clone(f.Layers[:len(f.Layers)-replaced])}
	if err := os.MkdirAll(f.dir, 0o700); err != nil {
		return err
	}
	if set.Rows() > 0 {
		layer, rows := idLayer{Number: rand.Uint64()}, set.Read(nil, nil)
		defer rows.Close()
		err := layer.write(f.path(layer), func(yield func(idRow) bool) {
			for n := 1; ctx.Err() == nil && rows.Next() && yield(idRow(rows.Key())); n++ {
				if n%stintEdits == 0 {
					moved()
				}
			}
		})
		if err = cmp.Or(err, rows.Err(), context.Cause(ctx)); err != nil {
			return err
		}
		next.Layers = append(next.Layers, layer)
	}
	if err := f.writeList(next); err != nil {
		return err
	}
	f.idList = next
	return nil
}

func (f *idFiles) writeList(list idList) error {
	path, encoded := filepath.Join(f.dir, idListFile), history.Marshal(list)
	draft, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	sum := chunk.Sum(encoded)
	_, err = draft.Write(append(sum[:], encoded...))
	return atomicfile.Finish(vfs.Default, draft, draft.Name(), path, err)
}
