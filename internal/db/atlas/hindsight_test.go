package atlas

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
	"tidewater/internal/model/history"
	"tidewater/test/knownbug"
)

func TestAnEditOnACollectedRootNeedsARecordThatWasThere(t *testing.T) {
	station := newSea(t, 4).add()
	var puts []string
	for _, id := range []string{"same", "gone", "back", "replaced", "deleted", "contested"} {
		puts = append(puts, put(id, `"n":1`))
	}
	first := station.commit(puts...)
	station.commit(remove("gone"), remove("back"), remove("contested"))
	must(station.CommitOn(ctx, lines(patch("contested", `"n":2`)), first.String(), ""))
	root := station.settle().Hash
	station.commit(put("back", `"n":2`), put("new", `"n":2`), put("replaced", `"n":2`), remove("deleted"), remove("contested"))
	station.settle()
	must(station.Expire(ctx, -time.Hour, nil))
	must(station.Collect(ctx, Policy{Grace: -time.Hour, CacheBytes: 1 << 30}))
	if !station.IsCollected(root) {
		t.Fatal("the root is retained")
	}
	for id, was := range map[string]bool{"same": true, "replaced": true, "deleted": true, "contested": true, "gone": false, "back": false, "new": false, "never": false} {
		for _, edit := range []string{patch(id, `"x":1`), remove(id)} {
			if _, err := station.CommitOn(ctx, lines(edit), root.String(), ""); was && err != nil || !was && !errors.Is(err, op.ErrBadInput) {
				t.Errorf("%s gives %v", edit, err)
			}
		}
	}
}

// However many edits the root has, a record that was deleted there comes back only as a conflict with a later delete.
func TestAPatchOnALargeCollectedRootRevivesNothingInSilence(t *testing.T) {
	station := newSea(t, 4).add()
	empty := station.Head()
	for n := range 5 {
		must(station.Commit(ctx, lines(put("crowded", fmt.Sprintf(`"pad":"%d%s"`, n, strings.Repeat("x", 900_000)))), &empty, ""))
	}
	station.commit(put("gone", ""), put("again", ""))
	station.commit(remove("crowded"), remove("gone"), remove("again"))
	var many []string
	for n := range sample(maxSearched) {
		many = append(many, put(fmt.Sprint(n), ""))
	}
	station.commit(many...)
	root := station.settle().Hash
	station.commit(put("again", ""), put("new", ""), patch("0", `"n":1`))
	station.commit(remove("again"))
	station.settle()
	must(station.Expire(ctx, -time.Hour, nil))
	if !station.IsCollected(root) || !must(station.Get(ctx, station.Head(), "crowded")).Crowded() {
		t.Fatal("the root is retained, or the record is not crowded")
	}
	for _, id := range []string{"crowded", "gone", "again"} {
		_, err := station.CommitOn(ctx, lines(patch(id, `"x":1`)), root.String(), "")
		if !errors.Is(err, op.ErrBadInput) && !slices.ContainsFunc(conflictsAt(station), func(c string) bool { return strings.HasPrefix(c, id+"._deleted") }) {
			t.Errorf("the patch of %q gives %v, and the conflicts are %.80q", id, err, conflictsAt(station))
		}
	}
	for id, was := range map[string]bool{"new": false, "again": false, "0": true} {
		if _, err := station.CommitOn(ctx, lines(remove(id)), root.String(), ""); was && err != nil || !was && !errors.Is(err, op.ErrBadInput) {
			t.Errorf("the delete of %q gives %v", id, err)
		}
	}
}

func TestALargeCollectedRootIsNotTakenToHaveARecordThatCameLater(t *testing.T) {
	station := newSea(t, 4).add()
	station.commit(put("old", ""))
	root := history.Settled(station.settle().Hash)
	station.commit(put("new", ""))
	if tellsOfPast(must(station.Get(ctx, station.Head(), "new")), history.NewPast(ctx, station.reader, root)) {
		return
	}
	if !must(station.absentFrom(ctx, root, map[string]bool{"new": true}, 0))["new"] {
		t.Error("a later record passes for one of that root")
	}
}

// Clocks differ, and edits are made on old roots, so the search can't stop at the first edit that it finds.
func TestASearchThatLeavesOutOldCommitsAgreesWithTheRoot(t *testing.T) {
	for seed := range uint64(20) {
		r, station := rand.New(rand.NewPCG(seed, 0)), newSea(t, 4).add()
		ids, roots := []string{"a", "b", "c", "d"}, []history.Version{station.Head()}
		for range 15 {
			id := ids[r.IntN(len(ids))]
			edit := []string{put(id, ""), patch(id, `"n":1`), remove(id), remove(id)}[r.IntN(4)]
			station.clock.Add(r.Int64N(2001) - 1000)
			_, err := station.Commit(ctx, lines(edit), &roots[max(0, len(roots)-1-r.IntN(3))], "")
			if !errors.Is(err, op.ErrBadInput) {
				check(t, err)
				roots = append(roots, history.Settled(station.settle().Hash))
			}
		}
		for i, id := range ids {
			asked := map[string]bool{id: true, ids[r.IntN(i+1)]: true}
			for id, absent := range must(station.absentFrom(ctx, station.Head(), asked, 0)) {
				if live := must(station.Get(ctx, station.Head(), id)).Live(); live == absent {
					t.Errorf("seed %d: %q is live: %v, and absent: %v", seed, id, live, absent)
				}
			}
		}
	}
}

