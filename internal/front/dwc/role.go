package dwc

import (
	"slices"

	"tidewater/internal/front/object"
	"tidewater/internal/front/rawtable"
	"tidewater/internal/front/terms"
)

// A workbook or a zip may have more tables than that of its occurrences. Each is joined, or is plainly without records,
// or stops the import. See journal/other-tables.md.

// A role is what a table's first lines show it to hold.
type role string

const (
	ofOccurrences  role = "occurrences"
	ofEvents       role = "events"
	ofMeasurements role = terms.MeasurementsField // these three are also the fields that their rows go into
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
	case hasColumn(cols, "measurementType") && !hasColumn(cols, "scientificName") && checkLinked(rawtable.Place{}, cols) == nil:
		return ofMeasurements
	case checkOccurrences(rawtable.Place{}, cols) == nil:
		return ofOccurrences
	case hasColumn(cols, "eventID"):
		return ofEvents
	}
	return ofUnknown
}

func checkAnyRole(_ rawtable.Place, cols []column) error {
	if roleOfColumns(cols) == ofUnknown {
		return rawtable.ErrEnough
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
	if p.size += l.size(); countFilled(l.cells) > 0 && p.size < rawtable.MaxRow {
		p.lines = append(p.lines, line{l.at, slices.Clone(l.cells[:l.width()])})
	}
	if p.size > rawtable.MaxCell || len(p.lines) == 2*maxAbove {
		return rawtable.ErrEnough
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
	if p.isGlossary(main) || p.isTemplate() {
		return ofNotes
	} else if named, ok := p.withSuggestedName(); ok && len(p.rows) > 0 {
		if named.roleOfNamed(main) == ofSpecies && main.cols != nil {
			return ofSpecies
		}
		return ofUnknown
	}
	switch known := roleOfColumns(p.cols); {
	case known != ofUnknown && len(p.rows) == 0:
		p.lines = p.lines[:len(p.lines)-1] // a blank form, unless those were no headings
	case known == ofOccurrences:
		return p.roleOfNamed(main)
	case known == ofEvents && p.mayBeCatches(main):
		return ofUnknown
	case known != ofUnknown:
		return known
	}
	switch {
	case formOfTable(main.cols, main.rows).goesOnIn(p.lines):
		return ofMoreRows
	case !p.namesSpecies(main) && (p.isNotes(main) || p.isVocabulary()):
		return ofNotes
	}
	return ofUnknown
}

// taxonHeading matches those that a list of species has.
var taxonHeading = object.LazyRegexp(`(?i)(scientific|common|vernacular|english|local|accepted|valid|latin|parent|original|generic).?name|` +
	`aphia|worms|itis|tsn|lsid|fao|author|synonym|epithet|nomenclat|classification|^name(According|Published)|^taxon(Concept|omic|Remarks)|` +
	`^(sub|super|infra)?(kingdom|phylum|class|order|family|tribe|genus)$|` +
	`^(species|taxon)?.?(id|code|name|group|rank|status|abbreviation|english|latin)$|^(species|taxon|)$`)

// roleOfNamed judges a table that has ids of occurrences, or names.
func (p preview) roleOfNamed(main preview) role {
	isLacking := func(c column) bool { return c.name != "" && !hasColumn(p.cols, c.name) }
	isObserved := func(c column) bool {
		return !taxonHeading().MatchString(c.name) && !noteHeading().MatchString(c.name) || totalWord().MatchString(c.name)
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

// mayBeCatches reports whether a table of events may say what was seen at them.
func (p preview) mayBeCatches(main preview) bool {
	if hasColumn(p.cols, "individualCount", "organismQuantity", "sex", "lifeStage", "vernacularName", "verbatimIdentification", "genus") ||
		p.namesSpecies(main) {
		return true
	}
	repeats := 4*len(p.values("eventID")) < 3*len(p.rows)
	return (repeats || main.cols != nil && !hasColumn(main.cols, "eventID")) && slices.ContainsFunc(p.cols, isNoTerm)
}

func isNoTerm(c column) bool { return c.name != "" && terms.ByName()[c.name].Name == "" }

// withSuggestedName maps a heading such as Species, if the table would then be one of occurrences.
func (p preview) withSuggestedName() (_ preview, ok bool) {
	at := slices.IndexFunc(p.cols, func(c column) bool { return c.name != "" && suggestMap([]string{c.name})[c.name] == "scientificName" })
	if known := roleOfColumns(p.cols); at < 0 || known != ofUnknown && known != ofEvents || len(p.cols) < 3 && len(p.lines) > len(p.rows)+1 {
		return p, false // in the last case, it is one of a sheet's details
	}
	p.cols = slices.Clone(p.cols)
	p.cols[at].name = "scientificName"
	return p, true
}

var latinName = object.LazyRegexp(`^[A-Z][a-z]+ ([a-z]+(a|us|um|is|i|ae|ens|ans|x|oides)|spp?\.)($| \(?\p{Lu})`)

// namesSpecies reports whether most lines, and at least two, have a Latin name or one that the occurrences have.
func (p preview) namesSpecies(main preview) bool {
	known, n := main.values("scientificName"), 0
	for _, l := range p.lines {
		n += min(1, countFunc(l.cells, func(cell string) bool { return known[cell] > 0 || latinName().MatchString(cell) }))
	}
	return n > 1 && 2*n > len(p.lines)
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

// An addedTable is one that builds up to folder version 8 passed over. So that it changes no id, its literal reading
// has only eventID.
type addedTable struct {
	table
	idColumns []string // and these, of which those builds refused to make ids
}

func (t addedTable) each(sum *Summary, f func(row) error) error {
	return t.table.each(sum, func(r row) error {
		if r.shown == nil {
			r.shown = &row{fields: r.fields, cells: r.cells}
		}
		r.fields, r.cells, r.idCells = nil, nil, nil
		for _, f := range r.shown.fields {
			if f.Name == "eventID" || slices.ContainsFunc(t.idColumns, func(name string) bool { return terms.StandardName(name) == f.Name }) {
				r.fields = append(r.fields, f)
			}
		}
		return f(r)
	})
}
