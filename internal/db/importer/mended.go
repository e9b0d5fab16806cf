package importer

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/op"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

// To mend what a row's id is made of gives it another id. So a row that is gone may be one that is new, if the two differ
// in only one of species, place, date and event, or in two and nothing else. See journal/another-table-or-a-correction.md.

// mendedRows finds such pairs.
type mendedRows struct {
	sharesRows          bool          // the input has ids of earlier imports, and so is no new table
	first               []byte        // the key of the first of those rows
	firstLine, lastLine uint64        // of those rows
	earliest, latest    moment        // of those rows
	events              map[cell]bool // of those rows
	fresh               *extsort.Set  // each new row's likenesses → its line, moment, and whether its event is new; nil until a row is gone
	freshRows           int64
	pairs               []mendedPair
}

// A mendedPair is a row that is gone, and the new rows that are most like it.
type mendedPair struct {
	gone  *row
	lines []uint64 // two for each thing at most
	exact bool     // they agree in all other cells
	dated bool     // one differs in its date, as the next day's rows do
	later bool     // one may be of the next occasion: it differs in that, and no row that is kept shows otherwise
	loose bool     // they differ in more, which is enough to refuse a file, and not to delete a record
	sure  bool     // neither row has another partner as good, and the two are not alike by chance
}

func (m *mendedRows) close() {
	if m.fresh != nil {
		m.fresh.Close()
	}
}

// noteShared takes a row of whose id an import stands.
func (m *mendedRows) noteShared(r *row) {
	if !m.sharesRows || r.line < m.firstLine {
		m.first, m.firstLine = r.key, r.line
	}
	if !m.sharesRows || r.when < m.earliest {
		m.earliest = r.when
	}
	m.sharesRows, m.lastLine, m.latest = true, max(m.lastLine, r.line), max(m.latest, r.when)
	for s := r.print.sketch(); len(s) > 0; s = s[cellSize:] {
		if topicOf[s.first().column()] == topicEvent {
			if m.events == nil {
				m.events = map[cell]bool{}
			}
			m.events[s.first()] = true
		}
	}
}

// hasOtherEvent reports whether a row is of an event of which no row is kept.
func (m *mendedRows) hasOtherEvent(s sketch) bool {
	for ; len(s) > 0; s = s[cellSize:] {
		if topicOf[s.first().column()] == topicEvent && !m.events[s.first()] {
			return true
		}
	}
	return false
}

// mayBeNext reports whether a new row, which is like a gone one but for one thing, may be of the next day or haul.
func (p *plan) mayBeNext(ctx context.Context, gone *row, mended topics, place []byte) bool {
	m, line := &p.mended, binary.BigEndian.Uint64(place)
	switch {
	case mended != topicDate && mended != topicEvent:
		return false
	case !m.sharesRows:
		return true
	case mended == topicEvent: // a log of the last hauls drops a whole one, and gains another at one of its ends
		return place[placeSize] == 1 && (line < m.firstLine || line > m.lastLine) && m.hasOtherEvent(gone.past.wrote[0].print.sketch())
	case moment(binary.BigEndian.Uint64(place[8:])) <= m.latest:
		return false
	}
	was := parseMoment([]byte(p.records.dateOf(ctx, gone.key))) // a log of the last days, in any order, never drops its newest row
	return was < m.latest || was <= m.earliest
}

// placeSize is that of a new row's line and moment.
const placeSize = 16

// hasRolledOut reports whether a pair is as in a log of the last days: the new rows come after all that are kept, and
// the gone one is not known to be any later than the first of those.
func (p *plan) hasRolledOut(ctx context.Context, pair mendedPair) bool {
	m := &p.mended
	if !pair.dated || !m.sharesRows || slices.Min(pair.lines) < m.lastLine {
		return false
	}
	first := p.records.dateOf(ctx, m.first)
	return first == "" || p.records.dateOf(ctx, pair.gone.key) <= first
}

// dateOf returns a record's eventDate, or "" if that can't be read.
func (rs *records) dateOf(ctx context.Context, key []byte) string {
	if states, _, err := rs.states(op.Within(ctx, newestTimeout), prolly.Keys{key}); err == nil && states[0].Live() {
		for it := record.Iterate(states[0].AppendShown(nil)); it.Next(); {
			if bytes.Equal(it.Name, []byte{dateField}) {
				return string(it.Value.Bytes)
			}
		}
	}
	return ""
}

// noteFresh takes a row of whose id no import stands.
func (p *plan) noteFresh(r *row) error {
	if p.ledger.count() == 0 || !p.isMadeOfCells(r.id()) {
		return nil
	}
	place := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, r.line), uint64(r.when))
	return p.roll.freshWriter.Add(r.id(), append(place, r.print.sketch()...))
}

