package atlastest

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/db/core"
	"tidewater/internal/db/recovery"
	"tidewater/internal/db/view"
	"tidewater/internal/merge/recipe"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
	"tidewater/test/crashdisk"
)

// Same ends the test unless two answers are equal.
func Same(t testing.TB, got, want map[string]string) {
	t.Helper()
	for id := range maps.Keys(want) {
		if got[id] != want[id] {
			t.Fatalf("record %q is %.300q, want %.300q", id, got[id], want[id])
		}
	}
	if len(got) != len(want) {
		t.Fatalf("got %d records, want %d", len(got), len(want))
	}
}

// Sighting returns the id and fields of the nth of many records, on a grid of 20 by 20 degrees.
func Sighting(n int) (id, fields string) {
	return fmt.Sprintf("r%07d", n*7919%1000003), fmt.Sprintf(`"scientificName":"Species %d","decimalLongitude":%d.5,"decimalLatitude":%d.5,"eventDate":"%d-06","note":"%s"`,
		n%7, n%20, n/20%20, 1950+n%70, strings.Repeat("n", 100))
}

// Sightings returns records from to to, as lines and by id.
func Sightings(from, to int) (docs []string, byID map[string]string) {
	byID = map[string]string{}
	for n := from; n < to; n++ {
		id, fields := Sighting(n)
		docs = append(docs, Doc(id, fields))
		byID[id] = docs[len(docs)-1]
	}
	return docs, byID
}

// IDOf returns the id of the nth sighting.
func IDOf(n int) string {
	id, _ := Sighting(n)
	return id
}

// Port returns a station with settled sightings, and boats that keep the west and are at sea.
func Port(t *testing.T, boats int) (*Peer, []*Peer) {
	sea := NewSea(t, 7)
	station := sea.Add()
	station.CommitSightings(0, 3000)
	root := station.Settle()
	for range boats {
		boat := sea.Add()
		Check(t, boat.Keeper.Advance(ctx, root))
		if _, records, err := boat.Keeper.Keep(ctx, West); err != nil || records != 750 {
			t.Fatalf("kept %d records: %v", records, err)
		}
		boat.Offline.Store(true)
	}
	return station, sea.Peers[1:]
}

// Online runs f with the boat in range.
func (p *Peer) Online(f func()) {
	p.Offline.Store(false)
	defer p.Offline.Store(true)
	f()
}

// Agrees checks a boat's offline answer against the station's scan of the same commits.
func Agrees(t *testing.T, boat, station *Peer, filter index.Filter) {
	t.Helper()
	got, err := boat.Ask(boat.Head(), view.Query{Filter: filter})
	Check(t, err)
	boat.Online(func() {
		settled := history.Settled(Must(station.Roots.Merge(ctx, boat.Head())).Hash)
		Same(t, got, Must(station.Ask(settled, view.Query{Filter: filter, Range: index.Documents})))
	})
}

// Swap gives one boat the commits of another.
func Swap(from, to *Peer) {
	var missed []record.Writer
	for again := true; again; again = len(missed) > 0 {
		parcel := Must(from.Pack(ctx, to.Commits.Holdings().Without(missed), func(c chunk.Chunk) error { return to.Cfg.Store.Put(c, chunk.Chunk{}) }))
		if Check(to.Sea.T, to.Unpack(ctx, parcel)); missed != nil {
			return
		}
		missed = Must(to.Missed(ctx, parcel))
	}
}

// FarOff returns the id of a sighting that a boat can't read at sea.
func (p *Peer) FarOff() string {
	for n := 10; ; n += 20 {
		if _, err := p.Views.Get(core.Offline(ctx), p.Head(), IDOf(n)); err != nil {
			return IDOf(n)
		}
	}
}

// Backup returns what a power cut would leave of the peer's disk.
func (p *Peer) Backup() *crashdisk.Disk {
	return p.Disk.(*crashdisk.Disk).CrashClone(vfs.CrashCloneCfg{})
}

// Restore starts a copy of a folder, which has the same key.
func (s *Sea) Restore(backup *crashdisk.Disk, notes string) *Peer {
	p := s.Unstarted(backup.CrashClone(vfs.CrashCloneCfg{}))
	p.Cfg.Signer, p.Cfg.NoteDir = NewSigner(0), notes
	Check(s.T, p.Start())
	return p
}

// Pick returns one of some things.
func Pick[T any](rng *rand.Rand, from []T) T { return from[rng.IntN(len(from))] }

// West has the sightings whose number leaves 0 to 4 of 20, and East those that leave 15 to 19.
var West, East = index.Filter{BBox: "0,0,5,20"}, index.Filter{BBox: "15,0,20,20"}

