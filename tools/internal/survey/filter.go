package survey

import (
	"time"
)

// A Filter is a query's filters. The zero value matches every record.
type Filter struct {
	Species      string
	Box          *Box
	Period       *Period
	IDFrom, IDTo string // from inclusive, to exclusive; empty for no bound
}

// A Box is in microdegrees, edges included. West > East crosses the antimeridian.
type Box struct{ West, South, East, North int32 }

// A Period is in Unix seconds, From inclusive and To exclusive.
type Period struct{ From, To int64 }

// Args returns the filter as flags of the tidewater command.
func (f Filter) Args() []string {
	var args []string
	if f.Species != "" {
		args = append(args, "--species="+f.Species)
	}
	if f.Box != nil {
		b := []byte("--bbox=")
		for _, edge := range []int32{f.Box.West, f.Box.South, f.Box.East, f.Box.North} {
			b = append(appendDecimal(b, int64(edge), 6), ',')
		}
		args = append(args, string(b[:len(b)-1]))
	}
	if f.Period != nil {
		args = append(args,
			"--from="+time.Unix(f.Period.From, 0).UTC().Format(time.RFC3339),
			"--to="+time.Unix(f.Period.To, 0).UTC().Format(time.RFC3339))
	}
	if f.IDFrom != "" {
		args = append(args, "--id-from="+f.IDFrom)
	}
	if f.IDTo != "" {
		args = append(args, "--id-to="+f.IDTo)
	}
	return args
}

// Match reports whether a query with filter f must return r.
func (w *World) Match(f Filter, r *Record) bool {
	if f.Species != "" && f.Species != w.taxa[r.taxon].name {
		return false
	}
	if !f.Box.holds(r.place) || !f.Period.holds(r.date) {
		return false
	}
	if f.IDFrom == "" && f.IDTo == "" {
		return true
	}
	var buf [64]byte
	id := w.AppendID(buf[:0], r)
	return string(id) >= f.IDFrom && (f.IDTo == "" || string(id) < f.IDTo)
}

// holds is true of every place if b is nil.
func (b *Box) holds(p place) bool {
	switch {
	case b == nil:
		return true
	case p.form != placeGood || p.lat < b.South || p.lat > b.North:
		return false
	case b.West > b.East:
		return p.lon >= b.West || p.lon <= b.East
	default:
		return p.lon >= b.West && p.lon <= b.East
	}
}

// holds is true of every date if p is nil.
func (p *Period) holds(d date) bool {
	if p == nil {
		return true
	}
	at, readable := d.instant()
	return readable && at >= p.From && at < p.To
}

// overlaps is false only if p holds no event of the haul that began at d.
func (p *Period) overlaps(d date) bool {
	return p == nil || d.at+haulRecords*eventGap >= p.From && d.at-31*day < p.To
}
