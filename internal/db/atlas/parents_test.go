package atlas

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"testing"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// putUnchecked commits a put as earlier builds did, whether or not the head can then be read.
func (p *peer) putUnchecked(id string, parent history.Version) {
	edit := must(new(record.Parser).Edit([]byte(put(id, ""))))
	must(p.commitSmall(ctx, parent, history.Header{Kind: history.Edit}, "", [][]byte{edit.Append(nil)}))
}

// farOff returns the id of a sighting that a boat can't read at sea.
func (p *peer) farOff() string {
	for n := 10; ; n += 20 {
		if _, err := p.Get(Offline(ctx), p.Head(), idOf(n)); err != nil {
			return idOf(n)
		}
	}
}

func TestACommitOnAnOlderRootLeavesTheKeptAreaReadable(t *testing.T) {
	station, boats := port(t, 1)
	boat, old, far := boats[0], boats[0].Head(), boats[0].farOff()
	boat.online(func() { must(boat.Get(ctx, old, far)) })
	station.commit(patch(far, `"x":1`))
	boat.online(func() { check(t, boat.Advance(ctx, station.settle())) })
	head := boat.Head()

	edits := []string{patch(far, `"x":2`), put("unheard of", ""), remove(far)}
	for _, edit := range edits {
		if _, err := boat.Commit(ctx, lines(edit), &old, ""); !errors.Is(err, op.ErrUnreachable) || !boat.Head().Equal(head) {
			t.Fatalf("at sea, %s on the older root ended with: %v", edit, err)
		}
	}
	pending := boat.at(boat.commit(put("haul", "")))
	boat.commit(put("next haul", ""))
	must(boat.Commit(ctx, lines(put("third haul", "")), &pending, "")) // which holds the base
	for _, edit := range edits {
		boat.online(func() { must(boat.Commit(ctx, lines(edit), &old, "")) })
		must(boat.Collect(ctx, Policy{}))
		agrees(t, boat, station, west)
	}
}

func TestACommitOnAnotherBoatsRootLeavesTheKeptAreaReadable(t *testing.T) {
	station, boats := port(t, 2)
	boat, other, far := boats[0], boats[1], boats[0].farOff()
	boat.online(func() {
		other.online(func() {
			other.commit(patch(far, `"x":1`))
			must(boat.Commit(ctx, lines(put("haul", "")), new(other.Head()), ""))
		})
	})
	agrees(t, boat, station, west)
}

func TestABoatThatCannotReadItsHeadComesBack(t *testing.T) {
	station, boats := port(t, 1)
	boat := boats[0]
	boat.online(func() { _, _, err := boat.Keep(ctx, east); check(t, err) })
	boat.putUnchecked(boat.farOff(), history.Settled(boat.Empty().Hash))
	if _, err := boat.ask(boat.Head(), Query{Filter: west}); !errors.Is(err, op.ErrUnreachable) {
		t.Fatalf("the boat is not stuck: %v", err)
	}
	_, err := boat.Release(ctx, &east)
	check(t, err)
	_, err = boat.Collect(ctx, Policy{})
	check(t, err)

	// The only station in reach has nothing of the boat's base but what the new root shares.
	station.commit(patch(idOf(1), `"x":1`))
	var root history.Root
	boat.online(func() { root = station.settle(boat.Head()) })
	later := station.sea.add()
	check(t, later.Advance(ctx, root))
	check(t, later.reader.Ensure(ctx, fetch.Want{From: history.Tree(root.Top)}))
	station.offline.Store(true)
	boat.online(func() { check(t, boat.AdvanceOnWord(ctx, root, boat.Head().Bases, boat.Head().Tips)) })
	same(t, must(boat.ask(boat.Head(), Query{Filter: west})), must(later.ask(later.Head(), Query{Filter: west})))
}

