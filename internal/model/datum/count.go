package datum

import "tidewater/internal/model/record"

var fieldName = record.NameOf(Field)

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
