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

// HigherKey is TaxonKey for a genus or a higher taxon, which has no epithet.
func HigherKey(name string) string {
	t, _ := parseTaxon(name)
	if len(t) > 1 && isCapitalised(t[0]) && t[0] != "Candidatus" && all(t[1:], isCapitalised) && t.mayEndInAuthor(1) {
		t = t[:1]
	}
	return t.key()
}

// HasEpithet reports whether a name is plainly that of a species, or of something lower.
func HasEpithet(name string) bool {
	t, _ := parseTaxon(name)
	return len(t) > 1 && isEpithet(t[1], true)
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

// A homonym can't be placed by itself. So a record that has one is placed by its lineage: all its names in one string,
// the lowest first, each after a tab. No name of EachName starts with one.
const lineageMark = "\t"

// AppendLineage appends a record's lineage.
func AppendLineage(dst []byte, s record.State) []byte {
	var names [7][]byte
	eachValue(s, taxonFields, func(field record.Name, value record.Text) {
		if value.Quoted {
			rank := slices.IndexFunc(taxonRanks, func(rank record.Name) bool { return bytes.Equal(rank, field) })
			names[rank] = bytes.TrimSpace(value.Unescaped(nil))
		}
	})
	for _, name := range names {
		if bytes.Contains(name, []byte(lineageMark)) {
			name = bytes.ReplaceAll(name, []byte(lineageMark), []byte(" "))
		}
		dst = append(append(dst, lineageMark...), name...)
	}
	return dst
}

// IsLineage tells a lineage from a name.
func IsLineage(text string) bool { return strings.HasPrefix(text, lineageMark) }

// A Ranked is one name of a lineage, with the field that has it.
type Ranked struct{ Field, Name string }

// ParseLineage returns the names of a lineage, or nil for a plain name.
func ParseLineage(text string) (ranked []Ranked) {
	if text, ok := strings.CutPrefix(text, lineageMark); ok {
		for rank, name := range strings.SplitN(text, lineageMark, len(taxonRanks)) {
			if name != "" {
				ranked = append(ranked, Ranked{taxonRanks[rank].String(), name})
			}
		}
	}
	return ranked
}

// TaxonKeys returns the keys of the filter's taxa, if a classification is to add to them.
func (m *Matcher) TaxonKeys() (keys []string) {
	if m.statedOnly {
		return nil
	}
	for _, t := range m.taxa {
		keys = append(keys, t.key())
	}
	return keys
}

// AwaitsClassification reports whether a record matches only if a classification puts it in one of the filter's taxa.
func (m *Matcher) AwaitsClassification(id []byte, s record.State) bool {
	return m.asFarAs(s).matchAnyTaxon(id, s) && !m.matchTaxa(s)
}

// Including returns a matcher that also takes the records with some names, as EachName gives them, or lineages, to be in its taxa.
func (m *Matcher) Including(names []string) *Matcher {
	if m.statedOnly {
		return m
	}
	with := *m
	with.classified = make(map[string]bool, len(names))
	maps.Copy(with.classified, m.classified)
	with.inLineages = map[string]bool{}
	maps.Copy(with.inLineages, m.inLineages)
	for _, name := range names {
		with.classified[name] = true
		if ranked := ParseLineage(name); ranked != nil {
			with.inLineages[ranked[0].Name] = true
		}
	}
	return &with
}