func TestASearchEndsAtTheLastEditsOfItsRecords(t *testing.T) {
	station := newSea(t, 4).add()
	for n := range 5 {
		station.clock.Add(1)
		station.commit(put("a", fmt.Sprint(`"n":`, n)))
		station.settle()
	}
	search := backSearch{ids: map[string]bool{"a": true}, isFinal: func(Change) bool { return true }}
	if found := must(station.searchBack(ctx, must(station.allParts(ctx, station.Head())), search)); len(found["a"]) != 1 {
		t.Errorf("it has read %d edits", len(found["a"]))
	}
}

func TestAStationSearchesItsOwnCommitsWhilePutsGoOn(t *testing.T) {
	station := newSea(t, 4).add()
	station.commit(put("a", ""))
	root := station.settle().Hash
	station.commit(patch("a", `"n":1`))
	station.settle()
	must(station.Expire(ctx, -time.Hour, nil))
	ended, cancel := context.WithCancel(ctx)
	cancel()
	searches := 0
	watching := op.WithProgress(ctx, func(p op.Progress) {
		if strings.HasPrefix(p.Stage, "searching") {
			searches++
			if _, err := station.writeMu.Take(ended); err != nil {
				t.Fatal("puts are locked out")
			}
			station.writeMu.Unlock()
		}
	})
	if must(station.CommitOn(watching, lines(patch("a", `"x":1`)), root.String(), "")); searches != 1 {
		t.Errorf("it searched %d times", searches)
	}
}

// readsOnACollectedRoot has a peer patch a record on a collected root, and the last peer read the root that this returns. Peer 0 is the station.
func readsOnACollectedRoot(t *testing.T, writes, reads int) {
	sea := newSea(t, 4)
	for range reads + 1 {
		sea.add()
	}
	station, writer, reader := sea.peers[0], sea.peers[writes], sea.peers[reads]
	station.commit(put("a", `"n":1`), put("b", `"n":1`))
	station.settle()
	station.commit(remove("b"))
	root := station.settle().Hash
	station.commit(patch("a", `"n":2`), put("c", ""))
	check(t, writer.Advance(ctx, station.settle()))
	must(station.Expire(ctx, -time.Hour, nil))
	must(station.Collect(ctx, Policy{Grace: -time.Hour, CacheBytes: 1 << 30}))
	w := must(writer.CommitOn(ctx, lines(patch("a", `"x":1`)), root.String(), ""))
	for range 2 {
		named, _, err := reader.ResolveToRead(ctx, w.Root.String())
		var got map[string]string
		if err == nil {
			got, err = reader.ask(named.Version, Query{})
		}
		if err = reader.Explain(ctx, err, named.Version); err != nil || len(got) != 1 || got["a"] != doc("a", `"n":1,"x":1`) {
			t.Fatalf("reading the root that was returned gives %v: %v", got, err)
		}
		check(t, writer.Advance(ctx, station.settle(writer.Head())))
	}
}

func TestThePeerThatCommitsOnACollectedRootCanReadTheResult(t *testing.T) {
	for peer := range 2 {
		readsOnACollectedRoot(t, peer, peer)
	}
}

func TestKnownBugTheRootOfACommitOnACollectedOneCannotBeReadElsewhere(t *testing.T) {
	knownbug.Expect(t, "was collected", func(t *testing.T) { readsOnACollectedRoot(t, 1, 2) })
}

func TestASearchOfMoreCommitsThanFitLeavesTheDiskAlone(t *testing.T) {
	disk, noise := newMeteredDisk(), rand.NewChaCha8([32]byte{})
	station, boat := boatWithAPatch(t, disk)
	for n := range 24 {
		x := make([]byte, 128<<10)
		must(noise.Read(x))
		station.commit(put(fmt.Sprint("large", n), fmt.Sprintf(`"x":"%x"`, x)))
	}
	root := station.settle()
	check(t, boat.Advance(ctx, root))
	disk.room.Store(disk.used("/") + 2500<<10)
	absent, err := boat.absentFrom(ctx, history.Settled(root.Hash), map[string]bool{"r1": true, "never": true}, 0)
	if err != nil || absent["r1"] || !absent["never"] {
		t.Errorf("the search gives %v, %v", absent, err)
	}
	if err := boat.store.Room(); err != nil {
		t.Errorf("after it, %v", err)
	}
}

// A commit that has seen one branch of a forked writer has not seen the same numbers on the other.
func TestAnEditOnACollectedRootTellsTheBranchesOfAForkApart(t *testing.T) {
	sea := newSea(t, 2)
	station, boat, twin := sea.add(), sea.add(), sea.unstarted(vfs.NewMem())
	twin.cfg.Signer = boat.cfg.Signer
	check(t, twin.start())
	boat.commit(put("kept", ""), put("gone", ""), put("deleted later", ""))
	check(t, twin.Advance(ctx, boat.settle()))
	twin.state.Own, twin.continuity.last = boat.state.Own, boat.continuity.last
	twin.commit(patch("gone", `"n":1`))
	twin.commit(put("x", ""))
	station.settle(twin.Head())
	station.commit(remove("kept"), remove("gone"))
	boat.commit(patch("kept", `"n":1`))
	root := history.Settled(station.settle(boat.Head()).Hash)
	boat.commit(put("made later", ""), remove("deleted later"))
	station.commit(put("kept", ""), put("gone", ""))
	station.settle(boat.Head())
	for id, was := range map[string]bool{"kept": true, "gone": false, "made later": false, "deleted later": true} {
		if absent := must(station.absentFrom(ctx, root, map[string]bool{id: true}, 0)); absent[id] == was {
			t.Errorf("the search takes %q for absent: %v", id, absent[id])
		}
		if _, err := station.DB.commit(ctx, lines(patch(id, `"x":1`)), &root, true, "", nil); was && err != nil || !was && !errors.Is(err, op.ErrBadInput) {
			t.Errorf("the patch of %q gives %v", id, err)
		}
	}
}
