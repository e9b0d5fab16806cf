package chunk

import (
	"math/bits"
	"slices"
)

// A rowMap is a map[key]entry that can't delete. The zero value is empty.
//
// Most lookups are of keys that it lacks. Those read one word, where Go's map follows three pointers.
type rowMap struct {
	rows  []row    // in the order in which they came
	slots []uint64 // each is zero, or a key's hash above its row's number plus one. At most half are in use.
}

func (k *key) hash() uint32 {
	return uint32((word(k[:], 0) ^ word(k[:], 8)) * 0x9e3779b97f4a7c15 >> 32)
}

// slot returns k's slot, or else the free one where it would go. There must be some.
func (m *rowMap) slot(k *key) *uint64 {
	hash := k.hash()
	for i := int(hash); ; i++ {
		if s := &m.slots[i&(len(m.slots)-1)]; *s == 0 || uint32(*s>>32) == hash && m.rows[uint32(*s)-1].key == *k {
			return s
		}
	}
}

// mayHave reads only k's first slot, and doesn't branch on it.
func (m *rowMap) mayHave(hash uint32) bool {
	return len(m.slots) > 0 && m.slots[int(hash)&(len(m.slots)-1)] != 0
}

func (m *rowMap) get(k key) (entry, bool) {
	if len(m.rows) > 0 {
		if s := *m.slot(&k); s != 0 {
			return m.rows[uint32(s)-1].entry, true
		}
	}
	return entry{}, false
}

func (m *rowMap) set(k key, e entry) {
	if 2*len(m.rows) >= len(m.slots) {
		m.grow()
	}
	if s := m.slot(&k); *s != 0 {
		m.rows[uint32(*s)-1].entry = e
	} else {
		m.rows = append(m.rows, row{k, e})
		*s = uint64(k.hash())<<32 | uint64(len(m.rows))
	}
}

func (m *rowMap) grow() {
	slots := make([]uint64, max(32, 4*len(m.slots)))
	for _, s := range m.slots {
		for i := int(s >> 32); s != 0; i++ {
			if to := &slots[i&(len(slots)-1)]; *to == 0 {
				*to, s = s, 0
			}
		}
	}
	m.slots, m.rows = slots, append(make([]row, 0, len(slots)/2), m.rows...)
}

// sorted returns the rows in key order. It sorts words, each the start of a key above its row's number.
func (m *rowMap) sorted() []row {
	mask := uint64(1)<<bits.Len(uint(len(m.rows))) - 1
	order, rows := make([]uint64, len(m.rows)), make([]row, len(m.rows))
	for i := range m.rows {
		order[i] = prefixOf(m.rows[i].key)&^mask | uint64(i)
	}
	slices.Sort(order)
	for i, o := range order {
		rows[i] = m.rows[o&mask]
	}
	slices.SortFunc(rows, func(a, b row) int { return a.key.compare(b.key) }) // one pass, unless two keys start alike
	return rows
}
