package publish

import (
	"regexp"
	"slices"
	"strings"
	"unicode"

	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
)

// These tell a plain value from free text, which could say anything.

// vocabulary has the words of the standard's recommended values, and of the usual licences.
var vocabulary = func() map[string]bool {
	words := map[string]bool{}
	for word := range strings.FieldsSeq(`male males female females m f u hermaphrodite mixed unknown undetermined indeterminate unsexed other
		not determined recorded specified na and or of per yes no true false
		adult adults subadult sub juvenile juveniles juv immature mature egg eggs case cases capsule embryo larva larvae larval postlarva nauplius
		nauplii copepodite zoea megalopa veliger medusa polyp pupa nymph fry smolt parr elver neonate hatchling calf pup chick fledgling yearling
		stage instar c i ii iii iv vi ci cii ciii civ cv cvi young zygote spore seed seedling sapling gametophyte sporophyte flowering fruiting spawning spent ripe gravid pregnant berried ovigerous
		present absent presence absence detected alive dead native introduced vagrant uncertain
		humanobservation machineobservation preservedspecimen fossilspecimen livingspecimen materialsample materialentity materialcitation
		human machine observation preserved fossil living specimen material sample entity citation occurrence event taxon
		physicalobject stillimage movingimage sound text dataset survey haul station cruise transect
		individual individuals ind count counts number abundance density biomass biovolume weight wet dry percent percentage cover coverage
		cells colonies colony reads dna sequence g kg mg grams kilograms l ml litre liter metre meter square cubic catch unit effort cpue
		rare occasional frequent common abundant dominant few many
		kingdom phylum division class order family tribe genus species variety form forma subphylum subclass infraclass suborder infraorder
		superclass superorder superfamily subfamily subgenus subspecies accepted unaccepted valid synonym doubtful iczn icn icbn cf aff sp spp
		cc by nc nd sa zero public domain dedication creative commons creativecommons attribution non commercial noncommercial share alike
		sharealike derivatives noderivatives international universal licence license licenses licensed under this work is a the open data
		government ogl odbl odc all rights reserved http https www org publicdomain legalcode deed en v to extent possible law publisher has
		waived these dedicated them users may copy modify distribute use including for purposes without restriction only profit`) {
		words[word] = true
	}
	return words
}()

// longNumber has more digits than a stage, a version or a unit does.
var longNumber = regexp.MustCompile(`\d{3}|\d\d\D+\d|\d\D+\d\d|\d(\D+\d){4}`)

func isChoice(text string) bool {
	return !longNumber.MatchString(text) && !slices.ContainsFunc(wordsOf(text), func(word string) bool { return !vocabulary[word] })
}

var shapeWords = strings.Fields("t z w p d h s e zm point linestring polygon multipoint multilinestring multipolygon geometrycollection empty")

// isFigure reports whether a text has no words but a unit's, and those of ISO 8601 and of well-known text.
func isFigure(text string) bool {
	return !slices.ContainsFunc(wordsOf(text), func(word string) bool { return !vocabulary[word] && !slices.Contains(shapeWords, word) })
}

