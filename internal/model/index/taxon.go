package index

import (
	"bytes"
	"slices"
	"strings"
	"unicode"

	"tidewater/internal/model/record"
	"tidewater/internal/model/spelling"
)

// A taxon is the words of a name, without its authorship. It matches any name that
// begins with those words, in any case: itself with any authorship, and the taxa below it.
type taxon []string

var (
	taxonRanks  = namesOf("scientificName", "genus", "family", "order", "class", "phylum", "kingdom")
	taxonFields = sortedNames(taxonRanks)
)

func (t taxon) begins(name []byte) bool {
	name = spelling.NormalBytes(name)
	// Most names differ in the first word, which can be seen without splitting them.
	if first := strings.TrimSuffix(t[0], ","); len(name) < len(first) || !bytes.EqualFold(name[:len(first)], []byte(first)) {
		return false
	}
	words := nameWords(string(name))
	if len(t) > 1 && len(words) > 2 && t.isSpeciesOf(words) {
		words[1] = t[1]
	}
	return len(words) >= len(t) && slices.EqualFunc(t, words[:len(t)], sameWord)
}

// isSpeciesOf reports whether t has the species of a subspecies, although one of them shortens it, as "Phoca v. vitulina" does.
// A genus has each epithet only once, so the subspecies tells which is meant.
func (t taxon) isSpeciesOf(sub taxon) bool {
	shortens := func(short, full string) bool {
		return isShortened(short) && strings.HasPrefix(strings.ToLower(full), strings.ToLower(strings.TrimSuffix(short, ".")))
	}
	return (shortens(sub[1], t[1]) || shortens(t[1], sub[1])) && sameWord(sub[2], t[min(2, len(t)-1)])
}

func sameWord(a, b string) bool {
	return strings.EqualFold(strings.TrimSuffix(a, ","), strings.TrimSuffix(b, ","))
}

func (m *Matcher) matchTaxa(s record.State) (found bool) {
	if len(m.taxa) == 0 {
		return true
	}
	byLineage := false
	EachName(s, func(name []byte) {
		found, byLineage = found || m.isInTaxa(name), byLineage || m.inLineages[string(name)]
	})
	return found || byLineage && m.classified[string(AppendLineage(nil, s))]
}

// mayBeInTaxa is true of some name of each record that lies in the filter's taxa.
func (m *Matcher) mayBeInTaxa(name []byte) bool {
	return m.inLineages[string(name)] || m.isInTaxa(name)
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
	name = spelling.NormalBytes(name)
	if end := bytes.IndexFunc(name, func(r rune) bool { return unicode.IsSpace(r) || r == '(' || r == ',' }); end >= 0 {
		name = name[:end]
	}
	return strings.Map(func(r rune) rune { return unicode.ToLower(unicode.ToUpper(r)) }, string(name))
}
