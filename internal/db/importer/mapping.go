package importer

import (
	"cmp"
	"slices"
)

// A mapping is what the rows of an import make of one aspect's earlier values, where they change them.
//
// A column that is corrected throughout has a pattern. Each old value gets one new one (a sign, a synonym, a rounding),
// or each new value comes from one old one (times for a day, species for a genus), or the same values move to other
// rows (a column that was sorted alone, or pasted a row too low). Another table's values have none of these.
type mapping struct {
	rows    int64
	pairs   []pair           // a sample
	balance map[uint16]int64 // how many more rows have a value than had it
}

// A pair has the hashes of a row's earlier value, and of its new one.
type pair struct{ was, is uint16 }

const (
	// sampledPairs is so few that under 1% of distinct values share a hash with another, and so pass for one value.
	sampledPairs = 1024
	// Pairs are tangled if one in so many repeats an old value, and as many a new one. It takes so many of each, too.
	tangle = 4
)

func (m *mapping) add(p pair) {
	if m.rows++; m.balance == nil {
		m.balance = map[uint16]int64{}
	}
	m.balance[p.was]--
	m.balance[p.is]++
	if m.pairs = append(m.pairs, p); len(m.pairs) == 2*sampledPairs {
		m.thin()
	}
}

// thin keeps the first distinct pairs in a scrambled order, so that the sample doesn't depend on the order of rows.
func (m *mapping) thin() {
	const odd = 0x9e3779b1 // so no two pairs have one rank
	rank := func(p pair) uint32 { return (uint32(p.was)<<16 | uint32(p.is)) * odd }
	slices.SortFunc(m.pairs, func(a, b pair) int { return cmp.Compare(rank(a), rank(b)) })
	m.pairs = slices.Compact(m.pairs)
	m.pairs = m.pairs[:min(len(m.pairs), sampledPairs)]
}

// hasPattern reports whether the changes are those of a correction, but for a few.
func (m *mapping) hasPattern() bool {
	m.thin()
	olds, news := map[uint16]bool{}, map[uint16]bool{}
	for _, p := range m.pairs {
		olds[p.was], news[p.is] = true, true
	}
	var brought int64 // values that no other row has given up
	for _, n := range m.balance {
		brought += max(n, 0)
	}
	repeats := len(m.pairs) - max(len(olds), len(news))
	return repeats < max(tangle, len(m.pairs)/tangle) || brought <= 1
}
