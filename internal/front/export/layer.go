package export

import (
	"cmp"
	"slices"
	"strings"
	"unique"

	"tidewater"
	"tidewater/internal/front/object"
	"tidewater/internal/front/terms"
)

// Columns lists the fields of an answer in their usual order, each with its JSON Schema type. None is "integer", which
// GDAL takes for 32 bits, and which the next record's depth may not be.
func Columns(fields tidewater.FieldTypes) (names, types []string) {
	s := schema{}
	for name := range fields.Types {
		s[name] = 0
	}
	if fields.Records > 0 {
		s[terms.IDField] = 0
	}
	names = s.columns(nil)
	for _, name := range names {
		types = append(types, cmp.Or(fields.Types[name], "string"))
	}
	return names, types
}

// A Layer is what a client has been told by [Columns]. GDAL respells a value that lacks its column's type, so features keep
// to that. The zero value is for a client that was told nothing, which gets the records as they are.
type Layer struct {
	notText unique.Handle[string] // the quoted names of such columns, sorted, one a line. Most layers have the same
	// If a column is named id, features go without theirs. GDAL would look for its values among those.
	hasID bool
	reals bool // see GuessedLayer
}

// GuessedLayer is for a client that types its columns by the first few features, and drops what doesn't fit later. It gets
// each whole number with a point.
var GuessedLayer = Layer{reals: true}

// LayerOf returns the layer that has these fields.
func LayerOf(fields tidewater.FieldTypes) (l Layer) {
	var names []string
	for name, kind := range fields.Types {
		if l.hasID = l.hasID || strings.EqualFold(name, "id"); kind != "string" {
			names = append(names, object.Quoted(name))
		}
	}
	slices.Sort(names)
	l.notText = unique.Make(strings.Join(names, "\n"))
	return l
}

func (l Layer) writer() featureWriter {
	if l == (Layer{}) {
		return appendFeature
	} else if l.reals {
		return appendWithReals
	}
	notText := strings.Split(l.notText.Value(), "\n")
	return func(dst []byte, o object.Object, _ string) []byte {
		properties := []byte("{" + object.Quoted(terms.IDField) + ":" + o.Get(terms.IDField)) // first, or GDAL may list a column id twice
		for _, f := range o {
			name := object.Quoted(f.Name)
			if _, asItIs := slices.BinarySearch(notText, name); !asItIs && f.Value[0] != '"' {
				f.Value = object.Quoted(f.Value)
			}
			if f.Name != terms.IDField {
				properties = append(properties, ","+name+":"+f.Value...)
			}
		}
		if l.hasID {
			return endFeature(append(dst, `{"type":"Feature"`...), o, string(properties)+"}")
		}
		return appendFeature(dst, o, string(properties)+"}")
	}
}

func appendWithReals(dst []byte, o object.Object, _ string) []byte {
	const exactDigits = 15 // of a double
	var properties []string
	for _, f := range o {
		if len(f.Value) <= exactDigits && typeOf(f.Value) == hasInteger {
			f.Value += ".0"
		}
		properties = append(properties, object.Quoted(f.Name)+":"+f.Value)
	}
	return appendFeature(dst, o, "{"+strings.Join(properties, ",")+"}")
}
