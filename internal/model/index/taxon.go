package index

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"tidewater/internal/base/op"
	"tidewater/internal/model/record"
)

// A taxon is the words of a name, without its authorship. It matches any name that
// begins with those words, in any case: itself with any authorship, and the taxa below it.
type taxon []string

var (
	taxonRanks  = namesOf("scientificName", "genus", "family", "order", "class", "phylum", "kingdom")
	taxonFields = sortedNames(taxonRanks)
)

// nameWords splits a name, and leaves out a subgenus and marks of rank, which only some people write.
func nameWords(name string) []string {
	words := strings.Fields(strings.ReplaceAll(name, "(", " ("))
	if len(words) > 1 && words[1][0] == '(' && strings.HasSuffix(words[1], ")") {
		words = slices.Delete(words, 1, 2)
	} else if len(words) > 2 && (strings.EqualFold(words[1], "subg.") || strings.EqualFold(words[1], "subgen.")) {
		words = slices.Delete(words, 1, 3)
	}
	return slices.DeleteFunc(words, func(word string) bool {
		return slices.Contains([]string{"subsp.", "ssp.", "var.", "f.", "forma"}, strings.ToLower(word))
	})
}

var (
	// Words such as "sp." and "Gen.1" look like authors, but are part of a name.
	placeholder = regexp.MustCompile(`^(?i:gen|spp?|spec|cf|aff)\.`)
	// Authorship may begin at any word with a bracket, a year, an initial, or a particle such as "van".
	authorship = regexp.MustCompile(`^([(\[]|(1[789]|20)\d\d\b|\p{Lu}\pL*\.|(?i:(d'|(de|den|der|du|da|di|la|le|van|von) )))`)
	// A word is an author if a second author, or a comma and a year, follows it; or if it is an initial.
	namedAuthor = regexp.MustCompile(`^(\S+ (&|(?i:et) )|\S+, ?\d{4}|\pL\.)`)
	// A year alone may follow an author or a name.
	beforeYear = regexp.MustCompile(`^\S+ \d{4}`)
	// After a species, a capital is enough. After a genus it is not: "Gadus Morhua" is a species.
	speciesAuthor = regexp.MustCompile(`^(\p{Lu}\S*\p{Ll}|\S+[,.]|\S+ \d{4})`)
)

// wellKnownAuthors named much of the sea's life, and are often cited without a year. Nearly all names that honour them have other endings.
var wellKnownAuthors = strings.Fields(`linnaeus linné linne lamarck cuvier valenciennes lacepède lacepede bleeker günther gunther
	gmelin pallas fabricius müller muller montagu pennant risso rafinesque walbaum bloch forsskål forsskal leach sars krøyer kroyer
	verrill dall sowerby reeve gray agassiz ehrenberg haeckel dana darwin lütken lutken malmgren mcintosh stimpson rathbun agardh kützing kutzing`)

// isWellKnownAuthor allows for Galeocerdo cuvier and Electrona risso, whose epithets have no ending.
func isWellKnownAuthor(word string, afterGenus bool) bool {
	word = strings.ToLower(word)
	return slices.Contains(wellKnownAuthors, word) && !(afterGenus && (word == "cuvier" || word == "risso"))
}

func parseTaxon(name string) (taxon, error) {
	words := nameWords(name)
	if len(words) == 0 {
		return nil, op.BadInput("the taxon is empty; give a name, such as Gadidae")
	}
	const lookAhead = 3 // words, which is all that the patterns need
	for i := 1; i < len(words); i++ {
		rest := strings.Join(words[i:min(i+lookAhead, len(words))], " ")
		switch {
		case placeholder.MatchString(rest):
		case authorship.MatchString(rest), namedAuthor.MatchString(rest), isWellKnownAuthor(words[i], i == 1),
			i > 1 && speciesAuthor.MatchString(rest),
			beforeYear.MatchString(rest) && (isCapitalised(words[i]) || !isCapitalised(words[0])): // but "Gadus morhua 1758" shows by its case
			return words[:i], nil
		}
	}
	return words, nil
}

func isCapitalised(word string) bool {
	first, _ := utf8.DecodeRuneInString(word)
	return unicode.IsUpper(first) && word != strings.ToUpper(word)
}

func (t taxon) begins(name []byte) bool {
	// Most names differ in the first word, which can be seen without splitting them.
	if first := strings.TrimSuffix(t[0], ","); len(name) < len(first) || !bytes.EqualFold(name[:len(first)], []byte(first)) {
		return false
	}
	words := nameWords(string(name))
	return len(words) >= len(t) && slices.EqualFunc(t, words[:len(t)], sameWord)
}

func sameWord(a, b string) bool {
	return strings.EqualFold(strings.TrimSuffix(a, ","), strings.TrimSuffix(b, ","))
}

func (m *Matcher) matchTaxa(s record.State) (found bool) {
	if len(m.taxa) == 0 {
		return true
	}
	EachName(s, func(name []byte) { found = found || m.isInTaxa(name) })
	return found
}

func (m *Matcher) isInTaxa(name []byte) bool {
	return m.classified[string(name)] || slices.ContainsFunc(m.taxaLike(name), func(t taxon) bool { return t.begins(name) })
}

// fewTaxa are quicker to try one by one than to look up.
const fewTaxa = 32

// listTaxa prepares taxaLike.
func (m *Matcher) listTaxa() {
	if len(m.taxa) <= fewTaxa {
		return
	}
	m.taxaByWord = map[string][]int{}
	for i, t := range m.taxa {
		word := foldedFirstWord([]byte(t[0]))
		m.taxaByWord[word] = append(m.taxaByWord[word], i)
	}
}

// taxaLike returns at least those of the filter's taxa that have the same first word as a name.
func (m *Matcher) taxaLike(name []byte) (like []taxon) {
	if m.taxaByWord == nil {
		return m.taxa
	}
	for _, i := range m.taxaByWord[foldedFirstWord(name)] {
		like = append(like, m.taxa[i])
	}
	return like
}

func foldedFirstWord(name []byte) string {
	if end := bytes.IndexFunc(name, func(r rune) bool { return unicode.IsSpace(r) || r == '(' || r == ',' }); end >= 0 {
		name = name[:end]
	}
	return strings.Map(func(r rune) rune { return unicode.ToLower(unicode.ToUpper(r)) }, string(name))
}
