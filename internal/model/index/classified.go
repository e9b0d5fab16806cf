package index

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"tidewater/internal/model/record"
	"tidewater/internal/store/prolly"
)

// A Matcher reads no classification. Its user looks up the names that the records have, with package taxa, and
// tells it which of them lie in its taxa.

// TaxaSpan is where the documents range has the classification.
var TaxaSpan = func() prolly.Span {
	lo := DocKey(nil, []byte(record.TaxonPrefix))
	return prolly.Span{Lo: slices.Clip(lo), Hi: append(slices.Clone(lo), 0xff)} // a byte that UTF-8 lacks
}()

// maxKeyWords is more words than a name has without its authorship.
const maxKeyWords = 8

func (t taxon) key() string {
	words := slices.Clone(t[:min(len(t), maxKeyWords)])
	for i, word := range words {
		words[i] = strings.TrimSuffix(word, ",")
	}
	return strings.ToLower(strings.Join(words, " "))
}

// TaxonKey returns a name in small letters and without its authorship, as the classification lists it.
func TaxonKey(name string) string {
	t, _ := parseTaxon(name) // an empty name has an empty key
	return t.key()
}

// NameKeys returns the keys of all the taxa that a record's name begins with, the longest first.
func NameKeys(name string) (keys []string) {
	for key := taxon(nameWords(name)).key(); key != ""; key = key[:max(strings.LastIndexByte(key, ' '), 0)] {
		keys = append(keys, key)
	}
	return keys
}

// EachName passes f each name, of any rank, that a record has. It is valid during the call.
func EachName(s record.State, f func(name []byte)) {
	eachValue(s, taxonFields, func(_ record.Name, value record.Text) {
		if value.Quoted {
			f(bytes.TrimSpace(value.Unescaped(nil)))
		}
	})
}

// TaxonKeys returns the keys of the filter's taxa.
func (m *Matcher) TaxonKeys() (keys []string) {
	for _, t := range m.taxa {
		keys = append(keys, t.key())
	}
	return keys
}

// AwaitsClassification reports whether a record matches only if a classification puts it in one of the filter's taxa.
func (m *Matcher) AwaitsClassification(id []byte, s record.State) bool {
	return m.matchAnyTaxon(id, s) && !m.matchTaxa(s)
}

// Including returns a matcher that also takes the records with some names, as EachName gives them, to be in its taxa.
func (m *Matcher) Including(names []string) *Matcher {
	with := *m
	with.classified = make(map[string]bool, len(names))
	maps.Copy(with.classified, m.classified)
	for _, name := range names {
		with.classified[name] = true
	}
	return &with
}
