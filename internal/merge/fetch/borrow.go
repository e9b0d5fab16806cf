package fetch

import (
	"context"
	"errors"
	"slices"
	"sync"

	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// What a read fetches is only a cache. So when the disk is full, a read borrows
// chunks instead: it gets them by hash, a few at a time, and keeps none. That
// costs a round trip for each inner node, and bounded memory.

type readingKey struct{}

// ForReading marks an operation that needs no chunk to stay in the store once
// it has been read. Get and Walk then work on a full disk; Ensure still fails.
func ForReading(ctx context.Context) context.Context {
	return context.WithValue(ctx, readingKey{}, true)
}

// Skimming returns a reader for a read of any length, which no collection can make room for. Its sources keep
// nothing once the disk has less than skimmingRoom left, so that what follows the read can still write.
func (r Reader) Skimming() Reader {
	r.skims = true
	return r
}

const skimmingRoom = 1 << 30

// SparesDisk reports whether what r fetches now would not be kept.
func (r Reader) SparesDisk() bool { return r.skims && r.Store.Free() < skimmingRoom }

type boatsWordKey struct{}

// OnABoatsWord marks a search for the commits of a pending root that only a boat has named. No station is likely to have them.
func OnABoatsWord(ctx context.Context) context.Context {
	return context.WithValue(ctx, boatsWordKey{}, true)
}

// IsOnABoatsWord reports whether OnABoatsWord has marked ctx.
func IsOnABoatsWord(ctx context.Context) bool { return ctx.Value(boatsWordKey{}) != nil }

// ForKeeping undoes ForReading, for a step that counts on what it gets being in the store.
func ForKeeping(ctx context.Context) context.Context {
	return context.WithValue(ctx, readingKey{}, nil)
}

// MayCarryOn reports whether err is a full disk, and ctx is ForReading.
func MayCarryOn(ctx context.Context, err error) bool {
	return errors.Is(err, chunk.ErrDiskFull) && ctx.Value(readingKey{}) != nil
}

// fetchIfRoom is Remote.Fetch, but a read doesn't begin what is sure to fail.
func (r Reader) fetchIfRoom(ctx context.Context, w Want, got func(chunk.Chunk)) error {
	if ctx.Value(readingKey{}) != nil {
		if err := r.Store.Room(); err != nil {
			return err
		}
	}
	return r.Remote.Fetch(ctx, w, got)
}

// borrow returns the chunks that w names.
func (r Reader) borrow(ctx context.Context, w Want) (map[chunk.Hash]chunk.Chunk, error) {
	var mu sync.Mutex
	chunks := map[chunk.Hash]chunk.Chunk{}
	w.Depth, w.Borrow = Single, true
	err := r.Remote.Fetch(ctx, w, func(c chunk.Chunk) {
		mu.Lock()
		defer mu.Unlock()
		chunks[c.Hash] = c
	})
	return chunks, err
}

// getBorrowing is Get for the given hashes, of which the store lacks those in w.
func (r Reader) getBorrowing(ctx context.Context, hashes []chunk.Hash, w Want) ([]chunk.Chunk, error) {
	borrowed, err := r.borrow(ctx, w)
	chunks := make([]chunk.Chunk, len(hashes))
	for i := 0; i < len(hashes) && err == nil; i++ {
		var ok bool
		if chunks[i], ok = borrowed[hashes[i]]; !ok {
			chunks[i], err = chunk.GetOne(ctx, r.Store, hashes[i])
		}
	}
	return chunks, err
}

// borrowedAtOnce bounds the nodes that a walk holds in memory for want of a disk.
const borrowedAtOnce = 128

// A place is where a walk has come to.
type place struct {
	next   prolly.Subtree // that it is about to read
	parent prolly.Subtree // the last inner node that it visited
	node   *prolly.Node   // of parent
}

// borrow returns the walk's next node, and has its later siblings wait in memory.
func (in *inflow) borrow(ctx context.Context) (chunk.Chunk, error) {
	next := in.place.next
	w := Want{From: []prolly.Subtree{next}, Hint: in.want.Hint}
	var siblings []prolly.Subtree
	if in.place.node != nil {
		siblings = in.place.node.Children(in.place.parent)
	}
	if i := slices.IndexFunc(siblings, func(s prolly.Subtree) bool { return s.Hash == next.Hash }); i >= 0 {
		for _, s := range siblings[i+1:] {
			if len(w.From) < borrowedAtOnce && (in.sel == nil || in.sel.Overlaps(s.Span.Lo, s.Span.Hi)) && !in.reader.Store.Has(s.Hash) {
				w.From = append(w.From, s)
			}
		}
	}
	chunks, err := in.reader.borrow(ctx, w)
	in.mu.Lock()
	defer in.mu.Unlock()
	for h, c := range chunks {
		in.stats.Nodes++
		in.stats.Bytes += int64(len(c.Data))
		if _, ok := in.arrived[h]; !ok && h != next.Hash {
			in.arrived[h], in.waiting = c, in.waiting+len(c.Data)
		}
	}
	return chunks[next.Hash], err
}
