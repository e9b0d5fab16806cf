package chunk

import (
	"slices"
	"sync"
)

// A ReadAhead finds and reads chunks before they are needed. It only ever saves time, and is for one goroutine.
//
// One lookup waits for memory five times in a row, and so does each further link of a chain. Those of many chunks can
// wait together, and so can their reads from the disk. Also the records that one epoch wrote for neighbouring leaves
// lie side by side, and take one read. journal/cold-leaves.md has what each of those gains.
type ReadAhead struct {
	store *Store
	seen  sighting // all below is good while that holds

	chains  [][]row // of the expected chunks; empty where that is unknown
	next    int     // the first of those that is still to come
	records records // of the chains

	kept      map[Hash]*keptChunk
	keptBytes int
	round     int // counts the calls of Forget
}

type keptChunk struct {
	Chunk
	room  *Room
	round int // in which it was last asked for
}

const (
	// maxExpected is how many lookups wait for memory together.
	maxExpected = 48
	// maxKeptBytes is room for a thousand usual inner nodes, with their bases.
	maxKeptBytes = 6 << 20
)

var readAheads = sync.Pool{New: func() any { return new(ReadAhead) }}

// NewReadAhead returns one for rewriting chunks, which must be closed. Each is read once and then replaced, so on a
// large store those that aren't in the page cache stay out of it. That costs less, and leaves the cache to the index.
func (s *Store) NewReadAhead() *ReadAhead {
	a := newReadAhead(s)
	a.records.direct = s.direct
	return a
}

func newReadAhead(s *Store) *ReadAhead {
	a := readAheads.Get().(*ReadAhead)
	a.store, a.records.direct = s, false
	return a
}

// Close ends the use of a.
func (a *ReadAhead) Close() {
	a.drop()
	a.records.close()
	a.store, a.seen = nil, sighting{}
	readAheads.Put(a)
}

func (a *ReadAhead) drop() {
	a.chains, a.next = a.chains[:0], 0
	a.round++
	a.Forget()
}

// Expect says that these chunks will be read next, in this order, in place of any that were expected before.
func (a *ReadAhead) Expect(hashes []Hash) {
	if len(a.kept) > 0 {
		hashes = slices.DeleteFunc(slices.Clone(hashes), func(h Hash) bool { return a.kept[h] != nil })
	}
	_ = a.store.shared(func() error { // a read will meet the same error
		err := a.find(a.store, hashes)
		a.records.plan(a.store, a.chains)
		return err
	})
}

// Keep reads a chunk that will be read again. The result is valid until Forget drops it.
func (a *ReadAhead) Keep(h Hash) (_ Chunk, ok bool) {
	k := a.kept[h]
	if k == nil {
		if k = a.load(h); k == nil {
			return Chunk{}, false
		} else if a.kept == nil {
			a.kept = map[Hash]*keptChunk{}
		}
		a.kept[h] = k
	}
	k.round = a.round
	return k.Chunk, true
}

// keptRooms are apart from the others, which have grown to hold leaves.
var keptRooms = sync.Pool{New: func() any { return new(Room) }}

func (a *ReadAhead) load(h Hash) *keptChunk {
	if a.keptBytes >= maxKeptBytes {
		return nil
	}
	room := keptRooms.Get().(*Room)
	room.how = reading{ahead: a, quick: true}
	c, err := a.store.lend(h, room)
	if room.how = (reading{}); err != nil {
		return nil
	}
	a.keptBytes += room.size()
	return &keptChunk{Chunk: c, room: room}
}

// Forget drops the kept chunks that Keep has not been asked for since the last call.
func (a *ReadAhead) Forget() {
	for h, k := range a.kept {
		if k.round != a.round {
			delete(a.kept, h)
			if a.keptBytes -= k.room.size(); k.room.size() <= maxStretch {
				keptRooms.Put(k.room)
			}
		}
	}
	a.round++
}

