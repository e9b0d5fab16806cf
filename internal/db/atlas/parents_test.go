package atlas_test

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/op"
	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/gc"
	"tidewater/internal/db/importer"
	"tidewater/internal/db/keep"
	"tidewater/internal/db/view"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// putUnchecked commits a put as earlier builds did, whether or not the head can then be read.
func putUnchecked(p *Peer, id string, parent history.Version) {
	edit := Must(new(record.Parser).Edit([]byte(Put(id, ""))))
	Must(p.Inside().CommitUnchecked(ctx, parent, [][]byte{edit.Append(nil)}))
}

func TestACommitOnAnOlderRootLeavesTheKeptAreaReadable(t *testing.T) {
	station, boats := Port(t, 1)
	boat, old, far := boats[0], boats[0].Head(), boats[0].FarOff()
	boat.Online(func() { Must(boat.Views.Get(ctx, old, far)) })
	station.CommitLines(Patch(far, `"x":1`))
	boat.Online(func() { Check(t, boat.Keeper.Advance(ctx, station.Settle())) })
	head := boat.Head()

	edits := []string{Patch(far, `"x":2`), Put("unheard of", ""), Remove(far)}
	for _, edit := range edits {
		if _, err := boat.Commit(ctx, Lines(edit), &old, ""); !errors.Is(err, op.ErrUnreachable) || !boat.Head().Equal(head) {
			t.Fatalf("at sea, %s on the older root ended with: %v", edit, err)
		}
	}
	pending := boat.At(boat.CommitLines(Put("haul", "")))
	boat.CommitLines(Put("next haul", ""))
	Must(boat.Commit(ctx, Lines(Put("third haul", "")), &pending, "")) // which holds the base
	for _, edit := range edits {
		boat.Online(func() { Must(boat.Commit(ctx, Lines(edit), &old, "")) })
		Must(gc.Collect(ctx, boat.DB, gc.Policy{}))
		Agrees(t, boat, station, West)
	}
}

func TestACommitOnAnotherBoatsRootLeavesTheKeptAreaReadable(t *testing.T) {
	station, boats := Port(t, 2)
	boat, other, far := boats[0], boats[1], boats[0].FarOff()
	boat.Online(func() {
		other.Online(func() {
			other.CommitLines(Patch(far, `"x":1`))
			Must(boat.Commit(ctx, Lines(Put("haul", "")), new(other.Head()), ""))
		})
	})
	Agrees(t, boat, station, West)
}

func TestABoatThatCannotReadItsHeadComesBack(t *testing.T) {
	station, boats := Port(t, 1)
	boat := boats[0]
	boat.Online(func() { _, _, err := boat.Keeper.Keep(ctx, East); Check(t, err) })
	putUnchecked(boat, boat.FarOff(), history.Settled(boat.Empty().Hash))
	if _, err := boat.Ask(boat.Head(), view.Query{Filter: West}); !errors.Is(err, op.ErrUnreachable) {
		t.Fatalf("the boat is not stuck: %v", err)
	}
	_, err := boat.Keeper.Release(ctx, &East)
	Check(t, err)
	_, err = gc.Collect(ctx, boat.DB, gc.Policy{})
	Check(t, err)

	// The only station in reach has nothing of the boat's base but what the new root shares.
	station.CommitLines(Patch(IDOf(1), `"x":1`))
	var root history.Root
	boat.Online(func() { root = station.Settle(boat.Head()) })
	later := station.Sea.Add()
	Check(t, later.Keeper.Advance(ctx, root))
	Check(t, later.Reader().Ensure(ctx, fetch.Want{From: history.Tree(root.Top)}))
	station.Offline.Store(true)
	boat.Online(func() {
		Check(t, boat.Keeper.Move(ctx, keep.Move{Root: root, HeldBases: boat.Head().Bases, Held: boat.Head().Tips}))
	})
	Same(t, Must(boat.Ask(boat.Head(), view.Query{Filter: West})), Must(later.Ask(later.Head(), view.Query{Filter: West})))
}

func TestACommitOnTheMergeOfAForkWaitsUntilThatIsSettled(t *testing.T) {
	for _, marked := range []bool{true, false} {
		sea := NewSea(t, 2)
		station, boat, twin := sea.Add(), sea.Add(), sea.Add()
		boat.CommitLines(Put("before", ""))
		Swap(boat, twin)
		twin.Cfg.Signer = boat.Cfg.Signer
		twin.Inside().SetSigner(boat.Cfg.Signer)
		twin.GoOnAs(boat.OwnWriter())
		boat.CommitLines(Put("ours", ""))
		twin.CommitLines(Put("theirs", ""))
		Swap(twin, boat)
		held, merged := boat.Commits.Holdings(), Must(boat.Roots.Merge(ctx, boat.Head(), twin.Head()))
		if !marked { // as an earlier build listed it
			var b chunk.Batch
			(history.Names{Store: boat.Cfg.Store}).AddRoot(&b, merged.Hash)
			Check(t, boat.Cfg.Store.Apply(&b))
		}

		parent := Must(boat.Roots.Parent(ctx, Must(boat.Roots.Resolve(ctx, merged.Hash.String()))))
		if _, err := boat.Commit(ctx, Lines(Put("after", "")), &parent, ""); !errors.Is(err, op.ErrUnreachable) {
			t.Errorf("the commit ended with: %v", err)
		}
		if now := boat.Commits.Holdings(); !now.Head.Equal(held.Head) || len(now.Carried) != 1 {
			t.Fatalf("the boat held %v, and now %v", held, now)
		}
		station.Settle(boat.Head(), twin.Head())
		Must(boat.Commit(ctx, Lines(Put("after", "")), &parent, ""))
		if got := boat.All(boat.Head()); len(got) != 4 {
			t.Errorf("the head has %v", got)
		}
	}
}