var (
	number = regexp.MustCompile(`^\s*[<>~]?-?(\d+|\d*[.,]\d+)([eE][-+]?\d+)?\s*$`)
	whole  = regexp.MustCompile(`^\s*\d+(\.0*)?\s*$`)
	// oneName is a word, such as a genus or an institution's code.
	oneName = regexp.MustCompile(`^\s*[\pL\pM]+(-[\pL\pM]+)?\s*$`)
	// identifier is a number or a UUID, alone or at the end of an LSID or an address, or else a DOI.
	identifier = regexp.MustCompile(`^((urn:|https?://)[A-Za-z.:/?=&_-]+)?(\d+|[0-9a-fA-F]{8}(-[0-9a-fA-F]{4}){3}-[0-9a-fA-F]{12})$|` +
		`^(https?://(dx\.)?doi\.org/|doi:)?10\.\d{4,9}/\S+$`)
	// code is one word, without a number that could be a coordinate.
	code, coordinate = regexp.MustCompile(`^[\w:/.=?&-]+$`), regexp.MustCompile(`\d\.\d\d`)
	authorship       = regexp.MustCompile(`^\(?(L\.|(\pL[\pL'’.-]*,? ){0,5}\p{Lu}[\pL'’.-]*, ?(1[789]\d\d|20[0-4]\d))\)?$`)
	// oldAuthor is the authorship that needs no field to vouch for it, if the author is well known.
	oldAuthor = regexp.MustCompile(`^\(?(L\.|(\pL+), ?1[789]\d\d)\)?$`)
	// nameMark goes between the words of a name, or after them. An epithet follows a rankMark, and anything a labelMark.
	nameMark    = regexp.MustCompile(`^(?i:(cf|aff|nr|spp?|agg|gr|indet|unid|juv|s\.\s?[ls]|n|nov|gen)\.?|[x×?]|complex|group|hybrid|sensu|lato|stricto)$`)
	rankMark    = regexp.MustCompile(`^(subsp|ssp|var|f)\.$`)
	labelMark   = regexp.MustCompile(`^(?i:(spp?|agg|gr|indet|unid|juv|s\.\s?[ls]|n|nov|gen|nr)\.?|complex|group|hybrid|sensu|lato|stricto)$`)
	hybridSign  = regexp.MustCompile(`^[xX×]$`)
	latinGenus  = regexp.MustCompile(`(a|us|um|is|ys|es|as|os|ops|er|on|x|o|e)$`)
	groupWord   = regexp.MustCompile(`(ae|es|zoa|poda|fauna|flora)$`) // as algae and sponges
	higherTaxon = regexp.MustCompile(`(idae|inae|aceae|formes)$`)
	subgenus    = regexp.MustCompile(`^(\(\p{Lu}\pL+\)|subg(en)?\. \pL+)( |$)`)
	nameWord    = regexp.MustCompile(`^×?[\pL\pM]+(-[\pL\pM]+)?[.?]?$`)
	// smallWords start a remark where an epithet could stand.
	smallWords = strings.Fields("off near from the and with under over inside outside beside between around caught found seen taken north south east west area")
)

// isAuthorship is false of a place and the year of the record.
func isAuthorship(text, date string) bool {
	found := authorship.FindStringSubmatch(text)
	return found != nil && (found[3] == "" || !strings.Contains(date, found[3]))
}

// A nameCut takes the words of a scientific name one by one. No form tells a place from an epithet or an author, so a
// word stays only where a name must have one, or if something else vouches for it.
type nameCut struct {
	isKnown func(key string) bool  // as protection.isKnown
	wary    bool                   // there is a classification, so a name that it lacks must look Latin
	stated  []string               // the record's own epithets
	isCited func(rest string) bool // whether a text is an authorship of the last century or before, by anybody
	cased   bool                   // the text is not all in capitals
	name    []string               // so far, without marks. Each parent of a hybrid has its own
}

// takes reports whether a word is the name's next, given those before and after it.
func (c *nameCut) takes(before, word, rest string) bool {
	after, _, _ := strings.Cut(rest, " ")
	bare, isSmall := plainLetters(strings.Trim(word, "×?")), !c.cased || word == strings.ToLower(word)
	switch {
	case len(c.name) == 0 && c.wary && !c.isKnown(bare) && !slices.Contains(c.stated, bare):
		if !c.mayBeGenus(bare, rest) {
			return false
		}
	case len(c.name) == 0:
	case hybridSign.MatchString(before) && len(c.name) > 1:
		if isSmall && bare != c.name[0] {
			c.name = c.name[:1]
			return (looksLatin(bare) || c.isKnown(c.name[0]+" "+bare)) && c.takes("", word, rest)
		} else if bare != c.name[0] && bare != c.name[0][:1]+"." && !c.isKnown(bare) &&
			!(after == strings.ToLower(after) && looksLatin(after) && latinGenus.MatchString(bare)) {
			return false
		}
		c.name = nil
	case c.isKnown(strings.Join(c.name, " ") + " " + bare), slices.Contains(c.stated, bare), slices.Contains(c.name, bare):
	case !isSmall || len(bare) <= 2 || slices.Contains(smallWords, bare) || labelMark.MatchString(before):
		return false
	case len(c.name) == 1 && higherTaxon.MatchString(c.name[0]):
		return false
	case (c.isKnown(strings.Join(c.name, " ")+" ") || c.wary && !looksLatin(bare)) && !c.isCited(rest):
		return false
	case len(c.name) > 1 && !rankMark.MatchString(before):
		return false
	}
	c.name = append(c.name, bare)
	return true
}

