package atlas

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/store/chunk"
)

func noneAshore(context.Context, []history.Stretch) bool { return true }
func noAnswer(context.Context, []history.Stretch) bool   { return false }

// loseBlocks drops the edits of a run from a peer's store, and the spares that would bring them back.
func (p *peer) loseBlocks(info history.Info) {
	var b chunk.Batch
	b.Delete(sparePrefix + info.Hash.String())
	check(p.sea.t, p.persist(&b))
	blocks := must(p.LoadRun(ctx, info)).Blocks
	p.stop()
	for _, name := range must(p.disk.List("/peer")) {
		if !strings.HasSuffix(name, ".pack") {
			continue
		}
		f := must(p.disk.OpenReadWrite("/peer/"+name, ""))
		data := make([]byte, must(f.Stat()).Size())
		must(f.ReadAt(data, 0))
		for at := range data[:max(0, len(data)-40)] {
			// A frame starts with its hash, after a header. A run that names the block has other bytes after it.
			if slices.Contains(blocks, chunk.Hash(data[at:])) && data[at+32] == 0 {
				must(f.WriteAt([]byte{data[at+33] ^ 6}, int64(at+33)))
			}
		}
		check(p.sea.t, f.Close())
	}
	p.restart()
	check(p.sea.t, p.store.Scrub(ctx, func(chunk.Hash) {}))
}

// lastRun seals, and returns the run of a peer's last commit.
func (p *peer) lastRun(root chunk.Hash) history.Info {
	_, parts, err := p.Outgoing(ctx)
	check(p.sea.t, err)
	return parts[slices.IndexFunc(parts, func(part history.Part) bool { return part.Tip == root })].Info
}

func TestAnyOneLostRunLeavesTheOthersToSettle(t *testing.T) {
	for seed := range uint64(sample(100) + 3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r, s := rand.New(rand.NewPCG(seed, 1)), newSea(t, 4)
			station, boats := s.add(), []*peer{s.add(), s.add(), s.add()}
			type made struct {
				by   *peer
				root chunk.Hash
			}
			records := map[string]made{}
			var versions []history.Version
			for n := range 25 {
				boat, id := boats[max(0, r.IntN(5)-2)], fmt.Sprint("r", n)
				switch r.IntN(10) {
				case 0, 1, 2:
					if other := boats[r.IntN(3)]; other != boat {
						swap(boat, other)
						swap(other, boat)
					}
					continue
				case 3:
					h, _, err := boat.Outgoing(ctx)
					check(t, err)
					check(t, boat.Advance(ctx, station.settle(history.Version{Bases: h.Head.Bases, Tips: h.Tips()})))
					continue
				case 4:
					records[id] = made{boat, must(boat.Import(ctx, lines(doc(id, "")), ImportOptions{})).Root}
				case 5:
					if len(versions) == 0 {
						continue
					}
					records[id] = made{boat, must(boat.Commit(ctx, lines(put(id, "")), &versions[r.IntN(len(versions))], "")).Root}
				case 6:
					boat.restart() // which ends its writer
					continue
				default:
					records[id] = made{boat, boat.commit(put(id, ""))}
				}
				check(t, boat.Seal())
				versions = append(versions, boat.Head())
			}
			boat := boats[0]
			_, parts, err := boat.Outgoing(ctx)
			if check(t, err); len(parts) == 0 {
				return
			}
			lost := parts[r.IntN(len(parts))].Info
			if r.IntN(2) == 0 {
				check(t, boat.Unshelve([]history.Info{lost}))
			} else {
				boat.loseBlocks(lost)
			}
			boat.offline.Store(true)
			check(t, boat.Salvage(ctx, noneAshore))
			boat.restart()
			if _, stranded := boat.Stranded(ctx); stranded {
				t.Fatal("it is still stranded")
			}
			boat.offline.Store(false)
			boats[1].offline.Store(true)
			boats[2].offline.Store(true)
			records["next"] = made{boat, boat.commit(put("next", ""))}
			h, _, err := boat.Outgoing(ctx)
			check(t, err)
			aboard := boat.all(h.Head)
			check(t, boat.Advance(ctx, station.settle(h.Head)))
			ashore := station.all(station.Head())
			for id, m := range records {
				if m.by == boat && m.root != lost.Tip && (aboard[id] == "" || ashore[id] == "") {
					t.Errorf("%s is %q aboard, and %q ashore", id, aboard[id], ashore[id])
				}
			}
			must(boat.Collect(ctx, Policy{}))
			boats[1].offline.Store(false)
			swap(boat, boats[1])
			swap(boats[1], boat)
			boat.all(boat.Head())
		})
	}
}

func TestAnImportThatWasCommittedAgainIsStillKnownToTheLog(t *testing.T) {
	s := newSea(t, 4)
	s.add()
	boat := s.add()
	must(boat.Import(ctx, lines(doc("early", `"n":1`)), ImportOptions{}))
	boat.commit(patch("early", `"n":2`))
	check(t, boat.Seal())
	lost := boat.lastRun(boat.commit(put("lost", "")))
	must(boat.Import(ctx, lines(doc("late", `"n":1`), doc("edited", `"n":1`)), ImportOptions{}))
	boat.loseBlocks(lost)
	check(t, boat.Salvage(ctx, noneAshore))

	boat.commit(patch("edited", `"seen":true`))
	w := must(boat.Import(ctx, lines(doc("early", `"n":1`), doc("edited", `"n":2`)), ImportOptions{}))
	if w.Unchanged != 1 || w.Changed != 1 {
		t.Errorf("a corrected file gives %+v", w)
	}
	for _, c := range must(boat.Get(ctx, boat.Head(), "edited")).Conflicts() {
		if c.Field == "n" {
			t.Errorf("the corrected row conflicts with its own first import: %+v", c)
		}
	}
}

