package dwc

import (
	"cmp"
	"encoding/json"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater/internal/base/op"
	"tidewater/internal/front/object"
	"tidewater/internal/front/rawtable"
	"tidewater/internal/front/terms"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/spelling"
	"tidewater/internal/store/chunk"
)

// This file knows an export again, after other programs have been at it.

// ownColumn matches what programs make of _root and _credits, which many don't allow as names: X_root in R, F_root in
// ArcGIS, ROOT or root elsewhere, and _root_x or _root.1 after a join.
var ownColumn = object.LazyRegexp(`(?i)^(\pL|source|field|col)?[\W_]*(root|credits)[\W_]*([xy]|\d+)?[\W_]*$`)

func isColumn(heading, own string) bool {
	m := ownColumn().FindStringSubmatch(heading)
	return m != nil && strings.EqualFold("_"+m[2], own)
}

// asRoot returns "" for a text that is no root's hash.
func asRoot(text string) string {
	if len(text) != 2*len(chunk.Hash{}) {
		return ""
	} else if _, err := chunk.ParseHash(strings.ToLower(text)); err != nil {
		return ""
	}
	return strings.ToLower(text)
}

func hasRootColumn(cols []column) bool {
	return slices.ContainsFunc(cols, func(c column) bool { return c.heading == terms.RootColumn })
}

// ownFields are the fields that an export's own columns may have become.
type ownFields struct{ roots, credits []string }

func findOwnFields(cols []column) (own ownFields) {
	exact := hasRootColumn(cols)
	for _, c := range cols {
		if c.name == "" || c.name == terms.RootColumn || exact && !strings.HasPrefix(c.heading, "_") { // beside that, it is the records'
			continue
		} else if isColumn(c.heading, terms.RootColumn) {
			own.roots = append(own.roots, c.name)
		} else if isColumn(c.heading, terms.CreditsColumn) {
			own.credits = append(own.credits, c.name)
		}
	}
	return own
}

// takeRoot finds the root that a table's row names, and has the export's own columns left out of it.
func (own ownFields) takeRoot(r *row, update bool) error {
	r.root = r.header.root
	first, respelt := asRoot(r.fields.Text(terms.RootColumn)), false
	for _, name := range own.roots {
		if root := asRoot(r.fields.Text(name)); root != "" {
			if first = cmp.Or(first, root); update && root != first {
				return op.BadInput("%v: the row names two roots, as when exports are joined, so it is unclear which of its cells are untouched; "+
					"import the columns of each export with its own _root, or make the changes in one export", r.at)
			}
			respelt = true
			r.root, r.header.exported, r.amended = root, true, append(r.amended, object.Field{Name: name, Value: ""})
		}
	}
	for _, name := range own.credits {
		if respelt && r.fields.Has(name) {
			r.amended = append(r.amended, object.Field{Name: name, Value: ""})
		}
	}
	if named := r.fields.Text(terms.RootColumn); named != "" { // which only an update keeps
		r.amended = append(r.amended, object.Field{Name: terms.RootColumn, Value: ""})
		return r.setRoot(named)
	}
	return nil
}

func (r *row) setRoot(text string) error {
	if r.root = asRoot(text); r.root == "" && text != "" {
		return op.BadInput("%v: %s is %q, and not the root that the export wrote there; copy that from another row",
			r.at, terms.RootColumn, object.Clip(text, 80))
	}
	return nil
}

// takeMember is takeRoot for one member of a JSON object. It reports whether that is the export's own.
func (r *row) takeMember(f object.Field) (own bool, err error) {
	if f.Name == terms.RootColumn || len(f.Value) == len(`""`)+2*len(chunk.Hash{}) && f.Name != "root" &&
		asRoot(object.Plain(f.Value)) != "" && isColumn(f.Name, terms.RootColumn) {
		return true, r.setRoot(object.Plain(f.Value))
	}
	return f.Name == terms.CreditsColumn || f.Name == terms.DigitsColumn, nil
}

