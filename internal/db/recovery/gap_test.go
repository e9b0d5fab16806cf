package recovery_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"tidewater/internal/base/op"
	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/gc"
	"tidewater/internal/db/recovery"
	. "tidewater/internal/db/recovery/recoverytest"
	"tidewater/internal/db/view"
	"tidewater/internal/model/index"
	"tidewater/internal/store/chunk"
	"tidewater/test/crashdisk"
)

// backUp returns an unstarted copy of a running boat's folder.
func backUp(boat *Peer, disk *crashdisk.Disk) *Peer {
	backup := boat.Sea.Unstarted(copyOf(disk))
	backup.Cfg.Signer, backup.Cfg.Place = boat.Cfg.Signer, fmt.Sprint("backup ", len(boat.Sea.Peers))
	backup.Clock.Store(boat.Clock.Load() + 1000)
	return backup
}

// damage starts a peer at sea, without some sectors of its journal.
func damage(p *Peer, sectors ...int64) {
	for _, sector := range sectors {
		zeroSector(p, sector, journals...)
	}
	p.Offline.Store(true)
	p.Restart()
	p.Restart()
}

func callFromSea(boat, station *Peer) { boat.Online(func() { boat.Call(station) }) }

// shows checks some records at a peer's head, with their conflicts. An empty text stands for no record.
func shows(t *testing.T, p *Peer, want map[string]string) {
	t.Helper()
	got := Sight(p, p.Head())
	for id := range want {
		if got[id] != want[id] {
			t.Errorf("record %s is %q, want %q", id, got[id], want[id])
		}
	}
}

func TestJournalGap_OriginalsTakeThePlaceOfCopies(t *testing.T) {
	for _, settled := range []string{"none", "the lost commit", "all but the delete", "all", "later edits too"} {
		for _, sectors := range [][]int64{{0}, {1}, {1, 3}} {
			t.Run(fmt.Sprint(settled, sectors), func(t *testing.T) {
				station, boat, _ := newVoyage(t, Put("ashore", ""))
				disk, roots := withCrashableDisk(boat), map[string]chunk.Hash{}
				boat.Call(station)
				fillJournal(boat, sectors[0])
				roots["the lost commit"] = boat.CommitLines(Put("mistake", ""), Put("fixed", `"n":1,"wrong":1`), Patch("ashore", `"n":1`))
				fillJournal(boat, 4)
				roots["all but the delete"] = boat.CommitLines(Put("fixed", `"n":2`), Put("ours", ""), Put("theirs", ""))
				roots["all"] = boat.CommitLines(Remove("mistake"))
				backup := backUp(boat, disk)
				roots["later edits too"] = boat.CommitLines(Remove("theirs"))

				damage(backup, sectors...)
				printed := backup.CommitLines(Remove("ours"), Patch("fixed", `"n":3`))
				Import(backup, Doc("imported", ""))
				want := map[string]string{"mistake": "", "ours": "", "fixed": Doc("fixed", `"n":3`), "imported": Doc("imported", "")}
				if settled != "none" {
					Check(t, boat.Commits.Seal())
					station.Settle(boat.At(roots[settled]))
					want["ashore"] = Doc("ashore", `"n":1`)
				}
				boat.Offline.Store(true)
				before := backup.All(backup.At(printed))
				callFromSea(backup, station)
				shows(t, station, want)
				backup.Offline.Store(false)
				Same(t, backup.All(backup.At(printed)), before)
				if again := Import(backup, Doc("imported", "")); again.New+again.Changed > 0 {
					t.Errorf("the import is forgotten: %+v", again)
				}
				if repair(backup); settled != "none" {
					backup.Call(station)
					callFromSea(boat, station)
					want["theirs"] = ""
					shows(t, station, want)
				}
				station.CheckSound(station.Head())
			})
		}
	}
}

