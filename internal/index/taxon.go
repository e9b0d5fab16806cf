package index

import (
	"bytes"
	"regexp"
	"slices"
	"strings"

	"tidewater/internal/op"
	"tidewater/internal/record"
)

// A taxon is the words of a name, without its authorship. It matches any name that
// begins with those words, in any case: itself with any authorship, and the taxa below it.
type taxon []string

var taxonFields = func() (names []record.Name) {
	for name := range strings.FieldsSeq("scientificName genus family order class phylum kingdom") {
		names = append(names, record.NameOf(name))
	}
	return names
}()

// nameWords splits a name, and leaves out a subgenus and marks of rank, which only some people write.
func nameWords(name string) []string {
	words := strings.Fields(strings.ReplaceAll(name, "(", " ("))
	if len(words) > 1 && words[1][0] == '(' && strings.HasSuffix(words[1], ")") {
		words = slices.Delete(words, 1, 2)
	}
	return slices.DeleteFunc(words, func(word string) bool {
		return slices.Contains([]string{"subsp.", "ssp.", "var.", "f.", "forma"}, strings.ToLower(word))
	})
}

var (
	// Words such as "sp." and "Gen.1" look like authors, but are part of a name.
	placeholder = regexp.MustCompile(`^(?i:gen|spp?|cf|aff)\.`)
	// Authorship may begin at any word with a bracket, a year, an initial, or a particle such as "van".
	authorship = regexp.MustCompile(`^([(\[]|(1[789]|20)\d\d\b|\p{Lu}\pL*\.|(?i:(d'|(de|den|der|du|da|di|la|le|van|von) )))`)
	// After a genus, a word is an author only if a year or a second author follows: "Gadus Morhua" is a species.
	genusAuthor = regexp.MustCompile(`^(\p{Lu}\S* (&|et |\d{4})|\S+, ?\d{4})`)
	// After a species, a capital is enough.
	speciesAuthor = regexp.MustCompile(`^(\p{Lu}\S*\p{Ll}|\S+[,.]|\S+ (&|et |\d{4}))`)
)

func parseTaxon(name string) (taxon, error) {
	words := nameWords(name)
	if len(words) == 0 {
		return nil, op.BadInput("the taxon is empty; give a name, such as Gadidae")
	}
	for i := 1; i < len(words); i++ {
		rest, author := strings.Join(words[i:], " "), speciesAuthor
		if i == 1 {
			author = genusAuthor
		}
		if !placeholder.MatchString(rest) && (authorship.MatchString(rest) || author.MatchString(rest)) {
			return words[:i], nil
		}
	}
	return words, nil
}

func (t taxon) begins(name []byte) bool {
	// Most names differ in the first word, which can be seen without splitting them.
	if first := strings.TrimSuffix(t[0], ","); len(name) < len(first) || !bytes.EqualFold(name[:len(first)], []byte(first)) {
		return false
	}
	words := nameWords(string(name))
	return len(words) >= len(t) && slices.EqualFunc(t, words[:len(t)], func(a, b string) bool {
		return strings.EqualFold(strings.TrimSuffix(a, ","), strings.TrimSuffix(b, ","))
	})
}

func (m *Matcher) matchTaxa(s record.State) bool {
	if len(m.taxa) == 0 {
		return true
	}
	var scratch textBuffer
	for _, field := range taxonFields {
		if value := s.Lookup(field); value.Quoted {
			name := bytes.TrimSpace(value.Unescaped(scratch[:]))
			if slices.ContainsFunc(m.taxa, func(t taxon) bool { return t.begins(name) }) {
				return true
			}
		}
	}
	return false
}
