package transfer

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/station/custody/check"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
)

// halfBatch returns a shortcut, two of which fill a batch.
func halfBatch(i int) chunk.Frame {
	return chunk.Shortcut(chunk.Hash{byte(i)}, chunk.Hash{1, byte(i)}, bytes.Repeat([]byte{byte(i)}, shortcutBatch/2-shortcutHead))
}

func (s *shortcuts) has(i int) bool {
	f := s.find(chunk.Hash{byte(i)})
	return f != nil && reflect.DeepEqual(*f, halfBatch(i))
}

func TestShortcuts_AreBoundedAndExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const dropped, n = 4, 2*maxShortcutBatches + 4
		dir := t.TempDir()
		s := shortcuts{space: extsort.NewSpace(dir, 0)}
		for i := range n {
			s.add(halfBatch(i))
		}
		for i := range n {
			if kept := s.has(i); kept != (i >= dropped) {
				t.Errorf("shortcut %d of %d: kept is %v", i, n, kept)
			}
		}
		time.Sleep(2 * check.ListLife)
		if files, _ := os.ReadDir(dir); s.has(n-1) || len(files) > 0 {
			t.Errorf("an idle station keeps its shortcuts, or their %d files", len(files))
		}
	})
}

func TestShortcuts_AreLeftOutIfTheDiskFails(t *testing.T) {
	t.Run("to_read", func(t *testing.T) {
		s := shortcuts{space: extsort.NewSpace(t.TempDir(), 0)}
		defer s.clear()
		for i := range 3 {
			s.add(halfBatch(i))
		}
		if _, err := s.batches[0].file.WriteAt([]byte{9}, 1000); err != nil {
			t.Fatal(err)
		}
		if s.find(chunk.Hash{0}) != nil || !s.has(1) {
			t.Error("the damaged one is used, or its neighbour is not")
		}
	})
	t.Run("to_write", func(t *testing.T) {
		s := shortcuts{space: extsort.NewSpace(filepath.Join(os.DevNull, "scratch"), 0)}
		defer s.clear()
		for i := range 3 {
			s.add(halfBatch(i))
		}
		if s.find(chunk.Hash{0}) != nil || !s.has(2) {
			t.Error("one that was not written is used, or the newest is not")
		}
	})
}
