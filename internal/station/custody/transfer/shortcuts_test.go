package transfer

import (
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/station/custody/check"
	"tidewater/internal/store/chunk"
)

func TestShortcuts_AreBoundedAndExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, n = 1<<20 - shortcutOverhead, 2 * maxShortcutBytes >> 20
		var s shortcuts
		for i := range byte(n) {
			s.add(chunk.Frame{Hash: chunk.Hash{i}, Body: make([]byte, size)})
		}
		for i := range byte(n) {
			if kept := s.find(chunk.Hash{i}) != nil; kept != (i >= n/2) {
				t.Errorf("shortcut %d of %d: kept is %v", i, n, kept)
			}
		}
		if time.Sleep(2 * check.ListLife); s.find(chunk.Hash{n - 1}) != nil {
			t.Error("an idle station keeps its shortcuts")
		}
	})
}
