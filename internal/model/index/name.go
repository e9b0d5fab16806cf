package index

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"tidewater/internal/base/op"
	"tidewater/internal/model/spelling"
)

// This is the one reader of scientific names, for searches, records and tables of taxa. To drop a word makes a search
// wider, and delete acts on searches. So words go only if the first plainly starts an authorship, and all the rest can
// be part of one. Any that may be either are kept, and left to SettleTaxa.

var (
	rankMarks = strings.Fields("subsp. ssp. var. f. forma")
	// particles start surnames.
	particles = strings.Fields(`abou af bint da dal dalla dalle das de degli dei del della delle dello den der des di do dos du
		el la le ould st. ten ter v. v.d. van ver vande vanden vander van't vom von zu zum zur`)
	// joiners stand between authors.
	joiners = strings.Fields("& et and in ex ex. y e apud al. al f. fil. filius jr. jun.")
	// remarks say how a name is used, and may stand without an author.
	remarks = strings.Fields("sensu sec. fide pro p.p. hort. auct. auctt. non nec emend emend. anon. nom. nomen comb. sic s.l. s.s. s.lat. s.str.")
	// remarkEnds follow those.
	remarkEnds = strings.Fields("lato stricto parte ms ambig. nud. nudum dub. dubium nov. cons. illeg. inval. oblitum")

	// wellKnownAuthors named much of the sea's life, and are often cited without a year. Nearly all names that honour them have other endings.
	wellKnownAuthors = strings.Fields(`linnaeus linné linne lamarck cuvier valenciennes lacepède lacepede bleeker günther gunther
		gmelin pallas fabricius müller muller montagu pennant risso rafinesque walbaum bloch forsskål forsskal leach sars krøyer kroyer
		verrill dall sowerby reeve gray agassiz ehrenberg haeckel dana darwin lütken lutken malmgren mcintosh stimpson rathbun agardh kützing kutzing`)
	// alsoLabels are those that are a colour or a place too.
	alsoLabels = strings.Fields("gray dana darwin")
)

// linnaeus is the one author who is cited by a letter, and some lists leave out its point.
const linnaeus = "L"

const labelWords = `spp?|strain|isolate|(sub)?clade|(eco|sero|morpho|geno|ribo)?type|group|lineage|morph|form|(sero|bio|patho|culti)var`

const yearPattern = `(1[789]|20)\d\d(\pL|\?|[-–/:]\d{1,4})?\.?`

var (
	// Words such as "sp." and "Gen.1" look like authors, but are part of a name.
	placeholder = regexp.MustCompile(`^(?i:(gen|spp?|spec|cf|aff|nr|indet|juv|agg|gr|str|cv|pv)\.|(x|` + labelWords + `)$|×)`)
	// After these comes a label, which may be any word or number.
	beforeLabel = regexp.MustCompile(`^(?i:(gen|spp?|spec|indet|str|cv|pv)\.|(` + labelWords + `)$)`)

	yearWord     = regexp.MustCompile(`^` + yearPattern + `$`)
	commaAndYear = regexp.MustCompile(`, ?` + yearPattern)
	authorLike   = regexp.MustCompile(`^[\pL\pM\p{Pd}\p{Sk}'’‘.&,()]+(,` + yearPattern + `)?$`)
	quoted       = regexp.MustCompile(`^['‘]\pL\pL|['’]$`) // as a cultivar is
	initial      = regexp.MustCompile(`^\pL\.`)
	elided       = regexp.MustCompile(`^(?i:[dlo]['’‘´])`)
)

// nameWords splits a name, and leaves out what only some people write: a subgenus, marks of rank, and the authors of
// the species that botanists put before such a mark.
func nameWords(name string) []string {
	words := strings.Fields(strings.ReplaceAll(spelling.Normal(name), "(", " ("))
	if len(words) > 1 && words[1][0] == '(' && strings.HasSuffix(words[1], ")") {
		if len(words) > 2 || taxon(words).mayCite(1) { // "Copepoda (nauplii)" has no subgenus
			words = slices.Delete(words, 1, 2)
		}
	} else if len(words) > 2 && (strings.EqualFold(words[1], "subg.") || strings.EqualFold(words[1], "subgen.")) {
		words = slices.Delete(words, 1, 3)
	}
	kept := words[:0]
	for i, word := range words {
		if !isListed(rankMarks, word) {
			kept = append(kept, word)
			continue
		}
		if len(kept) == 2 && i+1 < len(words) && isCapitalised(kept[0]) && word == strings.ToLower(word) && surname.MatchString(words[i+1]) {
			words[i+1] = strings.ToLower(words[i+1]) // "var. Balticus" has no author
		}
		if len(kept) > 2 && i+1 < min(len(words), maxNameWords) && isEpithet(words[i+1], isCapitalised(kept[0])) {
			kept = taxon(kept).withoutAuthorship().presumed()
		}
	}
	return kept
}

