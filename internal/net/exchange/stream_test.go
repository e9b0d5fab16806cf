package exchange

import (
	"context"
	"fmt"
	"testing"
	"time"

	"tidewater/internal/merge/fetch"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

func TestLeavesBetweenStationsAreCompressedTogether(t *testing.T) {
	sh := newShore(t, 2, 1, 1, 1)
	holder, asker := sh.stations[0], sh.stations[1]
	var hashes []chunk.Hash
	var stored int64
	for leaf := range 2000 {
		var keys, states [][]byte
		for row := range 32 {
			keys = append(keys, fmt.Appendf(nil, "d%04d-%02d", leaf, row))
			states = append(states, fmt.Appendf(nil, "\x04h\x01\x18Gadus morhua\x02\x04%02d", row))
		}
		f := chunk.Pack(prolly.EncodeLeaf(keys, states), chunk.Chunk{})
		if err := holder.Store.PutFrame(f); err != nil {
			t.Fatal(err)
		}
		hashes, stored = append(hashes, f.Hash), stored+int64(len(f.Body))
	}
	if err := asker.Fetch(patient, fetch.Chunks([]byte("d"), hashes...), nil); err != nil {
		t.Fatal(err)
	}
	must(asker.Store.Get(patient, hashes))
	if _, received := asker.Node.Traffic(); received > stored/2 {
		t.Errorf("leaves that are stored in %d bytes came in %d", stored, received)
	}
}

// A source that sent nothing until its bundle was full would seem to have stalled, and be asked for all of it again.
func TestASlowSourceSendsItsBundleBeforeThatIsFull(t *testing.T) {
	sh := newShore(t, 2, 1, 1, 1)
	holder, asker := sh.stations[0], sh.stations[1]
	var hashes []chunk.Hash
	for _, key := range []string{"da", "db", "dc"} {
		leaf := sampleLeaf(key)
		if err := holder.Store.Put(leaf, chunk.Chunk{}); err != nil {
			t.Fatal(err)
		}
		hashes = append(hashes, leaf.Hash)
	}
	gotOne, noteOne := context.WithCancel(context.Background())
	defer noteOne()
	holder.Pacer.Store(new(func(context.Context) func() {
		leaves := 0
		return func() {
			if leaves++; leaves == 2 {
				time.Sleep(2 * longestHeldBack)
			} else if leaves == 3 {
				<-gotOne.Done()
			}
		}
	}))
	want := fetch.Chunks([]byte("d"), hashes...)
	want.Upkeep = true
	if err := asker.Fetch(patient, want, func(chunk.Chunk) { noteOne() }); err != nil {
		t.Fatal(err)
	}
}
