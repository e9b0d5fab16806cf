package importer

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"tidewater/internal/base/op"
	"tidewater/internal/base/wire"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

// A row that is gone from its file may have been mended (mended.go), or the file may be only a part of its table.
// Then its record stays, and the result names it. See journal/files-with-two-readings.md.

// A rollCall notes which of the ledger's ids the input has, and which earlier imports were of its table.
type rollCall struct {
	present     *extsort.Set
	writer      *extsort.Writer
	fresh       *extsort.Set // id → the line, the moment and the sketch of a row that may be a mended one
	freshWriter *extsort.Writer
	imports     map[int]bool  // by their numbers in the ledger
	counts      map[int]int64 // of each note's ids that are present
}

// An extent says which ids have an import's entries, so that few imports need a scan.
type extent struct {
	_           struct{} `cbor:",toarray"`
	Count       int64
	First, Last string
}

func (e *extent) add(id []byte) {
	if e.Count++; e.Count == 1 || string(id) < e.First {
		e.First = string(id)
	}
	if string(id) > e.Last {
		e.Last = string(id)
	}
}

// notePresent takes a row that has its final id.
func (p *plan) notePresent(ctx context.Context, r *row) error {
	if r.past.stands() && !r.past.wasRemoved() {
		p.mended.noteShared(r)
	} else if err := p.noteFresh(r); err != nil || !r.past.exists {
		return err
	}
	for _, e := range r.past.last {
		if !p.roll.imports[e.number] && (r.isLastOf(&r.past) || p.Table.isNamedAs(e.label.Table)) {
			p.roll.imports[e.number] = true
		}
	}
	entries, err := p.reader.tree.get(ctx, r.id())
	for in := wire.NewReader(entries); in.Len() > 0 && in.Err() == nil; {
		n, _, _ := readEntry(&in)
		p.roll.counts[n]++
	}
	return cmp.Or(err, p.roll.writer.Add(r.id(), nil))
}

// isNamedAs reports whether two tables are known to have come under one name.
func (t Table) isNamedAs(other Table) bool {
	return t.File != 0 && t.File == other.File && t.Version == other.Version && t.Sheet == other.Sheet &&
		strings.EqualFold(t.Dataset, other.Dataset)
}

func (p *plan) isOfThisTable(c *heldCommit) bool {
	return p.roll.imports[c.number] || p.Table.isNamedAs(c.label.Table)
}

// spansToScan returns, in order, where the ids of this table's gone rows may lie. An input that shares no id with the
// earlier ones is a new table, unless its ids are made, as one correction can change all of those.
func (p *plan) spansToScan() (spans []prolly.Span, _ error) {
	if len(p.roll.imports) > 0 {
		return p.spanOfAbsentIDs()
	}
	var starts [][]byte
	for _, s := range p.scopes {
		starts = append(starts, s.under(s.Name), s.under(norm.NFD.String(s.Name)))
	}
	slices.SortFunc(starts, bytes.Compare)
	for _, start := range slices.CompactFunc(starts, func(a, b []byte) bool { return bytes.HasPrefix(a, b) || bytes.HasPrefix(b, a) }) {
		spans = append(spans, prolly.Span{Lo: start, Hi: append(start, 0xff)})
	}
	return spans, nil
}

// spanOfAbsentIDs covers the imports of this table of which the input lacks an id.
func (p *plan) spanOfAbsentIDs() ([]prolly.Span, error) {
	lo, hi := "\xff", ""
	for n := range p.ledger.count() {
		if p.Table.File == 0 && !p.roll.imports[n] {
			continue
		}
		c, err := p.reader.held(n)
		if err != nil {
			return nil, err
		} else if c == nil || !p.isOfThisTable(c) {
			continue
		}
		e, known, err := history.ReadMeta[extent](p.ledger.store, extentKey(n))
		if !known || err != nil {
			lo, hi = "", "\xff"
		} else if p.roll.counts[n] < e.Count {
			lo, hi = min(lo, e.First), max(hi, e.Last+"\x00")
		}
	}
	if lo, hi = max(lo, p.IDPrefix), min(hi, p.IDPrefix+"\xff"); lo >= hi {
		return nil, nil
	}
	return []prolly.Span{{Lo: []byte(lo), Hi: []byte(hi)}}, nil
}

// findGone comes after all rows are decided.
func (p *plan) findGone(ctx context.Context) error {
	present := p.roll.present.Read(nil, nil)
	defer present.Close()
	more := present.Next()
	defer p.mended.close()
	var gone prolly.Keys
	keep := func(id []byte) error {
		if gone = append(gone, index.DocKey(nil, id)); len(gone) < maxListed {
			return nil
		}
		defer func() { gone = nil }()
		return p.listGone(ctx, gone)
	}
	visit := func(id, entries []byte) error {
		for more && bytes.Compare(present.Key(), id) < 0 {
			more = present.Next()
		}
		if more && bytes.Equal(present.Key(), id) {
			return nil
		} else if is, err := p.wasInThisTable(ctx, id, entries); err != nil || !is {
			return err
		} else if paired, err := p.notePair(ctx, id); err != nil || paired {
			return err
		}
		return keep(id)
	}
	spans, err := p.spansToScan()
	for i := 0; i < len(spans) && err == nil; i++ {
		err = p.reader.tree.each(ctx, spans[i], visit)
	}
	if err == nil {
		err = p.settlePairs(keep)
	}
	return cmp.Or(err, present.Err(), p.listGone(ctx, gone))
}

// wasInThisTable reports whether an id's last import stands, and was of this table.
func (p *plan) wasInThisTable(ctx context.Context, id, entries []byte) (bool, error) {
	for in := wire.NewReader(entries); in.Len() > 0; { // most ids are of other tables, which this shows quickly
		n, _, _ := readEntry(&in)
		if in.Err() != nil {
			return false, errDamaged
		} else if p.Table.File == 0 && !p.roll.imports[n] {
			continue
		}
		if c, err := p.reader.held(n); err != nil {
			return false, err
		} else if c != nil && p.isOfThisTable(c) {
			h, err := p.reader.history(ctx, id)
			return slices.ContainsFunc(h.last, func(e entry) bool { return len(e.print) > 0 && p.isOfThisTable(e.heldCommit) }), err
		}
	}
	return false, nil
}

// listGone leaves out the records that are known to be deleted. Once the list is full it fetches none.
func (p *plan) listGone(ctx context.Context, keys prolly.Keys) error {
	read := p.records.states
	slices.SortFunc(keys, bytes.Compare)
	if len(p.result.Gone.IDs) == maxListed {
		read = p.records.heldStates
	}
	states, reached, err := read(op.Within(ctx, newestTimeout), keys)
	for i, state := range states {
		if state.Live() || !reached[i] {
			p.result.Gone.add(index.ID(keys[i]))
			p.result.Gone.AtMost = p.result.Gone.AtMost || !reached[i]
		}
	}
	return err
}
