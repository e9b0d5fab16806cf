package dwc

import (
	"slices"
	"strings"

	"tidewater/internal/front/object"
	"tidewater/internal/front/terms"
	"tidewater/internal/model/spelling"
)

// This file knows the tables that plainly have no records. A word that its lists lack costs a refusal, and no record.

// isTemplate reports whether a table has only descriptions under its headings.
func (p preview) isTemplate() bool {
	r := remarks{cols: p.cols}
	return len(p.rows) > 0 && roleOfColumns(p.cols) != ofUnknown && !slices.ContainsFunc(p.rows, func(l line) bool { return !r.isSubheading(l.cells) })
}

// isVocabulary reports whether a table only lists the words that some terms may have.
func (p preview) isVocabulary() bool {
	listed := strings.Fields(`sex lifeStage basisOfRecord occurrenceStatus taxonRank geodeticDatum organismQuantityType sampleSizeUnit
		samplingProtocol establishmentMeans measurementType measurementUnit license type language countryCode`)
	return len(p.lines) == len(p.rows)+1 && !slices.ContainsFunc(p.cols, func(c column) bool { return c.name != "" && !slices.Contains(listed, c.name) })
}

// isGlossary reports whether most lines start with the name of a column, and go on with no row of values.
func (p preview) isGlossary(main preview) bool {
	const mostValues, mostTables = 3, 3 // an example and two bounds; and how often a term may be explained
	headings, named, entries := map[string]bool{}, map[string]bool{}, 0
	for _, c := range main.cols {
		headings[strings.ToLower(c.heading)] = c.heading != ""
	}
	isTerm := func(cell string) bool {
		cell = strings.ToLower(terms.StandardName(strings.TrimSpace(cell)))
		return headings[cell] || terms.ByName()[cell].Name != "" && (cell == "scientificname" || terms.KindOf(cell) != terms.TaxonName) // or it may be a rank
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
	notesName = object.LazyRegexp(`(?i)(^|[\W_])(read.?me|notes?|metadata|info(rmation)?|about|instructions|glossary|legend|change.?log|references|dictionary|code.?book)(\.\w+)?$`)
	// noteHeading matches that of a column which explains, or sums up.
	noteHeading = object.LazyRegexp(`(?i)^(description|definition|meaning|explanation|instruction|note|comment|remark|change|version|total|who|author|role|e-?mail|title)s?$`)
	// detailLabel matches what starts a line about the whole data set.
	detailLabel = object.LazyRegexp(`(?i):$| by$|^(vessel|ship|cruise|survey|project|title|data ?set|abstract|author|creator|contact|e-?mail|` +
		`institut\pL+|organi[sz]ation|licen[cs]e|citation|source|version|created|updated|year|date|start|end|area|region|method|gear|mesh|` +
		`units?|datum|hauls|stations|records|number of|funding|keywords|phone|address|principal|chief|sampling|period|projection|coordinate|platform|purpose|` +
		`doi|key|item|field|property|notes?|description)\b`)
)

// isNotes reports whether a table with unknown headings is plainly without records: it has sentences, details of the
// data set, a diary, a key to codes, or remarks on the occurrences.
func (p preview) isNotes(main preview) bool {
	ids, explaining := main.values(terms.IDField), map[int]bool{}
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
		case len(brief) == 2 && !headed && (ids[brief[0]] > 0 || isDay(brief[0]) || len(brief[0]) < 3 && values == 0) &&
			!noteHeading().MatchString(brief[1]):
			details++
		case !headed && pairs+details == 0 && values == 0:
			headed = true
			for i := range l.cells {
				explaining[i] = noteHeading().MatchString(l.cell(i))
			}
		case detailLabel().MatchString(brief[0]) && !object.HasDigit(brief[0]) && (len(brief) == 2 || strings.HasSuffix(brief[0], ":")):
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
	return len(cell) < 50 && object.HasDigit(cell) && spelling.ReadDate(cell, 0).Fits != 0
}
