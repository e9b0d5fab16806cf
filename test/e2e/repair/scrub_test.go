package repair_test

import (
	"context"
	"io"
	"testing"
	"time"

	"tidewater"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/peer/upkeep"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
	. "tidewater/test/harness"
)

// boatWithTwoDamagedLeaves returns a boat that has read all the records of a root. It is idle, so nothing but a repair can come upon the damage.
func boatWithTwoDamagedLeaves(t *testing.T, kept bool) (_ *TestPeer, head string, want []string) {
	f := NewFleet(t, 1, 14)
	f.Load(600)
	station, boat := f.Stations[0], f.Join("boat")
	head, want = boat.MustSync().Root, boat.All("")
	if kept {
		Must(boat.Keep(Patient, tidewater.Filter{}))
	}
	doomed := map[chunk.Hash]bool{}
	top := history.Tree(station.Core().WorkingStation().Head().Top)
	Check(t, prolly.Walk(Patient, station.Core().Store, top, prolly.Spans{prolly.RangeSpan(byte(index.Documents))}, nil, func(s prolly.Subtree, _ *prolly.Node) error {
		if s.Kind == prolly.Leaf && len(doomed) < 2 {
			doomed[s.Hash] = true
		}
		return nil
	}))
	Check(t, boat.Core().Store.Sync())
	boat.Corrupt(doomed)
	return boat, head, want
}

func TestRepair_CountsCachedDamageOnce(t *testing.T) {
	t.Parallel()
	boat, head, want := boatWithTwoDamagedLeaves(t, false)
	first := Must(boat.Repair(Patient))
	boat.Reopen(boat.Options())
	if again := Must(boat.Repair(Patient)); first.Damaged != 2 || again.Damaged != 0 {
		t.Errorf("the repairs found %d and %d damaged chunks", first.Damaged, again.Damaged)
	}
	boat.Shows(head, want)
}

func TestRepair_CountsTheDamagedChunks(t *testing.T) {
	t.Parallel()
	boat, head, want := boatWithTwoDamagedLeaves(t, false)
	if result := Must(boat.Repair(Patient)); result.Damaged != 2 || !result.Whole {
		t.Errorf("repair reports %+v, and two chunks were damaged", result)
	}
	boat.Shows(head, want)
	if again := Must(boat.Repair(Patient)); again.Damaged != 0 {
		t.Errorf("once the records were read again, repair reports %+v", again)
	}
}

func TestRepair_LeavesNoDamageInWhatIsKept(t *testing.T) {
	t.Parallel()
	boat, _, _ := boatWithTwoDamagedLeaves(t, true)
	for _, want := range []int64{2, 0} {
		if result := Must(boat.Repair(Patient)); result.Damaged != want || !result.Whole {
			t.Errorf("repair reports %+v, with %d chunks damaged", result, want)
		}
	}
}

func TestAWrongCopyIsFoundAndMendedUnread(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 2, 4)
	f.Load(50)
	builder, receiver := f.Stations[0], f.Stations[1]
	receiver.Core().Note(upkeep.ScrubKey, upkeep.ScrubPlace{Began: time.Now()}) // or the scrub would find it
	receiver.Reopen(receiver.Options())
	f.AwaitAllCopies()

	// A root that the receiver hasn't heard of yet has a new leaf, and it is sent other bytes for that.
	leaf := prolly.EncodeLeaf([][]byte{[]byte("x1")}, [][]byte{{0}})
	segment := prolly.Subtree{Anchor: []byte("x"), Hash: leaf.Hash, Count: 1, Kind: prolly.Leaf}
	Check(t, builder.Core().Store.Put(leaf, chunk.Chunk{}))
	builder.Core().Node.Handle(link.Method{Name: "copy"}, func(_ context.Context, stream *link.Stream) error {
		var frames chunk.Bundle
		frames.Add(chunk.Frame{Hash: leaf.Hash, Body: chunk.Pack(chunk.New([]byte("something else")), chunk.Chunk{}).Body})
		Must(io.Copy(io.Discard, stream))
		return stream.Send([]any{frames.Seal(), []int{0}})
	})
	receiver.Core().Exchange.Builders.Note([]exchange.Built{exchange.NewBuilt(builder.Core().Self.ID(), [][]byte{segment.Anchor})})
	receiver.Core().WorkingStation().Custody().CopyNow(Patient, []prolly.Subtree{segment})
	Forger{Fleet: f, Root: builder.Core().WorkingStation().Head()}.With(segment)

	Eventually(t, "the wrong copy was found and replaced", func() bool {
		return receiver.Core().Store.Stats().Damaged > 0 && receiver.Core().Store.Has(leaf.Hash)
	})
	Must(chunk.GetOne(Patient, receiver.Core().Store, leaf.Hash))
}

func TestAWrongChunkThatNobodyAskedForIsFoundUnread(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 2, 4)
	source, receiver := f.Stations[0], f.Stations[1]
	receiver.Core().Note(upkeep.ScrubKey, upkeep.ScrubPlace{Began: time.Now()}) // or the scrub would find it
	receiver.Reopen(receiver.Options())
	f.AwaitAllCopies()
	wanted := prolly.Subtree{Anchor: []byte("x"), Hash: chunk.Hash{1}, Count: 1, Kind: prolly.Leaf}
	source.Core().Node.Handle(link.Method{Name: "copy"}, func(_ context.Context, stream *link.Stream) error {
		var frames chunk.Bundle
		frames.Add(chunk.Frame{Hash: chunk.Hash{2}, Body: chunk.Pack(chunk.New([]byte("something else")), chunk.Chunk{}).Body})
		Must(io.Copy(io.Discard, stream))
		return stream.Send([]any{frames.Seal(), []int{}})
	})
	receiver.Core().Exchange.Builders.Note([]exchange.Built{exchange.NewBuilt(source.Core().Self.ID(), [][]byte{wanted.Anchor})})
	Eventually(t, "the wrong chunk was found", func() bool {
		receiver.Core().WorkingStation().Custody().CopyNow(Patient, []prolly.Subtree{wanted})
		return receiver.Core().Store.Stats().Damaged > 0
	})
}
