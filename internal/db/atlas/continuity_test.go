package atlas

import (
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gofrs/flock"

	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
)

func (p *peer) backup() *vfs.MemFS {
	return p.disk.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
}

// restore starts a copy of a folder, which has the same key.
func (s *sea) restore(backup *vfs.MemFS, notes string) *peer {
	p := s.unstarted(backup.CrashClone(vfs.CrashCloneCfg{}))
	p.cfg.Signer, p.cfg.NoteDir = newSigner(0), notes
	check(s.t, p.start())
	return p
}

func TestAWriterGoesOnAcrossRestartsButNotReboots(t *testing.T) {
	notes := t.TempDir()
	p := newSea(t, 4).restore(vfs.NewCrashableMem(), notes)
	for n := range 6 {
		if p.commit(put("a", "")); n%2 == 0 {
			check(t, p.Seal())
		}
		p.restart()
	}
	if tips := p.Head().Tips; len(tips) != 1 || tips[0].Seq != 6 {
		t.Errorf("six commands left the tips %v", tips)
	}
	check(t, os.RemoveAll(notes))
	if p.commit(put("a", "")); len(p.Head().Tips) != 2 {
		t.Error("a writer was continued without its note")
	}
}

func TestCopiedAndRestoredFoldersNeverReuseADot(t *testing.T) {
	for seed := range uint64(1 + sample(100)) {
		rng, sea := rand.New(rand.NewPCG(seed, 0)), newSea(t, 3)
		machines := []string{t.TempDir(), t.TempDir(), ""}
		backups := []*vfs.MemFS{sea.restore(vfs.NewCrashableMem(), machines[0]).backup()}
		var mu sync.Mutex
		signed, want := map[history.Tip]bool{}, map[string]string{}
		write := func(p *peer, id string) {
			p.commit(put(id, ""))
			mu.Lock()
			defer mu.Unlock()
			dot := history.Tip{Writer: p.state.Own.Tip.Writer, Seq: p.state.Own.Tip.Seq}
			if signed[dot] {
				t.Errorf("seed %d: commit %d of writer %s was made twice", seed, dot.Seq, dot.Writer)
			}
			signed[dot], want[id] = true, doc(id, "")
		}
		for step := range 25 {
			switch p := pick(rng, sea.peers); rng.IntN(8) {
			case 0, 1:
				backups = append(backups, p.backup())
				sea.restore(backups[len(backups)-1], p.cfg.NoteDir)
			case 2:
				sea.restore(pick(rng, backups), pick(rng, machines))
			case 3:
				p.restart()
			case 4:
				p.settle(must(history.Join(ctx, p.reader, pick(rng, sea.peers).Head())))
			case 5: // all copies at once
				var wg sync.WaitGroup
				for i, p := range sea.peers {
					wg.Go(func() { write(p, fmt.Sprint(step, "/", i)) })
				}
				wg.Wait()
			default:
				write(p, fmt.Sprint(step))
			}
		}
		var heads []history.Version
		for _, p := range sea.peers {
			heads = append(heads, p.Head())
		}
		p := pick(rng, sea.peers)
		same(t, p.all(history.Settled(p.settle(heads...).Hash)), want)
		sea.close()
	}
}

func TestTheJournalCountsEvenIfACopyHasSealedIt(t *testing.T) {
	sea := newSea(t, 4)
	p := sea.restore(vfs.NewCrashableMem(), "")
	p.commit(put("a", ""))
	_, parts, err := sea.restore(p.backup(), "").Outgoing(ctx)
	check(t, err)
	check(t, p.Shelve(ctx, []history.Info{parts[0].Info}))
	p.restart()
	same(t, p.all(p.Head()), map[string]string{"a": doc("a", "")})
}

func TestAClaimNeverWaitsForAPausedProcess(t *testing.T) {
	c := &continuity{dir: t.TempDir()}
	stuck, other := history.Tip{Writer: record.Writer{1}, Seq: 1}, history.Tip{Writer: record.Writer{2}, Seq: 1}
	c.note(stuck)
	c.note(other)
	paused := flock.New(c.path(stuck))
	if err := paused.Lock(); err != nil {
		t.Fatal(err)
	}
	defer paused.Close()
	if !c.claim(stuck) || !c.claim(other) {
		t.Fatal("a lock that another process holds stood in the way of a claim")
	}
}

func TestOnlyOneFolderClaimsANote(t *testing.T) {
	dir := t.TempDir()
	for n := range byte(100) {
		tip := history.Tip{Seq: uint64(n) + 1, Hash: [32]byte{n + 1}}
		(&continuity{dir: dir}).note(tip)
		var wins atomic.Int64
		var wg sync.WaitGroup
		for range 8 {
			wg.Go(func() {
				c := &continuity{dir: dir}
				if c.claim(history.Tip{Seq: uint64(n), Hash: [32]byte{n}}) {
					t.Error("an earlier commit was continued")
				}
				if c.claim(tip) {
					wins.Add(1)
				}
			})
		}
		if wg.Wait(); wins.Load() != 1 {
			t.Fatalf("%d folders claimed one note", wins.Load())
		}
	}
}

func TestOldNotesAreRemoved(t *testing.T) {
	c, now := &continuity{dir: t.TempDir()}, time.Now()
	old, recent := history.Tip{Writer: record.Writer{1}}, history.Tip{Writer: record.Writer{2}}
	for tip, age := range map[history.Tip]time.Duration{old: noteLife + time.Hour, recent: noteLife - time.Hour} {
		c.note(tip)
		check(t, os.Chtimes(c.path(tip), now, now.Add(-age)))
	}
	if c.tidy(now); c.claim(old) || !c.claim(recent) {
		t.Error("just the old note should be gone")
	}
}
