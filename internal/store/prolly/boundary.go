package prolly

import "github.com/zeebo/xxh3"

// These constants decide bytes: changing any of them changes every root.
// journal/chunking.md has the measurements behind them.
const (
	// weightUnit is so much larger than a usual entry that editing a value
	// seldom changes its weight, and so seldom moves a boundary.
	weightUnit = 1024
	// scaleSquared is λ² of a Weibull distribution of shape 2 and mean 32.
	scaleSquared = 1304
	// unitOdds, out of scaleSquared, is the chance that each whole weightUnit in
	// an entry adds: 1 in 32, so that large entries give nodes of about 32 KiB.
	unitOdds = 41
	// largeEntry is the size from which an entry always ends its node. Odds near
	// one half would make an insert split a node most often.
	largeEntry = 6 * weightUnit
	// maxWeight ends a node whatever its keys. Small entries get that far only
	// if their keys were chosen for the purpose.
	maxWeight = 256
	// maxLevel is more than any tree needs, as each level halves the nodes.
	maxLevel = 64
	// anchorSeed differs from every boundary seed, which are all below 0x400.
	anchorSeed = 0x616e63686f72 // "anchor"
)

// IsAnchor reports whether key starts a segment, as one key in 2^bits does. A
// key of one byte never does, because it is its range's implicit anchor already.
func IsAnchor(key []byte, bits int) bool {
	return len(key) > 1 && bits >= 0 && bits <= 64 && xxh3.HashSeed(key, anchorSeed)>>(64-bits) == 0
}

// A gauge follows a node as it fills, and says where it ends. The answer
// depends on that node's entries alone, so an edit can move only boundaries
// after it, and only until an old boundary is met again.
type gauge struct {
	seed    uint64
	least   int // entries in every node but the last of its level
	entries int
	weight  uint64
}

func newGauge(kind Kind, level uint8) gauge {
	g := gauge{seed: uint64(kind)<<8 | uint64(level), least: 2}
	if kind == Leaf {
		g.least = 1
	}
	return g
}

// grow counts an entry of size bytes, key and value together.
func (g *gauge) grow(size int) {
	g.entries++
	g.weight += 1 + uint64(size)/weightUnit
}

// full reports whether the node ends here whatever its last key.
func (g *gauge) full() bool { return g.weight >= maxWeight && g.entries >= g.least }

// add counts an entry, and reports whether it is the node's last.
//
// The odds have two parts. One rises with the entries so far (a Weibull hazard
// of shape 2), which keeps nodes of small entries near their mean length. The
// other is for the entry's own size, and ignores the entries before it: nodes
// of large entries are short, so any memory would let one edit move many ends.
func (g *gauge) add(key []byte, valueLen int) (last bool) {
	size := len(key) + valueLen
	if g.grow(size); g.entries < g.least {
		return false
	}
	odds := uint64(2*g.entries-1) + unitOdds*(uint64(size)/weightUnit)
	return g.full() || size >= largeEntry || draw(key, g.seed) < odds
}

// draw maps a key evenly onto [0, scaleSquared).
func draw(key []byte, seed uint64) uint64 { return xxh3.HashSeed(key, seed) >> 32 * scaleSquared >> 32 }

func (g *gauge) reset() { g.entries, g.weight = 0, 0 }
