package repair_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	. "tidewater"
	"tidewater/internal/model/history"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/peer/upkeep"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
	. "tidewater/test/harness"
)

// unscrubbedFleet returns a fleet whose next scrubs are a day away, and a run that it has settled. The run's boat has sailed.
func unscrubbedFleet(t *testing.T, stations int) (*Fleet, history.Info) {
	f := NewFleet(t, stations, 5)
	for _, s := range f.Stations {
		s.Core().Note(upkeep.ScrubKey, upkeep.ScrubPlace{Began: time.Now()})
		s.Reopen(s.Options())
	}
	boat := f.Join("boat")
	boat.MustCommit(Puts(0, 50)...)
	run := boat.LastRun()
	f.Loaded = boat.MustSync().Root
	Stop(boat)
	f.AwaitAllCopies()
	return f, run
}

func spoil(s *TestPeer, h chunk.Hash) {
	Check(s.T, s.Core().Store.Sync())
	s.Corrupt(map[chunk.Hash]bool{h: true})
}

func canRead(s *TestPeer, h chunk.Hash) bool {
	_, err := chunk.GetOne(Patient, s.Core().Store, h)
	return err == nil
}

func firstBlock(s *TestPeer, run history.Info) chunk.Hash {
	return Must(s.Core().DB.ShelvedChunks(Patient, run))[0]
}

// keptChunks picks one of each kind of chunk that a station must keep.
var keptChunks = map[string]func(*TestPeer, history.Info) chunk.Hash{
	"edits": firstBlock,
	"run":   func(_ *TestPeer, run history.Info) chunk.Hash { return run.Hash },
	"log":   func(s *TestPeer, _ history.Info) chunk.Hash { return s.Core().WorkingStation().Head().Log },
	"top":   func(s *TestPeer, _ history.Info) chunk.Hash { return s.Core().WorkingStation().Head().Top },
	"segment": func(s *TestPeer, _ history.Info) chunk.Hash {
		return Must(prolly.Segments(Patient, s.Core().Store, s.Core().WorkingStation().Head().Top, nil))[0].Hash
	},
}

func TestRetire_MendsTheRemainingCopy(t *testing.T) {
	t.Parallel()
	for name, pick := range keptChunks {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, run := unscrubbedFleet(t, 2)
			stays, leaves := f.Stations[0], f.Stations[1]
			h := pick(stays, run)
			Check(t, leaves.Retire(Patient, "")) // what was read for this one must not count for the next
			spoil(stays, h)
			Check(t, leaves.Retire(Patient, ""))
			if f.Drop(leaves); !canRead(stays, h) {
				t.Error("the only sound copy was on the station that has retired")
			}
		})
	}
}

func TestRetire_MendsTheLogOfACollectedRoot(t *testing.T) {
	t.Parallel()
	f, _ := unscrubbedFleet(t, 2)
	stays, leaves := f.Stations[0], f.Stations[1]
	old := leaves.NameOldRoot()
	leaves.NoteAsGivenUp(old)
	stays.NoteAsGivenUp(stays.NameOldRoot())
	log := Must(history.LoadRoot(Patient, stays.Core().Store, Must(chunk.ParseHash(old)))).Log
	spoil(stays, log)
	Check(t, leaves.Retire(Patient, ""))
	if f.Drop(leaves); !canRead(stays, log) {
		t.Error("the only sound copy was on the station that has retired")
	}
}

func TestRetire_OfLostStationsSaysWhatIsMissing(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 4, 3)
	f.Load(300) // some 150 segments, so that no station has them all
	founder := f.Stations[0]
	var run history.Info
	for run.Last == 0 || slices.Contains(f.CustodiansOf(run.Key()), founder) {
		boat := f.Join("boat")
		boat.MustCommit(Put(1000))
		run = boat.LastRun()
		boat.MustSync()
		Stop(boat)
	}
	f.AwaitAllCopies()
	Eventually(t, "the founder held only its share", func() bool {
		founder.CollectWith(Brief)
		return !founder.HoldsRun(run)
	})
	Eventually(t, "nothing was missing", func() bool { return len(Must(founder.Missing(Patient))) == 0 })
	lost := slices.Clone(f.Stations[1:])
	for _, s := range lost {
		f.Drop(s)
	}
	for _, s := range lost {
		_ = founder.Retire(Hasty, s.Core().Self.ID().String()) // there is nobody to tell
	}
	missing := strings.Join(Must(founder.Missing(Patient)), "\n")
	if !strings.Contains(missing, "of the segments") || !strings.Contains(missing, "of writer") {
		t.Errorf("segments and commits are lost, and it says %q", missing)
	}
}

func deletePacks(s *TestPeer) (packs []string) {
	packs = Must(filepath.Glob(filepath.Join(s.Dir, "store", "*.pack")))
	for _, pack := range packs {
		Check(s.T, os.Remove(pack))
	}
	return packs
}

func TestProofs_NeedPacksThatAreInTheFolder(t *testing.T) {
	t.Parallel()
	for name, prove := range map[string]func(*TestPeer) bool{
		"status": func(s *TestPeer) bool { return Must(s.Status(Patient)).AllCopies },
		"verify": func(s *TestPeer) bool { return Must(s.Verify(Patient, "", VerifyOptions{AllCopies: true})).OK },
		"retire": func(s *TestPeer) bool { return s.Retire(Patient, "") == nil },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, _ := unscrubbedFleet(t, 2)
			packs := deletePacks(f.Stations[0])
			Eventually(t, "all was said to be safe", func() bool { return prove(f.Stations[1]) })
			for _, pack := range packs {
				if _, err := os.Stat(pack); err != nil {
					t.Error(err)
				}
			}
		})
	}
}

