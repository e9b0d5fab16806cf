package directory

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/chunk"
	"tidewater/internal/exchange"
	"tidewater/internal/member"
)

// A diskInReserve has only its reserve left.
type diskInReserve struct{ vfs.FS }

func (diskInReserve) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 64 << 30, AvailBytes: 100 << 20}, nil
}

func TestIdleRootsTakeNoneOfAStationsReserve(t *testing.T) {
	self := must(member.Create(t.TempDir(), 4))
	store := must(chunk.Open("/store", chunk.Options{FS: diskInReserve{vfs.NewMem()}, Small: true, Log: slog.New(slog.DiscardHandler)}))
	defer store.Close()
	d := New(&exchange.Exchange{Self: self, Store: store, Book: must(member.OpenBook(t.TempDir(), self.Atlas()))})
	if _, err := d.keepIdle(patient, self.Member(), idleQuestion{Tell: []chunk.Hash{first}}); !errors.Is(err, chunk.ErrDiskFull) {
		t.Errorf("noting a root gives %v", err)
	}
	if idle, err := d.keepIdle(patient, self.Member(), idleQuestion{Ask: first}); err != nil || idle != (Idle{}) {
		t.Errorf("asking gives %+v, %v", idle, err)
	}
}
