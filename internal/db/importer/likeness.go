package importer

import (
	"math/bits"
	"slices"

	"tidewater/internal/model/record"
)

// A plain correction is the same log with some rows mended. Any other file that replaces values may well be another table
// with the same ids.
// To fill in what was empty replaces nothing. journal/tables-that-share-ids.md has the reasons.

// A likeness compares all the fields of some rows with those that were last imported under their ids.
type likeness struct {
	spread                    // by the things that a row replaces
	several, renamed evidence // of the rows that replace several things; and any, in a file of another name
	columns          map[column]*columnFate
	unknown          int64  // changed rows of which only an older build has a note
	id, unknownID    []byte // the least that replaces anything, and that is unknown
}

// A columnFate is what has become of a column's values in the rows that have changed.
type columnFate struct {
	first  cell // that was kept
	varies bool // another was kept too
	lost   int64
}

// An evidence sums up what some rows replace.
type evidence struct {
	rows   int64
	weight int // a thing counts twice if it is part of a row's identity
	lost   topics
	adrift bool // some row doesn't keep its identity, or has no place and date to keep
}

// A change is what one row replaces.
type change struct {
	lost, kept topics
	others     int // fields of no topic
}

func (c change) things() int { return bits.OnesCount8(uint8(c.lost)) + c.others }

func (e *evidence) add(c change) {
	const anchors = topicPlace | topicDate
	e.rows, e.lost = e.rows+1, e.lost|c.lost
	e.weight += c.things() + bits.OnesCount8(uint8(c.lost&identity))
	e.adrift = e.adrift || c.lost&identity != 0 || c.kept&anchors != anchors
}

// add takes a row that has changed.
func (l *likeness) add(r *row, was earlierRow, renamed bool) {
	if was.sketch == nil {
		l.unknown++
		keepLeast(&l.unknownID, r.id())
		return
	}
	c := l.changeOf(was.sketch, r.print.sketch())
	c.lost &^= topicPaperwork
	for aspect, is := range r.print.observation() {
		if aspect < aspectRest && was.observation[aspect] == 0 && is != 0 { // it could not be read before
			c.lost &^= 1 << aspect
		}
	}
	if l.count(c.things()); c.things() == 0 {
		return
	}
	if keepLeast(&l.id, r.id()); c.things() > 1 {
		l.several.add(c)
	}
	if renamed {
		l.renamed.add(c)
	}
}

func (l *likeness) changeOf(was, is sketch) (c change) {
	is.compare(was, func(kept cell) {
		fate := l.fateOf(kept)
		fate.varies, c.kept = fate.varies || kept != fate.first, c.kept|topicOf[kept.column()]
	}, func(lost cell) {
		l.fateOf(lost).lost++
		if c.lost |= topicOf[lost.column()]; topicOf[lost.column()] == 0 {
			c.others++
		}
	})
	return c
}

func (l *likeness) fateOf(c cell) *columnFate {
	if l.columns == nil {
		l.columns = map[column]*columnFate{}
	}
	fate := l.columns[c.column()]
	if fate == nil {
		fate = &columnFate{first: c}
		l.columns[c.column()] = fate
	}
	return fate
}

// agreesRowByRow reports whether some column varies, and is the same in each row as before. Two tables seldom have
// one, but for the list of species on a printed form.
func (l *likeness) agreesRowByRow() bool {
	for c, fate := range l.columns {
		if fate.varies && fate.lost == 0 && topicOf[c] != topicName {
			return true
		}
	}
	return false
}

// A file that has nothing else may mend a row or two: under its own name in a few fields, and under another in one.
const leastWeight, leastRows = 5, 3

// mayBeOtherTable reports whether the rows are no plain correction.
func (l *likeness) mayBeOtherTable() bool {
	agrees, r := l.agreesRowByRow(), l.renamed
	if l.isNearlyAll(r.rows) && r.rows >= leastRows {
		return true // a survey of fixed stations agrees with last year's in all but its dates or its counts
	} else if l.isMostlySeveral() && (l.several.weight >= leastWeight || r.rows > 0) {
		return l.several.adrift || !agrees
	}
	return l.isNearlyAll(r.rows) && !agrees && r.lost&identity != 0
}

// isUnknown reports whether too few rows are unchanged to vouch for those that can't be compared.
func (l *likeness) isUnknown() bool { return l.unknown > l.none }

// replacedAmong returns those of some names whose values the rows replace.
func (l *likeness) replacedAmong(names []record.Name) []record.Name {
	return slices.DeleteFunc(names, func(name record.Name) bool {
		fate := l.columns[columnOf(name)]
		return fate == nil || fate.lost == 0
	})
}

// columnChanges counts, among rows whose ids another table may have, those that replace each column's value. A logger
// that writes each day's table over the last changes only one.
type columnChanges struct {
	rows     int64
	numbered bool  // some id is a mere number
	sameDay  int64 // rows that name a day, and the same as before
	lost     map[column]int64
	kept     map[column]int64 // the rows that still have their value, other than 0
	unsure   map[column]int64 // those that still have 0, as those of any two counts do, or have got their first count
	id       []byte           // the least that replaces anything
}

// add takes a row and its last import. One whose id is made of its species and occasion is the same observation, unless
// that occasion is only a haul's number.
func (c *columnChanges) add(r *row, was sketch) {
	if c.rows++; c.lost == nil {
		c.lost, c.kept, c.unsure = map[column]int64{}, map[column]int64{}, map[column]int64{}
	}
	c.numbered = c.numbered || isNumber(r.id())
	hashed, zero := isHashed(r.id()), valueHash(r.id(), []byte("0"))
	was.compare(r.print.sketch(), func(cell) {}, func(got cell) {
		if topicOf[got.column()] == topicCount && !was.mayHave(got.column()) {
			c.unsure[got.column()]++
		}
	})
	r.print.sketch().compare(was, func(kept cell) {
		if kept.column() == column(dateField) && r.when.hasDay() {
			c.sameDay++
		} else if uint16(kept) == zero {
			c.unsure[kept.column()]++
		} else {
			c.kept[kept.column()]++
		}
	}, func(lost cell) {
		if topic := topicOf[lost.column()]; topic != topicPaperwork && (!hashed || topic&(topicPlace|topicDate) != 0) {
			c.lost[lost.column()]++
			keepLeast(&c.id, r.id())
		}
	})
}

// fewMended is how many rows must keep their value for each that changes it, in a table that may be another day's.
const fewMended = 4

// mayBeNew reports whether the rows that keep a column's value are too few to vouch for those that replace it. More must,
// if nothing shows the day to be the same, and the column is a date or a count, or the rows are only numbered.
func (c *columnChanges) mayBeNew(name record.Name) bool {
	lost, unsure := c.lost[columnOf(name)], c.unsure[columnOf(name)]
	kept := c.rows - lost - unsure
	if topicOf[columnOf(name)] == topicCount { // a count that stays blank says nothing, either way
		kept = c.kept[columnOf(name)]
	}
	switch {
	case 2*c.sameDay >= c.rows, !c.numbered && topicOf[columnOf(name)]&(topicDate|topicCount) == 0:
		return lost >= leastRows && lost > kept
	case lost == 1:
		return kept == 0 && unsure > 0
	}
	return lost > 0 && fewMended*lost > kept
}
