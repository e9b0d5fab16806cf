package restore_test

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	. "tidewater"
	"tidewater/internal/db/core"
	"tidewater/internal/store/chunk"
	. "tidewater/test/harness"
	"tidewater/test/knownbug"
)

// useOnTwoMachines has one and other work on two copies of a peer's folder, and puts their files together as a synced
// drive does. Of a file that both have changed, one's keeps the name if keeps says so, and the loser is renamed.
func useOnTwoMachines(p *TestPeer, one, other func(), keeps func(name string) bool, rename func(name string) string) {
	read := func() map[string][]byte {
		Stop(p)
		files := map[string][]byte{}
		Check(p.T, fs.WalkDir(os.DirFS(p.Dir), ".", func(path string, d fs.DirEntry, err error) error {
			if err == nil && d.Type().IsRegular() {
				files[path], err = os.ReadFile(filepath.Join(p.Dir, path))
			}
			return err
		}))
		return files
	}
	open := func(files map[string][]byte) {
		Check(p.T, os.RemoveAll(p.Dir))
		for path, data := range files {
			Check(p.T, os.MkdirAll(filepath.Dir(filepath.Join(p.Dir, path)), 0o700))
			Check(p.T, os.WriteFile(filepath.Join(p.Dir, path), data, 0o600))
		}
		p.Gate = nil
		p.OpenAtRest()
	}
	before := read()
	open(before)
	one()
	ours := read()
	open(before)
	other()
	others := read()
	for path, old := range before {
		if _, kept := others[path]; !kept && bytes.Equal(ours[path], old) {
			delete(ours, path)
		}
	}
	for path, theirs := range others {
		mine, has := ours[path]
		old, had := before[path]
		switch dir, name := filepath.Split(path); {
		case had && bytes.Equal(theirs, old) || has && bytes.Equal(theirs, mine):
		case !has || had && bytes.Equal(mine, old):
			ours[path] = theirs
		case keeps(name):
			ours[dir+rename(name)] = theirs
		default:
			ours[path], ours[dir+rename(name)] = theirs, mine
		}
	}
	open(ours)
}

func always(string) bool { return true }

func conflicted(name string) string {
	ext := filepath.Ext(name)
	return strings.TrimSuffix(name, ext) + " (conflicted copy 2024-05-09)" + ext
}

func TestSyncedDrive_LosesNoCommit(t *testing.T) {
	works := map[string]func(p *TestPeer, n int){
		"puts":   func(p *TestPeer, n int) { p.MustCommit(Put(n)); p.MustCommit(Put(n + 1)) },
		"import": func(p *TestPeer, n int) { Must(p.Import(Patient, Sightings(n, n+2), ImportOptions{})) },
		"sealed_without_a_spare": func(p *TestPeer, n int) {
			Must(p.Import(Patient, Sightings(n, n+1), ImportOptions{}))
			p.MustCommit(Put(n + 1))
			Check(p.T, p.Core().Store.DropSpares(Must(p.Core().Store.Spares())))
		},
		"put_after_a_sync": func(p *TestPeer, n int) { p.MustCommit(Put(n)); p.MustSync(); p.MustCommit(Put(n + 1)) },
	}
	drives := map[string]struct {
		keeps  func(string) bool
		rename func(string) string
	}{
		"one_side_stays": {always, conflicted},
		"packs_stay":     {func(name string) bool { return strings.HasSuffix(name, ".pack") }, func(name string) string { return name + "..path2" }},
		"journals_stay": {
			func(name string) bool { return strings.HasSuffix(name, ".journal") },
			func(name string) string {
				return string(bytes.ToUpper([]byte(strings.ReplaceAll(name, ".", "~")))) + "1"
			},
		},
	}
	for first, one := range works {
		for second, other := range works {
			for name, drive := range drives {
				t.Run(first+"/"+second+"/"+name, func(t *testing.T) {
					t.Parallel()
					f := NewFleet(t, 1, 4)
					boat := f.Join("boat")
					boat.MustCommit(Put(0))
					useOnTwoMachines(boat, func() { one(boat, 1) }, func() { other(boat, 3) }, drive.keeps, drive.rename)
					if r := boat.MustSync(); r.Carried > 0 || r.Conflicts > 0 {
						t.Errorf("sync gives %+v", r)
					}
					for n := range 5 {
						if !boat.Has(IDOf(n)) || !f.Stations[0].Has(IDOf(n)) {
							t.Errorf("record %d is missing", n)
						}
					}
					if r := boat.MustSync(); r.Commits > 0 || !Must(boat.Repair(Patient)).Whole {
						t.Errorf("the next sync gives %+v", r)
					}
				})
			}
		}
	}
}

