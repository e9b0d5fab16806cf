package index

import (
	"bytes"
	"cmp"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"tidewater/internal/base/op"
	"tidewater/internal/model/record"
	"tidewater/internal/model/spelling"
)

// "Solea Quensel" is a genus and its author, and "Gadus Morhua" a species. No rule on the words can
// tell which, so the records do. What they show doesn't depend on their order, nor on any limit or page.

// A doubt is a taxon whose last words may be an author's name, and what the records have shown of them.
type doubt struct {
	taxon *taxon
	sureness

	shared   int  // the most of its first words that a record's name has
	isName   bool // a record has them all as its name
	authorAt int  // where a record's authorship starts with one of them, if it does
	matters  bool // a record is in the taxon only if they are an author's
}

// A sureness says how many of a taxon's words can't be an author's.
type sureness struct {
	sure int
	// species, unless it is 0, is where the words start that may be particles of the author who followed them. No list
	// has all of those, and "bin Ali, 2003" looks just like a subspecies and its author.
	species int
}

// readDoubtful is readTaxon for a name that records will settle.
func readDoubtful(name string) (taxon, sureness, error) {
	t, err := readTaxon(name)
	if err != nil {
		return nil, sureness{}, err
	}
	s, named, words := sureness{sure: t.sureWords()}, t.presumed(), nameWords(name)
	hasRankMark := slices.ContainsFunc(strings.Fields(name), func(word string) bool { return isListed(rankMarks, word) })
	if len(named) < 2 || len(named) == len(words) || hasRankMark || !mayFollowParticle(words[len(named)]) ||
		slices.ContainsFunc(named[1:], placeholder.MatchString) {
		return t, s, nil
	}
	if isSmallWord(named[1]) { // or no species could be pasted with its author
		s.species = 1
	} else if len(named) > 2 {
		s.species = 2
	}
	s.sure = min(s.sure, cmp.Or(s.species, s.sure))
	return t, s, nil
}

// mayFollowParticle is false of a word that can only be the first of an authorship.
func mayFollowParticle(word string) bool {
	return word[0] != '(' && word != linnaeus+"." && !isListed(remarks, bare(word))
}

// mayBeLinnaeus reports whether the doubtful words are his bare letter, and what may follow an author.
func (d *doubt) mayBeLinnaeus() bool {
	return (*d.taxon)[d.sure] == linnaeus && d.taxon.mayEndInAuthor(d.sure)
}

// sureWords counts the words of t that are known to be a name. "Gadus morhua" shows by its case that both are.
func (t taxon) sureWords() int {
	for i := 1; i < len(t); i++ {
		if placeholder.MatchString(t[i]) {
			break
		}
		if !isCapitalised(t[0]) || t[i] != strings.ToLower(t[i]) {
			return i
		}
	}
	return len(t)
}

// mayEndInAuthor reports whether all the words from the i-th on can be an authorship, whatever their case.
func (t taxon) mayEndInAuthor(i int) bool {
	return all(t[i:], func(word string) bool { return authorLike.MatchString(word) || yearWord.MatchString(bare(word)) })
}

// Readings returns some taxa, and then each shorter one that SettleTaxa could make of them.
func Readings(names []string) []string {
	readings := slices.Clip(names)
	for _, name := range names {
		t, s, _ := readDoubtful(name)                                       // Compile refuses an empty one
		for n := s.sure; n < len(t) && n <= max(s.sure, maxKeyWords); n++ { // longer ones have the same key
			readings = append(readings, strings.Join(t[:n], " "))
		}
	}
	return readings
}

// SettleTaxa decides whether the doubtful words of m's taxa are names or authors, and must come before any use of Match.
// If there are any, it calls scan, which passes see the records that m's selectors select until see returns true.
// It fails with op.ErrBadInput if the records don't tell, and the two readings would give different answers.
func (m *Matcher) SettleTaxa(scan func(see func(id []byte, s record.State) (enough bool)) error) error {
	var doubts []doubt
	for i, t := range m.taxa {
		if m.sure[i].sure < len(t) {
			doubts = append(doubts, doubt{taxon: &m.taxa[i], sureness: m.sure[i]})
		}
	}
	if len(doubts) == 0 {
		return nil
	}
	err := scan(func(id []byte, s record.State) bool {
		if m.matchAnyTaxon(id, s) {
			for i := range doubts {
				doubts[i].see(s)
			}
			doubts = slices.DeleteFunc(doubts, func(d doubt) bool { return d.isName })
		}
		return len(doubts) == 0
	})
	if err != nil {
		return err
	}
	for _, d := range doubts {
		if t := *d.taxon; d.authorAt > 0 && t.mayEndInAuthor(d.authorAt) {
			*d.taxon = t[:d.authorAt]
		} else if d.species > 0 && d.shared < len(t.presumed()) {
			*d.taxon = t.presumed()
			u := Unsettled{t.presumed(), d.species, d.shared >= d.species}
			if m.unsettled = append(m.unsettled, u); u.Matters && m.statedOnly {
				return u.Refusal()
			}
		} else if len(t.presumed()) < len(t) {
			*d.taxon = t.presumed()
		} else if slices.ContainsFunc(t[d.sure:], surname.MatchString) || d.mayBeLinnaeus() {
			u := Unsettled{taxon: t, sure: d.sure}
			if m.unsettled = append(m.unsettled, u); d.matters {
				return u.Refusal()
			}
		}
	}
	return nil
}

// SettlingFields are all that SettleTaxa reads of a record that is in the search.
var SettlingFields = []string{"scientificName", "genus", "family", "order", "class", "phylum", "kingdom", "scientificNameAuthorship"}

