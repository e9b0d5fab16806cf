package recovery_test

import (
	"context"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/recovery"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

var ctx = context.Background()

// newVoyage returns a station that has settled the given edits, and two boats in port that have moved to that root.
func newVoyage(t *testing.T, settled ...string) (station, boat, other *Peer) {
	s := NewSea(t, 4)
	s.Wire = func(p *Peer) { p.Hooks.ReplayJournal = recovery.ReplayJournal }
	station, boat, other = s.Add(), s.Add(), s.Add()
	if len(settled) > 0 {
		station.CommitLines(settled...)
		boat.Call(station)
		other.Call(station)
	}
	return station, boat, other
}

// sealed makes a commit that is a run of its own.
func sealed(p *Peer, edits ...string) history.Info {
	Check(p.Sea.T, p.Commits.Seal())
	return p.LastRun(p.CommitLines(edits...))
}

// unlist has a peer lose the listing of a run, and its spare.
func unlist(p *Peer, run history.Info) {
	p.LoseSpare(run)
	Check(p.Sea.T, p.Unshelve([]history.Info{run}))
}

func tryRepair(p *Peer) error { return recovery.Repair(ctx, p.DB, recovery.RepairOptions{}) }

func repair(p *Peer) {
	p.Sea.T.Helper()
	Check(p.Sea.T, tryRepair(p))
}

func giveUp(p *Peer) {
	p.Sea.T.Helper()
	Check(p.Sea.T, recovery.Repair(ctx, p.DB, recovery.RepairOptions{GiveUp: true}))
}

// lose has a peer lose the run that ends with a commit, and give it up.
func lose(p *Peer, root chunk.Hash) {
	p.Sea.T.Helper()
	unlist(p, p.LastRun(root))
	repair(p)
}

func losses(p *Peer) string { return strings.Join(p.Cfg.Store.Lost(), "\n") }

// filesOf lists the files of a peer's store whose names end in a suffix.
func filesOf(p *Peer, suffix string) (names []string) {
	for _, name := range Must(p.Disk.List("/peer")) {
		if strings.HasSuffix(name, suffix) {
			names = append(names, name)
		}
	}
	return names
}

func sizeOf(p *Peer, name string) int64 { return Must(p.Disk.Stat("/peer/" + name)).Size() }

// zeroSector stops a peer, and destroys the nth sector of some of its files.
func zeroSector(p *Peer, n int64, names ...string) {
	p.Stop()
	for _, name := range names {
		f := Must(p.Disk.OpenReadWrite("/peer/"+name, vfs.WriteCategoryUnspecified))
		Must(f.WriteAt(make([]byte, min(4096, sizeOf(p, name)-4096*n)), 4096*n))
		Check(p.Sea.T, f.Close())
	}
}
