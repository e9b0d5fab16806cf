package nodebatch

import (
	"bytes"
	"math/bits"

	"tidewater/internal/base/coding"
	"tidewater/internal/model/record"
)

// An outcome says how a column came by its value.
type outcome uint8

const (
	spelled  outcome = iota // it is new, or forgotten
	repeated                // from the last row that had the column
	recalled                // from the dictionary
	outcomes
)

// A context is what the columns coded so far say about the rest of their row.
type context struct {
	leads   [leaders]lead
	changed bool // the column just coded did
	restart bool // a counter is likely to start again
}

// A lead is a leader's value in this row. The zero value implies nothing.
type lead struct {
	outcome outcome
	implied implied
}

// An implied has, for one value of a leader, the entry that each of the first
// columns had when they last met. They lie together, as cache misses are much of
// the codec's time. It is only a guess, so it may outlive the dictionaries.
type implied []uint16

// What a lead says of a column.
const (
	saysNothing = iota
	saysNoNews  // the leader hasn't changed
	saysSame
	saysOther
	sayings
)

// A column codes one field. One that is sometimes a string and sometimes not is two.
type column struct {
	name     record.Name
	quoted   bool
	leads    int // which leader it is, or -1
	position int // in the current row

	values  memory
	outcome outcome
	number  int
	same    [sayings * sayings][2][outcomes]coding.Odds
	guessed [leaders][sayings * sayings]coding.Odds

	doubts [leaders]gate // both ends stop guessing by a leader that is seldom right

	speller
}

// columnCost is about what a column's models take.
const columnCost = 12 << 10

func (col *column) size() int {
	return columnCost + len(col.name) + col.values.size() + col.templates.size()
}

// code codes a value. The result is valid until the next call.
func (col *column) code(b *batch, ctx *context, want []byte) []byte {
	v := &col.values
	species, event := &ctx.leads[bySpecies], &ctx.leads[byEvent]
	says0, guess0, says1, guess1 := saysNoNews, coding.None, saysNoNews, coding.None
	if species.outcome != repeated {
		says0, guess0 = col.guess(species, &col.doubts[bySpecies])
	}
	if event.outcome != repeated {
		says1, guess1 = col.guess(event, &col.doubts[byEvent])
	}
	said := says0*sayings + says1
	if b.Flag(&col.same[said][one(ctx.changed)][col.outcome], !b.Decoding && bytes.Equal(want, v.last)) {
		col.outcome, ctx.changed = repeated, false
	} else {
		col.outcome, ctx.changed = recalled, true
		guessed := guess0 != coding.None && col.codeGuess(b, bySpecies, guess0, said, want) ||
			guess1 != coding.None && col.codeGuess(b, byEvent, guess1, said, want)
		if !guessed && !v.recall(b, want) {
			col.outcome = spelled
			v.learn(b, col.spell(b, want, v, ctx.restart))
		}
	}
	species.note(col.number, v.entry)
	event.note(col.number, v.entry)
	return v.last
}

func (l *lead) note(column int, e coding.Entry) {
	if uint(column) < uint(len(l.implied)) {
		l.implied[column] = uint16(e)
	}
}

// guess returns what a changed lead says of the column, and what it implies if that differs from the last value.
func (col *column) guess(l *lead, doubt *gate) (says int, e coding.Entry) {
	if l.outcome == recalled && col.number < len(l.implied) {
		switch e := coding.Entry(l.implied[col.number]); {
		case e == coding.None || int(e) > col.values.known.Len():
		case e == col.values.entry:
			return saysSame, coding.None
		case doubt.open():
			return saysOther, e
		}
	}
	return saysNothing, coding.None
}

// codeGuess codes whether a leader's guess is right.
func (col *column) codeGuess(b *batch, leader int, e coding.Entry, said int, want []byte) bool {
	right := b.Flag(&col.guessed[leader][said], !b.Decoding && bytes.Equal(want, col.values.known.Value(e)))
	if col.doubts[leader].note(2 * one(right)); right {
		col.values.use(e)
		col.values.worth.note(gateReward)
	}
	return right
}

// A dictionary that reaches either limit is emptied.
const (
	maxEntries    = 1<<14 - 1
	maxDictionary = 1 << 20
	entryCost     = 24 // in an encoder's index
)

// A memory holds the last value of a column, and earlier ones that may come again.
type memory struct {
	last   []byte
	entry  coding.Entry // of last, if it is known
	spare  []byte       // holds last otherwise
	known  coding.Dictionary
	worth  gate // of keeping new values; random ones would only crowd the caches
	trying bool // the gate was open for the value being coded

	isKnown, keep coding.Odds
	few           [4][16]coding.Odds // by the bits in an entry
	entries       coding.Forecast
	text          text
}

func (m *memory) size() int { return len(m.spare) + len(m.known.Data) + entryCost*m.known.Len() }

func (m *memory) use(e coding.Entry) {
	m.last, m.entry = m.known.Value(e), e
}

// recall codes whether want is known, and if so which it is. Common values came
// early, and those that come in bursts came late or near the last.
func (m *memory) recall(b *batch, want []byte) bool {
	var e coding.Entry
	if m.trying = !b.Decoding && m.worth.open(); m.trying {
		e = m.known.Find(want)
	}
	if !b.Flag(&m.isKnown, e != coding.None) {
		return false
	}
	count := int64(m.known.Len())
	var n int64
	if size := bits.Len64(uint64(count)); size >= 1 && size <= len(m.few) {
		n = int64(b.Tree(m.few[size-1][:], size, uint64(e)))
	} else {
		n = m.entries.Code(&b.Coder, int64(e), 1, count, int64(m.entry))
	}
	if n < 1 || n > count {
		b.failed = true
		return true
	}
	m.use(coding.Entry(n))
	// A short value is about as cheap to spell as to name.
	m.worth.note(min(1+len(m.last)*len(m.last)/40, gateReward))
	return true
}

// learn makes a copy of a new value the last.
func (m *memory) learn(b *batch, value []byte) {
	m.worth.note(0)
	if !b.Flag(&m.keep, m.trying) {
		m.spare = append(m.spare[:0], value...)
		m.last, m.entry = m.spare, coding.None
		return
	}
	if m.known.Len() == maxEntries || len(m.known.Data) > maxDictionary {
		m.known = coding.Dictionary{}
	}
	if b.Decoding {
		m.entry = m.known.Add(value)
	} else {
		m.entry = m.known.Intern(value, coding.None)
	}
	m.last = m.known.Value(m.entry)
}

// A gate stops what keeps failing from being tried, but for a short run of
// probes now and then. The zero value is open.
type gate struct{ debt, asked int }

const (
	gateTimeout = 512 // failures in a row that close it
	gateReward  = 16  // failures that a full success makes up for
	probeRun    = 32
	probeEvery  = 1024
)

func (g *gate) open() bool {
	g.asked++
	return g.debt < gateTimeout || g.asked&(probeEvery-1) < probeRun
}

// note records a failure if reward is 0, and otherwise a success.
func (g *gate) note(reward int) {
	if reward > 0 {
		g.debt = max(g.debt-reward, 0)
	} else {
		g.debt = min(g.debt+1, gateTimeout+gateReward/2)
	}
}

func one(yes bool) int {
	if yes {
		return 1
	}
	return 0
}
