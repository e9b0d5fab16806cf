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

// maxMixedForms are those of a text with four accents. Each costs a lookup, and no name needs more.
const maxMixedForms = 16

// Forms lists the ways in which programs write a text, for looking it up where it is filed by its bytes: as it is,
// and normal with any of its letters' accents loose.
func Forms(text string) []string {
	forms := append(mixtures(Normal(text)), text)
	slices.Sort(forms)
	return slices.Compact(forms)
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
