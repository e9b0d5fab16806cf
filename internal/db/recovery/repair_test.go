package recovery_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/base/op"
	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/gc"
	"tidewater/internal/db/head"
	"tidewater/internal/db/recovery"
	. "tidewater/internal/db/recovery/recoverytest"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/test/crashdisk"
	"tidewater/test/knownbug"
)

// refuses checks that a repair fails for want of another peer, says why, and changes nothing.
func refuses(p *Peer, saying string) {
	p.Sea.T.Helper()
	was := p.Commits.Holdings()
	err := tryRepair(p)
	if now := p.Commits.Holdings(); !now.Head.Equal(was.Head) || !slices.Equal(now.Carried, was.Carried) || losses(p) != "" {
		p.Sea.T.Errorf("repair has changed %v to %v, with the losses %q", was, now, losses(p))
	}
	if !errors.Is(err, op.ErrUnreachable) || !strings.Contains(err.Error(), saying) {
		p.Sea.T.Errorf("repair gives %v", err)
	}
}

func TestRepair_LostCommitThatHasLeft(t *testing.T) {
	for name, leave := range map[string]func(station, boat, other *Peer, run history.Info){
		"by a swap": func(_, boat, other *Peer, _ history.Info) { Swap(boat, other) },
		"in a call that broke off": func(station, boat, _ *Peer, run history.Info) {
			Check(t, boat.Commits.EachRunChunk(ctx, run, func(c chunk.Chunk) error { return station.Cfg.Store.Put(c, chunk.Chunk{}) }))
			boat.Offline.Store(true)
			Check(t, station.Shelve(ctx, []history.Info{run}))
		},
		"for a peer that read its root": func(_, boat, other *Peer, _ history.Info) { other.All(boat.Head()) },
	} {
		for harm, damage := range map[string]func(*Peer, history.Info){"its blocks": (*Peer).LoseBlocks, "its listing": unlist} {
			t.Run(name+"/"+harm, func(t *testing.T) {
				station, boat, other := newVoyage(t)
				lost := sealed(boat, Put("mistake", ""))
				leave(station, boat, other, lost)
				sealed(boat, Remove("mistake"), Put("later", ""))
				head := boat.Head()
				damage(boat, lost)
				boat.Offline.Store(true)
				refuses(boat, "--give-up")

				boat.Offline.Store(false)
				repair(boat)
				boat.Call(station)
				if got := station.All(station.Head()); len(got) != 1 || len(Must(boat.Commits.Lacks(ctx, boat.Head(), head.Tips))) > 0 || losses(boat) != "" {
					t.Errorf("the shore has %v, and the losses are %q", got, losses(boat))
				}
			})
		}
	}
}

func TestRepair_TwoLostRunsOfWhichTheFirstHasLeft(t *testing.T) {
	station, boat, other := newVoyage(t)
	first := sealed(boat, Put("mistake", ""))
	Swap(boat, other)
	second := sealed(boat, Put("unsent", ""))
	sealed(boat, Remove("mistake"), Put("later", ""))
	boat.LoseBlocks(first)
	boat.LoseBlocks(second)
	boat.Offline.Store(true)
	refuses(boat, "--give-up")

	boat.Offline.Store(false)
	repair(boat)
	boat.Call(station)
	other.Call(station)
	Same(t, station.All(station.Head()), map[string]string{"later": Doc("later", "")})
}

func TestRepair_KnowsThatACommitHasLeftAfterAPowerCut(t *testing.T) {
	_, boat, _ := newVoyage(t)
	withCrashableDisk(boat)
	lost := sealed(boat, Put("a", ""))
	sealed(boat, Put("b", ""))
	var cut *crashdisk.Disk
	Check(t, boat.Commits.EachRunChunk(ctx, lost, func(chunk.Chunk) error { cut = boat.Backup(); return nil }))
	boat.Stop()
	boat.Disk = cut
	boat.Restart()
	boat.LoseBlocks(lost)
	refuses(boat, "--give-up")
}

