//go:build linux

package sidebyside

import (
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"tidewater/tools/internal/survey"
)

// A column holds the generator's field of the same name.
type column struct {
	name, kind string
	places     int // of a DOUBLE, as the generator writes it
}

const (
	text   = "VARCHAR(255)"
	double = "DOUBLE"
	whole  = "INT"
)

// columns come first in a row. After them come verbatimLatitude, which has the JSON of a
// latitude that isn't one, and the four that the indexes need.
var columns = []column{
	{"occurrenceID", text, 0}, {"eventID", text, 0}, {"basisOfRecord", text, 0}, {"samplingProtocol", text, 0},
	{"minimumDepthInMeters", double, 1}, {"maximumDepthInMeters", double, 1},
	{"scientificName", text, 0}, {"scientificNameID", text, 0}, {"phylum", text, 0}, {"class", text, 0}, {"family", text, 0},
	{"eventDate", text, 0}, {"decimalLatitude", double, 6}, {"decimalLongitude", double, 6},
	{"individualCount", whole, 0}, {"organismQuantity", double, 3}, {"lifeStage", text, 0}, {"materialSampleID", text, 0},
	{"occurrenceRemarks", text, 0}, {"associatedMedia", "VARCHAR(4096)", 0},
}

func createTable() string {
	sql := "CREATE TABLE records ("
	for _, c := range columns {
		sql += fmt.Sprintf("`%s` %s, ", c.name, c.kind)
	}
	return sql + "verbatimLatitude VARCHAR(255), coarseCell SMALLINT, cell INT, eventDay DATE, instant DATETIME, PRIMARY KEY (occurrenceID));"
}

// createIndexes are Tidewater's three, except that their entries don't carry the record.
const createIndexes = `
	CREATE INDEX bySpecies ON records (scientificName, coarseCell, instant);
	CREATE INDEX byCell ON records (cell, instant);
	CREATE INDEX byTime ON records (eventDay, cell, instant);`

// writeRows writes records as CSV. An empty value is NULL.
func writeRows(out io.Writer, world *survey.World, n int, record func(i int) survey.Record) error {
	w := csv.NewWriter(out)
	var row []string
	for _, c := range columns {
		row = append(row, c.name)
	}
	w.Write(append(row, "verbatimLatitude", "coarseCell", "cell", "eventDay", "instant")) // errors come out at the end
	var line []byte
	fields := map[string]string{}
	for i := range n {
		r := record(i)
		line = world.AppendJSON(line[:0], &r)
		splitFields(fields, string(line))
		w.Write(appendRow(row[:0], fields))
	}
	w.Flush()
	return w.Error()
}

// splitFields fills fields with the JSON values of a generated record. Those have no
// escapes, and no value holds a comma before a quote.
func splitFields(fields map[string]string, object string) {
	clear(fields)
	for member := range strings.SplitSeq(object[len(`{"`):len(object)-len(`}`)], `,"`) {
		name, value, _ := strings.Cut(member, `":`)
		fields[name] = value
	}
}

func appendRow(row []string, fields map[string]string) []string {
	var verbatim, coarse, fine, day, instant string
	lon, _ := strconv.ParseFloat(fields["decimalLongitude"], 64) // good wherever there is a latitude
	if lat, err := strconv.ParseFloat(fields["decimalLatitude"], 64); err == nil && math.Abs(lat) <= 90 {
		c := cell(gridLine(lon+180), gridLine(lat+90))
		coarse, fine = strconv.Itoa(c>>8), strconv.Itoa(c)
	} else {
		verbatim, fields["decimalLatitude"] = fields["decimalLatitude"], ""
	}
	if t, ok := firstInstant(strings.Trim(fields["eventDate"], `"`)); ok {
		day, instant = t.Format(time.DateOnly), t.Format(time.DateTime)
	}
	for _, c := range columns {
		row = append(row, strings.Trim(fields[c.name], `"`))
	}
	return append(row, verbatim, coarse, fine, day, instant)
}