func TestACommitOnTheMergeOfAForkWaitsUntilThatIsSettled(t *testing.T) {
	for _, marked := range []bool{true, false} {
		sea := newSea(t, 2)
		station, boat, twin := sea.add(), sea.add(), sea.add()
		boat.commit(put("before", ""))
		swap(boat, twin)
		twin.cfg.Signer, twin.DB.cfg.Signer = boat.cfg.Signer, boat.cfg.Signer
		twin.state.Own, twin.continuity.last = boat.state.Own, boat.continuity.last
		boat.commit(put("ours", ""))
		twin.commit(put("theirs", ""))
		swap(twin, boat)
		held, merged := boat.Holdings(), must(boat.Merge(ctx, boat.Head(), twin.Head()))
		if !marked { // as an earlier build listed it
			var b chunk.Batch
			boat.names.AddRoot(&b, merged.Hash)
			check(t, boat.store.Apply(&b))
		}

		parent := must(boat.Parent(ctx, must(boat.Resolve(ctx, merged.Hash.String()))))
		if _, err := boat.Commit(ctx, lines(put("after", "")), &parent, ""); !errors.Is(err, op.ErrUnreachable) {
			t.Errorf("the commit ended with: %v", err)
		}
		if now := boat.Holdings(); !now.Head.Equal(held.Head) || len(now.Carried) != 1 {
			t.Fatalf("the boat held %v, and now %v", held, now)
		}
		station.settle(boat.Head(), twin.Head())
		must(boat.Commit(ctx, lines(put("after", "")), &parent, ""))
		if got := boat.all(boat.Head()); len(got) != 4 {
			t.Errorf("the head has %v", got)
		}
	}
}

// A shoreline is a link to a station that can't fetch from the boat.
type shoreline struct{ link }

func (s shoreline) Estimate(ctx context.Context, top chunk.Hash, sels []index.Selection) ([]fetch.Extent, error) {
	if !s.sea.peers[0].store.Has(top) {
		return nil, op.Unreachable("the station lacks that top tree")
	}
	return s.link.Estimate(ctx, top, sels)
}

func TestAQueryAtARootMergedAboardNeedsNoEstimate(t *testing.T) {
	station, _ := port(t, 0)
	boat := station.sea.add()
	boat.cfg.Network = shoreline{link{boat}}
	boat.restart()
	check(t, boat.Advance(ctx, station.settle()))
	boat.commit(put("haul", ""))
	merged, filter := history.Settled(must(boat.Merge(ctx, boat.Head())).Hash), index.Filter{Species: []string{"Species 3"}, From: "1960"}
	got, err := boat.ask(merged, Query{Filter: filter})
	check(t, err)
	same(t, got, must(boat.ask(merged, Query{Filter: filter, Range: index.Documents})))
}

func TestPatchesOfLargeRecordsAreReadInBoundedMemory(t *testing.T) {
	const records, size = 128, 900 << 10
	sea := newSea(t, 6)
	sea.memory = 4 << 20
	p := sea.add()
	var patches []string
	for n := range records {
		id := fmt.Sprintf("r%03d", n)
		p.commit(put(id, `"remarks":"`+strings.Repeat(id, size/len(id))+`"`))
		patches = append(patches, patch(id, `"x":1`))
	}
	p.settle()
	heap := func() int64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.GC() // which empties the pools
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc)
	}
	p.commit(patches...)
	before, seen := heap(), 0
	check(t, EachPending(ctx, p.DB, func(r PendingRecord) error {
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
	check(t, p.Diff(ctx, history.Version{Bases: p.Head().Bases}, p.Head(), func(_, _, _ []byte) error {
		if seen++; seen == 1 && heap()-before > records*size*3/4 {
			t.Errorf("a diff takes %d MiB", (heap()-before)>>20)
		}
		return nil
	}))
	var rows []string
	for n := range records {
		rows = append(rows, doc(fmt.Sprintf("r%03d", n), `"x":2`))
	}
	if imported := must(p.Import(ctx, lines(rows...), ImportOptions{Replace: true})); seen != records || imported.Changed != records {
		t.Errorf("of %d records, %d differ and an import changed %d", records, seen, imported.Changed)
	}
}