// A shoreline is a link to a station that can't fetch from the boat.
type shoreline struct{ Link }

func (s shoreline) Estimate(ctx context.Context, top chunk.Hash, sels []index.Selection) ([]fetch.Extent, error) {
	if !s.Sea.Peers[0].Cfg.Store.Has(top) {
		return nil, op.Unreachable("the station lacks that top tree")
	}
	return s.Link.Estimate(ctx, top, sels)
}

func TestAQueryAtARootMergedAboardNeedsNoEstimate(t *testing.T) {
	station, _ := Port(t, 0)
	boat := station.Sea.Add()
	boat.Cfg.Network = shoreline{Link{Peer: boat}}
	boat.Restart()
	Check(t, boat.Keeper.Advance(ctx, station.Settle()))
	boat.CommitLines(Put("haul", ""))
	merged, filter := history.Settled(Must(boat.Roots.Merge(ctx, boat.Head())).Hash), index.Filter{Species: []string{"Species 3"}, From: "1960"}
	got, err := boat.Ask(merged, view.Query{Filter: filter})
	Check(t, err)
	Same(t, got, Must(boat.Ask(merged, view.Query{Filter: filter, Range: index.Documents})))
}

func TestPatchesOfLargeRecordsAreReadInBoundedMemory(t *testing.T) {
	const records, size = 128, 900 << 10
	sea := NewSea(t, 6)
	sea.Memory = 4 << 20
	p := sea.Add()
	var patches []string
	for n := range records {
		id := fmt.Sprintf("r%03d", n)
		p.CommitLines(Put(id, `"remarks":"`+strings.Repeat(id, size/len(id))+`"`))
		patches = append(patches, Patch(id, `"x":1`))
	}
	p.Settle()
	heap := func() int64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.GC() // which empties the pools
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc)
	}
	p.CommitLines(patches...)
	before, seen := heap(), 0
	Check(t, p.DB.Views.EachPending(ctx, func(r view.PendingRecord) error {
		if seen++; seen == 1 && heap()-before > records*size*3/4 {
			t.Errorf("reading the patches takes %d MiB", (heap()-before)>>20)
		}
		if doc := string(r.State.AppendJSON(nil, r.ID)); !strings.Contains(doc, strings.Repeat(string(r.ID), 9)) || !strings.Contains(doc, `"x":1`) {
			t.Errorf("record %s is %.60s", r.ID, doc)
		}
		return nil
	}))
	if seen != records {
		t.Errorf("%d of %d records are pending", seen, records)
	}
	seen = 0
	Check(t, p.Views.Diff(ctx, view.DiffQuery{From: history.Version{Bases: p.Head().Bases}, To: p.Head()}, func(view.Difference) error {
		if seen++; seen == 1 && heap()-before > records*size*3/4 {
			t.Errorf("a diff takes %d MiB", (heap()-before)>>20)
		}
		return nil
	}))
	var rows []string
	for n := range records {
		rows = append(rows, Doc(fmt.Sprintf("r%03d", n), `"x":2`))
	}
	if imported := Must(importer.New(p.DB).Import(ctx, Lines(rows...), importer.Options{Replace: true})); seen != records || imported.Changed != records {
		t.Errorf("of %d records, %d differ and an import changed %d", records, seen, imported.Changed)
	}
}

// Just after a split has healed, a boat that syncs by itself may take one side's root while a command commits on the other's.
func TestACommitOnOneSideOfASplitWhileTheHeadMovesToTheOther(t *testing.T) {
	sea := NewSea(t, 2)
	west, east, boat := sea.Add(), sea.Add(), sea.Add()
	west.CommitLines(Put("west", ""))
	east.CommitLines(Put("east", ""))
	synced, parent := west.Settle(), history.Settled(east.Settle().Hash)

	moving := make(chan struct{})
	boat.Cfg.BeforeHeadMoves = func(_ context.Context, head history.Version) error {
		if head.Equal(history.Settled(synced.Hash)) {
			close(moving)
			time.Sleep(300 * time.Millisecond) // the commit looks at the old head meanwhile
		}
		return nil
	}
	boat.Restart()
	boat.Online(func() {
		moved := make(chan error)
		go func() { moved <- boat.Keeper.Advance(ctx, synced) }()
		<-moving
		_, err := boat.Commit(ctx, Lines(Put("haul", "")), &parent, "")
		Check(t, errors.Join(err, <-moved))
		if all := boat.All(boat.Head()); len(all) != 3 {
			t.Errorf("the head has %v", all)
		}
	})
}