// mayBeGenus reports whether a first word that nothing vouches for has the ending of a name and stands alone, or goes on as a
// species does.
func (c *nameCut) mayBeGenus(word, rest string) bool {
	rest = strings.TrimSpace(rest[len(subgenus.FindString(rest)):])
	after, more, _ := strings.Cut(rest, " ")
	after = strings.TrimRight(after, ",;:")
	next, isSmall := plainLetters(after), !c.cased || after == strings.ToLower(after)
	switch {
	case after == "sp." || after == "spp.", c.isCited(rest), c.isCited(more), slices.Contains(c.stated, next), c.isKnown(word + " " + next):
		return true
	case after == "" || nameMark.MatchString(after):
		return latinGenus.MatchString(word)
	case latinGenus.MatchString(word):
		return looksLatin(next) || next == word
	}
	return isSmall && (looksLatin(next) || next == word) && !c.isKnown(next) && !groupWord.MatchString(next)
}

// plainName returns the start of a text that is a scientific name, without a subgenus that nothing vouches for.
func (c nameCut) plainName(text string, isAuthorship func(string) bool) string {
	words := strings.Fields(text)
	if c.cased = text != strings.ToUpper(text); c.isKnown(strings.ToLower(strings.Join(words, " "))) {
		return strings.Join(words, " ")
	}
	var kept []string
	words = append(words, "")
	for i, last := 0, ""; words[i] != "" && i < authorsGap; i++ {
		word, rest := strings.TrimRight(words[i], ",;:"), strings.TrimSpace(strings.Join(words[i:], " "))
		switch {
		case len(c.name) > 0 && isAuthorship(rest):
			return strings.Join(append(kept, rest), " ")
		case len(c.name) == 1 && subgenus.MatchString(rest):
			written := subgenus.FindString(rest)
			if name := wordsOf(written); name[len(name)-1] == c.name[0] || c.isKnown(name[len(name)-1]) {
				kept = append(kept, strings.TrimSpace(written))
			}
			i += len(strings.Fields(written)) - 1
			continue
		case nameMark.MatchString(word) || rankMark.MatchString(word):
		case nameWord.MatchString(word) && c.takes(last, word, strings.TrimSpace(strings.Join(words[i+1:], " "))):
		case i == 0:
			start := words[0][:len(words[0])-len(strings.TrimLeftFunc(words[0], unicode.IsLetter))]
			if nameWord.MatchString(word) || !c.takes("", start, "") {
				return ""
			}
			return start
		default:
			return strings.Join(kept, " ")
		}
		if kept, last = append(kept, word), word; word != words[i] {
			break
		}
	}
	return strings.Join(kept, " ")
}

var (
	// dayPart is an ISO 8601 date, or the end of one, before any time or zone.
	dayPart  = regexp.MustCompile(`^(\d{4}(-?W\d\d(-?\d)?|-?\d{3}\b|-?\d\d(-?\d\d)?)?|W?\d\d(-?\d\d?)?|\d{3}|\d)`)
	fullDay  = regexp.MustCompile(`^\d{4}-`)
	someDays = regexp.MustCompile(`^P(\d{1,4}[YMWD])+`)
)

// daysAsWritten returns a date without a time of day, which a vessel's track would turn into a position. It is empty if the
// date can't be read.
func daysAsWritten(date record.Text) string {
	if !index.IsDate(date) {
		return ""
	}
	first, second, isInterval := strings.Cut(string(date.Unescaped(nil)), "/")
	cutTime := func(text string) string { return dayPart.FindString(text[:strings.IndexAny(text+"T", "Tt ")]) }
	start, end := cutTime(first), cutTime(second)
	hasTime := func(text string) bool { return strings.ContainsAny(text, "Tt ") }
	switch {
	case !isInterval:
		return start
	case second == "" || second == "..":
		end = ".."
	case second[0] == 'P':
		end = someDays.FindString(second)
	case !hasTime(second) && !fullDay.MatchString(second) && (hasTime(first) || strings.ContainsAny(second, ":.,")): // only a time
		end = ""
	}
	if end == "" || end == start {
		return start
	}
	return start + "/" + end
}
