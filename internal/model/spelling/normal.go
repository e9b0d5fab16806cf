package spelling

import (
	"bytes"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// Normal returns the one form of all texts that look alike: accents are joined to their letters, odd spaces are plain
// ones, and what is invisible is gone. Filters compare text in this form. ASCII, and what is not UTF-8, stay as they are.
func Normal(text string) string {
	if isASCII(text) || !utf8.ValidString(text) {
		return text
	}
	return norm.NFC.String(strings.Map(plain, text))
}

// NormalBytes is Normal, and copies no ASCII.
func NormalBytes(text []byte) []byte {
	if isASCII(text) {
		return text
	}
	return []byte(Normal(string(text)))
}

// maxMixedForms are those of a text with four accents. Each costs a lookup, and no name needs more.
const maxMixedForms = 16

// Forms lists the ways in which programs write a text, for looking it up where it is filed by its bytes: as it is,
// and normal with any of its letters' accents loose.
func Forms(text string) []string {
	forms := append(mixtures(Normal(text)), text)
	slices.Sort(forms)
	return slices.Compact(forms)
}

// OddCharacters are the invisible ones but zero, and the spaces that Normal makes plain, in order.
var OddCharacters = strings.Split("\u00a0\u00ad\u1680\u2000\u2001\u2002\u2003\u2004\u2005\u2006\u2007\u2008\u2009\u200a"+
	"\u200b\u200e\u200f\u202f\u205f\u2060\ufeff", "")

// WithoutOdd respells only the OddCharacters of a text as Normal does.
func WithoutOdd(text []byte) []byte {
	if isASCII(text) || !utf8.Valid(text) || slices.Contains(text, 0) {
		return text
	}
	return bytes.Map(plain, text)
}

// mixtures lists a text with any of its first accents loose, and with all.
func mixtures(text string) []string {
	forms := []string{""}
	for _, r := range text {
		letter, starts := string(r), len(forms)
		if other := norm.NFD.String(letter); other != letter && starts < maxMixedForms {
			for _, start := range forms {
				forms = append(forms, start+other)
			}
		}
		for i := range starts {
			forms[i] += letter
		}
	}
	return append(forms, text, norm.NFD.String(text))
}

func isASCII[T string | []byte](text T) bool {
	for i := range len(text) {
		if text[i] >= utf8.RuneSelf {
			return false
		}
	}
	return true
}

// plain keeps the wide space of Chinese and Japanese.
func plain(r rune) rune {
	if unicode.Is(unicode.Zs, r) && r != '\u3000' {
		return ' '
	}
	return visible(r)
}
