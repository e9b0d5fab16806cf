package tally

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/apd/v3"

	"tidewater/internal/base/op"
	"tidewater/internal/base/wire"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/unjudged"
)

// A record's own numbers go straight into its group's figures. An event's measurement is copied into each of its
// records, which may lie with different custodians. So those copies are listed, in a table with the groups' keys and
// these further columns, and are added only once all is counted.
const (
	ofField   = iota // its place in the spec, as a byte
	ofDataset        // in which the event's id means something
	ofEvent
	ofCopy // a record's rows of that event and field, in order: each has its number, unit and measurementID
	copyColumns
)

const (
	maxFields = 8
	// pageGroups spares a large tally the copying of its figures as it grows.
	pageGroups = 256
	// maxFigures take some 150 MiB.
	maxFigures = 1_100_000
)

// figures has those of each group, for the fields of Spec.Numbers.
type figures struct {
	fields     []index.Field
	bounds     []*index.Bounds // of each
	pages      [][]Figure      // each of pageGroups groups, whose figures are side by side
	copies     *table
	notNumbers []unjudged.Count // for each field, the records that have such a value
	split      []unjudged.Count // for each field, the events whose records have different copies
	units      map[string]string

	number apd.Decimal
	rows   []eventRow // of one record
}

type eventRow struct{ event, row string }

func newFigures(spec Spec) (f figures, err error) {
	if len(spec.Numbers) > maxFields {
		return f, op.BadInput("a summary may add up %d fields at most", maxFields)
	}
	for _, name := range spec.Numbers {
		field, err := index.ParseField(name)
		if err != nil {
			return f, err
		} else if name == "" || name[0] == '_' || name == record.IDField {
			return f, op.BadInput("%q has no numbers to add up; give a field's name, or measurement:TYPE", name)
		}
		f.fields, f.bounds = append(f.fields, field), append(f.bounds, index.BoundsOf(name))
	}
	if len(f.fields) > 0 {
		f.copies, f.units = newTable(len(spec.By)+copyColumns), map[string]string{}
		f.notNumbers, f.split = make([]unjudged.Count, len(f.fields)), make([]unjudged.Count, len(f.fields))
	}
	return f, nil
}

// of returns the figures of a group, which may be the next new one.
func (f *figures) of(group int) ([]Figure, error) {
	n := len(f.fields)
	if (group+1)*n > maxFigures {
		return nil, ErrTooManyGroups
	}
	for len(f.pages) <= group/pageGroups {
		f.pages = append(f.pages, make([]Figure, pageGroups*n))
	}
	return f.pages[group/pageGroups][group%pageGroups*n:][:n], nil
}

func (f *figures) intern(unit []byte) string {
	if len(unit) == 0 {
		return ""
	}
	known, ok := f.units[string(unit)]
	if !ok {
		known = string(unit)
		f.units[known] = known
	}
	return known
}

func (t *Tally) addNumbers(group int, id []byte, s record.State) error {
	f := &t.figures
	all, err := f.of(group)
	for i := 0; i < len(all) && err == nil; i++ {
		figure, before := &all[i], all[i].NotNumbers
		f.rows = f.rows[:0]
		f.fields[i].Each(s, func(r index.Reading) {
			switch isNumber := index.SetNumber(&f.number, r.Value, maxPlaces) && isWithin(&f.number, f.bounds[i]); {
			case isNumber && len(r.Event) == 0:
				figure.add(&f.number, f.intern(r.Unit))
			case isNumber:
				t.scratch = wire.AppendBytes(wire.AppendBytes(appendNumber(t.scratch[:0], &f.number), r.Unit), r.ID)
				f.rows = append(f.rows, eventRow{string(r.Event), string(t.scratch)})
			case !index.IsBlank(r.Value):
				figure.NotNumbers++
			}
		})
		if figure.NotNumbers > before {
			f.notNumbers[i].Add(1, string(id))
		}
		if len(f.rows) > 0 {
			err = t.addCopies(group, i, s)
		}
	}
	return err
}

// isWithin has a short cut for the commonest numbers, which are counts.
func isWithin(n *apd.Decimal, b *index.Bounds) bool {
	return b == nil || !n.Negative && n.Exponent >= 0 && b.Most > math.MaxFloat64 || b.Hold(roughly(n))
}