func TestSyncedDrive(t *testing.T) {
	newBoat := func(t *testing.T) (*Fleet, *TestPeer) {
		t.Parallel()
		f := NewFleet(t, 1, 4)
		return f, f.Join("boat")
	}
	t.Run("shows_both_sides_at_sea", func(t *testing.T) {
		f, boat := newBoat(t)
		f.CutOff(true)
		useOnTwoMachines(boat, func() { boat.MustCommit(Put(1)) }, func() { boat.MustCommit(Put(2)) }, always, conflicted)
		if !boat.Has(IDOf(1)) || !boat.Has(IDOf(2)) || len(boat.Core().Lost()) > 0 {
			t.Errorf("the boat has %q, and warns of %q", boat.All(""), boat.Core().Lost())
		}
	})
	t.Run("takes_the_other_sides_tags_and_kept_queries", func(t *testing.T) {
		_, boat := newBoat(t)
		Must(boat.Tag(Patient, "removed", ""))
		var ours, theirs string
		useOnTwoMachines(boat, func() {
			ours = Must(boat.Tag(Patient, "both", boat.MustCommit(Put(1))))
			Check(t, boat.Untag(Patient, "removed"))
		}, func() {
			theirs = Must(boat.Tag(Patient, "leg-2", boat.MustCommit(Put(2))))
			Must(boat.Tag(Patient, "both", theirs))
			Must(boat.Keep(Patient, Filter{IDFrom: "r"}))
		}, always, conflicted)
		if lost := boat.MustSync().Lost; len(lost) != 2 || !strings.Contains(lost[0], "tag both, which named root "+theirs) {
			t.Errorf("sync warns of %q", lost)
		}
		if s := Must(boat.Status(Patient)); !maps.Equal(s.Tags, map[string]string{"both": ours, "leg-2": theirs}) || len(s.Kept) != 1 || len(boat.All("leg-2")) != 1 {
			t.Errorf("the tags are %v, and %d queries are kept", s.Tags, len(s.Kept))
		}
	})
	for _, file := range []string{".journal", ".pack"} {
		t.Run("knows_a_stray_whose_first_record_is_damaged/"+file, func(t *testing.T) {
			_, boat := newBoat(t)
			boat.MustCommit(Put(1))
			other := copyWhileOpen(boat)
			Must(other.Import(Patient, Sightings(2, 3), ImportOptions{}))
			other.MustCommit(Put(3))
			Stop(other)
			path := Must(filepath.Glob(filepath.Join(other.Dir, "store", "*"+file)))[0]
			data := Must(os.ReadFile(path))
			clear(data[:8])
			Check(t, os.WriteFile(filepath.Join(boat.Dir, "store", conflicted(filepath.Base(path))), data, 0o600))
			_, err := boat.Sync(Patient, SyncOptions{})
			if file == ".pack" && (err != nil || !boat.Has(IDOf(2))) { // the journal's commit follows one that is in no file
				t.Errorf("the sync gives %v, and the boat has %q", err, boat.All(""))
			} else if file == ".journal" && (err == nil || !strings.Contains(err.Error(), "conflicted copy")) {
				t.Errorf("the sync gives %v", err)
			}
		})
	}
	t.Run("keeps_what_both_copies_of_an_only_station_have_settled", func(t *testing.T) {
		f, _ := newBoat(t)
		s := f.Stations[0]
		settle := func(n int) func() { return func() { Must(s.Import(Patient, Sightings(n, n+1), ImportOptions{})) } }
		useOnTwoMachines(s, settle(1), settle(2), always, conflicted)
		if s.MustSync(); !s.Has(IDOf(1)) || !s.Has(IDOf(2)) {
			t.Errorf("the station has %q", s.All(""))
		}
	})
	for name, keeps := range map[string]func(string) bool{"the_earlier": always, "the_later": func(string) bool { return false }} {
		t.Run("keeps_what_a_station_wrote_to_a_pack_that_the_other_copy_had_left/with_the_receipt_of_"+name, func(t *testing.T) {
			f, _ := newBoat(t)
			s := f.Stations[0]
			settle := func(n int) { Must(s.Import(Patient, Sightings(n, n+1), ImportOptions{})) }
			useOnTwoMachines(s, func() { settle(1) }, func() { settle(2); acceptLoss(s); s.MustCollect() }, keeps, conflicted)
			if s.MustSync(); !s.Has(IDOf(1)) || !s.Has(IDOf(2)) {
				t.Errorf("the station has %q", s.All(""))
			}
		})
	}
	for _, stays := range []string{".journal", ".pack"} {
		t.Run("settles_a_stations_commit_on_the_other_copys_root/with_its_own"+stays, func(t *testing.T) {
			f, _ := newBoat(t)
			s := f.Stations[0]
			work := func(n int) func() {
				return func() { Must(s.Import(Patient, Sightings(n, n+1), ImportOptions{})); s.MustCommit(Put(n + 1)) }
			}
			useOnTwoMachines(s, work(1), work(3), func(name string) bool { return strings.HasSuffix(name, stays) }, conflicted)
			if r := s.MustSync(); !r.Settled || len(s.All("")) != 4 {
				t.Errorf("the sync gives %+v, and the station has %q", r, s.All(""))
			}
		})
	}
	t.Run("fails_for_commits_that_it_cannot_take_in", func(t *testing.T) {
		f, boat := newBoat(t)
		other := f.Join("boat")
		other.MustCommit(Put(2))
		boat.MustCommit(Put(1))
		stray := filepath.Join(boat.Dir, "store", "theirs")
		Check(t, os.WriteFile(stray, Must(os.ReadFile(filepath.Join(other.Dir, "store", "commits.journal"))), 0o600))
		_, syncErr := boat.Sync(Patient, SyncOptions{})
		_, repairErr := boat.Repair(Patient)
		for _, err := range []error{syncErr, repairErr} {
			if err == nil || !strings.Contains(err.Error(), `"theirs"`) {
				t.Errorf("it gives %v", err)
			}
		}
		if Check(t, os.Remove(stray)); !f.Stations[0].Has(IDOf(1)) || boat.MustSync().Commits > 0 {
			t.Error("the boat's own commit has waited")
		}
	})
	t.Run("leaves_other_files_alone", func(t *testing.T) {
		_, boat := newBoat(t)
		files := map[string]string{".DS_Store": "\x00\x00\x00\x01Bud1\x00\x00\x10\x00\x00\x00\x08\x00", "._commits.journal": string(Noise(1, 4096)),
			"desktop.ini": "[.ShellClassInfo]\r\n", "empty.pack": "", "zeros.pack": "\x01" + strings.Repeat("\x00", 99)}
		for name, text := range files {
			Check(t, os.WriteFile(filepath.Join(boat.Dir, "store", name), []byte(text), 0o600))
		}
		boat.Reopen(boat.Options())
		if lost := boat.MustSync().Lost; len(lost) > 0 || !Must(boat.Repair(Patient)).Whole {
			t.Errorf("sync warns of %q", lost)
		}
		for name := range files {
			Must(os.Stat(filepath.Join(boat.Dir, "store", name)))
		}
	})
}