// citedRoot returns the root in a member of a GeoJSON collection, if it has one.
func citedRoot(key json.Token, value json.RawMessage) string {
	switch key {
	case "root":
		return asRoot(gjson.ParseBytes(value).Str)
	case terms.CitationKey:
		return asRoot(gjson.GetBytes(value, "root").Str)
	}
	return ""
}

// rootBeside returns the root of the exported archive whose table of occurrences a path names, if it does.
func rootBeside(path string) string {
	if name := filepath.Base(path); strings.TrimSuffix(name, filepath.Ext(name)) != terms.OccurrenceType.File {
		return ""
	}
	return readMetadata(os.DirFS(filepath.Dir(path)), "eml.xml").root
}

// mayBeAsWritten reports whether a table is an export whose container shows no sign of another program.
func (h *header) mayBeAsWritten() bool {
	return h.exported && !h.workbook && (h.delimiter == "," || h.delimiter == "")
}

// restoreLists reads the lists that a table has as JSON: those of the common extensions, and in an export any list of
// objects or texts under a name that is no standard term.
func (r *row) restoreLists() {
	for _, f := range r.fields {
		ofObjects := strings.HasPrefix(f.Value, `"[{`)
		if !ofObjects && !strings.HasPrefix(f.Value, `"[\"`) || r.header.typed || terms.ByName()[f.Name].Name == f.Name {
			continue
		}
		known := ofObjects && terms.TypeOfList(f.Name, nil) != nil || f.Name == index.HigherEventsField
		if text := object.Plain(f.Value); (known || r.header.exported) && record.ValidJSON(text) {
			r.amended = append(r.amended, object.Field{Name: f.Name, Value: object.Compact(text)})
		}
	}
}

// restoreLongLists reads an export's lists and objects as such if, as text with escaped quotes, they would not fit a record.
func (r *row) restoreLongLists() {
	if r.size+len(r.fields)*len(`"":,`) < maxRecord {
		return
	}
	for _, f := range r.fields {
		if text := object.Plain(f.Value); text != f.Value && f.Name != terms.IDField && record.ValidJSON(text) && gjson.Parse(text).Type == gjson.JSON {
			r.amended = append(r.amended, object.Field{Name: f.Name, Value: object.Compact(text)})
		}
	}
}

// checkPoint looks, outside an update, at a row whose geometry is elsewhere than its coordinates. In an export somebody
// has changed one of the two, and only the atlas that it came from knows which.
func (r *row) checkPoint(sum *Summary) error {
	if r.point == nil || !r.placed {
		return nil
	}
	x, y, hasPoint := r.point.Position()
	decimals := 2 // to which the point may have been rounded
	for _, f := range r.point {
		_, fraction, _ := spelling.Plain(f.Value)
		decimals = min(max(decimals, len(fraction)), 4)
	}
	isAt := func(lon, lat float64, ok bool) bool {
		return !ok || max(math.Abs(lon-x), math.Abs(lat-y)) <= math.Pow10(-decimals)
	}
	if !hasPoint || isAt(r.fields.Position()) || isAt(r.fields.WGS84()) {
		return nil
	}
	point := object.Float(y, 64) + ", " + object.Float(x, 64)
	if r.root == "" {
		sum.noteAt(pointElsewhere, r.at, "point", point)
		return nil
	}
	return op.BadInput("%v: the point is at %s, and decimalLatitude and decimalLongitude say %s, %s; make them agree, "+
		"or correct the atlas that this export is from with --update, which knows which was changed",
		r.at, point, object.Clip(r.fields.Text("decimalLatitude"), 30), object.Clip(r.fields.Text("decimalLongitude"), 30))
}

// rootOfFeatures returns the root that a GeoJSON collection names outside its features. It reads no further than it must.
func (t jsonTable) rootOfFeatures() (root string, err error) {
	err = t.read(&root, new(Summary), func(r row) error {
		if cmp.Or(root, r.root) != "" || !r.feature {
			return rawtable.ErrEnough
		}
		return nil
	})
	if err == rawtable.ErrEnough {
		err = nil
	}
	return root, err
}
