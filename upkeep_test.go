package tidewater

import (
	"context"
	"io"
	"slices"
	"testing"
	"time"

	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// served returns how many requests of a method p has been asked.
func (p *testPeer) served(method string) int64 {
	usage := p.node.Usage()
	u := usage[slices.IndexFunc(usage, func(u link.Usage) bool { return u.Method == method })]
	return u.Calls + u.Running
}

func TestAWrongCopyIsFoundAndMendedUnread(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 2, 4)
	f.load(50)
	builder, receiver := f.stations[0], f.stations[1]
	receiver.note(scrubKey, scrubPlace{Began: time.Now()}) // or the scrub would find it
	receiver.reopen(receiver.options())
	f.awaitAllCopies()

	// A root that the receiver hasn't heard of yet has a new leaf, and it is sent other bytes for that.
	leaf := prolly.EncodeLeaf([][]byte{[]byte("x1")}, [][]byte{{0}})
	segment := prolly.Subtree{Anchor: []byte("x"), Hash: leaf.Hash, Count: 1, Kind: prolly.Leaf}
	check(t, builder.store.Put(leaf, chunk.Chunk{}))
	builder.node.Handle(link.Method{Name: "copy"}, func(_ context.Context, stream *link.Stream) error {
		var frames chunk.Bundle
		frames.Add(chunk.Frame{Hash: leaf.Hash, Body: chunk.Pack(chunk.New([]byte("something else")), chunk.Chunk{}).Body})
		must(io.Copy(io.Discard, stream))
		return stream.Send([]any{frames.Seal(), []int{0}})
	})
	receiver.x.Builders.Note([]exchange.Built{exchange.NewBuilt(builder.self.ID(), [][]byte{segment.Anchor})})
	receiver.workingStation().Custody().CopyNow(patient, []prolly.Subtree{segment})
	forger{fleet: f, root: builder.workingStation().Head()}.with(segment)

	eventually(t, "the wrong copy was found and replaced", func() bool {
		return receiver.store.Stats().Damaged > 0 && receiver.store.Has(leaf.Hash)
	})
	must(chunk.GetOne(patient, receiver.store, leaf.Hash))
}

func TestAWrongChunkThatNobodyAskedForIsFoundUnread(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 2, 4)
	source, receiver := f.stations[0], f.stations[1]
	receiver.note(scrubKey, scrubPlace{Began: time.Now()}) // or the scrub would find it
	receiver.reopen(receiver.options())
	f.awaitAllCopies()
	wanted := prolly.Subtree{Anchor: []byte("x"), Hash: chunk.Hash{1}, Count: 1, Kind: prolly.Leaf}
	source.node.Handle(link.Method{Name: "copy"}, func(_ context.Context, stream *link.Stream) error {
		var frames chunk.Bundle
		frames.Add(chunk.Frame{Hash: chunk.Hash{2}, Body: chunk.Pack(chunk.New([]byte("something else")), chunk.Chunk{}).Body})
		must(io.Copy(io.Discard, stream))
		return stream.Send([]any{frames.Seal(), []int{}})
	})
	receiver.x.Builders.Note([]exchange.Built{exchange.NewBuilt(source.self.ID(), [][]byte{wanted.Anchor})})
	eventually(t, "the wrong chunk was found", func() bool {
		receiver.workingStation().Custody().CopyNow(patient, []prolly.Subtree{wanted})
		return receiver.store.Stats().Damaged > 0
	})
}

func TestASmallRoundCostsABystanderLittle(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 2)
	f.load(4000)
	station, boat, idler := f.stations[0], f.join("boat"), f.join("boat")
	f.awaitAllCopies()
	old := station.workingStation().Head()
	var nodes int64
	check(t, prolly.Walk(patient, station.store, history.Tree(old.Top), nil, func(s prolly.Subtree) bool { return s.Anchor == nil },
		func(prolly.Subtree, *prolly.Node) error { nodes++; return nil }))
	reader := idler.db.Merger().Reader
	check(t, reader.RefreshBeside(patient, nil, history.Tree(old.Top), fetch.Top))

	boat.commit(put(5000))
	root := boat.sync().Root
	top, before := station.workingStation().Head().Top, idler.store.Stats().ChunksRead
	check(t, reader.RefreshBeside(patient, history.Tree(old.Top), history.Tree(top), fetch.Top))
	if read := idler.store.Stats().ChunksRead - before; read > nodes/2 {
		t.Errorf("taking in a top tree read %d of its %d nodes", read, nodes)
	}
	must(prolly.Segments(patient, idler.store, top, nil))

	votes := station.served("vote")
	if r := must(idler.Peer.sync(patient, SyncOptions{}, true)); r.Root != root || r.Fresh || station.served("vote") != votes {
		t.Errorf("an automatic sync with nothing to hand over caused a vote, or missed root %s: %+v", root, r)
	}
	if r := idler.sync(); !r.Fresh || station.served("vote") == votes {
		t.Errorf("a sync that was asked for is not fresh, or its vote was not counted: %+v", r)
	}

	// Scattered edits change nearly every node of the top tree. Those that list segments need only be held.
	boat.commit(puts(6000, 6300)...)
	boat.sync()
	scattered, before := station.workingStation().Head().Top, idler.store.Stats().ChunksRead
	check(t, reader.RefreshBeside(patient, history.Tree(top), history.Tree(scattered), fetch.Top))
	if read := idler.store.Stats().ChunksRead - before; read > nodes/2 {
		t.Errorf("taking in a top tree that has changed all over read %d nodes, and it has about %d", read, nodes)
	}
	must(prolly.Segments(patient, idler.store, scattered, nil))
}
