package datum

import (
	"sync/atomic"

	"tidewater/internal/model/record"
)

var fieldName = record.NameOf(Field)

type namedShift struct {
	name    string
	shift   *Shift
	isOther bool
}

var lastShift atomic.Pointer[namedShift] // as neighbours mostly share their datum

// ShiftOf returns the shift from a record's datum, or nil if it needs none or none is known.
func ShiftOf(s record.State) *Shift { return datumOf(s).shift }

// IsUnshiftable reports whether a record is on another datum, whose shift is not known.
func IsUnshiftable(s record.State) bool {
	d := datumOf(s)
	return d.isOther && d.shift == nil
}

func datumOf(s record.State) namedShift {
	var scratch [64]byte
	name := s.Lookup(fieldName).Unescaped(scratch[:])
	if len(name) == 0 || string(name) == "WGS84" {
		return namedShift{}
	}
	last := lastShift.Load()
	if last == nil || last.name != string(name) {
		last = &namedShift{string(name), shiftFrom(string(name)), IsOther(string(name))}
		lastShift.Store(last)
	}
	return *last
}

// A Counter counts the records that are on other datums. The zero value is ready for use.
type Counter struct {
	Others int64

	last    string // as neighbours mostly share their datum
	isOther bool
}

// Add looks at one record.
func (c *Counter) Add(s record.State) {
	if name := s.Lookup(fieldName).Unescaped(nil); string(name) != c.last {
		c.last, c.isOther = string(name), IsOther(string(name))
	}
	if c.isOther {
		c.Others++
	}
}
