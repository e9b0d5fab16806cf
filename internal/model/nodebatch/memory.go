package nodebatch

import (
	"math/bits"

	"tidewater/internal/base/coding"
)

// A dictionary that reaches either limit is emptied.
const (
	maxEntries    = 1<<14 - 1
	maxDictionary = 1 << 20
	entryCost     = 24 // in an encoder's index
)

// A memory holds the last value of a column, and earlier ones that may come again.
type memory struct {
	last  []byte       // lies in known, in spare or, until its batch ends, in a node that is being encoded
	entry coding.Entry // of last, if it is known
	known coding.Dictionary
	spare []byte
	worth gate // of keeping new values; random ones would only crowd the caches

	few     [4][16]coding.Odds // by the bits in an entry
	entries coding.TalliedForecast
	text    text
}

func (m *memory) size() int { return len(m.last) + len(m.known.Data) + entryCost*m.known.Len() }

func (m *memory) use(e coding.Entry) { m.last, m.entry = m.known.Value(e), e }

func (m *memory) has(e coding.Entry, want []byte) bool {
	return e != coding.None && string(want) == string(m.known.Value(e))
}

// find returns None also if the search is not worth its time.
func (m *memory) find(want []byte) coding.Entry {
	if !m.worth.open() {
		return coding.None
	}
	return m.known.Find(want)
}

// recall codes an entry, and makes it the last. Common values came early, and those that come in bursts came late or near the last.
func (m *memory) recall(b *batch, e coding.Entry) {
	count := int64(m.known.Len())
	var n int64
	if size := bits.Len64(uint64(count)); size >= 1 && size <= len(m.few) {
		n = int64(b.Tree(m.few[size-1][:], size, uint64(e)))
	} else {
		n = m.entries.Code(&b.Coder, int64(e), 1, count, int64(m.entry))
	}
	if n < 1 || n > count {
		b.failed = true
		return
	}
	m.use(coding.Entry(n))
	m.worth.ask()
	// A short value is about as cheap to spell as to name.
	m.worth.succeed(min(1+len(m.last)*len(m.last)/40, gateReward))
}

// spell codes a value as text. Decoding, the result lies in spare.
func (m *memory) spell(b *batch, want []byte) []byte {
	shared, tail := m.text.code(b, want, m.last)
	if !b.Decoding {
		return want
	}
	m.spare = append(append(m.spare[:0], m.last[:shared]...), tail...)
	return m.spare
}

// learn makes a new value the last.
func (m *memory) learn(b *batch, value []byte) {
	keep := m.worth.ask()
	if m.worth.fail(1); !keep {
		m.last, m.entry = value, coding.None
		return
	}
	if m.known.Len() == maxEntries || len(m.known.Data) > maxDictionary {
		m.known = coding.Dictionary{}
	}
	if m.use(m.known.Add(value)); !b.Decoding {
		m.known.Index(m.entry)
	}
}

// detach lets go of the node in which the last value may lie, and of memory that only one large value needed.
func (m *memory) detach() {
	if cap(m.spare) > 2*len(m.last)+1024 {
		m.spare = nil
	}
	if m.entry == coding.None {
		m.spare = append(m.spare[:0], m.last...)
		m.last = m.spare
	}
}

// A gate stops what keeps failing from being tried, but for a short run of
// probes now and then. The zero value is open.
type gate struct{ debt, asked int32 }

const (
	gateTimeout = 512 // failures in a row that close it
	gateReward  = 16  // failures that a full success makes up for
	probeRun    = 32
	probeEvery  = 1024
)

func (g *gate) shut() bool { return g.debt >= gateTimeout }

func (g *gate) open() bool { return !g.shut() || g.asked&(probeEvery-1) < probeRun }

// ask is open, and counts towards the next probe.
func (g *gate) ask() bool {
	open := g.open()
	g.asked++
	return open
}

func (g *gate) succeed(reward int) { g.debt = max(g.debt-int32(reward), 0) }

func (g *gate) fail(cost int32) { g.debt = min(g.debt+cost, gateTimeout+gateReward/2) }

func one(yes bool) int {
	if yes {
		return 1
	}
	return 0
}
