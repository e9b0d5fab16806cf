package dwc

import (
	"slices"
	"strings"

	"tidewater/internal/model/spelling"
)

// A workbook or a zip may have more tables than that of its occurrences. Each is joined, or is plainly without records,
// or stops the import. See journal/other-tables.md.

// A role is what a table's first lines show it to hold.
type role string

const (
	ofOccurrences  role = "occurrences"
	ofEvents       role = "events"
	ofMeasurements role = measurementsField // these three are also the fields that their rows go into
	ofSequences    role = "DNADerivedData"
	ofMedia        role = "multimedia"
	ofSpecies      role = "species" // a list of them, if another table has the occurrences
	ofNotes        role = "notes"   // or a glossary, or nothing
	ofMoreRows     role = "rows"    // like those of the occurrences, with no headings
	ofUnknown      role = ""
)

func (r role) isJoined() bool {
	return r == ofEvents || r == ofMeasurements || r == ofSequences || r == ofMedia
}

func roleOfColumns(cols []column) role {
	switch {
	case hasColumn(cols, "measurementType") && !hasColumn(cols, "scientificName") && checkLinked(place{}, cols) == nil:
		return ofMeasurements
	case checkOccurrences(place{}, cols) == nil:
		return ofOccurrences
	case hasColumn(cols, "eventID"):
		return ofEvents
	}
	return ofUnknown
}

func checkAnyRole(_ place, cols []column) error {
	if roleOfColumns(cols) == ofUnknown {
		return errEnough
	}
	return nil
}

// A preview is the start of a table.
type preview struct {
	name  string // of its sheet or file
	lines []line
	size  int

	// Set by findHeadings:
	cols []column
	rows []line
}

// add returns errEnough once no more lines are needed.
func (p *preview) add(l line) error {
	if p.size += l.size(); countFilled(l.cells) > 0 && p.size < maxRow {
		p.lines = append(p.lines, line{l.at, slices.Clone(l.cells[:l.width()])})
	}
	if p.size > maxCell || len(p.lines) == 2*maxAbove {
		return errEnough
	}
	return nil
}

func (p *preview) findHeadings(mapping map[string]string) {
	search := headingSearch{rename: newRenamer(mapping), check: checkAnyRole}
	for _, l := range p.lines {
		if !search.add(l) {
			break
		}
	}
	if len(p.lines) > 0 {
		p.cols, _ = search.rename.plainColumns(p.lines[search.best].cells)
		p.rows = p.lines[search.best+1:]
	}
}

// role judges a table. main is that of the occurrences, and is empty if they have yet to be found.
func (p preview) role(main preview) role {
	if p.isGlossary(main) {
		return ofNotes
	}
	switch known := roleOfColumns(p.cols); {
	case known != ofUnknown && len(p.rows) == 0:
		p.lines = p.lines[:len(p.lines)-1] // a blank form, unless those were no headings
	case known == ofOccurrences:
		return p.roleOfNamed(main)
	case known == ofEvents && p.repeats("eventID") && !hasColumn(p.cols, "eventDate", "decimalLatitude", "parentEventID"):
		return ofUnknown // what was caught there, perhaps
	case known != ofUnknown:
		return known
	}
	switch {
	case formOfTable(main.cols, main.rows).goesOnIn(p.lines):
		return ofMoreRows
	case p.isNotes(main):
		return ofNotes
	}
	return ofUnknown
}

// taxonHeading matches those that a list of species has.
var taxonHeading = lazyRegexp(`(?i)(scientific|common|vernacular|english|local|accepted|valid|latin|parent|original|generic).?name|` +
	`aphia|worms|itis|tsn|lsid|fao|author|synonym|epithet|nomenclat|classification|^name(According|Published)|^taxon(Concept|omic|Remarks)|` +
	`^(sub|super|infra)?(kingdom|phylum|class|order|family|tribe|genus)$|` +
	`^(species|taxon)?.?(id|code|name|group|rank|status|abbreviation|english|latin)$|^(species|taxon|)$`)

// roleOfNamed judges a table that has ids of occurrences, or names.
func (p preview) roleOfNamed(main preview) role {
	isLacking := func(c column) bool { return c.name != "" && !hasColumn(p.cols, c.name) }
	isObserved := func(c column) bool {
		return !taxonHeading().MatchString(c.name) && !noteHeading().MatchString(c.name)
	}
	switch ownTaxon := hasColumn(p.cols, "scientificName", "scientificNameID", "taxonID", "eventDate", "decimalLatitude"); {
	case !ownTaxon && hasColumn(p.cols, "DNA_sequence", "target_gene"):
		return ofSequences
	case !ownTaxon && hasColumn(p.cols, "accessURI", "identifier"):
		return ofMedia
	case slices.ContainsFunc(p.cols, isObserved),
		main.cols != nil && (!slices.ContainsFunc(main.cols, isLacking) || !hasColumn(main.cols, "scientificName")): // as it lists none of theirs
		return ofOccurrences
	}
	return ofSpecies
}

// values returns the cells of a column.
func (p preview) values(name string) map[string]int {
	values := map[string]int{}
	if at := slices.IndexFunc(p.cols, func(c column) bool { return c.name == name }); at >= 0 {
		for _, l := range p.rows {
			values[l.cell(at)]++
		}
	}
	delete(values, "")
	return values
}

