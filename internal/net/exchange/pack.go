package exchange

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"runtime"
	"sync/atomic"
	"time"

	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/nodebatch"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// Columns take half the link that stored frames do, and most of a core to fill
// it. So parcels queue for the cores. One that has waited long may instead go as
// it is stored, in a lane that moves only as fast as its readers' links: between
// them, the two lanes keep both the cores and the link busy. One that several want
// is worth its coding many times over, and takes an express lane.

const (
	heartbeatInterval = 500 * time.Millisecond
	// A parcel may go as stored after a wait of storedAfter, if longQueue entries are to be packed for each core: two large
	// queries. A shorter queue is done while the boats' links carry other parcels, so more bytes would only hold them up.
	// After longestForCore it may go so in any case.
	storedAfter, longestForCore = time.Second, 4 * time.Second
	longQueue                   = 400_000
	storedLanes, expressLanes   = 16, 8
	// storedPieceBytes is about what a batch of maxBatchBytes comes to.
	storedPieceBytes = 64 << 10
	// A small query's parcels may use the express lane, up to this many entries each.
	smallParcel = 8192
	// So may any that takes about one time slice. A small query may take such parcels from twenty segments.
	tinyParcel = 2048
)

// packers bounds the parcels that are being packed. Each channel has an element for each.
type packers struct {
	columns, express, stored chan struct{}
	entries                  *atomic.Int64 // of those parcels, and of those that wait
}

func newPackers() packers {
	return packers{make(chan struct{}, runtime.GOMAXPROCS(0)), make(chan struct{}, expressLanes), make(chan struct{}, storedLanes),
		new(atomic.Int64)}
}

func (ps packers) haveLongQueue() bool { return ps.entries.Load() >= longQueue*int64(cap(ps.columns)) }

// packHeld starts to pack a parcel, or returns nil if the store lacks any of it.
func (x *Exchange) packHeld(ctx context.Context, req parcelRequest, sel prolly.Selector) *parcel {
	entries, whole, _ := fetch.Whole(ctx, x.Store, []prolly.Subtree{req.Label.Segment}, sel, math.MaxUint64)
	if !whole {
		return nil // whatever failed, a plain walk will meet it again and report it
	}
	return x.parcels.open(req.Label.key(), true, func(ctx context.Context, p *parcel) error {
		k := packing{x.Store, req.Label.Segment, sel, x.pause, p}
		defer heartbeatUntilDone(p)()
		x.packers.entries.Add(int64(entries))
		defer x.packers.entries.Add(-int64(entries))
		return k.inTurn(ctx, x.packers, entries <= tinyParcel || req.Small && entries <= smallParcel)
	})
}

func heartbeatUntilDone(p *parcel) (done func()) {
	ticker, stop := time.NewTicker(heartbeatInterval), make(chan struct{})
	go func() {
		for {
			select {
			case <-ticker.C:
				p.heartbeat()
			case <-stop:
				return
			}
		}
	}()
	return func() { close(stop) }
}

// A packing fills one parcel from the store.
type packing struct {
	store   *chunk.Store
	segment prolly.Subtree
	sel     prolly.Selector
	pause   func(context.Context)
	*parcel
}

