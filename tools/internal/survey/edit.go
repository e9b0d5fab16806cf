package survey

// An Op is what an edit does.
type Op uint8

// The three kinds of edit.
const (
	Put Op = iota
	Patch
	Delete
)

// An Edit creates or corrects the record Record.Serial.
type Edit struct {
	Op     Op
	Parts  Parts  // what a Patch writes
	Record Record // the record as put; for a Patch, the source of its Parts
}

// Displaces reports whether, after e, a base record may be gone from its first place.
func (e *Edit) Displaces() bool { return e.Op == Delete || e.Parts&Place != 0 }

// AppendEdit appends e as a line for `tidewater commit`, without the newline.
func (w *World) AppendEdit(b []byte, e *Edit) []byte {
	switch e.Op {
	case Put:
		return append(w.AppendJSON(append(b, `{"op":"put","doc":`...), &e.Record), '}')
	case Delete:
		return append(w.AppendID(append(b, `{"op":"delete","id":"`...), &e.Record), `"}`...)
	}
	b = append(w.AppendID(append(b, `{"op":"patch","id":"`...), &e.Record), `","set":`...)
	open := len(b)
	b = w.appendParts(b, &e.Record, e.Parts)
	b[open] = '{' // over the first field's comma; every patch sets a field
	b = append(b, '}')
	if e.Parts&Remarks != 0 && e.Record.remarks == 0 {
		b = append(b, `,"unset":["occurrenceRemarks"]`...)
	}
	return append(b, '}')
}

// correctionMix is how many of 100 corrections are of each kind. The rest are recounts.
type correctionMix struct{ deletes, puts, names, places, dates, remarks int64 }

func (w *World) correctionMix() correctionMix {
	if w.Profile == Scattered {
		return correctionMix{deletes: 3, puts: 7, names: 30, places: 15, dates: 15, remarks: 10}
	}
	return correctionMix{deletes: 3, puts: 7, names: 20, places: 5, dates: 5, remarks: 20}
}

// correct returns a voyage's correction of a base record.
func (w *World) correct(p *Plan, serial int64) Edit {
	r := w.rand(streamEdit, mix(p.Voyage)+uint64(serial))
	e := Edit{Op: Patch, Record: w.Record(serial)}
	rec := &e.Record
	if p.Moves {
		// One wrong name, sign and year throughout: whole runs of every index move.
		e.Parts = Taxon | Place | Date
		rec.taxon = (rec.taxon + 1 + uint16(p.Voyage%1000)) & taxonMask
		rec.place = place{lon: -rec.place.lon, lat: rec.place.lat}
		rec.date = date{rec.date.at + year, dateUTC}
		return e
	}
	n, m := r.below(100), w.correctionMix()
	is := func(share int64) bool { n -= share; return n < 0 }
	switch {
	case is(m.deletes):
		e.Op = Delete
	case is(m.puts):
		e.Parts = Details | Remarks
		rec.details, rec.remarks = r.next(), r.next()|1
		if !p.Contested {
			e.Op = Put
		}
	case is(m.names):
		e.Parts = Taxon
		rec.taxon = (rec.taxon + 1 + uint16(r.zipf(taxonBits))) & taxonMask
	case is(m.places):
		e.Parts = Place
		rec.place = place{lon: wrapLon(int64(rec.place.lon) + r.bell(degree/2)), lat: rec.place.lat + 1 + int32(r.below(degree/4))}
	case is(m.dates):
		e.Parts = Date
		rec.date = date{rec.date.at + r.between(1, 40*day), dateUTC}
	case is(m.remarks):
		e.Parts = Remarks
		rec.remarks = r.next() | 1
	default:
		e.Parts = Details
		rec.details = r.next()
		if !p.Contested && rec.remarks != 0 && r.below(2) == 0 {
			e.Parts |= Remarks
			rec.remarks = 0
		}
	}
	return e
}
