package tidewater

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// A leaf that the head shares with the checkpoint is lost. A replay from there would wait for it for over 20 s, in each pass.
func TestNoReplayStartsFromACheckpointThatHasLostTheSameLeaf(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 14)
	f.load(600)
	only := f.stations[0]
	leavesOf := func(root history.Root) (leaves []chunk.Hash) {
		check(t, prolly.Walk(patient, only.store, history.Tree(root.Top), prolly.Spans{prolly.RangeSpan(byte(index.Documents))}, nil, func(s prolly.Subtree, _ *prolly.Node) error {
			if s.Kind == prolly.Leaf {
				leaves = append(leaves, s.Hash)
			}
			return nil
		}))
		return leaves
	}
	checkpoint := only.workingStation().Head()
	only.commit(puts(600, 602)...)
	head, want := only.sync().Root, only.all("")
	shared := slices.DeleteFunc(leavesOf(only.workingStation().Head()), func(h chunk.Hash) bool { return !slices.Contains(leavesOf(checkpoint), h) })
	doomed := map[chunk.Hash]bool{}
	for _, h := range shared {
		doomed[h] = true
	}
	log := must(os.Create(filepath.Join(t.TempDir(), "log")))
	defer log.Close()
	only.gate = nil
	only.restart()
	var b chunk.Batch
	b.Set("station/checkpoint", history.Marshal([]chunk.Hash{checkpoint.Hash}))
	check(t, only.store.ScanMeta("station/whole/", func(key string, _ []byte) error { b.Delete(key); return nil })) // as if it had been audited
	check(t, errors.Join(only.store.Apply(&b), only.store.Sync()))
	only.reopen(Options{Log: slog.New(slog.NewTextHandler(log, nil))}, func() { only.corrupt(doomed) })

	if result := must(only.Repair(patient)); result.Damaged == 0 {
		t.Fatal("nothing was damaged")
	}
	only.shows(head, want)
	// At rest every replay fails, and says so. The one that is due starts from the first commit.
	if asked := strings.Count(string(must(os.ReadFile(log.Name()))), "replaying its commits failed"); asked != 1 {
		t.Errorf("%d replays were asked for", asked)
	}
}
