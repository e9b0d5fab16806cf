package chunk

import "slices"

// A stretch is a part of a pack that is read at once, for the records in it.
type stretch struct {
	location
	records int     // that are still to be used
	ticket  int     // of a direct read, or -1
	bytes   *buffer // once it has been read through the page cache
}

// records reads the records of some chains, in stretches. Those that aren't in the page cache are asked for together:
// a read that waits for the disk by itself costs ten times the CPU of one among many.
type records struct {
	direct    bool // whether such reads may pass the cache by
	disk      *directReader
	stretches []stretch
	firsts    []int // for each chain, where its links start in homes
	homes     []int // the stretch of each link
	used      *buffer
}

const (
	// maxStretch is small enough to stay in the processor's cache until it is used.
	maxStretch = 64 << 10
	// maxSkipped is how far apart two records of one stretch may lie.
	maxSkipped = 2 << 10
	// openStretches is how many of the latest a record may join. Each epoch's records ascend with their keys.
	openStretches = 12
)

// plan follows reset, and starts the reads from the disk. The caller holds the gate.
func (rs *records) plan(s *Store, chains [][]row) {
	for _, chain := range chains {
		rs.firsts = append(rs.firsts, len(rs.homes))
		for _, r := range chain {
			rs.homes = append(rs.homes, rs.join(r.location))
		}
	}
	for i := range rs.stretches {
		w := &rs.stretches[i]
		p := s.packs.get(w.pack)
		if int64(w.end()) > p.size.Load() {
			w.records = 0 // it is in the appender's buffer
		} else if s.coldPacks.isCold(&p.cache, int64(w.offset), int(w.size)) {
			rs.request(p, w)
		}
	}
	if rs.disk != nil {
		rs.disk.submit()
	}
}

// join returns the stretch that a record is now part of.
func (rs *records) join(r location) int {
	for i := len(rs.stretches) - 1; i >= max(0, len(rs.stretches)-openStretches); i-- {
		w := &rs.stretches[i]
		if w.pack == r.pack && w.offset <= r.offset && r.offset <= w.end()+maxSkipped && r.end()-w.offset <= maxStretch {
			w.size, w.records = max(w.size, r.end()-w.offset), w.records+1
			return i
		}
	}
	rs.stretches = append(rs.stretches, stretch{location: r, records: 1, ticket: -1})
	return len(rs.stretches) - 1
}

func (rs *records) request(p *pack, w *stretch) {
	if rs.direct && rs.disk == nil {
		rs.disk = takeDirectReader()
	}
	if rs.disk != nil {
		w.ticket = rs.disk.add(&p.cache, int64(w.offset), int(w.size))
	}
	if w.ticket < 0 {
		p.cache.announce(int64(w.offset), int(w.size))
	}
}

// get returns a link's record, unchecked, or nil if it is better read by itself. The caller holds the gate.
func (rs *records) get(p *pack, chain, link int, r location) []byte {
	if rs.releaseUsed(); chain >= len(rs.firsts) {
		return nil
	}
	w := &rs.stretches[rs.homes[rs.firsts[chain]+link]]
	all := rs.read(p, w)
	if w.records--; w.records == 0 {
		rs.used, w.bytes = w.bytes, nil
	}
	if all == nil {
		return nil
	}
	return all[r.offset-w.offset:][:r.size]
}

func (rs *records) read(p *pack, w *stretch) []byte {
	if w.ticket >= 0 {
		return rs.disk.await(w.ticket)
	} else if w.bytes != nil {
		return w.bytes.b[:w.size]
	} else if w.records < 2 {
		return nil
	}
	w.bytes = borrow()
	if readFull(p, w.bytes.sized(int(w.size)), int64(w.offset)) != nil {
		w.bytes, w.records = nil, 0
		return nil
	}
	return w.bytes.b[:w.size]
}

func (rs *records) releaseUsed() {
	if rs.used != nil {
		rs.used.release()
		rs.used = nil
	}
}

func (rs *records) reset() {
	if rs.releaseUsed(); rs.disk != nil {
		rs.disk.reset()
	}
	rs.stretches, rs.firsts, rs.homes = slices.Delete(rs.stretches, 0, len(rs.stretches)), rs.firsts[:0], rs.homes[:0]
}

func (rs *records) close() {
	if rs.reset(); rs.disk != nil {
		rs.disk.release()
		rs.disk = nil
	}
}