// addCopies lists a record's rows of events.
func (t *Tally) addCopies(group, field int, s record.State) (err error) {
	copies, rows, keys := t.figures.copies, t.figures.rows, len(t.keys)
	for i := range keys {
		copies.set(i, t.groups.value(int32(group), i))
	}
	copies.set(keys+ofField, []byte{byte(field)})
	copies.set(keys+ofDataset, []byte(index.DatasetOf(s)))
	slices.SortFunc(rows, func(a, b eventRow) int { return slices.Compare([]string{a.event, a.row}, []string{b.event, b.row}) })
	for len(rows) > 0 && err == nil {
		event := rows[0].event
		for t.scratch = t.scratch[:0]; len(rows) > 0 && rows[0].event == event; rows = rows[1:] {
			t.scratch = wire.AppendBytes(t.scratch, rows[0].row)
		}
		copies.set(keys+ofEvent, []byte(event))
		copies.set(keys+ofCopy, t.scratch)
		_, err = copies.add(0)
	}
	return err
}

// AddEvents adds the measurements of events to the figures, once all records are counted. Each counts once in every
// group that has a record with it. One that a record has twice was made twice.
func (t *Tally) AddEvents() error {
	f, keys := &t.figures, len(t.keys)
	if f.copies == nil {
		return nil
	}
	copies := f.copies
	f.copies = newTable(keys + copyColumns)
	rows, _ := copies.sorted(asMet)
	const differ = -1
	firstCopy, added := map[[3]int32]int32{}, map[string]int{}
	for n, row := range rows {
		for column := 0; n > 0 && column < keys+ofCopy; column++ {
			if copies.id(row, column) != copies.id(rows[n-1], column) {
				clear(added)
			}
		}
		for i := range keys {
			t.groups.set(i, copies.value(row, i))
		}
		group, err := t.groups.add(0)
		if err != nil {
			return err
		}
		all, err := f.of(group)
		field := copies.value(row, keys+ofField)
		if err != nil || len(field) != 1 || int(field[0]) >= len(all) {
			return wire.ErrMalformed
		} else if err = f.addCopy(&all[field[0]], copies.value(row, keys+ofCopy), added); err != nil {
			return err
		}
		event := [3]int32{copies.id(row, keys+ofField), copies.id(row, keys+ofDataset), copies.id(row, keys+ofEvent)}
		if first, met := firstCopy[event]; !met {
			firstCopy[event] = copies.id(row, keys+ofCopy)
		} else if first != differ && first != copies.id(row, keys+ofCopy) {
			firstCopy[event] = differ
			f.split[field[0]].Add(1, string(copies.value(row, keys+ofEvent)))
		}
	}
	return nil
}

// addCopy adds those rows of a copy that others have not brought. added says how often each row has been.
func (f *figures) addCopy(to *Figure, rows []byte, added map[string]int) error {
	var last []byte
	r, times := wire.NewReader(rows), 0
	for r.Len() > 0 {
		row := r.Bytes()
		if times++; !bytes.Equal(row, last) {
			last, times = row, 1
		}
		if added[string(row)] >= times {
			continue
		}
		parts := wire.NewReader(row)
		readNumber(&parts, &f.number)
		unit := parts.Bytes()
		if parts.Err() != nil {
			return parts.Err()
		}
		added[string(row)] = times
		to.add(&f.number, f.intern(unit))
	}
	return r.Err()
}

// Unjudged says what the figures leave out, or may have wrong. It follows AddEvents.
func (t *Tally) Unjudged() (notes []unjudged.Note) {
	f := &t.figures
	for i, name := range t.spec.Numbers {
		var mixed unjudged.Count
		var values int64
		for group := range t.Len() {
			all, _ := f.of(group) // they exist
			figure := &all[i]
			if values += figure.Numbers + figure.NotNumbers; figure.IsMixed() {
				mixed.Add(1, figure.Unit, figure.OtherUnit)
			}
		}
		quoted := strconv.Quote(name)
		notes = slices.Concat(notes,
			f.notNumbers[i].Notes("not_numbers", "record", "had a value of "+quoted+" that is no number, or can't be right, and it was left out"),
			mixed.Notes("mixed_units", "group", fmt.Sprintf("had %s in several units, and so got null; add the key %q to keep those apart",
				quoted, index.UnitOf(name))),
			f.split[i].Notes("split_measurement", "event", "had different values of "+quoted+" in different records, and each value counted once"))
		if values == 0 && t.Records > 0 {
			advice := "for one of a record's measurements, write measurement:TYPE"
			if strings.HasPrefix(name, index.MeasurementPrefix) {
				advice = "give a measurementType as the records spell it"
			}
			notes = append(notes, unjudged.Note{Kind: "no_values", Count: t.Records, Names: []string{name},
				Message: fmt.Sprintf("No matching record has %s: %s.", quoted, advice)})
		}
	}
	return notes
}