// Each backup has only the start of the journal, so the later commits have no originals to come ashore.
func TestJournalGap_OnlyLostCommitsArrive(t *testing.T) {
	for _, order := range []string{"12b", "1b2b", "b12b", "b1b2b", "b2b1b", "s12bo", "s1bo2b"} {
		t.Run(order, func(t *testing.T) {
			station, boat, other := newVoyage(t)
			disk := withCrashableDisk(boat)
			boat.CommitLines(Put("mistake", ""), Put("fixed", `"n":1,"wrong":1`))
			first := backUp(boat, disk)
			boat.CommitLines(Put("another", ""), Patch("fixed", `"worse":1`), Put("kept", ""))
			callers := map[rune]*Peer{'1': first, '2': backUp(boat, disk), 'b': boat, 'o': other}
			fillJournal(boat, 2)
			boat.CommitLines(Put("fixed", `"n":2`), Remove("another"))
			boat.CommitLines(Patch("fixed", `"n":3`), Remove("mistake"))
			damage(boat, 0)
			for _, step := range order {
				if step == 's' {
					Swap(boat, other)
					continue
				}
				callers[step].Restart()
				callFromSea(callers[step], station)
			}
			shows(t, station, map[string]string{"mistake": "", "another": "", "fixed": Doc("fixed", `"n":3`), "kept": Doc("kept", "")})
			head := station.Head()
			if callFromSea(boat, station); !boat.Head().Equal(head) {
				t.Error("one more call makes another root")
			}
			station.CheckSound(head)
		})
	}
}

func TestJournalGap_RepeatedEditsLeaveLaterOnesAlone(t *testing.T) {
	station, boat, _ := newVoyage(t, Put("deleted", ""), Put("patched", ""), Put("shared", ""))
	disk := withCrashableDisk(boat)
	boat.Call(station)
	boat.CommitLines(Remove("deleted"), Patch("patched", `"a":1`), Put("revived", ""), Put("mistake", ""))
	boat.CommitLines(Patch("shared", `"a":1`))
	station.CommitLines(Patch("shared", `"z":1`))
	backup := backUp(boat, disk)
	fillJournal(boat, 2)
	boat.CommitLines(Put("deleted", ""), Patch("patched", `"b":1`), Remove("revived"), Remove("mistake"))
	boat.CommitLines(Patch("shared", `"a":2`))
	damage(boat, 0)
	callFromSea(boat, station)
	station.CommitLines(Remove("deleted"), Patch("patched", `"b":2`))
	backup.Restart()
	backup.CommitLines(Put("revived", `"n":1`))
	backup.Call(station)
	callFromSea(boat, station)
	shows(t, station, map[string]string{
		"mistake": "", "deleted": "", "patched": Doc("patched", `"a":1,"b":2`),
		"revived": Doc("revived", `"n":1`) + " _deleted=false|true", "shared": Doc("shared", `"a":2,"z":1`),
	})
}

func TestJournalGap_CallBreaksOff(t *testing.T) {
	station, _ := Port(t, 0)
	station.Sea.Wire = func(p *Peer) { p.Hooks.ReplayJournal = recovery.ReplayJournal }
	boat := station.Sea.Add()
	disk := withCrashableDisk(boat)
	boat.Call(station)
	_, _, err := boat.Keeper.Keep(ctx, West)
	Check(t, err)
	boat.CommitLines(Put("mistake", ""), Patch(IDOf(10), `"decimalLongitude":1.5`))
	fillJournal(boat, 2)
	boat.CommitLines(Remove("mistake"), Put("ours", ""))
	backup := backUp(boat, disk)
	boat.Call(station)
	damage(backup, 0)
	backup.CommitLines(Remove("ours"))
	Must(gc.Collect(ctx, backup.DB, gc.Policy{Tight: true}))

	cut := op.Unreachable("the link is down")
	for _, offline := range []bool{true, false} { // after the shore's answer, and then after the originals have come
		backup.Offline.Store(offline)
		newest := func() (chunk.Hash, error) { return station.Head().Bases[0], nil }
		if err := recovery.AroundCall(ctx, backup.DB, newest, func() error { return cut }); !errors.Is(err, op.ErrUnreachable) || (err == cut) == offline {
			t.Fatalf("the call gives %v", err)
		}
		damage(backup)
		if got := Must(backup.Ask(backup.Head(), view.Query{Filter: West})); (got[IDOf(10)] == "") != offline {
			t.Errorf("at sea, the record that the lost commit moved is %q", got[IDOf(10)])
		}
	}
	callFromSea(backup, station)
	shows(t, station, map[string]string{"mistake": "", "ours": ""})
}

