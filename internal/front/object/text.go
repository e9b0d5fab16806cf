package object

import (
	"math"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"github.com/rivo/uniseg"
	"github.com/tidwall/gjson"
	"golang.org/x/text/encoding/charmap"
)

// Compact puts valid JSON on one line.
func Compact(text string) string { return gjson.Get(text, "@ugly").Raw }

// ToUTF8 reads text that isn't UTF-8 as Windows-1252, which is what
// spreadsheets write, and in which every byte has a meaning.
func ToUTF8(s string) string {
	if utf8.ValidString(s) {
		return s
	}
	var b strings.Builder
	for i := range len(s) {
		b.WriteRune(charmap.Windows1252.DecodeByte(s[i]))
	}
	return b.String()
}

// Printable replaces control characters: records come from other people, and
// must not be able to drive the terminal.
func Printable(s string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsControl(r) {
			return ' '
		}
		return r
	}, s)
}

// Clip makes text printable in at most width columns. It cuts from the middle,
// since ids tend to differ only at the end.
func Clip(s string, width int) string {
	if s = Printable(s); uniseg.StringWidth(s) <= width {
		return s
	}
	runes := []rune(s)
	for keep := min(width, len(runes)) - 1; ; keep-- {
		cut := string(runes[:keep-keep/2]) + "…" + string(runes[len(runes)-keep/2:])
		if keep == 0 || uniseg.StringWidth(cut) <= width {
			return cut
		}
	}
}

// Float spells a number with the fewest digits that give it back. JSON has no NaN.
func Float(f float64, bits int) string {
	switch size := math.Abs(f); {
	case math.IsNaN(f) || math.IsInf(f, 0):
		return "null"
	case size != 0 && (size < 1e-9 || size >= 1e21):
		return strconv.FormatFloat(f, 'e', -1, bits)
	}
	return strconv.FormatFloat(f, 'f', -1, bits)
}

// LazyRegexp compiles a pattern when it is first used, so that commands which read no file don't pay for it.
func LazyRegexp(pattern string) func() *regexp.Regexp {
	return sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(pattern) })
}

func HasDigit(text string) bool {
	return strings.ContainsFunc(text, func(r rune) bool { return '0' <= r && r <= '9' })
}

func Filled(cell string) bool { return strings.TrimSpace(cell) != "" }
