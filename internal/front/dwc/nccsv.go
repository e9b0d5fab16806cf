package dwc

import (
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
	_ "time/tzdata" // so that a file reads alike on a machine without the zones

	"github.com/tidwall/gjson"

	"tidewater/internal/base/op"
	"tidewater/internal/front/object"
	"tidewater/internal/front/terms"
	"tidewater/internal/model/record"
	"tidewater/internal/model/spelling"
)

// NCCSV is the text form of a NetCDF table: https://erddap.github.io/docs/user/nccsv-1.20. Lines of a variable, an
// attribute and its values stand above the headings, and say how the cells are to be read.
const (
	nccsvStart       = "*GLOBAL*"
	nccsvEndMetadata = "*END_METADATA*"
	nccsvEndData     = "*END_DATA*"
)

func (l line) startsWith(mark string) bool { return strings.TrimSpace(l.cell(0)) == mark }

// An nccsv is what such lines say.
type nccsv struct {
	variables map[string]*variable
	// scalars are the variables that have one value for all rows. Their columns follow those of the table.
	scalars []string
	zone    *time.Location // of the eventDates that name none, or nil for UTC
}

type variable struct {
	dataType, units, calendar string
	zone, positive            string
	scalar                    string
	negated                   bool // its numbers count the other way than its term
	missing                   []string
	packing                   *line // by which the numbers would have to be scaled or shifted
}

// readNCCSV returns nil unless the lines above a table's headings are its metadata.
func readNCCSV(above []line) *nccsv {
	start := slices.IndexFunc(above, func(l line) bool { return l.startsWith(nccsvStart) })
	if start < 0 || !slices.ContainsFunc(above[start:], func(l line) bool { return l.startsWith(nccsvEndMetadata) }) {
		return nil
	}
	n := &nccsv{variables: map[string]*variable{}}
	for _, l := range above[start:] {
		name, attribute, value := strings.TrimSpace(l.cell(0)), strings.TrimSpace(l.cell(1)), strings.TrimSpace(l.cell(2))
		if name == nccsvStart || value == "" {
			continue
		} else if n.variables[name] == nil {
			n.variables[name] = new(variable)
		}
		switch v := n.variables[name]; attribute {
		case "*DATA_TYPE*":
			v.dataType = strings.ToLower(value)
		case "*SCALAR*":
			n.scalars = append(n.scalars, name)
			if v.scalar, v.dataType = withoutSuffix(value), "string"; v.scalar != value {
				v.dataType = "double"
			}
		case "units":
			v.units = value
		case "time_zone":
			v.zone = value
		case "positive":
			v.positive = strings.ToLower(value)
		case "calendar":
			v.calendar = value
		case "_FillValue", "missing_value":
			for _, code := range l.cells[2:l.width()] {
				v.missing = append(v.missing, withoutSuffix(strings.TrimSpace(code)))
			}
		case "scale_factor", "add_offset":
			if by, _ := strconv.ParseFloat(withoutSuffix(value), 64); by != map[string]float64{"scale_factor": 1}[attribute] {
				v.packing = &l
			}
		}
	}
	return n
}

var typedNumber = object.LazyRegexp(`^(NaN|[-+]?(?:\d+\.?\d*|\.\d+)(?:[eE][-+]?\d+)?)(?:u?[bsiL]|[fd])$`)

// withoutSuffix takes from a number the letters that give its type.
func withoutSuffix(text string) string {
	if m := typedNumber().FindStringSubmatch(text); m != nil {
		return m[1]
	}
	return text
}

// describe gives the columns their units, and the table its order of dates.
func (n *nccsv) describe(h *header) error {
	for i := range h.cols {
		c := &h.cols[i]
		v := n.variables[c.heading]
		if v == nil || c.name == "" {
			continue
		} else if err := n.heedZone(c, v); err != nil {
			return err
		}
		isHeight := strings.HasSuffix(c.name, "ElevationInMeters") || strings.HasSuffix(c.name, "AboveSurfaceInMeters")
		v.negated = v.positive == "up" && strings.HasSuffix(c.name, "DepthInMeters") || v.positive == "down" && isHeight
		switch {
		case v.packing != nil:
			return op.BadInput("%v: the numbers of %q are packed by %s; save them unpacked, or leave the column out with --map %q",
				v.packing.at, object.Clip(c.heading, 80), v.packing.cell(1), c.heading+"=")
		case c.kind == terms.Dated && v.dataType == "string" && !countsTime(v.units):
			if c.name == "eventDate" {
				h.dates, _ = spelling.ParseDateFormat(v.units) // as an archive's, it is only a hint
			}
		case v.units != "":
			c.units = strings.TrimSpace("[" + v.units + "] " + v.calendar) // in brackets, an unknown word is a unit too
		}
	}
	return nil
}

