package resave

import (
	"strconv"
	"strings"
)

// R and GDAL guess a type for a whole column of texts, and save what they have made of those.

// codeInR matches the texts that R or its package readr takes for numbers, and no spreadsheet does.
var codeInR = lazyRegexp(`^(-?[\d.]+([Eei]|[DFLSdfls]([-+]?\d+)?)|0[xX][\da-fA-F]+|-?[1-9]\d*(,\d+)+(\.\d+)?)$`)

// asReadr drops commas, and takes four more letters to start an exponent.
var asReadr = strings.NewReplacer(",", "", "d", "e", "f", "e", "l", "e", "s", "e")

// isNumberInR reports whether a text is what R makes of a code such as 12E, 37F2, 1,2 or 2i, or of a number beside the last.
func isNumberInR(text, old string) bool {
	if !codeInR().MatchString(old) {
		return text == old+"+0i"
	} else if hex, err := strconv.ParseInt(old, 0, 64); err == nil {
		return text == strconv.FormatInt(hex, 10)
	}
	x, isNumeral := parseNumeral(text)
	y, wasNumeral := parseNumeral(strings.TrimSuffix(asReadr.Replace(strings.ToLower(old)), "e"))
	return text == "0+"+old || isNumeral && wasNumeral && y.roundsTo(x.value, heldDigits-y.magnitude())
}

// answers has the words that GDAL takes for booleans, in any case.
var answers = map[string]bool{
	"t": true, "true": true, "y": true, "yes": true, "on": true, "f": false, "false": false, "n": false, "no": false, "off": false,
}

// isBooleanOf reports whether a text is the boolean that GDAL makes of such a word.
func isBooleanOf(text, old string) bool {
	truth, ok := booleanOf(text)
	if !ok {
		return false
	}
	was, isAnswer := answers[strings.ToLower(old)]
	return isAnswer && truth == was
}

func booleanOf(text string) (truth, ok bool) {
	if truth, ok = truthOf(text); ok {
		return truth, true
	}
	return bitOf(text)
}

func guessedForms(text string, f func(form, extent)) {
	if _, isBit := bitOf(text); !isBit { // a column of booleans keeps no text at all
		f(form{madeBoolean, ""}, whole)
	}
	if mayBeSpelled(text) && codeInR().MatchString(text) {
		f(form{madeNumberInR, ""}, whole)
	}
}