// CommitSightings puts those from from to to, in one commit.
func (p *Peer) CommitSightings(from, to int) chunk.Hash {
	var puts []string
	for n := from; n < to; n++ {
		puts = append(puts, Put(Sighting(n)))
	}
	return p.CommitLines(puts...)
}

// LoseBlocks drops the edits of a run from a peer's store, and the spares that would bring them back.
func (p *Peer) LoseBlocks(info history.Info) {
	p.LoseSpare(info)
	p.DamageBlocks(info)
}

// LoseSpare deletes a run's spare.
func (p *Peer) LoseSpare(info history.Info) {
	others := func(name string) bool { return !strings.HasSuffix(name, info.Hash.String()) }
	Check(p.Sea.T, p.Cfg.Store.DropSpares(slices.DeleteFunc(Must(p.Cfg.Store.Spares()), others)))
}

// DamageBlocks is LoseBlocks, but leaves the spare.
func (p *Peer) DamageBlocks(info history.Info) {
	blocks := Must(p.LoadRun(ctx, info)).Blocks
	p.Stop()
	for _, name := range Must(p.Disk.List("/peer")) {
		if !strings.HasSuffix(name, ".pack") {
			continue
		}
		f := Must(p.Disk.OpenReadWrite("/peer/"+name, ""))
		data := make([]byte, Must(f.Stat()).Size())
		Must(f.ReadAt(data, 0))
		for at := range data[:max(0, len(data)-40)] {
			// A frame starts with its hash, after a header of 13 bytes. A run that names the block has other bytes around it.
			if slices.Contains(blocks, chunk.Hash(data[at:])) && at >= 13 && data[at-13] == 1 && data[at+32] == 0 {
				Must(f.WriteAt([]byte{data[at+33] ^ 6}, int64(at+33)))
			}
		}
		Check(p.Sea.T, f.Close())
	}
	p.Restart()
	Check(p.Sea.T, p.Cfg.Store.Scrub(ctx, func(chunk.Hash) {}))
}

// LastRun seals, and returns the run of a peer's last commit.
func (p *Peer) LastRun(root chunk.Hash) history.Info {
	_, parts, err := p.Commits.Outgoing(ctx)
	Check(p.Sea.T, err)
	return parts[slices.IndexFunc(parts, func(part history.Part) bool { return part.Tip == root })].Info
}

// Call has a station settle all that a boat holds, and moves the boat to that root.
func (p *Peer) Call(station *Peer) {
	newest := func() (chunk.Hash, error) { return station.Head().Bases[0], nil }
	Check(p.Sea.T, recovery.AroundCall(ctx, p.DB, newest, func() error {
		h, _, err := p.Commits.Outgoing(ctx)
		Check(p.Sea.T, err)
		return p.Keeper.Advance(ctx, station.Settle(history.Version{Bases: h.Head.Bases, Tips: h.Tips()}))
	}))
}

// ConflictsAt lists the conflicts at a peer's head, each as id.field and its values.
func ConflictsAt(p *Peer) (all []string) {
	Must(p.Views.Query(ctx, p.Head(), view.Query{Range: index.Conflicts}, func(key []byte, state record.State) error {
		for _, c := range state.Conflicts() {
			line := fmt.Sprintf("%s.%s", index.ID(key), c.Field)
			for _, v := range c.Values {
				line += " " + string(v.JSON)
			}
			all = append(all, line)
		}
		return nil
	}))
	return all
}

// WithoutRecipes is for a peer whose disk may fail, which a link's recipes would take for a bug.
type WithoutRecipes struct{ Link }

func (WithoutRecipes) Rebuild(context.Context, recipe.Order, *extsort.Set) error { return nil }

// KeptArea is what the boat of BoatWithAPatch keeps.
var KeptArea = index.Filter{Species: []string{"Species 1"}}

// BoatWithAPatch returns a station, and a boat that keeps an area and has patched a record of another, which it has released.
func BoatWithAPatch(t *testing.T, disk vfs.FS) (station, boat *Peer) {
	s := NewSea(t, 4)
	station, boat = s.Add(), s.Unstarted(disk)
	var puts []string
	for i := range 120 {
		puts = append(puts, Put(fmt.Sprint("r", i), fmt.Sprintf(`"scientificName":"Species %d"`, i%4)))
	}
	station.CommitLines(puts...)
	boat.Cfg.Network = WithoutRecipes{Link{Peer: boat}}
	Check(t, boat.Start())
	Check(t, boat.Keeper.Advance(ctx, station.Settle()))
	other := index.Filter{Species: []string{"Species 2"}}
	for _, f := range []index.Filter{KeptArea, other} {
		_, _, err := boat.Keeper.Keep(ctx, f)
		Check(t, err)
	}
	boat.CommitLines(Patch("r2", `"n":1`))
	Must(boat.Keeper.Release(ctx, &other))
	return station, boat
}
