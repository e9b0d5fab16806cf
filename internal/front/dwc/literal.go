package dwc

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"tidewater/internal/front/object"
	"tidewater/internal/front/terms"
)

// This file is frozen, as ids are made of the literal reading. See terms/literal.go.

func (r *row) asLiteral() *row { return cmp.Or(r.literal, r) }

// keepLiteral sets the row aside as its own literal reading, before it is changed.
func (r *row) keepLiteral() {
	if r.literal == nil {
		literal := *r
		literal.fields = slices.Clone(r.fields)
		r.literal = &literal
	}
}

// literalDifferences returns the fields that the literal reading has otherwise, with null for those that it lacks.
func (r *row) literalDifferences() (differences object.Object) {
	if r.literal == nil {
		return nil
	}
	if slices.EqualFunc(r.fields, r.literal.fields, func(a, b object.Field) bool { return a.Name == b.Name && b.Value != "" }) {
		for i, f := range r.literal.fields { // as is usual, so no name need be sought
			if f.Value != r.fields[i].Value {
				differences = append(differences, f)
			}
		}
		return differences
	}
	now, literal := r.fields.Values(), r.literal.fields.Values()
	for _, f := range r.literal.fields {
		if now(f.Name) != f.Value {
			differences = append(differences, f)
		}
	}
	for _, f := range r.fields {
		if literal(f.Name) == "" {
			differences = append(differences, object.Field{Name: f.Name, Value: "null"})
		}
	}
	return differences
}

// inheritLiterally is inherit for the literal reading, which takes nothing of a group that the row states.
func inheritLiterally(o, from object.Object, ancestor bool, read func(string) (int, error)) object.Object {
	closed := [object.Groups]bool{
		object.PlaceGroup: o.States(object.PlaceGroup), object.DateGroup: o.States(object.DateGroup) || !terms.SameDate(o, from, read), object.DepthGroup: o.States(object.DepthGroup),
	}
	taken := o.Values()
	for _, f := range from {
		if terms.HandsDown(f.Name, ancestor) && !closed[literalGroupOf(f.Name)] && taken(f.Name) == "" {
			o = append(o, f)
		}
	}
	return o
}

func literalGroupOf(name string) int {
	if g, r := object.GroupOf(name); r != object.Qualifies || name == object.UncertaintyField || name == "coordinatePrecision" || name == "eventTime" {
		return g
	}
	return object.NoGroup
}

// An idReading has the few places where ids go by a still older reading than the literal one.
type idReading struct {
	// idCells are fields as ids see them: a workbook's escapes, durations and days before March 1900, and some of
	// Parquet's types.
	idCells object.Object
	// idJoined is the whole row as ids see it, if a part of its date or of an event's has a decimal point. They
	// take "3.0" for no number, so the row inherits other dates.
	idJoined object.Object
	// idDate is the nearest eventDate of its events, which is hashed even if the row keeps a date of its own.
	idDate string
	// oldest is the row as builds of folder version 1 joined it, if that may have given it another id.
	oldest object.Object
}

// joinForID notes what the row's id takes from its events, which the row has yet to inherit from.
func (r *row) joinForID(lineage []event, oldestToo bool) {
	joined := func(read func(string) (int, error)) object.Object {
		o := slices.Clone(r.fields)
		for generation, e := range lineage {
			o = inheritLiterally(o, e.fields, generation > 0, read)
		}
		return o
	}
	if hasDecimalPart(r.fields) || slices.ContainsFunc(lineage, func(e event) bool { return hasDecimalPart(e.fields) }) {
		r.idJoined = joined(strconv.Atoi)
	}
	if oldestToo { // they gave a row its event's date even if it had a year, month and day of its own
		r.oldest = joined(func(string) (int, error) { return 0, strconv.ErrSyntax })
	}
	for i := 0; i < len(lineage) && r.idDate == "" && !r.fields.Has("eventDate"); i++ {
		r.idDate = lineage[i].fields.Text("eventDate")
	}
}

func hasDecimalPart(o object.Object) bool {
	return strings.Contains(o.Get("year")+o.Get("month")+o.Get("day"), ".")
}

func (r *row) joinedForID() object.Object {
	if r.idJoined != nil {
		return r.idJoined
	}
	return r.fields
}

// dateForID notes the date that the row's id sees, where the row is about to be given a made one.
func (r *row) dateForID(made, seen string) {
	switch {
	case r.idJoined != nil && seen != "":
		r.idJoined = r.idJoined.Set("eventDate", object.Quoted(seen))
	case r.idJoined == nil && seen != made:
		r.idCells = append(slices.Clip(r.idCells), object.Field{Name: "eventDate", Value: object.Quoted(seen)})
	}
}

// fieldsForID returns the fields that an id is made of. The first of a name counts.
func (r *row) fieldsForID() object.Object {
	if len(r.idCells) == 0 {
		return r.joinedForID()
	}
	return slices.Concat(r.idCells, r.joinedForID())
}

// namesADate reports whether ids are made of a field that goes with an event's date.
func (o Options) namesADate() bool {
	return slices.ContainsFunc(o.IDColumns, func(name string) bool { return literalGroupOf(terms.StandardName(name)) == object.DateGroup })
}

// oldestID returns the id that builds of folder version 1 gave a row, if that was another.
func (d identifier) oldestID(r row) string {
	if r.oldest == nil || r.fields.Text(terms.IDField) != "" {
		return ""
	}
	if date := d.options.madeDate(r.oldest, d.sum.Format, strconv.Atoi); date != "" {
		r.oldest = r.oldest.Set("eventDate", object.Quoted(date))
	}
	d.sum, d.found, d.scopes = new(Summary), map[string]bool{}, nil
	was, _, err := d.make(row{fields: r.oldest, idReading: idReading{idCells: r.idCells}}, "")
	if err != nil {
		return "" // they refused the file
	}
	// A zero keeps these apart from the ids of this import while they are numbered.
	numbered := d.options.IDPrefix + d.unique("\x00" + was)[1:]
	if is, _, _ := d.make(r, ""); is == was {
		return ""
	}
	return numbered
}

// A stray is a row of an extension that names a record, but is of another event, and so about another occurrence.
// Builds up to folder version 4 gave it to that record.

// addStray adds a row to the version of a list that has its strays.
func (j *join) addStray(list, item string) {
	if j.strays = true; j.scratch.Get(strayMarkKey+list) == "" {
		j.scratch.Set(strayMarkKey+list, "1")
		item = j.scratch.Get(list) + item
	}
	j.scratch.Append(strayKey+list, item)
}

// noteStrays notes what those builds made of a row's list, before it gets the items of its owner and its events.
func (j *join) noteStrays(r *row, extension int, owner, items string) {
	own, name := list(extension, owner), j.extensions[extension].field
	if with := j.scratch.Get(strayKey + own); with != "" && len(with) <= maxRecord {
		items = strings.TrimSuffix(with+strings.TrimPrefix(items, j.scratch.Get(own)), ",")
		r.withStrays = append(r.withStrays, extend(object.Object{{Name: name, Value: r.fields.Get(name)}}, name, items)...)
	}
}