// A backup's first call must end as it would have without the damage, whatever all have done since.
func TestJournalGap_RandomVoyages(t *testing.T) {
	for seed := range uint64(max(2, Sample(150))) {
		station, boat, other := newVoyage(t, Put("a", `"f0":0`))
		disk, crew := withCrashableDisk(boat), NewCrew(seed)
		boat.Call(station)
		edit := func(peers ...*Peer) {
			id, fields := Pick(crew.Rand, IDs), fmt.Sprintf(`"f%d":%d`, crew.IntN(3), crew.IntN(4))
			line := Pick(crew.Rand, []string{Put(id, fields), Patch(id, fields), Remove(id)})
			if slices.ContainsFunc(peers, func(p *Peer) bool { return p.All(p.Head())[id] == "" }) {
				line = Put(id, fields)
			}
			for _, p := range peers {
				p.CommitLines(line)
			}
		}
		_, _, err := boat.Keeper.Keep(ctx, index.Filter{})
		Check(t, err)
		for edit(boat); sizeOf(boat, journals[0]) < 3*4096+1000; {
			edit(boat)
			boat.CommitLines(Put("padding", noise(100)))
		}
		backup, intact := backUp(boat, disk), backUp(boat, disk)
		damage(backup, crew.Int64N(3), crew.Int64N(3))
		damage(intact)
		for range 4 {
			edit(backup, intact)
			for _, p := range []*Peer{boat, other} {
				crew.Act(p)
				p.Call(station)
			}
		}
		intact.Offline.Store(false)
		want := Sight(intact, intact.Head(), station.Head())
		intact.Offline.Store(true)
		callFromSea(backup, station)
		if got := Sight(station, station.Head()); !maps.Equal(got, want) {
			t.Fatalf("with seed %d the shore has\n%v, not\n%v", seed, got, want)
		}
		station.Sea.Close()
	}
}

// callsAfter has a damaged backup delete a record of an intact commit, do something more, and call after its original.
func callsAfter(t *testing.T, between func(backup, other *Peer)) *Peer {
	station, boat, other := newVoyage(t)
	disk := withCrashableDisk(boat)
	sealed(boat, Put("before", ""))
	boat.CommitLines(Put("mistake", ""))
	fillJournal(boat, 2)
	boat.CommitLines(Remove("mistake"), Put("ours", ""))
	backup := backUp(boat, disk)
	damage(backup, 0)
	backup.CommitLines(Remove("ours"))
	between(backup, other)
	boat.Call(station)
	callFromSea(backup, station)
	shows(t, station, map[string]string{"before": Doc("before", ""), "mistake": ""})
	return station
}

func TestJournalGap_BetweenTheDamageAndTheCall(t *testing.T) {
	for name, between := range map[string]func(backup, other *Peer){
		"a repair": func(backup, _ *Peer) { lose(backup, sealed(backup, Put("lost", "")).Tip) },
		"a revert": func(backup, _ *Peer) { Revert(backup, backup.CommitLines(Put("undone", ""))) },
		"another boat's commits come aboard": func(backup, other *Peer) {
			other.CommitLines(Put("swapped", ""))
			Swap(other, backup)
		},
	} {
		t.Run(name, func(t *testing.T) { shows(t, callsAfter(t, between), map[string]string{"ours": "", "undone": ""}) })
	}
}

func TestJournalGap_OriginalsBesideCopiesBringNothingBack(t *testing.T) {
	for name, leave := range map[string]func(backup, other *Peer){
		"a call":               func(backup, _ *Peer) { callFromSea(backup, backup.Sea.Peers[0]) },
		"a swap":               Swap,
		"the folder is copied": func(backup, _ *Peer) { backup.Cfg.Place = "elsewhere"; backup.Restart() },
	} {
		t.Run(name, func(t *testing.T) {
			shows(t, callsAfter(t, leave), map[string]string{"ours": ""})
		})
	}
}