// isMadeOfCells reports whether an id was made of what a row says, and of no key that it has.
func (p *plan) isMadeOfCells(id []byte) bool {
	return slices.ContainsFunc(p.scopes, func(s Scope) bool {
		return bytes.HasPrefix(id, s.under(s.Name)) && (isHashed(id) || s.Columns)
	})
}

// notePair takes the id of a row that is gone, and reports whether it may have been mended.
func (p *plan) notePair(ctx context.Context, id []byte) (paired bool, err error) {
	if !p.isMadeOfCells(id) {
		return false, nil
	}
	r := &row{key: index.DocKey(nil, id), surplus: true}
	if r.past, err = p.reader.history(ctx, id); err != nil || len(r.past.wrote) == 0 {
		return false, err
	}
	pair, err := p.pairOf(ctx, r)
	if err != nil || pair.lines == nil || p.hasRolledOut(ctx, pair) {
		return false, err
	}
	if err := p.records.lookUp(op.Within(ctx, newestTimeout), []*row{r}, false); err != nil || !r.live && !r.unchecked {
		return false, err
	}
	p.mended.pairs = append(p.mended.pairs, pair)
	return true, nil
}

func (p *plan) pairOf(ctx context.Context, gone *row) (pair mendedPair, err error) {
	m := &p.mended
	if m.fresh == nil {
		err = p.indexFreshRows()
	}
	pair.gone = gone
	for _, like := range m.likenesses(gone.id(), gone.past.wrote[0].print.sketch()) {
		if err != nil || pair.exact && !like.exact || pair.lines != nil && like.isLoose() {
			break
		} else if !m.fresh.MayHave(like.key) {
			continue
		}
		it := m.fresh.Read(like.key, append(like.key, 0))
		for n := 0; n < 2 && it.Next(); n++ {
			if line := binary.BigEndian.Uint64(it.Value()); !slices.Contains(pair.lines, line) {
				pair.lines, pair.exact, pair.dated = append(pair.lines, line), like.exact, pair.dated || like.mended&topicDate != 0
				pair.loose = like.isLoose()
				pair.later = pair.later || p.mayBeNext(ctx, gone, like.mended, it.Value())
			}
		}
		err = it.Err()
		it.Close()
	}
	return pair, err
}

// markSure finds the pairs that are one to one. If a file is all new, or a date differs, all its new rows must be in such
// pairs: otherwise it may be the next day's.
func (m *mendedRows) markSure() {
	all, exact := map[uint64]int{}, map[uint64]int{} // how many gone rows each line is like
	for _, pair := range m.pairs {
		for _, line := range pair.lines {
			if pair.loose {
				break
			} else if all[line]++; pair.exact {
				exact[line]++
			}
		}
	}
	var sure int64
	for i, pair := range m.pairs {
		if line := pair.lines[0]; !pair.loose && len(pair.lines) == 1 && (all[line] == 1 || pair.exact && exact[line] == 1) {
			m.pairs[i].sure, sure = true, sure+1
		}
	}
	for i, pair := range m.pairs {
		m.pairs[i].sure = pair.sure && (sure == m.freshRows || m.sharesRows && !pair.dated)
	}
}

// settlePairs deletes the old records of the sure pairs, if the import corrects. It passes the other gone rows to keep.
// A mended date and the next day's log can be the same bytes, so it refuses a pair that may be either.
func (p *plan) settlePairs(keep func(id []byte) error) (err error) {
	p.mended.markSure()
	for _, pair := range p.mended.pairs {
		if pair.sure && p.Corrects && pair.later {
			err = errLikeRow(pair, deleteFirst)
		} else if pair.sure && p.Corrects {
			err = p.removeMended(pair.gone, pair.lines[0])
		} else {
			err = keep(pair.gone.id())
		}
		if err != nil {
			break
		}
	}
	return err
}

func (p *plan) removeMended(r *row, line uint64) error {
	switch {
	case r.contested:
		return op.BadInput("row %d seems to be that of record %q, mended, and that record has been edited since, so nothing was "+
			"imported; bring those edits into the file, delete the record, and import again", line, r.id())
	case r.unchecked && r.withdraws == nil:
		return op.Unreachable("row %d seems to be that of record %q, mended, and that record is out of reach, so nothing was "+
			"imported; import it with a station in reach", line, r.id())
	}
	return p.decideCopy(r)
}

// checkPairs refuses a file that may have mended rows. A few pairs pass in a table whose rows are all new, as the next
// day's are: those are alike by chance.
func (p *plan) checkPairs() error {
	m := &p.mended
	if p.Corrects || len(m.pairs) == 0 || !m.sharesRows && 2*int64(len(m.pairs)) <= m.freshRows {
		return nil
	}
	pair, remedy := m.pairs[0], deleteFirst
	if i := slices.IndexFunc(m.pairs, func(pair mendedPair) bool { return pair.sure && !pair.later }); i >= 0 {
		pair, remedy = m.pairs[i], "give --corrects, which deletes the old record"
	}
	return errLikeRow(pair, remedy)
}

