package chunk

import (
	"slices"
	"sync"
)

// A lookahead holds the chains of some chunks that are about to be read.
//
// One lookup waits for memory five times in a row, and so does each further link of a chain. Those of many chunks can
// wait together. Also the deltas that one epoch wrote for neighbouring leaves lie side by side, and take one read.
type lookahead struct {
	seen   sighting // the chains are good while that holds
	chains [][]row  // of the chunks still to come, in order

	all       [maxExpected][]row
	stretches []stretch // parts of packs that have been read for those chains
	bytes     []byte    // of the stretches, end to end
}

type stretch struct {
	location
	at int
}

const (
	maxExpected = 48
	// Only records up to smallRecord are read ahead: one that isn't needed after all then costs less than a read saves.
	smallRecord = 2 << 10
	// maxSkipped is how far apart two records of one read may lie.
	maxSkipped = 1 << 10
)

// Expect says that most of these chunks will be read next, in this order. parent is a chunk that Read has returned, from
// the same source. It returns how many of them it has taken note of. It only ever saves time.
func (w *Rewriter) Expect(parent Chunk, hashes []Hash) int {
	hashes = hashes[:min(len(hashes), maxExpected)]
	if s := parent.seen.store; s != nil {
		_ = s.shared(func() error { return w.ahead.find(s, hashes) }) // a read will meet the same error
	}
	return len(hashes)
}

var lookaheads = sync.Pool{New: func() any { return new(lookahead) }}

// findFor finds the bases of frames that are about to be put. It also looks for the frames themselves,
// which leaves what their own lookups will read in the processor's cache.
func (a *lookahead) findFor(s *Store, frames []Frame) {
	hashes := make([]Hash, 0, maxExpected)
	for _, f := range frames {
		if hashes = append(hashes, f.Hash); !f.Base.IsZero() {
			hashes = append(hashes, f.Base)
		}
	}
	a.chains = nil
	_ = s.shared(func() error { return a.find(s, hashes) }) // a put will meet the same error
}

// find follows all the chains a link at a time. It leaves any that is broken or too long to an ordinary read.
func (a *lookahead) find(s *Store, hashes []Hash) error {
	a.seen, a.chains, a.stretches, a.bytes = s.sighting(), nil, a.stretches[:0], a.bytes[:0]
	rows, owners := make([]row, 0, maxExpected), make([]int, 0, maxExpected)
	for i, h := range hashes {
		rows, owners, a.all[i] = append(rows, row{key: keyOf(h)}), append(owners, i), a.all[i][:0]
	}
	for len(rows) > 0 {
		if err := s.index.getAll(rows); err != nil {
			return err
		}
		open := 0
		for i, r := range rows {
			chain := &a.all[owners[i]]
			if *chain = append(*chain, r); r.damaged || s.packs.get(r.pack) == nil || len(*chain) > maxChain {
				*chain = (*chain)[:0]
			} else if r.isDelta() {
				rows[open], owners[open] = row{key: r.base}, owners[i]
				open++
			}
		}
		rows = rows[:open]
	}
	a.chains = a.all[:len(hashes)]
	return nil
}

// chain returns nil unless k was expected. a may be nil.
func (a *lookahead) chain(k key, now sighting) []row {
	if a == nil {
		return nil
	} else if a.seen != now {
		a.chains, a.stretches = nil, a.stretches[:0]
	}
	i := slices.IndexFunc(a.chains, func(chain []row) bool { return len(chain) > 0 && chain[0].key == k })
	if i < 0 {
		return nil
	}
	chain := a.chains[i]
	a.chains = a.chains[i+1:]
	return chain
}

// frame returns r's frame if that is intact, and worth reading together with others. a may be nil.
func (a *lookahead) frame(s *Store, r row) (Frame, bool) {
	if a == nil || r.size > smallRecord {
		return Frame{}, false
	}
	p := s.packs.get(r.pack)
	i := slices.IndexFunc(a.stretches, func(w stretch) bool { return w.pack == r.pack && w.offset <= r.offset && r.end() <= w.end() })
	if i < 0 {
		if i = len(a.stretches); !a.read(p, r.location) {
			return Frame{}, false
		}
	}
	rec := a.bytes[a.stretches[i].at+int(r.offset-a.stretches[i].offset):][:r.size]
	if !intact(rec, p.salt, int64(r.offset)) {
		return Frame{}, false
	}
	s.bytesRead.Add(int64(r.size))
	f, ok := frameOf(rec)
	return f, ok && keyOf(f.Hash) == r.key
}

// read adds a stretch that starts with one record, if any that is still to come lies close behind it.
func (a *lookahead) read(p *pack, first location) bool {
	w := stretch{first, len(a.bytes)}
	for _, chain := range a.chains {
		for i := range chain {
			if r := &chain[i]; r.offset-w.end() <= maxSkipped && r.pack == w.pack && r.size <= smallRecord {
				w.size = r.end() - w.offset
			}
		}
	}
	if w.location == first || int64(w.end()) > p.size.Load() {
		return false
	}
	a.bytes = slices.Grow(a.bytes, int(w.size))
	if readFull(p, a.bytes[w.at:][:w.size], int64(w.offset)) != nil {
		return false
	}
	a.stretches, a.bytes = append(a.stretches, w), a.bytes[:w.at+int(w.size)]
	return true
}
