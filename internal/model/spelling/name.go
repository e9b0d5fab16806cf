package spelling

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
	"golang.org/x/text/width"
)

// invisible reports whether a character takes no room, and changes the shape of none: a soft hyphen, a space of no
// width, a mark of direction, or the zero that pads a field of fixed width.
func invisible(r rune) bool {
	return r == 0 || r == '\u00ad' || r == '\u200b' || r == '\u200e' || r == '\u200f' || r == '\u2060' || r == '\ufeff'
}

// Trim drops every kind of space around a text, and what is invisible there.
func Trim(text string) string {
	return strings.TrimFunc(text, func(r rune) bool { return unicode.IsSpace(r) || invisible(r) })
}

// Name returns a name as it would be typed into a search: with one plain space between words, nothing invisible, and
// each accent joined to its letter.
func Name(text string) string {
	if isTyped(text) {
		return text
	}
	return norm.NFC.String(strings.Join(strings.Fields(strings.Map(visible, text)), " "))
}

func visible(r rune) rune {
	if invisible(r) {
		return -1
	}
	return r
}

// Label is Name for the names of places and people, which keep their plain spaces and line breaks, and the wide
// spaces of Chinese and Japanese.
func Label(text string) string {
	if isTyped(text) {
		return text
	}
	return norm.NFC.String(strings.Map(plain, Trim(text)))
}

// isTyped reports whether text is printable ASCII with single spaces between its words.
func isTyped(text string) bool {
	for i := range len(text) {
		if c := text[i]; c < ' ' || c >= utf8.RuneSelf || c == ' ' && (i == 0 || i == len(text)-1 || text[i-1] == ' ') {
			return false
		}
	}
	return true
}

var typesetting = strings.NewReplacer("−", "-", "–", "-", "‐", "-", "‑", "-", "’", "'", "´", "'")

// fold spells wide digits, odd spaces, dashes and apostrophes as a plain keyboard does.
func fold(text string) string {
	if isTyped(text) {
		return text
	}
	return typesetting.Replace(width.Fold.String(Name(text)))
}
