package importer

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/op"
	"tidewater/internal/model/index"
	"tidewater/internal/store/extsort"
)

// To mend what a row's id is made of gives it another id. So a row that is gone may be one that is new, if the two differ
// in only one of species, place, date and event. See journal/another-table-or-a-correction.md.

// mendedRows finds such pairs.
type mendedRows struct {
	sharesRows bool         // the input has ids of earlier imports, and so is no new table
	fresh      *extsort.Set // each new row's likenesses → its line; nil until a row is gone
	freshRows  int64

	pairs   int64
	refusal error // for the first
}

func (m *mendedRows) close() {
	if m.fresh != nil {
		m.fresh.Close()
	}
}

// verdict lets a few pairs pass in a table whose rows are all new, as the next day's are: those are alike by chance.
func (m *mendedRows) verdict() error {
	if m.sharesRows || 2*m.pairs > m.freshRows {
		return m.refusal
	}
	return nil
}

// noteFresh takes a row of whose id no import stands.
func (p *plan) noteFresh(r *row) error {
	if p.ledger.count() == 0 || !p.isMadeOfCells(r.id()) {
		return nil
	}
	return p.roll.freshWriter.Add(r.id(), append(binary.BigEndian.AppendUint64(nil, r.line), r.print.sketch()...))
}

// isMadeOfCells reports whether an id was made of what a row says, and of no key that it has.
func (p *plan) isMadeOfCells(id []byte) bool {
	return slices.ContainsFunc(p.scopes, func(s Scope) bool {
		return bytes.HasPrefix(id, s.under(s.Name)) && (isHashed(id) || s.Columns)
	})
}

// checkMended takes the id of a row that is gone. If the row may have been mended, it removes its record or notes a refusal.
func (p *plan) checkMended(ctx context.Context, id []byte) (removed bool, err error) {
	if !p.isMadeOfCells(id) {
		return false, nil
	}
	r := &row{key: index.DocKey(nil, id), surplus: true}
	if r.past, err = p.reader.history(ctx, id); err != nil || len(r.past.wrote) == 0 {
		return false, err
	}
	line, err := p.lineLike(id, r.past.wrote[0].print.sketch())
	if err != nil || line == 0 {
		return false, err
	}
	if err := p.records.lookUp(op.Within(ctx, newestTimeout), []*row{r}, p.Replace); err != nil || !r.live && !r.unchecked {
		return false, err
	}
	switch m := &p.mended; {
	case p.Replace:
	case !p.Corrects:
		m.pairs++
		m.refusal = cmp.Or(m.refusal, op.BadInput("the row of record %q is gone, and row %d is new and much like it, so nothing was imported; "+
			"if that row was mended, give --corrects, which deletes the old record; if both are right, keep both in the file, or "+
			"import the new rows from a file of another name", id, line))
		return false, nil
	case r.contested:
		return false, op.BadInput("row %d seems to be that of record %q, mended, and that record has been edited since, so nothing was "+
			"imported; bring those edits into the file, delete the record, and import again", line, id)
	case r.unchecked && r.withdraws == nil:
		return false, op.Unreachable("row %d seems to be that of record %q, mended, and that record is out of reach, so nothing was "+
			"imported; import it with a station in reach, or give --replace to delete it whoever has edited it", line, id)
	}
	return true, p.decideCopy(r)
}

// lineLike returns the line of a new row that may be an earlier one, mended, or else 0.
func (p *plan) lineLike(id []byte, earlier sketch) (line uint64, err error) {
	if p.mended.fresh == nil {
		if err := p.indexFreshRows(); err != nil {
			return 0, err
		}
	}
	for _, key := range p.mended.likenesses(id, earlier) {
		if !p.mended.fresh.MayHave(key) {
			continue
		}
		it := p.mended.fresh.Read(key, append(key, 0))
		if it.Next() {
			line = binary.BigEndian.Uint64(it.Value())
		}
		err = it.Err()
		if it.Close(); line > 0 || err != nil {
			break
		}
	}
	return line, err
}

func (p *plan) indexFreshRows() (err error) {
	m := &p.mended
	m.fresh = p.records.db.Config().Space.NewSet()
	w, rows := m.fresh.NewWriter(), p.roll.fresh.Read(nil, nil)
	defer rows.Close()
	for ; err == nil && rows.Next(); m.freshRows++ {
		line, cells := rows.Value()[:8], sketch(rows.Value()[8:])
		for _, key := range m.likenesses(rows.Key(), cells) {
			err = cmp.Or(err, w.Add(key, line))
		}
	}
	return cmp.Or(err, rows.Err(), w.Close())
}

// likenesses returns, for each thing that may have been mended, a hash of what the row would have kept. That is the rest of
// those things. But it is all the other cells for a date, or in a table that is all new, as each day's rows may be alike.
func (m *mendedRows) likenesses(id []byte, s sketch) (keys [][]byte) {
	const things = topicName | topicPlace | topicDate | topicEvent
	for _, cells := range s.readings(id) {
		for _, mended := range []topics{topicName, topicPlace, topicDate, topicEvent} {
			kept, whole, has := []byte{byte(mended)}, mended == topicDate || !m.sharesRows, false
			for _, c := range cells {
				if topic := topicOf[c.column()]; topic == mended {
					has = true
				} else if whole || topic&things != 0 {
					kept = binary.BigEndian.AppendUint32(kept, uint32(c))
				}
			}
			if has || len(kept) > 1 {
				keys = append(keys, binary.BigEndian.AppendUint64(nil, xxh3.Hash(kept)))
			}
		}
	}
	return keys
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
