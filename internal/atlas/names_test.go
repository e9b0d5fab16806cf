package atlas

import (
	"errors"
	"syscall"
	"testing"

	"tidewater/internal/chunk"
	"tidewater/internal/fetch"
	"tidewater/internal/history"
	"tidewater/internal/op"
)

func TestAUnionKeepsItsNameWhenTheBaseMoves(t *testing.T) {
	sea := newSea(t, 5)
	station, boat := sea.add(), sea.add()
	empty := boat.Head()
	station.commit(put("a", ""))
	must(boat.Commit(ctx, lines(put("b", "")), new(station.Head()), ""))
	must(boat.Commit(ctx, lines(put("c", "")), &empty, ""))
	before := must(boat.Resolve(ctx, ""))
	check(t, boat.Tag("before", before))

	root := station.settle()
	check(t, boat.Advance(ctx, root))
	after := must(boat.Resolve(ctx, ""))
	if after.Hash != before.Hash || !history.Settled(root.Hash).With(after.Version.Tips...).Equal(after.Version) {
		t.Fatalf("the head was %+v, and is %+v", before, after)
	}

	boat.commit(put("d", ""))
	if got := boat.at(before.Hash); !got.Equal(after.Version) {
		t.Errorf("the name stands for %v, want it on the later base: %v", got, after.Version)
	}
	if got := must(boat.Resolve(ctx, "before")).Version; !got.Equal(before.Version) {
		t.Errorf("the tag stands for %v, want what it keeps: %v", got, before.Version)
	}
}

func TestAReadOnAFullDiskNamesConcurrentCommits(t *testing.T) {
	// With much waiting to be written, the store refuses the name even in memory.
	for _, unwritten := range []int{0, 512 << 10} {
		disk := newFaultyDisk(fault{"disk full", syscall.ENOSPC, forever, 0}, forever)
		failAfter := func(n int) {
			disk.mu.Lock()
			defer disk.mu.Unlock()
			disk.n = n
		}
		p := newSea(t, 5).unstarted(disk)
		check(t, p.start())
		empty := p.Head()
		p.commit(put("a", ""))
		must(p.Commit(ctx, lines(put("b", "")), &empty, ""))
		var b chunk.Batch
		b.Set("ballast", make([]byte, unwritten))
		check(t, p.store.Apply(&b))

		failAfter(0)
		reading := fetch.ForReading(ctx)
		head, release, err := p.ResolveToRead(reading, "")
		release()
		check(t, err)
		if known := must(p.Known(reading, head.Hash.String())); len(known) != 1 || len(p.all(head.Version)) != 2 {
			t.Fatalf("on the full disk, the root stands for %v, and has %v", known, p.all(head.Version))
		}

		failAfter(forever)
		p.commit(put("c", ""))
		must(p.Resolve(ctx, ""))
		p.restart()
		if got := p.all(p.at(head.Hash)); len(got) != 2 {
			t.Errorf("after a restart, the root has %v", got)
		}
	}
}

func TestARootOnWhichABoatHasCommittedIsKnownAtSea(t *testing.T) {
	for _, settled := range []bool{true, false} {
		sea := newSea(t, 5)
		station, boat := sea.add(), sea.add()
		empty := station.Head()
		station.commit(put("a", `"n":0`))
		must(station.Commit(ctx, lines(put("beside", "")), &empty, ""))
		if settled {
			station.settle()
		}
		old := must(station.Resolve(ctx, "")).Hash.String()
		station.commit(put("c", ""))
		check(t, boat.Advance(ctx, station.settle()))
		must(boat.CommitOn(ctx, lines(put("a", `"n":1`)), old, ""))
		boat.all(boat.Head())

		boat.offline.Store(true)
		boat.restart()
		if _, err := boat.CommitOn(ctx, lines(put("c", `"n":2`)), old, ""); errors.Is(err, op.ErrUnreachable) {
			t.Fatalf("at sea, a put on that root (settled: %v) gives %v", settled, err)
		} else if check(t, err); len(boat.all(boat.Head())) != 3 {
			t.Errorf("the head has %v", boat.all(boat.Head()))
		}
	}
}