func (k packing) inTurn(ctx context.Context, lanes packers, small bool) error {
	var stored, express chan struct{} // nil while the parcel may not use them
	if small {
		express, k.pause = lanes.express, func(context.Context) {}
	}
	for began, late := time.Now(), time.After(storedAfter); ; {
		select {
		case lanes.columns <- struct{}{}:
			defer func() { <-lanes.columns }()
			return k.inColumns(ctx)
		case <-late:
			if lanes.haveLongQueue() || time.Since(began) >= longestForCore {
				stored = lanes.stored
			} else {
				late = time.After(storedAfter)
			}
		case <-k.popular:
			express, late, stored = lanes.express, nil, nil
		case express <- struct{}{}:
			defer func() { <-lanes.express }()
			return k.inColumns(ctx)
		case stored <- struct{}{}:
			if k.storedIsNearlyAsSmall(ctx) {
				defer func() { <-lanes.stored }()
				return k.asStored(ctx)
			}
			<-stored
			stored = nil
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// walk passes read each node in turn. It must return the node, unless that is a leaf.
func (k packing) walk(ctx context.Context, read func(prolly.Subtree) (chunk.Chunk, error)) error {
	_, err := traverse([]prolly.Subtree{k.segment}, k.sel, fetch.Leaves, func(s prolly.Subtree) (chunk.Chunk, bool, error) {
		if ctx.Err() != nil {
			return chunk.Chunk{}, false, context.Cause(ctx)
		}
		c, err := read(s)
		return c, true, err
	})
	return err
}

func (k packing) inColumns(ctx context.Context) error {
	var encoder nodebatch.Encoder
	size, limit := 0, firstBatchBytes
	flushFrom := func(least int) error {
		if size < least {
			return nil
		}
		k.pause(ctx)
		size, limit = 0, 2*maxBatchBytes
		return k.add(append([]byte{pieceColumns}, encoder.Flush()...))
	}
	room := chunk.NewRoom() // each leaf is coded while it is in the processor's cache
	defer room.Release()
	err := k.walk(ctx, func(s prolly.Subtree) (c chunk.Chunk, err error) {
		// A parent costs nothing if its leaves are in its batch. So only the first batch, which the link waits for, is
		// meant to end among them.
		if s.Kind == prolly.Leaf {
			c, err = k.store.Lend(ctx, s.Hash, room)
		} else if err = flushFrom(limit / 4); err == nil {
			c, err = chunk.GetOne(ctx, k.store, s.Hash)
		}
		if err != nil {
			return c, err
		}
		if len(c.Data) >= aloneBytes {
			return c, cmp.Or(flushFrom(1), k.add(encodeAlone(c.Data)))
		}
		encoder.Add(c)
		size += len(c.Data) + len(c.Hash)
		return c, flushFrom(limit)
	})
	if err != nil {
		return err
	}
	return flushFrom(1)
}

func (k packing) asStored(ctx context.Context) error {
	piece := bytes.NewBuffer([]byte{pieceStored})
	flush := func() error {
		if piece.Len() == 1 {
			return nil
		}
		err := k.add(bytes.Clone(piece.Bytes()))
		if piece.Truncate(1); err != nil {
			return err
		}
		return k.await(ctx, func() bool { return k.sent >= len(k.pieces)-1 })
	}
	err := k.walk(ctx, func(s prolly.Subtree) (chunk.Chunk, error) {
		body, c, err := storedForm(k.store, s)
		if err != nil {
			return c, err
		}
		if _ = sendFrame(piece, body); piece.Len() >= storedPieceBytes { // a buffer takes everything
			err = flush()
		}
		return c, err
	})
	if err != nil {
		return err
	}
	return flush()
}

// storedForm returns a node's self-contained frame. It leaves a leaf that is stored whole unread.
func storedForm(store *chunk.Store, s prolly.Subtree) ([]byte, chunk.Chunk, error) {
	if s.Kind == prolly.Leaf {
		if frames, err := store.Stored(s.Hash); err == nil && len(frames) == 1 && frames[0].Hash == s.Hash {
			return frames[0].Body, chunk.Chunk{}, nil
		}
	}
	frame, c, err := store.Frame(s.Hash)
	return frame.Body, c, err
}

var errSampled = errors.New("the sample is large enough")

// storedIsNearlyAsSmall compares the two forms on the parcel's second batch of
// leaves, as the first mostly teaches the model. Small and repetitive records
// take many times more as stored, which no boat should pay for.
func (k packing) storedIsNearlyAsSmall(ctx context.Context) (nearly bool) {
	const mostRatio = 2
	var encoder nodebatch.Encoder
	var leaves [][]byte
	size, stored, taught := 0, 0, false
	_ = k.walk(ctx, func(s prolly.Subtree) (chunk.Chunk, error) { // the packing will meet any failure again
		frame, c, err := k.store.Frame(s.Hash)
		if err != nil || s.Kind != prolly.Leaf {
			return c, err
		}
		if leaves, size, stored = append(leaves, c.Data), size+len(c.Data), stored+len(frame.Body); size < firstBatchBytes {
			return c, nil
		}
		if coded := len(encoder.Encode(leaves)); taught {
			nearly = stored <= mostRatio*coded
			return c, errSampled
		}
		leaves, size, stored, taught = nil, 0, 0, true
		return c, nil
	})
	return nearly
}

func (x *Exchange) pause(ctx context.Context) {
	if pause := x.Pause.Load(); pause != nil {
		(*pause)(ctx)
	}
}
