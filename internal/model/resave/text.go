package resave

import (
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/unicode/norm"

	"tidewater/internal/model/record"
	"tidewater/internal/model/spelling"
)

var lineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n")

// cellLimit is a little under the 32,767 characters that a cell of Excel holds.
const cellLimit = 32_700

func compareTexts(text, old string) likeness {
	cell, was := lineEnds.Replace(spelling.Trim(text)), lineEnds.Replace(spelling.Trim(old))
	switch {
	case cell == was && (spelling.Trim(old) == old || spelling.Trim(text) != text):
		return likeness{relation: respelt}
	case cell == was && mayBeValue(was):
		return likeness{relation: lossy, form: padded, left: unbounded}
	case cell == was:
		return likeness{relation: lossy, form: padded}
	case isGarbled(text, old) || hasLostLetters(cell, was):
		return lost(garbled, "", unbounded)
	case len(cell) >= cellLimit && strings.HasPrefix(was, cell) && utf8.RuneCountInString(cell) <= cellLimit+100:
		return lost(lostLength, "", unbounded)
	case hasDoubled(cell, was):
		return lost(doubledQuotes, "", extent{})
	case isComputed(cell, was):
		return lost(computed, "", unbounded)
	}
	return likeness{}
}

// padded is the form of a text with space around it.
var padded = form{tidied, " "}

// mayBeValue reports whether a program that keeps the space around words may still drop it around this text.
func mayBeValue(text string) bool {
	_, isTruth := truthOf(text)
	return isTruth || strings.ContainsAny(text, "0123456789")
}

// codePages are those in which spreadsheets open a CSV file that doesn't say that it is UTF-8.
var codePages = []*charmap.Charmap{
	charmap.Windows1252, charmap.Macintosh, charmap.Windows1250, charmap.Windows1251, charmap.Windows1253,
	charmap.Windows1254, charmap.Windows1257,
}

// garble returns what UTF-8 looks like in a code page. Windows takes a byte that the page lacks for a control code.
func garble(text string, page *charmap.Charmap) string {
	var b strings.Builder
	for i := range len(text) {
		r := page.DecodeByte(text[i])
		if r == utf8.RuneError {
			r = rune(text[i])
		}
		b.WriteRune(r)
	}
	return b.String()
}

// isLost reports whether a character is what programs put for one that they can't read or write.
func isLost(r rune) bool { return r == '?' || r == 0 || r == utf8.RuneError || r >= 0x80 && r < 0xa0 }

func isASCII(text string) bool { return len(text) == utf8.RuneCountInString(text) }

// garbledBy returns the code page that has made a text of an exported one, if any has.
func garbledBy(text, old string) *charmap.Charmap {
	if isASCII(old) || isASCII(text) {
		return nil
	}
	legible := func(s string) string {
		return lineEnds.Replace(spelling.Trim(strings.Join(strings.FieldsFunc(s, isLost), "")))
	}
	for _, page := range codePages {
		if legible(garble(old, page)) == legible(text) {
			return page
		}
	}
	if legible(garble(old, charmap.ISO8859_1)) == legible(text) {
		return charmap.ISO8859_1
	}
	return nil
}

func isGarbled(text, old string) bool { return garbledBy(text, old) != nil }

// hasLostLetters reports whether a text was saved in a code page that lacks some of its characters.
func hasLostLetters(text, old string) bool {
	return strings.ContainsFunc(text, isLost) && slices.EqualFunc([]rune(text), []rune(norm.NFC.String(old)),
		func(now, was rune) bool { return now == was || isLost(now) && was >= utf8.RuneSelf })
}

// halvedUntil undoubles a text's quotes until it is as sought, and reports whether it can. R's data.table leaves a cell's
// quotes doubled as it reads them, and doubles them again as it saves.
func halvedUntil(text string, sought func(string) bool) (string, bool) {
	for !sought(text) && strings.Contains(text, `"`) && 2*strings.Count(text, `""`) == strings.Count(text, `"`) {
		text = strings.ReplaceAll(text, `""`, `"`)
	}
	return text, sought(text)
}

func hasDoubled(text, old string) bool {
	_, ok := halvedUntil(text, func(less string) bool { return less == old })
	return ok
}

var beyondASCII = lazyRegexp(`[^\x00-\x7f]+`)

// ungarble mends an edited text. What was typed into it is not garbled, and is no UTF-8 in the code page.
func ungarble(text string, page *charmap.Charmap) string {
	return beyondASCII().ReplaceAllStringFunc(text, func(run string) string {
		var raw []byte
		for _, r := range run {
			b, ok := page.EncodeRune(r)
			if !ok && r >= 0xa0 {
				return run
			} else if !ok {
				b = byte(r)
			}
			raw = append(raw, b)
		}
		if !utf8.Valid(raw) {
			return run
		}
		return string(raw)
	})
}

// partlyGarbledBy returns the code page that has garbled what an edited text has kept of the exported one, if any has.
func partlyGarbledBy(text, old string) *charmap.Charmap {
	for _, run := range beyondASCII().FindAllString(old, 8) {
		for _, page := range codePages {
			if strings.Contains(text, garble(run, page)) && !strings.Contains(old, garble(run, page)) {
				return page
			}
		}
	}
	return nil
}

// IsError reports whether a cell is a spreadsheet's word for a formula that failed.
func IsError(text string) bool { return record.IsFormulaError(text) || localError().MatchString(text) }

var localError = lazyRegexp(`^((Err|Fehler):5\d\d|#(NV|WERT!|BEZUG!|ZAHL!|##+))$`)

// isComputed reports whether a spreadsheet has taken a text such as =1+1 or -dead for a formula.
func isComputed(cell, was string) bool {
	if was == "" || !strings.ContainsAny(was[:1], "=+-@") || readAmount(was).With(0) != "" {
		return false
	}
	return IsError(cell) || cell == "="+was || was[0] == '=' && readAmount(cell).With(0) != ""
}

// truths has the words that spreadsheets show for true and false.
var truths = map[string]bool{
	"true": true, "wahr": true, "vrai": true, "verdadero": true, "verdadeiro": true, "vero": true, "waar": true, "sann": true,
	"sant": true, "sand": true, "false": false, "falsch": false, "faux": false, "falso": false, "onwaar": false,
	"usann": false, "falskt": false, "falsk": false,
}

// truthOf reads a boolean. In another language than English it must be in capitals, as "sand" is a habitat.
func truthOf(text string) (truth, ok bool) {
	if len(text) > len("verdadeiro") {
		return false, false
	}
	word := strings.ToLower(text)
	truth, ok = truths[word]
	return truth, ok && (word == "true" || word == "false" || text == strings.ToUpper(text))
}

// sameTruth allows for R, which takes a column of T and F for booleans, and for GDAL, which writes those as 1 and 0.
func sameTruth(text, old string) bool {
	now, isTruth := truthOf(text)
	was, wasTruth := truthOf(old)
	switch {
	case isTruth && wasTruth:
		return now == was
	case isTruth:
		return now && old == "T" || !now && old == "F"
	}
	bit, isBit := bitOf(text)
	return isBit && old == strconv.FormatBool(bit)
}