const deleteFirst = "delete that record first, or revert its import"

func errLikeRow(pair mendedPair, remedy string) error {
	return op.BadInput("the row of record %q is gone, and row %d is new and much like it, so nothing was imported; if that row was mended, "+
		"%s; if both are right, keep both in the file, or import the new rows from a file of another name", pair.gone.id(), pair.lines[0], remedy)
}

func (p *plan) indexFreshRows() (err error) {
	m := &p.mended
	m.fresh = p.records.db.Config().Space.NewSet()
	w, rows := m.fresh.NewWriter(), p.roll.fresh.Read(nil, nil)
	defer rows.Close()
	for ; err == nil && rows.Next(); m.freshRows++ {
		place, cells := append(slices.Clone(rows.Value()[:placeSize]), 0), sketch(rows.Value()[placeSize:])
		if m.hasOtherEvent(cells) {
			place[placeSize] = 1
		}
		for _, like := range m.likenesses(rows.Key(), cells) {
			if !like.isLoose() || m.standsAmongKept(like, place) {
				err = cmp.Or(err, w.Add(like.key, place))
			}
		}
	}
	return cmp.Or(err, rows.Err(), w.Close())
}

// standsAmongKept reports whether a new row is where a mended one would be, and a log's next row would not.
func (m *mendedRows) standsAmongKept(like likeKey, place []byte) bool {
	line, when := binary.BigEndian.Uint64(place), moment(binary.BigEndian.Uint64(place[8:]))
	return line < m.lastLine && (like.exact || when < m.latest)
}

// A likeKey is a hash of what a row would have kept, if one thing was mended.
type likeKey struct {
	key    []byte
	mended topics
	exact  bool // it covers all other cells, and not only the other things
}

func (k likeKey) isLoose() bool {
	return k.mended&(k.mended-1) != 0 || k.mended == topicDate && !k.exact
}

// likenesses returns a row's keys: the exact ones, the others, and then the loose. A table that is all new has only the first,
// as each day's rows may be alike.
func (m *mendedRows) likenesses(id []byte, s sketch) (keys []likeKey) {
	for _, like := range []likeKey{
		{mended: topicName, exact: true}, {mended: topicPlace, exact: true}, {mended: topicDate, exact: true}, {mended: topicEvent, exact: true},
		{mended: topicName}, {mended: topicPlace}, {mended: topicEvent},
		{mended: topicDate}, {mended: topicName | topicPlace, exact: true}, {mended: topicName | topicDate, exact: true},
		{mended: topicName | topicEvent, exact: true}, {mended: topicPlace | topicDate, exact: true},
		{mended: topicPlace | topicEvent, exact: true}, {mended: topicDate | topicEvent, exact: true},
	} {
		if !like.exact && !m.sharesRows {
			break
		}
		for _, cells := range s.readings(id) {
			like.key = like.hash(cells)
			if like.key != nil && !slices.ContainsFunc(keys, func(k likeKey) bool { return bytes.Equal(k.key, like.key) }) {
				keys = append(keys, like)
			}
		}
	}
	return keys
}

// hash returns nil if no cell counts.
func (k likeKey) hash(cells []cell) []byte {
	const things = topicName | topicPlace | topicDate | topicEvent
	kept, has := strconv.AppendBool([]byte{byte(k.mended)}, k.exact), false
	for _, c := range cells {
		if topic := topicOf[c.column()]; topic&k.mended != 0 {
			has = true
		} else if k.exact || topic&things != 0 {
			kept, has = binary.BigEndian.AppendUint32(kept, uint32(c)), true
		}
	}
	if !has {
		return nil
	}
	return binary.BigEndian.AppendUint64(nil, xxh3.Hash(kept))
}

// readings returns a row's cells as they would be under another id. A short value may be the end of a hash by chance, and
// its cell then doesn't say how long it is.
func (s sketch) readings(id []byte) (all [][]cell) {
	const longest = 3
	for size := 1; size <= min(longest, len(id)) && len(s) > 0; size++ {
		var cells []cell
		repeatsID := false
		for rest := s; len(rest) > 0; rest = rest[cellSize:] {
			c := rest.first()
			if uint16(c) == 0 {
				c, repeatsID = c|cell(valueHash(nil, id[len(id)-size:])), true
			}
			cells = append(cells, c)
		}
		if all = append(all, cells); !repeatsID {
			break
		}
	}
	return all
}
