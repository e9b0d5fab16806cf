package dwc

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/spelling"
)

// This file is frozen, as are column.add and all that a table does to make a row's fields.
//
// A table's cells are read twice over. The literal reading takes each cell by itself, and is what every build up to
// folder version 5 stored. Respelling (respell.go) improves on it, and is free to change. Two things go by the
// literal reading, and would double records or undo people's corrections if it changed:
//
//   - Ids are made of it.
//   - A row that such a build has imported is recognised by it, so that its unchanged file changes no record.

func (k kind) isAbsent(text string) bool {
	return text == "" || text == `\N` || text == "NA" && k != code || text == "NaN" && k.isNumeric()
}

// literal returns a cell's literal reading as JSON.
func (k kind) literal(text string, decimalComma bool) string {
	if value := k.typed(text, decimalComma); value != "" {
		return value
	}
	return quoted(text)
}

// typed returns a cell's literal reading if that is a number or a list, or else "".
func (k kind) typed(text string, decimalComma bool) (value string) {
	switch k {
	case latitude, longitude: // none reaches a thousand, so a comma in one never separates thousands
		if value = spelling.Decimal(text, true); value == "" {
			value = k.axis().Chart(text)
		}
	case numeric, whole:
		value = spelling.Decimal(text, decimalComma)
	case quantity:
		if n := spelling.Decimal(text, decimalComma); n == strings.Replace(text, ",", ".", 1) {
			value = n
		}
	case structure:
		if text[0] == '[' && gjson.Valid(text) {
			value = compact(text)
		}
	}
	return value
}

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
func (r *row) literalDifferences() (differences object) {
	if r.literal == nil {
		return nil
	}
	if slices.EqualFunc(r.fields, r.literal.fields, func(a, b field) bool { return a.name == b.name && b.value != "" }) {
		for i, f := range r.literal.fields { // as is usual, so no name need be sought
			if f.value != r.fields[i].value {
				differences = append(differences, f)
			}
		}
		return differences
	}
	now, literal := r.fields.values(), r.literal.fields.values()
	for _, f := range r.literal.fields {
		if now(f.name) != f.value {
			differences = append(differences, f)
		}
	}
	for _, f := range r.fields {
		if literal(f.name) == "" {
			differences = append(differences, field{f.name, "null"})
		}
	}
	return differences
}

// inheritLiterally is inherit for the literal reading, which takes nothing of a group that the row states.
func inheritLiterally(o, from object, ancestor bool, read func(string) (int, error)) object {
	closed := [groups]bool{
		placeGroup: o.states(placeGroup), dateGroup: o.states(dateGroup) || !sameDate(o, from, read), depthGroup: o.states(depthGroup),
	}
	taken := o.values()
	for _, f := range from {
		if handsDown(f.name, ancestor) && !closed[literalGroupOf(f.name)] && taken(f.name) == "" {
			o = append(o, f)
		}
	}
	return o
}

func literalGroupOf(name string) int {
	if g, r := groupOf(name); r != qualifies || name == uncertaintyField || name == "coordinatePrecision" || name == "eventTime" {
		return g
	}
	return noGroup
}

// An idReading has the few places where ids go by a still older reading than the literal one.
type idReading struct {
	// idCells are fields as ids see them: a workbook's escapes, durations and days before March 1900, and some of
	// Parquet's types.
	idCells object
	// idJoined is the whole row as ids see it, if a part of its date or of an event's has a decimal point. They
	// take "3.0" for no number, so the row inherits other dates.
	idJoined object
	// idDate is the nearest eventDate of its events, which is hashed even if the row keeps a date of its own.
	idDate string
	// oldest is the row as builds of folder version 1 joined it, if that may have given it another id.
	oldest object
}

// joinForID notes what the row's id takes from its events, which the row has yet to inherit from.
func (r *row) joinForID(lineage []event, oldestToo bool) {
	joined := func(read func(string) (int, error)) object {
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
	for i := 0; i < len(lineage) && r.idDate == "" && !r.fields.has("eventDate"); i++ {
		r.idDate = lineage[i].fields.text("eventDate")
	}
}

func hasDecimalPart(o object) bool {
	return strings.Contains(o.get("year")+o.get("month")+o.get("day"), ".")
}

func (r *row) joinedForID() object {
	if r.idJoined != nil {
		return r.idJoined
	}
	return r.fields
}

// dateForID notes the date that the row's id sees, where the row is about to be given a made one.
func (r *row) dateForID(made, seen string) {
	switch {
	case r.idJoined != nil && seen != "":
		r.idJoined = r.idJoined.set("eventDate", quoted(seen))
	case r.idJoined == nil && seen != made:
		r.idCells = append(slices.Clip(r.idCells), field{"eventDate", quoted(seen)})
	}
}

// fieldsForID returns the fields that an id is made of. The first of a name counts.
func (r *row) fieldsForID() object {
	if len(r.idCells) == 0 {
		return r.joinedForID()
	}
	return slices.Concat(r.idCells, r.joinedForID())
}

// namesADate reports whether ids are made of a field that goes with an event's date.
func (o Options) namesADate() bool {
	return slices.ContainsFunc(o.IDColumns, func(name string) bool { return literalGroupOf(standardName(name)) == dateGroup })
}

// oldestID returns the id that builds of folder version 1 gave a row, if that was another.
func (d identifier) oldestID(r row) string {
	if r.oldest == nil || r.fields.text(idField) != "" {
		return ""
	}
	if date := d.options.madeDate(r.oldest, d.sum.Format, strconv.Atoi); date != "" {
		r.oldest = r.oldest.set("eventDate", quoted(date))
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
	if j.strays = true; j.scratch.get(strayMarkKey+list) == "" {
		j.scratch.set(strayMarkKey+list, "1")
		item = j.scratch.get(list) + item
	}
	j.scratch.append(strayKey+list, item)
}

// noteStrays notes what those builds made of a row's list, before it gets the items of its owner and its events.
func (j *join) noteStrays(r *row, extension int, owner, items string) {
	own, name := list(extension, owner), j.extensions[extension].field
	if with := j.scratch.get(strayKey + own); with != "" && len(with) <= maxRecord {
		items = strings.TrimSuffix(with+strings.TrimPrefix(items, j.scratch.get(own)), ",")
		r.withStrays = append(r.withStrays, extend(object{{name, r.fields.get(name)}}, name, items)...)
	}
}