func TestAnotherBoatsCommitIsNotGivenUpAtSeaIfOursBuildOnIt(t *testing.T) {
	s := newSea(t, 4)
	s.add()
	boat, other := s.add(), s.add()
	theirs := other.lastRun(other.commit(put("mistake", "")))
	swap(other, boat)
	boat.commit(remove("mistake"))
	check(t, boat.Seal())
	boat.loseBlocks(theirs)
	boat.offline.Store(true)
	if err := boat.Salvage(ctx, noAnswer); !errors.Is(err, op.ErrUnreachable) {
		t.Errorf("at sea, it gives %v", err)
	}
	boat.offline.Store(false)
	check(t, boat.Salvage(ctx, noneAshore))
	if swap(other, boat); len(boat.all(boat.Head())) > 0 {
		t.Error("the deleted record is back")
	}
}

func TestRepairNamesTheRecordsThatMustBePutAgainForReadsAtSea(t *testing.T) {
	_, boats := port(t, 1)
	boat := boats[0]
	id := boat.farOff()
	lost := boat.lastRun(boat.commit(put(id, "")))
	boat.commit(put("whole", ""))
	boat.commit(patch(id, `"n":1`), patch("whole", `"n":1`))
	check(t, boat.Seal())
	boat.loseBlocks(lost)
	check(t, boat.Salvage(ctx, noAnswer))
	if said := strings.Join(boat.store.Lost(), "\n"); !strings.Contains(said, fmt.Sprintf("[%q]", id)) {
		t.Errorf("the losses are %q", said)
	}
	boat.commit(put(id, `"n":1`))
	if _, err := boat.ask(boat.Head(), Query{Filter: west}); err != nil {
		t.Errorf("once it is put again, the kept area gives %v", err)
	}
}

func TestACorrectionThatWasCommittedAgainStillReplacesItsImport(t *testing.T) {
	for _, firstIsCopied := range []bool{false, true} {
		for _, newWriter := range []bool{false, true} {
			s := newSea(t, 4)
			station, boat := s.add(), s.add()
			var lost history.Info
			if firstIsCopied {
				lost = boat.lastRun(boat.commit(put("lost", "")))
			}
			must(boat.Import(ctx, lines(doc("row", `"n":1`)), ImportOptions{}))
			if !firstIsCopied {
				lost = boat.lastRun(boat.commit(put("lost", "")))
			}
			if boat.continuity.last = boat.state.Imports.Tip; newWriter {
				boat.restart()
			}
			must(boat.Import(ctx, lines(doc("row", `"n":2`)), ImportOptions{}))
			boat.loseBlocks(lost)
			check(t, boat.Salvage(ctx, noneAshore))
			station.settle(boat.Head())
			if row := must(station.Get(ctx, station.Head(), "row")); row.HasConflict() || string(row.Field("n")) != "2" {
				t.Errorf("with the first copied (%v) and a new writer (%v), the row is %+v", firstIsCopied, newWriter, row.Values())
			}
		}
	}
}

func TestNoLostFileOrSectorOfAStoreGoesUnreported(t *testing.T) {
	for _, collected := range []bool{false, true} {
		s := newSea(t, 4)
		station, boat, other := s.add(), s.unstarted(vfs.NewCrashableMem()), s.add()
		check(t, boat.start())
		station.commit(put("ashore", `"x":"`+strings.Repeat("x", 9000)+`"`))
		check(t, boat.Advance(ctx, station.settle()))
		_, _, err := boat.Keep(ctx, index.Filter{})
		check(t, errors.Join(err, boat.Tag("paper", must(boat.Resolve(ctx, "")))))
		must(boat.Import(ctx, lines(doc("imported", "")), ImportOptions{}))
		other.commit(put("swapped", ""))
		swap(other, boat)
		if collected {
			must(boat.Collect(ctx, Policy{Tight: true}))
		}
		boat.commit(put("small", ""))
		boat.offline.Store(true)
		notes := func() string {
			shelved := 0
			check(t, boat.runIndex.Each(func(history.Info) error { shelved++; return nil }))
			return fmt.Sprint(boat.Holdings(), shelved, must(boat.Tags()), must(boat.Kept()), must(boat.importLog()).root)
		}
		want, intact := notes(), boat.disk.(*vfs.MemFS)
		boat.stop()
		var files []string
		for _, dir := range []string{"", "index/"} {
			names, _ := intact.List("/peer/" + dir)
			for _, name := range names {
				if name != "index" && name != "LOCK" {
					files = append(files, dir+name)
				}
			}
		}
		for _, name := range files {
			for sector := int64(-1); 4096*sector < must(intact.Stat("/peer/"+name)).Size(); sector++ {
				if boat.disk = intact.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))}); sector < 0 {
					check(t, boat.disk.Remove("/peer/"+name))
				} else {
					zeroSector(boat, sector, name)
				}
				boat.restart()
				boat.restart()
				if got := notes(); got != want && len(boat.store.Lost()) == 0 {
					t.Errorf("without sector %d of %s, no loss is reported, and the notes are\n%s, not\n%s", sector, name, got, want)
				}
				boat.stop()
			}
		}
	}
}
