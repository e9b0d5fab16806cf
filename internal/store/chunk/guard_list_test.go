package chunk

import (
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A lateShortage runs out of open files once an opening of Pebble has saved its options, and may have started compactions.
type lateShortage struct {
	vfs.FS
	armed, short atomic.Bool
}

func (d *lateShortage) Rename(from, to string) error {
	d.short.Store(strings.Contains(to, "OPTIONS") && d.armed.Swap(false))
	return d.FS.Rename(from, to)
}

func (d *lateShortage) List(dir string) ([]string, error) {
	if d.short.Swap(false) {
		return nil, syscall.EMFILE
	}
	return d.FS.List(dir)
}

func TestTable_AnOpeningThatMayBeCompactingIsClosedInOrder(t *testing.T) {
	disk := &lateShortage{FS: vfs.NewMem()}
	index := &table{disk: disk, dir: "index", cacheSize: 1 << 20, log: slog.New(slog.DiscardHandler)}
	defer index.close()
	put := func(key string) {
		if err := index.ingest(func(put func(k, value []byte)) { put([]byte(key), []byte{1}) }); err != nil {
			t.Fatal(err)
		}
	}
	put("a")
	disk.armed.Store(true)
	index.mu.Lock()
	err := index.reopen(false)
	fault := index.guard.failure()
	index.mu.Unlock()
	if err != nil || !errors.Is(fault, syscall.EMFILE) {
		t.Fatalf("Pebble gave up with %v, and the guard noted %v", err, fault)
	}
	index.resting.Wait()
	put("b")
	keys := ""
	if err := index.scan(nil, func(k, _ []byte) (bool, error) { keys += string(k); return true, nil }); err != nil || keys != "ab" {
		t.Errorf("the table has %q, %v", keys, err)
	}
}