func TestVerifyAllCopies_ReadsAllThatIsKept(t *testing.T) {
	t.Parallel()
	for name, pick := range keptChunks {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, run := unscrubbedFleet(t, 2)
			leader, other := f.Stations[0], f.Stations[1]
			h := pick(other, run)
			spoil(other, h)
			r := Must(leader.Verify(Patient, "", VerifyOptions{AllCopies: true}))
			if r.OK && !canRead(other, h) { // some other read may have had it mended first
				t.Error("a damaged copy has passed")
			} else if !r.OK && !strings.Contains(r.Problems[0], "on station "+other.Core().Self.ID().String()) {
				t.Errorf("the station is not named: %q", r.Problems)
			}
			Eventually(t, "the copy was replaced", func() bool { return canRead(other, h) })
			if r := Must(leader.Verify(Patient, "", VerifyOptions{AllCopies: true})); !r.OK {
				t.Errorf("after the repair: %q", r.Problems)
			}
		})
	}
}

func TestCollect_KeepsTheOnlySoundCopyOfARun(t *testing.T) {
	t.Parallel()
	f, run := unscrubbedFleet(t, 4)
	custodians := f.CustodiansOf(run.Key())
	other := f.Stations[slices.IndexFunc(f.Stations, func(s *TestPeer) bool { return !slices.Contains(custodians, s) })]
	Check(t, other.Core().DB.Shelve(Patient, []history.Info{run}))
	block := firstBlock(other, run)
	for _, s := range custodians {
		spoil(s, block)
	}
	Eventually(t, "the surplus copy was dropped", func() bool {
		other.CollectWith(DefaultRetention)
		return !other.HoldsRun(run)
	})
	f.Drop(other)
	for i, s := range custodians {
		if !canRead(s, block) {
			t.Errorf("the copy of custodian %d is damaged", i)
		}
	}
}

func TestAllCopies_RestsOnNewAnswers(t *testing.T) { restsOnNewAnswers(t, 3) }

//test:norace
func TestAllCopies_RestsOnNewAnswersInALargeFleet(t *testing.T) {
	restsOnNewAnswers(t, member.SmallFleet+1)
}

func restsOnNewAnswers(t *testing.T, stations int) {
	t.Parallel()
	f := NewFleet(t, stations, 5)
	asked, other := f.Stations[stations-1], f.Stations[stations-2]
	allCopies := func() bool { return Must(asked.Status(Patient)).AllCopies }
	Eventually(t, "everything had all its copies", allCopies)
	if Stop(other); allCopies() {
		t.Error("all_copies is true just after a station has stopped")
	}
	Start(other)
	Eventually(t, "everything had all its copies again", allCopies)

	for _, method := range []string{"roll", "roll.busy"} {
		other.Core().Node.Handle(link.Method{Name: method}, func(ctx context.Context, _ *link.Stream) error {
			<-ctx.Done()
			return ctx.Err()
		})
	}
	if st := Must(asked.Status(Patient)); st.AllCopies || len(st.Waiting) == 0 {
		t.Errorf("with a silent station, all_copies is %t, and it waits for %q", st.AllCopies, st.Waiting)
	}
}

func TestMetrics_CallNoRoll(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 5)
	f.AwaitAllCopies()
	asked, other := f.Stations[0], f.Stations[1]
	before := other.Served("roll")
	Eventually(t, "the metric said that all had their copies", func() bool { return asked.Metric(t, "tidewater_all_copies") == 1 })
	if rolls := other.Served("roll") - before; rolls != 0 {
		t.Errorf("reading the metrics made %d roll calls", rolls)
	}
	if Must(asked.OwnStatus(Patient)).AllCopies {
		t.Error("all_copies is true in a status that asked nobody")
	}
	Stop(other)
	Eventually(t, "the metric said that a station had stopped", func() bool { return asked.Metric(t, "tidewater_all_copies") == 0 })
}

func TestAllCopies_AskersShareARollCall(t *testing.T) {
	t.Parallel()
	const askers = 200
	f := NewFleet(t, 6, 5)
	f.AwaitAllCopies()
	asked, other := f.Stations[0], f.Stations[1]
	// Until its heartbeats say so too, a station that has just learned a root proves it by the two rounds of a busy roll.
	Eventually(t, "the heartbeats said that all had their copies", func() bool { return asked.Metric(t, "tidewater_all_copies") == 1 })
	askAll := func(ask func()) (plain, busy int64) {
		plain, busy = other.Served("roll"), other.Served("roll.busy")
		var wg sync.WaitGroup
		for range askers {
			wg.Go(ask)
		}
		wg.Wait()
		return other.Served("roll") - plain, other.Served("roll.busy") - busy
	}
	if plain, busy := askAll(func() { Must(asked.OwnStatus(Patient)) }); plain > 0 || busy > 0 {
		t.Errorf("the station's own status took %d and %d questions", plain, busy)
	}
	// How many overlap is up to the machine, so the bound is the promised rate: 500 questions a second, over all stations.
	began := time.Now()
	n, busy := askAll(func() { Must(asked.Status(Patient)) })
	took := time.Since(began)
	if most := 1 + int64(took/(2*time.Millisecond))/int64(len(f.Stations)); n == 0 || n > most || busy > 2*most {
		t.Errorf("%d askers took %d questions and %d of a busy roll in %v, and may take from 1 to %d", askers, n, busy, took, most)
	}
}