func TestSyncedDrive_KeepsBothHeadsAtSea(t *testing.T) {
	for name, keeps := range map[string]func(string) bool{
		"the_earlier_stays": always,
		"the_later_stays":   func(string) bool { return false },
		"packs_stay":        func(name string) bool { return strings.HasSuffix(name, ".pack") },
		"journals_stay":     func(name string) bool { return strings.HasSuffix(name, ".journal") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := NewFleet(t, 1, 4)
			f.Load(300)
			boat := f.Join("boat")
			Must(boat.Keep(Patient, Filter{IDFrom: "r"}))
			earlier := func() { Must(boat.Import(Patient, Sightings(300, 302), ImportOptions{})); boat.MustCommit(Put(302)) }
			later := func() { boat.MustCommit(Put(303)); boat.MustSync(); boat.MustCommit(Put(304)); f.CutOff(true) }
			useOnTwoMachines(boat, earlier, later, keeps, conflicted)
			if got, err := boat.Ask(Patient, Query{Filter: Filter{IDFrom: "r"}}); len(got) != 305 || err != nil {
				t.Errorf("the kept query has %d records, with the error %v", len(got), err)
			}
		})
	}
}

func TestSyncedDrive_BringsFilesToAnOpenFolder(t *testing.T) {
	for work, save := range map[string]func(*TestPeer){
		"put":    func(p *TestPeer) { p.MustCommit(Put(2)) },
		"import": func(p *TestPeer) { Must(p.Import(Patient, Sightings(2, 3), ImportOptions{})) },
	} {
		for name, next := range map[string]func(*TestPeer){
			"sync":    func(*TestPeer) {},
			"put":     func(p *TestPeer) { p.MustCommit(Put(1)) },
			"restart": func(p *TestPeer) { p.Reopen(p.Options()) },
		} {
			t.Run(work+"/"+name, func(t *testing.T) {
				t.Parallel()
				f := NewFleet(t, 1, 4)
				boat := f.Join("boat")
				boat.MustCommit(Put(1))
				other := copyWhileOpen(boat)
				save(other)
				Stop(other)
				for _, file := range Must(os.ReadDir(filepath.Join(other.Dir, "store"))) {
					from, to := filepath.Join(other.Dir, "store", file.Name()), filepath.Join(boat.Dir, "store", file.Name())
					if ours, _ := os.ReadFile(to); !file.IsDir() && !bytes.Equal(ours, Must(os.ReadFile(from))) {
						Check(t, os.Rename(from, to))
					}
				}
				next(boat)
				if boat.MustSync(); !f.Stations[0].Has(IDOf(1)) || !f.Stations[0].Has(IDOf(2)) {
					t.Errorf("the station has %q", f.Stations[0].All(""))
				}
			})
		}
	}
}

