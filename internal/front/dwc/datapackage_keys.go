package dwc

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"tidewater/internal/base/op"
	"tidewater/internal/front/object"
	"tidewater/internal/front/rawtable"
	"tidewater/internal/front/scratch"
	"tidewater/internal/front/terms"
)

// A dataPackage is tables that refer to each other by keys: Darwin Core's ids in the standard's first drafts, and
// such as event_pk and event_fk in later ones. Its rows are rewritten to have ids, and then join as an archive's do.
type dataPackage struct {
	scope  string // of the ids that are made from keys
	tables map[string]*packageTable
	keys   *scratch.Map // table, field and key: that row
}

// A packageTable is one resource.
type packageTable struct {
	resource
	pkg     *dataPackage
	text    archiveTable
	indexed []string // the fields by which pkg.keys has its rows
}

// A relation is a key of one table that names a row of another.
type relation struct {
	target string
	stem   string // of the key's usual names: stem_fk, or else stemID. The row gets stemID
	merges bool   // the row gets all the other's fields too
}

var (
	ofEvent, ofOccurrence = relation{"event", "event", false}, relation{"occurrence", "occurrence", false}
	withMedia             = relation{"media", "media", true}
)

// A packagePart is a table that is read, with the list that its rows go into.
type packagePart struct {
	name, list string
	relations  []relation
}

var packageParts = []packagePart{
	{"occurrence", "", []relation{ofEvent}},
	{"event", "", []relation{{"event", "parentEvent", false}}},
	{"occurrence-assertion", terms.MeasurementsField, []relation{ofOccurrence}},
	{"event-assertion", terms.MeasurementsField, []relation{ofEvent}},
	{"occurrence-media", "multimedia", []relation{ofOccurrence, withMedia}},
	{"event-media", "multimedia", []relation{ofEvent, withMedia}},
	{"identification", "identification", []relation{ofOccurrence, {"nucleotide-sequence", "nucleotideSequence", true}}},
}

// measurementTerms are an assertion's fields as the other formats name them.
var measurementTerms = map[string]string{
	"assertionID": "measurementID", "assertionType": "measurementType", "assertionTypeIRI": "measurementTypeID",
	"assertionValue": "measurementValue", "assertionValueNumeric": "measurementValue", "assertionValueIRI": "measurementValueID",
	"assertionUnit": "measurementUnit", "assertionUnitIRI": "measurementUnitID", "assertionError": "measurementAccuracy",
	"assertionBy": "measurementDeterminedBy", "assertionMadeDate": "measurementDeterminedDate",
	"assertionProtocols": "measurementMethod", "assertionRemarks": "measurementRemarks",
}