func TestRepair_ACopyOfAFolderKnowsOnlyWhatItHasWritten(t *testing.T) {
	for _, where := range []string{"sealed", "in the journal"} {
		_, boat, _ := newVoyage(t)
		boat.Cfg.Place = "the laptop"
		boat.Restart()
		root := boat.CommitLines(Put("mistake", ""))
		if where == "sealed" {
			Check(t, boat.Commits.Seal())
		}
		boat.Cfg.Place = "its backup" // the laptop may have sent that commit since
		boat.Restart()
		Check(t, boat.Commits.Seal())
		inherited := boat.LastRun(root)
		own := sealed(boat, Remove("mistake"))
		boat.Restart()
		if !boat.Commits.IsUnsent(own.Writer, own.First) {
			t.Errorf("%s: the copy takes its own commit for sent", where)
		}
		boat.LoseBlocks(inherited)
		boat.Offline.Store(true)
		refuses(boat, "--give-up")
	}
}

func TestRepair_ACommitThatCouldNotBeSentHasNotLeft(t *testing.T) {
	station, boat, _ := newVoyage(t)
	runs := []history.Info{sealed(boat, Put("first", "")), sealed(boat, Put("lost", "")), sealed(boat, Put("last", ""))}
	boat.LoseBlocks(runs[1])
	for i, run := range runs {
		if err := boat.Commits.EachRunChunk(ctx, run, func(chunk.Chunk) error { return nil }); (err != nil) != (i == 1) {
			t.Fatalf("sending run %d gives %v", i, err)
		}
	}
	repair(boat)
	boat.Call(station)
	Same(t, station.All(station.Head()), map[string]string{"first": Doc("first", ""), "last": Doc("last", "")})
}

func TestRepair_AnotherBoatsCommit(t *testing.T) {
	for _, buildsOnIt := range []bool{false, true} {
		_, boat, other := newVoyage(t)
		sealed(boat, Put("ours", ""))
		theirs := sealed(other, Put("mistake", ""))
		if Swap(other, boat); buildsOnIt {
			sealed(boat, Remove("mistake"))
		}
		boat.LoseBlocks(theirs)
		if boat.Offline.Store(true); buildsOnIt {
			refuses(boat, "--give-up")
			boat.Offline.Store(false)
		}
		repair(boat)
		if Swap(other, boat); (boat.All(boat.Head())["mistake"] == "") != buildsOnIt {
			t.Errorf("with a delete (%v), the boat has %v", buildsOnIt, boat.All(boat.Head()))
		}
	}
}

// givesUpWhatAnotherBoatHas returns what the shore has once the commit has settled too.
func givesUpWhatAnotherBoatHas(t *testing.T, laterToo bool) map[string]string {
	station, boat, other := newVoyage(t)
	lost := sealed(boat, Put("mistake", ""), Put("patched", `"m":1,"n":1`))
	Swap(boat, other)
	if sealed(boat, Remove("mistake"), Patch("patched", `"n":2`)); laterToo {
		Swap(boat, other)
	}
	boat.LoseBlocks(lost)
	other.Offline.Store(true)
	if giveUp(boat); !strings.Contains(losses(boat), "come back as conflicts") {
		t.Errorf("the warning is %q", losses(boat))
	}
	boat.Call(station)
	other.Offline.Store(false)
	return Sight(station, station.Head(), other.Head())
}

func TestGiveUp_WhatComesBackIsListedAsAConflict(t *testing.T) {
	Same(t, givesUpWhatAnotherBoatHas(t, false), map[string]string{
		"mistake": Doc("mistake", "") + " _deleted=false|true", "patched": Doc("patched", `"m":1,"n":2`) + " n=1|2"})
}

func TestGiveUp_NothingComesBackWithTheLaterOriginals(t *testing.T) {
	Same(t, givesUpWhatAnotherBoatHas(t, true), map[string]string{"patched": Doc("patched", `"m":1,"n":2`)})
}

// It takes --give-up. See journal/limits-of-recovery.md.
func TestKnownBugACommitThatWasGivenUpSettlesByWayOfAnotherBoat(t *testing.T) {
	knownbug.Expect(t, "the deleted record is back", func(t *testing.T) {
		if givesUpWhatAnotherBoatHas(t, false)["mistake"] != "" {
			t.Error("the deleted record is back")
		}
	})
}

