package tidewater

import (
	"testing"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/station/peers"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

func TestACollectionWaitsForATopTreeAsLongAsItsCallerSays(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 2, 5)
	f.load(20)
	f.awaitAllCopies()
	keeper, behind := f.stations[0], f.stations[1]
	behind.gate = nil // so that nothing but the collection fetches
	behind.reopen(Options{})
	head := keeper.workingStation().Head()
	segments := []prolly.Subtree{{Anchor: []byte("x"), Hash: chunk.Hash{1}, Count: 1, Kind: prolly.Leaf}}
	root := history.NewRoot(head.Bits, must(prolly.EditTop(patient, keeper.store, new(chunk.Memory), head.Top, segments)), head.Log)
	check(t, keeper.store.Put(root.Chunk(), chunk.Chunk{}))
	var b chunk.Batch
	history.Names{Store: keeper.store}.AddRoot(&b, root.Hash)
	check(t, keeper.store.Apply(&b))

	done := make(chan error)
	go func() { _, err := behind.Collect(patient); done <- err }()
	select {
	case err := <-done:
		t.Fatalf("the collection did not wait: %v", err)
	case <-time.After(peers.FetchTimeout(behind.x) + 3*time.Second):
	}
	must(prolly.EditTop(patient, keeper.store, keeper.store, head.Top, segments))
	check(t, <-done)
}
