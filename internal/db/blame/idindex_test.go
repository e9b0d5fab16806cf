package blame_test

import (
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/blame"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
	"tidewater/test/knownbug"
)

// lookedUp returns how many edits of a record the head has by the index alone, or -1 if that fails.
func lookedUp(p *Peer, id string) int {
	changes, whole, err := blame.SearchWithin(ctx, p.DB, p.Head(), id, 0)
	if Check(p.Sea.T, err); !whole {
		return -1
	}
	return len(changes)
}

func TestIDIndex(t *testing.T) {
	t.Run("has_every_stripe_and_pending_commits", func(t *testing.T) {
		p := NewSea(t, 6).Add()
		p.IndexIDs(t.TempDir())
		for n := 1; n <= 700; n++ {
			if p.CommitLines(Put("a", fmt.Sprint(`"n":`, n)), Put(fmt.Sprint(n), "")); n%200 == 0 {
				p.Settle()
			}
			if n%100 == 0 && lookedUp(p, "a") != n {
				t.Errorf("it has %d of %d edits", lookedUp(p, "a"), n)
			}
		}
		for id, want := range map[string]int{"1": 1, "255": 1, "256": 1, "600": 1, "601": 1, "701": 0} {
			if got := lookedUp(p, id); got != want {
				t.Errorf("record %s has %d edits", id, got)
			}
		}
	})
	t.Run("reads_only_what_is_new", func(t *testing.T) {
		p := NewSea(t, 6).Add()
		p.IndexIDs(t.TempDir())
		var reads []int64
		for _, writers := range []int{50, 400} {
			base := history.Settled(p.Settle().Hash)
			for n := range writers {
				Must(p.Commit(ctx, Lines(Put(fmt.Sprint(writers, "/", n), "")), &base, ""))
				if n%25 == 24 {
					p.Settle()
				}
			}
			lookedUp(p, "50/1")
			p.CommitLines(Put("new", ""))
			p.Settle()
			before := p.Cfg.Store.Stats().ChunksRead
			if got := lookedUp(p, "50/7"); got != 1 {
				t.Errorf("the record has %d edits", got)
			}
			read := p.Cfg.Store.Stats().ChunksRead - before
			lookedUp(p, "50/7")
			idle := p.Cfg.Store.Stats().ChunksRead - before - read
			// The writers are random, so their log may have a level more or less than the usual two.
			const readsPerLevel = 6
			top := Must(prolly.Decode(Must(chunk.GetOne(ctx, p.Cfg.Store, p.Settle().Log))))
			reads = append(reads, read-readsPerLevel*(int64(top.Level())-1))
			if most := readsPerLevel * (int64(top.Level()) + 2); read-idle > most {
				t.Errorf("one new commit costs a lookup %d more reads, and not at most %d", read-idle, most)
			}
		}
		if reads[1] > 2*reads[0] {
			t.Errorf("a lookup reads %d chunks, and %d with nine times the writers", reads[0], reads[1])
		}
	})
	t.Run("gives_no_answer_without_every_commit", func(t *testing.T) {
		sea := NewSea(t, 6)
		p, other := sea.Add(), sea.Add()
		p.IndexIDs(t.TempDir())
		other.CommitLines(Put("a", `"n":1`))
		Check(t, p.Keeper.Advance(ctx, other.Settle()))
		p.CommitLines(Put("a", `"n":2`))
		p.Settle()
		other.Offline.Store(true)
		alone := lookedUp(p, "a")
		if other.Offline.Store(false); alone != -1 || lookedUp(p, "a") != 2 {
			t.Errorf("lookups give %d, and then %d", alone, lookedUp(p, "a"))
		}
	})
	t.Run("is_made_again_after_damage", func(t *testing.T) {
		p, scratch := NewSea(t, 12).Add(), t.TempDir()
		p.IndexIDs(scratch)
		puts := make([]string, 150_000)
		for n := range puts {
			puts[n] = Put(fmt.Sprint(n), "")
		}
		p.CommitLines(puts...)
		p.Settle()
		lookedUp(p, "7")
		for _, file := range Must(os.ReadDir(scratch)) {
			Check(t, os.WriteFile(filepath.Join(scratch, file.Name()), make([]byte, Must(file.Info()).Size()), 0o600))
		}
		if first, second := lookedUp(p, "7"), lookedUp(p, "7"); first != -1 || second != 1 {
			t.Errorf("two lookups give %d and %d", first, second)
		}
	})
	t.Run("takes_no_room_on_a_full_disk", func(t *testing.T) {
		disk := &FillingDisk{FS: vfs.NewMem()}
		p := NewSea(t, 6).Unstarted(disk)
		p.IndexIDs(t.TempDir())
		p.CommitLines(Put("a", ""))
		p.Settle()
		lookedUp(p, "a")
		p.CommitLines(Put("a", ""))
		p.Settle()
		disk.Full.Store(true)
		full := lookedUp(p, "a")
		if disk.Full.Store(false); full != -1 || lookedUp(p, "a") != 2 {
			t.Errorf("lookups give %d, and then %d", full, lookedUp(p, "a"))
		}
	})
}

func TestKnownBugTheFirstHistoryAfterAStartIndexesEveryCommit(t *testing.T) {
	knownbug.Expect(t, "after a restart", func(t *testing.T) {
		const runs = 20
		p, scratch := NewSea(t, 6).Add(), t.TempDir()
		lookup := blame.Lookup{ID: "7"}
		for n := range runs {
			p.CommitLines(Put(fmt.Sprint(n), ""))
			lookup.Root = p.Settle().Hash
		}
		for s := range blame.Shard(blame.Shards) {
			lookup.Shards = append(lookup.Shards, s)
		}
		var steps [2]atomic.Int64
		for start := range steps {
			index := blame.NewIDIndex(scratch, func() bool { return false })
			Must(index.Find(ctx, p.DB, lookup, func() { steps[start].Add(1) }))
			index.Close()
		}
		if first, again := steps[0].Load(), steps[1].Load(); again >= runs {
			t.Errorf("a lookup among %d runs takes %d steps, and %d after a restart", runs, first, again)
		}
	})
}