// rewritePacks has a peer move all that it holds to a new pack.
func rewritePacks(p *TestPeer, seed int) {
	junk := chunk.New(Noise(seed, 1<<20))
	Check(p.T, p.Core().Store.Put(junk, chunk.Chunk{}))
	sweep := chunk.Sweep{Since: time.Now().Add(-time.Hour), Spent: []chunk.Hash{junk.Hash}, SpentSince: time.Now().Add(time.Hour),
		Mark: func(_, _ func(chunk.Hash) bool) error { return nil }}
	if stats := Must(p.Core().Store.Sweep(Patient, sweep)); stats.PacksRewritten == 0 {
		p.T.Fatalf("the collection gives %+v", stats)
	}
}

func TestSyncedDrive_OpensThoughBothCopiesHaveCollected(t *testing.T) {
	ownJournal := func(name string) bool { return strings.HasPrefix(name, "commits.") }
	for _, role := range []string{"boat", "only_station"} {
		for i, times := range [][2]int{{1, 1}, {1, 2}, {2, 1}, {1, 1}, {1, 2}, {2, 1}} {
			keeps := []func(string) bool{always, ownJournal}[i/3]
			t.Run(fmt.Sprint(role, times), func(t *testing.T) {
				t.Parallel()
				f := NewFleet(t, 1, 4)
				p := f.Stations[0]
				if f.Load(50); role == "boat" {
					p = f.Join("boat")
				}
				Must(p.Tag(Patient, "before", ""))
				work := func(n, collections int) func() {
					return func() {
						for i := range collections {
							Must(p.Import(Patient, Sightings(n+i, n+i+1), ImportOptions{}))
							rewritePacks(p, n+i)
						}
						Must(p.Tag(Patient, IDOf(n), p.MustCommit(Put(n+collections))))
					}
				}
				useOnTwoMachines(p, work(50, times[0]), work(60, times[1]), keeps, conflicted)
				p.MustSync()
				records, tags := len(f.Stations[0].All("")), Must(p.Status(Patient)).Tags
				if records != 52+times[0]+times[1] || len(tags) != 3 || !Must(p.Repair(Patient)).Whole {
					t.Errorf("the atlas has %d records, and the tags are %v", records, tags)
				}
			})
		}
	}
}

