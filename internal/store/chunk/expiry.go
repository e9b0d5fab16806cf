package chunk

import (
	"math"
	"slices"
)

// maxExpiries bounds an Expiries to 80 MB.
const maxExpiries = 1 << 22

// Expiries gives chunks a time, in Unix seconds, so that one collection can tell the next what is
// still wanted. It is in memory only, and for one goroutine at a time. The zero value is empty.
type Expiries struct {
	sorted []expiry
	added  map[key]uint32 // since the last Forget
}

type expiry struct {
	key  key
	time uint32
}

func (e *Expiries) find(k key) (int, bool) {
	return slices.BinarySearchFunc(e.sorted, k, func(x expiry, k key) int { return x.key.compare(k) })
}

func (e *Expiries) of(k key) uint32 {
	if i, ok := e.find(k); ok {
		return e.sorted[i].time
	}
	return e.added[k]
}

// Of returns a chunk's time, or 0 if it has none.
func (e *Expiries) Of(h Hash) int64 { return int64(e.of(keyOf(h))) }

// Set gives a chunk a time. It reports false if there is no room for it.
func (e *Expiries) Set(h Hash, time int64) bool {
	k := keyOf(h)
	if time <= 0 || time > math.MaxUint32 {
		return false
	} else if i, ok := e.find(k); ok {
		e.sorted[i].time = uint32(time)
		return true
	} else if len(e.sorted)+len(e.added) >= maxExpiries {
		return false
	} else if e.added == nil {
		e.added = map[key]uint32{}
	}
	e.added[k] = uint32(time)
	return true
}

// Forget takes out the chunks whose times are before the given one.
func (e *Expiries) Forget(before int64) {
	added := make([]expiry, 0, len(e.added))
	for k, time := range e.added {
		added = append(added, expiry{k, time})
	}
	slices.SortFunc(added, func(a, b expiry) int { return a.key.compare(b.key) })
	old, merged := e.sorted, make([]expiry, 0, len(e.sorted)+len(added))
	for len(old)+len(added) > 0 {
		from := &old
		if len(old) == 0 || len(added) > 0 && added[0].key.compare(old[0].key) < 0 {
			from = &added
		}
		if int64((*from)[0].time) >= before {
			merged = append(merged, (*from)[0])
		}
		*from = (*from)[1:]
	}
	e.sorted, e.added = merged, nil
}