// recall returns a kept chunk, if the store surely holds it still. a may be nil.
func (a *ReadAhead) recall(h Hash, now sighting) (_ Chunk, ok bool) {
	if a == nil || len(a.kept) == 0 {
		return Chunk{}, false
	} else if k := a.kept[h]; k != nil && k.seen == now {
		return k.Chunk, true
	}
	return Chunk{}, false
}

// findFor finds the bases of deltas that are about to be put. It also looks for the frames themselves,
// which leaves what their own lookups will read in the processor's cache.
func (a *ReadAhead) findFor(s *Store, frames []Frame) {
	hashes := make([]Hash, 0, maxExpected)
	for _, f := range frames {
		if hashes = append(hashes, f.Hash); !f.Base.IsZero() && !f.shortcut {
			hashes = append(hashes, f.Base)
		}
	}
	a.chains, a.next = a.chains[:0], 0
	_ = s.shared(func() error { return a.find(s, hashes) }) // a put will meet the same error
}

// find follows all the chains a link at a time. It leaves any that is broken or too long to an ordinary read.
func (a *ReadAhead) find(s *Store, hashes []Hash) error {
	a.records.reset()
	a.seen, a.next = s.sighting(), 0
	a.chains = slices.Grow(a.chains[:0], len(hashes))[:len(hashes)]
	var rowSpace [maxExpected]row
	var ownerSpace [maxExpected]int
	for first := 0; first < len(hashes); first += maxExpected {
		rows, owners := rowSpace[:0], ownerSpace[:0]
		for i := first; i < min(first+maxExpected, len(hashes)); i++ {
			rows, owners, a.chains[i] = append(rows, row{key: keyOf(hashes[i])}), append(owners, i), a.chains[i][:0]
		}
		if err := a.follow(s, rows, owners); err != nil {
			a.chains = a.chains[:0]
			return err
		}
	}
	return nil
}

// follow adds each row, and its bases, to its owner's chain.
func (a *ReadAhead) follow(s *Store, rows []row, owners []int) error {
	for len(rows) > 0 {
		if err := s.index.getAll(rows); err != nil {
			return err
		}
		open := 0
		for i, r := range rows {
			chain := &a.chains[owners[i]]
			if *chain = append(*chain, r); r.damaged || !s.packs.has(r.location) || len(*chain) > maxChain {
				*chain = (*chain)[:0]
			} else if r.isDelta() {
				rows[open], owners[open] = row{key: r.base}, owners[i]
				open++
			}
		}
		rows = rows[:open]
	}
	return nil
}

// chain returns nil unless k was expected. a may be nil.
func (a *ReadAhead) chain(k key, now sighting) []row {
	if a == nil {
		return nil
	} else if a.seen != now {
		a.chains, a.next = a.chains[:0], 0
	}
	for i := a.next; i < len(a.chains); i++ {
		if chain := a.chains[i]; len(chain) > 0 && chain[0].key == k {
			a.next = i + 1
			return chain
		}
	}
	return nil
}

// frame returns r's frame, if it was read ahead and is intact. It is valid until the next call. a may be nil.
func (a *ReadAhead) frame(s *Store, r row) (Frame, bool) {
	if a == nil {
		return Frame{}, false
	}
	p, link := s.packs.get(r.pack), -1
	if a.next > 0 {
		link = slices.IndexFunc(a.chains[a.next-1], func(o row) bool { return o.location == r.location })
	}
	if link < 0 {
		// The kernel would take a cold read beside a cached one for a scan, and read megabytes.
		if a.records.direct && s.coldPacks.isCold(&p.cache, int64(r.offset), int(r.size)) {
			p.cache.announce(int64(r.offset), int(r.size))
		}
		return Frame{}, false
	}
	rec := a.records.get(p, a.next-1, link, r.location)
	if rec == nil || !intact(rec, p.salt, int64(r.offset)) {
		return Frame{}, false
	}
	s.bytesRead.Add(int64(r.size))
	f, ok := frameOf(rec)
	return f, ok && keyOf(f.Hash) == r.key
}
