package atlas

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"syscall"
	"testing"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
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

func TestARootThatAFullDiskCouldNotListIsKnownAfterAStop(t *testing.T) {
	for _, moves := range []string{"a commit", "a large commit", "a sync", "a commit before the stop"} {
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
		b.Set("ballast", make([]byte, 512<<10))
		check(t, p.store.Apply(&b))
		failAfter(0)
		head, release, err := p.ResolveToRead(fetch.ForReading(ctx), "")
		release()
		check(t, err)

		if moves == "a commit before the stop" {
			failAfter(forever)
			p.commit(put("c", ""))
		}
		p.stop()
		failAfter(forever)
		switch p.restart(); moves {
		case "a commit":
			p.commit(put("c", ""))
		case "a large commit":
			p.commit(put("c", `"x":"`+strings.Repeat("x", smallCommitBytes)+`"`))
		case "a sync":
			p.settle()
		}
		p.restart()
		if named, err := p.Resolve(ctx, head.Hash.String()); err != nil || len(p.all(named.Version)) != 2 {
			t.Errorf("after %s, the root gives %v", moves, err)
		}
	}
}

// A vouchless is a link on which only boats know any root.
type vouchless struct{ link }

func (v vouchless) Locate(ctx context.Context, prefix string) ([]history.Named, error) {
	found, err := v.link.Locate(ctx, prefix)
	for i := range found {
		found[i].Hearsay = found[i].Hearsay || !found[i].Version.IsSettled() || found[i].MadeOf != nil
	}
	return found, err
}

func TestAnyRootOnWhichABoatHasCommittedCanBeAParentAtSea(t *testing.T) {
	for _, kind := range []string{"another boat's union", "another boat's merge", "collected ashore", "collected aboard too", "a rescue's"} {
		sea := newSea(t, 5)
		station, boat, other := sea.add(), sea.add(), sea.add()
		boat.cfg.Network = vouchless{link{boat}}
		boat.restart()
		empty := station.Head()
		station.commit(put("a", `"n":0`))
		old := station.settle().Hash
		if kind == "collected aboard too" {
			check(t, boat.Advance(ctx, station.settle()))
		}
		station.commit(put("c", ""))
		check(t, boat.Advance(ctx, station.settle()))
		first, parent := put("a", `"n":1`), ""
		switch kind {
		case "another boat's union", "another boat's merge":
			other.commit(put("one", ""))
			must(other.Commit(ctx, lines(put("two", "")), &empty, ""))
			if old = must(other.Resolve(ctx, "")).Hash; kind == "another boat's merge" {
				old = must(other.Merge(ctx, other.Head())).Hash
			}
		case "a rescue's":
			first, parent = string(Rescue{Root: old.String()}.line(must(new(record.Parser).Edit([]byte(first))))), boat.Head().Bases[0].String()
		default:
			for _, p := range []*peer{station, boat} {
				if named, listed, _ := p.names.Get(old); listed {
					must(p.GiveUp(named))
				}
			}
		}
		must(boat.CommitOn(ctx, lines(first), cmp.Or(parent, old.String()), ""))
		boat.all(boat.Head())

		boat.offline.Store(true)
		boat.restart()
		if _, err := boat.CommitOn(ctx, lines(put("c", `"n":2`)), old.Short(), ""); err != nil {
			t.Errorf("at sea, a put on a root that is %s gives %v", kind, err)
		} else if got := boat.all(boat.Head())["c"]; got != doc("c", `"n":2`) {
			t.Errorf("on a root that is %s, the put left %s", kind, got)
		}
	}
}
