package atlas_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/blame"
	"tidewater/internal/db/gc"
	"tidewater/internal/db/roots"
	"tidewater/internal/db/view"
	"tidewater/internal/model/history"
)

func TestAnEditOnACollectedRootNeedsARecordThatWasThere(t *testing.T) {
	station := NewSea(t, 4).Add()
	var puts []string
	for _, id := range []string{"same", "gone", "back", "replaced", "deleted", "contested"} {
		puts = append(puts, Put(id, `"n":1`))
	}
	first := station.CommitLines(puts...)
	station.CommitLines(Remove("gone"), Remove("back"), Remove("contested"))
	Must(station.CommitOn(ctx, Lines(Patch("contested", `"n":2`)), first.String(), ""))
	root := station.Settle().Hash
	station.CommitLines(Put("back", `"n":2`), Put("new", `"n":2`), Put("replaced", `"n":2`), Remove("deleted"), Remove("contested"))
	station.Settle()
	Must(gc.Expire(ctx, station.DB, -time.Hour, nil))
	Must(gc.Collect(ctx, station.DB, gc.Policy{Grace: -time.Hour, CacheBytes: 1 << 30}))
	if !station.IsCollected(root) {
		t.Fatal("the root is retained")
	}
	for id, was := range map[string]bool{"same": true, "replaced": true, "deleted": true, "contested": true, "gone": false, "back": false, "new": false, "never": false} {
		for _, edit := range []string{Patch(id, `"x":1`), Remove(id)} {
			if _, err := station.CommitOn(ctx, Lines(edit), root.String(), ""); was && err != nil || !was && !errors.Is(err, op.ErrBadInput) {
				t.Errorf("%s gives %v", edit, err)
			}
		}
	}
}

// However many edits the root has, a record that was deleted there comes back only as a conflict with a later delete.
func TestAPatchOnALargeCollectedRootRevivesNothingInSilence(t *testing.T) {
	station := NewSea(t, 4).Add()
	empty := station.Head()
	for n := range 5 {
		Must(station.Commit(ctx, Lines(Put("crowded", fmt.Sprintf(`"pad":"%d%s"`, n, strings.Repeat("x", 900_000)))), &empty, ""))
	}
	station.CommitLines(Put("gone", ""), Put("again", ""))
	station.CommitLines(Remove("crowded"), Remove("gone"), Remove("again"))
	var many []string
	for n := range Sample(roots.MaxSearched) {
		many = append(many, Put(fmt.Sprint(n), ""))
	}
	station.CommitLines(many...)
	root := station.Settle().Hash
	station.CommitLines(Put("again", ""), Put("new", ""), Patch("0", `"n":1`))
	station.CommitLines(Remove("again"))
	station.Settle()
	Must(gc.Expire(ctx, station.DB, -time.Hour, nil))
	if !station.IsCollected(root) || !Must(station.Views.Get(ctx, station.Head(), "crowded")).Crowded() {
		t.Fatal("the root is retained, or the record is not crowded")
	}
	for _, id := range []string{"crowded", "gone", "again"} {
		_, err := station.CommitOn(ctx, Lines(Patch(id, `"x":1`)), root.String(), "")
		if !errors.Is(err, op.ErrBadInput) && !slices.ContainsFunc(ConflictsAt(station), func(c string) bool { return strings.HasPrefix(c, id+"._deleted") }) {
			t.Errorf("the patch of %q gives %v, and the conflicts are %.80q", id, err, ConflictsAt(station))
		}
	}
	for id, was := range map[string]bool{"new": false, "again": false, "0": true} {
		if _, err := station.CommitOn(ctx, Lines(Remove(id)), root.String(), ""); was && err != nil || !was && !errors.Is(err, op.ErrBadInput) {
			t.Errorf("the delete of %q gives %v", id, err)
		}
	}
}