var subgenusMark = regexp.MustCompile(`^\S+?(?: ?\(([\pL\pM]{2,})\)| (?i:subg(?:en)?\.) \S)`)

// isSubgenus reports whether a name is read as its genus only because a subgenus is left out.
func isSubgenus(name string) (genus string, is bool) {
	t, _ := parseTaxon(name)
	found := subgenusMark.FindStringSubmatch(strings.Join(strings.Fields(spelling.Normal(name)), " "))
	if len(t) != 1 || found == nil {
		return "", false
	}
	return t[0], !isWellKnownAuthor(found[1], false) && !isListed(remarks, found[1])
}

// AsSpecies returns the species that a name would be, if it is read as a genus whose author may be an epithet with a capital.
func AsSpecies(name string) (species string, may bool) {
	t, _ := readTaxon(name)
	words := nameWords(name)
	if len(t) != 1 || len(words) < 2 || !surname.MatchString(words[1]) || isWellKnownAuthor(bare(words[1]), true) || isListed(particles, words[1]) {
		return "", false
	}
	return Capitalised(t[0] + " " + bare(words[1])), true
}

// maxNameWords is more words than a name has up to its last epithet, authors included.
const maxNameWords = 64

// readTaxon returns a name's words, but for those that are plainly its authorship.
func readTaxon(name string) (taxon, error) {
	words := nameWords(name)
	if len(words) == 0 {
		return nil, op.BadInput("the taxon is empty; give a name, such as Gadidae")
	}
	return taxon(words).withoutAuthorship(), nil
}

// parseTaxon is readTaxon for a name that no records will settle.
func parseTaxon(name string) (taxon, error) {
	t, err := readTaxon(name)
	return t.presumed(), err
}

// withoutAuthorship cuts t where its authorship starts. If only what follows a word makes it an author, as in
// "solea quensel, 1806", that word stays, with a comma. It is presumed to be one unless a record has it as an epithet.
func (t taxon) withoutAuthorship() taxon {
	first := len(t)
	for first > max(1, len(t)-maxNameWords) && t.mayCite(first-1) {
		first--
	}
	isLabel := slices.ContainsFunc(t[1:first], beforeLabel.MatchString) && !commaAndYear.MatchString(strings.Join(t[first:], " "))
	for i := first; i < len(t); i++ {
		if isWellKnownAuthor(bare(t[i]), i == 1) && !(isLabel && isListed(alsoLabels, t[i])) || !isLabel && t.startsAuthorship(i) {
			t = t[:i]
		} else if !isLabel && !isCapitalised(t[0]) && t.mayStartAuthorship(i) {
			t[i] = strings.TrimSuffix(t[i], ",") + ","
			return t[:i+1]
		}
	}
	if last := len(t) - 1; last > 0 {
		t[last] = strings.TrimSuffix(t[last], ",")
	}
	return t
}

// presumed returns t without the author that it is presumed to end in, if any.
func (t taxon) presumed() taxon {
	if len(t) < 2 || !strings.HasSuffix(t[len(t)-1], ",") {
		return t
	}
	for t = t[:len(t)-1]; len(t) > 1 && initial.MatchString(t[len(t)-1]); {
		t = t[:len(t)-1]
	}
	return t
}

// mayCite reports whether a word can be part of an authorship.
func (t taxon) mayCite(i int) bool {
	word := bare(t[i])
	switch {
	case word == "" || yearWord.MatchString(word) || strings.HasSuffix(t[i-1], ":"): // a page follows a colon
		return true
	case !authorLike.MatchString(word) || placeholder.MatchString(word) || quoted.MatchString(word):
		return false
	case !isCapitalised(t[0]):
		return true
	case word == strings.ToLower(word):
		return slices.ContainsFunc([][]string{particles, joiners, remarks, remarkEnds, wellKnownAuthors}, func(list []string) bool {
			return slices.Contains(list, word)
		}) || t.isAmidAuthors(i)
	}
	return word != strings.ToUpper(word) || !t.isCode(i)
}