func (p preview) repeats(name string) bool {
	for _, n := range p.values(name) {
		if n > 1 {
			return true
		}
	}
	return false
}

// isGlossary reports whether most lines start with the name of a column, and go on with no row of values.
func (p preview) isGlossary(main preview) bool {
	const mostValues, mostTables = 3, 3 // an example and two bounds; and how often a term may be explained
	headings, named, entries := map[string]bool{}, map[string]bool{}, 0
	for _, c := range main.cols {
		headings[strings.ToLower(c.heading)] = c.heading != ""
	}
	isTerm := func(cell string) bool {
		cell = strings.ToLower(standardName(strings.TrimSpace(cell)))
		return headings[cell] || terms()[cell].name != "" && (cell == "scientificname" || kindOf(cell) != taxonName) // or it may be a rank
	}
	for i, l := range p.lines {
		switch at := slices.IndexFunc(l.cells, isTerm); {
		case countFunc(l.cells, startsAsValue) > mostValues, countFunc(l.cells, isDay) > 1,
			i == 0 && countFunc(l.cells, isTerm) > 1 && slices.ContainsFunc(l.cells, isKeyHeading):
			return false
		case at >= 0 && countFilled(l.cells[:at]) < 2:
			named[l.cell(at)] = true
			entries++
		}
	}
	return len(named) > 1 && entries <= mostTables*len(named) && 2*entries > len(p.lines)
}

var (
	notesName = lazyRegexp(`(?i)(^|[\W_])(read.?me|notes?|metadata|info(rmation)?|about|instructions|glossary|legend|dictionary|code.?book)(\.\w+)?$`)
	// noteHeading matches that of a column which explains, or sums up.
	noteHeading = lazyRegexp(`(?i)^(description|definition|meaning|explanation|instruction|note|comment|remark|change|version|total)s?$`)
	// detailLabel matches what starts a line about the whole data set.
	detailLabel = lazyRegexp(`(?i):$| by$|^(vessel|ship|cruise|survey|project|title|data ?set|abstract|author|creator|contact|e-?mail|` +
		`institut\pL+|organi[sz]ation|licen[cs]e|citation|source|version|created|updated|year|date|start|end|area|region|method|gear|mesh|` +
		`units?|datum|hauls|stations|records|number of|funding|keywords|phone|address|principal|chief|sampling|period|projection|coordinate|platform|purpose|` +
		`doi|key|item|field|property|notes?|description)\b`)
)

// isNotes reports whether a table with unknown headings is plainly without records: it has sentences, details of the
// data set, a diary, or remarks on the occurrences.
func (p preview) isNotes(main preview) bool {
	ids, explaining := main.values(idField), map[int]bool{}
	headed, pairs, counts, details, titled := false, 0, 0, 0, notesName().MatchString(p.name)
	for _, l := range p.lines {
		var brief []string // the cells that a record might have
		for i := range l.cells {
			if formOf(l.cell(i))&(formEmpty|formProse) == 0 && !explaining[i] {
				brief = append(brief, l.cell(i))
			}
		}
		values := countFunc(brief, startsAsValue)
		switch {
		case len(brief) < 2:
		case len(brief) == 2 && !headed && (ids[brief[0]] > 0 || isDay(brief[0])):
			details++
		case !headed && pairs+details == 0 && values == 0:
			headed = true
			for i := range l.cells {
				explaining[i] = noteHeading().MatchString(l.cell(i))
			}
		case detailLabel().MatchString(brief[0]) && !hasDigit(brief[0]) && values < 3:
			details++
		case len(brief) > 2 && (values > 1 || values > 0 && !titled):
			return false
		default:
			pairs, counts = pairs+1, counts+min(values, 1)
		}
	}
	// Not every detail has a known label. But those that have none are not mostly numbers, as a list of catches is.
	return pairs <= details || (titled || pairs <= 3*details) && 2*counts <= pairs+details
}

func isDay(cell string) bool {
	return len(cell) < 50 && hasDigit(cell) && spelling.ReadDate(cell, 0).Fits != 0
}

func countFunc(cells []string, f func(string) bool) (n int) {
	for _, c := range cells {
		if f(c) {
			n++
		}
	}
	return n
}

// join adds a table to those of the occurrences, unless the data set has one of its role.
func (d *dataset) join(r role, t table) (ok bool) {
	switch {
	case r == ofEvents && d.events == nil:
		d.events = t
	case r == ofEvents, !r.isJoined(), slices.ContainsFunc(d.extensions, func(x extension) bool { return x.field == string(r) }):
		return false
	default:
		d.extensions = append(d.extensions, extension{field: string(r), table: t})
	}
	return true
}

// An addedTable is one that builds up to folder version 8 passed over. Its literal reading is empty, so it changes no id.
type addedTable struct{ table }

func (t addedTable) each(sum *Summary, f func(row) error) error {
	return t.table.each(sum, func(r row) error {
		if r.shown == nil {
			r.shown = &row{fields: r.fields, cells: r.cells}
		}
		r.fields, r.cells, r.idCells = nil, nil, nil
		if id := r.shown.fields.get("eventID"); id != "" { // of which an event's own record has its id
			r.fields = object{{"eventID", id}}
		}
		return f(r)
	})
}