func TestALargeCollectedRootIsNotTakenToHaveARecordThatCameLater(t *testing.T) {
	station := NewSea(t, 4).Add()
	station.CommitLines(Put("old", ""))
	root := history.Settled(station.Settle().Hash)
	station.CommitLines(Put("new", ""))
	if atlas.TellsOfPast(Must(station.Views.Get(ctx, station.Head(), "new")), history.NewPast(ctx, station.Reader(), root)) {
		return
	}
	if !Must(blame.AbsentFrom(ctx, station.DB, root, map[string]bool{"new": true}, 0))["new"] {
		t.Error("a later record passes for one of that root")
	}
}

func TestAStationSearchesItsOwnCommitsWhilePutsGoOn(t *testing.T) {
	station := NewSea(t, 4).Add()
	station.CommitLines(Put("a", ""))
	root := station.Settle().Hash
	station.CommitLines(Patch("a", `"n":1`))
	station.Settle()
	Must(gc.Expire(ctx, station.DB, -time.Hour, nil))
	ended, cancel := context.WithCancel(ctx)
	cancel()
	searches := 0
	watching := op.WithProgress(ctx, func(p op.Progress) {
		if strings.HasPrefix(p.Stage, "searching") {
			searches++
			if _, err := station.Inside().WriteMu().Take(ended); err != nil {
				t.Fatal("puts are locked out")
			}
			station.Inside().WriteMu().Unlock()
		}
	})
	if Must(station.CommitOn(watching, Lines(Patch("a", `"x":1`)), root.String(), "")); searches != 1 {
		t.Errorf("it searched %d times", searches)
	}
}

// readsOnACollectedRoot has a peer patch a record on a collected root, and the last peer read the root that this returns. Peer 0 is the station.
func readsOnACollectedRoot(t *testing.T, writes, reads int) {
	sea := NewSea(t, 4)
	for range reads + 1 {
		sea.Add()
	}
	station, writer, reader := sea.Peers[0], sea.Peers[writes], sea.Peers[reads]
	station.CommitLines(Put("a", `"n":1`), Put("b", `"n":1`))
	station.Settle()
	station.CommitLines(Remove("b"))
	root := station.Settle().Hash
	station.CommitLines(Patch("a", `"n":2`), Put("c", ""))
	Check(t, writer.Keeper.Advance(ctx, station.Settle()))
	Must(gc.Expire(ctx, station.DB, -time.Hour, nil))
	Must(gc.Collect(ctx, station.DB, gc.Policy{Grace: -time.Hour, CacheBytes: 1 << 30}))
	w := Must(writer.CommitOn(ctx, Lines(Patch("a", `"x":1`)), root.String(), ""))
	for range 2 {
		named, _, err := reader.Roots.ResolveToRead(ctx, w.Root.String())
		var got map[string]string
		if err == nil {
			got, err = reader.Ask(named.Version, view.Query{})
		}
		if err = reader.Roots.Explain(ctx, err, named.Version); err != nil || len(got) != 1 || got["a"] != Doc("a", `"n":1,"x":1`) {
			t.Fatalf("reading the root that was returned gives %v: %v", got, err)
		}
		Check(t, writer.Keeper.Advance(ctx, station.Settle(writer.Head())))
	}
}

func TestThePeerThatCommitsOnACollectedRootCanReadTheResult(t *testing.T) {
	for peer := range 2 {
		readsOnACollectedRoot(t, peer, peer)
	}
}

func TestCommitOnACollectedRoot_IsReadElsewhere(t *testing.T) {
	readsOnACollectedRoot(t, 1, 2)
}