// describe gives d its tables, and returns the files of the others.
func (p *dataPackage) describe(d *dataset) (unread []string) {
	rest := maps.Clone(p.tables)
	for _, part := range packageParts {
		if p.tables[part.name] == nil {
			continue
		}
		switch t := (relatedTable{p.tables[part.name], part}); part.name {
		case "occurrence":
			d.occurrences = t
		case "event":
			d.events = t
		default:
			d.extensions = append(d.extensions, extension{part.list, t})
		}
		delete(rest, part.name)
		for _, r := range part.relations {
			delete(rest, r.target)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(rest)) {
		unread = append(unread, rest[name].Path...)
	}
	return unread
}

func (t *packageTable) each(sum *Summary, f func(row) error) error {
	text, err := t.layOut(t.text)
	for i := 0; i < len(t.Path) && err == nil; i++ {
		text.Files, text.continues = t.Path[i:i+1], i > 0
		err = text.each(sum, f)
	}
	return err
}

// find returns the row that has a key in a field, or nil.
func (t *packageTable) find(field, key string) (object.Object, error) {
	keys := scratch.Keyspace{Map: t.pkg.keys, Prefix: t.Name + "\x00" + field + "\x00"}
	numbers := numberIndex{scratch.Keyspace{Map: t.pkg.keys, Prefix: "\x00" + keys.Prefix}}
	if !slices.Contains(t.indexed, field) {
		t.indexed = append(t.indexed, field)
		err := t.each(new(Summary), func(r row) error {
			if key := r.fields.Text(field); key != "" && keys.Get(key) != "" {
				return op.BadInput("%v: an earlier row has the %s %q too; give each a key of its own", r.at, field, object.Clip(key, 80))
			} else if key != "" {
				keys.Set(key, string(r.fields.AppendJSON(nil)))
				numbers.add(key)
			}
			return keys.Err
		})
		if err != nil {
			return nil, err
		}
	}
	return object.Parse(nil, cmp.Or(keys.Get(numbers.find(key)), "{}")), keys.Err
}

// idOf returns the id of one of the table's rows, as JSON. An occurrence's key is unique only in its package.
func (t *packageTable) idOf(o object.Object, at rawtable.Place) (string, error) {
	id, key := o.Get(t.Name+"ID"), o.Get(t.Name+"_pk")
	if id != "" || key == "" || t.Name != "occurrence" {
		return cmp.Or(id, key), nil
	} else if t.pkg.scope == "" {
		return "", op.BadInput("%v: no occurrenceID, and the package has no id; name it with --dataset NAME to have ids made", at)
	}
	return object.Quoted(t.pkg.scope + ":" + object.Plain(key)), nil
}

// A relatedTable is a packageTable whose keys are followed.
type relatedTable struct {
	*packageTable
	part packagePart
}

func (t relatedTable) each(sum *Summary, f func(row) error) error {
	return t.packageTable.each(sum, func(r row) error {
		id, err := t.idOf(r.fields, r.at)
		if t.part.list == "" && id != "" {
			if !r.fields.Has(terms.IDField) {
				r.scope = t.pkg.scope
			}
			r.fields = r.fields.Set(t.Name+"ID", id)
		}
		for i := 0; i < len(t.part.relations) && err == nil; i++ {
			err = t.follow(&r, t.part.relations[i])
		}
		if err != nil {
			return err
		}
		for i, f := range r.fields {
			if name := measurementTerms[f.Name]; name != "" && !r.fields.Has(name) {
				r.fields[i] = object.Field{Name: name, Value: terms.KindOf(name).Literal(object.Plain(f.Value), false)}
			} else if strings.HasSuffix(f.Name, "_pk") || strings.HasSuffix(f.Name, "_fk") { // they mean nothing outside the package
				r.amended = append(r.amended, object.Field{Name: f.Name})
			}
		}
		return f(r)
	})
}

// follow adds to a row what one of its keys leads to.
func (t relatedTable) follow(r *row, rel relation) error {
	from, to := t.keyFields(r.fields, rel)
	key, target := r.fields.Text(from), t.pkg.tables[rel.target]
	if key == "" || target == nil {
		return nil
	}
	if to == rel.target+"ID" && !rel.merges { // the join follows an id by itself
		r.fields = r.fields.Set(rel.stem+"ID", object.Quoted(key))
		return nil
	}
	other, err := target.find(to, key)
	if err != nil || other == nil && to != rel.stem+"ID" { // an id may name something outside the package
		return cmp.Or(err, op.BadInput("%v: %s is %q, but no row of %s has that %s; correct it, or leave it empty",
			r.at, from, object.Clip(key, 80), rel.target, to))
	}
	if !rel.merges {
		id, err := target.idOf(other, r.at)
		r.fields = r.fields.Set(rel.stem+"ID", cmp.Or(id, object.Quoted(key)))
		return err
	}
	for _, f := range other {
		if !r.fields.Has(f.Name) {
			r.fields = append(r.fields, f)
		}
	}
	return nil
}

// keyFields returns the fields that make a relation: those that the schema declares, or else the usual ones.
func (t relatedTable) keyFields(o object.Object, rel relation) (from, to string) {
	for _, k := range t.Schema.ForeignKeys {
		if cmp.Or(k.Reference.Resource, t.Name) == rel.target && len(k.Fields) == 1 && len(k.Reference.Fields) == 1 {
			return k.Fields[0], k.Reference.Fields[0]
		}
	}
	targetStem := strings.Replace(rel.stem, "parentEvent", "event", 1)
	if o.Has(rel.stem + "_fk") {
		return rel.stem + "_fk", targetStem + "_pk"
	}
	return rel.stem + "ID", targetStem + "ID"
}
