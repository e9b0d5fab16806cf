package publish

import (
	"regexp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"tidewater/internal/model/index"
	"tidewater/internal/model/spelling"
)

// A name is one that a rule protects: its own, or one that a classification has had under it.
type name struct {
	words []string
	rule  *protected
}

// names says whether a text may speak of a protected taxon. Wherever that is in doubt, it does.
type names struct {
	byFirst   map[string][]name
	byEpithet map[string][]name
	tree      *taxonTree
	nearFirst map[string][]string // the keys of byFirst that a word may be a slip for
	species   map[string]bool     // what isSpecies has said
	except    [][]string
}

var ligatures = strings.NewReplacer("æ", "ae", "œ", "oe", "ø", "o", "ß", "ss", "ł", "l", "ı", "i")

// plainLetters puts a text in small letters without accents, as the codes of nomenclature have names.
func plainLetters(text string) string {
	if text = strings.ToLower(text); !strings.ContainsFunc(text, func(r rune) bool { return r > unicode.MaxASCII }) {
		return text
	}
	return ligatures.Replace(strings.Map(func(r rune) rune {
		if unicode.Is(unicode.Mn, r) {
			return -1
		}
		return unicode.ToLower(r)
	}, norm.NFKD.String(spelling.Normal(text))))
}

func wordsOf(text string) []string {
	return strings.FieldsFunc(plainLetters(text), func(r rune) bool { return !unicode.IsLetter(r) })
}

func hasPrefix(words, prefix []string) bool {
	return len(words) >= len(prefix) && slices.Equal(words[:len(prefix)], prefix)
}

func startsWithAny(words []string, names [][]string) bool {
	return slices.ContainsFunc(names, func(name []string) bool { return hasPrefix(words, name) })
}

func (n *names) isExcepted(words []string) bool {
	return slices.ContainsFunc(n.except, func(name []string) bool { return slices.Equal(words, name) })
}

// add takes a rule's names in order. An unprotected genus takes its species along only if it lay under the rule as a whole.
func (n *names) add(key string, rule *protected) {
	words := wordsOf(key)
	if key != rule.key && n.isExcepted(words) {
		rule.excepted = append(rule.excepted, words)
	}
	if len(words) == 0 || key != rule.key && startsWithAny(words, rule.excepted) {
		return
	}
	if n.byFirst[words[0]] = append(n.byFirst[words[0]], name{words, rule}); len(words) > 1 {
		n.byEpithet[words[1]] = append(n.byEpithet[words[1]], name{words, rule})
	}
}

// proseGap is how many words may stand between those of a name in a remark, as in "Raja subg. Dipturus batis". The
// authors before a subspecies take more.
const proseGap, authorsGap = 2, 16

// follow reports whether some words come in order, each within a gap of the last.
func follow(sought, words []string, gap int, same func(a, b string) bool) bool {
	if len(sought) == 0 {
		return true
	}
	at := slices.IndexFunc(words[:min(len(words), gap+1)], func(word string) bool { return same(sought[0], word) })
	return at >= 0 && follow(sought[1:], words[at+1:], authorsGap, same)
}

func equal(a, b string) bool { return a == b }

// shortestInProse keeps a genus such as Ia, which a classification has under a rule, from matching every remark.
const shortestInProse = 4

// mentioned returns the largest cell of the taxa that some words name, in full or with a shortened genus.
func (n *names) mentioned(words []string, gap int) (cell int32) {
	for i, word := range words {
		for _, known := range n.byFirst[word] {
			isSlight := gap == proseGap && len(known.words) == 1 && len(word) < shortestInProse && word != known.rule.key
			if !isSlight && follow(known.words[1:], words[i+1:], gap, equal) {
				known.rule.matched, cell = true, max(cell, known.rule.Cell)
			}
		}
		for _, known := range n.byEpithet[word] {
			shortens := func(start string) bool { return strings.HasPrefix(known.words[0], start) }
			if slices.ContainsFunc(words[max(i-1-proseGap, 0):i], shortens) && follow(known.words[2:], words[i+1:], authorsGap, equal) {
				cell = max(cell, known.rule.Cell)
			}
		}
	}
	return cell
}

// doubts are the words that leave an identification open.
var doubts = strings.Fields("sp spp spec species cf cfr aff nr near indet undet unidentified agg gr group complex juv juvenile ssp subsp var egg eggs larva larvae")

var shortenedGenus = regexp.MustCompile(`^\s*\pL{1,6}\.|^\s*\pL\s`)

// latin has the endings of nearly all epithets.
var latin = regexp.MustCompile(`^\pL{2,}(a|us|um|is|i|ae|es|as|os|ens|ans|or|er|on|x|o)$`)

func looksLatin(word string) bool {
	return len(word) >= shortestInProse && latin.MatchString(word) && !vocabulary[word] && !slices.Contains(doubts, word) && !slices.Contains(smallWords, word)
}

