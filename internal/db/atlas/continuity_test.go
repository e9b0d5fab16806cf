package atlas_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"testing"
	"time"

	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/model/history"
	"tidewater/test/crashdisk"
)

func TestAWriterGoesOnAcrossRestartsButNotReboots(t *testing.T) {
	notes := t.TempDir()
	p := NewSea(t, 4).Restore(crashdisk.New(), notes)
	for n := range 6 {
		if p.CommitLines(Put("a", "")); n%2 == 0 {
			Check(t, p.Commits.Seal())
		}
		p.Restart()
	}
	if tips := p.Head().Tips; len(tips) != 1 || tips[0].Seq != 6 {
		t.Errorf("six commands left the tips %v", tips)
	}
	Check(t, os.RemoveAll(notes))
	if p.CommitLines(Put("a", "")); len(p.Head().Tips) != 2 {
		t.Error("a writer was continued without its note")
	}
}

//test:race
func TestCopiedAndRestoredFoldersNeverReuseADot(t *testing.T) {
	for seed := range uint64(1 + Sample(100)) {
		rng, sea := rand.New(rand.NewPCG(seed, 0)), NewSea(t, 3)
		machines := []string{t.TempDir(), t.TempDir(), ""}
		backups := []*crashdisk.Disk{sea.Restore(crashdisk.New(), machines[0]).Backup()}
		var mu sync.Mutex
		signed, want := map[history.Tip]bool{}, map[string]string{}
		write := func(p *Peer, id string) {
			p.CommitLines(Put(id, ""))
			mu.Lock()
			defer mu.Unlock()
			dot := history.Tip{Writer: p.OwnWriter().Tip.Writer, Seq: p.OwnWriter().Tip.Seq}
			if signed[dot] {
				t.Errorf("seed %d: commit %d of writer %s was made twice", seed, dot.Seq, dot.Writer)
			}
			signed[dot], want[id] = true, Doc(id, "")
		}
		for step := range 25 {
			switch p := Pick(rng, sea.Peers); rng.IntN(8) {
			case 0, 1:
				backups = append(backups, p.Backup())
				sea.Restore(backups[len(backups)-1], p.Cfg.NoteDir)
			case 2:
				sea.Restore(Pick(rng, backups), Pick(rng, machines))
			case 3:
				p.Restart()
			case 4:
				p.Settle(Must(history.Join(ctx, p.Reader(), Pick(rng, sea.Peers).Head())))
			case 5: // all copies at once
				var wg sync.WaitGroup
				for i, p := range sea.Peers {
					wg.Go(func() { write(p, fmt.Sprint(step, "/", i)) })
				}
				wg.Wait()
			default:
				write(p, fmt.Sprint(step))
			}
		}
		var heads []history.Version
		for _, p := range sea.Peers {
			heads = append(heads, p.Head())
		}
		p := Pick(rng, sea.Peers)
		Same(t, p.All(history.Settled(p.Settle(heads...).Hash)), want)
		sea.Close()
	}
}

func TestTheJournalCountsEvenIfACopyHasSealedIt(t *testing.T) {
	sea := NewSea(t, 4)
	p := sea.Restore(crashdisk.New(), "")
	p.CommitLines(Put("a", ""))
	_, parts, err := sea.Restore(p.Backup(), "").Commits.Outgoing(ctx)
	Check(t, err)
	Check(t, p.Shelve(ctx, []history.Info{parts[0].Info}))
	p.Restart()
	Same(t, p.All(p.Head()), map[string]string{"a": Doc("a", "")})
}

// All of a user's peers on one machine keep their notes, and their restart markers, in one folder.
func TestAPeerThatDatesItsCommitsAheadLeavesOthersNotes(t *testing.T) {
	sea, notes := NewSea(t, 4), t.TempDir()
	p, ahead := sea.Restore(crashdisk.New(), notes), sea.Add()
	p.CommitLines(Put("a", ""))
	p.Restart()
	ahead.Cfg.NoteDir = notes
	ahead.Clock.Store(time.Now().AddDate(50, 0, 0).UnixMilli())
	ahead.Restart()
	if p.CommitLines(Put("b", "")); len(p.Head().Tips) != 1 {
		t.Errorf("the writer lost its note, and two commands left the tips %v", p.Head().Tips)
	}
}