// isCode reports whether a word in capitals is no author, as in "ATCC 1775" or "sp. A Smith, 1990".
func (t taxon) isCode(i int) bool {
	const longestCode, mostInitials = 5, 3
	letters, next := utf8.RuneCountInString(bare(t[i])), t.after(i)
	switch {
	case strings.ContainsAny(t[i], ".,"):
		return false
	case beforeLabel.MatchString(bare(t[i-1])):
		return true
	case t[i] == "("+linnaeus+")" && i > 1 && isEpithet(t[i-1], true):
		return false
	case yearWord.MatchString(bare(next)):
		return letters <= longestCode && !strings.HasSuffix(next, ")") && !isListed(joiners, t[i-1]) && !(i > 2 && isCapitalised(t[i-1]))
	}
	return !isListed(joiners, t[i-1]) && !isListed(joiners, next) && !(letters <= mostInitials && isCapitalised(next))
}

// isAmidAuthors reports whether a word is a particle that no list has, as in "von dem Busch" or "Amat i Banús".
func (t taxon) isAmidAuthors(i int) bool {
	isAuthors := func(word string) bool {
		return word != strings.ToLower(word) || isListed(particles, word) || isListed(joiners, word)
	}
	return i > 2 && isSmallWord(t[i]) && isAuthors(t[i-1]) && isAuthors(t.after(i))
}

func isSmallWord(word string) bool {
	return utf8.RuneCountInString(word) <= 3 && !strings.Contains(word, ".")
}

// startsAuthorship reports whether a word is plainly the first of an authorship, given that it and all after it can be in one.
func (t taxon) startsAuthorship(i int) bool {
	word, next, cased := t[i], t.after(i), isCapitalised(t[0])
	switch {
	case word[0] == '(' || word[0] == '[' || isListed(remarks, bare(word)) || strings.EqualFold(word, "in") || elided.MatchString(word):
		return true
	case yearWord.MatchString(bare(word)):
		return i == 1 || isEpithet(t[i-1], cased)
	case isListed(particles, word) && (i > 1 || !initial.MatchString(word)):
		return next != "" && next[0] != '('
	case cased:
		return word != strings.ToLower(word) && (i > 1 && !isHybridSign(t[i-1]) || strings.Contains(word, ".") || t.isCited(i) || yearWord.MatchString(next))
	}
	// In "phoca v. vitulina" the letter is an epithet's.
	return initial.MatchString(word) && (i > 1 || !isShortened(word) || !isEpithet(next, false) || isWellKnownAuthor(bare(next), false))
}

// mayStartAuthorship reports whether a word is likely to be the first of an authorship, in a name that is all in one case.
func (t taxon) mayStartAuthorship(i int) bool {
	return t.isCited(i) || i > 1 && (strings.ContainsAny(t[i], ".,") || yearWord.MatchString(t.after(i)))
}

// isCited reports whether a second author, or a comma and a year, follows a word.
func (t taxon) isCited(i int) bool {
	return isListed(joiners, t.after(i)) || strings.HasSuffix(t[i], ",") && i+1 < len(t) || commaAndYear.MatchString(t[i])
}

func (t taxon) after(i int) string {
	if i+1 < len(t) {
		return t[i+1]
	}
	return ""
}

func bare(word string) string { return strings.Trim(word, "()[],;:") }

func isListed(list []string, word string) bool { return slices.Contains(list, strings.ToLower(word)) }

func isHybridSign(word string) bool { return word == "×" || strings.EqualFold(word, "x") }

// isEpithet reports whether a word has the form of one. Its case counts if the name has both.
func isEpithet(word string, cased bool) bool {
	return surname.MatchString(word) && !isListed(joiners, word) && !isListed(remarks, word) && (!cased || word == strings.ToLower(word))
}

// isShortened reports whether a word is a letter and a point.
func isShortened(word string) bool {
	return strings.HasSuffix(word, ".") && utf8.RuneCountInString(word) == 2 && initial.MatchString(word)
}

// IsWellKnownAuthor reports whether a surname is that of one who named much of the sea's life.
func IsWellKnownAuthor(surname string) bool { return isWellKnownAuthor(surname, false) }

// isWellKnownAuthor allows for Galeocerdo cuvier and Electrona risso, whose epithets have no ending.
func isWellKnownAuthor(word string, afterGenus bool) bool {
	word = strings.ToLower(word)
	return slices.Contains(wellKnownAuthors, word) && !(afterGenus && (word == "cuvier" || word == "risso"))
}

func isCapitalised(word string) bool {
	first, _ := utf8.DecodeRuneInString(word)
	return unicode.IsUpper(first) && word != strings.ToUpper(word)
}