func TestSyncedDrive_BringsACollectionToAnOpenFolder(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	boat := f.Join("boat")
	Must(boat.Import(Patient, Sightings(1, 2), ImportOptions{}))
	other := copyWhileOpen(boat)
	rewritePacks(other, 1)
	Stop(other)
	for _, path := range Must(filepath.Glob(filepath.Join(other.Dir, "store", "*.pack"))) {
		Check(t, os.Rename(path, filepath.Join(boat.Dir, "store", filepath.Base(path))))
	}
	if boat.MustCollect(); len(Must(boat.Core().Store.Strays("commits"))) > 0 || !boat.Has(IDOf(1)) {
		t.Error("the collection has gone by only a part of the folder")
	}
}

func TestSyncedDrive_KeepsWhatOneCopyHasSettledOfACommonCommit(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	boat := f.Join("boat")
	Must(boat.Keep(Patient, Filter{IDFrom: "r"}))
	boat.MustCommit(Put(1))
	note := boat.NoteOfLastCommit()
	one := func() { Check(t, os.Remove(note)); boat.MustCommit(Put(2)) }
	other := func() { // the machine on which the writer goes on
		Check(t, os.WriteFile(note, nil, 0o600))
		boat.MustCommit(Put(3))
		boat.MustSync()
		f.CutOff(true)
	}
	useOnTwoMachines(boat, one, other, always, conflicted)
	if got, err := boat.Ask(Patient, Query{Filter: Filter{IDFrom: "r"}}); len(got) != 3 || err != nil {
		t.Errorf("the kept query has %d records, with the error %v", len(got), err)
	}
}

func TestKnownBugASyncedDriveCanEndAKeptAreaAtSea(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "the kept query gives", func(t *testing.T) {
		f := NewFleet(t, 1, 4)
		f.Load(300)
		boat, area := f.Join("boat"), Filter{BBox: "-171,-81,-169,-79"}
		Must(boat.Keep(Patient, area))
		put := func(id string) {
			boat.MustCommit(`{"op":"put","doc":{"occurrenceID":"` + id + `","decimalLongitude":-170,"decimalLatitude":-80}}`)
		}
		synced, pending := func() { put("haul-1"); boat.MustSync() }, func() { put("haul-2"); f.CutOff(true) }
		useOnTwoMachines(boat, synced, pending, always, conflicted)
		if got, err := boat.Ask(Hasty, Query{Filter: area}); len(got) != 2 || err != nil {
			t.Errorf("the kept query gives %d records, and %v", len(got), err)
		}
	})
}

