package judge

import (
	"encoding/json"
	"math/big"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"tidewater/tools/checker/history"
)

// A filter is a range of ids, and a test for each field that it looks at.
type filter struct {
	idFrom, idTo string
	tests        map[string]func(value string) bool
}

func parseFilter(c *history.Call) filter {
	f := filter{tests: map[string]func(string) bool{}}
	f.idFrom, _ = c.Flag("id-from")
	f.idTo, _ = c.Flag("id-to")
	var species []string
	for _, arg := range c.Args {
		if name, ok := strings.CutPrefix(arg, "--species="); ok {
			species = append(species, name)
			f.tests["scientificName"] = func(value string) bool { return slices.Contains(species, unquote(value)) }
		} else if parts := condition.FindStringSubmatch(arg); parts != nil {
			earlier, test := f.tests[parts[1]], compares(parts[2], parts[3])
			f.tests[parts[1]] = func(value string) bool { return (earlier == nil || earlier(value)) && test(value) }
		}
	}
	if box, ok := c.Flag("bbox"); ok {
		edges := strings.Split(box, ",")
		f.tests["decimalLongitude"] = onEitherSide(between(edges[0], edges[2], 180))
		f.tests["decimalLatitude"] = between(edges[1], edges[3], 90)
	}
	from, hasFrom := c.Flag("from")
	to, hasTo := c.Flag("to")
	if hasFrom || hasTo {
		start, _ := instant(from)
		end, _ := instant(to)
		known := map[string]bool{}
		f.tests["eventDate"] = func(value string) bool {
			passes, ok := known[value]
			if !ok {
				t, ok := instant(unquote(value))
				passes = ok && (!hasFrom || !t.Before(start)) && (!hasTo || t.Before(end))
				known[value] = passes
			}
			return passes
		}
	}
	return f
}

func (f filter) spans(id string) bool { return id >= f.idFrom && (f.idTo == "" || id < f.idTo) }

// passes reports whether the filter holds for every value that the fields may show.
func (f filter) passes(options func(field string) []string) bool {
	for field, test := range f.tests {
		for _, value := range options(field) {
			if !test(value) {
				return false
			}
		}
	}
	return true
}

func unquote(value string) (s string) {
	if len(value) >= 2 && value[0] == '"' && !strings.Contains(value, `\`) {
		return value[1 : len(value)-1]
	}
	json.Unmarshal([]byte(value), &s) // what isn't a string matches no name and is no date
	return s
}

var condition = regexp.MustCompile(`^--where=(\w+)(!=|<=|>=|=|<|>)(.*)$`)

// compares tests a value against a number. The traffic writes no string that holds one.
func compares(operator, number string) func(string) bool {
	want, _ := new(big.Rat).SetString(number)
	return func(value string) bool {
		x, ok := new(big.Rat).SetString(value)
		if !ok {
			return operator == "!=" && value != null
		}
		order := x.Cmp(want)
		if operator == "!=" {
			return order != 0
		}
		return strings.Contains(operator, "<=>"[order+1:order+2])
	}
}

// onEitherSide takes 180 and -180 for one meridian.
func onEitherSide(holds func(string) bool) func(string) bool {
	if !holds("180") && !holds("-180") {
		return holds
	}
	meridian := between("180", "-180", 180)
	return func(value string) bool { return holds(value) || meridian(value) }
}

// between tests a coordinate exactly. If low is above high, the range wraps around.
func between(low, high string, limit int64) func(string) bool {
	lo, _ := new(big.Rat).SetString(low)
	hi, _ := new(big.Rat).SetString(high)
	wraps, bound := lo.Cmp(hi) > 0, big.NewRat(limit, 1)
	roughLo, _ := lo.Float64()
	roughHi, _ := hi.Float64()
	return func(value string) bool {
		// Exact numbers are slow, and most values are plainly outside.
		if x, err := strconv.ParseFloat(value, 64); err == nil && !wraps && (x < roughLo-1e-6 || x > roughHi+1e-6) {
			return false
		}
		x, ok := new(big.Rat).SetString(value)
		if !ok || new(big.Rat).Abs(x).Cmp(bound) > 0 {
			return false
		}
		above, below := x.Cmp(lo) >= 0, x.Cmp(hi) <= 0
		return above && below || wraps && (above || below)
	}
}

// instant returns the first instant of a time, date, month, year or interval.
func instant(text string) (time.Time, bool) {
	start, _, _ := strings.Cut(text, "/")
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05", "2006-01-02", "2006-01", "2006"} {
		if t, err := time.Parse(layout, start); err == nil {
			return t, true
		}
	}
	return time.Time{}, false
}