func TestRepair_RecordOutOfReach(t *testing.T) {
	for way, want := range map[string]string{"in port": `"m":1,"n":2,"note"`, "put again": `"n":3}`, "put again and deleted": ""} {
		t.Run(way, func(t *testing.T) {
			station, boats := Port(t, 1)
			boat := boats[0]
			id := boat.FarOff()
			lost := sealed(boat, Put(id, ""))
			boat.CommitLines(Patch(id, `"n":1,"m":1`), Patch(IDOf(1), `"n":1`), Put("whole", ""))
			sealed(boat, Patch(id, `"n":2`), Patch("whole", `"n":1`))
			boat.LoseBlocks(lost)
			refuses(boat, fmt.Sprintf("[%q]", id))
			if err := recovery.Repair(ctx, boat.DB, recovery.RepairOptions{GiveUp: true}); !errors.Is(err, op.ErrUnreachable) {
				t.Errorf("--give-up gives %v", err)
			}
			if way == "in port" {
				boat.Online(func() { repair(boat) })
			} else {
				boat.CommitLines(Put(id, `"n":3`))
				if repair(boat); want == "" {
					boat.CommitLines(Remove(id))
				}
			}
			boat.Restart()
			Must(gc.Collect(ctx, boat.DB, gc.Policy{}))
			if Agrees(t, boat, station, West); len(boat.Commits.Holdings().Carried) > 0 {
				t.Error("something is set aside")
			}
			boat.Online(func() { boat.Call(station) })
			if got := station.All(station.Head())[id]; !strings.Contains(got, want) || want == "" && got != "" || len(ConflictsAt(station)) > 0 {
				t.Errorf("the shore has %s, and the conflicts %q", got, ConflictsAt(station))
			}
		})
	}
}

// In each, a lost commit had put h, and later ones patch it.
func TestRepair_PatchOfALostRecord(t *testing.T) {
	for name, c := range map[string]struct {
		before, after func(station, boat, other *Peer)
		want          string
	}{
		"put without the field, beside another's delete": {after: func(station, boat, _ *Peer) {
			boat.CommitLines(Put("h", `"y":6`))
			station.CommitLines(Remove("h"))
		}, want: Doc("h", `"y":6`) + " _deleted=false|true"},
		"put and then imported": {after: func(_, boat, _ *Peer) {
			boat.CommitLines(Put("h", `"z":4`))
			Import(boat, Doc("h", `"z":5`))
		}, want: Doc("h", `"z":5`) + " z=4|5"},
		"corrected": {after: func(_, boat, _ *Peer) { boat.CommitLines(Patch("h", `"z":4`)) }, want: Doc("h", `"x":0,"z":4`)},
		"deleted, beside another's edit": {
			before: func(_, boat, _ *Peer) { boat.CommitLines(Remove("h")) },
			after:  func(station, _, _ *Peer) { station.CommitLines(Patch("h", `"y":7`)) },
			want:   Doc("h", `"x":0,"y":7,"z":3`) + " _deleted=false|true"},
		"beside another boat's put": {after: func(_, boat, other *Peer) {
			other.CommitLines(Put("h", `"x":5`))
			Swap(other, boat)
			boat.CommitLines(Patch("h", `"y":6`))
		}, want: Doc("h", `"x":5,"y":6,"z":3`) + " z=3|null"},
	} {
		t.Run(name, func(t *testing.T) {
			station, boat, other := newVoyage(t, Put("h", `"x":0`))
			lost := sealed(boat, Put("h", `"x":1`))
			if boat.CommitLines(Patch("h", `"z":3`)); c.before != nil {
				c.before(station, boat, other)
			}
			lose(boat, lost.Tip)
			c.after(station, boat, other)
			Same(t, Sight(station, station.Head(), boat.Head()), map[string]string{"h": c.want})
		})
	}
}