// Each laptop commits (c), syncs (s) and collects (g) in some order, with one commit pending on both at the start.
func TestSyncedDrive_LeavesOutNoRecordOfEitherCopy(t *testing.T) {
	drives := map[string]func(string) bool{
		"first":   always,
		"journal": func(name string) bool { return strings.HasPrefix(name, "commits.") },
		"packs":   func(name string) bool { return !strings.HasPrefix(name, "commits.") },
	}
	for drive, keeps := range drives {
		for _, one := range []string{"cg", "gcg", "csg"} {
			for _, other := range []string{"csg", "cscsg", "csgc"} {
				t.Run(drive+"/"+one+"/"+other, func(t *testing.T) {
					t.Parallel()
					f := NewFleet(t, 1, 4)
					boat, records := f.Join("boat"), 1
					Must(boat.Keep(Patient, Filter{IDFrom: "r"}))
					boat.MustCommit(Put(1))
					note := boat.NoteOfLastCommit()
					work := func(steps string) {
						for i, step := range steps {
							switch step {
							case 'c':
								records++
								boat.MustCommit(Put(records))
							case 's':
								boat.MustSync()
							case 'g':
								boat.MustCollect()
								rewritePacks(boat, 100*records+i)
							}
						}
					}
					useOnTwoMachines(boat, func() { Check(t, os.Remove(note)); work(one) }, func() {
						Check(t, os.WriteFile(note, nil, 0o600)) // the writer goes on here
						work(other)
						f.CutOff(true)
					}, keeps, conflicted)
					if got, err := boat.Ask(Patient, Query{Filter: Filter{IDFrom: "r"}}); len(got) != records || err != nil {
						t.Errorf("the kept query has %d records of %d, with the error %v", len(got), records, err)
					}
				})
			}
		}
	}
}

// Neither laptop has the commit that lies between their two roots. Without the seals' word on those, a read may only fail.
func TestSyncedDrive_LeavesOutNoRecordAfterAThirdMembersCommit(t *testing.T) {
	for name, keeps := range map[string]func(string) bool{
		"the earlier's files": always,
		"the later's files":   func(string) bool { return false },
		"the later's journal": func(name string) bool { return !strings.HasPrefix(name, "commits.") },
	} {
		for _, proved := range []bool{true, false} {
			t.Run(fmt.Sprint(name, "/", proved), func(t *testing.T) {
				t.Parallel()
				f := NewFleet(t, 1, 4)
				boat, all := f.Join("boat"), Query{Filter: Filter{IDFrom: "r"}}
				Must(boat.Keep(Patient, all.Filter))
				boat.MustCommit(Put(1))
				mayRefuse := !proved
				work := func(n int) {
					settled := f.Stations[0]
					settled.MustCommit(Put(n))
					settled.MustSync()
					boat.MustCommit(Put(n + 1))
					boat.MustSync()
					db := boat.Core().DB
					mayRefuse = mayRefuse || len(db.Ancestry().Summaries.Of(db.Head().Bases[0]).Holds) == 0 // not every seal has one
					if boat.MustCommit(Put(n + 2)); !proved {
						var b chunk.Batch
						Check(t, boat.Core().Store.ScanMeta("pedigree/", func(key string, _ []byte) error { b.Delete(key); return nil }))
						Check(t, boat.Core().Store.Apply(&b))
					}
				}
				useOnTwoMachines(boat, func() { work(2) }, func() { work(5); f.CutOff(true) }, keeps, conflicted)
				got, err := boat.Ask(core.Offline(Patient), all)
				if refused := mayRefuse && errors.Is(err, ErrUnreachable); !refused && (len(got) != 7 || err != nil) {
					t.Errorf("the kept query has %d records, with the error %v", len(got), err)
				}
				boat.MustCommit(Put(8))
				f.CutOff(false)
				if boat.MustSync(); len(boat.All("")) != 8 {
					t.Errorf("in port there are %d records", len(boat.All("")))
				}
			})
		}
	}
}