// gridLine numbers strips of about 0.35 degrees.
func gridLine(degrees float64) int { return min(int(degrees*1024/360), 1023) }

// cell numbers the grid in Z order, so that all but its last 8 bits name a cell of 5.6 degrees.
func cell(x, y int) (c int) {
	for bit := range 10 {
		c |= x>>bit&1<<(2*bit) | y>>bit&1<<(2*bit+1)
	}
	return c
}

// firstInstant reads the forms of eventDate that the generator writes.
func firstInstant(date string) (time.Time, bool) {
	start, _, _ := strings.Cut(date, "/")
	for _, layout := range []string{time.RFC3339, time.DateOnly, "2006-01-02T15:04:05", "2006-01"} {
		if t, err := time.Parse(layout, start); err == nil {
			return t.UTC(), true
		}
	}
	return time.Time{}, false
}

// rowsToNDJSON undoes writeRows.
func rowsToNDJSON(out io.Writer, in io.Reader) error {
	rows, err := csv.NewReader(in).ReadAll()
	if err != nil || len(rows) == 0 {
		return err
	}
	w := json.NewEncoder(out)
	for _, row := range rows[1:] {
		fields := map[string]any{}
		for i, c := range columns {
			switch {
			case row[i] == "":
			case c.kind == double || c.kind == whole:
				number, err := strconv.ParseFloat(row[i], 64)
				if err != nil {
					return err
				}
				fields[c.name] = json.Number(strconv.FormatFloat(number, 'f', c.places, 64))
			default:
				fields[c.name] = row[i]
			}
		}
		if verbatim := row[len(columns)]; verbatim != "" {
			fields["decimalLatitude"] = json.RawMessage(verbatim)
		}
		if err := w.Encode(fields); err != nil {
			return err
		}
	}
	return nil
}

// where returns a filter as an SQL condition that an index can serve.
func where(f survey.Filter) string {
	all := []string{"TRUE"}
	if f.Species != "" {
		all = append(all, fmt.Sprintf("scientificName = '%s'", f.Species))
	}
	if f.Box != nil {
		all = append(all, inBox(f.Box))
	}
	if p := f.Period; p != nil {
		from, to := time.Unix(p.From, 0).UTC(), time.Unix(p.To, 0).UTC()
		all = append(all, fmt.Sprintf("eventDay BETWEEN '%s' AND '%s' AND instant >= '%s' AND instant < '%s'",
			from.Format(time.DateOnly), to.Format(time.DateOnly), from.Format(time.DateTime), to.Format(time.DateTime)))
	}
	if f.IDFrom != "" {
		all = append(all, fmt.Sprintf("occurrenceID >= '%s'", f.IDFrom))
	}
	if f.IDTo != "" {
		all = append(all, fmt.Sprintf("occurrenceID < '%s'", f.IDTo))
	}
	return strings.Join(all, " AND ")
}

func inBox(b *survey.Box) string {
	west, south, east, north := float64(b.West)/1e6, float64(b.South)/1e6, float64(b.East)/1e6, float64(b.North)/1e6
	both, last := "AND", gridLine(east+180)
	if west > east {
		both, last = "OR", last+1024
	}
	var coarse []int
	for x := gridLine(west + 180); x <= last; x++ {
		for y := gridLine(south + 90); y <= gridLine(north+90); y++ {
			coarse = append(coarse, cell(x%1024, y)>>8)
		}
	}
	slices.Sort(coarse)
	var ranges []string
	for _, c := range slices.Compact(coarse) {
		ranges = append(ranges, fmt.Sprintf("cell BETWEEN %d AND %d", c<<8, c<<8|255))
	}
	// The exponents make the edges doubles, as the columns are.
	return fmt.Sprintf("(%s) AND decimalLatitude BETWEEN %fe0 AND %fe0 AND (decimalLongitude >= %fe0 %s decimalLongitude <= %fe0)",
		strings.Join(ranges, " OR "), south, north, west, both, east)
}
