package spelling

import (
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

// maxMixedForms are those of a text with four accents, or four spaces. Each costs a lookup, and no name needs more.
const maxMixedForms = 16

// Forms lists the ways in which programs write a text, for looking it up where it is filed by its bytes: as it is,
// and normal with any of its letters' accents loose.
func Forms(text string) []string {
	forms := append(mixtures(Normal(text), norm.NFD.String), text)
	slices.Sort(forms)
	return slices.Compact(forms)
}

// Unbroken lists a text with any of its spaces as no-break ones, as in a name that is pasted from a page.
func Unbroken(text string) []string {
	return mixtures(text, func(s string) string { return strings.ReplaceAll(s, " ", "\u00a0") })
}

// mixtures lists a text with any of its first characters respelt, and with all.
func mixtures(text string, respell func(string) string) []string {
	forms := []string{""}
	for _, r := range text {
		letter, starts := string(r), len(forms)
		if other := respell(letter); other != letter && starts < maxMixedForms {
			for _, start := range forms {
				forms = append(forms, start+other)
			}
		}
		for i := range starts {
			forms[i] += letter
		}
	}
	return append(forms, text, respell(text))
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
