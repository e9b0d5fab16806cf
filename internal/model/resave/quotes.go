package resave

import (
	"strings"

	"github.com/tidwall/gjson"
)

// R's data.table leaves a cell's quotes doubled as it reads them, and doubles them again as it saves.

// halved takes back one such doubling. It reports false if the text has no quote, or any that is not of a pair.
func halved(text string) (string, bool) {
	pairs := strings.Count(text, `""`)
	if pairs == 0 || 2*pairs != strings.Count(text, `"`) {
		return text, false
	}
	return strings.ReplaceAll(text, `""`, `"`), true
}

// doublings returns how many of them make a text of an exported one, or 0 if none do.
func doublings(text, old string) int {
	for n, ok := 0, true; ok; n++ {
		if text == old {
			return n
		}
		text, ok = halved(text)
	}
	return 0
}

// undoubled takes them back in an edited text: as many as the untouched cells or its own quotes show,
// or as make a list or an object JSON again.
func (t *Table) undoubled(col *column, text, like string) string {
	if n := col.forms[form{doubledQuotes, ""}]; n != nil && n.kept >= max(n.lost, 1) {
		return text
	}
	times := t.doublings
	if old := Plain(like); strings.Contains(old, `"`) && !strings.Contains(old, `""`) && strings.Count(text, `""`) == strings.Count(old, `"`) {
		times = max(times, 1)
	}
	for range times {
		text, _ = halved(text)
	}
	for less, ok := text, isStructure(Plain(like)); ok; less, ok = halved(less) {
		if gjson.Valid(less) {
			return less
		}
	}
	return text
}
