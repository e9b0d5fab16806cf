package editblock

import (
	"math/bits"

	"tidewater/internal/base/coding"
)

// lanes keep apart what is recent among puts and among other edits: a file may
// interleave a day's new records with corrections from anywhere.
const lanes = 2

// What is known of a cell's key, the entry from which its value is guessed.
const (
	keyAbsent = iota
	keyNew    // never seen with this column, so there is no guess
	keySame   // as for the lane's last cell
	keyOther
	keyStates
)

// How a cell's value was found, in the order of asking.
const (
	byGuess = iota
	byLast
	byLastButOne
	byNothing // it is new
	byCount
	ways
)

// A chooser codes which of its earlier values a sequence has next, if any.
type chooser struct {
	runs    bool // ask about the lane's last two values
	counted bool // any earlier value can be picked, by its frequency

	size    entry
	guesses []entry // by key: the value last seen with it
	counts  counts
	lanes   [lanes]chooserLane
}

type chooserLane struct {
	last, lastButOne, key entry
	way                   uint8
	odds                  [keyStates][ways][byCount]coding.Odds
}

// code codes want, which is an earlier entry, or anything else for a new value.
// It returns the entry, and whether that is new. Unless the chooser is counted,
// an earlier value may come back as a new entry.
func (m *chooser) code(c *coder, lane uint8, key, want entry) (e entry, isNew bool) {
	l := &m.lanes[lane]
	if int(key) >= len(m.guesses) {
		m.guesses = append(m.guesses, make([]entry, int(key)+1)...)
	}
	guess := m.guesses[key]
	o := &l.odds[keyState(key, l.key, guess)][l.way]
	switch {
	case guess != none && c.Flag(&o[byGuess], want == guess):
		e, l.way = guess, byGuess
	case m.runs && l.last != none && l.last != guess && c.Flag(&o[byLast], want == l.last):
		e, l.way = l.last, byLast
	case m.runs && l.lastButOne != none && l.lastButOne != guess && c.Flag(&o[byLastButOne], want == l.lastButOne):
		e, l.way = l.lastButOne, byLastButOne
	case !m.counted || m.size == 0 || c.Flag(&o[byNothing], want == none || want > m.size):
		m.size++
		if e, l.way = m.size, byNothing; m.counted {
			m.counts.grow()
		}
	default:
		e, l.way = m.counts.code(c, want), byCount
	}
	if l.key = key; key != none {
		m.guesses[key] = e
	}
	if e != l.last {
		l.last, l.lastButOne = e, l.last
	}
	return e, l.way == byNothing
}

// again is a short way through code, without a key, for a decoder whose lane has had the same value for long.
// It returns none, having read nothing, unless the next is that value too.
func (m *chooser) again(c *coder, lane uint8) entry {
	if l := &m.lanes[lane]; l.way == byLast && c.SurelyYes(l.odds[keyAbsent][byLast][byLast]) {
		return l.last
	}
	return none
}

func keyState(key, lastKey, guess entry) int {
	switch {
	case key == none:
		return keyAbsent
	case guess == none:
		return keyNew
	case key == lastKey:
		return keySame
	}
	return keyOther
}

// counts picks entries in proportion to their weight: 1 when new, and 2 more
// for each pick, which suits the long tails of names.
type counts struct {
	weights []uint32 // of entry i+1
	sums    []uint32 // a Fenwick tree over weights
	total   uint32
}

const pickWeight = 2

func (t *counts) grow() {
	n, sum := len(t.sums)+1, uint32(1)
	for step := 1; step < n&-n; step <<= 1 {
		sum += t.sums[n-step-1]
	}
	t.weights, t.sums = append(t.weights, 1), append(t.sums, sum)
	t.total++
}

func (t *counts) code(c *coder, e entry) entry {
	unit := c.Unit(uint64(t.total))
	var below uint32
	if c.Decoding {
		e, below = t.find(uint32(c.Target(unit, uint64(t.total))))
	} else {
		for i := e - 1; i > 0; i &= i - 1 {
			below += t.sums[i-1]
		}
	}
	c.Narrow(unit*uint64(below), unit*uint64(t.weights[e-1]))
	t.weights[e-1] += pickWeight
	t.total += pickWeight
	for i := int(e); i <= len(t.sums); i += i & -i {
		t.sums[i-1] += pickWeight
	}
	return e
}

// find returns the entry whose share holds target, and the weight before it.
func (t *counts) find(target uint32) (e entry, below uint32) {
	at := 0
	for step := 1 << (bits.Len(uint(len(t.sums))) - 1); step > 0; step >>= 1 {
		if at+step <= len(t.sums) {
			sum := t.sums[at+step-1]
			fits := -one(below+sum <= target)
			at, below = at+step&fits, below+sum&uint32(fits)
		}
	}
	return entry(at + 1), below
}
