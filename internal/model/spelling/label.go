package spelling

import (
	"slices"
	"strings"
	"unicode"
)

// These mean the same in any case, though they are as short as symbols. A label of one word, such as WT, has no small ones.
var shortWords, smallWords = strings.Fields("id ph"), strings.Fields("a an as at by de of on or to wt")

// Fold returns what the spellings of a measurement's type or unit have in common: its words in small letters, and its
// symbols as they are. Co is cobalt and CO a gas, and mPa is not MPa.
func Fold(label string) string {
	var folded strings.Builder
	whole := label
	for label != "" {
		start := len(label) - len(strings.TrimLeftFunc(label, func(r rune) bool { return !unicode.IsLetter(r) }))
		end := len(label) - len(strings.TrimLeftFunc(label[start:], unicode.IsLetter))
		word := label[start:end]
		isShortened := len(word) == 2 && strings.HasPrefix(label[end:]+" ", ". ") // no symbol ends in a point, but R joins words by one
		if lower := strings.ToLower(word); lower != word && (!isSymbol(word) || isShortened || slices.Contains(shortWords, lower) ||
			word != whole && slices.Contains(smallWords, lower)) {
			word = lower
		}
		folded.WriteString(label[:start])
		folded.WriteString(word)
		label = label[end:]
	}
	return folded.String()
}

// isSymbol takes a letter for one, and a word of two or three if its case is no plain word's. Any word may start with a
// capital, as in "No. of eggs", but Mg is not mg.
func isSymbol(word string) bool {
	letters := []rune(word)
	hasInnerCapital := len(letters) > 1 && slices.ContainsFunc(letters[1:], unicode.IsUpper)
	return len(letters) < 2 || len(letters) == 2 && (hasInnerCapital || word[0] == 'M') ||
		len(letters) == 3 && hasInnerCapital && word != strings.ToUpper(word)
}
