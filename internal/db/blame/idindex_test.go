package blame_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/blame"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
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

// A restartedIndex is one folder's index of all shards, over several starts.
type restartedIndex struct {
	*blame.IDIndex
	p       *Peer
	scratch string
	shards  []blame.Shard
}

func newRestartedIndex(t *testing.T) *restartedIndex {
	x := &restartedIndex{p: NewSea(t, 6).Add(), scratch: t.TempDir()}
	for s := range blame.Shard(blame.Shards) {
		x.shards = append(x.shards, s)
	}
	x.start()
	return x
}

// start doesn't close the last one, as after a crash.
func (x *restartedIndex) start() {
	x.IDIndex = blame.NewIDIndex(x.scratch, func() bool { return false })
	x.p.Sea.T.Cleanup(x.Close)
}

// grow settles some runs, each of which edits the record a, and n others.
func (x *restartedIndex) grow(runs, n int) {
	for range runs {
		edits := []string{Put("a", "")}
		for i := range n {
			edits = append(edits, Put(fmt.Sprint(i), ""))
		}
		x.p.CommitLines(edits...)
		x.p.Settle()
	}
}

// find returns how many commits edit a, and the steps that it took to say so.
func (x *restartedIndex) find() (commits int, steps int64, err error) {
	var moved atomic.Int64
	found, err := x.Find(ctx, x.p.DB, blame.Lookup{Root: x.p.Settle().Hash, ID: "a", Shards: x.shards}, func() { moved.Add(1) })
	slices.SortFunc(found, func(a, b history.Stretch) int { return cmp.Compare(a.From, b.From) })
	return len(slices.Compact(found)), moved.Load(), err
}

func (x *restartedIndex) files() []string {
	return Must(filepath.Glob(filepath.Join(x.scratch, "ids-*")))
}

func TestIDIndex_afterAStart(t *testing.T) {
	update := func(x *restartedIndex) { Check(x.p.Sea.T, x.Update(ctx, x.p.DB, x.p.Settle().Hash, x.shards)) }
	for name, stop := range map[string]func(*restartedIndex){
		"a_lookup_and_a_stop":   func(x *restartedIndex) { x.find(); x.Close() },
		"an_update_and_a_crash": update,
	} {
		t.Run("reads_only_what_is_new_since_"+name, func(t *testing.T) {
			x := newRestartedIndex(t)
			x.grow(20, 30)
			stop(x)
			x.grow(1, 0)
			x.start()
			if commits, steps, err := x.find(); commits != 21 || steps > 3 || err != nil {
				t.Errorf("a lookup finds %d commits in %d steps: %v", commits, steps, err)
			}
		})
	}
	t.Run("has_few_files_after_many_updates", func(t *testing.T) {
		x := newRestartedIndex(t)
		for n := 1; n <= 40; n++ {
			x.grow(1, 25)
			update(x)
			x.start()
			if commits, _, err := x.find(); commits != n || len(x.files()) > 7 || err != nil {
				t.Fatalf("%d updates leave %d files with %d commits: %v", n, len(x.files()), commits, err)
			}
		}
	})
	t.Run("gives_no_short_answer_whatever_is_damaged", func(t *testing.T) {
		x, rng := newRestartedIndex(t), rand.New(rand.NewPCG(1, 1))
		x.grow(8, 100)
		for range 60 {
			update(x)
			path := x.files()[rng.IntN(len(x.files()))]
			b := Must(os.ReadFile(path))
			switch at := rng.IntN(len(b)); rng.IntN(3) {
			case 0:
				Check(t, os.Remove(path))
			case 1:
				Check(t, os.Truncate(path, int64(at)))
			default:
				b[at] ^= 1
				Check(t, os.WriteFile(path, b, 0o600))
			}
			x.start()
			commits, _, err := x.find()
			if err != nil {
				commits, _, err = x.find()
			}
			if commits != 8 || err != nil {
				t.Fatalf("with %s damaged, a lookup finds %d commits: %v", filepath.Base(path), commits, err)
			}
		}
	})
}