// The boat has never had the commit that it builds on, and has collected the root under it, which the station retains.
func TestACommitOverARootThatOnlyTheBoatCollectedResolvesAtSea(t *testing.T) {
	sea := NewSea(t, 4)
	station, boat := sea.Add(), sea.Add()
	station.CommitLines(Put("a", `"n":1`))
	old := station.Settle()
	Check(t, boat.Keeper.Advance(ctx, old))
	parent := station.CommitLines(Put("b", `"n":1`))
	station.CommitLines(Put("later", "")) // or the boat's commit would be its head
	Check(t, boat.Keeper.Advance(ctx, station.Settle()))
	Must(gc.Expire(ctx, boat.DB, -time.Hour, nil))
	if !boat.IsCollected(old.Hash) || len(Must(boat.Roots.Known(ctx, parent.String()))) > 0 {
		t.Fatal("the boat retains the root, or knows the commit")
	}
	w := Must(boat.CommitOn(ctx, Lines(Put("a", `"n":1,"x":1`)), parent.String(), "")) // a put reads nothing
	boat.Offline.Store(true)
	named, release, err := boat.Roots.ResolveToRead(ctx, w.Root.String())
	Check(t, err)
	defer release()
	if named.Hash != w.Root {
		t.Fatalf("root %s resolves to %s", w.Root, named.Hash)
	}
	w = Must(boat.CommitOn(ctx, Lines(Put("c", "")), w.Root.String(), ""))
	boat.Online(func() {
		Same(t, boat.All(boat.At(w.Root)), map[string]string{"a": Doc("a", `"n":1,"x":1`), "b": Doc("b", `"n":1`), "c": Doc("c", "")})
	})
}

func TestASearchOfMoreCommitsThanFitLeavesTheDiskAlone(t *testing.T) {
	disk, noise := newMeteredDisk(), rand.NewChaCha8([32]byte{})
	station, boat := BoatWithAPatch(t, disk)
	for n := range 24 {
		x := make([]byte, 128<<10)
		Must(noise.Read(x))
		station.CommitLines(Put(fmt.Sprint("large", n), fmt.Sprintf(`"x":"%x"`, x)))
	}
	root := station.Settle()
	Check(t, boat.Keeper.Advance(ctx, root))
	disk.room.Store(disk.used("/") + 2500<<10)
	absent, err := blame.AbsentFrom(ctx, boat.DB, history.Settled(root.Hash), map[string]bool{"r1": true, "never": true}, 0)
	if err != nil || absent["r1"] || !absent["never"] {
		t.Errorf("the search gives %v, %v", absent, err)
	}
	if err := boat.Cfg.Store.Room(); err != nil {
		t.Errorf("after it, %v", err)
	}
}

// A commit that has seen one branch of a forked writer has not seen the same numbers on the other.
func TestAnEditOnACollectedRootTellsTheBranchesOfAForkApart(t *testing.T) {
	sea := NewSea(t, 2)
	station, boat, twin := sea.Add(), sea.Add(), sea.Unstarted(vfs.NewMem())
	twin.Cfg.Signer = boat.Cfg.Signer
	Check(t, twin.Start())
	boat.CommitLines(Put("kept", ""), Put("gone", ""), Put("deleted later", ""))
	Check(t, twin.Keeper.Advance(ctx, boat.Settle()))
	twin.GoOnAs(boat.OwnWriter())
	twin.CommitLines(Patch("gone", `"n":1`))
	twin.CommitLines(Put("x", ""))
	station.Settle(twin.Head())
	station.CommitLines(Remove("kept"), Remove("gone"))
	boat.CommitLines(Patch("kept", `"n":1`))
	root := history.Settled(station.Settle(boat.Head()).Hash)
	boat.CommitLines(Put("made later", ""), Remove("deleted later"))
	station.CommitLines(Put("kept", ""), Put("gone", ""))
	station.Settle(boat.Head())
	for id, was := range map[string]bool{"kept": true, "gone": false, "made later": false, "deleted later": true} {
		if absent := Must(blame.AbsentFrom(ctx, station.DB, root, map[string]bool{id: true}, 0)); absent[id] == was {
			t.Errorf("the search takes %q for absent: %v", id, absent[id])
		}
		if _, err := station.Inside().CommitOnCollected(ctx, Lines(Patch(id, `"x":1`)), root); was && err != nil || !was && !errors.Is(err, op.ErrBadInput) {
			t.Errorf("the patch of %q gives %v", id, err)
		}
	}
}