// Settled returns some taxa with no doubtful word, as SettleTaxa reads them, or nil if it leaves one open. scan is given
// the taxa whose records it is to pass, of which the SettlingFields are enough.
func Settled(names []string, scan func(taxa []string, see func(record.State)) error) ([]string, error) {
	m, err := Compile(Filter{Taxon: names})
	if err != nil {
		return nil, err
	}
	settled, isSure := slices.Clone(names), func(names []string) bool { return len(Readings(names)) == len(names) }
	var doubtful []int
	var widest []string
	for i, t := range m.taxa {
		if m.sure[i].sure < len(t) {
			doubtful, widest = append(doubtful, i), append(widest, Capitalised(strings.Join(t[:m.sure[i].sure], " ")))
		}
	}
	if !isSure(widest) {
		return nil, nil
	}
	err = m.SettleTaxa(func(see func([]byte, record.State) bool) error {
		return scan(widest, func(s record.State) { see([]byte("any"), s) })
	})
	for _, i := range doubtful {
		settled[i] = Capitalised(strings.TrimSuffix(strings.Join(m.taxa[i], " "), ","))
		if again, _ := readTaxon(settled[i]); !slices.EqualFunc(again, m.taxa[i], sameWord) {
			return nil, err
		}
	}
	if err != nil || len(m.unsettled) > 0 || !isSure(settled) {
		return nil, err
	}
	return settled, nil
}

// An Unsettled is a taxon whose last words no record shows to be either a name or an author.
type Unsettled struct {
	taxon taxon
	sure  int
	// Matters says that a shorter reading finds more. Whoever classifies the search refuses it, unless the whole is listed.
	Matters bool
}

// Unsettled returns the taxa that SettleTaxa has left whole, for the classification to decide.
func (m *Matcher) Unsettled() []Unsettled { return m.unsettled }

// Keys returns the key of the whole, and those of the shorter readings.
func (u Unsettled) Keys() (whole string, shorter []string) {
	for n := u.sure; n < len(u.taxon) && n <= max(u.sure, maxKeyWords); n++ {
		shorter = append(shorter, u.taxon[:n].key())
	}
	return u.taxon.key(), shorter
}

// Refusal is the error of a search in which those readings find different records.
func (u Unsettled) Refusal() error {
	name := strings.Join(u.taxon, " ")
	return op.BadInput("taxon %q: its end may be an author or part of the name, and no record in this search shows which; "+
		"leave an author out, as in %q, and write a species as %q", name, strings.Join(u.taxon[:u.sure], " "), Capitalised(name))
}

// Capitalised returns a name in its usual case.
func Capitalised(name string) string {
	_, first := utf8.DecodeRuneInString(name)
	return strings.ToUpper(name[:first]) + strings.ToLower(name[first:])
}

var (
	surname = regexp.MustCompile(`^\pL[\pL\pM'’-]+,?$`)

	authorshipField = record.NameOf("scientificNameAuthorship")
)

// hasAuthor reports whether a record's field for its authorship starts with a word.
func hasAuthor(s record.State, word string) bool {
	value := s.Lookup(authorshipField)
	if !value.Quoted {
		return false
	}
	words := strings.FieldsFunc(spelling.Normal(string(value.Unescaped(nil))), func(r rune) bool { return strings.ContainsRune("(), ", r) })
	return len(words) > 0 && sameWord(words[0], word)
}

func (d *doubt) see(s record.State) {
	t, near, within := *d.taxon, false, false
	var scratch textBuffer
	for _, field := range taxonFields {
		value := s.Lookup(field)
		if !value.Quoted {
			continue
		}
		text := bytes.TrimSpace(value.Unescaped(scratch[:]))
		if !t[:d.sure].begins(text) {
			continue
		}
		name, _ := parseTaxon(string(text)) // it has a word
		whole := t.begins(text)
		near, within = true, within || whole
		for d.shared < len(t) && t[:d.shared+1].begins(text) {
			d.shared++
		}
		switch n := len(name); {
		case d.species > 0 && t[:d.species].begins(text) && hasAuthor(s, t[d.species]) && field.String() == "scientificName":
			d.authorAt = max(d.authorAt, d.species)
		case whole && d.mayBeLinnaeus(): // a record that has it too shows nothing
		case whole && taxon(nameWords(string(text))[:len(t)]).sureWords() == len(t): // as in "Raja clavata, 1758"
			d.isName = true
		case whole && n >= len(t) && (!slices.ContainsFunc(name[d.sure:len(t)], isCapitalised) || !t.mayEndInAuthor(d.sure) || beginsWithAuthor(nameWords(string(text))[n:])):
			d.isName = true
		case n >= d.sure && n < len(t) && t[:n+1].begins(text) && isCapitalised(nameWords(string(text))[n]):
			d.authorAt = max(d.authorAt, n)
		case n >= d.sure && n < len(t) && t[:n].begins(text) && hasAuthor(s, t[n]) && field.String() == "scientificName":
			d.authorAt = max(d.authorAt, n)
		}
	}
	d.matters = d.matters || near && !within
}

// beginsWithAuthor reports whether the words after a name surely start an authorship, and are not the rest of one such as "Milne Edwards, 1834".
func beginsWithAuthor(words []string) bool {
	if len(words) == 0 {
		return false
	}
	word, bracketed := strings.CutPrefix(strings.TrimSuffix(words[0], ","), "(")
	return bracketed && isCapitalised(word) || word == "L." || isWellKnownAuthor(word, false)
}
