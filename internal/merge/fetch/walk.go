package fetch

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"time"

	"tidewater/internal/model/index"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// handOverBytes bounds the chunks that wait in memory between their arrival and
// their turn in the walk. The rest are read back from the store.
const handOverBytes = 16 << 20

// Each time that a fetch gets leadBytes further ahead of its walk, it pauses for
// the walk to catch up, but no longer than leadWait: a stalled reader must not
// stall the link. Otherwise, on one core, a walk that writes to a socket hardly
// runs, as Go looks for ready sockets only every 10 ms while it has other work.
// Nearly every chunk would then be read back from the store, and hashed again.
const (
	leadBytes = 1 << 20
	leadWait  = 20 * time.Millisecond
)

// Stats counts what a walk had to fetch.
type Stats struct{ Nodes, Bytes int64 }

// Walk visits the wanted nodes in key order, parent first. At the first that
// the store lacks, it asks for everything missing at once, and carries on as
// nodes arrive.
func (r Reader) Walk(ctx context.Context, w Want, visit func(prolly.Subtree, *prolly.Node) error) (Stats, error) {
	sel, err := w.Select.Selector()
	if err != nil {
		return Stats{}, err
	}
	ctx, cancel := context.WithCancel(ctx)
	in := &inflow{reader: r, want: w, sel: sel, arrived: map[chunk.Hash]chunk.Chunk{}}
	in.changed.L = &in.mu
	enter := func(s prolly.Subtree) bool {
		in.place.next = s
		return w.Depth.Reaches(s)
	}
	err = Descend(ctx, in, w.From, sel, enter, func(s prolly.Subtree, n *prolly.Node) error {
		if n.Kind() != prolly.Leaf {
			in.place.parent, in.place.node = s, n
		}
		return visit(s, n)
	})
	cancel()
	in.fetches.Wait()
	return in.stats, err
}

// Scan calls f for every entry of the wanted leaves, in key order.
func (r Reader) Scan(ctx context.Context, w Want, f func(key, value []byte) error) error {
	_, err := r.Walk(ctx, w, func(_ prolly.Subtree, n *prolly.Node) error { return Entries(n, f) })
	return err
}

// Lookup passes f the value of each keys[i] that a tree has, in order. The keys must ascend.
func (r Reader) Lookup(ctx context.Context, tree []prolly.Subtree, keys prolly.Keys, f func(i int, value []byte)) error {
	if len(keys) == 0 {
		return nil
	}
	i := 0
	return r.Scan(ctx, Want{From: tree, Select: index.Selection{Keys: keys}}, func(key, value []byte) error {
		for i < len(keys) && bytes.Compare(keys[i], key) < 0 {
			i++
		}
		if i < len(keys) && bytes.Equal(keys[i], key) {
			f(i, value)
		}
		return nil
	})
}

// Entries calls f for each entry of n, if n is a leaf.
func Entries(n *prolly.Node, f func(key, value []byte) error) error {
	if n.Kind() != prolly.Leaf {
		return nil
	}
	for i := range n.Len() {
		if err := f(n.Key(i), n.Value(i)); err != nil {
			return err
		}
	}
	return nil
}

// An inflow is the store, and a fetch into it that a reader can wait on.
type inflow struct {
	reader  Reader
	want    Want
	sel     prolly.Selector
	fetches sync.WaitGroup
	place   place

	mu       sync.Mutex
	changed  sync.Cond
	fetching bool
	err      error // of the last fetch
	arrived  map[chunk.Hash]chunk.Chunk
	waiting  int // bytes in arrived
	lead     int // how much that has grown since the walk last starved, or the fetch paused
	awaited  chunk.Hash
	starved  bool // the walk can't go on without that chunk
	stats    Stats
}

func (in *inflow) Get(ctx context.Context, hashes []chunk.Hash) ([]chunk.Chunk, error) {
	chunks := make([]chunk.Chunk, len(hashes))
	for i, h := range hashes {
		var err error
		if chunks[i], err = in.get(ctx, h); err != nil {
			return nil, err
		}
	}
	return chunks, nil
}

// get starts at most two fetches for one chunk: a fetch that was under way may
// have been planned before the chunk was found to be damaged or was evicted.
func (in *inflow) get(ctx context.Context, h chunk.Hash) (chunk.Chunk, error) {
	for started := 0; ; {
		if c, ok := in.take(h); ok {
			return c, nil
		}
		c, err := chunk.GetOne(ctx, in.reader.Store, h)
		missing, ok := errors.AsType[*chunk.MissingError](err)
		if !ok {
			return c, err
		}
		if in.reader.Alone() {
			return c, noCopy(missing)
		}
		waited, fetchErr := in.await(h)
		switch {
		case waited:
		case MayCarryOn(ctx, fetchErr):
			return in.borrow(ctx)
		case fetchErr != nil:
			return c, fetchErr
		case started == 2:
			return c, err
		default:
			started++
			in.start(ctx)
		}
	}
}

// take returns h if it is waiting in memory. Otherwise it makes sure that h
// will be, should it arrive after this call.
func (in *inflow) take(h chunk.Hash) (chunk.Chunk, bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	c, ok := in.arrived[h]
	delete(in.arrived, h)
	in.waiting -= len(c.Data)
	in.awaited, in.starved = h, false
	if in.lead > 0 && len(c.Data) >= in.lead {
		in.changed.Broadcast()
	}
	in.lead = max(in.lead-len(c.Data), 0)
	return c, ok
}

// await waits until h has arrived or the fetch has ended. It reports whether
// anything may have changed since take, and if not, how the last fetch ended.
func (in *inflow) await(h chunk.Hash) (bool, error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for waited := false; ; waited = true {
		if _, ok := in.arrived[h]; ok {
			return true, nil
		}
		if !in.fetching {
			return waited, in.err
		}
		if !in.starved {
			in.starved, in.lead = true, 0
			in.changed.Broadcast()
		}
		in.changed.Wait()
	}
}

func (in *inflow) start(ctx context.Context) {
	in.mu.Lock()
	in.fetching = true
	in.mu.Unlock()
	in.fetches.Go(func() {
		w := in.want
		var err error
		if w.From, err = Missing(ctx, in.reader.Store, w.From, in.sel, w.Depth); err == nil && len(w.From) > 0 {
			err = in.reader.fetchIfRoom(ctx, w, in.got)
		}
		in.mu.Lock()
		defer in.mu.Unlock()
		in.fetching, in.err = false, err
		in.changed.Broadcast()
	})
}

func (in *inflow) got(c chunk.Chunk) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.stats.Nodes++
	in.stats.Bytes += int64(len(c.Data))
	if _, ok := in.arrived[c.Hash]; !ok && (c.Hash == in.awaited || in.waiting < handOverBytes) {
		in.arrived[c.Hash] = c
		if in.waiting += len(c.Data); !in.starved {
			in.lead += len(c.Data)
		}
	}
	if c.Hash == in.awaited {
		in.starved = false
		in.changed.Broadcast()
	}
	if in.lead >= leadBytes {
		in.pause()
	}
}

// pause waits until the walk has made up the lead, or leadWait has passed. The caller holds mu.
func (in *inflow) pause() {
	late := false // other streams of the fetch may add to the lead before this one wakes
	timer := time.AfterFunc(leadWait, func() {
		in.mu.Lock()
		defer in.mu.Unlock()
		in.lead, late = 0, true
		in.changed.Broadcast()
	})
	defer timer.Stop()
	for in.lead > 0 && !late {
		in.changed.Wait()
	}
}