// heedZone takes the zone of a column of dates. As in ERDDAP, only times that are texts may have another than UTC.
func (n *nccsv) heedZone(c *column, v *variable) (err error) {
	if c.name != "eventDate" || slices.Contains([]string{"", "z", "zulu", "utc", "gmt"}, strings.ToLower(v.zone)) {
		return nil
	}
	if n.zone, err = time.LoadLocation(v.zone); err != nil || v.zone == "Local" || countsTime(v.units) {
		return op.BadInput("the times of %q have the time_zone %q, which can't be applied; save them in UTC, or as texts that end "+
			"in their offsets, and remove that attribute", object.Clip(c.heading, 80), object.Clip(v.zone, 80))
	}
	return nil
}

// readZone ends a time of day that names no zone with the offset of the table's.
func (s *respeller) readZone(r *row) error {
	if r.header.nccsv == nil || r.header.nccsv.zone == nil {
		return nil
	}
	at := slices.IndexFunc(r.fields, func(f object.Field) bool { return f.Name == "eventDate" })
	text := r.fields.Text("eventDate")
	for _, layout := range []string{"2006-01-02T15:04:05", "2006-01-02T15:04", "2006-01-02 15:04:05", "2006-01-02 15:04"} {
		if t, err := time.ParseInLocation(layout, text, r.header.nccsv.zone); err == nil {
			zoned := strings.Replace(text, " ", "T", 1) + t.Format("Z07:00")
			s.sum.noteRead(respeltDate, r.at, "eventDate", text, zoned)
			r.change(at, object.Quoted(zoned))
		}
	}
	return nil
}

// restate reads a row's cells as the metadata says. Its literal reading stays, as ids are made of that.
func (n *nccsv) restate(r *row, cells []string) error {
	if n == nil {
		return nil
	}
	meant, unheeded := &row{at: r.at, header: r.header, slab: r.slab}, new(Summary)
	for i, c := range r.header.cols {
		text := line{cells: cells}.cell(i)
		if v := n.variables[c.heading]; v != nil {
			if i >= r.header.width() {
				text = v.scalar
			}
			if text = v.decode(strings.TrimSpace(text)); v.negated {
				text = negated(text)
			}
		}
		if err := c.add(meant, text, r.header.delimiter == ";", unheeded); err != nil {
			return err
		}
	}
	r.shown, r.texts = meant, meant.texts
	return nil
}

// negated turns the sign of a number, and leaves any other text.
func negated(text string) string {
	if n, err := strconv.ParseFloat(text, 64); err != nil {
		return text
	} else if n > 0 {
		return "-" + strings.TrimPrefix(text, "+")
	}
	return strings.TrimPrefix(text, "-")
}

// decode returns what a cell stands for, or "" if that is no value.
func (v *variable) decode(text string) string {
	switch v.dataType {
	case "char":
		if len(text) > len("''") && text[0] == '\'' && text[len(text)-1] == '\'' {
			text = strings.ReplaceAll(text[1:len(text)-1], `\'`, "'")
		}
		fallthrough
	case "string", "":
		if slices.Contains(v.missing, text) {
			return ""
		}
		return unescaped(text)
	}
	text = withoutSuffix(text)
	n, err := strconv.ParseFloat(text, 64)
	if math.IsNaN(n) || err == nil && slices.ContainsFunc(v.missing, func(code string) bool { return v.isSame(text, code) }) {
		return ""
	}
	return text
}

// isSame compares two numbers at the precision of the variable's type.
func (v *variable) isSame(a, b string) bool {
	bits := 64
	if v.dataType == "long" || v.dataType == "ulong" {
		return a == b
	} else if v.dataType == "float" {
		bits = 32
	}
	x, _ := strconv.ParseFloat(a, bits)
	y, err := strconv.ParseFloat(b, bits)
	return x == y && err == nil
}

// unescaped reads JSON's escapes, unless a backslash is none.
func unescaped(text string) string {
	if !strings.Contains(text, `\`) {
		return text
	} else if quoted := `"` + strings.ReplaceAll(text, `"`, `\"`) + `"`; record.ValidJSON(quoted) {
		return gjson.Parse(quoted).Str
	}
	return text
}
