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
	// nameMark goes between the words of a name, or after them. Any word may follow a rankMark.
	nameMark = regexp.MustCompile(`^(?i:(cf|aff|nr|spp?|agg|gr|indet|unid|juv|s\.\s?[ls]|n|nov|gen)\.?|[x×?]|complex|group|hybrid|sensu|lato|stricto)$`)
	rankMark = regexp.MustCompile(`^(subsp|ssp|var|f|subg|subgen)\.$`)
	nameWord = regexp.MustCompile(`^×?[\pL\pM]+(-[\pL\pM]+)?[.?]?$`)
	// smallWords start a remark where an epithet could stand.
	smallWords = strings.Fields("off near from the and with under over inside outside beside between around caught found seen taken north south east west")
)

// isAuthorship is false of a place and the year of the record.
func isAuthorship(text, date string) bool {
	found := authorship.FindStringSubmatch(text)
	return found != nil && (found[3] == "" || !strings.Contains(date, found[3]))
}

// mostNameWords are those of a hybrid of two species.
const mostNameWords = 4

// plainName returns the start of a text that is a scientific name. After a genus and its epithet, a word must be known,
// follow a mark of rank, or look Latin. Either test may be nil, which is false of everything.
func plainName(text string, isKnown, isAuthorship func(string) bool) string {
	words, count := strings.Fields(text), 0
	if isKnown != nil && isKnown(strings.ToLower(strings.Join(words, " "))) {
		return strings.Join(words, " ")
	}
	for i, token := range words[:min(len(words), authorsGap)] {
		word := strings.TrimRight(token, ",;:")
		bare := plainLetters(strings.Trim(word, "()?"))
		isSubgenus := count == 1 && i+1 < len(words) && word == "("+index.Capitalised(bare)+")" && looksLatin(bare)
		isEpithet := count == 1 && word == strings.ToLower(word) && len(bare) > 2 && !slices.Contains(smallWords, bare)
		switch {
		case count > 0 && isAuthorship != nil && isAuthorship(strings.Join(words[i:], " ")):
			return strings.Join(words, " ")
		case nameMark.MatchString(word) || rankMark.MatchString(word) || isSubgenus:
		case nameWord.MatchString(word) && count < mostNameWords && (count == 0 || isEpithet || rankMark.MatchString(words[i-1]) ||
			looksLatin(bare) && (count == 1 || word == strings.ToLower(word) || text == strings.ToUpper(text) || nameMark.MatchString(words[i-1])) ||
			isKnown != nil && isKnown(strings.ToLower(strings.Join(append(words[:i:i], word), " ")))):
			count++
		case i == 0:
			return token[:len(token)-len(strings.TrimLeftFunc(token, unicode.IsLetter))]
		default:
			return strings.Join(words[:i], " ")
		}
		if word != token {
			return strings.Join(append(words[:i], word), " ")
		}
	}
	return strings.Join(words[:min(len(words), authorsGap)], " ")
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