// sureName returns a word of a name with the epithets that plainly follow it. read is the name without its authors.
func (n *names) sureName(text, word string, read []string) []string {
	sure, at := []string{word}, slices.Index(read, word)
	if at < 0 || at > 0 && slices.Contains(doubts, read[at-1]) || strings.Contains(text, "?") {
		return sure
	}
	for _, epithet := range read[at+1:] {
		if !looksLatin(epithet) && !n.tree.lists(strings.Join(sure, " ")+" "+epithet) {
			break
		}
		sure = append(sure, epithet)
	}
	return sure
}

// isSpecies reports whether a name is plainly that of one, so that a record's other names leave nothing open.
func (n *names) isSpecies(text string) bool {
	is, known := n.species[text]
	if !known {
		read := wordsOf(index.TaxonKey(text))
		is = len(read) > 1 && len(n.sureName(text, read[0], read)) > 1
		n.species[text] = is
	}
	return is
}

// named returns the largest cell of the taxa that a name may be of. If it is a record's lowest, that may be any under it.
func (n *names) named(text string, lowest bool) (cell int32) {
	words, read := wordsOf(text), wordsOf(index.TaxonKey(text))
	if cell = n.mentioned(words, authorsGap); len(words) == 0 {
		return cell
	} else if shortenedGenus.MatchString(text) && !n.isExcepted(read) {
		cell = max(cell, n.ofGenusThatStarts(words[0]))
	}
	for i, word := range words[:min(len(words), authorsGap)] {
		if i > 0 && n.byFirst[word] == nil && !slices.Contains(read, word) && !slices.Contains(doubts, words[i-1]) {
			continue // an author
		}
		sure := n.sureName(text, word, read)
		isOtherGenus := n.tree.lists(word) || n.isExcepted(sure[:1])
		isOtherSpecies := len(sure) > 1 && (n.tree.lists(word+" "+sure[1]) || n.isExcepted(sure))
		for _, first := range n.near(word) {
			mayBeGenus := word == first || !isOtherGenus && len(first) > shortestInProse
			for _, known := range n.byFirst[first] {
				isSlip := !isOtherSpecies && (len(known.words) > 1 || mayBeGenus) && follow(known.words[1:], words[i+1:], proseGap, isNear)
				isAbove := lowest && mayBeGenus && !n.isExcepted(sure) && len(sure) < len(known.words) && hasPrefix(known.words[1:], sure[1:])
				if isSlip || isAbove {
					cell = max(cell, known.rule.Cell)
				}
			}
		}
	}
	if n.isExcepted(words[:1]) {
		return cell
	}
	return max(cell, n.runTogether(words[0]))
}

// ofGenusThatStarts returns the largest cell of the whole genera that a shortened one may be.
func (n *names) ofGenusThatStarts(start string) (cell int32) {
	for first, known := range n.byFirst {
		for i := range known {
			if len(known[i].words) == 1 && (strings.HasPrefix(first, start) || known[i].rule.isHigherByName()) {
				cell = max(cell, known[i].rule.Cell)
			}
		}
	}
	return cell
}

// runTogether returns the largest cell of the taxa whose names a word is, with the space lost.
func (n *names) runTogether(word string) (cell int32) {
	for at := shortestInProse; at+shortestInProse <= len(word) && at < longestWord && !n.tree.lists(word); at++ {
		for _, known := range n.byFirst[word[:at]] {
			if len(known.words) > 1 && known.words[1] == word[at:] || len(known.words) == 1 && at >= twoSlips {
				cell = max(cell, known.rule.Cell)
			}
		}
	}
	return cell
}

func (n *names) near(word string) []string {
	found, known := n.nearFirst[word]
	if !known {
		for first := range n.byFirst {
			if isNear(first, word) {
				found = append(found, first)
			}
		}
		n.nearFirst[word] = found
	}
	return found
}

// A word of twoSlips letters or more may be two off, which is also its ending in another gender. None has longestWord.
const twoSlips, longestWord = 8, 64

// isNear reports whether a word may be a slip for a name's.
func isNear(name, word string) bool {
	switch {
	case len(name) < shortestInProse || len(name) > longestWord:
		return name == word
	case len(name) < twoSlips:
		return isWithin(name, word, 1) || stemOf(name) == stemOf(word)
	}
	return isWithin(name, word, 2)
}

func stemOf(word string) string {
	for _, ending := range []string{"us", "um", "is", "a", "e"} {
		if stem, cut := strings.CutSuffix(word, ending); cut {
			return stem
		}
	}
	return word
}

// isWithin reports whether so many wrong, missing, extra or swapped letters turn one word into another.
func isWithin(a, b string, slips int) bool {
	if len(a) > len(b)+slips || len(b) > len(a)+slips {
		return false
	}
	for a != "" && b != "" && a[0] == b[0] {
		a, b = a[1:], b[1:]
	}
	if a == "" || b == "" || slips == 0 {
		return len(a)+len(b) <= slips
	}
	return isWithin(a[1:], b[1:], slips-1) || isWithin(a[1:], b, slips-1) || isWithin(a, b[1:], slips-1) ||
		len(a) > 1 && len(b) > 1 && a[0] == b[1] && a[1] == b[0] && isWithin(a[2:], b[2:], slips-1)
}
