package dwc

import (
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater/internal/front/object"
)

// nesting says how many lists each type of geometry has around its positions.
var nesting = map[string]int{"Point": 0, "MultiPoint": 1, "LineString": 1, "MultiLineString": 2, "Polygon": 2, "MultiPolygon": 3}

var errGeometry = errors.New("the feature's geometry is not one that GeoJSON allows; correct it, or make it null")

// footprintOf returns a GeoJSON geometry as WKT, or "" if it is empty. The library would drop heights, and round digits.
// within is the number of collections around it.
func footprintOf(geometry gjson.Result, within int) (string, error) {
	const maxWithin = 8
	kind, coordinates := geometry.Get("type").Str, geometry.Get("coordinates")
	depth, known := nesting[kind]
	switch {
	case kind == "GeometryCollection" && within < maxWithin:
		return footprintOfAll(geometry.Get("geometries").Array(), within+1)
	case geometry.Type == gjson.Null || geometry.Raw == "{}" || known && !strings.ContainsAny(coordinates.Raw, "0123456789"):
		return "", nil
	}
	w := wktWriter{points: strings.HasSuffix(kind, "Point")}
	if !known || !w.write(coordinates, depth) {
		return "", errGeometry
	}
	return strings.ToUpper(kind) + []string{"", " Z", " ZM"}[w.axes-2] + w.String(), nil
}

func footprintOfAll(geometries []gjson.Result, within int) (string, error) {
	var parts []string
	for _, g := range geometries {
		if part, err := footprintOf(g, within); err != nil {
			return "", err
		} else if part != "" {
			parts = append(parts, part)
		}
	}
	if parts == nil {
		return "", nil
	}
	return "GEOMETRYCOLLECTION(" + strings.Join(parts, ",") + ")", nil
}

type wktWriter struct {
	strings.Builder
	points bool // each position has brackets of its own
	axes   int  // the most that a position has
}

// write reports whether the coordinates are sound.
func (w *wktWriter) write(coordinates gjson.Result, depth int) bool {
	items, separator := coordinates.Array(), ","
	if depth == 0 {
		separator, w.axes = " ", max(w.axes, len(items))
	}
	if !coordinates.IsArray() || len(items) == 0 || depth == 0 && (len(items) < 2 || len(items) > 4) {
		return false
	}
	if depth > 0 || w.points {
		w.WriteByte('(')
		defer w.WriteByte(')')
	}
	for i, item := range items {
		if i > 0 {
			w.WriteString(separator)
		}
		if depth == 0 && item.Type == gjson.Number {
			w.WriteString(item.Raw)
		} else if depth == 0 || !w.write(item, depth-1) {
			return false
		}
	}
	return true
}

// addFootprint keeps a geometry that is more than a position. Beside another footprint, it is a second column of that name.
func (r *row) addFootprint(geometry gjson.Result) error {
	text, err := footprintOf(geometry, 0)
	switch own := r.fields.Text("footprintWKT"); {
	case text == "" || slices.Equal(numbersIn(own), numbersIn(text)):
	case own == "":
		r.amended = append(r.amended, object.Field{Name: "footprintWKT", Value: object.Quoted(text)})
	default:
		taken := map[string]int{}
		for _, f := range r.fields {
			taken[f.Name] = 1
		}
		r.amended = append(r.amended, object.Field{Name: object.FreeName("footprintWKT", 0, taken), Value: object.Quoted(text)})
	}
	return err
}

func numbersIn(wkt string) (numbers []float64) {
	for word := range strings.FieldsFuncSeq(wkt, func(c rune) bool { return strings.ContainsRune(" ,()", c) }) {
		if n, err := strconv.ParseFloat(word, 64); err == nil {
			numbers = append(numbers, n)
		}
	}
	return numbers
}
