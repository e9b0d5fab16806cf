package atlas_test

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"syscall"
	"testing"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/rescue"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

func TestAUnionKeepsItsNameWhenTheBaseMoves(t *testing.T) {
	sea := NewSea(t, 5)
	station, boat := sea.Add(), sea.Add()
	empty := boat.Head()
	station.CommitLines(Put("a", ""))
	Must(boat.Commit(ctx, Lines(Put("b", "")), new(station.Head()), ""))
	Must(boat.Commit(ctx, Lines(Put("c", "")), &empty, ""))
	before := Must(boat.Roots.Resolve(ctx, ""))
	Check(t, boat.Roots.Tag("before", before))

	root := station.Settle()
	Check(t, boat.Keeper.Advance(ctx, root))
	after := Must(boat.Roots.Resolve(ctx, ""))
	if after.Hash != before.Hash || !history.Settled(root.Hash).With(after.Version.Tips...).Equal(after.Version) {
		t.Fatalf("the head was %+v, and is %+v", before, after)
	}

	boat.CommitLines(Put("d", ""))
	if got := boat.At(before.Hash); !got.Equal(after.Version) {
		t.Errorf("the name stands for %v, want it on the later base: %v", got, after.Version)
	}
	if got := Must(boat.Roots.Resolve(ctx, "before")).Version; !got.Equal(before.Version) {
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
		p := NewSea(t, 5).Unstarted(disk)
		Check(t, p.Start())
		empty := p.Head()
		p.CommitLines(Put("a", ""))
		Must(p.Commit(ctx, Lines(Put("b", "")), &empty, ""))
		var b chunk.Batch
		b.Set("ballast", make([]byte, unwritten))
		Check(t, p.Cfg.Store.Apply(&b))

		failAfter(0)
		reading := fetch.ForReading(ctx)
		head, release, err := p.Roots.ResolveToRead(reading, "")
		release()
		Check(t, err)
		if known := Must(p.Roots.Known(reading, head.Hash.String())); len(known) != 1 || len(p.All(head.Version)) != 2 {
			t.Fatalf("on the full disk, the root stands for %v, and has %v", known, p.All(head.Version))
		}

		failAfter(forever)
		p.CommitLines(Put("c", ""))
		Must(p.Roots.Resolve(ctx, ""))
		p.Restart()
		if got := p.All(p.At(head.Hash)); len(got) != 2 {
			t.Errorf("after a restart, the root has %v", got)
		}
	}
}

func TestARootOnWhichABoatHasCommittedIsKnownAtSea(t *testing.T) {
	for _, settled := range []bool{true, false} {
		sea := NewSea(t, 5)
		station, boat := sea.Add(), sea.Add()
		empty := station.Head()
		station.CommitLines(Put("a", `"n":0`))
		Must(station.Commit(ctx, Lines(Put("beside", "")), &empty, ""))
		if settled {
			station.Settle()
		}
		old := Must(station.Roots.Resolve(ctx, "")).Hash.String()
		station.CommitLines(Put("c", ""))
		Check(t, boat.Keeper.Advance(ctx, station.Settle()))
		Must(boat.CommitOn(ctx, Lines(Put("a", `"n":1`)), old, ""))
		boat.All(boat.Head())

		boat.Offline.Store(true)
		boat.Restart()
		if _, err := boat.CommitOn(ctx, Lines(Put("c", `"n":2`)), old, ""); errors.Is(err, op.ErrUnreachable) {
			t.Fatalf("at sea, a put on that root (settled: %v) gives %v", settled, err)
		} else if Check(t, err); len(boat.All(boat.Head())) != 3 {
			t.Errorf("the head has %v", boat.All(boat.Head()))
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
		p := NewSea(t, 5).Unstarted(disk)
		Check(t, p.Start())
		empty := p.Head()
		p.CommitLines(Put("a", ""))
		Must(p.Commit(ctx, Lines(Put("b", "")), &empty, ""))
		var b chunk.Batch
		b.Set("ballast", make([]byte, 512<<10))
		Check(t, p.Cfg.Store.Apply(&b))
		failAfter(0)
		head, release, err := p.Roots.ResolveToRead(fetch.ForReading(ctx), "")
		release()
		Check(t, err)

		if moves == "a commit before the stop" {
			failAfter(forever)
			p.CommitLines(Put("c", ""))
		}
		p.Stop()
		failAfter(forever)
		switch p.Restart(); moves {
		case "a commit":
			p.CommitLines(Put("c", ""))
		case "a large commit":
			p.CommitLines(Put("c", `"x":"`+strings.Repeat("x", atlas.SmallCommitBytes)+`"`))
		case "a sync":
			p.Settle()
		}
		p.Restart()
		if named, err := p.Roots.Resolve(ctx, head.Hash.String()); err != nil || len(p.All(named.Version)) != 2 {
			t.Errorf("after %s, the root gives %v", moves, err)
		}
	}
}

// A vouchless is a link on which only boats know any root.
type vouchless struct{ Link }

func (v vouchless) Locate(ctx context.Context, prefix string) ([]history.Named, error) {
	found, err := v.Link.Locate(ctx, prefix)
	for i := range found {
		found[i].Hearsay = found[i].Hearsay || !found[i].Version.IsSettled() || found[i].MadeOf != nil
	}
	return found, err
}

func TestAnyRootOnWhichABoatHasCommittedCanBeAParentAtSea(t *testing.T) {
	for _, kind := range []string{"another boat's union", "another boat's merge", "collected ashore", "collected aboard too", "a rescue's"} {
		sea := NewSea(t, 5)
		station, boat, other := sea.Add(), sea.Add(), sea.Add()
		boat.Cfg.Network = vouchless{Link{Peer: boat}}
		boat.Restart()
		empty := station.Head()
		station.CommitLines(Put("a", `"n":0`))
		old := station.Settle().Hash
		if kind == "collected aboard too" {
			Check(t, boat.Keeper.Advance(ctx, station.Settle()))
		}
		station.CommitLines(Put("c", ""))
		Check(t, boat.Keeper.Advance(ctx, station.Settle()))
		first, parent := Put("a", `"n":1`), ""
		switch kind {
		case "another boat's union", "another boat's merge":
			other.CommitLines(Put("one", ""))
			Must(other.Commit(ctx, Lines(Put("two", "")), &empty, ""))
			if old = Must(other.Roots.Resolve(ctx, "")).Hash; kind == "another boat's merge" {
				old = Must(other.Roots.Merge(ctx, other.Head())).Hash
			}
		case "a rescue's":
			first, parent = `{"rescue":{"side":0,"root":"`+old.String()+`"},`+first[1:], boat.Head().Bases[0].String()
		default:
			for _, p := range []*Peer{station, boat} {
				if named, listed, _ := (history.Names{Store: p.Cfg.Store}).Get(old); listed {
					Must(p.GiveUp(named))
				}
			}
		}
		Must(rescue.Commit(ctx, boat.DB, Lines(first), rescue.Options{Parent: cmp.Or(parent, old.String())}))
		boat.All(boat.Head())

		boat.Offline.Store(true)
		boat.Restart()
		if _, err := boat.CommitOn(ctx, Lines(Put("c", `"n":2`)), old.Short(), ""); err != nil {
			t.Errorf("at sea, a put on a root that is %s gives %v", kind, err)
		} else if got := boat.All(boat.Head())["c"]; got != Doc("c", `"n":2`) {
			t.Errorf("on a root that is %s, the put left %s", kind, got)
		}
	}
}
