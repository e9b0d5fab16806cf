package tally

import "unsafe"

const (
	// meteredEvery is after how many bytes of records a tally looks at its size.
	meteredEvery = 32 << 10
	// unpacking is about how many times as much memory groups take in a tally as in its Sums.
	unpacking = 12
)

// Meter has the tally call room, with the memory that it needs in all, as that grows. room may wait. Its error fails the adding.
func (t *Tally) Meter(room func(bytes int64) error) { t.meter = room }

// makeRoom is called before more is added, with the size of its encoding.
func (t *Tally) makeRoom(encoded int) error {
	if t.meter == nil {
		return nil
	}
	need := t.groups.bytes() + t.figures.copies.bytes() + unpacking*encoded +
		len(t.figures.pages)*pageGroups*len(t.figures.fields)*int(unsafe.Sizeof(Figure{}))
	if int64(need) <= t.metered {
		return nil
	}
	t.metered = int64(need + need/4)
	return t.meter(t.metered)
}

// bytes is a table's memory, twice over: it is copied as it grows, and in the end sorted or encoded.
func (t *table) bytes() int {
	if t == nil {
		return 0
	}
	n := 8*len(t.counts) + t.rows.bytes()
	for i := range t.columns {
		n += t.columns[i].bytes()
	}
	return 2 * n
}

// bytes goes by what it has, as a spare one keeps an earlier tally's room. Each string has an end, and up to four slots.
func (d *dictionary) bytes() int { return len(d.text) + len(d.ends)*(4+4*int(unsafe.Sizeof(slot{}))) }