func TestRepair_Imports(t *testing.T) {
	row := func(x int) string { return Doc("h", fmt.Sprint(`"x":`, x)) }
	for name, c := range map[string]struct {
		story     func(boat *Peer)
		x         int  // of the row that is then imported
		unchanged bool // it is left out
		want      string
	}{
		"the lost one is written again": {func(p *Peer) { lose(p, Import(p, row(1)).Root) }, 1, false, row(1)},
		"a copy is still known": {func(p *Peer) {
			lost := sealed(p, Put("lost", ""))
			Import(p, row(1))
			p.CommitLines(Patch("h", `"x":9`))
			lose(p, lost.Tip)
		}, 1, true, row(9)},
		"a copy is still corrected": {func(p *Peer) {
			lost := sealed(p, Put("lost", ""))
			Import(p, row(1))
			p.Restart()
			Import(p, row(2))
			lose(p, lost.Tip)
		}, 3, false, row(3)},
		"the copy of a correction replaces its import": {func(p *Peer) {
			Import(p, row(1))
			lost := sealed(p, Put("lost", ""))
			Import(p, row(2))
			lose(p, lost.Tip)
		}, 2, true, row(2)},
		"a copy of a copy is still known": {func(p *Peer) {
			first, second := sealed(p, Put("first", "")), sealed(p, Put("second", ""))
			Import(p, row(1))
			lose(p, second.Tip)
			lose(p, first.Tip)
		}, 1, true, row(1)},
		"a row that a patch showed stays known": {func(p *Peer) {
			p.CommitLines(Put("h", `"x":0`))
			lost := sealed(p, Put("lost", ""))
			p.CommitLines(Patch("h", `"x":1`))
			Import(p, row(1))
			p.CommitLines(Put("h", `"x":9`))
			lose(p, lost.Tip)
		}, 1, true, row(9)},
		"a row that a lost put showed stays": {func(p *Peer) {
			lost := sealed(p, Put("h", `"x":1`))
			Import(p, row(1))
			lose(p, lost.Tip)
		}, 1, true, row(1)},
		"a revert is lost": {func(p *Peer) {
			Import(p, row(1))
			lose(p, Revert(p, Import(p, row(2)).Root))
		}, 1, false, row(1)},
		"the undoing of a revert is lost": {func(p *Peer) { lose(p, Revert(p, Revert(p, Import(p, row(1)).Root))) }, 1, false, row(1)},
		"a revert is copied": {func(p *Peer) {
			lost := sealed(p, Put("lost", ""))
			Revert(p, Import(p, row(1)).Root)
			lose(p, lost.Tip)
		}, 1, false, row(1)},
		"a copy is reverted": {func(p *Peer) {
			lost := sealed(p, Put("lost", ""))
			Import(p, row(1))
			lose(p, lost.Tip)
			Revert(p, Must(p.Roots.Resolve(ctx, "")).Hash)
		}, 1, false, row(1)},
	} {
		t.Run(name, func(t *testing.T) {
			station, boat, _ := newVoyage(t)
			c.story(boat)
			r := Import(boat, row(c.x))
			if got := Sight(station, boat.Head())["h"]; (r.Unchanged == 1) != c.unchanged || got != c.want {
				t.Errorf("the import reports %+v, and the record is %s", r, got)
			}
		})
	}
}

func TestRepair_CountsTheRestOfACommandsParts(t *testing.T) {
	for lostPart := range 3 {
		_, boat, _ := newVoyage(t)
		parts := Must(boat.Write(ctx, head.Command{
			Parent: boat.Head(), Writer: head.ImportWriter, Header: history.Header{Kind: history.Import},
			Messages: func(record.Writer, uint64) []string { return []string{"one", "two", "three"} },
		}))
		lose(boat, parts[lostPart].Hash)
		var got []string
		for _, p := range history.PastFirst(Must(boat.Commits.PartsOf(ctx, boat.Commits.Holdings()))) {
			c := Must(boat.LoadRun(ctx, p.Info)).Commits[0]
			if c.IsCopy() {
				got = append(got, fmt.Sprint(c.Message, p.First, c.Before, c.After))
			}
		}
		if want := [][]string{{"two1 0 1", "three2 1 0"}, {"three1 0 0"}, nil}[lostPart]; !slices.Equal(got, want) {
			t.Errorf("without part %d, the copies are %q", lostPart, got)
		}
	}
}

// The power goes at each write of a repair in turn.
func TestRepair_PowerCut(t *testing.T) {
	_, boat, _ := newVoyage(t)
	disk := withCrashableDisk(boat)
	sealed(boat, Put("before", `"n":1`))
	lost := sealed(boat, Put("lost", ""))
	Import(boat, Doc("imported", ""))
	sealed(boat, Patch("before", `"n":2`))
	boat.CommitLines(Patch("before", `"n":3`))
	boat.LoseBlocks(lost)
	boat.Stop()

	cuts := powerCuts(boat, disk, func() {
		boat.Restart()
		repair(boat)
	})
	for i, cut := range cuts {
		boat.Stop()
		boat.Disk = cut
		boat.Restart()
		Check(t, boat.Cfg.Store.Scrub(ctx, func(chunk.Hash) {}))
		repair(boat)
		h := boat.Commits.Holdings()
		if got := Sight(boat, h.Head); len(got) != 2 || got["before"] != Doc("before", `"n":3`) || len(h.Carried) > 0 || !strings.Contains(losses(boat), "has lost commits") {
			t.Fatalf("after cut %d of %d the boat has %v, carries %v, and reports %q", i, len(cuts), got, h.Carried, losses(boat))
		}
	}
}
